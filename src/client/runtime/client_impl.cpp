#include "client/runtime/client_impl.h"

#include <unistd.h>

#include <algorithm>
#include <set>

#include "client/runtime/default_log_id.h"

namespace rwal {
namespace {

Result<void> check_node_answered(const TopologyWatcher& watcher) {
  if (!watcher.get_topology().node.empty()) return {};
  return make_error(watcher.make_unavailable_error("cannot connect to any node"));
}

Result<void> check_log_id_known(const TopologyWatcher& watcher) {
  if (watcher.get_topology().log_id != LogId{}) return {};
  return make_error(watcher.make_unavailable_error("no running node has reported its log_id"));
}

}  // namespace

Client::Impl::~Impl() {
  if (!threads_.empty()) threads_.front()->run_task([this](ClientCore&) { request_sessions_.clear(); });
}

Result<void> Client::Impl::connect(const ClientOptions& options, Timeout timeout) {
  const TimePoint deadline = make_deadline(timeout);
  RWAL_ASSIGN_OR_RETURN(const LogId default_log_id, select_default_log_id(options.log_id));
  branch_ = std::make_shared<BranchTracker>(default_log_id);
  static std::atomic<uint64_t> client_count = 0;
  static const uint64_t kProcessToken = std::random_device()();
  const ClientHello hello{.process_id = static_cast<uint64_t>(getpid()),
                          .client_index = client_count++,
                          .is_operator = options.is_operator,
                          .process_token = kProcessToken};
  while (threads_.size() < options.thread_count) {
    RWAL_ASSIGN_OR_RETURN(auto thread, ClientThread::start(options, hello, branch_));
    RWAL_RETURN_IF_ERROR(wait_for_topology(*threads_.emplace_back(std::move(thread)), deadline));
  }
  instance_cache_.emplace(*threads_.front());
  return {};
}

Result<LogId> Client::Impl::wait_for_log_id(Timeout timeout) {
  RWAL_RETURN_IF_ERROR(check_process());
  if (branch_->get_log_id() == LogId{})
    RWAL_RETURN_IF_ERROR(wait_for_report(*threads_.front(), make_deadline(timeout), check_log_id_known));
  return branch_->get_log_id();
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
  for (const BranchTracker::Position& position : branch_->list_unchecked_positions()) {
    Result<ResponseBody> response;
    if (branch_->needs_check(position))
      response =
          send_request({}, CheckPosition{position.lsn, position.log_id}, deadline - TimePoint::clock::now());
    if (response || response.error().code == ErrorCode::kLogMismatch)
      branch_->remove_unchecked_position(position);
    RWAL_RETURN_IF_ERROR(response);
  }
  return {};
}

Result<void> Client::Impl::wait_for_topology(ClientThread& thread, TimePoint deadline) {
  thread.run_task([this](ClientCore& core) {
    core.get_watcher().set_observer([this, &core] { publish_topology(core.get_watcher()); });
    publish_topology(core.get_watcher());
  });
  return wait_for_report(thread, deadline, check_node_answered);
}

Result<void> Client::Impl::wait_for_report(ClientThread& thread, TimePoint deadline,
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
  is_checkpoint_requested_ = watcher.get_topology().is_checkpoint_requested;
  const std::scoped_lock lock(mutex_);
  lagging_consumers_ = watcher.get_topology().lagging_consumers;
  ++report_count_;
  report_received_.notify_all();
}

}  // namespace rwal
