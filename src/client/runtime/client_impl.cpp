#include "client/runtime/client_impl.h"

#include <algorithm>
#include <set>

#include "client/runtime/default_log_id.h"

namespace rwal {
namespace {

/// Each further thread of a log has its own watch of each replica.
constexpr size_t kClusterSessionsPerThread = 8;

Result<void> check_node_answered(const TopologyWatcher& watcher) {
  if (!watcher.get_topology().node.empty()) return {};
  return make_error(watcher.make_unavailable_error("cannot connect to any node"));
}

Result<void> check_log_id_known(const TopologyWatcher& watcher) {
  if (watcher.get_topology().log_id != LogId{}) return {};
  return make_error(watcher.make_unavailable_error("no running node has reported its log_id"));
}

}  // namespace

Client::Impl::Impl(std::shared_ptr<Cluster::Impl> cluster, ClientCoreOptions options,
                   size_t sessions_per_thread, size_t first_thread_index)
    : cluster_(std::move(cluster)),
      options_(std::move(options)),
      sessions_per_thread_(sessions_per_thread),
      first_thread_index_(first_thread_index),
      budget_(cluster_->get_buffer_pool()),
      threads_(cluster_->get_options().thread_count) {
  instance_cache_.emplace(start_thread(0));
}

Client::Impl::~Impl() {
  threads_.front()->run_task([this](ClientCore&) { request_sessions_.clear(); });
}

Result<std::shared_ptr<Client::Impl>> Client::Impl::open_only_log(
    const std::shared_ptr<Cluster::Impl>& cluster) {
  const ClientOptions& options = cluster->get_options();
  RWAL_ASSIGN_OR_RETURN(const LogId default_log_id, select_default_log_id(options.log_id));
  return make_shared_impl<Impl>(
      cluster,
      ClientCoreOptions{options.servers, std::make_shared<BranchTracker>(default_log_id), options.log_name},
      /*sessions_per_thread=*/1, /*first_thread_index=*/0);
}

Result<std::shared_ptr<Client::Impl>> Client::Impl::open_located_log(
    const std::shared_ptr<Cluster::Impl>& cluster, const LogLocation& location, size_t node_count) {
  LogId default_log_id;
  if (location.log_name == cluster->get_options().log_name) {
    RWAL_ASSIGN_OR_RETURN(default_log_id, select_default_log_id(cluster->get_options().log_id));
  }
  ClientCoreOptions options{.branch = std::make_shared<BranchTracker>(default_log_id),
                            .log_name = location.log_name,
                            .is_catalog_log = location.shares_connections};
  for (const NodeAddress& replica : location.replicas) options.servers.push_back(replica.address);
  if (options.is_catalog_log) options.branch->bind_log_id(location.log_id);
  const std::string node = location.replicas.empty() ? "" : location.replicas.front().node;
  return make_shared_impl<Impl>(cluster, std::move(options), kClusterSessionsPerThread,
                                cluster->select_thread_index(node, node_count));
}

LogThread& Client::Impl::start_thread(size_t index) {
  const std::scoped_lock lock(thread_mutex_);
  std::unique_ptr<LogThread>& thread = threads_[index % threads_.size()];
  if (thread) return *thread;
  thread = std::make_unique<LogThread>(cluster_->get_thread(first_thread_index_ + index), options_,
                                       cluster_->get_options().connections_per_thread);
  thread->post_task([this](ClientCore& core) {
    core.get_watcher().set_observer([this, &core] { publish_topology(core.get_watcher()); });
    publish_topology(core.get_watcher());
  });
  return *thread;
}

Result<LogId> Client::Impl::wait_for_log_id(Timeout timeout) {
  RWAL_RETURN_IF_ERROR(check_process());
  if (get_branch().get_log_id() == LogId{})
    RWAL_RETURN_IF_ERROR(wait_for_report(*threads_.front(), make_deadline(timeout), check_log_id_known));
  return get_branch().get_log_id();
}

Topology Client::Impl::get_topology() {
  Topology topology;
  threads_.front()->run_task([&](ClientCore& core) { topology = core.get_watcher().get_topology(); });
  return topology;
}

Result<ResponseBody> Client::Impl::send_request(const std::string& address, const RequestBody& request,
                                                Timeout timeout) {
  RWAL_RETURN_IF_ERROR(check_process());
  return wait_for_completion<Result<ResponseBody>>(
      [&](const auto& complete) { post_request(address, request, timeout, complete); });
}

void Client::Impl::post_request(const std::string& address, const RequestBody& request, Timeout timeout,
                                RequestSession::ResponseCallback callback) {
  threads_.front()->post_task([this, address, request, deadline = make_deadline(timeout),
                               callback = std::move(callback)](ClientCore& core) {
    request_sessions_.try_emplace(address, core, address)
        .first->second.send_request(request, deadline, callback);
  });
}

Result<void> Client::Impl::check_reader_positions(TimePoint deadline) {
  RWAL_RETURN_IF_ERROR(check_process());
  for (const BranchTracker::Position& position : get_branch().list_unchecked_positions()) {
    Result<ResponseBody> response;
    if (get_branch().needs_check(position))
      response =
          send_request({}, CheckPosition{position.lsn, position.log_id}, deadline - TimePoint::clock::now());
    if (response || response.error().code == ErrorCode::kLogMismatch)
      get_branch().remove_unchecked_position(position);
    RWAL_RETURN_IF_ERROR(response);
  }
  return {};
}

Result<void> Client::Impl::wait_for_topology(TimePoint deadline, size_t thread_count) {
  // One at a time, so that a later thread expects the log that the first one has selected.
  for (size_t index = 0; index < thread_count; ++index)
    RWAL_RETURN_IF_ERROR(wait_for_report(start_thread(index), deadline, check_node_answered));
  return {};
}

Result<void> Client::Impl::wait_for_report(LogThread& thread, TimePoint deadline,
                                           Result<void> (*check)(const TopologyWatcher&)) {
  for (uint64_t checked_count = 0;;) {
    Result<void> result;
    bool is_rejected = false;
    thread.run_task([&](ClientCore& core) {
      result = check(core.get_watcher());
      is_rejected = core.get_watcher().is_rejected_by_all();
    });
    if (result || is_rejected || TimePoint::clock::now() >= deadline) return result;
    std::unique_lock lock(mutex_);
    report_received_.wait_until(lock, deadline, [&] { return report_count_ != checked_count; });
    checked_count = report_count_;
  }
}

void Client::Impl::publish_topology(const TopologyWatcher& watcher) {
  const std::scoped_lock lock(mutex_);
  if (const Topology& topology = watcher.get_topology(); !topology.node.empty()) {
    is_checkpoint_requested_ = topology.is_checkpoint_requested;
    lagging_consumers_ = topology.lagging_consumers;
  }
  ++report_count_;
  report_received_.notify_all();
}

}  // namespace rwal
