#include "replica/log/archive_state.h"

#include <algorithm>

namespace rwal {
namespace {

constexpr size_t kMaxPointCount = 128;

/// Removes the inner point whose neighbors are closest to each other.
void remove_densest_point(std::vector<ChainPoint>& points) {
  const auto get_distance = [](auto point) { return point[1].position.offset - point[-1].position.offset; };
  auto densest = points.begin() + 1;
  for (auto point = densest; point + 1 != points.end(); ++point) {
    if (get_distance(point) < get_distance(densest)) densest = point;
  }
  points.erase(densest);
}

}  // namespace

void ArchiveState::apply_archived(const ArchiveRecord& record) {
  if (record.digest == Digest{}) return;
  if (points.empty()) points.emplace_back();
  points.push_back({record.end, record.digest, record.unix_time});
  if (record.last_gap) extent.gap_end = record.last_gap->end;
  if (points.size() > kMaxPointCount) remove_densest_point(points);
}

void ArchiveState::apply_rewind(const ArchiveRewindRecord& record, const LogPosition& legacy_end) {
  ++rewind_count;
  if (points.empty()) {
    points.push_back({legacy_end});
    extent = {.legacy_end = legacy_end};
  }
  while (points.size() > 1 && points.back().get_index() > record.last_index) points.pop_back();
}

void ArchiveState::apply_legacy_digest(const LegacyDigestRecord& record) {
  extent.legacy_digested = record.digested;
  extent.gap_end = select_later(extent.gap_end, record.gap_end);
}

void ArchiveState::apply_expiry(const ArchiveExpiryRecord& record, BatchIndex batch_index) {
  extent.expired = record.end;
  extent.legacy_digested.position = extent.legacy_end;
  // The sequencer applies a record before it knows the record's batch.
  expiry_index = std::max(batch_index, record.end.get_index() + 1);
  const auto next = std::ranges::lower_bound(points, record.end.get_index(), {}, &ChainPoint::get_index);
  if (next != points.begin() && next != points.end() && *next != record.end) points.insert(next, record.end);
}

void ArchiveState::remove_points_before(const LogPosition& position) {
  while (points.size() > 1 && points[1].get_index() <= position.batch_index) points.erase(points.begin());
}

LogPosition ArchiveState::find_live_start(const LogPosition& trimmed) const {
  if (points.empty()) return {};
  return select_later(points.front().position, select_earlier(trimmed, points.back().position));
}

LogPosition ArchiveState::find_last_point(BatchIndex index) const {
  const auto next = std::ranges::upper_bound(points, index, {}, &ChainPoint::get_index);
  return next == points.begin() ? LogPosition{} : std::prev(next)->position;
}

LogPosition ArchiveState::align_trim(const LogPosition& position) const {
  const auto point = std::ranges::lower_bound(points, position.batch_index, {}, &ChainPoint::get_index);
  return point == points.end() ? position : point->position;
}

}  // namespace rwal
