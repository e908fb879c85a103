#include "replica/maintenance/archiver.h"

#include <algorithm>
#include <boost/mp11/algorithm.hpp>

#include "protocol/archive_report_schema.h"

namespace rwal {

Archiver::Archiver(const ReplicaOptions& options, const TimePoint& now, ArchivePort* archive,
                   ReplicaObserver& observer, StorageScheduler& scheduler, const LocalLog& log,
                   const PeerTable& peers, ProblemRegistry& problems)
    : options_(options),
      now_(now),
      archive_(archive),
      observer_(observer),
      scheduler_(scheduler),
      log_(log),
      peers_(peers),
      report_{.has_store = archive != nullptr} {
  if (archive != nullptr) report_.recycling_check.emplace();
  problems.add_source([this](std::vector<Problem>& list) { add_problems(list); });
}

template <typename Job>
ArchiveTask& Archiver::get_task() {
  return std::get<boost::mp11::mp_find<ArchiveJob, Job>::value>(tasks_);
}

template <typename Job>
bool Archiver::can_submit() {
  return jobs_.get_running_count<Job>() == 0 && jobs_.can_submit(get_task<Job>());
}

void Archiver::submit_job(ArchiveJob job) {
  ArchiveTask& task = tasks_.at(job.index());
  jobs_.submit_job(task, std::move(job));
}

void Archiver::advance(Role role, const Peer* primary) {
  discard_outdated_results();
  ArchiveRoles roles;
  if (role == Role::kPrimary) {
    request_recycling_check(coordinator_.find_requested_check_index());
    roles = coordinator_.assign_roles();
  } else {
    report_.requested_check_index = coordinator_.find_aged_index();
    if (primary != nullptr)
      roles = {primary->state.archive.uploader, primary->state.archive.verifier,
               primary->state.archive.checker};
    coordinator_.reset_timeout();
  }
  std::tie(report_.uploader, report_.verifier, report_.checker) =
      std::tie(roles.uploader, roles.verifier, roles.checker);
  const LogState& state = log_.get_state();
  if (archive_ == nullptr) return;
  publish_epoch_history();
  advance_history_copy();
  if (state.needs_chain_start()) return;
  advance_upload();
  advance_verification();
  report_.progress_count = uploads_.get_progress_count() + verifications_.get_progress_count();
  advance_recycling_check(primary);
  advance_legacy_digest();
  // Until it has committed the start of the current epoch, a restarted node may not know the archive's head.
  const bool is_state_current =
      role == Role::kPrimary || (primary != nullptr && state.end.epoch >= primary->state.fence_epoch);
  if (is_state_current && can_submit<StoreCheckJob>()) {
    const auto reported_index = coordinator_.find_missing_index();
    if (auto job =
            monitor_.plan_check(reported_index ? reported_index : recycling_checks_.find_missing_index(),
                                find_pipeline_error().has_value() || coordinator_.has_unusable_store()))
      submit_job(*job);
  }
}

void Archiver::request_recycling_check(BatchIndex index) {
  report_.requested_check_index =
      std::max(report_.requested_check_index, std::min(index, log_.get_state().archived.batch_index));
}

bool Archiver::is_idle(bool is_archive_required) const {
  if (archive_ == nullptr && !is_archive_required) return true;
  const LogState& state = log_.get_state();
  if (!jobs_.is_empty() || coordinator_.has_penalized_node() ||
      (archive_ != nullptr && !monitor_.is_idle()) || state.archived.lsn < state.end.lsn ||
      state.archive.last_change_index > state.archived.batch_index ||
      report_.requested_check_index > state.trimmed.batch_index)
    return false;
  std::vector<Problem> problems;
  add_problems(problems);
  return problems.empty();
}

void Archiver::discard_outdated_results() {
  const uint64_t rewind_count = log_.get_state().archive.rewind_count;
  if (std::exchange(report_.rewind_count, rewind_count) == rewind_count) return;
  observer_.log(Severity::kInfo, "the live log is archived again from lsn={}",
                log_.get_state().archived.lsn + 1);
  report_.store.reset();
  report_.uploaded.reset();
  report_.verified.reset();
  tasks_.fill({});
  uploads_.restart_run();
  verifications_.cancel_jobs();
  recycling_checks_.cancel_jobs();
  monitor_.restart_checks();
}

void Archiver::advance_upload() {
  uploads_.remove_obsolete_objects();
  if (report_.uploader != options_.node) {
    // Without an assignment, as during a failover, this node may remain the uploader.
    if (!report_.uploader.empty()) uploads_.cancel_jobs();
    return report_.uploaded.reset();
  }
  // Objects that were never verified are uploaded again.
  const Peer* verifier = peers_.find_connected_peer(report_.verifier);
  if (verifier != nullptr && verifier->state.archive.rejected_run_id == uploads_.get_run_id())
    uploads_.restart_run();
  submit_uploads();
  report_.uploaded = uploads_.create_report();
}

void Archiver::submit_uploads() {
  // A store without the marker is not the archive of this log.
  const std::optional<Error>& check_error = get_task<StoreCheckJob>().error;
  if (!check_error || check_error->code != ErrorCode::kLogMismatch) uploads_.submit_jobs();
}

std::string Archiver::encode_report() const { return encode_tagged(report_); }

void Archiver::advance_verification() {
  const Peer* uploader = peers_.find_connected_peer(report_.uploader);
  if (report_.verifier == options_.node && uploader != nullptr &&
      uploader->state.archive.rewind_count == report_.rewind_count) {
    verifications_.submit_jobs(log_.get_state().get_archive_view().head, uploader->state.archive.uploaded);
  } else {
    verifications_.cancel_jobs();
  }
  report_.verified = verifications_.create_report();
  report_.rejected_run_id = verifications_.get_rejected_run_id();
}

void Archiver::advance_recycling_check(const Peer* primary) {
  // A result from before a failure of the store says nothing about the objects that it has now.
  if (report_.checker == options_.node && report_.store && !report_.is_store_unusable) {
    const ArchiveReport& request = primary != nullptr ? primary->state.archive : report_;
    recycling_checks_.submit_jobs(log_.get_state(), request.requested_check_index);
  } else {
    recycling_checks_.cancel_jobs();
  }
  report_.recycling_check = recycling_checks_.create_report();
}

void Archiver::advance_legacy_digest() {
  ArchiveView view = log_.get_state().get_archive_view();
  std::optional<LegacyDigestRecord>& result = report_.legacy_digest;
  if (result && result->digested.get_index() <= view.extent.legacy_digested.get_index()) result.reset();
  if (report_.uploader != options_.node || view.extent.is_legacy_digest_complete()) {
    get_task<LegacyDigestJob>() = {};
  } else if (!result && can_submit<LegacyDigestJob>()) {
    submit_job(LegacyDigestJob{view});
  }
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

bool Archiver::handle_job_result(uint64_t job_id, const ArchiveJobResult& result) {
  jobs_.remove_job(result);
  uploads_.handle_job_result(job_id, result);
  verifications_.handle_job_result(job_id, result);
  recycling_checks_.handle_job_result(job_id, result);
  if (ArchiveTask& task = tasks_.at(result.index());
      task.job_id == job_id && jobs_.finish_job(task, result)) {
    std::visit(
        [this](const auto& value) {
          if constexpr (requires { this->handle_success(*value); }) this->handle_success(*value);
        },
        result);
  }
  report_.is_store_unusable = get_task<StoreCheckJob>().error.has_value();
  // The next tick reports the progress.
  const auto* object = std::get_if<Result<PreparedObject>>(&result);
  const auto* index_job = std::get_if<Result<IndexJob>>(&result);
  const bool is_upload_step = (object != nullptr && *object) || (index_job != nullptr && *index_job);
  if (!is_upload_step || !options_.shares_connections || report_.uploader != options_.node ||
      report_.rewind_count != log_.get_state().archive.rewind_count)
    return true;
  uploads_.remove_obsolete_objects();
  submit_uploads();
  return false;
}

void Archiver::handle_success(const StoreCheck& check) {
  report_.store = {check.missing_live_index, check.lost_lsn, check.unrecorded_index};
  monitor_.record_success(check);
}

void Archiver::handle_success(const LegacyDigestRecord& record) { report_.legacy_digest = record; }

std::optional<Error> Archiver::find_pipeline_error() const {
  std::optional<Error> error = uploads_.find_error();
  if (!error) error = verifications_.find_error();
  return error ? error : recycling_checks_.find_error(log_.get_state().trimmed.batch_index);
}

void Archiver::add_problems(std::vector<Problem>& problems) const {
  std::optional<Error> error = find_pipeline_error();
  for (const ArchiveTask& task : tasks_) {
    if (!error) error = task.error;
  }
  if (error) {
    problems.push_back({fmt::format("archiving fails: {}", error->message), "restore access to archive_url",
                        "archive_failing"});
  }
  const LogState& state = log_.get_state();
  if (archive_ == nullptr && state.was_archived() && !state.is_archive_overridden) {
    problems.push_back({"the log has an archive, but this node has no archive_url",
                        "set archive_url as on the other nodes, and restart this node",
                        "archive_url_missing"});
  }
  monitor_.add_problems(problems);
  copy_planner_.add_problems(state, problems);
}

}  // namespace rwal
