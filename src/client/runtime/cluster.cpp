#include "rwal/cluster.h"

#include <algorithm>

#include "client/runtime/admin_cluster.h"
#include "client/runtime/client_impl.h"

namespace rwal {
namespace {

Result<std::vector<Client>> open_located_logs(const std::shared_ptr<Cluster::Impl>& cluster,
                                              std::span<const std::string> log_names,
                                              const LogLocations& locations, TimePoint deadline) {
  std::map<std::string_view, const LogLocation*> logs;
  for (const LogLocation& location : locations.logs) logs.emplace(location.log_name, &location);
  std::vector<std::shared_ptr<Client::Impl>> impls;
  for (const std::string& log_name : log_names) {
    const auto entry = logs.find(log_name);
    if (entry == logs.end()) return make_error(ErrorCode::kNotFound, "the cluster has no log={:?}", log_name);
    RWAL_ASSIGN_OR_RETURN(impls.emplace_back(),
                          Client::Impl::open_located_log(cluster, *entry->second, locations.nodes.size()));
  }
  std::vector<Client> clients;
  for (const auto& impl : impls) {
    if (const Result<void> result = impl->wait_for_topology(deadline); !result)
      return make_error(result.error().code, "log={}: {}", log_names[clients.size()], result.error().message);
    clients.emplace_back(impl);
  }
  return clients;
}

Result<Client> take_only_client(Result<std::vector<Client>> clients) {
  RWAL_RETURN_IF_ERROR(clients);
  return std::move(clients->front());
}

}  // namespace

Cluster::Cluster(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}

Result<Cluster> Cluster::connect(const ClientOptions& options, Timeout timeout) {
  const TimePoint deadline = make_deadline(timeout);
  RWAL_ASSIGN_OR_RETURN(auto impl, Impl::start(options));
  RWAL_RETURN_IF_ERROR(impl->request_locations(LocateLogs{}, deadline));
  return Cluster(std::move(impl));
}

Result<Client> Cluster::open_log(const std::string& log_name, Timeout timeout) {
  return take_only_client(open_logs({&log_name, 1}, timeout));
}

Result<std::vector<Client>> Cluster::open_logs(std::span<const std::string> log_names, Timeout timeout) {
  const TimePoint deadline = make_deadline(timeout);
  RWAL_ASSIGN_OR_RETURN(const LogLocations locations,
                        impl_->request_locations(LocateLogs{{log_names.begin(), log_names.end()}}, deadline));
  return open_located_logs(impl_, log_names, locations, deadline);
}

Result<Client> Cluster::create_log(const std::string& log_name, const LogOptions& options, Timeout timeout) {
  return take_only_client(create_logs({&log_name, 1}, options, timeout));
}

Result<std::vector<Client>> Cluster::create_logs(std::span<const std::string> log_names,
                                                 const LogOptions& options, Timeout timeout) {
  const TimePoint deadline = make_deadline(timeout);
  const CreateLogs request{{log_names.begin(), log_names.end()}, options.log_budget, options.primary_rack};
  RWAL_ASSIGN_OR_RETURN(const LogLocations locations, impl_->request_locations(request, deadline));
  RWAL_ASSIGN_OR_RETURN(std::vector<Client> logs, open_located_logs(impl_, log_names, locations, deadline));
  // Only a primary with a working standby answers it.
  const auto responses = call_primaries(logs, GetCommitLsn{}, deadline - TimePoint::clock::now());
  for (size_t index = 0; index < logs.size(); ++index) {
    if (responses[index]) continue;
    return make_error(responses[index].error().code, "log={} exists, but is not writable yet: {}",
                      log_names[index], responses[index].error().message);
  }
  return logs;
}

Result<std::vector<LogInfo>> Cluster::list_logs(Timeout timeout) {
  RWAL_ASSIGN_OR_RETURN(const LogLocations locations,
                        impl_->request_locations(ListLogs{}, make_deadline(timeout)));
  std::vector<LogInfo> logs;
  for (const LogLocation& location : locations.logs) {
    LogInfo& log = logs.emplace_back(LogInfo{location.log_name, location.log_id});
    for (const NodeAddress& replica : location.replicas) log.replicas.push_back(replica.node);
  }
  std::ranges::sort(logs, {}, &LogInfo::log_name);
  return logs;
}

void Cluster::send_commits() {
  if (impl_->check_process()) impl_->send_commits();
}

Timeout Cluster::get_send_interval() const { return impl_->get_send_interval(); }

Result<ResponseBody> AdminCluster::call_any_node(const RequestBody& request, Timeout timeout) {
  return cluster_.impl_->send_request(request, make_deadline(timeout));
}

Result<ResponseBody> AdminCluster::call_node(const std::string& address, const RequestBody& request,
                                             Timeout timeout) {
  return cluster_.impl_->send_request(request, make_deadline(timeout), address);
}

std::vector<Result<ResponseBody>> call_primaries(std::span<const Client> logs, const RequestBody& request,
                                                 Timeout timeout) {
  assert_blocking_allowed();
  std::vector<std::future<Result<ResponseBody>>> futures;
  for (const Client& log : logs) {
    const auto promise = std::make_shared<std::promise<Result<ResponseBody>>>();
    futures.push_back(promise->get_future());
    AdminClient(log).post_to_primary(request, timeout, [promise](Result<ResponseBody> response) {
      promise->set_value(std::move(response));
    });
  }
  std::vector<Result<ResponseBody>> responses;
  responses.reserve(futures.size());
  for (auto& future : futures) responses.push_back(future.get());
  return responses;
}

}  // namespace rwal
