#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "rwal/active_instance.h"
#include "rwal/outcome.h"
#include "rwal/result.h"
#include "rwal/types.h"
#include "rwal/utc_time.h"

namespace rwal {

using Timeout = std::chrono::nanoseconds;
inline constexpr Timeout kDefaultTimeout = std::chrono::seconds(3);

// The tag changes with the layout of this header's structs. A program that was compiled with other layouts
// then fails to link or to load.
struct [[gnu::abi_tag("v4")]] ClientOptions {
  /// HOST:PORT of one or more nodes. The client learns the other nodes from them.
  std::vector<std::string> servers;
  /// Without it the client uses plain TCP, which only nodes with `allow_insecure_network` accept.
  std::optional<TlsOptions> tls;
  /// Network threads. Each writer and reader is assigned to one of them.
  size_t thread_count = 1;
  /// Limit on the bytes of all commits of this client that have no outcome yet.
  size_t max_buffered_bytes = size_t{256} << 20U;
  /// How long a network thread polls before it blocks, while it has work at shorter intervals and no other
  /// thread needs its core. 200 us saves about 0.05 ms of latency and uses a whole core, so it is off by
  /// default. Set it if cores are idle (journal/commit-path.md). With at least 16 cores, a thread that sends
  /// over 330 MB/s polls anyway.
  std::chrono::nanoseconds poll_duration{};
  /// An idle network thread sends a commit at once. A busy one collects commits for at least this long, and
  /// longer, up to 2 ms, as the commit latency rises.
  std::chrono::nanoseconds coalescing_interval = std::chrono::microseconds(75);
  /// The client uses only nodes of this log. If it is empty, the nodes that answer must agree on the log.
  std::string log_name;
  /// The branch of each position that a call gives without a `log_id`, and that this client has neither read
  /// nor committed. The default is the environment variable RWAL_LOG_ID. Without both, such a position fails
  /// with kLogMismatch if it is above a fork.
  LogId log_id{};
  /// The writers of a network thread share this many connections to the primary. More than one helps only
  /// where the network limits the rate of each connection.
  size_t connections_per_thread = 1;
  /// For monitoring and administration tools. The client uses connections that each node reserves beyond
  /// `max_connections`, and cannot open writers or readers. `rwal history` lists its checkpoints.
  bool is_operator = false;
  /// With `tls`, the client rejects the nodes that this deny list revokes, and follows changes of the file.
  /// `connect` fails with kInvalidArgument if it cannot read the file.
  std::string deny_list_file{};
};

/// Reads `servers`, `tls`, `log_name` and `deny_list_file` from a cluster configuration file.
Result<ClientOptions> load_client_options(const std::string& config_path);

struct WriterOptions {
  /// Empty for an anonymous writer. Opening a name fences its previous holder.
  std::string name;
  /// If true, a full client buffer refuses a commit with kOverloaded instead of blocking the caller.
  bool refuses_when_buffer_full = false;
  /// For bulk loads, where a commit should wait for its predecessors: no buffered commit expires within this
  /// time, at most 24 h, after the writer's last confirmation.
  Timeout progress_timeout{};
  /// If set, the open fails with kWriterFenced unless the writer with this id holds `name` and its lease has
  /// ended. Zero expects no holder. `LeasedWriter` sets it.
  std::optional<uint64_t> expected_holder = std::nullopt;
};

/// Runs on a network thread, or on the submitting thread for an immediate refusal. Must not throw or
/// block: it may call `submit_commit` and destructors, but no other function that takes a timeout, and it may
/// neither open nor use a reader.
using OutcomeCallback = std::function<void(const Outcome&)>;

/// Appends commits, each at most once and in submission order, also across failovers.
/// All methods are thread-safe. The destructor waits for the outcomes of all submitted commits.
class Writer {
 public:
  class Impl;
  explicit Writer(std::shared_ptr<Impl> impl);
  Writer(Writer&&) noexcept;
  Writer& operator=(Writer&&) noexcept;
  ~Writer();

  /// Copies `records` and appends them atomically. Calls `callback` exactly once, at most 25 ms and a
  /// scheduling delay after `timeout`. Blocks only while the client buffer is full.
  void submit_commit(std::span<const Record> records, Timeout timeout, OutcomeCallback callback);

  /// Like `submit_commit`, but blocks for at most `max_block_time`. Returns false, and has no effect, if the
  /// client buffer is then still full and `timeout` has not expired.
  [[nodiscard]] bool try_submit_commit(std::span<const Record> records, Timeout timeout,
                                       Timeout max_block_time, OutcomeCallback callback);

  /// The blocking form of `submit_commit`.
  [[nodiscard]] Outcome commit_records(std::span<const Record> records, Timeout timeout = kDefaultTimeout);

  /// Returns the id under which the log knows this writer, or zero if it has not reached the log yet. An
  /// `OutcomeCallback` must not call it.
  [[nodiscard]] uint64_t get_writer_id() const;

  /// Returns the end of the log when this writer was opened or last reset. For a named writer, no commit of
  /// an earlier holder can appear above it.
  [[nodiscard]] Lsn get_start_lsn() const;

  /// After a commit of a named writer is not confirmed, later ones are refused with kPredecessorFailed.
  /// This call makes the outcome of all earlier commits final, returns the end of the log and accepts commits
  /// again. Fails with kWriterFenced if the writer no longer holds its name, and possibly with kLogFull.
  Result<Lsn> reset(Timeout timeout = kDefaultTimeout);

  /// Like `Client::advance_checkpoint`, but fails with kWriterFenced unless the writer holds its name.
  Result<void> advance_checkpoint(const std::string& consumer, Lsn lsn, Timeout timeout = kDefaultTimeout);
  Result<void> advance_checkpoint(const std::string& consumer, Lsn lsn, LogId log_id,
                                  Timeout timeout = kDefaultTimeout);

 private:
  friend class HostDriver;
  Result<Lsn> reset_with_reservation(Timeout reservation_duration, Timeout timeout);

  std::shared_ptr<Impl> impl_;
};

struct ReaderOptions {
  /// The first lsn to return. The default is the first retained lsn.
  std::optional<Lsn> from_lsn;
  /// Reads from this node only. By default the reader selects a node and leaves it when it fails.
  std::string node;
  /// The branch of the commit before `from_lsn`, which the caller has applied.
  LogId log_id{};
  /// Starts at the first commit with this time or a later one. Excludes `from_lsn`.
  std::optional<UtcTime> from_time = std::nullopt;
  /// The search for `from_time` omits the runs of times that end before this lsn. See docs/time.md.
  Lsn min_run_lsn{};
  /// The last lsn to return. After it the reader behaves as at the tail, and nodes send it no later batch.
  std::optional<Lsn> to_lsn = std::nullopt;
};

struct Commit {
  Lsn lsn;
  std::span<const Record> records;
  /// When the primary ordered the commit. It decreases only at `rwal time reset`. Commits that release 0.1
  /// wrote have none.
  std::optional<UtcTime> time = std::nullopt;
};

/// Runs on a network thread, under the rules of an `OutcomeCallback`. It should wake the thread that reads.
using ReadyCallback = std::function<void()>;

/// Streams committed commits in lsn order, without gaps, and follows the tail. Not thread-safe.
class Reader {
 public:
  class Impl;
  explicit Reader(std::shared_ptr<Impl> impl);
  Reader(Reader&&) noexcept;
  Reader& operator=(Reader&&) noexcept;
  ~Reader();

  /// Returns the next commits, with verified checksums. They are valid until the next call. The result is
  /// empty if the reader is at the tail and nothing is committed within `timeout`. Errors:
  ///   kTrimmed      The next lsn, or the history at `from_time`, is no longer retained.
  ///   kLogMismatch  The reader's position may belong to another branch.
  ///   kNotFound     Commits without a time may be at or after `from_time`.
  ///   kUnavailable  No node served the reader within `timeout`, or can read the archive object. Repeatable.
  ///   kOverloaded   Likewise, because the nodes are at their limit of readers or connections.
  ///   kPermissionDenied  The nodes reject the client's certificate.
  Result<std::span<const Commit>> read_commits(Timeout timeout = kDefaultTimeout);

  /// Like `read_commits`, but never blocks, so that one thread can serve many readers. The result is also
  /// empty while no node serves the reader, which keeps trying. Each error is final.
  Result<std::span<const Commit>> poll_commits();
  /// Calls `callback` whenever `poll_commits` gets a result, and at once if it has one. Call `poll_commits`
  /// once after each call, or no further call follows. Replaces the previous callback.
  void set_ready_callback(ReadyCallback callback);

  /// Returns `from_lsn`, or the lsn that `from_time` selects: the one after the log's end if no commit is
  /// that late yet, which only a primary can confirm. Fails like `read_commits`, and with kInvalidArgument if
  /// the reader has neither option.
  Result<Lsn> get_start_lsn(Timeout timeout = kDefaultTimeout);

  /// Returns true if `read_commits` has returned every commit through `to_lsn`, or the start is above it.
  [[nodiscard]] bool is_finished() const;

  /// Returns true while commits are arriving. On a slow link that can take longer than the timeout of
  /// `read_commits`, and the next call continues the same transfer.
  [[nodiscard]] bool is_receiving() const;

 private:
  std::shared_ptr<Impl> impl_;
};

/// The commits that a checkpoint made recyclable. Empty if `last_lsn < first_lsn`.
struct ReleasedRange {
  Lsn first_lsn;
  Lsn last_lsn;
};

/// Runs on a network thread, under the rules of an `OutcomeCallback`, or at once for an invalid argument.
using CheckpointCallback = std::function<void(const Result<ReleasedRange>&)>;

/// A connection to one log. All methods are thread-safe. Writers and readers may outlive their client.
/// In a child of `fork`, calls with inherited objects fail with kClosed, and their destructors do nothing.
class Client {
 public:
  class Impl;
  explicit Client(std::shared_ptr<Impl> impl);

  /// Returns once one node has answered. With `log_name`, any node of the cluster leads to the log, and the
  /// error is kNotFound if the cluster has none of that name. For many logs, use one `Cluster` instead.
  static Result<Client> connect(const ClientOptions& options, Timeout timeout = kDefaultTimeout);

  /// An anonymous writer opens even if the log is not writable or has too many writers. Its commits say why.
  Result<Writer> open_writer(const WriterOptions& options = {}, Timeout timeout = kDefaultTimeout);
  /// Blocks, for at most `kDefaultTimeout`, only if `from_lsn` may belong to another branch, and fails with
  /// kLogMismatch if it does. If no node answers, the next `get_commit_lsn` or `open_writer` makes this
  /// check; after one of those has succeeded, this call fails with kUnavailable instead.
  Result<Reader> open_reader(const ReaderOptions& options = {});

  /// Optional, for a thread that submits commits in bursts, such as an event loop: call it after each burst.
  /// It sends the submitted commits from the calling thread, which saves a hand-off to a network thread. It
  /// respects `coalescing_interval`, does not wait, and calls no callback. A commit that is submitted soon
  /// after one call, and is followed by no other, waits for up to nine such intervals. The call does nothing
  /// in a client with more than four connections for writers, or one that is sending to more than four nodes.
  void send_commits();

  /// Returns the branch of every lsn that this client returns. It never changes: after a fork, the client's
  /// calls fail with kLogMismatch. Store it with each lsn. Blocks only until a running node has answered
  /// once.
  Result<LogId> get_log_id(Timeout timeout = kDefaultTimeout);

  /// Fails with kLogMismatch unless this log has the commits that branch `log_id` had through `lsn`. A zero
  /// `log_id` is treated as in `advance_checkpoint`.
  Result<void> check_position(Lsn lsn, LogId log_id, Timeout timeout = kDefaultTimeout);

  /// Linearizable: the result is at least the lsn of every commit confirmed or read before the call.
  Result<Lsn> get_commit_lsn(Timeout timeout = kDefaultTimeout);

  /// Decides an unknown outcome. The result is confirmed, refused, or unknown with reason kExpired.
  /// Fails with kLogMismatch if another branch may have confirmed the commit, unless `log_id` is that of
  /// this branch: the result then describes this branch only.
  Result<Outcome> resolve_commit(const CommitId& commit_id, Timeout timeout = kDefaultTimeout);
  Result<Outcome> resolve_commit(const CommitId& commit_id, LogId log_id, Timeout timeout = kDefaultTimeout);

  /// Creates or advances `consumer`, which then needs no commit at or below `lsn`.
  /// Errors:
  ///   kInvalidArgument  `lsn` is above commit_lsn or below the consumer's position.
  ///   kTrimmed          Commits above `lsn` are no longer retained.
  ///   kLogMismatch      The commit at `lsn` may belong to another branch or log. On a log from `rwal log
  ///                     create`, a position needs its `log_id` unless this client has read or committed it.
  Result<ReleasedRange> advance_checkpoint(const std::string& consumer, Lsn lsn,
                                           Timeout timeout = kDefaultTimeout);
  Result<ReleasedRange> advance_checkpoint(const std::string& consumer, Lsn lsn, LogId log_id,
                                           Timeout timeout = kDefaultTimeout);
  /// Like `advance_checkpoint`, but does not block. Calls `callback` exactly once.
  void submit_checkpoint(const std::string& consumer, Lsn lsn, LogId log_id, Timeout timeout,
                         CheckpointCallback callback);
  Result<void> remove_consumer(const std::string& consumer, Timeout timeout = kDefaultTimeout);
  Result<std::vector<Consumer>> list_consumers(Timeout timeout = kDefaultTimeout);

  /// Returns the active instance of `engine`, or nothing if it has none. The result is a hint: a paused
  /// instance is returned until its lease ends. After the first call the primary pushes each change, so later
  /// calls send no request. A client can watch 128 engines. Errors:
  ///   kUnavailable         No primary answered within `timeout`.
  ///   kUnsupportedVersion  The primary runs release 0.2.
  Result<std::optional<ActiveInstance>> get_active_instance(const std::string& engine,
                                                            Timeout timeout = kDefaultTimeout);
  /// Returns the result of `get_active_instance` as soon as it differs from `previous`, or `previous` after
  /// `timeout`. Continues through failovers and outages of the log. Fails with kPermissionDenied or
  /// kLogMismatch once nodes have rejected this client for 3 s and none has accepted it.
  Result<std::optional<ActiveInstance>> wait_for_instance_change(
      const std::string& engine, const std::optional<ActiveInstance>& previous,
      Timeout timeout = kDefaultTimeout);
  /// Returns the last active instance that a primary has reported, also during an outage of the log. Does not
  /// block, so the first call for `engine` only starts the watch.
  [[nodiscard]] std::optional<ActiveInstance> find_active_instance(const std::string& engine) const;

  /// Returns true while consumers hold more than half of `log_budget`. Does not block.
  [[nodiscard]] bool is_checkpoint_requested() const;
  /// Returns the consumers that cause the checkpoint request, slowest first. Sends no request.
  [[nodiscard]] std::vector<std::string> list_lagging_consumers() const;

 private:
  friend class AdminClient;
  friend class LeasedWriter;
  Result<Writer> open_writer_with_prefix(const WriterOptions& options,
                                         const std::optional<std::string>& commit_prefix, Timeout timeout);

  std::shared_ptr<Impl> impl_;
};

}  // namespace rwal
