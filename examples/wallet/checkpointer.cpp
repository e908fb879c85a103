#include "wallet/checkpointer.h"

namespace rwal::wallet {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(50);

}  // namespace

Checkpointer::Checkpointer(Client client, Database database, CheckpointOptions options, Lsn lsn)
    : client_(std::move(client)),
      database_(std::move(database)),
      options_(std::move(options)),
      checkpoint_lsn_(lsn),
      confirmed_lsn_(lsn),
      thread_([this](const std::stop_token& stop_token) {
        Result<void> status = run_checkpoints(stop_token);
        const std::scoped_lock lock(mutex_);
        status_ = std::move(status);
      }) {}

void Checkpointer::add_entries(std::span<const LedgerEntry> entries, Lsn lsn) {
  const std::scoped_lock lock(mutex_);
  entries_.insert(entries_.end(), entries.begin(), entries.end());
  confirmed_lsn_ = lsn;
}

Lsn Checkpointer::get_confirmed_lsn() const {
  const std::scoped_lock lock(mutex_);
  return confirmed_lsn_;
}

Result<void> Checkpointer::get_status() const {
  const std::scoped_lock lock(mutex_);
  return status_;
}

void Checkpointer::finish_checkpoints() {
  thread_.request_stop();
  thread_.join();
}

Result<void> Checkpointer::run_checkpoints(const std::stop_token& stop_token) {
  TimePoint checkpoint_time = TimePoint::clock::now();
  for (; !stop_token.stop_requested(); std::this_thread::sleep_for(kPollInterval)) {
    const TimePoint now = TimePoint::clock::now();
    if (now - checkpoint_time < options_.interval && !client_.is_checkpoint_requested()) continue;
    checkpoint_time = now;
    RWAL_RETURN_IF_ERROR(write_checkpoint());
    if (options_.eviction_timeout) evict_stalled_consumers(*options_.eviction_timeout);
  }
  return write_checkpoint();
}

Result<void> Checkpointer::write_checkpoint() {
  std::unique_lock lock(mutex_);
  const std::deque<LedgerEntry> entries = std::exchange(entries_, {});
  const Lsn lsn = confirmed_lsn_;
  lock.unlock();

  if (lsn != checkpoint_lsn_) {
    RWAL_RETURN_IF_ERROR(database_.write_checkpoint(std::vector(entries.begin(), entries.end()), lsn));
    checkpoint_lsn_ = lsn;
  }
  // Only a synced file may release the log. If this call fails, the next checkpoint repeats it.
  if (const auto advanced = client_.advance_checkpoint(options_.consumer, lsn); !advanced) {
    fmt::print(stderr, "cannot advance consumer={}: {}\n", options_.consumer, advanced.error().message);
  }
  return {};
}

void Checkpointer::evict_stalled_consumers(Duration eviction_timeout) {
  const TimePoint now = TimePoint::clock::now();
  for (const auto& [name, lsn] : client_.list_consumers().value_or(std::vector<Consumer>())) {
    if (!name.starts_with(kConsumerPrefix) || name == options_.consumer) continue;
    auto& advance = consumer_advances_.try_emplace(name, lsn, now).first->second;
    if (lsn != advance.first || lsn >= checkpoint_lsn_) {
      advance = {lsn, now};
    } else if (now - advance.second > eviction_timeout && client_.is_checkpoint_requested() &&
               client_.remove_consumer(name)) {
      fmt::print(stderr, "removed consumer={}, which stalled at lsn={}\n", name, lsn);
    }
  }
}

}  // namespace rwal::wallet
