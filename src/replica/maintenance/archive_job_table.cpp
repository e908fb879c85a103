#include "replica/maintenance/archive_job_table.h"

#include "base/jitter.h"

namespace rwal {

void ArchiveJobTable::submit_job(ArchiveTask& task, ArchiveJob job) {
  task.job_id = ++last_job_id_;
  ++running_counts_.at(job.index());
  archive_->submit_job(task.job_id, std::move(job));
}

bool ArchiveJobTable::finish_job(ArchiveTask& task, const ArchiveJobResult& result) {
  constexpr unsigned kMaxBackoffExponent = 3;
  const auto error = std::visit(
      [](const auto& value) { return value ? std::nullopt : std::optional(value.error()); }, result);
  // Under the override a trim can overtake an upload. The next one starts at the trim position.
  if (!error || error->code == ErrorCode::kTrimmed) {
    task = {};
    return !error;
  }
  if (!task.error && now_ >= next_warning_time_) {
    observer_.log(Severity::kWarning, "archiving failed and will be retried: {}", error->message);
    next_warning_time_ = now_ + options_.failure_timeout;
  }
  const Duration max_delay =
      options_.failure_timeout * (1U << std::min(task.failure_count++, kMaxBackoffExponent));
  task.retry_time = now_ + apply_jitter(max_delay, random_());
  task.job_id = 0;
  task.error = error;
  return false;
}

bool ArchiveJobTable::poll_progress(ArchiveTask& task) const {
  const uint64_t byte_count = task.job_id != 0 ? archive_->get_transferred_bytes(task.job_id) : 0;
  if (byte_count <= task.max_transferred_bytes) return false;
  task.max_transferred_bytes = byte_count;
  return true;
}

}  // namespace rwal
