#include "recovery/operations/node_probe.h"

#include <netdb.h>

#include <algorithm>

#include "client/runtime/admin_client.h"
#include "net/resolver.h"
#include "platform/file_descriptor.h"
#include "platform/worker_pool.h"

namespace rwal {
namespace {

constexpr std::chrono::seconds kProbeTimeout{2};

Result<NodeStatus> query_status(const std::string& address, const std::optional<TlsOptions>& tls,
                                const std::string& deny_list_file) {
  RWAL_ASSIGN_OR_RETURN(
      Client client,
      Client::connect({.servers = {address}, .tls = tls, .deny_list_file = deny_list_file}, kProbeTimeout));
  return extract_response<NodeStatus>(
      AdminClient(std::move(client)).call_node(address, GetStatus{}, kProbeTimeout));
}

NodeProbe probe_node(const NodeAddress& target, const std::optional<TlsOptions>& tls,
                     const std::string& deny_list_file) {
  if (!refuses_connections(target.address))
    return {target, query_status(target.address, tls, deny_list_file)};
  return {target, make_error(ErrorCode::kUnavailable, "address={} refuses connections", target.address),
          true};
}

}  // namespace

bool refuses_connections(const std::string& address) {
  const auto [host, port] = split_address(address);
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (getaddrinfo(host.c_str(), port.c_str(), &hints, &entries) != 0) return false;
  const std::shared_ptr<addrinfo> owner(entries, freeaddrinfo);
  bool is_refused = false;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    const FileDescriptor descriptor(socket(entry->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
    if (!descriptor.is_open() && errno == EAFNOSUPPORT) continue;
    const timeval timeout{.tv_sec = kProbeTimeout.count()};
    setsockopt(descriptor.get(), SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof timeout);
    if (connect(descriptor.get(), entry->ai_addr, entry->ai_addrlen) == 0) return false;
    // EADDRNOTAVAIL: this machine has no address of that family.
    if (errno != ECONNREFUSED && errno != EADDRNOTAVAIL) return false;
    is_refused |= errno == ECONNREFUSED;
  }
  return is_refused;
}

std::vector<NodeProbe> probe_nodes(const std::vector<NodeAddress>& targets,
                                   const std::optional<TlsOptions>& tls, const std::string& deny_list_file) {
  return run_probes(targets,
                    [&](const NodeAddress& target) { return probe_node(target, tls, deny_list_file); });
}

std::vector<NodeProbe> run_probes(const std::vector<NodeAddress>& targets,
                                  const std::function<NodeProbe(const NodeAddress&)>& probe_target) {
  std::vector<std::future<NodeProbe>> calls;
  WorkerPool pool("rwal-probe", targets.size());
  calls.reserve(targets.size());
  for (const NodeAddress& target : targets)
    calls.push_back(pool.submit_call([&] { return probe_target(target); }));
  std::vector<NodeProbe> probes;
  std::ranges::transform(calls, std::back_inserter(probes), [](auto& call) { return call.get(); });
  return probes;
}

}  // namespace rwal
