#include "replica/service/standing_leases.h"

namespace rwal {

bool StandingLeases::start_standing(ConnectionId connection, const LeaseRequest& request) {
  if (request.link_token == 0 || links_ == nullptr || request.lease_timeout < kMinStandingLeaseTimeout)
    return false;
  const std::shared_ptr<const LeaseLink> link = links_->find_link(request.link_token);
  if (!link || !can_stand(connection, request, *link)) return false;
  leases_.set_link(connection, link);
  instances_.set_link(connection, link);
  connections_.insert(connection);
  return true;
}

void StandingLeases::check_requests(const std::string& name) {
  const auto entry = instances_.get_instances().find(name);
  if (connections_.empty() || entry == instances_.get_instances().end()) return;
  // The watchers depend on the holder.
  for (const bool is_holder : {true, false}) {
    for (const auto& [connection, instance] : entry->second) {
      if (!instance.link || (instance.request.writer_id != 0) != is_holder ||
          can_stand(connection, instance.request, *instance.link))
        continue;
      connections_.erase(connection);
      instances_.set_link(connection, nullptr);
      LeaseState state = leases_.set_link(connection, nullptr);
      state.is_unsolicited = true;
      network_.send(connection, state);
    }
  }
}

void StandingLeases::handle_tick() {
  if (connections_.empty()) return;
  for (const auto& [name, instances] : instances_.get_instances()) check_requests(name);
  checked_batch_index_ = log_.get_committed_end().batch_index;
  checked_end_count_ = links_->get_end_count();
}

bool StandingLeases::is_idle() const {
  return connections_.size() == instances_.get_connection_count() &&
         (connections_.empty() || (checked_batch_index_ == log_.get_committed_end().batch_index &&
                                   checked_end_count_ == links_->get_end_count()));
}

bool StandingLeases::can_stand(ConnectionId connection, const LeaseRequest& request, const LeaseLink& link) {
  if (link.is_ended || (request.report && request.report->applied_lsn != log_.get_committed_end().lsn))
    return false;
  return request.writer_id != 0 ? leases_.is_lease_valid(connection) : leases_.is_lease_standing(connection);
}

}  // namespace rwal
