#include "replica/service/reader_service.h"

#include <boost/container_hash/hash.hpp>

namespace rwal {
namespace {

// Work is counted in bytes that take as long to copy. A round ends with the message that exhausts its budget.
constexpr uint64_t kRoundWorkBytes = 2 * kTransferBytes;
constexpr uint64_t kMessageWorkBytes = 16 * kKiB;
constexpr uint64_t kLookupWorkBytes = 2 * kKiB;  ///< For a batch, or for a reader that gets no message.
/// The network does not say which connection has space again, so each round checks this many.
constexpr size_t kOutputChecksPerRound = 16;

/// The replaying readers divide this among their reads.
constexpr uint64_t kTotalReadBytes = kMaxStartedReads * kMaxIoBytes;
/// Bounds the sum of one message for each reader, by which they can exceed the network's output space.
constexpr uint64_t kTotalMessageBytes = 64 * kMiB;
/// A reader leaves a node that sends it no batch for 1.5 s.
constexpr Duration kMaxTurnWait = std::chrono::seconds(1);

/// A client of release 0.2, which sends no `min_run_lsn`, ends a range of times within the first run.
Result<void> check_single_run(const TimeRuns& time_runs, const TimeRun& selected, Duration unix_time) {
  for (const TimeRun& run : time_runs.runs) {
    if (run.first_batch_index > selected.first_batch_index && run.first_unix_time < unix_time) {
      return make_error(ErrorCode::kNotFound, "a search of both {} and {} needs a client of release 0.3",
                        format_time_run(selected), format_time_run(run));
    }
  }
  return {};
}

}  // namespace

Result<void> ReaderService::handle_subscribe(ConnectionId connection, const Subscribe& subscribe) {
  handle_disconnect(connection);
  RWAL_RETURN_IF_ERROR(check_not_removed());
  const LogState& state = log_.get_state();
  RWAL_RETURN_IF_ERROR(state.lineage.check_position(options_.log_id, subscribe.position_log_id,
                                                    std::max(subscribe.from_lsn, Lsn{1}) - 1));
  const Lsn first_lsn = state.trimmed.lsn + 1;
  const bool has_archived_prefix = state.has_archived_prefix();
  const Lsn from_lsn = subscribe.from_lsn == Lsn{} && !has_archived_prefix ? first_lsn : subscribe.from_lsn;
  if (from_lsn < first_lsn && !has_archived_prefix) {
    return make_error(ErrorCode::kTrimmed, "lsn={} is trimmed: first_lsn={}", from_lsn, first_lsn);
  }
  Subscription subscription{{}, connection, BatchCursor(log_, loader_, from_lsn), subscribe.credit_bytes};
  const auto path = get_process_path(clients_.get_connections().at(connection).hello);
  subscription.process_hash = boost::hash_range(path.begin(), path.end());
  if (subscribe.to_lsn) subscription.to_lsn = *subscribe.to_lsn;
  subscription.from_lsn = from_lsn;
  subscription.omits_idle_keepalives = subscribe.omits_idle_keepalives;
  if (subscribe.from_unix_time) {
    RWAL_ASSIGN_OR_RETURN(const TimeRun run,
                          state.time_runs.select_run(*subscribe.from_unix_time, subscribe.min_run_lsn));
    if (subscribe.min_run_lsn == Lsn{})
      RWAL_RETURN_IF_ERROR(check_single_run(state.time_runs, run, *subscribe.from_unix_time));
    subscription.search_end_lsn = log_.get_committed_end().lsn;
    subscription.search.emplace(log_, loader_, run, *subscribe.from_unix_time);
  }
  RWAL_RETURN_IF_ERROR(admit_reader(connection));
  if (!subscription.search) network_.send(connection, SubscriptionStarted{subscribe.from_lsn, from_lsn});
  mark_ready(subscriptions_.emplace(connection, std::move(subscription)).first->second);
  return {};
}

Result<void> ReaderService::admit_reader(ConnectionId connection) {
  const ClientHello& client = clients_.get_connections().at(connection).hello;
  if (limit_.is_full()) {
    Error reason = format_error(ErrorCode::kOverloaded,
                                "node={} serves max_reader_count={}, and this client has its share",
                                options_.node, kMaxReaderCount);
    const std::optional<ConnectionId> evicted = limit_.find_eviction_candidate(client);
    if (!evicted) return make_error(std::move(reason));
    end_subscription(*evicted, reason);
  }
  limit_.add_connection(connection, client);
  return {};
}

void ReaderService::end_subscription(ConnectionId connection, const Error& reason) {
  network_.send(connection, SubscriptionEnded{reason});
  handle_disconnect(connection);
}

void ReaderService::handle_disconnect(ConnectionId connection) {
  if (const auto entry = subscriptions_.extract(connection)) {
    read_waiters_.erase(entry.mapped().awaited_read);
    set_idle(entry.mapped(), false);
    if (entry.mapped().is_replaying) --replaying_count_;
  }
  limit_.remove_connection(connection);
}

void ReaderService::handle_credit(ConnectionId connection, const GrantReadCredit& grant) {
  if (const auto entry = subscriptions_.find(connection); entry != subscriptions_.end()) {
    entry->second.credit_bytes += grant.credit_bytes;
    mark_ready(entry->second);
  }
}

void ReaderService::handle_read_completion(const BatchLoader::PendingRead& read) {
  if (const auto waiter = read_waiters_.find(read); waiter != read_waiters_.end())
    mark_ready(*waiter->second);
}

void ReaderService::handle_tick() {
  ready_.splice(ready_.end(), commit_waiters_);
  ready_.splice(ready_.end(), output_waiters_);
  ReaderTurns::LaggingReaders lagging_readers;
  for (auto& [connection, subscription] : subscriptions_) {
    mark_ready(subscription);
    // The channels of a process share their sockets anyway.
    if (subscription.is_lagging && subscription.can_receive() && !options_.shares_connections)
      lagging_readers[subscription.process_hash].push_back(
          {connection, subscription.sent_bytes, &subscription.lost_count});
  }
  turns_.handle_tick(now_, lagging_readers);
}

void ReaderService::mark_ready(Subscription& subscription) {
  if (!subscription.is_linked()) ready_.push_back(subscription);
}

void ReaderService::send_batches(bool is_synchronized) {
  if (const Lsn commit_lsn = log_.get_committed_end().lsn;
      std::exchange(commit_lsn_, commit_lsn) != commit_lsn) {
    ready_.splice(ready_.end(), commit_waiters_);
    idle_count_ = 0;
  }
  Queue blocked;
  for (size_t count = 0; count < kOutputChecksPerRound && !output_waiters_.empty(); ++count) {
    Queue& queue = network_.has_output_space(output_waiters_.front().connection) ? ready_ : blocked;
    queue.splice(queue.end(), output_waiters_, output_waiters_.begin());
  }
  output_waiters_.splice(output_waiters_.end(), blocked);

  for (uint64_t work_bytes = 0; work_bytes < kRoundWorkBytes && !ready_.empty();) {
    Subscription& subscription = ready_.front();
    ready_.pop_front();
    const Result<uint64_t> result = serve_subscription(subscription, is_synchronized);
    work_bytes += result.value_or(kMessageWorkBytes);
    if (!result) end_subscription(subscription.connection, result.error());
  }
}

void ReaderService::preload_state(Preloader& preloader) const {
  Preloader::load_prefix(*this, subscriptions_);
  preloader.defer_step([this](Preloader& next) {
    if (commit_waiters_.empty() || commit_lsn_ == log_.get_end().lsn) return;
    const Subscription& subscription = commit_waiters_.front();
    Preloader::load_objects(subscription, log_.get_state().nodes);
    next.defer_step([this, &subscription](Preloader& third) {
      network_.preload_connection(third, subscription.connection);
      clients_.preload_connection(third, subscription.connection);
    });
  });
}

void ReaderService::set_idle(Subscription& subscription, bool is_idle) {
  if (std::exchange(subscription.idle_lsn, std::nullopt) == commit_lsn_) --idle_count_;
  if (!is_idle || !subscription.omits_idle_keepalives) return;
  subscription.idle_lsn = commit_lsn_;
  ++idle_count_;
}

Result<void> ReaderService::check_not_removed() const {
  if (!log_.get_state().is_node_removed(options_.node)) return {};
  return make_error(ErrorCode::kUnavailable, "node={} was removed, and no longer follows the log",
                    options_.node);
}

Result<void> ReaderService::advance_search(ConnectionId connection, Subscription& subscription) {
  RWAL_ASSIGN_OR_RETURN(const std::optional<Lsn> lsn, subscription.search->advance());
  if (!lsn) return {};
  subscription.search.reset();
  subscription.cursor = BatchCursor(log_, loader_, *lsn);
  subscription.from_lsn = *lsn;
  subscription.keepalive_time = now_;
  network_.send(connection,
                SubscriptionStarted{.from_lsn = *lsn, .is_open_ended = *lsn > subscription.search_end_lsn});
  return {};
}

SendPriority ReaderService::select_priority() const {
  return options_.shares_connections || membership_.is_member() ? SendPriority::kBackground
                                                                : SendPriority::kCommitPath;
}

Result<uint64_t> ReaderService::serve_subscription(Subscription& subscription, bool is_synchronized) {
  const ConnectionId connection = subscription.connection;
  if (subscription.awaited_read) read_waiters_.erase(std::exchange(subscription.awaited_read, nullptr));
  RWAL_RETURN_IF_ERROR(check_not_removed());
  if (!network_.has_output_space(connection)) {
    output_waiters_.push_back(subscription);
    return kLookupWorkBytes;
  }
  if (subscription.search) RWAL_RETURN_IF_ERROR(advance_search(connection, subscription));
  std::vector<Batch> batches;
  if (subscription.search) {
    wait_for_batches(subscription);
  } else if (const uint64_t max_bytes = get_max_message_bytes(subscription); max_bytes > 0) {
    RWAL_ASSIGN_OR_RETURN(batches, take_batches(subscription, max_bytes));
    if (batches.empty()) {
      wait_for_batches(subscription);
    } else {
      subscription.sent_lsn = batches.back().get_end().lsn;
      subscription.is_lagging = subscription.sent_lsn < commit_lsn_;
      subscription.batch_time = now_;
      // One batch always remains: it shows a reader without `from_lsn` where the log starts.
      while (batches.size() > 1 && batches.back().get_header().first_lsn > subscription.to_lsn)
        batches.pop_back();
      if (subscription.sent_lsn == commit_lsn_ && !subscription.is_replaying) {
        wait_for_batches(subscription);
      } else {
        mark_ready(subscription);
      }
    }
  }
  assign_pending_read(subscription);
  const bool knows_tail = is_synchronized && subscription.idle_lsn == commit_lsn_;
  if (batches.empty() && (knows_tail || now_ < subscription.keepalive_time)) return kLookupWorkBytes;
  const Lsn awaited_lsn = std::max(subscription.from_lsn, subscription.sent_lsn + 1);
  set_idle(subscription, is_synchronized && !subscription.search && commit_lsn_ < awaited_lsn);
  uint64_t byte_count = 0;
  for (const Batch& batch : batches) byte_count += batch.size();
  const uint64_t work_bytes = kMessageWorkBytes + batches.size() * kLookupWorkBytes + byte_count;
  subscription.sent_bytes += byte_count;
  clients_.find_connection(connection)->read_rate.add_amount(now_, byte_count);
  subscription.keepalive_time = now_ + kReadKeepaliveInterval;
  network_.send_with_priority(connection, ReadBatches{commit_lsn_, is_synchronized, std::move(batches)},
                              select_priority());
  return work_bytes;
}

uint64_t ReaderService::get_max_message_bytes(const Subscription& subscription) const {
  if (!subscription.can_receive()) return 0;
  if (!subscription.is_lagging || turns_.may_send(subscription.process_hash, subscription.connection))
    return std::min(kTransferBytes, kTotalMessageBytes / subscriptions_.size());
  // The smallest message has one batch.
  return now_ - subscription.batch_time >= kMaxTurnWait ? 1 : 0;
}

Result<std::vector<Batch>> ReaderService::take_batches(Subscription& subscription, uint64_t max_bytes) {
  BatchCursor& cursor = subscription.cursor;
  if (subscription.is_replaying) --replaying_count_;
  const uint64_t read_bytes =
      std::clamp(kTotalReadBytes / (replaying_count_ + 1), kTotalMessageBytes / kMaxReaderCount, kMaxIoBytes);
  cursor.set_read_bytes(read_bytes);
  cursor.set_process_hash(subscription.process_hash);
  auto batches =
      cursor.take_transfer(log_.get_committed_end(), max_bytes, kRoundWorkBytes / kLookupWorkBytes);
  // More readers keep the disk busy without it.
  if (read_bytes == kMaxIoBytes) cursor.read_ahead(log_.get_committed_end());
  subscription.is_replaying =
      cursor.is_reading() || (subscription.is_replaying && batches && !batches->empty());
  if (subscription.is_replaying) ++replaying_count_;
  return batches;
}

void ReaderService::assign_pending_read(const Subscription& subscription) {
  const auto& read =
      subscription.search ? subscription.search->get_pending_read() : subscription.cursor.get_pending_read();
  if (read) loader_.assign_read(read, subscription.process_hash);
}

void ReaderService::wait_for_batches(Subscription& subscription) {
  subscription.awaited_read =
      subscription.search ? subscription.search->get_pending_read() : subscription.cursor.get_pending_read();
  if (subscription.awaited_read) {
    read_waiters_[subscription.awaited_read] = &subscription;
  } else {
    commit_waiters_.push_back(subscription);
  }
}

}  // namespace rwal
