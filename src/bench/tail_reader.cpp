#include "bench/tail_reader.h"

#include <algorithm>

#include "net/thread.h"

namespace rwal {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(20);

}  // namespace

TailReader::TailReader(const BenchOptions& options, Client client, Reader reader, Lsn checkpoint_lsn)
    : timeout_(options.get_request_timeout()),
      checkpoint_interval_(options.checkpoint_interval),
      consumer_(fmt::format("bench-{:016x}", options.payload.run_id)),
      client_(std::move(client)),
      reader_(std::move(reader)),
      checker_(options.payload),
      read_lsn_(checkpoint_lsn),
      releasable_lsn_(checkpoint_lsn) {}

TailReader::~TailReader() {
  is_stopping_ = true;
  for (std::thread& thread : threads_) thread.join();
  if (const auto removed = client_.remove_consumer(consumer_, timeout_);
      !removed && removed.error().code != ErrorCode::kNotFound) {
    fmt::print(stderr, "rwal: cannot remove consumer={}; use `rwal consumer remove`: {}\n", consumer_,
               removed.error().message);
  }
}

Result<std::unique_ptr<TailReader>> TailReader::open(const BenchOptions& options, Client client,
                                                     Lsn first_lsn) {
  const Duration timeout = options.get_request_timeout();
  // A new consumer at this position releases nothing.
  Lsn checkpoint_lsn{subtract_saturating(first_lsn.value, 1)};
  RWAL_ASSIGN_OR_RETURN(const auto consumers, client.list_consumers(timeout));
  if (!consumers.empty()) {
    checkpoint_lsn = std::max(checkpoint_lsn, std::ranges::min(consumers, {}, &Consumer::lsn).lsn);
  }
  RWAL_ASSIGN_OR_RETURN(const Lsn commit_lsn, client.get_commit_lsn(timeout));
  RWAL_ASSIGN_OR_RETURN(Reader reader, client.open_reader({.from_lsn = checkpoint_lsn + 1}));

  auto tail = std::make_unique<TailReader>(options, std::move(client), std::move(reader), checkpoint_lsn);
  while (tail->get_read_lsn() < commit_lsn) {
    RWAL_RETURN_IF_ERROR(tail->read_commits(timeout));
    tail->take_observations();
  }
  RWAL_RETURN_IF_ERROR(tail->advance_checkpoint());
  return tail;
}

void TailReader::start_following(const RunClock& clock) {
  clock_ = clock;
  threads_.push_back(start_thread("bench-reader", [this] { follow_log(); }));
  if (checkpoint_interval_ == Duration{}) return;
  threads_.push_back(start_thread("bench-consumer", [this] { run_checkpoints(); }));
}

Result<void> TailReader::read_commits(Duration timeout) {
  RWAL_ASSIGN_OR_RETURN(const auto commits, reader_.read_commits(timeout));
  if (commits.empty()) return {};
  const Duration now = clock_.get_time();
  checked_commits_.clear();
  for (const Commit& commit : commits) {
    const Observation& observation = checked_commits_.emplace_back(checker_.check_commit(commit, now));
    if (observation.content == CommitContent::kForeign && !std::exchange(has_foreign_commit_, true)) {
      releasable_lsn_ = commit.lsn - 1;
      fmt::print(stderr,
                 "rwal: refusing to release lsn={} or later commits, because no benchmark wrote it; the log "
                 "may become full\n",
                 commit.lsn);
    }
  }
  observations_.push_events(checked_commits_);
  read_lsn_ = commits.back().lsn;
  if (!has_foreign_commit_) releasable_lsn_ = commits.back().lsn;
  return {};
}

void TailReader::follow_log() {
  while (!is_stopping_) {
    if (const auto result = read_commits(kPollInterval);
        !result && result.error().code != ErrorCode::kUnavailable) {
      return fmt::print(stderr, "rwal: the reader stopped after lsn={}: {}\n", get_read_lsn(),
                        result.error().message);
    }
  }
}

void TailReader::run_checkpoints() {
  for (Duration checkpoint_time{}; !is_stopping_; std::this_thread::sleep_for(kPollInterval)) {
    const Duration now = clock_.get_time();
    const bool is_due = now - checkpoint_time >= checkpoint_interval_ || client_.is_checkpoint_requested();
    if (is_due && advance_checkpoint()) checkpoint_time = now;
  }
}

Result<void> TailReader::advance_checkpoint() {
  RWAL_RETURN_IF_ERROR(client_.advance_checkpoint(consumer_, releasable_lsn_, timeout_));
  return {};
}

}  // namespace rwal
