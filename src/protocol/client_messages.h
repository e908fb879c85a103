#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/disk_fault.h"
#include "format/batch.h"
#include "format/commit.h"
#include "protocol/cluster_messages.h"
#include "protocol/identity.h"
#include "protocol/lease_messages.h"
#include "protocol/node_status.h"
#include "rwal/outcome.h"

// Messages between a client and a node. message_schema.h has their encoding.
// A connection carries at most one subscription, and any number of writers and requests.

namespace rwal {

/// The first message of a client. A node of another log rejects the connection.
struct ClientHello {
  std::string log_name;  ///< Empty if the client does not know it yet.
  LogId log_id;          ///< Zero if the client does not know it yet.
  ClientOrigin sender;   ///< Not sent: the receiver's network layer sets it.
  uint64_t process_id = 0;
  uint64_t client_index = 0;  ///< Distinguishes the clients of one process.
  bool is_operator = false;   ///< See `ClientOptions::is_operator`.
  ConnectionPurpose purpose = ConnectionPurpose::kControl;
  /// Random. Distinguishes containers that have one address and one `process_id`. Zero from release 0.2.
  uint64_t process_token = 0;
  bool is_cluster_scope =
      false;  ///< The connection is for the requests of cluster_messages.h, and for no log.
};

/// Asks for a `Topology` now and whenever it changes.
struct WatchTopology {
  bool retains_consumer_list = false;  ///< The client keeps its last list at `Topology::omits_consumer_list`.
  bool ignores_consumer_list = false;  ///< The connection needs no `Topology::lagging_consumers`.
};

struct Topology {
  LogId log_id;  ///< Zero while the node is starting. A client keeps the first nonzero value that it sees.
  std::string node;
  Role role = Role::kStarting;
  bool is_synchronized = false;
  bool is_checkpoint_requested = false;
  Epoch epoch;          ///< The highest active epoch that the node knows.
  std::string primary;  ///< Of `epoch`. It may have failed since.
  std::vector<NodeAddress> nodes;
  uint64_t max_commit_bytes = 0;
  std::string log_name;

  friend bool operator==(const Topology&, const Topology&) = default;
  LogId stopped_log_id;                        ///< Of the data directory, if the role is kStopped.
  bool is_unforked = false;                    ///< The node knows that its log has no fork.
  uint64_t min_result_index = 0;               ///< For `Request::min_result_index`.
  std::vector<std::string> lagging_consumers;  ///< Those whose checkpoint is requested, slowest first.
  std::optional<Duration>
      send_time;  ///< On the node's monotonic clock. Only in an answer to `WatchTopology`.
  /// `lagging_consumers` is long and was left out. The node sends each change of it at a limited rate.
  bool omits_consumer_list = false;
  bool requires_position_log_id = false;  ///< Of a checkpoint, also if the log has no fork.
  std::string next_address;  ///< Where `rwal node add` has moved this node while it was running, if anywhere.
  /// The epoch that the node leads and has not activated yet, or zero. It then already accepts `OpenWriter`.
  Epoch candidate_epoch{};
};

/// Starts a new generation on this connection. The answer is `WriterOpened`, once the record is committed,
/// or `WriterEnded`.
struct OpenWriter {
  LogId log_id;
  /// Zero on the first open, which takes `name` from its holder. Otherwise the writer must still hold it.
  uint64_t writer_id = 0;
  /// The generation to close and report. Zero if the outcome of every sent commit is known.
  uint64_t previous_generation = 0;
  std::string name;
  /// Random for each writer. It identifies the writer on its connection, and keeps a repeated first open from
  /// fencing the writer itself.
  uint64_t open_token = 0;
  /// If set, a first open is refused unless this `writer_id` holds `name` and its lease has ended.
  std::optional<uint64_t> expected_holder;
  std::optional<std::string> commit_prefix;  ///< Of an engine. The log records it as a `PrefixPeriod`.
  // As in `Request`, for the first open of a named writer. A copy that they exclude gets kUnavailable.
  std::optional<Duration> deadline;
  std::optional<uint64_t> min_result_index;  ///< When this copy was sent.
  uint64_t unanswered_count = 0;
  /// For this long, the primary delays the commits of other writers that have `commit_prefix`.
  std::optional<Duration> reservation_duration;
};

/// Consecutive sequences of a generation that have consecutive lsns.
struct SequenceRun {
  uint64_t first_sequence = 0;
  uint64_t commit_count = 0;
  Lsn first_lsn;
};

struct ClosedGeneration {
  uint64_t last_sequence = 0;     ///< Exactly the sequences through this one are in the log.
  std::vector<SequenceRun> runs;  ///< The most recent ones, normally all above the released sequence.
};

struct WriterOpened {
  uint64_t writer_id = 0;
  uint64_t generation = 0;
  Lsn end_lsn;  ///< Of the last commit before the open record.
  /// Absent if `previous_generation` was zero or has expired.
  std::optional<ClosedGeneration> previous;
  /// Send credit: the writer may send while its unanswered commits total fewer bytes than this.
  uint64_t window_bytes = 0;
  uint64_t open_token = 0;
  uint64_t max_commit_bytes = kMaxCommitBytesLimit;
};

/// The limit on `CommitRun::commits`, unless it is a single commit.
inline constexpr size_t kMaxSubmitBytes = 256 * kKiB;

/// Consecutive commits of one writer. Each (generation, sequence) is sent once. A commit is resent only under
/// a new generation, after it is known to be absent from the old one.
struct CommitRun {
  uint64_t generation = 0;
  uint64_t first_sequence = 0;
  /// The application has seen the confirmation of every sequence through this one.
  uint64_t released_sequence = 0;
  Duration timeout{};  ///< The shortest remaining timeout of the commits.
  SharedBytes commits;
  CommitsSummary summary;  ///< Ignored when sent; `decode_message` computes it.
};

/// The waiting commits of all writers of a connection.
struct SubmitCommits {
  std::vector<CommitRun> runs;
};

struct ConfirmedRun {
  uint64_t generation = 0;
  SequenceRun run;
};

/// One message confirms the commits of all writers of a connection.
struct CommitsConfirmed {
  std::vector<ConfirmedRun> runs;
  uint64_t window_bytes = 0;  ///< The send credit of each of these writers.
  /// The connections that this flush confirms, for each network thread of the primary. Zero if coalescing for
  /// longer would not save frames.
  uint32_t connections_per_thread = 0;
};

/// No sequence of `generation` from `first_sequence` on is or will be in the log. Earlier ones are still
/// confirmed on this connection, before the answer to a later `OpenWriter`, unless that is `WriterEnded`.
struct CommitsRefused {
  uint64_t generation = 0;
  uint64_t first_sequence = 0;
  Error reason;  ///< kOverloaded, kUnavailable, kLogFull, kTooLarge or kGenerationClosed.
};

/// Refuses an `OpenWriter`. With kNotPrimary it is also sent when the node stops being primary, and no
/// confirmation follows. It says nothing about the outcome of sent commits.
struct WriterEnded {
  Error reason;
  uint64_t open_token = 0;  ///< Zero for all writers of the connection.
};

/// The writer with `open_token` knows every outcome of `generation`, so the log may forget it. Not answered.
struct ReleaseWriter {
  uint64_t open_token = 0;
  uint64_t generation = 0;  ///< Zero forgets nothing.
  bool is_closed = false;   ///< The writer sends nothing more.
};

/// Streams the committed batches from the one that holds `from_lsn`, or from the first retained one if
/// `from_lsn` is zero. The answers are `ReadBatches` or `SubscriptionEnded`.
struct Subscribe {
  LogId log_id;
  Lsn from_lsn;
  uint64_t credit_bytes = 0;  ///< The node sends while the credit exceeds the size of all sent batches.
  LogId position_log_id;      ///< The branch of the commit before `from_lsn`, or zero.
  std::optional<Duration> from_unix_time;  ///< Replaces `from_lsn`.
  Lsn min_run_lsn;  ///< The search for `from_unix_time` omits the runs of times that end before this lsn.
  std::optional<Lsn> to_lsn;  ///< The node sends no batch after the one that holds it.
  /// The client probes the node once for all logs, and needs no keepalive while the reader is at the tail.
  bool omits_idle_keepalives = false;
};

/// Precedes the batches of a subscription. A node that lags may also send batches before `from_unix_time`.
struct SubscriptionStarted {
  Lsn from_lsn;  ///< The requested one, or the one that `from_unix_time` selects.
  /// For `from_lsn` 0, the first retained lsn, which may not be committed yet. 0 if it is in the archive.
  Lsn first_lsn;
  bool is_open_ended = false;  ///< The node has no commit as late as `from_unix_time`, but it may lag.
};

struct GrantReadCredit {
  uint64_t credit_bytes = 0;
};

inline constexpr Duration kReadKeepaliveInterval = std::chrono::milliseconds(100);

/// Sent without batches in answer to `Subscribe`, and after each kReadKeepaliveInterval of silence.
struct ReadBatches {
  Lsn commit_lsn;
  bool is_synchronized = false;  ///< If false, another node may have later commits.
  std::vector<Batch> batches;
};

struct SubscriptionEnded {
  Error reason;  ///< kTrimmed and kLogMismatch are final. After another code, try another node.
};

// Requests that any node answers.

struct GetStatus {};   ///< Returns `NodeStatus`.
struct GetHistory {};  ///< Returns `std::vector<EpochHistoryEntry>`.

struct GetAdminHistory {};  ///< Returns `AdminHistory`.
struct ListClients {};      ///< Returns `std::vector<ClientStatus>`.

struct AdminHistory {
  uint64_t expired_change_count = 0;  ///< Changes that precede `changes`.
  std::vector<AdminChange> changes;
};

/// The connections of one client to one node.
struct ClientStatus {
  std::string address;               ///< Of its oldest connection.
  std::optional<Identity> identity;  ///< Its `role` is not sent.
  uint64_t process_id = 0;
  uint64_t client_index = 0;
  uint64_t connection_count = 0;
  uint64_t writer_count = 0;
  uint64_t reader_count = 0;
  std::vector<std::string> writer_names;  ///< The names that its writers hold.
  double commits_per_second = 0;
  double write_bytes_per_second = 0;
  double read_bytes_per_second = 0;
};

// Requests for the primary. Other nodes answer kNotPrimary.

struct ListWriters {};  ///< Returns `std::vector<WriterName>`.

struct WriterName {
  std::string name;
  uint64_t writer_id = 0;  ///< Of the holder.
};

struct GetCommitLsn {};   ///< Returns `Lsn`.
struct ListConsumers {};  ///< Returns `std::vector<Consumer>`.

/// Succeeds if the log has the commits that branch `position_log_id` had through `lsn`.
struct CheckPosition {
  Lsn lsn;
  LogId position_log_id;
  bool is_checkpoint =
      false;  ///< The application has stored the position, and may release the log through it.
};

/// Returns `Outcome`.
struct ResolveCommit {
  CommitId commit_id;
  LogId position_log_id;  ///< The branch that the client asks about, or zero.
};

/// Returns `CheckpointAdvanced`.
struct AdvanceCheckpoint {
  CheckpointRecord checkpoint;
  std::string writer_name;  ///< If not empty, `writer_id` must hold this name.
  uint64_t writer_id = 0;
  LogId position_log_id;  ///< The branch of the checkpoint's lsn, or zero.
  /// If not empty, this engine must own the consumer or adopts it, and a lower lsn leaves the consumer in
  /// place.
  std::string engine;
  bool may_rewind =
      false;  ///< A lower lsn moves the consumer of `engine` back, if the log has the later commits.
  /// From a starting instance that has found no recorded prefix of `engine`. The log records this one, or
  /// refuses the request if it has another one by now. Release 0.4 and format 2 ignore it.
  std::optional<std::string> first_commit_prefix{};
};

struct CheckpointAdvanced {
  Lsn previous_released_lsn;
  Lsn released_lsn;
};

/// Starts a switchover to `node`, or to the standby if `node` is empty. Returns the target's `NodeAddress`
/// at once; the topology shows when the target has become primary.
struct StartSwitchover {
  std::string node;
};

/// Raises `format_version` to the highest that all nodes support. Returns `FormatUpgraded`.
struct UpgradeFormat {};

struct FormatUpgraded {
  uint32_t previous_version = 0;
  uint32_t version = 0;
  std::vector<std::string> outdated_nodes;  ///< They support a lower version than another node.
};

/// A control record as a request appends that record.
using RequestBody =
    std::variant<GetStatus, GetHistory, InjectFault, GetCommitLsn, ListConsumers, ResolveCommit,
                 AdvanceCheckpoint, StartSwitchover, ConsumerRemovalRecord, ArchiveOverrideRecord, NodeRecord,
                 ArchiveExpiryRecord, UnknownType, CheckPosition, TimeResetRecord, GetAdminHistory,
                 ListClients, ListWriters, ConsumerOwnerRecord, WriterRemovalRecord, NodePurgeRecord,
                 UpgradeFormat, RetireEngine, GetEngineInfo, LocateLogs, ListLogs, CreateLogs, GetNodeSummary,
                 SetLogSettings, AddNode, SetNodeState, RemoveNode, CheckHistories, DeleteLog, SealRecord,
                 SetLogStopped, ListRunningReplicas, ReadStoppedReplica, WriteDraft>;

/// Returns true if `body` may be executed any number of times. Any other request is applied at most once.
bool is_query(const RequestBody& body);

using ResponseBody =
    std::variant<std::monostate, Error, NodeStatus, std::vector<EpochHistoryEntry>, Lsn,
                 std::vector<Consumer>, Outcome, CheckpointAdvanced, NodeAddress, AdminHistory,
                 std::vector<ClientStatus>, std::vector<WriterName>, FormatUpgraded, EngineInfo, LogLocations,
                 NodeSummary, HistoriesChecked, RunningReplicas, StoppedReplicaPart>;

std::string encode_response_body(const ResponseBody& body);
Result<ResponseBody> decode_response_body(std::string bytes);

struct Request {
  uint64_t request_id = 0;
  LogId log_id;  ///< Zero matches any log.
  RequestBody body;
  uint64_t token = 0;  ///< Random and nonzero. Each copy that the client sends has the same token.
  /// `Topology::min_result_index` before the first copy was sent. If results from that index on have expired,
  /// the answer is kExpired, and this copy is not applied.
  uint64_t min_result_index = 0;
  uint64_t unanswered_count = 0;  ///< Earlier copies that have no response, and may still arrive.
  /// Of the sender's call, on the receiver's monotonic clock. A copy that arrives later is not applied.
  std::optional<Duration> deadline;
};

struct Response {
  uint64_t request_id = 0;
  ResponseBody body;
};

/// The last message before a node closes a connection because of its input, its certificate or a limit.
struct ConnectionRejected {
  Error reason;
  bool has_other_log_name = false;  ///< The node's `log_name` is not that of the `ClientHello`.
};

}  // namespace rwal
