#include "archive/audit/header_checker.h"

#include <algorithm>

namespace rwal {

ChainPoint get_end_point(const Batch& batch) {
  return {.position = batch.get_end(), .unix_time = Duration(batch.get_header().unix_time_ns)};
}

Result<void> HeaderChecker::add_chunk(const StoredObject& object, const Chunk& chunk) {
  if (const BatchIndex index = chunk.front().batch.get_index();
      index == object.name.first_batch_index &&
      (!discontinuities_.empty() || index == previous_.get_index() + 1)) {
    RWAL_RETURN_IF_ERROR(check_previous_link(object, previous_));
  }
  for (const auto& [batch, hash] : chunk) {
    const BatchIndex previous_index = discontinuities_.empty() ? BatchIndex{} : previous_.get_index();
    previous_ = get_end_point(batch);
    const Duration unix_time = previous_.unix_time;
    const bool has_time = unix_time != Duration{};
    if (has_time && batch.get_index() <= extent_.legacy_end.batch_index && !object.name.is_format1()) {
      return make_error(
          ErrorCode::kCorruption,
          "the archive states legacy history through batch_index={}, but batch_index={} has a time",
          extent_.legacy_end.batch_index, batch.get_index());
    }
    const bool requires_run = has_time && (last_unix_time_ == Duration{} || unix_time < last_unix_time_);
    if (requires_run || discontinuities_.empty() || batch.get_index() != previous_index + 1) {
      discontinuities_.push_back(
          {previous_index, {batch.get_index(), batch.get_header().first_lsn, unix_time}, requires_run});
    }
    if (has_time) last_unix_time_ = unix_time;
  }
  return check_time_runs(object, previous_.get_index());
}

Result<void> HeaderChecker::check_time_runs(const StoredObject& object, BatchIndex last_index) const {
  const auto index =
      object.name.is_format1() ? std::nullopt : find_wrong_run(object.header.time_runs, last_index);
  if (!index) return {};
  return make_error(
      ErrorCode::kCorruption,
      "archive object key={}: the time runs in its header contradict the batches at batch_index={}",
      object.name.format_data_key(), *index);
}

std::optional<BatchIndex> HeaderChecker::find_wrong_run(std::span<const TimeRunStart> runs,
                                                        BatchIndex last_index) const {
  if (const auto run = std::ranges::adjacent_find(runs, std::greater_equal(), &TimeRunStart::batch_index);
      run != runs.end()) {
    return run->batch_index;
  }
  const BatchIndex first_listed_index =
      runs.size() == kMaxHeaderTimeRunCount ? runs.front().batch_index : BatchIndex{};
  auto run = runs.begin();
  for (const auto& [previous_index, batch, requires_run] : discontinuities_) {
    if (batch.batch_index > last_index) break;
    if (run != runs.end() && run->batch_index <= previous_index) return run->batch_index;
    const auto end =
        std::ranges::upper_bound(run, runs.end(), batch.batch_index, {}, &TimeRunStart::batch_index);
    if (std::exchange(run, end) == end) {
      if (requires_run && batch.batch_index >= first_listed_index) return batch.batch_index;
      continue;
    }
    const TimeRunStart& start = *std::prev(end);
    const bool is_consistent = start.batch_index == batch.batch_index
                                   ? start.lsn == batch.lsn && start.unix_time == batch.unix_time
                                   : start.lsn <= batch.lsn && start.unix_time <= batch.unix_time;
    if (!is_consistent) return start.batch_index;
  }
  if (run != runs.end() && run->batch_index <= last_index) return run->batch_index;
  return std::nullopt;
}

Result<void> HeaderChecker::check_previous_link(const StoredObject& object,
                                                const ChainPoint& previous) const {
  const ChainPoint& link = object.header.get_previous();
  // The chain starts at the end of the legacy history, which can be the end of a gap.
  // An object within that history belongs to an unfinished second upload of the live log.
  const bool starts_chain = previous.get_index() <= extent_.legacy_end.batch_index &&
                            object.name.first_batch_index > extent_.legacy_end.batch_index;
  const ChainPoint expected = starts_chain ? ChainPoint{extent_.legacy_end} : previous;
  if (object.name.is_format1() ||
      (link.position == expected.position && link.unix_time == expected.unix_time))
    return {};
  return make_error(
      ErrorCode::kCorruption,
      "archive object key={} links to batch_index={} lsn={} unix_time_ns={}, expected the end of "
      "batch_index={} with lsn={} unix_time_ns={}",
      object.name.format_data_key(), link.get_index(), link.position.lsn, link.unix_time.count(),
      expected.get_index(), expected.position.lsn, expected.unix_time.count());
}

}  // namespace rwal
