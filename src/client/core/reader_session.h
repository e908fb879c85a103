#pragma once

#include <tuple>

#include "client/core/client_core.h"
#include "rwal/client.h"

namespace rwal {

/// Streams committed batches from the most suitable node, and continues on another one without a gap.
class ReaderSession final : public Session {
 public:
  /// Received batches that are not taken yet total at most this many bytes, plus one message.
  static constexpr uint64_t kCreditBytes = 8 * kMiB;

  ReaderSession(ClientCore& core, const ReaderOptions& options);

  /// Returns the received batches that hold commits, possibly none. Only the reader's first batch can start
  /// before the next lsn. An error is final, and follows all batches that were received before it.
  Result<std::vector<Batch>> take_batches();

  /// Returns true if `take_batches` would return a batch or an error.
  [[nodiscard]] bool has_result() const { return !batches_.empty() || error_; }
  /// Returns the size of the batches that `take_batches` would return.
  [[nodiscard]] uint64_t get_buffered_bytes() const { return buffered_bytes_; }
  /// Returns true if a node serves this reader and has no further commit, or the reader needs none.
  [[nodiscard]] bool is_at_tail() const { return is_at_tail_ || is_range_complete(); }
  /// Returns nothing until a node has accepted the reader, and lsn 0 if it starts at the first retained lsn.
  [[nodiscard]] std::optional<Lsn> get_start_lsn() const;
  /// Returns true if `from_time` is after all commits of the node. That node may lag, so `get_start_lsn` has
  /// no result before `set_min_end_lsn`.
  [[nodiscard]] bool needs_min_end_lsn() const { return is_start_open_ended_ && !min_end_lsn_; }
  /// The log is known to have commits through `lsn`.
  void set_min_end_lsn(Lsn lsn);
  /// Returns true if the session has received every commit through `to_lsn`.
  [[nodiscard]] bool has_passed_to_lsn() const { return to_lsn_ && *to_lsn_ < std::max(next_lsn_, Lsn{1}); }
  /// Returns true if a part of a message has arrived, and its transfer has not timed out.
  [[nodiscard]] bool is_receiving_message() const;
  /// Explains why the reader has no batches although it is not at the tail.
  [[nodiscard]] Error get_unavailable_error() const;

 private:
  /// Lower is better: not synchronized, the time of a recent failure, the role's cost to the commit path.
  using NodeRank = std::tuple<bool, TimePoint, int>;

  struct NodeFailure {
    TimePoint time;
    TimePoint penalty_end_time;
    bool ends_at_synchronization = false;  ///< The node only refused the reader before it was synchronized.
  };

  void handle_message(Message& message) override;
  void handle_connection_failure(const Error& cause) override;
  TimePoint advance() override;

  /// Returns true if no node can add to the reader's results, so that a failure is not an error.
  [[nodiscard]] bool is_range_complete() const { return has_passed_to_lsn() && get_start_lsn(); }
  void handle_started(const SubscriptionStarted& started);
  void handle_batches(ReadBatches& message);
  /// For a reader without a start: fails it, and returns false, if its whole range is below `first_lsn`.
  bool check_range_retained(Lsn first_lsn);
  void fail_if_search_is_stale();
  /// Penalizes a node that owes the reader a result, and has sent only keepalives for `delivery_timeout_`.
  void check_delivery(Lsn commit_lsn);
  /// Penalizes a node that answers neither `Subscribe` nor a probe. The receive timeout excludes a pending
  /// TLS handshake.
  void check_first_answer();
  void penalize_peer(Duration penalty);
  [[nodiscard]] NodeRank get_rank(const Topology& report) const;
  void subscribe_to_best_node();

  std::string required_node_;
  Lsn min_run_lsn_;
  std::optional<Lsn> to_lsn_;
  Lsn next_lsn_;                            ///< Without a start, zero until the first batch or the tail.
  LogId position_log_id_;                   ///< The branch of the commit before `next_lsn_`, or zero.
  std::optional<Duration> from_unix_time_;  ///< Until the first batch that is late enough.
  Lsn trimmed_lsn_;                         ///< The last `next_lsn_` that was trimmed before that batch.
  std::optional<Lsn> start_lsn_;
  bool is_start_open_ended_ = false;  ///< See `SubscriptionStarted::is_open_ended`.
  std::optional<Lsn> min_end_lsn_;
  Lsn first_retained_lsn_;  ///< On the current node, or zero if it is unknown.
  std::vector<Batch> batches_;
  uint64_t buffered_bytes_ = 0;
  int64_t credit_bytes_ = 0;  ///< Granted on this connection and not used. A node may overdraw it.
  std::optional<TimePoint> message_time_;  ///< Of the last message on this connection.
  bool was_peer_synchronized_ = false;     ///< At the last `Subscribe`.
  TimePoint first_answer_deadline_ = kNoDeadline;
  bool is_peer_probed_ = false;
  bool is_subscription_started_ = false;
  TimePoint delivery_time_;  ///< When the node last delivered a result, or owed none.
  Duration delivery_timeout_;
  bool has_received_batch_ = false;
  bool is_at_tail_ = false;
  std::optional<Error> error_;
  std::map<std::string, NodeFailure> failures_;
};

}  // namespace rwal
