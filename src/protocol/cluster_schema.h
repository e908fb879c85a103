#pragma once

#include "format/schema.h"
#include "protocol/cluster_messages.h"

namespace rwal {

RWAL_DEFINE_FIELDS(LocateLogs, (1, log_names));
RWAL_DEFINE_FIELDS(CreateLogs, (1, log_names), (2, log_budget), (3, primary_rack));
RWAL_DEFINE_FIELDS(LogLocation, (1, log_name), (2, log_id), (3, replicas), (4, shares_connections),
                   (5, log_budget), (6, primary_rack), (7, move_source), (8, move_target),
                   (440, stopped_nodes), (441, superseded_log_ids), (442, superseded_nodes));
RWAL_DEFINE_FIELDS(SetLogSettings, (1, log_name), (2, log_budget), (3, primary_rack));
RWAL_DEFINE_FIELDS(DeleteLog, (1, log_name), (2, log_id), (3, is_orphaned));
RWAL_DEFINE_FIELDS(AddNode, (1, node), (2, rack), (3, address));
RWAL_DEFINE_FIELDS(SetNodeState, (1, node), (2, is_draining));
RWAL_DEFINE_FIELDS(RemoveNode, (1, node), (2, abandons_superseded));
RWAL_DEFINE_FIELDS(SetLogStopped, (1, log_name), (2, is_stopped), (3, node));
RWAL_DEFINE_FIELDS(ListRunningReplicas, (1, log_name));
RWAL_DEFINE_FIELDS(RunningReplicas, (1, log_ids));
RWAL_DEFINE_FIELDS(ReadStoppedReplica, (1, log_name), (2, log_id), (3, start_index));
RWAL_DEFINE_FIELDS(StoppedReplicaPart, (1, end), (2, bytes), (3, segment_ends), (4, is_tail_damaged));
RWAL_DEFINE_FIELDS(WriteDraft, (1, log_name), (2, log_id), (3, log_budget), (4, log_bytes), (5, is_snapshot),
                   (6, bytes), (7, offset), (8, has_more));
RWAL_DEFINE_FIELDS(ReplicaPosition, (1, log_name), (2, log_id), (3, position));
RWAL_DEFINE_FIELDS(CheckHistories, (1, positions), (2, abandoned_reservations));
RWAL_DEFINE_FIELDS(HistoriesChecked, (1, node), (2, log_ids));
RWAL_DEFINE_FIELDS(LogLocations, (1, logs), (2, nodes), (3, catalog_generation), (4, racks),
                   (5, draining_nodes));
RWAL_DEFINE_FIELDS(GetNodeSummary, (1, requires_all_logs), (2, includes_catalog), (340, is_traffic_report));
RWAL_DEFINE_FIELDS(ReplicaSummary, (1, log_name), (2, log_id), (3, role), (4, active), (5, commit_lsn),
                   (6, is_synchronized), (7, is_writable), (8, can_fail_over), (9, used_bytes),
                   (10, held_bytes), (11, confirmed_count), (12, commits_per_second), (13, bytes_per_second),
                   (14, p99_latency), (15, problems), (16, is_initial_log), (17, log_budget),
                   (18, fence_epoch), (19, last_stored_epoch), (340, intake_bytes));
RWAL_DEFINE_FIELDS(LinkMeasurements, (1, round_trip), (2, stream_delay), (3, loss_fraction));
RWAL_DEFINE_FIELDS(NodeMeasurements, (1, flush_latency), (2, stall_duration), (3, scheduling_delay),
                   (4, is_overloaded), (5, links));
RWAL_DEFINE_FIELDS(TrafficTotals, (1, byte_count), (2, batch_count), (3, latency_sum));
RWAL_DEFINE_FIELDS(TrafficReport, (1, time), (2, primaries), (3, store_budget), (4, held_bytes));
RWAL_DEFINE_FIELDS(NodeSummary, (1, node), (2, rack), (3, catalog_generation), (4, node_budget),
                   (5, replicas), (6, used_bytes), (7, encoded_catalog), (8, highest_generation),
                   (340, measurements), (341, traffic));

}  // namespace rwal
