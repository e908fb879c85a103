#include "replica/service/storage_reporter.h"

#include "replica/maintenance/io_size_policy.h"

namespace rwal {

void StorageReporter::add_status(NodeStatus& status) const {
  const LogState& state = log_.get_state();
  const StorageState& storage = log_.get_storage();
  status.first_lsn = state.trimmed.lsn + 1;
  status.durable_lsn = log_.get_durable_end().lsn;
  status.commit_lsn = log_.get_committed_end().lsn;
  status.archived_lsn = state.archived.lsn;
  status.archive = state.get_archive_view();
  status.is_archive_overridden = state.is_archive_overridden;
  status.consumers = state.list_consumers();
  status.consumer_owners = state.consumer_owners;
  status.removed_nodes = log_.list_excluded_nodes();
  status.time_runs = state.time_runs.runs;
  status.format_version = state.format_version;
  status.lagging_consumers = retention_.list_lagging_consumers();
  // Clients also get the request without a consumer, because their first checkpoint creates one.
  status.is_checkpoint_requested = !status.lagging_consumers.empty();
  status.used_bytes = subtract_saturating(storage.capacity_bytes, storage.free_bytes);
  status.held_bytes = retention_.get_bytes_after(retention_.get_released_lsn(state));
  // A volume prewrites for all its logs together.
  if (!storage.is_shared) {
    status.unprepared_bytes =
        options_.prewrites_on_demand ? get_missing_prewritten_bytes(storage) : storage.unprepared_bytes;
  }
  status.uncommitted_bytes = log_.get_uncommitted_bytes();
  status.flush_count = storage.flush_count;
  status.truncation_count = log_.get_truncation_count();
  status.reseed_count = log_.get_reseed_count();
  status.repair_count = repairer_.get_repair_count() + (log_.has_repaired_tail() ? 1 : 0);
  if (const double bytes_per_second = progress_.get_bytes_per_second(); bytes_per_second > 0) {
    const uint64_t unavailable_bytes = status.held_bytes + retention_.get_required_space(SpaceClass::kCommit);
    status.seconds_until_full =
        static_cast<double>(subtract_saturating(storage.capacity_bytes, unavailable_bytes)) /
        bytes_per_second;
  }
}

void StorageReporter::add_retention_problems(const Sequencer& sequencer, NodeStatus& status) const {
  const Result<void> space = sequencer.check_log_space(SpaceClass::kCommit);
  const Problem holder =
      retention_.describe_holder(sequencer.get_tail_state(), progress_.is_archive_stalled());
  if (!space) {
    status.seconds_until_full = 0;
    status.problems.push_back(
        {fmt::format("commits are refused with log_full: {}", space.error().message),
         sequencer.is_file_system_too_small() ? "free space on the full file system" : holder.action,
         "log_full"});
  } else if (status.held_bytes > options_.log_budget / 2 ||
             retention_.get_released_lsn(log_.get_state()) < sequencer.find_min_checkpoint_lsn()) {
    const std::string_view other_limit =
        log_.get_storage().is_shared ? ", or of the log's share of node_budget," : "";
    status.problems.push_back(
        {fmt::format("more than half of log_budget{} is in use: {}", other_limit, holder.description),
         holder.action, "log_half_full"});
  }
  if (progress_.is_archive_stalled()) {
    status.problems.push_back({fmt::format("archiving is stalled at archived_lsn={}, below commit_lsn={}",
                                           status.archived_lsn, status.commit_lsn),
                               "check that every node can read and write archive_url", "archive_stalled"});
  }
  if (status.is_archive_overridden && options_.has_archive) {
    status.problems.push_back({"the archive override lets commits be discarded before they are archived",
                               "turn it off with `rwal archive override --end` when the archive works again",
                               "archive_overridden"});
  }
}

void StorageReporter::add_disk_problems(std::vector<Problem>& problems) const {
  const StorageState& storage = log_.get_storage();
  if (disk_.get_health().is_stalled) {
    problems.push_back({"a flush has been pending for longer than failure_timeout", "check this node's disk",
                        "disk_stalled"});
  }
  if (storage.is_file_system_full) {
    problems.push_back({fmt::format("the file system is full: capacity_bytes={} is below log_budget={}",
                                    storage.capacity_bytes, options_.log_budget),
                        "free space on it, or lower log_budget", "file_system_full"});
  }
  if (storage.lacks_descriptors) {
    problems.push_back({"no file descriptor is available for a new segment",
                        "raise the process's RLIMIT_NOFILE or the system's fs.file-max",
                        "descriptors_exhausted"});
  }
  if (const auto& range = storage.damaged_range) {
    problems.push_back({fmt::format("lsn={} to {} is damaged on disk", range->start.lsn + 1, range->end.lsn),
                        "keep the other nodes running until it is repaired, and check the disk",
                        "log_damaged"});
  } else if (storage.is_current_segment_damaged) {
    problems.push_back(
        {fmt::format("the last segment, through lsn={}, is damaged on disk", storage.durable_end.lsn),
         "its repair needs two unused segments: free space in the log or on the file system, and check the "
         "disk",
         "log_damaged"});
  }
}

}  // namespace rwal
