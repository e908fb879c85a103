#pragma once

#include <optional>
#include <string>
#include <vector>

#include "format/batch.h"
#include "format/epoch_record.h"
#include "protocol/archive_report.h"
#include "protocol/identity.h"
#include "protocol/node_status.h"

// Messages between nodes. message_schema.h has their encoding.
// Each node opens one connection to each peer for heartbeats and fences, and others for batches.

namespace rwal {

/// The first message on a connection to a peer.
struct PeerHello {
  LogId log_id;
  Member sender;
  std::string address;
  std::string rack;
  std::string receiver;
  std::string log_name;
  std::map<std::string, std::string> shared_settings;
  ClientOrigin origin;                              ///< Not sent: the receiver's network layer sets it.
  uint32_t max_format_version = kMinFormatVersion;  ///< Of the sender's release.
  ConnectionPurpose purpose = ConnectionPurpose::kControl;
  uint64_t node_incarnation = 0;  ///< Of the sender's process. Zero if it sends no `NodeHeartbeat`.
  bool is_node_scope = false;     ///< The connection carries `NodeHeartbeat`, and belongs to no log.
};

/// What a node knows about its own log.
struct LogReport {
  LogPosition end;
  BatchIndex commit_batch_index;  ///< Known to be committed. Above `end` if the node lacks committed batches.
  bool is_tail_damaged = false;   ///< The log once continued durably after `end`.

  friend bool operator==(const LogReport&, const LogReport&) = default;
};

struct DiskHealth {
  bool is_stalled = false;     ///< A flush is overdue: see `HealthMonitor`.
  bool is_responsive = false;  ///< A flush completed recently.
  bool has_space = true;       ///< False if the file system is full, or no record that frees space fits.
  Duration flush_latency{};
  Duration time_without_flush{};  ///< Since the last completed flush. Zero unless a flush is pending.
  /// The third longest of the stalls within 3.5 s. Zero from 10 s after the last such series.
  Duration recurring_stall{};
};

struct PacketLoss {
  double fraction = 0;
  Duration duration{};  ///< The total of the short intervals that had a loss.
};

/// The link to one peer. The delays are zero without samples.
struct LinkHealth {
  /// The arrival time of the peer's last heartbeat minus its `send_time`. Includes the offset of the clocks.
  std::optional<Duration> heartbeat_transit;
  Duration round_trip{};           ///< The recent minimum, of heartbeats.
  Duration stream_delay{};         ///< The round trip that batches had for a large part of the recent past.
  Duration peak_stream_delay{};    ///< The round trip that batches had at least briefly.
  bool was_synchronized = false;   ///< At the start of that period, so no catch-up caused these delays.
  PacketLoss loss;                 ///< Of the segments to the peer.
  bool is_falling_behind = false;  ///< The peer's lag grew during the last whole period.
};

struct NetworkHealth {
  Duration scheduling_delay{};              ///< The longest recent delay of a tick.
  std::map<std::string, LinkHealth> links;  ///< For each peer whose address is known.
  bool is_overloaded = false;  ///< A thread of the commit path has recently been over two thirds busy.
  Duration min_round_trip{};   ///< Of all links of the node. Zero if it is unknown.
  /// `scheduling_delay`, once it has been much longer than that of most nodes for seconds. Otherwise zero.
  Duration recurring_pause{};
};

/// Periodic, from each node to each other node, for all logs.
struct NodeHeartbeat {
  Duration send_time{};  ///< On the sender's monotonic clock.
  Duration unix_time{};  ///< The sender's clock.
  Duration interval{};   ///< The next one follows within this time.
  /// The `LinkHealth::heartbeat_transit` of the receiver's heartbeats. Absent unless they arrive.
  std::optional<Duration> transit;
  Duration echoed_send_time{};  ///< That of the receiver's last heartbeat. Valid with `transit`.
  DiskHealth disk;              ///< Without `has_space`, which differs between logs.
  Duration completion_age{};    ///< The time since the last completed flush.
  bool is_flush_late = false;   ///< Asks the receiver to show that its own disk works.
  /// The connected peers that have been silent for half of the sender's suspicion timeout.
  std::vector<std::string> silent_nodes;
  std::vector<std::string> suspected_nodes;  ///< Those of them that the sender suspects.
  bool is_isolated = false;                  ///< The sender receives nothing from most of its peers.
  std::optional<NetworkHealth> network;      ///< Only in some heartbeats.
  bool is_shutting_down = false;
  uint64_t catalog_generation = 0;  ///< A hint that etcd has a newer catalog.
  uint64_t stored_generation = 0;   ///< See `CatalogTracker::get_stored_generation`.
  std::string padding;              ///< Tests that the path carries packets of the full MTU.
};

/// Asks the standby `successor` to lead the next epoch.
struct Handover {
  std::string successor;
  std::string cause;
  std::string standby;  ///< Of the next epoch. If it is empty, the successor chooses.
};

/// The state of one replica. Until the cluster has a catalog, it is sent periodically. Afterwards it is a
/// *report*: it is sent when it changes, and without the fields that `NodeHeartbeat` has.
struct Heartbeat {
  Role role = Role::kStarting;
  Epoch fence_epoch;
  std::optional<ActiveEpoch> active;
  LogReport log;
  DiskHealth disk;
  bool is_synchronized = false;
  bool is_shutting_down = false;
  bool has_leader = false;  ///< Follows the candidate or primary of `fence_epoch`, and is connected to it.
  std::vector<std::string> reachable_nodes;  ///< Peers whose heartbeats arrive.
  std::optional<Handover> handover;          ///< From the primary.
  ArchiveReport archive;
  Duration unix_time{};  ///< The sender's clock.
  Duration send_time{};  ///< On the sender's monotonic clock.
  NetworkHealth network;
  std::string blocking_problem;  ///< The `kind` of a problem of the sender that prevents a failover.
  bool supports_relay = true;    ///< Only releases 0.3 and 0.4 read it.
  std::vector<std::string> relayed_spares;  ///< From the primary: the spares that the standby should feed.
  /// The sources of the sender's recent named writers, as a hint for the order of TLS handshakes.
  std::vector<std::string> name_holder_addresses;
  /// By standby: the sender's attempts to synchronize it that have timed out since the last activation.
  std::map<std::string, uint64_t> timeout_counts;
  std::string padding;         ///< Tests that the path carries packets of the full MTU.
  bool is_tail_stale = false;  ///< The sender cannot exclude that a later epoch has replaced its own.
  /// The sender's connected peers from which the receiver gets no heartbeats.
  std::vector<NodeAddress> unreached_peers;
  bool accepts_commits = false;  ///< Only without `disk.has_space`: the log still has room for commits.
  bool accepts_reports = false;  ///< The sender needs no periodic `Heartbeat`.
};

/// Replaces `log` in the sender's last report.
struct LogProgress {
  LogReport log;
};

struct Fence {
  Epoch epoch;
};

struct Fenced {
  Epoch epoch;
  Member sender;
  LogReport log;
};

/// Fences the receiver at `epoch` and truncates its log to the prefix that it shares with `history`.
struct StartStream {
  Epoch epoch;
  uint64_t stream_id = 0;  ///< Increases with each stream that the sender starts.
  std::vector<EpochBoundary> history;
};

/// Starts a stream of committed batches from the standby of `epoch`. A spare answers only while it follows
/// the primary of that epoch.
struct StartRelay {
  Epoch epoch;
  uint64_t stream_id = 0;
};

struct StreamStarted {
  uint64_t stream_id = 0;
  uint64_t incarnation = 0;
  LogPosition end;
};

/// The committed metadata. A follower whose log ends before its trim position restarts from there.
struct InstallSnapshot {
  uint64_t stream_id = 0;
  SharedBytes state;
};

struct StreamBatches {
  uint64_t stream_id = 0;
  BatchIndex commit_batch_index;
  uint64_t barrier = 0;  ///< An increase asks for an immediate `StreamAck`.
  std::vector<Batch> batches;
  Duration send_time{};  ///< On the sender's clock. Zero if the message and its acknowledgment may wait.
};

struct SpaceReport {
  uint64_t free_bytes = 0;      ///< After the durable batches.
  uint64_t writable_bytes = 0;  ///< The prewritten part of `free_bytes`. Batches in flight must fit in it.
  std::optional<LogPosition> oldest_segment_end;
  /// The trim position that would restore the node's free space, as far as consumers and archive allow.
  std::optional<LogPosition> requested_trim;
  bool is_file_system_full = false;
  uint64_t extra_free_bytes = 0;       ///< See `StorageState`.
  uint64_t catch_up_bytes = 0;         ///< See `StorageState`.
  Lsn min_checkpoint_lsn;              ///< A consumer below it holds more than half of the node's space.
  uint64_t excess_catch_up_bytes = 0;  ///< See `StorageState`.
  uint64_t log_budget = 0;
};

struct StreamAck {
  uint64_t stream_id = 0;
  Epoch epoch;
  LogPosition durable_end;
  uint64_t barrier = 0;
  SpaceReport space;
  /// The `send_time` of the slowest message since the last acknowledgment, plus the time since it arrived.
  std::optional<Duration> echoed_time;
};

/// Asks for committed batches from `first_batch_index` on, to repair a damaged range.
struct FetchBatches {
  BatchIndex first_batch_index;
};

struct FetchedBatches {
  std::vector<Batch> batches;  ///< Empty if the sender cannot read them.
};

}  // namespace rwal
