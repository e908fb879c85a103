#include "node/service/lease_service.h"

#include "node/log/names.h"

namespace rwal {
namespace {

/// Returns a holder with `writer_id` zero if no writer holds `name`.
NameHolder get_holder(const LogState& state, const std::string& name) {
  const auto holder = state.writers.names.find(name);
  return holder == state.writers.names.end() ? NameHolder{} : holder->second;
}

}  // namespace

Result<void> LeaseService::handle_request(ConnectionId connection, const LeaseRequest& request) {
  RWAL_RETURN_IF_ERROR(validate_name("writer", request.name));
  const Duration timeout = std::clamp(request.lease_timeout, kMinLeaseTimeout, kMaxLeaseTimeout);
  if (!leases_by_connection_.contains(connection)) {
    leases_by_connection_[connection] = leases_.try_emplace(request.name, Lease{timeout, now_}).first;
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
      return {};
    }
    lease = {timeout, now_, request.writer_id, connection, false, std::move(lease.connections)};
  }
  network_.send(connection, update_lease(entry));
  return {};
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
    lease.is_released = true;
    const Message state = update_lease(entry);
    for (const ConnectionId watcher : lease.connections) network_.send(watcher, state);
  }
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
  if (entry != leases_.end() && update_lease(entry).remaining_time == Duration{}) return {};
  return make_error(ErrorCode::kWriterFenced, "the lease of holder={:016x} has not ended", holder.writer_id);
}

bool LeaseService::is_lease_valid(ConnectionId connection) {
  const auto entry = leases_by_connection_.find(connection);
  return entry != leases_by_connection_.end() && update_lease(entry->second).remaining_time > Duration{} &&
         entry->second->second.holder_connection == connection;
}

void LeaseService::update_restart_time() {
  const bool has_missed_tick = now_ - std::exchange(update_time_, now_) > 2 * options_.get_tick_interval();
  // The two epochs differ from the start of an epoch change through the first call after its activation.
  const bool is_new_epoch = std::exchange(epoch_, log_.get_committed_end().epoch) != log_.get_end().epoch;
  if (has_missed_tick || is_new_epoch) restart_time_ = now_;
}

LeaseState LeaseService::update_lease(Leases::iterator entry) {
  update_restart_time();
  auto& [name, lease] = *entry;
  const uint64_t holder_id = get_holder(sequencer_.get_tail_state(), name).writer_id;
  // A new holder cannot renew before its open record is committed.
  if (holder_id != lease.holder_id || holder_id != get_holder(log_.get_state(), name).writer_id) {
    lease = {lease.timeout, now_, holder_id, 0, false, std::move(lease.connections)};
  }
  const TimePoint end_time = lease.is_released
                                 ? restart_time_ + std::min(lease.timeout, 2 * options_.failure_timeout)
                                 : std::max(restart_time_, lease.renewal_time) + lease.timeout;
  return {holder_id, std::max(end_time - now_, Duration{})};
}

}  // namespace rwal
