// The members of `SocketSet` that select the sockets that a round reads.

#include <algorithm>

#include "net/socket_set.h"

namespace rwal {
namespace {

/// Each ready socket gets one read, and further ones up to the round's budget. After a delay, the backlog
/// thus moves through the nodes as a pipeline, and acknowledgments pass between its parts. The budget grows
/// while the backlog persists, because larger rounds cost less for each byte.
constexpr size_t kMinRoundBytes = 64 * kKiB;
constexpr size_t kMaxRoundBytes = 512 * kKiB;
/// Further outgoing TLS handshakes wait for the next round, so that they delay no timeout and no heartbeat.
constexpr Duration kMaxRoundHandshakeTime = std::chrono::milliseconds(1);
/// The writers' sockets may wait a millisecond for their turn.
constexpr size_t kMinTurnBytes = 256 * kKiB;
/// A backlog may take about as long as the loop's other work since its last turn, up to this size.
constexpr size_t kMaxTurnBytes = 2 * kMiB;
constexpr double kTurnBytesPerSecond = 500e6;

bool is_list_full(std::span<const EventLoop::ReadyDescriptor> ready) {
  return ready.size() + 1 >= EventLoop::kMaxReadyCount;
}

/// Returns nothing for a socket that is read in every round.
std::optional<InputClass> classify_input(const Socket& socket) {
  const bool is_outgoing = socket.connection.get_kind() == ConnectionKind::kOutgoing;
  if (socket.purpose == ConnectionPurpose::kStream)
    return is_outgoing ? InputClass::kAcknowledgments : InputClass::kBatches;
  if (socket.purpose == ConnectionPurpose::kCommits && !is_outgoing) return InputClass::kCommits;
  return std::nullopt;
}

/// The highest score is closed first: stalled frames by their silence, then large frames by their lack of
/// progress. If a new frame displaced an advanced one, its sender's retry would displace the next.
int64_t score_partial_frame(const Socket& socket) {
  constexpr Duration kStallTimeout = std::chrono::seconds(1);
  constexpr double kMinBytesPerSecond = 16 * kKiB;
  constexpr size_t kMaxSmallFrameBytes = 256 * kKiB;
  if (socket.counted_partial_frame_bytes == 0) return 0;
  const FrameReader& reader = socket.connection.get_frame_reader();
  const TimePoint now = TimePoint::clock::now();
  const Duration idle_time = now - std::max(socket.gauge->read_time.load(), reader.get_start_time());
  const auto received_bytes = static_cast<int64_t>(reader.get_received_bytes());
  const auto max_bytes = static_cast<int64_t>(kMaxClientFrameBytes);
  if (idle_time >= kStallTimeout ||
      static_cast<double>(received_bytes) <
          kMinBytesPerSecond * to_seconds(now - reader.get_start_time() - kStallTimeout))
    return 2 * max_bytes + idle_time.count();
  return (socket.counted_partial_frame_bytes > kMaxSmallFrameBytes ? 2 : 1) * max_bytes - received_bytes;
}

}  // namespace

InputClasses SocketSet::list_ready_classes(std::span<const EventLoop::ReadyDescriptor> ready) const {
  InputClasses classes;
  for (const EventLoop::ReadyDescriptor& entry : ready) {
    const Socket* socket = entry.is_readable ? find_socket(entry.key) : nullptr;
    if (const auto input_class = socket != nullptr ? classify_input(*socket) : std::nullopt)
      classes.add_class(*input_class);
  }
  return classes;
}

void SocketSet::update_round_budget(bool has_backlog) {
  const size_t grown_bytes = has_backlog ? round_budget_bytes_ * 5 / 4 : 0;
  round_budget_bytes_ = std::clamp(grown_bytes, kMinRoundBytes, kMaxRoundBytes);
}

void SocketSet::read_sockets(std::span<const EventLoop::ReadyDescriptor> ready, bool has_completion) {
  if (!defers_payload_) update_round_budget(round_input_bytes_ >= round_budget_bytes_ || is_list_full(ready));
  defers_payload_ = !defers_payload_ && !is_list_full(ready) &&
                    (has_completion || list_ready_classes(ready).contains(InputClass::kAcknowledgments));
  read_class(ready, defers_payload_ ? std::optional(InputClass::kAcknowledgments) : std::nullopt,
             round_budget_bytes_);
}

bool SocketSet::read_turn(std::span<const EventLoop::ReadyDescriptor> ready, InputClass input_class) {
  const InputClasses ready_classes = list_ready_classes(ready);
  for (size_t index = 0; index < kInputClassCount; ++index) {
    if (!ready_classes.contains(static_cast<InputClass>(index))) backlog_times_[index].reset();
  }
  std::optional<TimePoint>& backlog_time = backlog_times_.at(static_cast<size_t>(input_class));
  const Duration wait_time = backlog_time ? TimePoint::clock::now() - *backlog_time : Duration{};
  const size_t backlog_bytes =
      std::min(static_cast<size_t>(to_seconds(wait_time) * kTurnBytesPerSecond), kMaxTurnBytes);
  read_class(ready, input_class, std::max({round_budget_bytes_, kMinTurnBytes, backlog_bytes}));
  const bool has_backlog = !backlogged_ids_.empty() || is_list_full(ready);
  backlog_time = has_backlog ? std::optional(TimePoint::clock::now()) : std::nullopt;
  if (has_backlog || std::ranges::count(backlog_times_, std::optional<TimePoint>()) == kInputClassCount)
    update_round_budget(has_backlog);
  return !has_backlog;
}

void SocketSet::read_class(std::span<const EventLoop::ReadyDescriptor> ready,
                           std::optional<InputClass> selected_class, size_t budget_bytes) {
  // After a full list, epoll reports other sockets first, so the same ones could be skipped each time.
  if (is_list_full(ready)) selected_class.reset();
  has_backlog_ |= is_list_full(ready);
  now_ = TimePoint::clock::now();
  round_input_bytes_ = 0;
  backlogged_ids_.clear();
  TimePoint handshake_deadline = TimePoint::max();
  for (const auto& [id, is_readable, is_writable] : ready) {
    Socket* socket = find_socket(id);
    if (socket == nullptr) continue;
    if (socket->dialer) {
      finish_connect_attempt(*socket);
      continue;
    }
    if (is_writable) {
      socket->is_output_blocked = false;
      loop_.watch_writability(socket->descriptor, id, false);
      schedule_write(*socket);
    }
    if (!is_readable) continue;
    if (selected_class && classify_input(*socket).value_or(*selected_class) != *selected_class) continue;
    if (delegate_handshake_step(*socket)) continue;
    if (!socket->connection.has_finished_handshake()) {
      const TimePoint time = TimePoint::clock::now();
      if (time > handshake_deadline) continue;
      handshake_deadline = std::min(handshake_deadline, time + kMaxRoundHandshakeTime);
    }
    round_input_bytes_ += read_socket(*socket, /*max_bytes=*/0);
  }
  read_backlog(budget_bytes);
  input_bytes_.fetch_add(round_input_bytes_, std::memory_order_relaxed);
  // Heartbeats and acknowledgments must not wait for their turn among thousands of ready clients.
  if (is_list_full(ready)) read_peer_sockets();
  run_timers();
  enforce_limit(partial_frame_bytes_, limits_.max_partial_frame_bytes, "partial_frame_bytes",
                score_partial_frame);
}

void SocketSet::read_backlog(size_t budget_bytes) {
  for (; !backlogged_ids_.empty() && round_input_bytes_ < budget_bytes; backlogged_ids_.pop_front()) {
    if (Socket* socket = find_socket(backlogged_ids_.front()))
      round_input_bytes_ += read_socket(*socket, /*max_bytes=*/0);
  }
  has_backlog_ |= !backlogged_ids_.empty();
}

InputBacklog SocketSet::get_input_backlog() const {
  if (round_budget_bytes_ == kMaxRoundBytes) return InputBacklog::kPersistent;
  return round_budget_bytes_ > kMinRoundBytes ? InputBacklog::kRecent : InputBacklog::kNone;
}

void SocketSet::read_peer_sockets() {
  for (auto id = peer_ids_.begin(); id != peer_ids_.end();) {
    if (Socket& socket = *find_socket(*id++); !socket.dialer && !socket.is_offloaded)
      read_socket(socket, kMaxRoundBytes);
  }
}

}  // namespace rwal
