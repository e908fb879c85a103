#pragma once

#include "rwal/leased_writer.h"
#include "rwal/result_macros.h"

namespace rwal {

/// A state has this position if it includes exactly the commits through `lsn` of the branch `log_id`.
/// The position of an empty state is `Position{}`.
struct Position {
  LogId log_id;
  Lsn lsn;

  friend bool operator==(const Position&, const Position&) = default;
};

struct EngineCommit {
  Position position;
  std::span<const Record> records;
};

/// What a storage engine supplies to its host. An error or exception from these methods ends the host.
class Engine {
 public:
  virtual ~Engine() = default;

  /// Loads the durable state and returns its position. Called once, by `EngineHost::start`.
  virtual Result<Position> load_checkpoint() = 0;

  /// Applies the commit at `position`. Called in lsn order, once for each commit, by one thread at a time.
  /// A call that fails must leave no change that `save_checkpoint` can store, because a save may be running.
  virtual Result<void> apply_commit(const Position& position, std::span<const Record> records) = 0;

  /// Applies the first one or more of `commits`, which are confirmed and in lsn order, and returns how many.
  /// The host applies every commit through this method, and passes the remaining ones to the next call.
  /// Override it if a group costs less than its commits one by one. The contract of `apply_commit` applies.
  virtual Result<size_t> apply_commits(std::span<const EngineCommit> commits) {
    RWAL_RETURN_IF_ERROR(apply_commit(commits.front().position, commits.front().records));
    return 1;
  }

  /// Makes a state at or after `position` durable, atomically with that state's own position. The log then
  /// releases the commits through `position`. Runs on a thread of the host, concurrently with other methods.
  /// If only commits of other writers follow the engine's last one, the state's own position may be that
  /// commit's. The log then records the range between them with the consumer.
  virtual Result<void> save_checkpoint(const Position& position) = 0;
};

/// An engine that changes its state in memory first, and then calls `EngineHost::submit_commit`. Its
/// checkpoints hold only the changes that were confirmed or applied.
class PipelinedEngine : public Engine {
 public:
  /// Reverts each change whose callback received an error. No callback is pending. `apply_commit` then
  /// receives those of the changes that are in the log.
  virtual void discard_unconfirmed() = 0;
};

struct EngineOptions {
  /// The writer name, which all instances of the engine share.
  std::string name;
  /// Identifies this instance's durable state, also across restarts. Its consumer is `<name>-<instance>`.
  std::string instance;
  /// Every instance applies each commit whose first record starts with it, whoever wrote that commit. The log
  /// records it at the engine's first start, and another prefix needs `previous_commit_prefix`. Prefer one
  /// log for each engine, and no prefix.
  std::string commit_prefix{};
  /// Of each commit and request.
  Timeout timeout = kDefaultTimeout;
  /// A following instance takes over if this one does not call `keep_active` for this long.
  Timeout lease_timeout = kDefaultLeaseTimeout;
  /// The host also saves a checkpoint whenever this instance's consumer retains over half of the log.
  Timeout checkpoint_interval = std::chrono::seconds(2);
  /// Removes the consumer of another instance of this engine that has not advanced for this long while it
  /// retains over half of the log. That prevents `log_full` after an instance is lost, but can leave one
  /// checkpoint as the only copy of the state, so it is off by default. Set it if the log has no archive and
  /// checkpoints are backed up (journal/wallet-checkpoints.md). With TLS it needs an `admin` certificate.
  std::optional<Timeout> eviction_timeout{};
  /// Receives each failure that the host retries in the background, and each eviction. Runs on a thread of
  /// the host. By default the message goes to standard error.
  std::function<void(std::string_view message)> on_warning{};
  /// Where applications reach this instance, such as HOST:PORT. `Client::get_active_instance` returns it
  /// while the instance is active. Printable text of at most 256 bytes, which rwal does not interpret.
  std::string address{};
  /// States that no trimmed commit had `commit_prefix`, so that an empty state can start on a trimmed log. It
  /// has no effect once the log has recorded a start of this engine.
  bool is_new_engine = false;
  /// To change the engine's `commit_prefix`, set this to the one that the log has recorded. That states that
  /// the recorded one was correct, and so are the checkpoints that were saved with it. The instance still
  /// ends with kInvalidArgument if its prefix selects a commit differently than that of the active instance.
  std::optional<std::string> previous_commit_prefix{};
};

/// Receives the lsn of a confirmed commit. With kOutcomeUnknown the commit may be in the log; with any other
/// error it never will be. Has the restrictions of `OutcomeCallback`.
using CommitCallback = std::function<void(const Result<Lsn>&)>;
/// Receives the result of `confirm_read`. Has the restrictions of `OutcomeCallback`.
using ReadCallback = std::function<void(const Result<void>&)>;

/// Runs one instance of an engine on the log: recovery, following, takeover, fencing, the reset after a
/// failed commit, and checkpoints. At most one instance of a name is active, that is, able to commit.
///
/// `is_active`, `check_active`, `find_active_instance`, `request_checkpoint`, `get_position` and `get_engine`
/// are thread-safe. So are `commit_records`, `submit_commit` and `confirm_read`, unless the engine is
/// pipelined. One thread at a time, the engine's loop, calls the other methods.
///
/// `apply_commit` runs on a thread that is in a call of the host. For an engine that is not pipelined it may
/// also run on a thread of the host, while a `submit_commit` or a `confirm_read` is pending.
class EngineHost {
 public:
  class Impl;
  explicit EngineHost(std::shared_ptr<Impl> impl);
  EngineHost(EngineHost&&) noexcept;
  EngineHost& operator=(EngineHost&&) noexcept;
  /// Calls `stop`. In a callback it instead waits only for the methods of the engine that are running, and
  /// saves no final checkpoint. The host calls no further method, but still runs the pending callbacks.
  ~EngineHost();

  /// Loads the checkpoint, registers the consumer and applies the log through its current end. `engine` must
  /// outlive the host.
  /// Errors:
  ///   kLogMismatch  The checkpoint holds commits that this log lacks, for example after a restore.
  ///   kInvalidArgument   Another running process has this `instance`, or `commit_prefix` is wrong.
  ///   kPermissionDenied  The consumer belongs to another engine.
  ///   kTrimmed      The log no longer has the next commit. Start from a copy of another instance's
  ///   checkpoint.
  static Result<EngineHost> start(const Client& client, Engine& engine, const EngineOptions& options);

  /// Applies the active instance's commits, and takes over when its lease ends. Returns true once this
  /// instance is active, or false after `timeout`. Continues through outages of the log.
  Result<bool> follow_log(Timeout timeout = Timeout::max());
  /// Makes this instance active now, and fences the previous one even if it is alive. After kUnavailable the
  /// call can be repeated.
  Result<void> take_over();

  /// Returns true once this instance has applied every commit of its predecessors, until the host ends. A
  /// thread must see it true before it reads the state that a commit depends on. A commit call on an instance
  /// that has never been active ends the host with kInvalidArgument.
  [[nodiscard]] bool is_active() const;
  /// Like `is_active`, for a server that refuses a request: fails with kUnavailable, and a message that names
  /// the active instance and its address. Thread-safe, and does not block.
  [[nodiscard]] Result<void> check_active() const;
  /// Returns the last known active instance of this engine, if there is one. Thread-safe, and does not block.
  [[nodiscard]] std::optional<ActiveInstance> find_active_instance() const;

  /// The loop of an active instance calls this at least every `lease_timeout / 4`. It renews the lease. After
  /// a commit has failed, it also resets the writer and makes the engine's state equal to the log's. It waits
  /// up to `timeout` for such work; with no work and no timeout it makes no system call.
  /// Fails only if the instance cannot continue, for example with kWriterFenced.
  Result<void> keep_active(Timeout timeout = {});

  /// For an engine that is not pipelined. Commits `records`, passes them to
  /// `apply_commit` and returns their lsn. An error means that they are not in the log.
  ///
  /// If the log does not answer a sent commit, the call waits beyond the timeout until it does, so the locks
  /// that the caller holds cover the commit. It fails with kOutcomeUnknown only if the host ends first, which
  /// it does after ten timeouts, or if the log has forgotten the outcome; in that case the state has the
  /// commit exactly if the log has it.
  Result<Lsn> commit_records(std::span<const Record> records);

  /// Copies `records`, and calls `callback` once. Blocks only while the client buffer is full.
  ///
  /// A `PipelinedEngine` has already made the change. The callback runs within the timeout. Results
  /// arrive in submission order, and confirmations end at the first commit that fails. After commits of other
  /// writers, the callback also waits until the host has read those.
  ///
  /// For any other engine this is `commit_records` without a waiting thread: the callback receives its
  /// result, on a thread of the host, or on the calling thread for an immediate error. Pending commits are
  /// independent, like those of several threads: each may fail alone, and a retry may reorder them.
  /// The call also blocks while the commits without a result fill `max_buffered_bytes`, or need more than the
  /// timeout to be applied. After half of the timeout, or at once in a callback, the commit gets kOverloaded.
  void submit_commit(std::span<const Record> records, CommitCallback callback);

  /// Makes a read linearizable. See `is_active`, read the state, make this call, and reveal the value only if
  /// it succeeds. It then shows that this instance was still active after the call began, and that each
  /// change which the read saw is confirmed. It takes a round trip through the primary to its standby, which
  /// concurrent calls share, and writes nothing to the log. After an error, call `keep_active` and repeat the
  /// read too.
  ///
  /// A pipelined engine must have submitted each change that it read, and must not call `keep_active` between
  /// the read and this call. On success the state has each commit that any writer had made before the call,
  /// so another engine can instead read after the call, and must if other writers use its `commit_prefix`.
  /// Errors:
  ///   kWriterFenced     Another instance has taken over. The host has ended.
  ///   kUnavailable      The read was not confirmed within the timeout.
  ///   kInvalidArgument  This instance has never been active. The host has ended.
  ///   Any other         The host has ended, or a commit of a pipelined engine has failed, with this error.
  Result<void> confirm_read();
  /// Does not block. `callback` runs once, on a thread of the host in call order, or on the calling thread
  /// for an immediate error. It may run concurrently with the commit callbacks of a pipelined engine.
  void confirm_read(ReadCallback callback);

  /// Starts a checkpoint without waiting for it.
  void request_checkpoint();
  /// Returns the position of the engine's confirmed state.
  [[nodiscard]] Position get_position() const;
  /// Returns the argument of `start`.
  [[nodiscard]] Engine& get_engine() const;

  /// Waits for the submitted commits, lets a following instance take over, and saves a final checkpoint.
  /// Pending reads, and later commits and reads, fail with kClosed.
  Result<void> stop();

 private:
  std::shared_ptr<Impl> impl_;
};

using ApplyFunction = std::function<Result<void>(const Position&, std::span<const Record>)>;

/// For audits and backups. Passes the commits after `position`, through the log's current end, to `apply`,
/// and returns the position of that end. Registers no consumer. Uses `name`, `commit_prefix` and `timeout` of
/// `options`, and fails like `EngineHost::start`. Without `name` it replays the engine that has been
/// active with `commit_prefix`, and fails with kInvalidArgument if the log's engines include none or several.
Result<Position> replay_log(const Client& client, const Position& position, const EngineOptions& options,
                            const ApplyFunction& apply);

}  // namespace rwal
