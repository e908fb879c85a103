#include "simulation/lease_client.h"

namespace rwal::simulation {

void TakeoverChecker::record_takeover(uint64_t expected_holder, TimePoint time) {
  require(replaced_holders_.insert(expected_holder).second, "takeover: two writers replaced holder={:016x}",
          expected_holder);
  takeover_time_ = time;
}

Duration LeaseClient::run_step() {
  if (is_stalled_ || is_opening_) return 5ms;
  if (!lease_ || lease_->get_error()) {
    require(!lease_ || lease_->get_error()->code == ErrorCode::kWriterFenced,
            "takeover: the lease failed: {}", lease_ ? lease_->get_error()->message : "");
    is_active_ = false;
    lease_.emplace(get_core(), kLeasedName, kLeaseTimeout);
  } else if (const auto holder = lease_->get_expired_holder()) {
    take_over(*holder);
  }
  return 5ms;
}

void LeaseClient::take_over(uint64_t expected_holder) {
  is_opening_ = true;
  writer_.emplace(get_core(), channel_, budget_, kLeasedName);
  writer_->set_expected_holder(expected_holder);
  writer_->open(get_world().get_time() + 1s, [this, expected_holder](const Result<Lsn>& start_lsn) {
    is_opening_ = false;
    is_active_ = start_lsn.has_value();
    get_world().count_event(is_active_ ? "takeover.won" : "takeover.lost");
    if (!is_active_) return lease_->clear_expired_holder();
    checker_.record_takeover(expected_holder, get_world().get_time());
    lease_->start_renewal(writer_->get_writer_id(), [this] { return !is_stalled_; });
  });
}

}  // namespace rwal::simulation
