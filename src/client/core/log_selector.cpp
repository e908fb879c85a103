#include "client/core/log_selector.h"

#include <algorithm>

#include "base/error.h"

namespace rwal {
namespace {

bool has_listed_address(const Topology& topology, const std::string& address) {
  return std::ranges::count(topology.nodes, address, &NodeAddress::address) > 0;
}

bool are_different_logs(const Topology& left, const Topology& right) {
  if (left.log_name != right.log_name) return true;
  if (left.log_id != LogId{} && right.log_id != LogId{}) return left.log_id != right.log_id;
  // A starting or stopped node reports no log_id.
  return std::ranges::none_of(
      left.nodes, [&](const NodeAddress& node) { return has_listed_address(right, node.address); });
}

}  // namespace

void LogSelector::record_answer(const std::string& address, const Topology& topology, TimePoint now) {
  if (answers_.empty()) deadline_ = now + kAnswerTimeout;
  answers_[address] = topology;
}

void LogSelector::record_failure(const std::string& address) {
  answers_.erase(address);
  failed_addresses_.insert(address);
}

Result<std::optional<LogId>> LogSelector::select_log(TimePoint now) {
  LogId log_id;
  for (const auto& [address, topology] : answers_) {
    if (topology.log_id == LogId{}) continue;
    log_id = topology.log_id;
    if (log_id == named_log_id_) return log_id;
  }
  const bool is_awaiting = now < deadline_ && std::ranges::any_of(servers_, [this](const auto& server) {
                             return is_answer_awaited(server);
                           });
  // The awaited address may serve the named log.
  if (agreement_ && (!is_awaiting || named_log_id_ == LogId{})) agreement_ = check_agreement();
  RWAL_RETURN_IF_ERROR(agreement_);
  return is_awaiting ? std::nullopt : std::optional(log_id);
}

Result<void> LogSelector::check_agreement() const {
  for (const auto& [left_address, left] : answers_) {
    for (const auto& [right_address, right] : answers_) {
      if (left_address == right_address || !are_different_logs(left, right)) continue;
      return make_error(ErrorCode::kInvalidArgument,
                        "servers has nodes of two logs: address={} has log_name={:?} log_id={:016x}, and "
                        "address={} has log_name={:?} log_id={:016x}; correct the addresses, or select a log "
                        "with log_name or RWAL_LOG_ID",
                        left_address, left.log_name, left.log_id, right_address, right.log_name,
                        right.log_id);
    }
  }
  return {};
}

bool LogSelector::is_answer_awaited(const std::string& server) const {
  return !answers_.contains(server) && !failed_addresses_.contains(server) &&
         std::ranges::none_of(answers_,
                              [&](const auto& entry) { return has_listed_address(entry.second, server); });
}

}  // namespace rwal
