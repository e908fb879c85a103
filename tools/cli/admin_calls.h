#pragma once

#include "cli/cluster_options.h"
#include "cli/command.h"
#include "client/runtime/admin_client.h"

namespace rwal {

Result<Client> connect_client(const ConnectionOptions& connection);

/// Uses the connections that nodes reserve for operators, as `connect_admin_client` does.
Result<Client> connect_operator_client(const ConnectionOptions& connection);

Result<AdminClient> connect_admin_client(const ConnectionOptions& connection);

/// Sends `request` to the primary, and prints `confirmation` if it succeeds.
Result<ExitStatus> request_change(const ConnectionOptions& connection, const RequestBody& request,
                                  std::string_view confirmation);

/// Sends `request` to `nodes` concurrently.
std::vector<std::pair<NodeAddress, Result<ResponseBody>>> call_nodes(AdminClient& admin,
                                                                     const std::vector<NodeAddress>& nodes,
                                                                     const RequestBody& request,
                                                                     Duration timeout);
/// Sends `request` to all nodes concurrently.
std::vector<std::pair<NodeAddress, Result<ResponseBody>>> call_all_nodes(AdminClient& admin,
                                                                         const RequestBody& request,
                                                                         Duration timeout);

/// Fails with kInvalidArgument if the cluster has no such `node`.
Result<std::string> find_node_address(const AdminClient& admin, const std::string& node);

}  // namespace rwal
