#pragma once

#include <algorithm>
#include <map>
#include <memory>

#include "protocol/network.h"

namespace rwal {

/// The `RenewLeases` messages of one connection.
struct LeaseLink {
  uint64_t link_token = 0;
  TimePoint renewal_time;
  bool is_ended = false;  ///< A renewal was late. Later ones start a new link.
};

/// The links that renew the standing leases of all logs on a node, whose replicas need no event meanwhile.
/// See journal/standing-leases.md.
class LeaseLinks {
 public:
  /// A longer gap between two rounds of the node is a pause.
  void set_max_round_gap(Duration gap) { max_round_gap_ = gap; }

  void record_renewal(ConnectionId connection, uint64_t link_token, TimePoint now) {
    std::shared_ptr<LeaseLink>& link = links_[connection];
    if (link && (link->link_token != link_token || is_late(*link, now))) end_link(*link);
    if (!link || link->is_ended) link = std::make_shared<LeaseLink>(LeaseLink{link_token});
    link->renewal_time = now;
    deadline_ = std::min(deadline_, now + kLeaseLinkTimeout);
  }

  /// Call it after the messages of each round. Returns true if a link has ended since the last call.
  bool finish_round(TimePoint now) {
    if (now - std::exchange(round_time_, now) > max_round_gap_) resume_time_ = now;
    if (now >= deadline_) end_late_links(now);
    return std::exchange(reported_end_count_, end_count_) != end_count_;
  }

  /// Returns null for an unknown token.
  [[nodiscard]] std::shared_ptr<const LeaseLink> find_link(uint64_t link_token) const {
    const auto entry = std::ranges::find_if(
        links_, [&](const auto& other) { return other.second->link_token == link_token; });
    return entry != links_.end() ? entry->second : nullptr;
  }
  [[nodiscard]] uint64_t get_end_count() const { return end_count_; }
  [[nodiscard]] TimePoint get_deadline() const { return deadline_; }
  /// Returns true if the node had no pause from `time` through `now`.
  [[nodiscard]] bool has_run_since(TimePoint time, TimePoint now) const {
    return resume_time_ <= time && now - round_time_ <= max_round_gap_;
  }

 private:
  static bool is_late(const LeaseLink& link, TimePoint now) {
    return now >= link.renewal_time + kLeaseLinkTimeout;
  }

  void end_link(LeaseLink& link) {
    link.is_ended = true;
    ++end_count_;
  }

  void end_late_links(TimePoint now) {
    deadline_ = TimePoint::max();
    for (const auto& [connection, link] : links_) {
      if (is_late(*link, now)) {
        end_link(*link);
      } else {
        deadline_ = std::min(deadline_, link->renewal_time + kLeaseLinkTimeout);
      }
    }
    std::erase_if(links_, [](const auto& entry) { return entry.second->is_ended; });
  }

  Duration max_round_gap_{};
  TimePoint round_time_;
  TimePoint resume_time_;  ///< The end of the last pause.
  TimePoint deadline_ = TimePoint::max();
  uint64_t end_count_ = 0;
  uint64_t reported_end_count_ = 0;
  std::map<ConnectionId, std::shared_ptr<LeaseLink>> links_;
};

}  // namespace rwal
