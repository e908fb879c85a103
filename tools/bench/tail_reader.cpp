#include "bench/tail_reader.h"

#include <algorithm>

#include "platform/thread.h"

namespace rwal {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(20);
constexpr Duration kStripePollInterval = std::chrono::microseconds(200);
/// Several times the read credit, which a reader can receive in vain beyond the end of its stripe.
constexpr uint64_t kStripeCommitCount = 65'536;

std::string format_consumer_name(const BenchOptions& options) {
  return fmt::format("bench-{:016x}", options.payload.run_id);
}

}  // namespace

Result<void> TailReader::check_permission(const BenchOptions& options, Client& client) {
  if (!options.client.tls) return {};
  const auto removed = client.remove_consumer(format_consumer_name(options), options.get_request_timeout());
  if (removed || removed.error().code != ErrorCode::kPermissionDenied) return {};
  return make_error(ErrorCode::kPermissionDenied, "the benchmark must be able to remove its consumer: {}",
                    removed.error().message);
}

TailReader::TailReader(const BenchOptions& options, Client client)
    : options_(options), consumer_(format_consumer_name(options)), client_(std::move(client)) {}

TailReader::~TailReader() {
  is_stopping_ = true;
  for (std::thread& thread : threads_) thread.join();
  if (const auto removed = client_.remove_consumer(consumer_, options_.get_request_timeout());
      !removed && removed.error().code != ErrorCode::kNotFound) {
    fmt::print(stderr, "rwal: cannot remove consumer={}; use `rwal consumer remove`: {}\n", consumer_,
               removed.error().message);
  }
}

Result<void> TailReader::catch_up(Lsn first_lsn, size_t thread_count) {
  // A new consumer at this position releases nothing.
  Lsn checkpoint_lsn{subtract_saturating(first_lsn.value, 1)};
  RWAL_ASSIGN_OR_RETURN(const auto consumers, client_.list_consumers(options_.get_request_timeout()));
  if (!consumers.empty()) {
    checkpoint_lsn = std::max(checkpoint_lsn, std::ranges::min(consumers, {}, &Consumer::lsn).lsn);
  }
  read_lsn_ = releasable_lsn_ = checkpoint_lsn;
  RWAL_ASSIGN_OR_RETURN(const Lsn commit_lsn, client_.get_commit_lsn(options_.get_request_timeout()));
  for (size_t index = 0; index < thread_count; ++index) {
    const Lsn start_lsn = checkpoint_lsn + 1 + index * kStripeCommitCount;
    threads_.push_back(start_thread(
        "bench-reader", [=, this] { read_stripes(start_lsn, thread_count); }, Urgency::kBackground));
  }
  RWAL_RETURN_IF_ERROR(wait_for_lsn(commit_lsn, [] {}));
  return advance_checkpoint();
}

Lsn TailReader::start_observing(const RunClock& clock) {
  if (options_.checkpoint_interval != Duration{}) {
    threads_.push_back(start_thread("bench-consumer", [this] { run_checkpoints(); }));
  }
  const std::scoped_lock lock(mutex_);
  run_start_time_ = clock.get_start() - clock_.get_start();
  return read_lsn_.load() + 1;
}

Result<void> TailReader::wait_for_lsn(Lsn lsn, const std::function<void()>& poll) const {
  Duration progress_time = clock_.get_time();
  for (Lsn read_lsn; clock_.get_time() - progress_time < options_.get_request_timeout();) {
    std::this_thread::sleep_for(kPollInterval);
    const Lsn previous_lsn = std::exchange(read_lsn, read_lsn_.load());
    poll();
    if (read_lsn >= lsn) return {};
    if (read_lsn != previous_lsn) progress_time = clock_.get_time();
  }
  return make_error(ErrorCode::kUnavailable, "cannot read beyond lsn={}, expected lsn={}", read_lsn_.load(),
                    lsn);
}

void TailReader::read_stripes(Lsn start_lsn, size_t thread_count) {
  for (Lsn lsn = start_lsn; !is_stopping_; lsn = lsn + thread_count * kStripeCommitCount) {
    const Lsn last_lsn = thread_count == 1 ? Lsn{UINT64_MAX} : lsn + kStripeCommitCount - 1;
    if (const auto result = read_stripe(lsn, last_lsn); !result) {
      return fmt::print(stderr, "rwal: the reader stopped: {}\n", result.error().message);
    }
  }
}

Result<void> TailReader::read_stripe(Lsn first_lsn, Lsn last_lsn) {
  RWAL_ASSIGN_OR_RETURN(const LogId log_id, client_.get_log_id());
  RWAL_ASSIGN_OR_RETURN(Reader reader, client_.open_reader({.from_lsn = first_lsn, .log_id = log_id}));
  ContentChecker checker(options_.payload);
  std::vector<Observation> observations;
  const auto is_previous_stripe_published = [&] { return read_lsn_.load() + 1 >= first_lsn; };
  for (Lsn lsn; lsn < last_lsn && !is_stopping_;) {
    const auto commits = reader.read_commits(kPollInterval);
    if (!commits && commits.error().code != ErrorCode::kUnavailable &&
        commits.error().code != ErrorCode::kOverloaded)
      return make_error(commits.error());
    const Duration now = clock_.get_time();
    for (const Commit& commit : commits.value_or(std::span<const Commit>())) {
      lsn = commit.lsn;
      if (lsn <= last_lsn) observations.push_back(checker.check_commit(commit, now));
    }
    if (!is_previous_stripe_published()) continue;
    publish_observations(observations);
    observations.clear();
  }
  for (; !is_previous_stripe_published(); std::this_thread::sleep_for(kStripePollInterval)) {
    if (is_stopping_) return {};
  }
  publish_observations(observations);
  return {};
}

void TailReader::publish_observations(std::span<Observation> observations) {
  if (observations.empty()) return;
  const std::scoped_lock lock(mutex_);
  const auto foreign = std::ranges::find(observations, CommitContent::kForeign, &Observation::content);
  if (foreign != observations.end() && !std::exchange(has_foreign_commit_, true)) {
    releasable_lsn_ = foreign->lsn - 1;
    fmt::print(stderr, "rwal: refusing to release the log from lsn={}, which no benchmark wrote\n",
               foreign->lsn);
  }
  if (run_start_time_) {
    for (Observation& observation : observations) observation.time -= *run_start_time_;
    observations_.push_events(observations);
  }
  if (!has_foreign_commit_) releasable_lsn_ = observations.back().lsn;
  read_lsn_ = observations.back().lsn;
}

void TailReader::run_checkpoints() {
  Duration checkpoint_time = clock_.get_time();
  for (; !is_stopping_; std::this_thread::sleep_for(kPollInterval)) {
    const Duration now = clock_.get_time();
    const bool is_due = now - checkpoint_time >= options_.checkpoint_interval;
    if ((is_due || client_.is_checkpoint_requested()) && advance_checkpoint()) checkpoint_time = now;
  }
}

Result<void> TailReader::advance_checkpoint() {
  RWAL_ASSIGN_OR_RETURN(const LogId log_id, client_.get_log_id());
  RWAL_RETURN_IF_ERROR(
      client_.advance_checkpoint(consumer_, releasable_lsn_, log_id, options_.get_request_timeout()));
  return {};
}

}  // namespace rwal
