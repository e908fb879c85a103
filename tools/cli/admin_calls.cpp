#include "cli/admin_calls.h"

#include "platform/worker_pool.h"

namespace rwal {

Result<Client> connect_client(const ConnectionOptions& connection) {
  RWAL_ASSIGN_OR_RETURN(const ClientOptions options, connection.get_client_options());
  return Client::connect(options, connection.get_timeout());
}

Result<Client> connect_operator_client(const ConnectionOptions& connection) {
  RWAL_ASSIGN_OR_RETURN(ClientOptions options, connection.get_client_options());
  options.is_operator = true;
  return Client::connect(options, connection.get_timeout());
}

Result<AdminClient> connect_admin_client(const ConnectionOptions& connection) {
  RWAL_ASSIGN_OR_RETURN(Client client, connect_operator_client(connection));
  return AdminClient(std::move(client));
}

Result<ExitStatus> request_change(const ConnectionOptions& connection, const RequestBody& request,
                                  std::string_view confirmation) {
  RWAL_ASSIGN_OR_RETURN(AdminClient admin, connect_admin_client(connection));
  const auto response = admin.call_primary(request, connection.get_timeout());
  if (!response) return report_failure(response.error());
  fmt::print("{}\n", confirmation);
  return ExitStatus::kSuccess;
}

std::vector<std::pair<NodeAddress, Result<ResponseBody>>> call_nodes(AdminClient& admin,
                                                                     const std::vector<NodeAddress>& nodes,
                                                                     const RequestBody& request,
                                                                     Duration timeout) {
  std::vector<std::pair<NodeAddress, std::future<Result<ResponseBody>>>> calls;
  WorkerPool pool("rwal-call", nodes.size());
  calls.reserve(nodes.size());
  for (const NodeAddress& node : nodes) {
    calls.emplace_back(node,
                       pool.submit_call([&] { return admin.call_node(node.address, request, timeout); }));
  }
  std::vector<std::pair<NodeAddress, Result<ResponseBody>>> responses;
  responses.reserve(calls.size());
  for (auto& [node, call] : calls) responses.emplace_back(node, call.get());
  return responses;
}

std::vector<std::pair<NodeAddress, Result<ResponseBody>>> call_all_nodes(AdminClient& admin,
                                                                         const RequestBody& request,
                                                                         Duration timeout) {
  return call_nodes(admin, admin.get_topology().nodes, request, timeout);
}

Result<std::string> find_node_address(const AdminClient& admin, const std::string& node) {
  std::vector<std::string> names;
  for (const NodeAddress& entry : admin.get_topology().nodes) {
    if (entry.node == node) return entry.address;
    names.push_back(entry.node);
  }
  return make_error(ErrorCode::kInvalidArgument, "node {:?} is not in the cluster; the nodes are {}", node,
                    fmt::join(names, ", "));
}

}  // namespace rwal
