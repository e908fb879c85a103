#include "node/replica_remover.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "node/removal_check.h"

namespace rwal {
namespace {

constexpr Duration kMinRemovalDelay = std::chrono::milliseconds(20);
constexpr Duration kMaxRemovalDelay = std::chrono::seconds(1);
constexpr Duration kMemberQueryTimeout = std::chrono::seconds(1);
/// For a slower epoch change, the fence only anticipates that of its candidate.
constexpr Duration kReservationTimeout = std::chrono::seconds(2);
constexpr Duration kRemovalWarningDelay = std::chrono::seconds(5);
/// For this long, a member leaves its role to `RoleBalancer`, which needs the fewest epoch changes.
constexpr Duration kPlannedHandoverTimeout = std::chrono::seconds(2);
constexpr Duration kMinBusyCheckDelay = std::chrono::milliseconds(40);
/// Each is destroyed, or hands its role over, in one round of the handler.
constexpr size_t kMaxBusyCandidateCount = 8;

}  // namespace

void ReplicaRemover::handle_catalog() {
  retry_delay_ = {};
  if (step_ == Step::kIdle) step_deadline_ = std::min(step_deadline_, context_.now);
}

void ReplicaRemover::advance() {
  if (context_.now < get_next_deadline()) return;
  if (step_ == Step::kAskMembers) finish_check();
  if (context_.now >= get_next_deadline()) start_check();
}

TimePoint ReplicaRemover::get_next_deadline() const {
  if (step_ == Step::kReadRecords || context_.environment.catalog == nullptr) return TimePoint::max();
  // The launcher can create an unlisted replica without a change of the catalog.
  if (step_deadline_ == TimePoint::max() && !launcher_.get_unlisted_replicas().empty()) return context_.now;
  return step_ == Step::kAskMembers && !caller_.has_pending_requests() ? context_.now : step_deadline_;
}

void ReplicaRemover::start_check() {
  const std::map<LogId, ReplicaId>& unlisted = launcher_.get_unlisted_replicas();
  std::erase_if(failures_, [&](const auto& entry) {
    return !unlisted.contains(entry.first) && !candidates_.contains(entry.first);
  });
  std::erase_if(unlisting_times_, [&](const auto& entry) { return !unlisted.contains(entry.first); });
  if (!launcher_.is_shutting_down()) add_running_candidates();
  step_deadline_ = unlisted.empty() ? TimePoint::max() : context_.now + kMinRemovalDelay;
  if (candidates_.empty()) return;
  CatalogRequest request;
  for (const auto& [log_id, candidate] : candidates_)
    request.record_names.push_back(format_record_name(context_.catalog->cluster_name, candidate.log_name));
  step_ = Step::kReadRecords;
  tracker_.submit_request(std::move(request), std::bind_front(&ReplicaRemover::handle_records, this));
}

void ReplicaRemover::add_running_candidates() {
  const std::map<LogId, ReplicaId>& unlisted = launcher_.get_unlisted_replicas();
  // The checks take turns, so that replicas whose check keeps failing hold up no other.
  auto entry = unlisted.upper_bound(last_checked_id_);
  const size_t max_count = context_.is_busy() ? candidates_.size() + kMaxBusyCandidateCount : SIZE_MAX;
  for (size_t count = 0;
       count < unlisted.size() && candidates_.size() < std::min(max_count, kMaxRecordOperationCount);
       ++count, ++entry) {
    if (entry == unlisted.end()) entry = unlisted.begin();
    last_checked_id_ = entry->first;
    HostedReplica& hosted = *context_.replicas.find_replica(entry->second);
    if (!hosted.is_started()) continue;
    const TimePoint unlisting_time = unlisting_times_.try_emplace(entry->first, context_.now).first->second;
    if (context_.now < unlisting_time + kPlannedHandoverTimeout &&
        hosted.get_replica().is_member(context_.options.node))
      continue;
    Replica& replica = context_.replicas.request_tick(hosted);
    // Without a primary, the log may need this member as its candidate.
    replica.set_departing(replica.is_synchronized() || !replica.is_member(context_.options.node));
    candidates_[entry->first] = {hosted.get_log_name(), replica.get_removal_state()};
  }
}

void ReplicaRemover::handle_records(const CatalogResult& result) {
  std::map<std::string, CheckHistories> requests;
  size_t index = 0;
  for (auto& [log_id, candidate] : candidates_) {
    // The stored generation keeps an etcd from an old backup from creating this replica again.
    candidate.status = result.read_status;
    if (candidate.status && !result.is_stored)
      candidate.status = make_error({ErrorCode::kIoError, "the data directory lacks the current catalog"});
    if (!candidate.status) continue;
    const Result<MetadataReply>& reply = result.records.at(index++);
    candidate.status = check_removal_record(reply, candidate.state.known_epochs, context_.options.node);
    if (!candidate.status && is_reservation_abandoned(log_id, reply)) {
      requests[reply->record.active->get_standby().node].abandoned_reservations.push_back(
          {candidate.log_name, log_id, {reply->record.reserved_epoch}});
    }
    if (!candidate.status) continue;
    const ActiveEpoch& active = *reply->record.active;
    candidate.state.known_epochs.active_epoch = active.epoch;
    candidate.unconfirmed_members = {active.primary.node, active.get_standby().node};
    for (const std::string& node : candidate.unconfirmed_members)
      requests[node].positions.push_back({candidate.log_name, log_id, candidate.state.committed_end});
  }
  for (const auto& [node, request] : requests) caller_.send_request(node, request);
  step_ = Step::kAskMembers;
  step_deadline_ = context_.now + kMemberQueryTimeout;
}

bool ReplicaRemover::is_reservation_abandoned(LogId log_id, const Result<MetadataReply>& reply) const {
  const auto failure = failures_.find(log_id);
  return failure != failures_.end() && context_.now - failure->second.start_time >= kReservationTimeout &&
         reply && reply->record.log_id == log_id && reply->record.active &&
         !reply->record.active->standbys.empty() &&
         reply->record.reserved_epoch > reply->record.get_active_epoch();
}

void ReplicaRemover::handle_answer(const std::string& node, const ResponseBody& body) {
  const auto* answer = std::get_if<HistoriesChecked>(&body);
  if (answer == nullptr || answer->node != node) return;
  for (const LogId log_id : answer->log_ids) {
    if (const auto entry = candidates_.find(log_id); entry != candidates_.end())
      entry->second.unconfirmed_members.erase(node);
  }
}

void ReplicaRemover::finish_check() {
  caller_.cancel_requests();
  for (auto entry = candidates_.begin(); entry != candidates_.end();)
    entry = conclude_candidate(entry->first, entry->second) ? std::next(entry) : candidates_.erase(entry);
  step_ = Step::kIdle;
  const std::map<LogId, ReplicaId>& unlisted = launcher_.get_unlisted_replicas();
  const bool has_unchecked_replica = std::ranges::any_of(unlisted, [&](const auto& entry) {
    return !failures_.contains(entry.first) && context_.replicas.find_replica(entry.second)->is_started();
  });
  if (has_unchecked_replica && !launcher_.is_shutting_down()) retry_delay_ = {};
  retry_delay_ =
      candidates_.empty() ? std::clamp(2 * retry_delay_, kMinRemovalDelay, kMaxRemovalDelay) : Duration{};
  step_deadline_ =
      context_.now + std::max(retry_delay_, context_.is_busy() ? kMinBusyCheckDelay : Duration{});
}

bool ReplicaRemover::conclude_candidate(LogId log_id, Candidate& candidate) {
  if (candidate.status && !candidate.unconfirmed_members.empty()) {
    candidate.status =
        make_error(ErrorCode::kUnavailable, "node={} has not reported the commits through lsn={}",
                   fmt::join(candidate.unconfirmed_members, ","), candidate.state.committed_end.lsn);
  }
  if (!candidate.status) {
    record_failure(log_id, candidate);
    if (candidate.is_stopped) launcher_.resume_replica(log_id);
    return false;
  }
  if (candidate.is_stopped) {
    launcher_.delete_replica(candidate.log_name, log_id, candidate.state.known_epochs.active_epoch);
    return false;
  }
  // The catalog may have listed the replica again.
  const auto unlisted = launcher_.get_unlisted_replicas().find(log_id);
  if (unlisted == launcher_.get_unlisted_replicas().end()) return false;
  const HostedReplica& hosted = *context_.replicas.find_replica(unlisted->second);
  if (!hosted.is_started()) return false;
  candidate = {candidate.log_name, hosted.get_replica().get_removal_state(), /*is_stopped=*/true};
  launcher_.suspend_replica(log_id);
  return true;
}

void ReplicaRemover::record_failure(LogId log_id, const Candidate& candidate) {
  Failure& failure = failures_.try_emplace(log_id, Failure{candidate.log_name, context_.now}).first->second;
  failure.cause = candidate.status.error().message;
  if (context_.now - failure.start_time < kRemovalWarningDelay || std::exchange(failure.is_reported, true))
    return;
  context_.environment.observer.log(Severity::kWarning,
                                    "log_name={}: keeping the replica, although it has moved: {}",
                                    failure.log_name, failure.cause);
}

void ReplicaRemover::add_problems(std::vector<Problem>& problems) const {
  for (const auto& [log_id, failure] : failures_) {
    if (!failure.is_reported) continue;
    // Clients of the initial log see this problem, and must not learn the names of other logs.
    return problems.push_back(
        {fmt::format("the replica of log_id={:016x} has moved, but cannot be deleted", log_id),
         "repair that log; the node logs its name and the cause, and retries by itself",
         "replica_not_removed"});
  }
}

}  // namespace rwal
