#include "replica/log/time_search.h"

#include "rwal/utc_time.h"

namespace rwal {

TimeSearch::TimeSearch(const LocalLog& log, BatchLoader& loader, const TimeRun& run, Duration unix_time)
    : log_(&log),
      loader_(&loader),
      run_(run),
      unix_time_(unix_time),
      trimmed_(log.get_state().trimmed),
      low_lsn_(run.first_lsn),
      high_lsn_(std::min(run.last_lsn, log.get_committed_end().lsn) + 1),
      is_bounded_(high_lsn_ > run.last_lsn) {}

Result<std::optional<Lsn>> TimeSearch::advance() {
  auto lsn = bisect_run();
  if (lsn || log_->get_state().time_runs.runs.size() < 2) return lsn;
  return make_error(create_time_run_error(run_, lsn.error()));
}

Result<std::optional<Lsn>> TimeSearch::bisect_run() {
  if (unix_time_ <= run_.first_unix_time || run_.last_lsn < run_.first_lsn) return run_.first_lsn;
  if (unix_time_ > run_.last_unix_time) return run_.last_lsn + 1;
  if (low_lsn_ < high_lsn_) trimmed_ = log_->get_state().trimmed;
  if (low_lsn_ <= trimmed_.lsn) {
    low_lsn_ = trimmed_.lsn + 1;
    probe_.reset();
  }
  while (low_lsn_ < high_lsn_) {
    if (!probe_) probe_.emplace(*log_, *loader_, low_lsn_ + (high_lsn_ - low_lsn_) / 2);
    RWAL_ASSIGN_OR_RETURN(const Batch* batch, probe_->peek_batch(log_->get_committed_end()));
    if (batch == nullptr) return std::nullopt;
    if (Duration(batch->get_header().unix_time_ns) < unix_time_) {
      low_lsn_ = batch->get_end().lsn + 1;
    } else {
      high_lsn_ = batch->get_header().first_lsn;
      is_bounded_ = true;
    }
    probe_.reset();
  }
  if (low_lsn_ == run_.first_lsn || low_lsn_ > trimmed_.lsn + 1) return low_lsn_;
  auto lsn = search_trimmed_batches();
  if (lsn || lsn.error().code != ErrorCode::kTrimmed || is_bounded_) return lsn;
  return make_error(ErrorCode::kUnavailable,
                    "time={} may be after lsn={}, the end of this node's committed log",
                    format_utc_time(UtcTime(unix_time_)), high_lsn_ - 1);
}

Result<std::optional<Lsn>> TimeSearch::search_trimmed_batches() {
  const Lsn last_lsn = std::min(run_.last_lsn, trimmed_.lsn);
  // If every trimmed commit has expired, the time of the expiry's last batch bounds them all.
  const ArchiveExtent& extent = log_->get_state().archive.extent;
  if (const ChainPoint& expired = extent.expired;
      expired.position.lsn == last_lsn && expired.get_index() <= run_.last_batch_index &&
      expired.get_index() != extent.gap_end.batch_index && expired.unix_time < unix_time_)
    return last_lsn + 1;
  if (const auto trim_time = log_->get_state().find_trim_time(trimmed_);
      trim_time && trimmed_.batch_index <= run_.last_batch_index && *trim_time < unix_time_)
    return last_lsn + 1;
  if (!archive_read_) {
    const ReadRequest request{.start = run_.first_batch_index,
                              .last_batch_index = std::min(run_.last_batch_index, trimmed_.batch_index),
                              .min_unix_time = unix_time_};
    RWAL_ASSIGN_OR_RETURN(archive_read_, loader_->read_trimmed(request, log_->get_state()));
    archived_lsn_ = log_->get_state().archived.lsn;
  }
  if (!archive_read_->has_value()) return std::nullopt;
  RWAL_ASSIGN_OR_RETURN(const std::vector<Batch> batches, **archive_read_);
  if (!batches.empty()) return batches.front().get_header().first_lsn;
  if (archived_lsn_ >= last_lsn) return last_lsn + 1;
  return make_error(ErrorCode::kTrimmed, "time={} may be among lsn={} to {}, which were not archived",
                    format_utc_time(UtcTime(unix_time_)), archived_lsn_ + 1, last_lsn);
}

}  // namespace rwal
