#include "bench/followed_log.h"

#include <algorithm>

namespace rwal {

FollowedLog::FollowedLog(const BenchOptions& options, BenchLog log, EventQueue<Observation>& observations)
    : consumer_(fmt::format("bench-{:016x}", options.payload.run_id)),
      timeout_(options.get_request_timeout()),
      uses_tls_(options.client.tls.has_value()),
      log_(std::move(log)),
      observations_(observations) {}

Result<void> FollowedLog::select_start() {
  if (uses_tls_) {
    const auto removed = log_.client.remove_consumer(consumer_, timeout_);
    if (!removed && removed.error().code == ErrorCode::kPermissionDenied) {
      return make_error(ErrorCode::kPermissionDenied, "the benchmark must be able to remove its consumer: {}",
                        removed.error().message);
    }
  }
  RWAL_ASSIGN_OR_RETURN(log_id_, log_.client.get_log_id(timeout_));
  RWAL_ASSIGN_OR_RETURN(const auto consumers, log_.client.list_consumers(timeout_));
  Lsn start_lsn{subtract_saturating(log_.first_lsn.value, 1)};
  if (!consumers.empty())
    start_lsn = std::max(start_lsn, std::ranges::min(consumers, {}, &Consumer::lsn).lsn);
  read_lsn_ = releasable_lsn_ = start_lsn;
  return {};
}

Lsn FollowedLog::start_observing() {
  const std::scoped_lock lock(mutex_);
  is_observing_ = true;
  return read_lsn_.load() + 1;
}

void FollowedLog::add_observations(uint64_t stripe_index, std::span<const Observation> observations,
                                   bool is_stripe_complete) {
  const std::scoped_lock lock(mutex_);
  if (stripe_index != stripe_index_) {
    Stripe& stripe = later_stripes_[stripe_index];
    stripe.observations.insert(stripe.observations.end(), observations.begin(), observations.end());
    stripe.is_complete = is_stripe_complete;
    return;
  }
  publish_observations(observations);
  while (is_stripe_complete) {
    const auto entry = later_stripes_.extract(++stripe_index_);
    if (!entry) return;
    publish_observations(entry.mapped().observations);
    is_stripe_complete = entry.mapped().is_complete;
  }
}

void FollowedLog::publish_observations(std::span<const Observation> observations) {
  if (observations.empty()) return;
  const auto foreign = std::ranges::find(observations, CommitContent::kForeign, &Observation::content);
  if (foreign != observations.end() && !std::exchange(has_foreign_commit_, true)) {
    releasable_lsn_ = foreign->lsn - 1;
    fmt::print(stderr, "rwal: refusing to release the log from lsn={}, which no benchmark wrote\n",
               foreign->lsn);
  }
  if (is_observing_) observations_.push_events(observations);
  if (!has_foreign_commit_) releasable_lsn_ = observations.back().lsn;
  read_lsn_ = observations.back().lsn;
}

Result<void> FollowedLog::advance_checkpoint() {
  may_have_consumer_ = true;
  const Lsn lsn = releasable_lsn_;
  RWAL_RETURN_IF_ERROR(log_.client.advance_checkpoint(consumer_, lsn, log_id_, timeout_));
  checkpoint_lsn_ = lsn;
  return {};
}

void FollowedLog::submit_checkpoint(TimePoint now, Duration lag) {
  releasable_lsns_.emplace_back(now, releasable_lsn_);
  Lsn lsn = checkpoint_lsn_;
  for (; !releasable_lsns_.empty() && now - releasable_lsns_.front().first >= lag;
       releasable_lsns_.pop_front())
    lsn = releasable_lsns_.front().second;
  if (lsn == checkpoint_lsn_.load() || is_checkpoint_pending_.exchange(true)) return;
  log_.client.submit_checkpoint(consumer_, lsn, log_id_, timeout_, [this, lsn](const auto& released) {
    if (released) checkpoint_lsn_ = lsn;
    is_checkpoint_pending_ = false;
  });
}

void FollowedLog::remove_consumer() {
  if (!may_have_consumer_) return;
  if (const auto removed = log_.client.remove_consumer(consumer_, timeout_);
      !removed && removed.error().code != ErrorCode::kNotFound) {
    fmt::print(stderr, "rwal: cannot remove consumer={}; use `rwal consumer remove`: {}\n", consumer_,
               removed.error().message);
  }
}

}  // namespace rwal
