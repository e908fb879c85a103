#include "replica/maintenance/history_copy_planner.h"

#include <algorithm>

namespace rwal {

std::optional<HistoryCopyJob> HistoryCopyPlanner::plan_job(const LogState& state, bool is_uploader) {
  const bool has_become_uploader = is_uploader && !last_job_.copies_objects;
  if ((progress_ && progress_->ownership == HistoryOwnership::kOwned) ||
      (now_ < job_time_ && !has_become_uploader))
    return std::nullopt;
  last_job_.copies_objects = is_uploader;
  last_job_.expired_index = state.archive.extent.expired.get_index();
  last_job_.epochs = state.history;
  return last_job_;
}

void HistoryCopyPlanner::record_progress(const HistoryCopyProgress& progress) {
  if (last_job_.resume_index == BatchIndex{}) {
    loss_.reset();
    if (progress.error && progress.lost_index != BatchIndex{}) loss_ = {progress.lost_index, *progress.error};
  }
  last_job_.resume_index = progress.resume_index;
  const bool was_interrupted =
      !last_job_.copies_objects || (progress.error && progress.error->code != ErrorCode::kCorruption);
  const bool has_finished_pass = loss_ && !was_interrupted && progress.resume_index == BatchIndex{};
  if (has_finished_pass) last_job_.known_lost_index = loss_->first;
  job_time_ = now_ + (was_interrupted || has_finished_pass ? options_.archive_interval
                      : progress.error                     ? options_.failure_timeout
                                                           : Duration{});
  // Restoring a marker from cold storage takes hours.
  constexpr int kIntervalsPerColdMarkerRead = 12;
  if (progress.ownership == HistoryOwnership::kUnknown)
    job_time_ = now_ + kIntervalsPerColdMarkerRead * options_.archive_interval;
  progress_ = progress;
}

void HistoryCopyPlanner::add_problems(const LogState& state, std::vector<Problem>& problems) const {
  if (!progress_ || progress_->ownership == HistoryOwnership::kUnknown) {
    const bool has_inherited_commits = std::ranges::any_of(
        state.lineage.branches, [](const RelatedBranch& branch) { return branch.shared_lsn != Lsn{}; });
    if (options_.has_archive && has_inherited_commits && !(progress_ && progress_->has_other_marker)) {
      problems.push_back(
          {"the inherited history may depend on a source archive: this node has not read the marker of the "
           "log",
           "keep the source of a copy, and make the marker in archive_url readable", "history_copying"});
    }
    return;
  }
  if (progress_->ownership == HistoryOwnership::kOwned) return;
  if (progress_->ownership == HistoryOwnership::kShared) {
    problems.push_back(
        {fmt::format("the history through lsn={} depends on the source archive, because of --share-history",
                     progress_->inherited_lsn),
         "expire nothing in the source while this copy is needed", "history_shared"});
    return;
  }
  problems.push_back(
      {fmt::format("the history through lsn={} depends on the source archive; it is copied through lsn={}",
                   progress_->inherited_lsn, progress_->copied_lsn),
       "keep the source readable, and expire nothing in it until the copy is complete", "history_copying"});
  if (loss_) {
    problems.push_back({fmt::format("the source archive lacks inherited history: {}", loss_->second.message),
                        "restore the objects from a backup, or accept the loss with `rwal archive expire`",
                        "history_copy_failing"});
  } else if (progress_->error) {
    problems.push_back({fmt::format("copying the inherited history fails: {}", progress_->error->message),
                        "restore access to the source archive and to archive_url", "history_copy_failing"});
  }
}

}  // namespace rwal
