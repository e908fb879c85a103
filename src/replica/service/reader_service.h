#pragma once

#include <boost/intrusive/list.hpp>
#include <map>
#include <unordered_map>

#include "replica/log/time_search.h"
#include "replica/service/client_table.h"
#include "replica/service/reader_turns.h"

namespace rwal {

inline constexpr size_t kMaxReaderCount = 1024;

/// Streams the committed log to readers. A reader costs one cursor, and never holds the log. Readers that can
/// make progress get one message each in round-robin order, within a work budget for each round.
class ReaderService {
 public:
  ReaderService(const ReplicaOptions& options, const TimePoint& now, const Membership& membership,
                Network& network, const LocalLog& log, BatchLoader& loader, ClientTable& clients)
      : options_(options),
        now_(now),
        membership_(membership),
        network_(network),
        log_(log),
        loader_(loader),
        clients_(clients) {}

  Result<void> handle_subscribe(ConnectionId connection, const Subscribe& subscribe);
  void handle_credit(ConnectionId connection, const GrantReadCredit& grant);
  void handle_disconnect(ConnectionId connection);
  void handle_read_completion(const BatchLoader::PendingRead& read);
  /// Makes every reader ready, for its keepalive.
  void handle_tick();

  /// Runs one round.
  void send_batches(bool is_synchronized);

  void preload_state(Preloader& preloader) const;

  /// Returns true if the last round has left work for the next.
  [[nodiscard]] bool has_ready_reader() const { return !ready_.empty(); }
  /// Returns false if `handle_tick` would send nothing, because every reader knows that it is at the tail.
  [[nodiscard]] bool has_due_keepalives(bool is_synchronized) const {
    return subscriptions_.size() > (is_synchronized ? idle_count_ : 0);
  }
  [[nodiscard]] bool has_subscription(ConnectionId connection) const {
    return subscriptions_.contains(connection);
  }
  [[nodiscard]] uint64_t get_reader_count() const { return subscriptions_.size(); }

 private:
  /// Is in at most one queue, and in none while it waits for credit, for a read or for its turn.
  struct Subscription
      : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    ConnectionId connection = 0;
    BatchCursor cursor;
    uint64_t credit_bytes = 0;
    uint64_t sent_bytes = 0;
    TimePoint keepalive_time;
    std::optional<TimeSearch> search;  ///< Replaces `cursor` when it ends.
    Lsn search_end_lsn;                ///< The commit_lsn at the start of `search`.
    BatchLoader::PendingRead awaited_read;
    bool is_replaying = false;  ///< From a read of the store or the archive until the tail.
    bool is_lagging = false;    ///< Its last batches did not reach the tail.
    TimePoint batch_time;       ///< When its last batches were sent.
    uint32_t lost_count = 0;    ///< For `ReaderTurns`.
    Lsn to_lsn{UINT64_MAX};
    size_t process_hash = 0;
    Lsn sent_lsn;  ///< Of the last commit that `cursor` has returned.
    Lsn from_lsn;
    bool omits_idle_keepalives = false;
    /// With `omits_idle_keepalives`: the last message has shown the reader that this lsn is the tail.
    std::optional<Lsn> idle_lsn;

    [[nodiscard]] bool can_receive() const { return sent_bytes < credit_bytes && sent_lsn < to_lsn; }
  };
  using Queue = boost::intrusive::list<Subscription, boost::intrusive::constant_time_size<false>>;

  void set_idle(Subscription& subscription, bool is_idle);
  [[nodiscard]] Result<void> check_not_removed() const;
  Result<void> advance_search(ConnectionId connection, Subscription& subscription);
  [[nodiscard]] SendPriority select_priority() const;
  /// At the limit, ends a subscription of the client that has the most. Fails with kOverloaded.
  Result<void> admit_reader(ConnectionId connection);
  void end_subscription(ConnectionId connection, const Error& reason);
  void mark_ready(Subscription& subscription);
  /// Sends at most one message. Returns the work, in bytes.
  Result<uint64_t> serve_subscription(Subscription& subscription, bool is_synchronized);
  Result<std::vector<Batch>> take_batches(Subscription& subscription, uint64_t max_bytes);
  /// Returns 0 if the reader must wait for credit or for its turn.
  [[nodiscard]] uint64_t get_max_message_bytes(const Subscription& subscription) const;
  void assign_pending_read(const Subscription& subscription);
  /// Waits for the subscription's pending read or, if it has none, for the next commit.
  void wait_for_batches(Subscription& subscription);

  const ReplicaOptions& options_;
  const TimePoint& now_;
  const Membership& membership_;
  Network& network_;
  const LocalLog& log_;
  BatchLoader& loader_;
  ClientTable& clients_;
  Queue ready_;
  Queue commit_waiters_;
  Queue output_waiters_;
  size_t replaying_count_ = 0;
  size_t idle_count_ = 0;  ///< Of the subscriptions whose `idle_lsn` is `commit_lsn_`.
  Lsn commit_lsn_;         ///< At the last round.
  std::map<ConnectionId, Subscription> subscriptions_;
  std::unordered_map<BatchLoader::PendingRead, Subscription*> read_waiters_;
  SharedLimit limit_{kMaxReaderCount, /*min_share=*/1};
  ReaderTurns turns_{network_};
};

}  // namespace rwal
