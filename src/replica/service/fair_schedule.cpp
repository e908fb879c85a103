#include "replica/service/fair_schedule.h"

#include <algorithm>

namespace rwal {
namespace {

/// How far a flow that uses less than its share may be behind the virtual time. That advances in steps
/// of whole frames, so a limit near their size would take away part of the share.
constexpr uint64_t kBurstBytes = kMiB;

}  // namespace

void FairSchedule::start_waiting(uint64_t flow) {
  // A new flow has no burst, so reconnecting gains nothing.
  const auto [entry, is_new] = start_tags_.try_emplace(flow, std::max(virtual_time_, new_flow_tag_));
  if (is_new) new_flows_.insert(flow);
  uint64_t& start_tag = entry->second;
  start_tag = std::max(start_tag, subtract_saturating(virtual_time_, kBurstBytes));
  waiting_.emplace(start_tag, flow);
}

void FairSchedule::stop_waiting(uint64_t flow) {
  new_flows_.erase(flow);
  if (const auto entry = start_tags_.find(flow); entry != start_tags_.end())
    waiting_.erase({entry->second, flow});
}

void FairSchedule::remove_flow(uint64_t flow) {
  stop_waiting(flow);
  start_tags_.erase(flow);
}

void FairSchedule::charge_next_flow(uint64_t byte_count, bool is_still_waiting) {
  auto entry = waiting_.extract(waiting_.begin());
  auto& [start_tag, flow] = entry.value();
  virtual_time_ = std::max(virtual_time_, start_tag);
  if (const uint64_t new_count = new_flows_.size(); new_flows_.erase(flow) > 0) {
    const uint64_t tag = std::max(new_flow_tag_, start_tag) + (byte_count + new_count - 1) / new_count;
    new_flow_tag_ = std::max(new_flow_tag_, std::min(tag, start_tag + byte_count));
  }
  start_tags_.at(flow) = start_tag += byte_count;
  if (is_still_waiting) waiting_.insert(std::move(entry));
}

}  // namespace rwal
