#pragma once

#include "client/core/buffer_budget.h"
#include "client/core/request_session.h"
#include "client/runtime/cluster_impl.h"
#include "client/runtime/instance_cache.h"
#include "client/runtime/shared_impl.h"

namespace rwal {

/// What the writers and readers of one log share. Thread-safe.
class Client::Impl {
 public:
  /// `sessions_per_thread` writers and readers share a network thread, from `first_thread_index` on, before
  /// the next one is used.
  Impl(std::shared_ptr<Cluster::Impl> cluster, ClientCoreOptions options, size_t sessions_per_thread,
       size_t first_thread_index);
  ~Impl();

  /// Starts to connect to the log that the cluster's options select, without a lookup.
  static Result<std::shared_ptr<Impl>> open_only_log(const std::shared_ptr<Cluster::Impl>& cluster);
  /// Starts to connect to one of many logs. It uses further threads only if it gets many writers or readers.
  static Result<std::shared_ptr<Impl>> open_located_log(const std::shared_ptr<Cluster::Impl>& cluster,
                                                        const LogLocation& location, size_t node_count);
  /// Waits until a node has answered each of the log's first `thread_count` threads.
  Result<void> wait_for_topology(TimePoint deadline, size_t thread_count = 1);

  [[nodiscard]] Result<void> check_process() const { return cluster_->check_process(); }

  /// Returns the threads in rotation.
  LogThread& select_thread() { return start_thread(session_count_++ / sessions_per_thread_); }
  void send_commits() { cluster_->send_commits(); }
  BufferBudget& get_budget() { return budget_; }
  InstanceCache& get_instance_cache() { return *instance_cache_; }

  [[nodiscard]] bool is_checkpoint_requested() const { return is_checkpoint_requested_; }
  /// Does not wait for a network thread, so an outcome callback may call it.
  std::vector<std::string> list_lagging_consumers() {
    const std::scoped_lock lock(mutex_);
    return lagging_consumers_;
  }
  Topology get_topology();
  BranchTracker& get_branch() { return *options_.branch; }
  Result<LogId> wait_for_log_id(Timeout timeout);

  /// An application whose stored lsn equals the log's end may never read from the reader that it opened
  /// there. Each call that returns the end therefore first checks the starts of such readers.
  Result<void> check_reader_positions(TimePoint deadline);
  void mark_end_returned() { has_returned_end_ = true; }
  [[nodiscard]] bool has_returned_end() const { return has_returned_end_; }

  /// An empty `address` selects the primary.
  Result<ResponseBody> send_request(const std::string& address, const RequestBody& request, Timeout timeout);
  /// Like `send_request`, but does not block. `callback` runs on a network thread. Requires `check_process`.
  void post_request(const std::string& address, const RequestBody& request, Timeout timeout,
                    RequestSession::ResponseCallback callback);

 private:
  /// Returns the thread with `index`, modulo their count, and starts the log on it if necessary.
  LogThread& start_thread(size_t index);
  /// Waits until `check` succeeds, all nodes have rejected the client, or `deadline`.
  Result<void> wait_for_report(LogThread& thread, TimePoint deadline,
                               Result<void> (*check)(const TopologyWatcher&));
  void publish_topology(const TopologyWatcher& watcher);

  const std::shared_ptr<Cluster::Impl> cluster_;
  const ClientCoreOptions options_;
  const size_t sessions_per_thread_;
  const size_t first_thread_index_;
  BufferBudget budget_;
  std::mutex mutex_;
  std::condition_variable report_received_;
  uint64_t report_count_ = 0;
  std::vector<std::string> lagging_consumers_;

  std::atomic<bool> is_checkpoint_requested_ = false;
  std::atomic<bool> has_returned_end_ = false;
  std::atomic<size_t> session_count_ = 0;
  std::map<std::string, RequestSession> request_sessions_;  ///< By address. Used only on the first thread.
  std::mutex thread_mutex_;
  /// The first one always exists. `thread_mutex_` guards the others, which are null until their first use.
  std::vector<std::unique_ptr<LogThread>> threads_;
  std::optional<InstanceCache> instance_cache_;  ///< Uses the first thread.
};

}  // namespace rwal
