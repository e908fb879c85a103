#include "rwal/client.h"

#include "base/names.h"
#include "client/runtime/admin_client.h"
#include "client/runtime/client_impl.h"
#include "config/config.h"

namespace rwal {
namespace {

template <typename Value>
Result<Value> call_primary(Client::Impl& client, const RequestBody& request, Timeout timeout) {
  RWAL_ASSIGN_OR_RETURN(ResponseBody response, client.send_request({}, request, timeout));
  if (auto* value = std::get_if<Value>(&response)) return std::move(*value);
  return make_error(ErrorCode::kProtocolViolation, "request_type={} was answered with response_type={}",
                    request.index(), response.index());
}

Result<ReleasedRange> convert_to_released_range(Result<ResponseBody> response) {
  RWAL_ASSIGN_OR_RETURN(const auto advanced, extract_response<CheckpointAdvanced>(std::move(response)));
  return ReleasedRange{advanced.previous_released_lsn + 1, advanced.released_lsn};
}

}  // namespace

Result<ClientOptions> load_client_options(const std::string& config_path) {
  RWAL_ASSIGN_OR_RETURN(const ClusterConfig config, load_client_config(config_path));
  ClientOptions options{
      .tls = config.client_tls, .log_name = config.log_name, .deny_list_file = config.deny_list_file};
  for (const NodeConfig& node : config.nodes) options.servers.push_back(node.address);
  return options;
}

Client::Client(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}

Result<Client> Client::connect(const ClientOptions& options, Timeout timeout) {
  const TimePoint deadline = make_deadline(timeout);
  RWAL_ASSIGN_OR_RETURN(const auto cluster, Cluster::Impl::start(options));
  RWAL_ASSIGN_OR_RETURN(auto impl, Impl::open_only_log(cluster));
  RWAL_RETURN_IF_ERROR(impl->wait_for_topology(deadline, options.thread_count));
  return Client(std::move(impl));
}

void Client::send_commits() {
  if (impl_->check_process()) impl_->send_commits();
}

Result<LogId> Client::get_log_id(Timeout timeout) { return impl_->wait_for_log_id(timeout); }

Result<void> Client::check_position(Lsn lsn, LogId log_id, Timeout timeout) {
  RWAL_RETURN_IF_ERROR(impl_->send_request({}, CheckPosition{lsn, log_id, /*is_checkpoint=*/true}, timeout));
  return {};
}

Result<Lsn> Client::get_commit_lsn(Timeout timeout) {
  const TimePoint deadline = make_deadline(timeout);
  RWAL_RETURN_IF_ERROR(impl_->check_reader_positions(deadline));
  Result<Lsn> lsn = call_primary<Lsn>(*impl_, GetCommitLsn{}, deadline - TimePoint::clock::now());
  if (lsn) impl_->mark_end_returned();
  return lsn;
}

Result<Outcome> Client::resolve_commit(const CommitId& commit_id, Timeout timeout) {
  return resolve_commit(commit_id, LogId{}, timeout);
}

Result<Outcome> Client::resolve_commit(const CommitId& commit_id, LogId log_id, Timeout timeout) {
  return call_primary<Outcome>(*impl_, ResolveCommit{commit_id, log_id}, timeout);
}

Result<ReleasedRange> Client::advance_checkpoint(const std::string& consumer, Lsn lsn, Timeout timeout) {
  return advance_checkpoint(consumer, lsn, LogId{}, timeout);
}

Result<ReleasedRange> Client::advance_checkpoint(const std::string& consumer, Lsn lsn, LogId log_id,
                                                 Timeout timeout) {
  RWAL_RETURN_IF_ERROR(validate_name_size("consumer", consumer));
  const AdvanceCheckpoint request{.checkpoint = {consumer, lsn}, .position_log_id = log_id};
  return convert_to_released_range(impl_->send_request({}, request, timeout));
}

void Client::submit_checkpoint(const std::string& consumer, Lsn lsn, LogId log_id, Timeout timeout,
                               CheckpointCallback callback) {
  Result<void> validity = impl_->check_process();
  if (validity) validity = validate_name_size("consumer", consumer);
  if (!validity) return callback(make_error(validity.error()));
  // The callback keeps the client open, so that it runs even if the application drops the client first.
  impl_->post_request({}, AdvanceCheckpoint{.checkpoint = {consumer, lsn}, .position_log_id = log_id},
                      timeout, [impl = impl_, callback = std::move(callback)](Result<ResponseBody> response) {
                        callback(convert_to_released_range(std::move(response)));
                      });
}

Result<void> Client::remove_consumer(const std::string& consumer, Timeout timeout) {
  RWAL_RETURN_IF_ERROR(validate_name_size("consumer", consumer));
  RWAL_RETURN_IF_ERROR(impl_->send_request({}, ConsumerRemovalRecord{consumer}, timeout));
  return {};
}

Result<std::vector<Consumer>> Client::list_consumers(Timeout timeout) {
  return call_primary<std::vector<Consumer>>(*impl_, ListConsumers{}, timeout);
}

Result<std::optional<ActiveInstance>> Client::get_active_instance(const std::string& engine,
                                                                  Timeout timeout) {
  RWAL_RETURN_IF_ERROR(impl_->check_process());
  return impl_->get_instance_cache().get_active_instance(engine, make_deadline(timeout));
}

Result<std::optional<ActiveInstance>> Client::wait_for_instance_change(
    const std::string& engine, const std::optional<ActiveInstance>& previous, Timeout timeout) {
  RWAL_RETURN_IF_ERROR(impl_->check_process());
  return impl_->get_instance_cache().wait_for_instance_change(engine, previous, make_deadline(timeout));
}

std::optional<ActiveInstance> Client::find_active_instance(const std::string& engine) const {
  if (!impl_->check_process()) return std::nullopt;
  return impl_->get_instance_cache().find_active_instance(engine);
}

bool Client::is_checkpoint_requested() const { return impl_->is_checkpoint_requested(); }

std::vector<std::string> Client::list_lagging_consumers() const {
  if (!impl_->check_process()) return {};
  return impl_->list_lagging_consumers();
}

Result<ResponseBody> AdminClient::call_primary(const RequestBody& request, Timeout timeout) {
  const TimePoint deadline = make_deadline(timeout);
  // Any node answers these, also a replaced primary. Only the current one answers `GetCommitLsn`.
  if (holds_any_of<GetStatus, GetHistory, GetAdminHistory, ListClients>(request)) {
    Result<ResponseBody> response = client_.impl_->send_request({}, GetCommitLsn{}, timeout);
    if (!response && response.error().code == ErrorCode::kUnavailable)
      response.error().message += "; a primary answers only with a working standby, see `rwal status`";
    RWAL_RETURN_IF_ERROR(response);
  }
  return client_.impl_->send_request({}, request, deadline - TimePoint::clock::now());
}

void AdminClient::post_to_primary(const RequestBody& request, Timeout timeout,
                                  std::function<void(Result<ResponseBody>)> callback) {
  client_.impl_->post_request({}, request, timeout, std::move(callback));
}

Result<NodeStatus> AdminClient::get_primary_status(Timeout timeout) {
  return extract_response<NodeStatus>(call_primary(GetStatus{}, timeout));
}

Result<ResponseBody> AdminClient::call_node(const std::string& address, const RequestBody& request,
                                            Timeout timeout) {
  return client_.impl_->send_request(address, request, timeout);
}

size_t AdminClient::get_max_buffered_bytes() const { return client_.impl_->get_budget().get_max_bytes(); }

Topology AdminClient::get_topology() const { return client_.impl_->get_topology(); }

}  // namespace rwal
