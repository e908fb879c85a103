#include "simulation/time_checker.h"

#include <algorithm>

#include "replica/service/uncertain_period_recorder.h"

namespace rwal::simulation {

void TimeChecker::BatchTime::apply_record(const ControlRecord& record) {
  has_reset |= std::holds_alternative<TimeResetRecord>(record);
  const auto* request = std::get_if<RequestRecord>(&record);
  if (request == nullptr || !request->change) return;
  if (request->change->description.starts_with(kUncertainPeriodStart)) is_uncertain = true;
  if (request->change->description.starts_with(kUncertainPeriodEnd)) is_uncertain = false;
}

void TimeChecker::record_committed_batch(const BatchTime& batch, const Clocks& clocks) {
  const Duration shared_clock = clocks.shared_time;
  require(batch.unix_time <= std::max(last_time_, shared_clock + 1s),
          "time: lsn={} has unix_time={}s, beyond shared_clock={}s", batch.last_lsn,
          to_seconds(batch.unix_time), to_seconds(shared_clock));
  if (batch.unix_time < last_time_) {
    require(batch.has_reset, "time: lsn={} has unix_time={}s after {}s", batch.last_lsn,
            to_seconds(batch.unix_time), to_seconds(last_time_));
  }
  is_uncertain_ = batch.is_uncertain.value_or(is_uncertain_);
  if (clocks.true_time) {
    if (!is_uncertain_ && batch.last_lsn.value > commit_times_.size())
      check_accuracy(batch, *clocks.true_time);
    true_commit_times_.push_back(*clocks.true_time);
  }
  last_time_ = batch.unix_time;
  batches_.push_back(batch);
  commit_times_.resize(batch.last_lsn.value, batch.unix_time);
}

void TimeChecker::check_accuracy(const BatchTime& batch, Duration true_time) const {
  const Duration min_true_time = true_commit_times_.at(batch.commit_batch_index.value);
  require(batch.unix_time >= min_true_time - 1s && batch.unix_time <= true_time + 1s,
          "time: lsn={} has unix_time={}s outside an uncertain period, but was ordered between {}s and {}s",
          batch.last_lsn, to_seconds(batch.unix_time), to_seconds(min_true_time), to_seconds(true_time));
}

Lsn TimeChecker::find_first_lsn(Duration unix_time) const {
  const auto commit = std::ranges::find_if(commit_times_, [&](Duration time) { return time >= unix_time; });
  return Lsn{static_cast<uint64_t>(commit - commit_times_.begin()) + 1};
}

std::vector<Lsn> TimeChecker::find_boundaries(Duration unix_time) const {
  const Lsn first_lsn = find_first_lsn(unix_time);
  std::vector<Lsn> boundaries{Lsn{first_lsn.value - 1}};
  BatchTime previous;
  for (const BatchTime& batch : batches_) {
    if (batch.last_lsn >= first_lsn) break;
    if (batch.unix_time >= unix_time && (previous.unix_time < unix_time || batch.has_reset))
      boundaries.push_back(previous.last_lsn);
    previous = batch;
  }
  return boundaries;
}

void TimeChecker::check_reader_start(Duration from_unix_time, Lsn lsn) const {
  const Lsn expected_lsn = find_first_lsn(from_unix_time);
  require(lsn == expected_lsn, "time: a reader from unix_time={}s started at lsn={}, expected lsn={}",
          to_seconds(from_unix_time), lsn, expected_lsn);
}

}  // namespace rwal::simulation
