#include "replica/log/retention.h"

#include <algorithm>

namespace rwal {
namespace {

Lsn get_checkpoint_lsn(const LogState& state) {
  return state.find_slowest_consumer().value_or(Consumer{}).lsn;
}

uint64_t get_unit_bytes(uint64_t log_budget) { return std::clamp(log_budget / 128, 32 * kKiB, 16 * kMiB); }

uint64_t compute_required_space(uint64_t unit_bytes, SpaceClass space_class, uint64_t entry_bytes) {
  return static_cast<uint64_t>(space_class) * unit_bytes + estimate_segment_usage(entry_bytes, 1);
}

}  // namespace

SpaceReserve derive_space_reserve(const ReplicaOptions& options) {
  const uint64_t log_budget = options.log_budget;
  const auto compute_bound = [&](SpaceClass space_class) {
    return compute_required_space(get_unit_bytes(log_budget), space_class, kKiB) +
           get_unit_bytes(log_budget) / 2;
  };
  // A batch has one commit and its records, or else is smaller than half a unit.
  const uint64_t batch_bytes =
      std::max<uint64_t>(options.max_commit_bytes + kKiB, get_unit_bytes(log_budget) / 2);
  // Only tests have a budget below 256 MiB.
  const uint64_t max_excess_bytes = log_budget < 256 * kMiB ? 5 * get_unit_bytes(log_budget) : 40 * kMiB;
  return {compute_bound(SpaceClass::kRelease),
          compute_bound(SpaceClass::kResolution),
          estimate_segment_usage(batch_bytes, 1),
          max_excess_bytes,
          compute_bound(SpaceClass::kResolution),
          compute_required_space(get_unit_bytes(log_budget), SpaceClass::kCommit, options.max_commit_bytes) +
              estimate_segment_usage(kKiB, 1)};
}

uint64_t estimate_remaining_space(uint64_t free_bytes, const LogPosition& durable_end,
                                  const LogPosition& end) {
  return subtract_saturating(free_bytes, estimate_segment_usage(end.offset - durable_end.offset,
                                                                end.batch_index - durable_end.batch_index));
}

uint64_t Retention::get_required_space(SpaceClass space_class) const {
  const uint64_t entry_bytes = space_class == SpaceClass::kCommit ? options_.max_commit_bytes : kKiB;
  if (log_.get_storage().is_shared)
    return compute_required_space(kSharedSpaceUnitBytes, space_class,
                                  std::min(entry_bytes, kSharedCommitReserveBytes));
  return compute_required_space(get_unit_bytes(options_.log_budget), space_class, entry_bytes);
}

bool Retention::has_space_for(SpaceClass space_class, uint64_t free_bytes) const {
  return free_bytes >= get_required_space(space_class) + estimate_segment_usage(kKiB, 1);
}

bool Retention::is_archive_required(const LogState& state) const {
  return !state.is_archive_overridden &&
         (options_.has_archive || archive_health_.has_peer_with_store || state.was_archived());
}

Lsn Retention::get_released_lsn(const LogState& state) const {
  const Lsn archived_lsn = archive_health_.is_unconfirmed ? state.trimmed.lsn : state.archived.lsn;
  return is_archive_required(state) ? archived_lsn : std::max(archived_lsn, get_checkpoint_lsn(state));
}

bool Retention::is_released(const LogState& state, const LogPosition& end) const {
  if (end.batch_index <= state.trimmed.batch_index) return true;
  if (!log_.is_committed(end)) return false;
  // Batches that hold no retained commit are released even if there is no consumer.
  return is_archive_required(state)
             ? !archive_health_.is_unconfirmed && end.batch_index <= state.archived.batch_index
             : end.lsn <= std::max(get_released_lsn(state), state.trimmed.lsn);
}

LogPosition Retention::select_trim_end(const LogState& state, const LogPosition& requested) const {
  // Checked batches are recycled at once, because the result of their check ages.
  const LogPosition checked_end =
      select_later(state.trimmed, state.archive.find_last_point(archive_health_.checked_index));
  if (is_archive_required(state) || requested.batch_index <= checked_end.batch_index) return checked_end;
  for (const LogPosition& end : {state.archive.align_trim(requested), requested}) {
    if (end.lsn <= std::max(get_checkpoint_lsn(state), state.trimmed.lsn)) return end;
  }
  return checked_end;
}

Result<void> Retention::check_new_consumer(const LogState& state, Lsn lsn) const {
  const ArchiveExtent extent = state.get_archive_view().extent;
  const Lsn missing_lsn =
      state.archived.lsn < state.trimmed.lsn
          ? state.trimmed.lsn
          : std::max({extent.gap_end.lsn, extent.expired.position.lsn, archive_health_.lost_lsn});
  if (lsn < missing_lsn) {
    return make_error(ErrorCode::kTrimmed, "checkpoint lsn={} is already trimmed: first_lsn={}", lsn,
                      missing_lsn + 1);
  }
  if (lsn < std::min(extent.legacy_end.lsn, state.trimmed.lsn) && !extent.is_legacy_digest_complete()) {
    return make_error(
        ErrorCode::kUnavailable,
        "checkpoint lsn={} is in the archive of release 0.1, whose check for gaps has only reached lsn={}",
        lsn, extent.legacy_digested.position.lsn);
  }
  return {};
}

Result<void> Retention::check_expiry(const LogState& state, const ChainPoint& end) const {
  const ArchiveExtent extent = state.get_archive_view().extent;
  const BatchIndex min_index = std::max(extent.expired.get_index(), extent.legacy_end.batch_index + 1);
  if (end.get_index() < min_index || end.get_index() > state.archived.batch_index ||
      !log_.is_committed(end.position)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expiry ends at batch_index={}, expected an archived batch from {} to {}",
                      end.get_index(), min_index, state.archived.batch_index);
  }
  if (const auto consumer = state.find_slowest_consumer(); consumer && consumer->lsn < end.position.lsn) {
    return make_error(ErrorCode::kInvalidArgument, "expiry through lsn={} passes consumer={} at lsn={}",
                      end.position.lsn, consumer->name, consumer->lsn);
  }
  if (!extent.is_legacy_digest_complete() && archive_health_.lost_lsn == Lsn{}) {
    return make_error(ErrorCode::kUnavailable,
                      "the digest of the archive of release 0.1 has only reached lsn={} of {}",
                      extent.legacy_digested.position.lsn, extent.legacy_end.lsn);
  }
  return {};
}

Problem Retention::describe_holder(const LogState& state, bool is_archive_stalled) const {
  if (is_archive_required(state)) {
    const bool is_check_stalled = get_released_lsn(state) < state.archived.lsn;
    // A log can fill before `is_archive_stalled`, and the primary may not know of the uploader's errors.
    return {
        fmt::format("the archive holds the log at archived_lsn={} of {}{}", state.archived.lsn,
                    log_.get_committed_end().lsn,
                    is_check_stalled ? ", and the archived commits wait for a check of their objects" : ""),
        is_archive_stalled || is_check_stalled
            ? "restore access to archive_url, or accept a gap in the archive with `rwal archive override`"
            : "if a node reports that archiving fails, restore access to archive_url; otherwise wait until "
              "archived_lsn advances"};
  }
  if (const auto consumer = state.find_slowest_consumer()) return describe_consumer(state, *consumer);
  return {
      "no consumer exists, so no commit is discarded",
      "set archive_url, or create one with `rwal checkpoint`, which discards the commits through its --lsn"};
}

Problem Retention::describe_consumer(const LogState& state, const Consumer& slowest) const {
  const std::vector<LogPosition>& ends = log_.get_storage().segment_ends;
  const auto held_end = std::ranges::upper_bound(ends, slowest.lsn, {}, &LogPosition::lsn);
  Problem problem{
      fmt::format("consumer={} holds the log at lsn={}; advancing it discards the commits from lsn={} on",
                  slowest.name, slowest.lsn, slowest.lsn + 1),
      fmt::format("make the application of consumer={} checkpoint at lsn={} or later. `rwal checkpoint` can "
                  "advance it instead, but the application then loses the commits from lsn={} through --lsn",
                  slowest.name, held_end == ends.end() ? log_.get_committed_end().lsn : held_end->lsn,
                  slowest.lsn + 1)};
  std::optional<Lsn> next_lsn;
  for (const auto& [name, lsn] : state.consumers) {
    if (name != slowest.name) next_lsn = std::min(lsn, next_lsn.value_or(lsn));
  }
  if (next_lsn > slowest.lsn)
    problem.action += fmt::format(". `rwal consumer remove` discards those through lsn={}", *next_lsn);
  return problem;
}

std::optional<LogPosition> Retention::find_trim_position(uint64_t segment_count) const {
  const std::span<const LogPosition> all_ends = log_.get_storage().segment_ends;
  const auto ends = all_ends.first(std::min(segment_count, all_ends.size()));
  const auto held = std::partition_point(
      ends.begin(), ends.end(), [&](const LogPosition& end) { return is_released(log_.get_state(), end); });
  if (held == ends.begin() || std::prev(held)->batch_index <= log_.get_state().trimmed.batch_index) {
    return std::nullopt;
  }
  return *std::prev(held);
}

SpaceReport Retention::create_space_report() const {
  const StorageState& storage = log_.get_storage();
  SpaceReport report{.free_bytes = storage.free_bytes,
                     .writable_bytes = storage.get_writable_bytes(),
                     .is_file_system_full = storage.is_file_system_full};
  report.extra_free_bytes = storage.extra_free_bytes;
  report.catch_up_bytes = storage.catch_up_bytes;
  report.excess_catch_up_bytes = storage.excess_catch_up_bytes;
  report.log_budget = options_.log_budget;
  report.min_checkpoint_lsn = find_min_checkpoint_lsn();
  if (!storage.segment_ends.empty()) report.oldest_segment_end = storage.segment_ends.front();
  report.requested_trim = find_requested_trim();
  return report;
}

std::optional<LogPosition> Retention::find_requested_trim() const {
  const StorageState& storage = log_.get_storage();
  const uint64_t low_bytes =
      std::max(storage.capacity_bytes / 8, 3 * get_required_space(SpaceClass::kCommit));
  // Released segments also replace those that a member does not prewrite in time. See journal/prewriting.md.
  const bool is_prewriting_late =
      storage.get_writable_bytes() < 3 * get_required_space(SpaceClass::kCommit) / 2 &&
      membership_.is_member();
  uint64_t trim_bytes = storage.requested_trim_bytes;
  if (storage.free_bytes < low_bytes || is_prewriting_late) {
    // Each trim costs every node a snapshot, so it frees several segments.
    trim_bytes = std::max(trim_bytes,
                          subtract_saturating(low_bytes, storage.free_bytes) + storage.capacity_bytes / 16);
  }
  if (trim_bytes == 0) return std::nullopt;
  return find_trim_position(trim_bytes / storage.segment_bytes + 1);
}

uint64_t Retention::get_bytes_after(Lsn lsn) const {
  const StorageState& storage = log_.get_storage();
  const uint64_t earlier_count = std::count_if(storage.segment_ends.begin(), storage.segment_ends.end(),
                                               [&](const LogPosition& end) { return end.lsn <= lsn; });
  return subtract_saturating(storage.capacity_bytes,
                             storage.free_bytes + earlier_count * storage.segment_bytes);
}

bool Retention::is_checkpoint_requested() const { return is_lagging(get_checkpoint_lsn(log_.get_state())); }

std::vector<std::string> Retention::list_lagging_consumers() const {
  if (!is_checkpoint_requested()) return {};
  std::vector<Consumer> consumers = log_.get_state().list_consumers();
  std::stable_sort(consumers.begin(), consumers.end(),
                   [](const Consumer& left, const Consumer& right) { return left.lsn < right.lsn; });
  std::vector<std::string> names;
  for (Consumer& consumer : consumers) {
    if (!is_lagging(consumer.lsn)) break;
    names.push_back(std::move(consumer.name));
  }
  return names;
}

bool Retention::is_lagging(Lsn lsn) const {
  return lsn < min_checkpoint_lsn_ || get_bytes_after(lsn) > log_.get_storage().capacity_bytes / 2;
}

Lsn Retention::find_min_checkpoint_lsn() const {
  const StorageState& storage = log_.get_storage();
  const uint64_t missing_bytes = subtract_saturating(storage.capacity_bytes / 2, storage.free_bytes);
  if (missing_bytes == 0 || storage.segment_ends.empty()) return {};
  return storage
      .segment_ends[std::min((missing_bytes - 1) / storage.segment_bytes, storage.segment_ends.size() - 1)]
      .lsn;
}

}  // namespace rwal
