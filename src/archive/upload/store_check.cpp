#include "archive/upload/store_check.h"

#include <algorithm>
#include <set>

#include "archive/format/fork_mark.h"
#include "archive/upload/batch_probe.h"
#include "archive/upload/loss_scan.h"
#include "archive/upload/unreadable_object_store.h"

namespace rwal {
namespace {

Result<std::optional<BatchIndex>> find_missing_live_index(ObjectStore& store, LogId log_id,
                                                          const StoreCheckJob& job) {
  const BatchIndex head_index = job.view.head.get_index();
  std::set indexes{head_index, job.suspect_index.value_or(head_index)};
  if (!job.skips_older_ends) indexes.insert(job.live_start.batch_index + 1);
  UnreadableObjectStore live_store(store, log_id);
  BatchProbe probe(live_store, log_id, job.view);
  for (const BatchIndex index : indexes) {
    if (index <= job.live_start.batch_index || index > head_index) continue;
    // Each check of an idle log has the same ends, so only their headers are read.
    const ProbeDepth depth = index == job.suspect_index ? ProbeDepth::kAllBytes : ProbeDepth::kHeader;
    RWAL_ASSIGN_OR_RETURN(const auto start_index, probe.find_object_start(index, depth));
    if (!start_index) return index;
  }
  return std::nullopt;
}

/// Other errors are ignored: the source of a copy may be unreachable, which must not stop its recycling.
Lsn find_lost_lsn(ObjectStore& store, LogId log_id, const StoreCheckJob& job) {
  ObjectLocator locator(store, log_id);
  locator.set_epoch_history(job.epochs);
  const Lsn first_lsn = job.view.extent.expired.position.lsn + 1;
  for (const Lsn lsn : {job.live_start.lsn, first_lsn}) {
    DamagedObjects damaged;
    if (first_lsn <= job.live_start.lsn && is_damage(locator.find_object(job.view, lsn, damaged))) return lsn;
  }
  return {};
}

}  // namespace

Result<StoreCheck> check_store(ObjectStore& store, LogId log_id, const StoreCheckJob& job) {
  RWAL_RETURN_IF_ERROR(check_archive_marker(store, log_id));
  RWAL_ASSIGN_OR_RETURN(const auto fork_index, read_fork_mark(store, log_id));
  StoreCheck check{.has_other_branch = fork_index.has_value(), .loss_scan = job.loss_scan};
  RWAL_ASSIGN_OR_RETURN(check.missing_live_index, find_missing_live_index(store, log_id, job));
  if (!fork_index) {
    RWAL_ASSIGN_OR_RETURN(const auto names, list_objects(store, log_id, job.view.head.get_index() + 1));
    if (!names.empty()) check.unrecorded_index = names.back().last_batch_index;
  }
  // A missing live object can break the links to earlier ones.
  if (!check.missing_live_index && !job.skips_older_ends) {
    check.lost_lsn = find_lost_lsn(store, log_id, job);
    check.loss_scan = continue_loss_scan(store, log_id, job).value_or(job.loss_scan);
  }
  if (const auto& ranges = check.loss_scan.lost_ranges; !ranges.empty())
    check.lost_lsn = std::max(check.lost_lsn, ranges.rbegin()->second);
  return check;
}

}  // namespace rwal
