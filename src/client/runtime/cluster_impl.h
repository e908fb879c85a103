#pragma once

#include "client/core/buffer_budget.h"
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
  /// Returns consecutive values, which spread the logs over the threads.
  size_t allocate_log_index() { return log_count_++; }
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
  std::atomic<size_t> log_count_ = 0;
  std::vector<std::unique_ptr<ClientThread>> threads_;
};

}  // namespace rwal
