#include "replica/failover/trial_backoff.h"

#include "replica/failover/latency_window.h"
#include "replica/failover/slowness.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;

/// By the number of trials so far. Any four trials span more than `kResetDelay`. The second follows soon,
/// because the first may have given the role to the node with the slow link.
constexpr auto kDelays = std::to_array<Duration>({0s, 5s, 100s, 500s, 2500s});
/// Trials are forgotten when another one has been allowed, but not needed, for this long.
constexpr Duration kResetDelay = 10min;

}  // namespace

void TrialBackoff::record_trial(Epoch active_epoch, const std::string& suspect) {
  if (std::exchange(epoch_, active_epoch) != active_epoch)
    trial_count_ = now_ - trial_time_ > get_delay() + kResetDelay ? 1 : trial_count_ + 1;
  suspect_ = suspect;
  inconclusive_time_ = trial_time_ = now_;
}

void TrialBackoff::evaluate_trial(const ClusterView& view) {
  // Given enough time, equally bad links would also differ for a whole window.
  if (trial_count_ == 0 || now_ - trial_time_ > 4 * LatencyWindow::kLength) return;
  const ActiveEpoch& active = *view.get_self().state.active;
  const NodeView* suspect = view.find_node(suspect_);
  const NodeView* standby = view.find_node(active.get_standby().node);
  if (active.epoch == epoch_ || suspect == nullptr || standby == nullptr ||
      !has_slower_link(view.get_self(), *suspect, *standby)) {
    inconclusive_time_ = now_;
  } else if (now_ - inconclusive_time_ >= LatencyWindow::kLength) {
    trial_count_ = 0;
  }
}

void TrialBackoff::adopt_trial(const LinkTrial& trial) {
  if (trial.epoch < epoch_) return;
  epoch_ = trial.epoch;
  trial_time_ = now_ - trial.age;
  inconclusive_time_ = now_;
  suspect_ = trial.suspect;
  trial_count_ = trial.trial_count;
}

bool TrialBackoff::allows_trial(Epoch active_epoch) const {
  return active_epoch == epoch_ || now_ - trial_time_ >= get_delay();
}

Duration TrialBackoff::get_delay() const { return kDelays.at(std::min(trial_count_, kDelays.size() - 1)); }

}  // namespace rwal
