#include "replica/maintenance/archive_coordinator.h"

#include <algorithm>
#include <tuple>

#include "replica/log/time_table.h"

namespace rwal {
namespace {

constexpr unsigned kMaxTimeoutExponent = 2;

bool can_check_objects(const ArchiveReport* report) {
  return report->recycling_check && !report->is_store_unusable;
}

/// Nodes of release 0.3 read only headers, so they cannot confirm the damage that the only later node finds.
bool has_unconfirmable_damage(const std::vector<const ArchiveReport*>& reports) {
  const auto checker = std::ranges::find_if(reports, can_check_objects);
  return reports.size() > 1 && checker != reports.end() &&
         (*checker)->store.value_or(StoreReport{}).missing_live_index &&
         std::ranges::none_of(reports, [&](const ArchiveReport* report) {
           return report != *checker && report->recycling_check;
         });
}

}  // namespace

ArchiveRoles ArchiveCoordinator::assign_roles() {
  exclude_stalled_node();
  exclude_stalled_checker();
  slow_nodes_.update_backlogs(list_backlogs());
  // Spares sort before standbys and the primary, which are on the commit path.
  std::vector<std::tuple<bool, TimePoint, bool, Role, std::string>> ranking;
  const auto add_node = [&](const std::string& node, Role role, const ArchiveReport& report) {
    const bool is_faulty = report.is_store_unusable || (report.store && report.store->missing_live_index);
    if (report.has_store)
      ranking.emplace_back(is_faulty, std::max(now_, excluded_until_[node]), slow_nodes_.is_demoted(node),
                           role, node);
  };
  add_node(options_.node, Role::kPrimary, own_report_);
  for (const auto& [node, peer] : peers_.get_peers()) {
    if (peer.is_connected && peer.state.is_synchronized) add_node(node, peer.state.role, peer.state.archive);
  }
  std::ranges::sort(ranking);
  std::string checker;
  for (const auto& [is_faulty, time, is_demoted, role, node] : ranking) {
    if (checker.empty() && get_report(node).recycling_check) checker = node;
  }
  // The verifier recognizes its objects, and need not decode them again. Each node of many logs has all
  // roles.
  if (options_.shares_connections && ranking.size() > 1) {
    const auto& [is_faulty, time, is_demoted, role, node] = ranking[1];
    if (!is_faulty && time == now_ && !is_demoted && get_report(node).recycling_check) checker = node;
  }
  ranking.resize(2);
  return {std::get<std::string>(ranking[0]), std::get<std::string>(ranking[1]), checker};
}

std::vector<ArchiveBacklog> ArchiveCoordinator::list_backlogs() const {
  if (std::ranges::all_of(list_reports(), &ArchiveReport::is_store_unusable)) return {};
  const LogState& state = log_.get_state();
  const uint64_t start_offset = select_later(state.archived, state.trimmed).offset;
  const uint64_t unarchived_bytes = state.end.offset - start_offset;
  const std::optional<UploadRun>& run = get_report(own_report_.uploader).uploaded;
  // The uploader stops at a bounded distance from the verifier.
  constexpr size_t kMinBlockingObjectCount = 15;
  const bool awaits_verifier = run && (run->earlier_ends.size() >= kMinBlockingObjectCount ||
                                       run->end.position.offset > start_offset + unarchived_bytes / 2);
  const uint64_t requested_offset = state.archive.find_last_point(own_report_.requested_check_index).offset;
  return {{awaits_verifier ? own_report_.verifier : own_report_.uploader, unarchived_bytes},
          {own_report_.checker, subtract_saturating(requested_offset, state.trimmed.offset)}};
}

BatchIndex ArchiveCoordinator::find_aged_index() const {
  const StorageState& storage = log_.get_storage();
  if (storage.segment_ends.empty()) return {};
  const uint64_t segment_count = storage.capacity_bytes / storage.segment_bytes;
  // Each trim costs every node a snapshot, so it frees several segments.
  const uint64_t step_count = std::max<uint64_t>(segment_count / 16, 1);
  const uint64_t aged_count =
      subtract_saturating(storage.segment_ends.size(), segment_count / 2 + 1) / step_count * step_count;
  if (aged_count == 0) return {};
  return log_.get_state()
      .archive.find_last_point(storage.segment_ends[aged_count - 1].batch_index)
      .batch_index;
}

BatchIndex ArchiveCoordinator::find_requested_check_index() const {
  BatchIndex index = find_aged_index();
  for (const auto& [node, peer] : peers_.get_peers()) {
    if (peer.is_connected) index = std::max(index, peer.state.archive.requested_check_index);
  }
  return index;
}

BatchIndex ArchiveCoordinator::find_checked_index() const {
  const LogState& state = log_.get_state();
  std::optional<BatchIndex> index;
  for (const ArchiveReport* report : list_reports()) {
    if (!can_check_objects(report)) continue;
    const bool is_current = report->rewind_count == state.archive.rewind_count;
    index = std::max(index.value_or(BatchIndex{}),
                     is_current ? report->recycling_check->checked_index : BatchIndex{});
  }
  // Nodes of release 0.3 report only their periodic checks, and a rolling upgrade must not fill the log.
  if (index || std::ranges::all_of(list_reports(), &ArchiveReport::is_store_unusable))
    return index.value_or(BatchIndex{});
  return std::min(state.archive.align_trim({.batch_index = own_report_.requested_check_index}).batch_index,
                  state.archived.batch_index);
}

void ArchiveCoordinator::exclude_stalled_checker() {
  const LogState& state = log_.get_state();
  const BatchIndex index =
      std::max(state.trimmed.batch_index, state.archive.find_last_point(find_checked_index()).batch_index);
  if (std::exchange(check_progress_index_, index) < index ||
      index >= std::min(own_report_.requested_check_index, state.archived.batch_index)) {
    check_wait_time_ = check_progress_time_ = now_;
    check_timeout_count_ = 0;
  }
  const std::string& node = own_report_.checker;
  const uint64_t progress_count =
      get_report(node).recycling_check.value_or(RecyclingCheckReport{}).progress_count;
  // A node that reports its failure already ranks last.
  if (std::exchange(check_progress_counts_[node], progress_count) != progress_count || node.empty() ||
      get_report(node).is_store_unusable)
    check_progress_time_ = now_;
  const Duration timeout =
      options_.archive_interval * (1U << std::min(check_timeout_count_, 2 * kMaxTimeoutExponent)) +
      options_.failure_timeout;
  if (now_ - check_progress_time_ <= timeout) return;
  observer_.log(Severity::kWarning, "checker={} downloaded nothing for {}s; replacing it", node,
                to_seconds(timeout));
  excluded_until_[node] = now_ + 12 * timeout;
  check_progress_time_ = now_;
  ++check_timeout_count_;
}

const ArchiveReport& ArchiveCoordinator::get_report(const std::string& node) const {
  static const ArchiveReport kEmptyReport;
  if (node == options_.node) return own_report_;
  const Peer* peer = peers_.find_connected_peer(node);
  return peer != nullptr ? peer->state.archive : kEmptyReport;
}

void ArchiveCoordinator::exclude_stalled_node() {
  const LogState& state = log_.get_state();
  const LogPosition& start = select_later(state.archived, state.trimmed);
  const uint64_t rejected_run_id = get_report(own_report_.verifier).rejected_run_id;
  has_rejection_ |=
      std::exchange(rejected_run_ids_[own_report_.verifier], rejected_run_id) != rejected_run_id;
  const bool is_idle = start.lsn == state.end.lsn && state.archive.last_change_index <= start.batch_index;
  // In an outage of the store, another node would do no better.
  if (std::exchange(progress_index_, start.batch_index) != start.batch_index || is_idle ||
      own_report_.uploader.empty() ||
      std::ranges::all_of(list_reports(), &ArchiveReport::is_store_unusable)) {
    progress_time_ = now_;
    timeout_count_ = 0;
    has_rejection_ = false;
  }
  const std::optional<UploadRun>& run = get_report(own_report_.uploader).uploaded;
  const bool awaits_verifier = run && run->end.get_index() > state.archived.batch_index && !has_rejection_;
  const std::string& node = awaits_verifier ? own_report_.verifier : own_report_.uploader;
  // An uploader with the wrong store transfers objects forever.
  const uint64_t progress_count = get_report(node).progress_count;
  if (std::exchange(progress_counts_[node], progress_count) != progress_count && !has_rejection_)
    progress_time_ = now_;

  const Duration timeout =
      3 * options_.archive_interval * (1U << std::min(timeout_count_, kMaxTimeoutExponent));
  if (now_ - progress_time_ <= timeout) return;
  observer_.log(Severity::kWarning, "uploader={} and verifier={} archived nothing for {}s; replacing node={}",
                own_report_.uploader, own_report_.verifier, to_seconds(timeout), node);
  excluded_until_[node] = now_ + 4 * timeout;
  progress_time_ = now_;
  ++timeout_count_;
  has_rejection_ = false;
}

std::optional<ControlRecord> ArchiveCoordinator::select_record(const LogState& tail) const {
  const ArchiveState& archive = tail.archive;
  if (tail.needs_chain_start()) return ArchiveRewindRecord{};
  // One node can have the wrong store.
  if (const StoreCounts counts = count_stores(tail);
      counts.incomplete_count > std::max<size_t>(counts.complete_count, 1) ||
      (counts.missing_index && has_unconfirmable_damage(list_reports())))
    return ArchiveRewindRecord{counts.missing_index.value_or(BatchIndex{1}) - 1};
  if (archive.expiry_index < archive.extent.expired.get_index())
    return ArchiveExpiryRecord{archive.extent.expired};
  for (const ArchiveReport* report : list_reports()) {
    // A verifier can be ahead of this node only if a later epoch is active.
    if (const auto& verified = report->verified; verified && report->rewind_count == archive.rewind_count &&
                                                 verified->start == tail.get_archive_view().head &&
                                                 log_.is_committed(verified->record.end)) {
      ArchiveRecord record = verified->record;
      if (tail.format_version >= 3) record.time_table = create_time_table(log_.get_state().time_runs);
      return record;
    }
    if (const auto& legacy = report->legacy_digest;
        legacy && legacy->digested.get_index() > archive.extent.legacy_digested.get_index())
      return *legacy;
  }
  // This record changes nothing, but causes an upload, whose verification compares the other object.
  if (has_object_beyond_idle_log()) return ArchiveOverrideRecord{tail.is_archive_overridden};
  return std::nullopt;
}

bool ArchiveCoordinator::has_object_beyond_idle_log() const {
  const LogState& state = log_.get_state();
  if (state.end != log_.get_end() || state.archived.lsn != state.end.lsn ||
      state.archive.last_change_index > state.archived.batch_index)
    return false;
  return std::ranges::any_of(list_reports(), [&](const ArchiveReport* report) {
    return report->store && !report->is_store_unusable &&
           report->store->unrecorded_index > state.archived.batch_index;
  });
}

ArchiveHealth ArchiveCoordinator::evaluate_health() const {
  const StoreCounts counts = count_stores(log_.get_state());
  std::optional<Lsn> lost_lsn;
  for (const ArchiveReport* report : list_reports()) {
    if (report->store) lost_lsn = std::min(lost_lsn.value_or(Lsn{UINT64_MAX}), report->store->lost_lsn);
  }
  const bool is_confirmed = counts.complete_count > counts.incomplete_count;
  const bool is_check_overdue =
      now_ - check_wait_time_ > 2 * options_.archive_interval + options_.failure_timeout;
  return {.has_peer_with_store = std::ranges::any_of(
              peers_.get_peers(), [](const auto& entry) { return entry.second.state.archive.has_store; }),
          .is_unconfirmed = !is_confirmed || is_check_overdue,
          .lost_lsn = lost_lsn.value_or(Lsn{}),
          .checked_index = is_confirmed ? find_checked_index() : BatchIndex{}};
}

std::vector<const ArchiveReport*> ArchiveCoordinator::list_reports() const {
  std::vector<const ArchiveReport*> reports;
  if (own_report_.has_store) reports.push_back(&own_report_);
  for (const auto& [node, peer] : peers_.get_peers()) {
    if (peer.is_connected && peer.state.archive.has_store) reports.push_back(&peer.state.archive);
  }
  return reports;
}

ArchiveCoordinator::StoreCounts ArchiveCoordinator::count_stores(const LogState& state) const {
  StoreCounts counts;
  for (const ArchiveReport* report : list_reports()) {
    if (!report->store || report->is_store_unusable || report->rewind_count != state.archive.rewind_count)
      continue;
    const std::optional<BatchIndex>& index = report->store->missing_live_index;
    ++(index ? counts.incomplete_count : counts.complete_count);
    if (index) counts.missing_index = std::min(counts.missing_index.value_or(*index), *index);
  }
  return counts;
}

}  // namespace rwal
