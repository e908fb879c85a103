#include "node/maintenance/archiver.h"

#include <algorithm>
#include <boost/mp11/algorithm.hpp>

namespace rwal {

Archiver::Archiver(const NodeOptions& options, const TimePoint& now, ArchivePort* archive,
                   NodeObserver& observer, const StorageScheduler& scheduler, const LocalLog& log,
                   const PeerTable& peers, ProblemRegistry& problems)
    : options_(options),
      now_(now),
      archive_(archive),
      observer_(observer),
      scheduler_(scheduler),
      log_(log),
      peers_(peers),
      report_{.has_store = archive != nullptr} {
  problems.add_source([this](std::vector<Problem>& list) { add_problems(list); });
}

template <typename Job>
Archiver::JobSlot& Archiver::get_slot() {
  return std::get<boost::mp11::mp_find<ArchiveJob, Job>::value>(slots_);
}

template <typename Job>
bool Archiver::can_submit() {
  return !get_slot<Job>().is_running && now_ >= get_slot<Job>().retry_time;
}

void Archiver::submit_job(ArchiveJob job) {
  JobSlot& slot = slots_.at(job.index());
  slot.is_running = true;
  slot.is_canceled = false;
  archive_->submit_job(std::move(job));
}

void Archiver::advance(Role role, const Peer* primary) {
  discard_outdated_results();
  if (role == Role::kPrimary) {
    std::tie(report_.uploader, report_.verifier) = coordinator_.assign_roles();
  } else {
    report_.uploader = primary != nullptr ? primary->state.archive.uploader : "";
    report_.verifier = primary != nullptr ? primary->state.archive.verifier : "";
    coordinator_.reset_timeout();
  }
  const LogState& state = log_.get_state();
  if (archive_ == nullptr) return;
  publish_epoch_history();
  advance_history_copy();
  if (state.needs_chain_start()) return;
  advance_upload();
  advance_verification();
  advance_legacy_digest();
  // Until it has committed the start of the current epoch, a restarted node may not know the archive's head.
  const bool is_state_current =
      role == Role::kPrimary || (primary != nullptr && state.end.epoch >= primary->state.fence_epoch);
  if (is_state_current && can_submit<StoreCheckJob>()) {
    if (auto job = monitor_.plan_check(coordinator_.find_missing_index())) submit_job(*job);
  }
}

void Archiver::discard_outdated_results() {
  const uint64_t rewind_count = log_.get_state().archive.rewind_count;
  if (std::exchange(report_.rewind_count, rewind_count) == rewind_count) return;
  observer_.log(Severity::kInfo, "the live log is archived again from lsn={}",
                log_.get_state().archived.lsn + 1);
  report_.store.reset();
  report_.uploaded.reset();
  report_.verified.reset();
  for (JobSlot& slot : slots_) slot.cancel();
  monitor_.restart_checks();
  planner_.skip_interval();
}

void Archiver::advance_upload() {
  const ChainPoint head = log_.get_state().get_archive_view().head;
  const Peer* verifier = peers_.find_connected_peer(report_.verifier);
  std::optional<UploadRun>& run = report_.uploaded;
  const bool is_uploader = report_.uploader == options_.node;
  // Objects that were never verified are uploaded again.
  if (!is_uploader || (run && verifier != nullptr && verifier->state.archive.rejected_run_id == run->id)) {
    run.reset();
    get_slot<UploadJob>().cancel();
  }
  // During an outage only the check, which is cheaper, is repeated.
  const bool is_in_outage = report_.is_store_unusable && get_slot<UploadJob>().error;
  if (!is_uploader || is_in_outage || !can_submit<UploadJob>()) return;
  const ChainPoint& previous = run && run->end.get_index() > head.get_index() ? run->end : head;
  if (auto job = planner_.plan_upload(previous, /*starts_run=*/!run)) {
    job->max_io_bytes = scheduler_.get_io_bytes(ReadPriority::kBackground);
    submit_job(std::move(*job));
  }
}

void Archiver::advance_verification() {
  const ChainPoint head = log_.get_state().get_archive_view().head;
  const Peer* uploader = peers_.find_connected_peer(report_.uploader);
  if (report_.verifier != options_.node || uploader == nullptr) {
    report_.verified.reset();
    return get_slot<VerificationJob>().cancel();
  }
  const std::optional<UploadRun>& run = uploader->state.archive.uploaded;
  if (report_.verified && (report_.verified->start != head || (run && run->id != verification_run_id_)))
    report_.verified.reset();
  if (!run || run->id == report_.rejected_run_id || run->end.get_index() <= head.get_index() ||
      uploader->state.archive.rewind_count != report_.rewind_count || report_.verified ||
      !can_submit<VerificationJob>()) {
    return;
  }
  verification_run_id_ = run->id;
  verification_start_ = head;
  submit_job(VerificationJob{head, run->end});
}

void Archiver::advance_legacy_digest() {
  ArchiveView view = log_.get_state().get_archive_view();
  std::optional<LegacyDigestRecord>& result = report_.legacy_digest;
  if (result && result->digested.get_index() <= view.extent.legacy_digested.get_index()) result.reset();
  if (report_.uploader != options_.node || view.extent.is_legacy_digest_complete())
    return get_slot<LegacyDigestJob>().cancel();
  if (!result && can_submit<LegacyDigestJob>()) submit_job(LegacyDigestJob{view});
}

void Archiver::advance_history_copy() {
  if (!can_submit<HistoryCopyJob>()) return;
  if (auto job = copy_planner_.plan_job(log_.get_state(), report_.uploader == options_.node))
    submit_job(std::move(*job));
}

void Archiver::publish_epoch_history() {
  const LogState& state = log_.get_state();
  if (std::exchange(published_epoch_, state.end.epoch) != state.end.epoch)
    archive_->set_epoch_history(state.history);
}

void Archiver::handle_job_result(const ArchiveJobResult& result) {
  JobSlot& slot = slots_.at(result.index());
  slot.is_running = false;
  if (slot.is_canceled) return;
  const std::optional<Error> error = std::visit(
      [this](const auto& value) -> std::optional<Error> {
        if (!value) return value.error();
        this->handle_success(*value);
        return std::nullopt;
      },
      result);
  // Under the override a trim can overtake an upload. The next one starts at the trim position.
  if (error && error->code == ErrorCode::kTrimmed) return;
  if (error && !slot.error)
    observer_.log(Severity::kWarning, "archiving failed and will be retried: {}", error->message);
  if (error) slot.retry_time = now_ + options_.failure_timeout;
  if (error && error->code == ErrorCode::kCorruption && &slot == &get_slot<VerificationJob>())
    report_.rejected_run_id = verification_run_id_;
  slot.error = error;
  report_.is_store_unusable = get_slot<StoreCheckJob>().error.has_value();
}

void Archiver::handle_success(const ChainPoint& uploaded_end) {
  report_.uploaded = {report_.uploaded ? report_.uploaded->id : ++last_run_id_, uploaded_end};
  planner_.record_success();
}

void Archiver::handle_success(const ArchiveRecord& record) {
  report_.verified = {verification_start_, record};
}

void Archiver::handle_success(const StoreCheck& check) {
  report_.store = {check.missing_live_index, check.lost_lsn};
  monitor_.record_success(check);
}

void Archiver::handle_success(const LegacyDigestRecord& record) { report_.legacy_digest = record; }

void Archiver::add_problems(std::vector<Problem>& problems) const {
  const auto* const failed =
      std::ranges::find_if(slots_, [](const JobSlot& slot) { return slot.error.has_value(); });
  if (failed != slots_.end()) {
    problems.push_back({fmt::format("archiving fails: {}", failed->error.value_or(Error{}).message),
                        "restore access to archive_url", "archive_failing"});
  }
  const LogState& state = log_.get_state();
  if (archive_ == nullptr && state.was_archived() && !state.is_archive_overridden) {
    problems.push_back({"the log has an archive, but this node has no archive_url",
                        "set archive_url as on the other nodes, and restart this node",
                        "archive_url_missing"});
  }
  monitor_.add_problems(problems);
  copy_planner_.add_problems(problems);
}

}  // namespace rwal
