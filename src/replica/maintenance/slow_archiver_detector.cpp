#include "replica/maintenance/slow_archiver_detector.h"

#include <algorithm>
#include <utility>

namespace rwal {

void SlowArchiverDetector::update_backlogs(const std::vector<ArchiveBacklog>& backlogs) {
  constexpr unsigned kMaxTrialExponent = 6;
  constexpr int kIntervalsPerDemotion = 720;
  // A demotion ends only with a new batch, so an idle log needs no timer for it.
  if (const BatchIndex index = log_.get_end().batch_index;
      std::exchange(end_index_, index) != index && now_ >= demotion_end_time_)
    demoted_node_.clear();
  const StorageState& storage = log_.get_storage();
  // With small flushes, few log bytes can fill the segments.
  const bool is_space_low = storage.free_bytes < storage.capacity_bytes / 4;
  const uint64_t min_bytes =
      std::max(2 * options_.archive_object_bytes, is_space_low ? 0 : storage.capacity_bytes / 8);
  const auto is_large = [&](const ArchiveBacklog& backlog) { return backlog.byte_count > min_bytes; };
  if (std::ranges::none_of(backlogs, is_large)) {
    initial_backlogs_.clear();
    trial_count_ = 0;
    return;
  }
  const Duration duration = (options_.archive_interval + options_.failure_timeout) *
                            (1U << std::min(trial_count_, kMaxTrialExponent));
  if (!initial_backlogs_.empty() && now_ - trial_start_time_ < duration) return;
  for (size_t index = 0; index < initial_backlogs_.size(); ++index) {
    const auto& [node, byte_count] = backlogs[index];
    if (!is_large(initial_backlogs_[index]) || byte_count < initial_backlogs_[index].byte_count) continue;
    observer_.log(Severity::kWarning,
                  "archive backlog_bytes={} of node={} has not shrunk for {}s; trying another node",
                  byte_count, node, to_seconds(duration));
    demoted_node_ = node;
    demotion_end_time_ = now_ + kIntervalsPerDemotion * options_.archive_interval;
    ++trial_count_;
    break;
  }
  initial_backlogs_ = backlogs;
  trial_start_time_ = now_;
}

}  // namespace rwal
