#include "client/core/reader_session.h"

#include "client/core/prefetch.h"

namespace rwal {
namespace {

constexpr RetryPolicy kReaderPolicy{.max_backoff = std::chrono::milliseconds(100),
                                    .receive_timeout = 3 * kReadKeepaliveInterval,
                                    .purpose = ConnectionPurpose::kReads,
                                    .relies_on_link = true};
/// A reader avoids a node for this long after it has left it, which prevents flapping.
constexpr Duration kFailurePenalty = std::chrono::seconds(5);
/// Doubles at each expiry until the reader reaches the tail, so that a read that is slow on all nodes ends.
constexpr Duration kMinDeliveryTimeout = std::chrono::milliseconds(1500);
/// A return to a stalled node costs another delivery timeout, so its penalty is this many of them.
constexpr int kStallPenaltyFactor = 40;
constexpr Duration kFirstAnswerProbeDelay = std::chrono::milliseconds(25);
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
      position_log_id_(get_branch().select_log_id(options.log_id, options.from_lsn.value_or(Lsn{1}) - 1)),
      delivery_timeout_(kMinDeliveryTimeout) {
  if (options.from_time) from_unix_time_ = options.from_time->time_since_epoch();
}

Result<std::vector<Batch>> ReaderSession::take_batches() {
  if (batches_.empty() && error_) return make_error(*error_);
  if (std::exchange(buffered_bytes_, 0) > 0) schedule_advance();
  return std::exchange(batches_, {});
}

std::optional<Lsn> ReaderSession::get_start_lsn() const {
  return is_start_open_ended_ && (!min_end_lsn_ || start_lsn_ <= min_end_lsn_) ? std::nullopt : start_lsn_;
}

void ReaderSession::set_min_end_lsn(Lsn lsn) {
  min_end_lsn_ = lsn;
  if (is_connected() && is_subscription_started_) fail_if_search_is_stale();
  schedule_advance();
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
  // The bytes on a shared socket may be those of other logs, so they count only while commits are due.
  if (find_link() != nullptr &&
      (is_at_tail_ || credit_bytes_ <= 0 || get_time() - *message_time_ >= delivery_timeout_))
    return false;
  const Duration idle_time = get_idle_time();
  const Duration transfer_duration = get_time() - *message_time_ - idle_time;
  // The timeout grows with the work that a new connection would repeat.
  return transfer_duration >= kMinTransferDuration &&
         idle_time < kReaderPolicy.receive_timeout + transfer_duration;
}

void ReaderSession::handle_message(Message& message) {
  prefetch_object(*this);
  if (is_range_complete()) return;
  message_time_ = get_time();
  first_answer_deadline_ = kNoDeadline;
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
  if (is_range_complete()) return;
  is_at_tail_ = false;
  penalize_peer(kFailurePenalty);
  // The trimmed commits may all be before `from_unix_time_`, which a new search decides.
  if (cause.code == ErrorCode::kTrimmed && from_unix_time_ &&
      std::exchange(trimmed_lsn_, next_lsn_) != next_lsn_)
    return;
  if (is_permanent_error(cause)) error_ = cause;
}

TimePoint ReaderSession::advance() {
  if (error_ || is_range_complete()) return kNoDeadline;
  // A transfer that fills the link also delays the topology's probes, so the node may appear to have failed.
  if (is_receiving_message()) {
    // Only commits take that long to arrive, so the node has some that the reader lacks.
    if (get_time() - *message_time_ >= kReaderPolicy.receive_timeout) is_at_tail_ = false;
    return get_time() + kReadKeepaliveInterval;
  }
  fail_on_receive_timeout();
  check_first_answer();
  // Without a penalty, the ranks of the nodes depend only on their reports.
  if (!is_in_backoff() && (take_topology_change() || !is_connected() || !failures_.empty()))
    subscribe_to_best_node();
  const int64_t grant_bytes = static_cast<int64_t>(kCreditBytes - buffered_bytes_) - credit_bytes_;
  if (grant_bytes >= kMinGrantBytes) {
    send(GrantReadCredit{static_cast<uint64_t>(grant_bytes)});
    credit_bytes_ += grant_bytes;
  }
  set_message_expected(!is_at_tail_ || find_link() == nullptr);
  return std::min(get_connection_deadline(), first_answer_deadline_);
}

void ReaderSession::handle_started(const SubscriptionStarted& started) {
  if (!start_lsn_ || from_unix_time_) start_lsn_ = next_lsn_ = started.from_lsn;
  first_retained_lsn_ = started.first_lsn;
  position_log_id_ = get_branch().get_log_id();
  is_subscription_started_ = true;
  is_start_open_ended_ = started.is_open_ended;
  delivery_time_ = get_time();
  if (check_range_retained(started.first_lsn)) fail_if_search_is_stale();
}

bool ReaderSession::check_range_retained(Lsn first_lsn) {
  if (next_lsn_ != Lsn{} || !to_lsn_ || has_passed_to_lsn() || first_lsn <= *to_lsn_) return true;
  fail_connection(format_error(ErrorCode::kTrimmed, "lsn={} is trimmed: first_lsn={}", *to_lsn_, first_lsn));
  return false;
}

void ReaderSession::fail_if_search_is_stale() {
  if (!is_start_open_ended_ || start_lsn_ > min_end_lsn_) return;
  fail_connection(format_error(ErrorCode::kUnavailable,
                               "node={} searched only through lsn={} of commit_lsn={}", get_peer().node,
                               next_lsn_ - 1, min_end_lsn_.value_or(Lsn{})));
}

void ReaderSession::check_delivery(Lsn commit_lsn) {
  const bool is_batch_due =
      credit_bytes_ > 0 && !has_passed_to_lsn() && commit_lsn >= next_lsn_ && !is_at_tail_;
  if (is_subscription_started_ && !is_batch_due) {
    delivery_time_ = get_time();
    if (is_at_tail_) delivery_timeout_ = kMinDeliveryTimeout;
  }
  if (get_time() - delivery_time_ < delivery_timeout_) return;
  penalize_peer(kStallPenaltyFactor * delivery_timeout_);
  failures_[get_peer().node].ends_at_synchronization = false;
  delivery_timeout_ *= 2;
}

void ReaderSession::check_first_answer() {
  if (get_time() < first_answer_deadline_) return;
  first_answer_deadline_ = kNoDeadline;
  if (!is_connected()) return;
  if (!std::exchange(is_peer_probed_, true)) {
    core_.get_watcher().suspect_node(get_peer());
    first_answer_deadline_ = get_time() + kReaderPolicy.receive_timeout;
  } else if (get_watcher().is_suspected(get_peer())) {
    penalize_peer(kFailurePenalty);
  }
}

void ReaderSession::penalize_peer(Duration penalty) {
  NodeFailure& failure = failures_[get_peer().node];
  failure = {get_time(), std::max(failure.penalty_end_time, get_time() + penalty),
             !was_peer_synchronized_ && !is_subscription_started_};
}

void ReaderSession::handle_batches(ReadBatches& message) {
  for (Batch& batch : message.batches) {
    const BatchHeader header = batch.get_header();
    if (has_passed_to_lsn()) break;  // Nodes of release 0.2 ignore `to_lsn`.
    if (!check_range_retained(header.first_lsn)) return;
    delivery_time_ = get_time();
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
    if (Duration(header.unix_time_ns) < from_unix_time_) {
      start_lsn_ = next_lsn_;
      continue;
    }
    is_start_open_ended_ = false;
    from_unix_time_.reset();
    has_received_batch_ = true;
    buffered_bytes_ += header.size;
    batches_.push_back(std::move(batch));
    reset_backoff();
  }
  const Lsn awaited_lsn = next_lsn_ != Lsn{} ? next_lsn_ : std::max(first_retained_lsn_, Lsn{1});
  is_at_tail_ = (message.is_synchronized && message.commit_lsn < awaited_lsn) || has_passed_to_lsn();
  // The application now expects every later commit, so another subscription must not start after a trim.
  if (is_at_tail_ && !has_passed_to_lsn()) next_lsn_ = awaited_lsn;
  check_delivery(message.commit_lsn);
}

ReaderSession::NodeRank ReaderSession::get_rank(const Topology& report) const {
  const auto failure = failures_.find(report.node);
  const bool has_failed = failure != failures_.end() && get_time() < failure->second.penalty_end_time &&
                          (!failure->second.ends_at_synchronization || !report.is_synchronized);
  const int role_cost =
      static_cast<int>(report.role != Role::kSpare) + static_cast<int>(report.role == Role::kPrimary);
  return {!report.is_synchronized, has_failed ? failure->second.time : TimePoint::min(), role_cost};
}

void ReaderSession::subscribe_to_best_node() {
  std::erase_if(failures_, [this](const auto& entry) { return get_time() >= entry.second.penalty_end_time; });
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
  if (is_connected() && !is_peer_synchronized) penalize_peer(kFailurePenalty);
  is_at_tail_ = false;
  message_time_.reset();
  was_peer_synchronized_ = best->second->is_synchronized;
  is_subscription_started_ = false;
  is_peer_probed_ = false;
  first_answer_deadline_ = get_time() + kFirstAnswerProbeDelay;
  delivery_time_ = get_time();
  connect({best->second->node, best->first});
  const uint64_t credit_bytes = kCreditBytes - std::min(buffered_bytes_, kCreditBytes);
  send(Subscribe{get_watcher().get_topology().log_id, from_unix_time_ ? Lsn{} : next_lsn_, credit_bytes,
                 position_log_id_, from_unix_time_, min_run_lsn_, to_lsn_, find_link() != nullptr});
  credit_bytes_ = static_cast<int64_t>(credit_bytes);
}

}  // namespace rwal
