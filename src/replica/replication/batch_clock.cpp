#include "replica/replication/batch_clock.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "rwal/utc_time.h"

namespace rwal {
namespace {

/// Clocks within this distance agree. The other half of kMaxClockSkew allows for the delay of a heartbeat.
constexpr Duration kAgreementTolerance = kMaxClockSkew / 2;

using ClockSkews = boost::container::small_vector<Duration, 8>;

/// Returns the lower of two middle values, because a time in the future would hold all later times there.
Duration select_median_skew(ClockSkews& skews) {
  std::ranges::sort(skews);
  return skews[(skews.size() - 1) / 2];
}

/// Returns false before the peer's first heartbeat.
bool has_known_clock(const Peer& peer) { return peer.state.unix_time != Duration{}; }
bool has_current_clock(const Peer& peer) { return has_known_clock(peer) && peer.heartbeat_connection != 0; }

}  // namespace

BatchClock::BatchClock(const ReplicaOptions& options, const TimePoint& now, const Membership& membership,
                       const LocalLog& log, const PeerTable& peers, ProblemRegistry& problems)
    : options_(options),
      now_(now),
      membership_(membership),
      log_(log),
      peers_(peers),
      unix_time_offset_(options.unix_time_offset) {
  problems.add_source([this](std::vector<Problem>& found) { add_problems(found); });
}

template <typename Visitor>
void BatchClock::visit_peer_clocks(Visitor visit) const {
  // An isolated node uses its peers' last heartbeats, so that its own clock is never a majority.
  const bool is_isolated = std::ranges::none_of(
      peers_.get_peers(), [](const auto& entry) { return has_current_clock(entry.second); });
  for (const auto& [node, peer] : peers_.get_peers()) {
    if (is_isolated ? has_known_clock(peer) : has_current_clock(peer)) visit(node, estimate_skew(peer));
  }
}

void BatchClock::set_unix_time_offset(Duration offset) {
  unix_time_offset_ = offset;
  bool has_peer_clock = false;
  visit_peer_clocks([&](const std::string& /*node*/, Duration /*skew*/) { has_peer_clock = true; });
  update_majority();
  if (has_peer_clock && majority_.uncertainty == TimeUncertainty::kNone)
    agreed_offset_ = read_clock(majority_).unix_time - now_.time_since_epoch();
}

void BatchClock::update_majority() { majority_ = compute_majority(); }

ClockReading BatchClock::compute_majority_time() const { return read_clock(compute_majority()); }

ClockReading BatchClock::read_clock(const Majority& majority) const {
  return {std::max(Duration(1), get_unix_time() + majority.skew), majority.uncertainty};
}

BatchClock::Majority BatchClock::compute_majority() const {
  ClockSkews skews{Duration{}};
  visit_peer_clocks([&](const std::string& /*node*/, Duration skew) { skews.push_back(skew); });
  const Duration median = select_median_skew(skews);
  const auto agrees = [&](Duration skew) { return std::chrono::abs(skew - median) <= kAgreementTolerance; };
  if (2 * std::ranges::count_if(skews, agrees) > std::ssize(skews))
    return {agrees(Duration{}) ? Duration{} : median};
  if (agreed_offset_) skews.push_back(*agreed_offset_ - unix_time_offset_);
  return {select_median_skew(skews), TimeUncertainty::kNoMajority};
}

ClockReading BatchClock::select_batch_time() const {
  ClockReading reading = read_clock(majority_);
  const Duration last_time = get_last_batch_time();
  if (reading.uncertainty == TimeUncertainty::kNone && last_time > reading.unix_time + kMaxClockSkew)
    reading.uncertainty = TimeUncertainty::kLogTimeAhead;
  reading.unix_time = std::max(reading.unix_time, last_time);
  return reading;
}

std::string BatchClock::describe_uncertainty(TimeUncertainty uncertainty) const {
  if (uncertainty == TimeUncertainty::kLogTimeAhead) {
    return fmt::format("the log's time is ahead of the clocks, which show time={}",
                       format_utc_time(UtcTime(compute_majority_time().unix_time)));
  }
  std::string text = fmt::format("clocks disagree: node={} shows time={}", options_.node,
                                 format_utc_time(UtcTime(get_unix_time())));
  visit_peer_clocks([&](const std::string& node, Duration skew) {
    text += fmt::format(", node={} differs by {:+.1f}s", node, to_seconds(skew));
  });
  return text;
}

Duration BatchClock::estimate_skew(const Peer& peer) const {
  return peer.state.unix_time - peer.state.send_time + peer.monotonic_offset - unix_time_offset_;
}

Duration BatchClock::get_last_batch_time() const {
  const Batch* batch = log_.find_cached_batch(log_.get_end().batch_index);
  return batch != nullptr ? Duration(batch->get_header().unix_time_ns)
                          : log_.get_state().time_runs.get_last_time();
}

void BatchClock::add_problems(std::vector<Problem>& problems) const {
  if (!membership_.active || membership_.active->primary != options_.get_self()) return;
  for (const auto& [node, peer] : peers_.get_peers()) {
    if (!peer.is_connected || !has_known_clock(peer)) continue;
    if (const Duration skew = estimate_skew(peer); std::chrono::abs(skew) > kMaxClockSkew) {
      problems.push_back({fmt::format("clocks disagree: node={} is {:.0f}s {} node={}", node,
                                      to_seconds(std::chrono::abs(skew)),
                                      skew < Duration{} ? "behind" : "ahead of", options_.node),
                          "synchronize the clocks of all nodes", "clock_skew"});
    }
  }
  if (const auto [log_time, uncertainty] = select_batch_time();
      uncertainty == TimeUncertainty::kLogTimeAhead) {
    problems.push_back({fmt::format("commits get time={}, which is ahead of the clocks of most nodes",
                                    format_utc_time(UtcTime(log_time))),
                        "correct the clocks; if they are right, run `rwal time reset`", "log_time_ahead"});
  }
}

}  // namespace rwal
