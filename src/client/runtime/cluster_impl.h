#pragma once

#include "client/core/buffer_budget.h"
#include "client/core/thread_selector.h"
#include "client/runtime/client_thread.h"
#include "client/runtime/fork_detector.h"
#include "rwal/cluster.h"

namespace rwal {

/// What the logs of a client share: threads, connections and the buffer. Thread-safe.
class Cluster::Impl {
 public:
  explicit Impl(const ClientOptions& options)
      : options_(options), buffer_pool_(std::make_shared<BufferPool>(options.max_buffered_bytes)) {}

  /// Validates `options` and starts the network threads, which open no connection yet.
  static Result<std::shared_ptr<Impl>> start(const ClientOptions& options);

  /// Fails in a child of `fork`. Each public call checks it before it uses a network thread or a mutex.
  [[nodiscard]] Result<void> check_process() const { return fork_detector_.check_process(); }

  [[nodiscard]] const ClientOptions& get_options() const { return options_; }
  [[nodiscard]] const std::shared_ptr<BufferPool>& get_buffer_pool() const { return buffer_pool_; }
  ClientThread& get_thread(size_t index) { return *threads_[index % threads_.size()]; }
  /// Thread-safe. See `ThreadSelector`.
  size_t select_thread_index(const std::string& node, size_t node_count) {
    const std::scoped_lock lock(mutex_);
    return thread_selector_.select_thread_index(node, node_count);
  }
  /// Returns the longest of the threads' intervals.
  [[nodiscard]] Duration get_send_interval() const;
  void send_commits() {
    for (const auto& thread : threads_) thread->send_commits();
  }

  /// See `ClusterSession::send_request`.
  Result<ResponseBody> send_request(const RequestBody& request, TimePoint deadline,
                                    const std::string& address = {});
  /// For a request that returns `LogLocations`. Later requests may use each node that the answer lists.
  Result<LogLocations> request_locations(const RequestBody& request, TimePoint deadline);

 private:
  const ClientOptions options_;
  const std::shared_ptr<BufferPool> buffer_pool_;
  ForkDetector fork_detector_;
  std::mutex mutex_;
  ThreadSelector thread_selector_{options_.thread_count};  ///< Guarded by `mutex_`.
  std::vector<std::unique_ptr<ClientThread>> threads_;
};

}  // namespace rwal
