#pragma once

#include "client/core/buffer_budget.h"
#include "client/core/request_session.h"
#include "client/runtime/client_thread.h"
#include "client/runtime/instance_cache.h"
#include "client/runtime/shared_impl.h"

namespace rwal {

/// What a client's writers and readers share. Thread-safe.
class Client::Impl {
 public:
  explicit Impl(size_t max_buffered_bytes) : budget_(max_buffered_bytes) {}
  ~Impl();

  /// Starts the network threads and waits until a node has answered each of them.
  Result<void> connect(const ClientOptions& options, Timeout timeout);

  /// Fails in a child of `fork`. Each public call checks it before it uses a network thread or a mutex.
  [[nodiscard]] Result<void> check_process() const { return fork_detector_.check_process(); }

  /// Returns the threads in rotation.
  ClientThread& select_thread() { return *threads_[next_thread_index_++ % threads_.size()]; }
  void send_commits() {
    for (const auto& thread : threads_) thread->send_commits();
  }
  BufferBudget& get_budget() { return budget_; }
  InstanceCache& get_instance_cache() { return *instance_cache_; }

  [[nodiscard]] bool is_checkpoint_requested() const { return is_checkpoint_requested_; }
  /// Does not wait for a network thread, so an outcome callback may call it.
  std::vector<std::string> list_lagging_consumers() {
    const std::scoped_lock lock(mutex_);
    return lagging_consumers_;
  }
  Topology get_topology();
  BranchTracker& get_branch() { return *branch_; }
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
  Result<void> wait_for_topology(ClientThread& thread, TimePoint deadline);
  /// Waits until `check` succeeds, all nodes have rejected the client, or `deadline`.
  Result<void> wait_for_report(ClientThread& thread, TimePoint deadline,
                               Result<void> (*check)(const TopologyWatcher&));
  void publish_topology(const TopologyWatcher& watcher);

  ForkDetector fork_detector_;
  BufferBudget budget_;
  std::shared_ptr<BranchTracker> branch_;
  std::mutex mutex_;
  std::condition_variable report_received_;
  uint64_t report_count_ = 0;
  std::vector<std::string> lagging_consumers_;

  std::atomic<bool> is_checkpoint_requested_ = false;
  std::atomic<bool> has_returned_end_ = false;
  std::atomic<size_t> next_thread_index_ = 0;
  std::map<std::string, RequestSession> request_sessions_;  ///< By address. Used only on the first thread.
  std::vector<std::unique_ptr<ClientThread>> threads_;
  std::optional<InstanceCache> instance_cache_;  ///< Set by `connect`. Uses the first thread.
};

}  // namespace rwal
