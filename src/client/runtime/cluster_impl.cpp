#include "client/runtime/cluster_impl.h"

#include <unistd.h>

#include "client/runtime/admin_client.h"
#include "client/runtime/shared_impl.h"
#include "config/config.h"

namespace rwal {
namespace {

constexpr size_t kMaxThreadCount = 256;
constexpr Duration kMaxCoalescingInterval = std::chrono::milliseconds(50);

Result<void> validate_options(const ClientOptions& options) {
  if (options.servers.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "servers is empty, expected at least one HOST:PORT");
  }
  for (const std::string& address : options.servers) {
    if (const auto valid = validate_address(address); !valid) {
      return make_error(valid.error().code, "servers: {}", valid.error().message);
    }
  }
  if (options.thread_count == 0 || options.thread_count > kMaxThreadCount) {
    return make_error(ErrorCode::kInvalidArgument, "thread_count={} is invalid, expected 1 to {}",
                      options.thread_count, kMaxThreadCount);
  }
  if (options.connections_per_thread == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "connections_per_thread=0 is invalid, expected at least 1");
  }
  if (options.max_buffered_bytes == 0) {
    return make_error(ErrorCode::kInvalidArgument, "max_buffered_bytes=0 is invalid, expected at least 1");
  }
  if (options.coalescing_interval < Duration{} || options.coalescing_interval > kMaxCoalescingInterval) {
    return make_error(ErrorCode::kInvalidArgument, "coalescing_interval={}s is invalid, expected 0s to {}s",
                      to_seconds(options.coalescing_interval), to_seconds(kMaxCoalescingInterval));
  }
  return {};
}

}  // namespace

Result<std::shared_ptr<Cluster::Impl>> Cluster::Impl::start(const ClientOptions& options) {
  RWAL_RETURN_IF_ERROR(validate_options(options));
  static std::atomic<uint64_t> client_count = 0;
  static const uint64_t kProcessToken = std::random_device()();
  const ClientHello hello{.process_id = static_cast<uint64_t>(getpid()),
                          .client_index = client_count++,
                          .is_operator = options.is_operator,
                          .process_token = kProcessToken};
  auto impl = make_shared_impl<Impl>(options);
  while (impl->threads_.size() < options.thread_count) {
    RWAL_ASSIGN_OR_RETURN(impl->threads_.emplace_back(), ClientThread::start(options, hello));
  }
  return impl;
}

Duration Cluster::Impl::get_send_interval() const {
  Duration interval{};
  for (const auto& thread : threads_) interval = std::max(interval, thread->get_send_interval());
  return interval;
}

Result<ResponseBody> Cluster::Impl::send_request(const RequestBody& request, TimePoint deadline,
                                                 const std::string& address) {
  RWAL_RETURN_IF_ERROR(check_process());
  return threads_.front()->run_operation<Result<ResponseBody>>([&](ClientLoop& loop, const auto& complete) {
    loop.get_cluster_session().send_request(request, deadline, complete, address);
  });
}

Result<LogLocations> Cluster::Impl::request_locations(const RequestBody& request, TimePoint deadline) {
  RWAL_ASSIGN_OR_RETURN(LogLocations locations,
                        extract_response<LogLocations>(send_request(request, deadline)));
  for (const auto& thread : threads_) {
    thread->post_task([nodes = locations.nodes](ClientLoop& loop) {
      for (const NodeAddress& node : nodes) loop.get_cluster_session().add_address(node.address);
    });
  }
  return locations;
}

}  // namespace rwal
