#include "replica/maintenance/store_monitor.h"

namespace rwal {
namespace {

// A search takes dozens of requests, which a cloud store bills.
constexpr int kIntervalsPerFullCheck = 12;
/// For a catalog log that keeps uploading without a fault.
constexpr int kIntervalsPerBusyCheck = 12;

std::string format_lost_ranges(const StoreCheck& check) {
  constexpr size_t kMaxListedRangeCount = 100;
  const auto& ranges = check.loss_scan.lost_ranges;
  std::vector<std::string> parts;
  for (const auto& [first, last] : ranges) {
    if (parts.size() == kMaxListedRangeCount) {
      parts.push_back(fmt::format("and {} more ranges through lsn={}", ranges.size() - parts.size(),
                                  ranges.rbegin()->second));
      break;
    }
    parts.push_back(fmt::format("lsn={} to lsn={}", first, last));
  }
  // The scan has not reached this loss yet.
  if (ranges.empty() || ranges.rbegin()->second < check.lost_lsn)
    parts.push_back(fmt::format("a range with lsn={}", check.lost_lsn));
  return fmt::to_string(fmt::join(parts, ", "));
}

}  // namespace

std::optional<StoreCheckJob> StoreMonitor::plan_check(std::optional<BatchIndex> suspect_index,
                                                      bool has_failure) {
  const LogState& state = log_.get_state();
  if (!is_check_due(has_failure) && suspect_index == suspect_index_) return std::nullopt;
  suspect_index_ = suspect_index;
  checked_index_.reset();
  planned_index_ = state.archived.batch_index;
  is_full_check_ =
      now_ >= full_check_time_ || suspect_index || last_check_.lost_lsn != Lsn{} || !has_scanned_history_;
  return StoreCheckJob{state.get_archive_view(),
                       state.archive.find_live_start(state.trimmed),
                       suspect_index,
                       !is_full_check_,
                       last_check_.loss_scan,
                       state.history};
}

bool StoreMonitor::is_check_due(bool has_failure) const {
  if (now_ < check_time_) return false;
  if (!options_.shares_connections || !checked_index_ || has_failure || !has_found_no_fault()) return true;
  if (is_idle()) return false;
  // Each verification of an upload also reads the end of the archive.
  const LogState& state = log_.get_state();
  return state.archived.lsn >= state.end.lsn || now_ >= busy_check_time_;
}

void StoreMonitor::record_success(const StoreCheck& check) {
  last_check_ = check;
  checked_index_ = planned_index_;
  has_scanned_history_ |= !check.missing_live_index && check.loss_scan.scanned_lsn == Lsn{};
  // The node requests the full checks of its catalog logs in turn.
  if (is_full_check_) {
    full_check_time_ = options_.shares_connections
                           ? TimePoint::max()
                           : now_ + kIntervalsPerFullCheck * options_.archive_interval;
  }
  const Duration busy_interval = kIntervalsPerBusyCheck * options_.archive_interval;
  const Duration phase(options_.random_seed % static_cast<uint64_t>(busy_interval.count()));
  busy_check_time_ = now_ + busy_interval - (now_.time_since_epoch() + phase) % busy_interval;
  check_time_ = now_ + options_.archive_interval;
}

void StoreMonitor::restart_checks() {
  last_check_.missing_live_index.reset();
  request_full_check();
}

void StoreMonitor::request_full_check() {
  check_time_ = full_check_time_ = now_;
  checked_index_.reset();
}

bool StoreMonitor::is_idle() const {
  return checked_index_ == log_.get_state().archived.batch_index && has_found_no_fault();
}

bool StoreMonitor::has_found_no_fault() const {
  return has_scanned_history_ && !suspect_index_ && !last_check_.missing_live_index &&
         last_check_.lost_lsn == Lsn{};
}

void StoreMonitor::add_problems(std::vector<Problem>& problems) const {
  if (last_check_.has_other_branch) {
    problems.push_back(
        {fmt::format("another cluster with log_id={:016x} has written different commits to the archive",
                     options_.log_id),
         "stop the copied cluster, then run `rwal archive prune` against the original", "archive_forked"});
  }
  if (last_check_.lost_lsn != Lsn{}) {
    problems.push_back(
        {fmt::format("the archive has a gap: recycled history is missing from the store: {}",
                     format_lost_ranges(last_check_)),
         "copy the objects from the previous store or a backup, or accept the loss with `rwal archive "
         "expire`",
         "archive_loss"});
  }
  if (const auto index = last_check_.missing_live_index) {
    problems.push_back(
        {fmt::format("the store lacks archived batch_index={}, which the live log still has", *index),
         "give all nodes the same archive_url; the batch is then uploaded again", "archive_incomplete"});
  }
}

}  // namespace rwal
