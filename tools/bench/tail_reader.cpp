#include "bench/tail_reader.h"

#include <algorithm>

#include "bench/parallel.h"
#include "bench/verification_priority.h"
#include "platform/thread.h"

namespace rwal {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(20);
/// With many logs, a wake-up for each message would cost more than checking its commits.
constexpr Duration kMinRoundInterval = std::chrono::milliseconds(2);
constexpr uint64_t kStripeCommitCount = 65'536;

}  // namespace

TailReader::TailReader(const BenchOptions& options, std::vector<BenchLog> logs, size_t thread_count,
                       size_t stripe_count)
    : options_(options), stripe_count_(stripe_count), workers_(thread_count) {
  for (BenchLog& log : logs) logs_.emplace_back(options, std::move(log), observations_);
}

TailReader::~TailReader() {
  is_stopping_ = true;
  for (Worker& worker : workers_) {
    std::unique_lock lock(worker.mutex);
    worker.reader_ready.notify_one();
    lock.unlock();
    if (worker.thread.joinable()) worker.thread.join();
  }
  if (checkpoint_thread_.joinable()) checkpoint_thread_.join();
  stripes_.clear();
  while (std::ranges::any_of(logs_, &FollowedLog::is_checkpoint_pending))
    std::this_thread::sleep_for(kPollInterval);
  std::ignore = run_in_parallel(logs_.size(), [this](size_t index) {
    logs_[index].remove_consumer();
    return Result<void>();
  });
}

Result<void> TailReader::catch_up() {
  std::vector<Lsn> end_lsns(logs_.size());
  RWAL_RETURN_IF_ERROR(run_in_parallel(logs_.size(), [&](size_t index) -> Result<void> {
    RWAL_RETURN_IF_ERROR(logs_[index].select_start());
    RWAL_ASSIGN_OR_RETURN(end_lsns[index],
                          logs_[index].get_client().get_commit_lsn(options_.get_request_timeout()));
    return {};
  }));
  for (FollowedLog& log : logs_) {
    const uint64_t stripe_count = stripes_.empty() ? stripe_count_ : 1;
    for (uint64_t index = 0; index < stripe_count; ++index) {
      stripes_.push_back(
          {log, workers_[stripes_.size() % workers_.size()], log.get_read_lsn() + 1, index, stripe_count});
      RWAL_RETURN_IF_ERROR(open_stripe(stripes_.back()));
    }
  }
  for (Worker& worker : workers_)
    worker.thread = start_thread(
        "bench-reader", [this, &worker] { run_worker(worker); }, Urgency::kBackground);
  RWAL_RETURN_IF_ERROR(wait_for_lsns(end_lsns, [] {}));
  return run_in_parallel(logs_.size(), [this](size_t index) { return logs_[index].advance_checkpoint(); });
}

void TailReader::start_run(const RunClock& clock) {
  run_start_time_ = clock.get_start();
  has_idle_policy_ = logs_.size() > 1;
  if (options_.checkpoint_interval != Duration{})
    checkpoint_thread_ = start_thread("bench-consumer", [this] { run_checkpoints(); });
}

Result<void> TailReader::wait_for_lsns(std::span<const Lsn> end_lsns,
                                       const std::function<void()>& poll) const {
  TimePoint progress_time = TimePoint::clock::now();
  for (uint64_t previous_count = 0;;) {
    std::this_thread::sleep_for(kPollInterval);
    uint64_t unread_count = 0;
    size_t unread_index = 0;
    for (size_t index = 0; index < logs_.size(); ++index) {
      const Lsn read_lsn = logs_[index].get_read_lsn();
      if (read_lsn >= end_lsns[index]) continue;
      unread_count += end_lsns[index] - read_lsn;
      unread_index = index;
    }
    poll();
    if (unread_count == 0) return {};
    if (std::exchange(previous_count, unread_count) != unread_count) progress_time = TimePoint::clock::now();
    if (TimePoint::clock::now() - progress_time < options_.get_request_timeout()) continue;
    return make_error(ErrorCode::kUnavailable, "cannot read beyond lsn={}, expected lsn={} in log_id={:016x}",
                      logs_[unread_index].get_read_lsn(), end_lsns[unread_index],
                      logs_[unread_index].get_log_id());
  }
}

void TailReader::record_thread_progress() const {
  // The library owns the network threads, so the state cannot be a member.
  thread_local VerificationPriority priority;
  if (has_idle_policy_) priority.record_progress();
}

Result<void> TailReader::open_stripe(StripeReader& stripe) const {
  ReaderOptions options{.from_lsn = stripe.start_lsn + stripe.stripe_index * kStripeCommitCount,
                        .log_id = stripe.log.get_log_id()};
  if (stripe.stripe_count > 1) options.to_lsn = *options.from_lsn + kStripeCommitCount - 1;
  RWAL_ASSIGN_OR_RETURN(stripe.reader, stripe.log.get_client().open_reader(options));
  stripe.reader->set_ready_callback([this, &stripe] {
    record_thread_progress();
    std::unique_lock lock(stripe.worker.mutex);
    stripe.worker.ready_readers.push_back(&stripe);
    lock.unlock();
    stripe.worker.reader_ready.notify_one();
  });
  return {};
}

void TailReader::run_worker(Worker& worker) {
  ContentChecker checker(options_.payload);
  std::vector<Observation> observations;
  for (std::vector<StripeReader*> readers; !is_stopping_; readers.clear()) {
    std::unique_lock lock(worker.mutex);
    worker.reader_ready.wait(lock, [&] { return !worker.ready_readers.empty() || is_stopping_; });
    readers.swap(worker.ready_readers);
    lock.unlock();
    record_thread_progress();
    const TimePoint start_time = TimePoint::clock::now();
    for (StripeReader* stripe : readers) {
      const Result<void> result =
          stripe->reader ? read_stripe(*stripe, checker, observations) : Result<void>();
      if (result) continue;
      fmt::print(stderr, "rwal: the reader stopped: {}\n", result.error().message);
      stripe->reader.reset();
    }
    if (logs_.size() > 1) std::this_thread::sleep_until(start_time + kMinRoundInterval);
  }
}

Result<void> TailReader::read_stripe(StripeReader& stripe, ContentChecker& checker,
                                     std::vector<Observation>& observations) const {
  RWAL_ASSIGN_OR_RETURN(const std::span<const Commit> commits, stripe.reader->poll_commits());
  if (commits.empty()) return {};
  const Duration now = TimePoint::clock::now() - run_start_time_.load();
  observations.clear();
  for (const Commit& commit : commits)
    observations.emplace_back(checker.check_commit(commit, now)).log_index = stripe.log.get_log_index();
  const bool is_complete = stripe.stripe_count > 1 && stripe.reader->is_finished();
  stripe.log.add_observations(stripe.stripe_index, observations, is_complete);
  if (!is_complete) return {};
  stripe.stripe_index += stripe.stripe_count;
  return open_stripe(stripe);
}

void TailReader::run_checkpoints() {
  // Like independent engines, the logs have evenly spread phases.
  std::vector<TimePoint> due_times(logs_.size(), TimePoint::clock::now());
  const Duration phase_interval = options_.checkpoint_interval / std::ssize(logs_);
  for (size_t index = 0; index < logs_.size(); ++index)
    due_times[index] += options_.checkpoint_interval - static_cast<int64_t>(index) * phase_interval;
  for (; !is_stopping_; std::this_thread::sleep_for(kPollInterval)) {
    const TimePoint now = TimePoint::clock::now();
    for (size_t index = 0; index < logs_.size(); ++index) {
      FollowedLog& log = logs_[index];
      if (log.is_checkpoint_pending()) continue;
      const bool is_requested = log.get_client().is_checkpoint_requested();
      if (now < due_times[index] && !is_requested) continue;
      log.submit_checkpoint(now, is_requested ? Duration{} : options_.checkpoint_lag);
      due_times[index] = now + options_.checkpoint_interval;
    }
  }
}

}  // namespace rwal
