#include "replica/maintenance/upload_pipeline.h"

#include <algorithm>

namespace rwal {
namespace {

/// Bounds the memory: an object occupies it until it is stored.
constexpr uint64_t kMaxConcurrentPutCount = 12;
/// Bounds the size of a heartbeat, and the work that another uploader repeats.
constexpr size_t kMaxUnrecordedObjectCount = 64;
/// A verifier of release 0.2 downloads all unrecorded objects before it reports one.
constexpr size_t kMaxUnrecordedFormat2ObjectCount = 16;

}  // namespace

void UploadPipeline::remove_obsolete_objects() {
  while (!objects_.empty() &&
         objects_.front().prepared.end.get_index() <= log_.get_state().archived.batch_index) {
    last_recorded_ = {objects_.front().prepared.end, objects_.front().prepared.header};
    objects_.pop_front();
  }
  // Under the override, an upload that a trim has overtaken is not repeated.
  const auto is_overtaken = [&](const Object& object) {
    return object.prepared.content && object.task.job_id == 0 &&
           object.prepared.end.get_index() <= log_.get_state().trimmed.batch_index;
  };
  if (std::ranges::any_of(objects_, is_overtaken)) cancel_jobs();
}

void UploadPipeline::submit_jobs() {
  submit_transfers();
  // Concurrent objects finish together on a slow store, so they must be a small part of the log.
  const uint64_t max_put_count = std::clamp<uint64_t>(options_.log_budget / 4 / options_.archive_object_bytes,
                                                      2, kMaxConcurrentPutCount);
  const size_t max_object_count =
      log_.get_state().format_version >= 3 ? kMaxUnrecordedObjectCount : kMaxUnrecordedFormat2ObjectCount;
  if (jobs_.get_running_count<UploadJob>() == 0 && jobs_.can_submit(preparation_) &&
      jobs_.get_running_count<PutJob>() < max_put_count && objects_.size() < max_object_count &&
      std::ranges::none_of(objects_, [](const Object& object) { return object.task.error.has_value(); }))
    prepare_next_object();
}

void UploadPipeline::submit_transfers() {
  // Release 0.2 finds an object only through its index entry.
  const bool indexes_in_order = log_.get_state().format_version < 3;
  bool can_index = true;
  for (Object& object : objects_) {
    if (jobs_.poll_progress(object.task)) ++progress_count_;
    if (object.prepared.content) {
      if (jobs_.can_submit(object.task)) jobs_.submit_job(object.task, PutJob{object.prepared.content});
      can_index = false;
    } else if (!object.is_indexed) {
      if (can_index && jobs_.can_submit(object.task)) jobs_.submit_job(object.task, object.index_job);
      can_index &= !indexes_in_order;
    }
  }
}

void UploadPipeline::prepare_next_object() {
  const PreparedObject& last = objects_.empty() ? last_recorded_ : objects_.back().prepared;
  const ChainPoint previous = objects_.empty() ? log_.get_state().get_archive_view().head : last.end;
  std::optional<UploadJob> job = planner_.plan_upload(previous, requires_snapshot_);
  if (!job) return;
  if (last.end == previous) job->previous_header = last.header;
  jobs_.submit_job(preparation_, std::move(*job));
}

void UploadPipeline::handle_job_result(uint64_t job_id, const ArchiveJobResult& result) {
  if (job_id == preparation_.job_id && jobs_.finish_job(preparation_, result)) {
    objects_.push_back({*std::get<Result<PreparedObject>>(result)});
    planner_.record_success(objects_.back().prepared);
    requires_snapshot_ = false;
  }
  for (Object& object : objects_) {
    if (job_id != object.task.job_id || !jobs_.finish_job(object.task, result)) continue;
    ++progress_count_;
    object.is_indexed = std::exchange(object.prepared.content, nullptr) == nullptr;
    if (!object.is_indexed) object.index_job = *std::get<Result<IndexJob>>(result);
  }
}

void UploadPipeline::cancel_jobs() {
  objects_.erase(std::ranges::find(objects_, false, &Object::is_indexed), objects_.end());
  preparation_ = {};
  requires_snapshot_ = true;
}

void UploadPipeline::restart_run() {
  cancel_jobs();
  objects_.clear();
  last_recorded_ = {};
  ++run_id_;
  planner_.skip_interval();
}

std::optional<UploadRun> UploadPipeline::create_report() const {
  if (objects_.empty() || !objects_.front().is_indexed) return std::nullopt;
  UploadRun run{run_id_, objects_.front().prepared.end};
  for (auto object = objects_.begin() + 1; object != objects_.end() && object->is_indexed; ++object)
    run.earlier_ends.push_back(std::exchange(run.end, object->prepared.end));
  return run;
}

std::optional<Error> UploadPipeline::find_error() const {
  for (const Object& object : objects_) {
    if (object.task.error) return object.task.error;
  }
  return preparation_.error;
}

}  // namespace rwal
