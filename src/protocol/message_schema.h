#pragma once

#include "format/fixed_codec.h"
#include "format/record_schema.h"
#include "protocol/archive_report_schema.h"
#include "protocol/cluster_schema.h"
#include "protocol/message.h"
#include "protocol/sequence_run_schema.h"

namespace rwal {

// Messages that carry commits or batches.
RWAL_DEFINE_LAYOUT(SubmitCommits, runs);
RWAL_DEFINE_LAYOUT(CommitRun, generation, first_sequence, released_sequence, timeout, commits);
RWAL_DEFINE_LAYOUT(ConfirmedRun, generation, run);
RWAL_DEFINE_LAYOUT(CommitsConfirmed, runs, window_bytes, connections_per_thread);
RWAL_DEFINE_LAYOUT(ReadBatches, commit_lsn, is_synchronized, batches);
RWAL_DEFINE_LAYOUT(StreamBatches, stream_id, commit_batch_index, barrier, batches, send_time);
RWAL_DEFINE_LAYOUT(FetchedBatches, batches);

RWAL_DEFINE_FIELDS(Error, (1, code), (2, message));
RWAL_DEFINE_FIELDS(Consumer, (1, name), (2, lsn));
RWAL_DEFINE_FIELDS(CommitId, (1, writer_id), (2, generation), (3, sequence));
RWAL_DEFINE_FIELDS(Outcome, (1, kind), (2, lsn), (3, commit_id), (4, reason));
RWAL_DEFINE_FIELDS(Member, (1, node), (2, incarnation));
RWAL_DEFINE_FIELDS(ActiveEpoch, (1, epoch), (2, start_batch_index), (3, primary), (4, standbys));
RWAL_DEFINE_FIELDS(NodeAddress, (1, node), (2, address));
RWAL_DEFINE_FIELDS(Problem, (1, description), (2, action), (3, kind), (4, prevents_failover));
RWAL_DEFINE_FIELDS(ActiveInstance, (1, instance), (2, address), (3, takeover_id));
RWAL_DEFINE_FIELDS(InstanceReport, (1, instance), (2, address), (3, host_token), (4, applied_lsn),
                   (5, is_active), (6, is_stalled));
RWAL_DEFINE_FIELDS(InstanceStatus, (1, instance), (2, state), (3, address), (4, lsn), (5, lag_commit_count),
                   (6, client_address), (7, process_id), (8, is_duplicate));
RWAL_DEFINE_FIELDS(EngineStatus, (1, engine), (2, instances));
RWAL_DEFINE_FIELDS(NodeStatus, (1, node), (2, rack), (3, log_id), (4, role), (5, fence_epoch), (6, active),
                   (7, nodes), (8, problems), (9, first_lsn), (10, durable_lsn), (11, commit_lsn),
                   (12, archived_lsn), (120, archive), (13, is_synchronized), (14, is_writable),
                   (15, can_fail_over), (16, is_checkpoint_requested), (17, is_archive_overridden),
                   (18, allows_benchmark), (19, consumers), (20, log_budget), (21, used_bytes),
                   (22, held_bytes), (23, unprepared_bytes), (24, seconds_until_full), (25, lag_bytes),
                   (26, intake_bytes), (27, uncommitted_bytes), (28, writer_count), (29, reader_count),
                   (30, flush_count), (31, confirmed_count), (32, truncation_count), (33, reseed_count),
                   (34, repair_count), (35, refusal_counts), (60, last_stored_epoch), (61, consumer_owners),
                   (62, lagging_consumers), (63, removed_nodes), (64, certificate_expiry_times),
                   (70, time_runs), (71, min_archive_retention), (121, is_ready), (122, has_archive),
                   (123, format_version), (124, max_format_version), (150, engines),
                   (220, suspicion_timeout));
RWAL_DEFINE_FIELDS(ClosedGeneration, (1, last_sequence), (2, runs));
RWAL_DEFINE_FIELDS(CheckpointAdvanced, (1, previous_released_lsn), (2, released_lsn));
RWAL_DEFINE_FIELDS(LogReport, (1, end), (2, commit_batch_index), (3, is_tail_damaged));
RWAL_DEFINE_FIELDS(DiskHealth, (1, is_stalled), (2, is_responsive), (3, has_space), (4, flush_latency),
                   (50, time_without_flush), (220, recurring_stall));
RWAL_DEFINE_FIELDS(PacketLoss, (1, fraction), (2, duration));
RWAL_DEFINE_FIELDS(LinkHealth, (1, heartbeat_transit), (2, round_trip), (3, stream_delay),
                   (4, peak_stream_delay), (5, was_synchronized), (6, loss), (7, is_falling_behind));
RWAL_DEFINE_FIELDS(NetworkHealth, (1, scheduling_delay), (2, links), (261, is_overloaded),
                   (440, min_round_trip), (441, recurring_pause));
RWAL_DEFINE_FIELDS(Handover, (1, successor), (2, cause), (3, standby));
RWAL_DEFINE_FIELDS(EpochBoundary, (1, epoch), (2, start_batch_index));
RWAL_DEFINE_FIELDS(SpaceReport, (1, free_bytes), (2, writable_bytes), (3, oldest_segment_end),
                   (4, requested_trim), (5, is_file_system_full), (6, extra_free_bytes), (7, catch_up_bytes),
                   (8, min_checkpoint_lsn), (9, excess_catch_up_bytes), (10, log_budget));

RWAL_DEFINE_FIELDS(ConnectionRejected, (1, reason), (2, has_other_log_name));
RWAL_DEFINE_FIELDS(WatchTopology, (1, retains_consumer_list), (2, ignores_consumer_list));
RWAL_DEFINE_FIELDS(Topology, (1, log_id), (2, node), (3, role), (4, is_synchronized),
                   (5, is_checkpoint_requested), (6, epoch), (7, primary), (8, nodes), (9, max_commit_bytes),
                   (10, log_name), (11, stopped_log_id), (12, is_unforked), (13, min_result_index),
                   (14, lagging_consumers), (15, omits_consumer_list), (20, send_time),
                   (300, requires_position_log_id), (340, next_address), (360, candidate_epoch));
RWAL_DEFINE_FIELDS(OpenWriter, (1, log_id), (2, writer_id), (3, previous_generation), (4, name),
                   (5, open_token), (10, expected_holder), (11, commit_prefix), (20, deadline),
                   (21, min_result_index), (22, unanswered_count), (40, reservation_duration));
RWAL_DEFINE_FIELDS(WriterOpened, (1, writer_id), (2, generation), (3, end_lsn), (4, previous),
                   (5, window_bytes), (6, open_token), (7, max_commit_bytes));
RWAL_DEFINE_FIELDS(CommitsRefused, (1, generation), (2, first_sequence), (3, reason));
RWAL_DEFINE_FIELDS(WriterEnded, (1, reason), (2, open_token));
RWAL_DEFINE_FIELDS(ReleaseWriter, (1, open_token), (2, generation), (3, is_closed));
RWAL_DEFINE_FIELDS(Subscribe, (1, log_id), (2, from_lsn), (3, credit_bytes), (4, position_log_id),
                   (5, from_unix_time), (10, min_run_lsn), (11, to_lsn), (320, omits_idle_keepalives));
RWAL_DEFINE_FIELDS(SubscriptionStarted, (1, from_lsn), (2, first_lsn), (3, is_open_ended));
RWAL_DEFINE_FIELDS(LeaseRequest, (1, log_id), (2, name), (3, writer_id), (4, lease_timeout), (5, report),
                   (460, link_token), (461, renewal_age));
RWAL_DEFINE_FIELDS(RenewLeases, (1, link_token));
RWAL_DEFINE_FIELDS(WatchEngine, (1, log_id), (2, engine));
RWAL_DEFINE_FIELDS(EngineState, (1, engine), (2, is_known), (3, active));
RWAL_DEFINE_FIELDS(RetireEngine, (1, engine));
RWAL_DEFINE_FIELDS(LeaseState, (1, holder_id), (2, remaining_time), (3, is_instance_name_in_use),
                   (4, is_unsolicited), (460, is_standing));
RWAL_DEFINE_FIELDS(LeaseRefused, (1, reason));
RWAL_DEFINE_FIELDS(GetEngineInfo, (1, engine), (2, replay_prefix));
RWAL_DEFINE_FIELDS(EngineInfo, (1, commit_lsn), (2, periods), (3, consumers), (5, holder_id),
                   (6, skipped_ranges));
RWAL_DEFINE_FIELDS(GrantReadCredit, (1, credit_bytes));
RWAL_DEFINE_FIELDS(SubscriptionEnded, (1, reason));
RWAL_DEFINE_FIELDS(Request, (1, request_id), (2, log_id), (3, body), (4, token), (5, min_result_index),
                   (6, unanswered_count), (7, deadline));
RWAL_DEFINE_FIELDS(Response, (1, request_id), (2, body));
RWAL_DEFINE_FIELDS(PeerHello, (1, log_id), (2, sender), (3, address), (4, rack), (5, receiver), (6, log_name),
                   (0, origin), (7, shared_settings), (8, max_format_version), (9, purpose),
                   (220, node_incarnation), (221, is_node_scope));
// Release 0.4 also sends field 17.
RWAL_DEFINE_FIELDS(Heartbeat, (1, role), (2, fence_epoch), (3, active), (4, log), (5, disk),
                   (6, is_synchronized), (7, is_shutting_down), (8, has_leader), (9, reachable_nodes),
                   (10, handover), (11, archive), (14, unix_time), (15, send_time), (16, network),
                   (18, blocking_problem), (30, supports_relay), (31, relayed_spares),
                   (40, name_holder_addresses), (70, timeout_counts), (71, padding), (50, is_tail_stale),
                   (80, unreached_peers), (220, accepts_reports), (260, accepts_commits));
RWAL_DEFINE_FIELDS(SocketHello, (1, role), (2, purpose), (3, is_from_node), (4, receiver), (5, group_token),
                   (0, origin));
RWAL_DEFINE_FIELDS(SocketProbe, (1, heavy_bytes));
RWAL_DEFINE_FIELDS(NodeHeartbeat, (1, send_time), (2, unix_time), (3, interval), (4, transit), (5, disk),
                   (6, completion_age), (7, is_flush_late), (8, silent_nodes), (9, network),
                   (10, is_shutting_down), (11, catalog_generation), (12, padding), (13, is_isolated),
                   (340, stored_generation), (500, echoed_send_time), (360, suspected_nodes));
RWAL_DEFINE_FIELDS(LogProgress, (1, log));
RWAL_DEFINE_FIELDS(Fence, (1, epoch));
RWAL_DEFINE_FIELDS(Fenced, (1, epoch), (2, sender), (3, log));
RWAL_DEFINE_FIELDS(StartStream, (1, epoch), (2, stream_id), (3, history));
RWAL_DEFINE_FIELDS(StartRelay, (1, epoch), (2, stream_id));
RWAL_DEFINE_FIELDS(StreamStarted, (1, stream_id), (2, incarnation), (3, end));
RWAL_DEFINE_FIELDS(InstallSnapshot, (1, stream_id), (2, state));
RWAL_DEFINE_FIELDS(StreamAck, (1, stream_id), (2, epoch), (3, durable_end), (4, barrier), (5, space),
                   (6, echoed_time));
RWAL_DEFINE_FIELDS(FetchBatches, (1, first_batch_index));
RWAL_DEFINE_FIELDS(InjectFault, (1, flush_delay), (2, bandwidth), (3, stall), (4, fails_flush),
                   (5, loses_power));
RWAL_DEFINE_FIELDS(CheckPosition, (1, lsn), (2, position_log_id), (300, is_checkpoint));
RWAL_DEFINE_FIELDS(ResolveCommit, (1, commit_id), (2, position_log_id));
RWAL_DEFINE_FIELDS(AdvanceCheckpoint, (1, checkpoint), (2, writer_name), (3, writer_id), (4, position_log_id),
                   (5, engine), (40, may_rewind), (300, first_commit_prefix));
RWAL_DEFINE_FIELDS(AdminHistory, (1, expired_change_count), (2, changes));
// Releases through 0.4 send the numeric value of `role` as field 2, which no receiver uses.
RWAL_DEFINE_FIELDS(Identity, (1, log_name), (0, role), (3, name), (4, serial_number), (5, expiry_time),
                   (200, log_patterns));
RWAL_DEFINE_FIELDS(ClientStatus, (1, address), (2, identity), (3, process_id), (4, client_index),
                   (5, connection_count), (6, writer_count), (7, reader_count), (8, writer_names),
                   (9, commits_per_second), (10, write_bytes_per_second), (11, read_bytes_per_second));
RWAL_DEFINE_FIELDS(WriterName, (1, name), (2, writer_id));
RWAL_DEFINE_FIELDS(FormatUpgraded, (1, previous_version), (2, version), (3, outdated_nodes));
RWAL_DEFINE_FIELDS(StartSwitchover, (1, node));
RWAL_DEFINE_FIELDS(ClientHello, (1, log_name), (2, log_id), (0, sender), (3, process_id), (4, client_index),
                   (5, is_operator), (6, purpose), (7, process_token), (8, is_cluster_scope));

RWAL_DEFINE_TYPES(RequestBody, (1, GetStatus), (2, GetHistory), (3, InjectFault), (4, GetCommitLsn),
                  (5, ListConsumers), (6, ResolveCommit), (7, AdvanceCheckpoint), (8, StartSwitchover),
                  (9, ConsumerRemovalRecord), (10, ArchiveOverrideRecord), (11, NodeRecord),
                  (14, GetAdminHistory), (15, ListClients), (16, ListWriters), (17, ConsumerOwnerRecord),
                  (18, WriterRemovalRecord), (19, NodePurgeRecord), (20, ArchiveExpiryRecord),
                  (1000, UnknownType), (12, CheckPosition), (13, TimeResetRecord), (21, UpgradeFormat),
                  (40, GetEngineInfo), (50, RetireEngine), (60, LocateLogs), (61, ListLogs), (62, CreateLogs),
                  (63, GetNodeSummary), (64, SetLogSettings), (65, AddNode), (66, SetNodeState),
                  (67, RemoveNode), (68, CheckHistories), (69, DeleteLog), (70, SealRecord),
                  (200, SetLogStopped), (201, ListRunningReplicas), (202, ReadStoppedReplica),
                  (203, WriteDraft));
RWAL_DEFINE_TYPES(ResponseBody, (1, std::monostate), (2, Error), (3, NodeStatus),
                  (4, std::vector<EpochHistoryEntry>), (5, Lsn), (6, std::vector<Consumer>), (7, Outcome),
                  (8, CheckpointAdvanced), (9, NodeAddress), (10, AdminHistory),
                  (11, std::vector<ClientStatus>), (12, std::vector<WriterName>), (13, FormatUpgraded),
                  (40, EngineInfo), (60, LogLocations), (61, NodeSummary), (62, HistoriesChecked),
                  (200, RunningReplicas), (201, StoppedReplicaPart));
// Number 92 is kChannelTypeNumber.
RWAL_DEFINE_TYPES(Message, (1, ConnectionRejected), (2, WatchTopology), (3, Topology), (4, OpenWriter),
                  (5, WriterOpened), (6, SubmitCommits), (7, CommitsConfirmed), (8, CommitsRefused),
                  (9, WriterEnded), (10, ReleaseWriter), (11, Subscribe), (12, GrantReadCredit),
                  (13, ReadBatches), (14, SubscriptionEnded), (15, Request), (16, Response), (17, PeerHello),
                  (18, Heartbeat), (19, Fence), (20, Fenced), (21, StartStream), (22, StreamStarted),
                  (23, InstallSnapshot), (24, StreamBatches), (25, StreamAck), (26, FetchBatches),
                  (27, FetchedBatches), (28, ClientHello), (40, LeaseRequest), (41, LeaseState),
                  (42, LeaseRefused), (29, SubscriptionStarted), (50, WatchEngine), (51, EngineState),
                  (80, NodeHeartbeat), (81, LogProgress), (90, SocketHello), (91, SocketProbe),
                  (43, StartRelay), (210, RenewLeases));

}  // namespace rwal
