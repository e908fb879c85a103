#pragma once

#include "client/runtime/admin_client.h"
#include "rwal/cluster.h"

namespace rwal {

/// Sends the requests of cluster_messages.h for the `rwal` command. Thread-safe. An `Error` response becomes
/// a failed result.
class AdminCluster {
 public:
  explicit AdminCluster(Cluster cluster) : cluster_(std::move(cluster)) {}

  /// Repeats `request` on other nodes until `timeout`, so it must be a query or idempotent.
  Result<ResponseBody> call_any_node(const RequestBody& request, Timeout timeout);
  /// Makes one attempt. Fails at once if `address` refuses the connection.
  Result<ResponseBody> call_node(const std::string& address, const RequestBody& request, Timeout timeout);

 private:
  Cluster cluster_;
};

/// Sends `request` to the primaries of all `logs` at once, like `AdminClient::post_to_primary`, and returns
/// the results in their order.
std::vector<Result<ResponseBody>> call_primaries(std::span<const Client> logs, const RequestBody& request,
                                                 Timeout timeout);

}  // namespace rwal
