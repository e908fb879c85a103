#include "client/core/reader_session.h"

namespace rwal {
namespace {

constexpr RetryPolicy kReaderPolicy{.max_backoff = std::chrono::milliseconds(100),
                                    .receive_timeout = 3 * kReadKeepaliveInterval,
                                    .purpose = ConnectionPurpose::kReads};
/// A reader avoids a node for this long after it has left it, which prevents flapping.
constexpr Duration kFailurePenalty = std::chrono::seconds(5);
/// Above the resolution of `Network::get_idle_time`.
constexpr Duration kMinTransferDuration = std::chrono::milliseconds(20);
constexpr int64_t kMinGrantBytes = ReaderSession::kCreditBytes / 8;

}  // namespace

ReaderSession::ReaderSession(ClientCore& core, const ReaderOptions& options)
    : Session(core, kReaderPolicy),
      required_node_(options.node),
      min_run_lsn_(std::max(options.min_run_lsn, Lsn{1})),
      to_lsn_(options.to_lsn),
      next_lsn_(options.from_lsn.value_or(Lsn{})),
      position_log_id_(get_branch().select_log_id(options.log_id, options.from_lsn.value_or(Lsn{1}) - 1)) {
  if (options.from_time) from_unix_time_ = options.from_time->time_since_epoch();
}

Result<std::vector<Batch>> ReaderSession::take_batches() {
  if (batches_.empty() && error_) return make_error(*error_);
  if (std::exchange(buffered_bytes_, 0) > 0) schedule_advance();
  return std::exchange(batches_, {});
}

Error ReaderSession::get_unavailable_error() const {
  const std::optional<Error>& failure = get_last_failure();
  Error error = get_watcher().make_unavailable_error(
      fmt::format("no node served lsn={} within the timeout{}", next_lsn_,
                  failure ? "; last failure: " + failure->message : ""));
  if (is_rejected_as_overloaded()) error.code = ErrorCode::kOverloaded;
  return error;
}

bool ReaderSession::is_receiving_message() const {
  if (!message_time_ || get_time() - *message_time_ < kMinTransferDuration) return false;
  const Duration idle_time = get_idle_time();
  const Duration transfer_duration = get_time() - *message_time_ - idle_time;
  // The timeout grows with the work that a new connection would repeat.
  return transfer_duration >= kMinTransferDuration &&
         idle_time < kReaderPolicy.receive_timeout + transfer_duration;
}

void ReaderSession::handle_message(Message& message) {
  message_time_ = get_time();
  if (auto* batches = std::get_if<ReadBatches>(&message)) {
    handle_batches(*batches);
  } else if (const auto* started = std::get_if<SubscriptionStarted>(&message)) {
    handle_started(*started);
  } else if (const auto* ended = std::get_if<SubscriptionEnded>(&message)) {
    if (ended->reason.code == ErrorCode::kNotFound && from_unix_time_) error_ = ended->reason;
    fail_connection(ended->reason);
  } else {
    fail_on_unexpected_message(message);
  }
}

void ReaderSession::handle_connection_failure(const Error& cause) {
  is_at_tail_ = false;
  failure_times_[get_peer().node] = get_time();
  // The trimmed commits may all be before `from_unix_time_`, which a new search decides.
  if (cause.code == ErrorCode::kTrimmed && from_unix_time_ &&
      std::exchange(trimmed_lsn_, next_lsn_) != next_lsn_)
    return;
  if (is_permanent_error(cause)) error_ = cause;
}

TimePoint ReaderSession::advance() {
  if (error_) return kNoDeadline;
  // A transfer that fills the link also delays the topology's probes, so the node may appear to have failed.
  if (is_receiving_message()) return get_time() + kReadKeepaliveInterval;
  fail_on_receive_timeout();
  if (!is_in_backoff()) subscribe_to_best_node();
  const int64_t grant_bytes = static_cast<int64_t>(kCreditBytes - buffered_bytes_) - credit_bytes_;
  if (grant_bytes >= kMinGrantBytes) {
    send(GrantReadCredit{static_cast<uint64_t>(grant_bytes)});
    credit_bytes_ += grant_bytes;
  }
  set_message_expected(true);
  return get_connection_deadline();
}

void ReaderSession::handle_started(const SubscriptionStarted& started) {
  if (!start_lsn_ || from_unix_time_) start_lsn_ = next_lsn_ = started.from_lsn;
  first_retained_lsn_ = started.first_lsn;
  position_log_id_ = get_branch().get_log_id();
}

void ReaderSession::handle_batches(ReadBatches& message) {
  for (Batch& batch : message.batches) {
    const BatchHeader header = batch.get_header();
    if (to_lsn_ && next_lsn_ > *to_lsn_) break;  // Nodes of release 0.2 ignore `to_lsn`.
    if (next_lsn_ == Lsn{}) next_lsn_ = header.first_lsn;
    const Lsn end_lsn = header.first_lsn + header.commit_count;
    // Only the first batch can start before `next_lsn_`, because all nodes have the same batches.
    if (header.first_lsn > next_lsn_ ||
        (has_received_batch_ && header.first_lsn < next_lsn_ && end_lsn > next_lsn_)) {
      return fail_connection(format_error(ErrorCode::kProtocolViolation,
                                          "batch has first_lsn={}, expected next_lsn={}", header.first_lsn,
                                          next_lsn_));
    }
    credit_bytes_ -= header.size;
    if (end_lsn <= next_lsn_) continue;
    next_lsn_ = end_lsn;
    if (Duration(header.unix_time_ns) < from_unix_time_) continue;
    from_unix_time_.reset();
    has_received_batch_ = true;
    buffered_bytes_ += header.size;
    batches_.push_back(std::move(batch));
    reset_backoff();
  }
  const Lsn awaited_lsn = next_lsn_ != Lsn{} ? next_lsn_ : std::max(first_retained_lsn_, Lsn{1});
  is_at_tail_ =
      (message.is_synchronized && message.commit_lsn < awaited_lsn) || (to_lsn_ && *to_lsn_ < awaited_lsn);
}

ReaderSession::NodeRank ReaderSession::get_rank(const Topology& report) const {
  const auto failure = failure_times_.find(report.node);
  const bool has_failed = failure != failure_times_.end() && get_time() < failure->second + kFailurePenalty;
  const int role_cost =
      static_cast<int>(report.role != Role::kSpare) + static_cast<int>(report.role == Role::kPrimary);
  return {!report.is_synchronized, has_failed ? failure->second : TimePoint::min(), role_cost};
}

void ReaderSession::subscribe_to_best_node() {
  const TopologyWatcher::Reports::value_type* best = nullptr;
  // The second element keeps the current node among equals.
  std::pair<NodeRank, bool> best_rank;
  bool is_peer_synchronized = false;
  for (const auto& entry : get_watcher().get_reports()) {
    const Result<Topology>& report = entry.second;
    if (!report || report->role == Role::kStarting || report->role == Role::kStopped) continue;
    if (!required_node_.empty() && report->node != required_node_) continue;
    is_peer_synchronized |= report->node == get_peer().node && report->is_synchronized;
    const std::pair rank(get_rank(*report), !is_connected() || report->node != get_peer().node);
    if (best == nullptr || rank < best_rank) std::tie(best, best_rank) = std::pair(&entry, rank);
  }
  if (best == nullptr || !best_rank.second) return;

  // A standby that is left only for a spare must still rank before the primary.
  if (is_connected() && !is_peer_synchronized) failure_times_[get_peer().node] = get_time();
  is_at_tail_ = false;
  message_time_.reset();
  connect({best->second->node, best->first});
  const uint64_t credit_bytes = kCreditBytes - std::min(buffered_bytes_, kCreditBytes);
  send(Subscribe{get_watcher().get_topology().log_id, from_unix_time_ ? Lsn{} : next_lsn_, credit_bytes,
                 position_log_id_, from_unix_time_, min_run_lsn_, to_lsn_});
  credit_bytes_ = static_cast<int64_t>(credit_bytes);
}

}  // namespace rwal
