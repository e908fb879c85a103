#include "replica/service/primary_role.h"

namespace rwal {

std::optional<TimePoint> find_standby_heartbeat_time(const PeerTable& peers) {
  std::optional<TimePoint> time;
  for (const auto& [node, peer] : peers.get_peers()) {
    if (peer.heartbeat_connection != 0 && peer.state.role == Role::kStandby)
      time = std::max(time.value_or(peer.heartbeat_time), peer.heartbeat_time);
  }
  return time;
}

void PrimaryRole::prepare_epoch() {
  if (services_) services_->sequencer.seal_batch();
}

void PrimaryRole::start_leading(const std::optional<Shipper>& shipper) {
  if (!services_)
    services_.emplace(options_, now_, clock_, network_, observer_, retention_, counters_, log_, loader_,
                      peers_, shipper);
}

void PrimaryRole::stop_primary(const Error& reason) {
  if (!services_) return;
  if (std::exchange(has_been_active_, false))
    observer_.log(Severity::kInfo, "no longer the primary: {}", reason.message);
  services_->writers.end_writers(reason);
  services_->requests.fail_requests(reason);
  services_.reset();
}

void PrimaryRole::record_skipped_ranges() {
  if (!services_) return;
  std::set<ConnectionId> connections;
  for (const auto& [node, peer] : peers_.get_peers()) {
    if (peer.heartbeat_connection != 0) connections.insert(peer.heartbeat_connection);
  }
  services_->ranges.handle_tick(std::move(connections));
}

void PrimaryRole::preload_commit_path(Preloader& preloader, const Shipper& shipper) const {
  Preloader::load_prefix(*this, counters_.confirmed_count);
  services_->sequencer.preload_state(preloader);
  services_->writers.preload_state(preloader);
  for (const OutboundStream* stream : shipper.list_streams()) stream->preload_batches(preloader);
  preloader.defer_step([this, &shipper](Preloader& next) {
    const BatchIndex commit_index = shipper.get_replicated_index();
    if (commit_index <= log_.get_committed_end().batch_index) return;
    log_.preload_commit(next, commit_index);
    services_->writers.preload_confirmations(next);
  });
}

void PrimaryRole::advance_commit_path(Shipper& shipper, bool is_epoch_active) {
  if (services_) services_->writers.apply_reservations();
  if (is_epoch_active) {
    log_.commit_through(shipper.get_replicated_index());
    // After a stall the window must shrink first, or copying a full window would delay the confirmations.
    services_->sequencer.handle_commit_progress();
    services_->sequencer.trim_if_requested();
    services_->writers.sequence_commits();
  }
  if (services_) {
    services_->writers.queue_arrivals();
    services_->writers.refuse_overdue_commits(shipper.can_replicate());
    if (!is_epoch_active || !services_->sequencer.should_hold_batch()) services_->sequencer.seal_batch();
  }
  shipper.send_batches(services_ ? services_->sequencer.get_barrier() : 0);
  if (is_epoch_active) {
    services_->writers.confirm_commits();
    services_->sequencer.run_deferred_actions();
  }
}

}  // namespace rwal
