#include "recovery/operations/previous_address.h"

#include <algorithm>
#include <thread>

#include "metadata/etcd_store.h"
#include "recovery/operations/node_probe.h"

namespace rwal {
namespace {

/// A node checks its record every second, so it has finished or failed a new check within this time.
constexpr Duration kRecordCheckTimeout = std::chrono::seconds(2) + kEtcdTimeout;
constexpr Duration kStatusPollInterval = std::chrono::milliseconds(200);

std::vector<NodeProbe> probe_previous_address(const EpochRecord& record, const NodeAddress& moved,
                                              const std::optional<TlsOptions>& tls,
                                              const std::string& deny_list_file) {
  const auto previous = record.member_addresses.find(moved.node);
  if (previous == record.member_addresses.end() || previous->second == moved.address) return {};
  return probe_nodes({{moved.node, previous->second}}, tls, deny_list_file);
}

bool may_share_etcd(const NodeStatus& status) {
  return status.role == Role::kStarting || std::ranges::any_of(status.problems, [](const Problem& problem) {
           return problem.kind == "address_changed" ||
                  (problem.prevents_failover && problem.kind.starts_with("etcd_"));
         });
}

}  // namespace

Result<void> check_previous_address_responds(const EpochRecord& record, const NodeAddress& moved,
                                             const std::optional<TlsOptions>& tls,
                                             const std::string& deny_list_file,
                                             const std::vector<std::string>& assumed_stopped) {
  const std::vector<NodeProbe> probes = probe_previous_address(record, moved, tls, deny_list_file);
  if (probes.empty() || probes.front().status) return {};
  return check_old_nodes_stopped(record.log_id, {moved.node}, probes, assumed_stopped);
}

Result<void> check_previous_member_stopped(const EpochRecord& record, const NodeAddress& moved,
                                           const std::optional<TlsOptions>& tls) {
  const TimePoint deadline = TimePoint::clock::now() + kRecordCheckTimeout;
  for (;; std::this_thread::sleep_for(kStatusPollInterval)) {
    const bool is_last_probe = TimePoint::clock::now() >= deadline;
    // An answer can only cause a refusal, so that of a revoked node also counts.
    const std::vector<NodeProbe> probes = probe_previous_address(record, moved, tls, /*deny_list_file=*/"");
    if (probes.empty() || !probes.front().status) return {};
    Result<void> is_stopped = check_old_nodes_stopped(record.log_id, {moved.node}, probes, {});
    if (is_stopped || may_share_etcd(*probes.front().status)) return is_stopped;
    if (is_last_probe) return {};
  }
}

}  // namespace rwal
