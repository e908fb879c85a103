#include "replica/log/record_check.h"

#include <algorithm>

namespace rwal {
namespace {

/// etcd keeps every version of the record, so it stays small. `rwal recover` cannot verify the uncommitted
/// tail of a node that has missed more epochs.
constexpr size_t kMaxBoundaryCount = 32;

Problem create_problem(std::string kind, std::string description, std::string action) {
  return {std::move(description), std::move(action), std::move(kind), /*prevents_failover=*/true};
}

Problem describe_request_error(const Error& error) {
  switch (error.code) {
    case ErrorCode::kNotFound:
      return create_problem(
          "etcd_record_lost", "etcd has no record of this log",
          "check etcd.endpoints and log_name; if the record is lost, run `rwal etcd rebuild`");
    case ErrorCode::kNoSpace:
      return create_problem(
          "etcd_full", "etcd is over its quota and refuses writes: " + error.message,
          "free space with `etcdctl compact` and `etcdctl defrag`, then run `etcdctl alarm disarm`");
    case ErrorCode::kPermissionDenied:
      return create_problem("etcd_denied", "etcd's authentication denies this node: " + error.message,
                            "set etcd.user and etcd.password_file, grant that user readwrite on the prefix "
                            "/rwal/logs/, and use an etcd client certificate without a common name");
    case ErrorCode::kCorruption:
      return create_problem("etcd_record_invalid", error.message,
                            "delete the key with `etcdctl del`, then run `rwal etcd rebuild`");
    case ErrorCode::kUnsupportedVersion:
      return create_problem("etcd_record_invalid", error.message,
                            "install the release that wrote the record");
    default:
      return create_problem("etcd_unavailable", "etcd is unavailable: " + error.message,
                            "restore a majority of etcd's members, and this node's connection to them");
  }
}

}  // namespace

std::optional<Problem> find_record_problem(const Result<MetadataReply>& reply, const KnownEpochs& known) {
  if (!reply) return describe_request_error(reply.error());
  const EpochRecord& record = reply->record;
  if (record.log_id != known.log_id) {
    return create_problem("etcd_record_foreign",
                          fmt::format("etcd has log_id={:016x}, but the data directory has log_id={:016x}",
                                      record.log_id, known.log_id),
                          "check etcd.endpoints and log_name; if they are correct, run `rwal etcd rebuild`");
  }
  if (record.reserved_epoch >= known.reserved_epoch && record.get_active_epoch() >= known.active_epoch)
    return std::nullopt;
  return create_problem(
      "etcd_record_stale",
      fmt::format("etcd's record is stale, as after a restore from an older backup: etcd has "
                  "reserved_epoch={} active_epoch={}, but this node has seen "
                  "reserved_epoch={} active_epoch={}",
                  record.reserved_epoch, record.get_active_epoch(), known.reserved_epoch, known.active_epoch),
      "start all nodes, and run `rwal etcd rebuild`");
}

bool is_record_outdated(const EpochRecord& record, const KnownEpochs& known) {
  return record.log_id == known.log_id && record.get_active_epoch() < known.active_epoch;
}

Error convert_to_error(const Problem& problem) {
  return format_error(ErrorCode::kLogMismatch, "{}; {}", problem.description, problem.action);
}

Problem describe_supersession(std::string_view location, const Supersession& supersession) {
  return {fmt::format("{} marks log_id={:016x} as superseded by log_name={:?} with log_id={:016x}", location,
                      supersession.log_id, supersession.successor_log_name, supersession.successor_log_id),
          "use that log; if it was created by mistake, stop its nodes and run `rwal reinstate`",
          "log_superseded"};
}

Result<void> check_member_address(const EpochRecord& record, const Member& run, const std::string& address) {
  if (!record.active || record.active->find_member(run.node) == nullptr || record.active->is_continuous(run))
    return {};
  const AddressMap& addresses =
      record.assigned_addresses.contains(run.node) ? record.assigned_addresses : record.member_addresses;
  const auto recorded = addresses.find(run.node);
  if (recorded == addresses.end() || recorded->second == address) return {};
  return make_error(ErrorCode::kLogMismatch,
                    "node={} has address={}, but etcd records address={} for that member, so this data "
                    "directory may be a copy",
                    run.node, address, recorded->second);
}

void assign_member_addresses(EpochRecord& record, std::span<const NodeAddress> nodes) {
  for (const auto& [node, address] : nodes) {
    const auto recorded = record.member_addresses.find(node);
    if (record.assigned_addresses.contains(node) ||
        (recorded != record.member_addresses.end() && recorded->second != address))
      record.assigned_addresses[node] = address;
  }
}

std::optional<Problem> find_exclusion(const EpochRecord& record, LogId log_id, const Member& run,
                                      const std::string& address) {
  if (const Supersession* supersession = record.find_supersession(log_id))
    return describe_supersession("etcd", *supersession);
  const Result<void> result = check_member_address(record, run, address);
  if (result || record.log_id != log_id) return std::nullopt;
  return Problem{
      result.error().message,
      fmt::format("if the node has moved, run `rwal node add --node {} --address {}`; `rwal restore "
                  "--source` makes an independent copy",
                  run.node, address),
      "address_changed"};
}

void set_active_epoch(EpochRecord& record, const ActiveEpoch& active, std::span<const NodeAddress> nodes,
                      std::span<const EpochBoundary> boundaries) {
  record.active = active;
  boundaries = boundaries.last(std::min(boundaries.size(), kMaxBoundaryCount));
  record.boundaries.assign(boundaries.begin(), boundaries.end());
  record.member_addresses.clear();
  for (const auto& [node, address] : nodes) {
    if (active.find_member(node) == nullptr) continue;
    record.member_addresses[node] = address;
    const auto assigned = record.assigned_addresses.find(node);
    if (assigned != record.assigned_addresses.end() && assigned->second == address)
      record.assigned_addresses.erase(assigned);
  }
}

}  // namespace rwal
