#include "replica/service/lease_service.h"

#include "replica/log/names.h"

namespace rwal {
namespace {

/// Returns a holder with `writer_id` zero if no writer holds `name`.
NameHolder get_holder(const LogState& state, const std::string& name) {
  const auto holder = state.writers.names.find(name);
  return holder == state.writers.names.end() ? NameHolder{} : holder->second;
}

}  // namespace

LeaseService::LeaseService(const ReplicaOptions& options, const TimePoint& now, Network& network,
                           const LocalLog& log, Sequencer& sequencer, HeartbeatTimeSource find_heartbeat_time)
    : options_(options),
      now_(now),
      network_(network),
      log_(log),
      sequencer_(sequencer),
      find_heartbeat_time_(std::move(find_heartbeat_time)),
      clock_(options, now) {
  for (const auto& [name, holder] : sequencer.get_tail_state().writers.names) {
    if (holder.lease_timeout) inherited_timeouts_[holder.writer_id] = *holder.lease_timeout;
  }
}

Result<std::optional<LeaseState>> LeaseService::handle_request(ConnectionId connection,
                                                               const LeaseRequest& request) {
  RWAL_RETURN_IF_ERROR(validate_name("writer", request.name));
  const Duration timeout = std::clamp(request.lease_timeout, kMinLeaseTimeout, kMaxLeaseTimeout);
  const Duration time = update_clock();
  request_time_ = now_;
  if (!leases_by_connection_.contains(connection)) {
    const uint64_t holder_id = get_holder(sequencer_.get_tail_state(), request.name).writer_id;
    leases_by_connection_[connection] =
        leases_.try_emplace(request.name, Lease{timeout, time, holder_id}).first;
  }
  const auto entry = leases_by_connection_.at(connection);
  if (entry->first != request.name) {
    return make_error(ErrorCode::kProtocolViolation,
                      "the connection of writer={} sent a request for writer={}", entry->first, request.name);
  }
  Lease& lease = entry->second;
  lease.connections.insert(connection);

  if (request.writer_id != 0) {
    const auto holds_name =
        sequencer_.get_tail_state().writers.check_name_holder(request.name, request.writer_id);
    if (!holds_name) {
      RWAL_RETURN_IF_ERROR(sequencer_.check_deferral_limit());
      // The record that took the name may be uncommitted, or this node may be a deposed primary.
      sequencer_.defer_action([this, connection, reason = holds_name.error()] {
        network_.send(connection, LeaseRefused{reason});
      });
      return std::nullopt;
    }
    inherited_timeouts_.erase(request.writer_id);
    Duration renewal_time = time - std::clamp(request.renewal_age, {}, timeout);
    // Only a link can have renewed the lease after the holder was last alive.
    if (!lease.link) renewal_time = std::max(renewal_time, lease.renewal_time);
    lease = {timeout,    renewal_time, request.writer_id,
             connection, std::nullopt, std::move(lease.connections)};
  }
  return update_lease(entry);
}

void LeaseService::handle_disconnect(ConnectionId connection) {
  const auto removed = leases_by_connection_.extract(connection);
  if (!removed) return;
  const auto entry = removed.mapped();
  Lease& lease = entry->second;
  lease.connections.erase(connection);
  if (lease.connections.empty()) {
    leases_.erase(entry);
  } else if (connection == lease.holder_connection) {
    update_clock();
    lease.link.reset();
    lease.release_time = clock_.get_interruption_time();
    LeaseState state = update_lease(entry);
    state.is_unsolicited = true;
    for (const ConnectionId watcher : lease.connections) network_.send(watcher, state);
  }
}

void LeaseService::detach_holder(ConnectionId connection) {
  const auto entry = leases_by_connection_.find(connection);
  if (entry == leases_by_connection_.end()) return;
  set_link(connection, nullptr);
  if (Lease& lease = entry->second->second; lease.holder_connection == connection)
    lease.holder_connection = 0;
}

void LeaseService::handle_tick() {
  if (const auto heartbeat_time = find_heartbeat_time_())
    clock_.check_silence(std::max(*heartbeat_time, request_time_));
  update_clock();
}

Result<void> LeaseService::check_takeover(const OpenWriter& open) {
  if (!open.expected_holder || open.writer_id != 0) return {};
  const NameHolder holder = get_holder(sequencer_.get_tail_state(), open.name);
  // The writer repeats an open that succeeded.
  if (holder.writer_id != 0 && holder.open_token == open.open_token) return {};
  if (holder.writer_id != *open.expected_holder) {
    return make_error(ErrorCode::kWriterFenced, "the name has holder={:016x}, but expected_holder={:016x}",
                      holder.writer_id, *open.expected_holder);
  }
  const auto entry = leases_.find(open.name);
  // A short lease can end before the primary has noticed its own outage.
  if (entry != leases_.end() && !clock_.is_suspended() && update_lease(entry).remaining_time == Duration{})
    return {};
  return make_error(ErrorCode::kWriterFenced, "the lease of holder={:016x} has not ended", holder.writer_id);
}

bool LeaseService::is_lease_valid(ConnectionId connection) {
  const auto entry = leases_by_connection_.find(connection);
  return entry != leases_by_connection_.end() && update_lease(entry->second).remaining_time > Duration{} &&
         entry->second->second.holder_connection == connection;
}

LeaseState LeaseService::set_link(ConnectionId connection, std::shared_ptr<const LeaseLink> link) {
  const auto entry = leases_by_connection_.at(connection);
  const LeaseState state = update_lease(entry);
  if (entry->second.holder_connection == connection) entry->second.link = std::move(link);
  return state;
}

bool LeaseService::is_lease_standing(ConnectionId connection) {
  const auto entry = leases_by_connection_.at(connection);
  update_lease(entry);
  return entry->second.link != nullptr;
}

Duration LeaseService::update_clock() {
  const Duration time = clock_.update_time();
  // The two epochs differ from the start of an epoch change through the first call after its activation.
  const bool is_new_epoch = std::exchange(epoch_, log_.get_committed_end().epoch) != log_.get_end().epoch;
  if (is_new_epoch) restart_time_ = time;
  return time;
}

LeaseState LeaseService::update_lease(Leases::iterator entry) {
  const Duration time = update_clock();
  auto& [name, lease] = *entry;
  const NameHolder holder = get_holder(sequencer_.get_tail_state(), name);
  // A new holder cannot renew before its open record is committed.
  if (holder.writer_id != lease.holder_id ||
      holder.writer_id != get_holder(log_.get_state(), name).writer_id) {
    lease = {holder.lease_timeout.value_or(lease.timeout),
             time,
             holder.writer_id,
             0,
             std::nullopt,
             std::move(lease.connections)};
  }
  if (lease.link) {
    const Duration age = std::min(now_ - lease.link->renewal_time, kLeaseLinkTimeout);
    lease.renewal_time = std::max(lease.renewal_time, time - age);
  }
  Duration end_time = lease.release_time ? std::max(restart_time_, *lease.release_time) +
                                               std::min(lease.timeout, 2 * options_.failure_timeout)
                                         : std::max(restart_time_, lease.renewal_time) + lease.timeout;
  if (const auto inherited = inherited_timeouts_.find(holder.writer_id);
      inherited != inherited_timeouts_.end())
    end_time = std::max(end_time, restart_time_ + inherited->second);
  return {holder.writer_id, std::max(end_time - time, Duration{})};
}

}  // namespace rwal
