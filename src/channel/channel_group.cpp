#include "channel/channel_group.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;

/// A larger frame on a control socket is payload, such as the batches of a repair.
constexpr uint64_t kMaxControlFrameBytes = 32 * kKiB;
/// A larger write costs no less for each byte.
constexpr uint64_t kMaxHeldBytes = 128 * kKiB;
/// What a closing channel may still send from its queue, such as the reason for a rejection.
constexpr uint64_t kMaxFinalBytes = 16 * kKiB;
/// About half of what one thread encrypts and sends. More sockets make a batch wait for the slowest thread.
constexpr double kBytesPerSecondPerBulkSocket = 500e6;
/// Networks assign a connection to a path by a hash, so two connections often share one.
constexpr size_t kWindowLimitedSocketCount = 4;
/// The sockets of a burst stay in use for the next one.
constexpr Duration kPeakRateLifetime = 1s;
constexpr Duration kRateInterval = 5ms;
/// A shorter turn would add system calls at both ends.
constexpr uint64_t kBulkTurnBytes = 32 * kKiB;
/// The most that heavy channels put ahead of a light one, in the kernel's buffers of both ends.
constexpr uint64_t kMaxUnconsumedHeavyBytes = 512 * kKiB;
/// Below the timeouts after which the owners of channels reconnect.
constexpr Duration kMaxResponsiveSilence = 50ms;
constexpr Duration kCacheDuration = 2ms;

uint64_t estimate_memory(const NetworkEvent& event) { return sizeof event + event.frame_bytes; }

}  // namespace

ChannelGroup::ChannelGroup(SocketNetwork& sockets, ConnectionId main_socket, SocketHello hello,
                           bool is_outgoing)
    : sockets_(sockets),
      hello_(std::move(hello)),
      is_outgoing_(is_outgoing),
      start_time_(sockets.get_time()),
      members_{{main_socket}} {}

Channel& ChannelGroup::add_channel(ConnectionId id, uint32_t number) {
  Channel& channel = *(channels_[number] = std::make_unique<Channel>());
  channel.id = id;
  channel.group = this;
  channel.number = number;
  channel.receive_time = sockets_.get_time();
  return channel;
}

void ChannelGroup::remove_channel(Channel& channel) {
  main_queue_.remove_channel(channel);
  bulk_queue_.remove_channel(channel);
  buffered_bytes_ -= channel.queued_bytes + channel.queue.size() * sizeof(QueuedFrame);
  if (channel.early_frames) {
    for (const auto& [sequence, event] : *channel.early_frames) buffered_bytes_ -= estimate_memory(event);
  }
  const uint32_t number = channel.number;
  channels_.erase(number);
}

Channel* ChannelGroup::find_channel(uint32_t number) const {
  const auto entry = channels_.find(number);
  return entry == channels_.end() ? nullptr : entry->second.get();
}

std::vector<ConnectionId> ChannelGroup::list_channel_ids() const {
  std::vector<ConnectionId> ids;
  ids.reserve(channels_.size());
  for (const auto& [number, channel] : channels_) ids.push_back(channel->id);
  std::ranges::sort(ids);
  return ids;
}

void ChannelGroup::send_message(Channel& channel, const Message& message, SendPriority priority) {
  const FrameKind kind = channel.needs_open_frame ? FrameKind::kOpen : FrameKind::kMessage;
  channel.needs_open_frame = false;
  encode_channel_frame({kind, channel.number, channel.send_sequence++}, &message, frame_);
  const uint64_t byte_count = frame_.get_size();
  const bool is_heavy = measure_frame(channel, channel.send_meter, byte_count);
  if (channel.queued_bytes == 0) {
    if (is_control_frame(byte_count)) return send_frame(get_main_socket(), frame_, priority);
    const FairQueue& queue = select_queue(channel, is_heavy);
    if (const ConnectionId socket = queue.empty() ? select_socket(queue) : 0) {
      send_frame(socket, frame_, priority);
      return count_heavy_bytes(queue, byte_count);
    }
  }
  channel.queue.push_back({std::exchange(frame_, {}), priority, is_heavy});
  channel.queued_bytes += byte_count;
  buffered_bytes_ += byte_count + sizeof(QueuedFrame);
  if (channel.queue.size() == 1) schedule_channel(channel);
}

void ChannelGroup::send_close(Channel& channel) {
  for (uint64_t byte_count = 0; !channel.queue.empty(); send_queued_frame(channel, get_main_socket())) {
    byte_count += channel.queue.front().bytes.get_size();
    if (byte_count > kMaxFinalBytes) break;
  }
  const uint32_t sequence = channel.send_sequence - static_cast<uint32_t>(channel.queue.size());
  encode_channel_frame({FrameKind::kClose, channel.number, sequence}, nullptr, frame_);
  send_frame(get_main_socket(), frame_, SendPriority::kCommitPath);
}

bool ChannelGroup::has_output_space(const Channel& channel) {
  // Except for control frames, a channel may queue one frame behind a full socket, and thus gets its turn.
  return channel.queued_bytes == 0 &&
         (hello_.purpose != ConnectionPurpose::kControl || sockets_.has_output_space(get_main_socket()));
}

void ChannelGroup::send_queued_frames() {
  // A channel moves between the queues when it becomes heavy or light.
  for (bool has_sent = true; std::exchange(has_sent, false);) {
    for (FairQueue* queue : {&main_queue_, &bulk_queue_}) {
      const ConnectionId socket = queue->empty() ? 0 : select_socket(*queue);
      if (socket == 0) continue;
      has_sent = true;
      Channel& channel = queue->pop_channel();
      const uint64_t byte_count = channel.queue.front().bytes.get_size();
      channel.virtual_time += byte_count;
      send_queued_frame(channel, socket);
      count_heavy_bytes(*queue, byte_count);
      if (!channel.queue.empty()) schedule_channel(channel);
    }
  }
}

bool ChannelGroup::is_control_frame(uint64_t byte_count) const {
  return hello_.purpose == ConnectionPurpose::kControl && byte_count <= kMaxControlFrameBytes;
}

bool ChannelGroup::measure_frame(Channel& channel, TrafficMeter& meter, uint64_t byte_count) {
  if (is_control_frame(byte_count)) return false;
  const TimePoint now = sockets_.get_time();
  if (!meter.add_frame(now, byte_count)) return false;
  channel.has_been_heavy = true;
  rate_bytes_ += byte_count;
  if (now - rate_start_time_ >= kRateInterval) {
    const double rate = static_cast<double>(std::exchange(rate_bytes_, 0)) /
                        to_seconds(now - std::exchange(rate_start_time_, now));
    update_required_count(now, rate);
  }
  return true;
}

void ChannelGroup::update_required_count(TimePoint now, double bytes_per_second) {
  const bool is_limited = is_window_limited(bytes_per_second, sockets_.get_min_round_trip(get_main_socket()));
  const size_t count = std::max(1 + static_cast<size_t>(bytes_per_second / kBytesPerSecondPerBulkSocket),
                                is_limited ? kWindowLimitedSocketCount : 0);
  if (count < required_bulk_count_ && now - peak_time_ < kPeakRateLifetime) return;
  required_bulk_count_ = count;
  is_window_limited_ = is_limited;
  peak_time_ = now;
}

void ChannelGroup::start_bulk_turn() {
  const size_t count = std::clamp<size_t>(required_bulk_count_, 1, ready_bulk_count_);
  const size_t next_index = bulk_index_ = (bulk_index_ + 1) % count;
  bulk_turn_bytes_ = 0;
  // With equal turns, the slowest path would set the rate of all.
  uint64_t min_bytes = UINT64_MAX;
  for (size_t offset = 0; is_window_limited_ && offset < count && min_bytes > 0; ++offset) {
    const size_t index = (next_index + offset) % count;
    if (const uint64_t bytes = sockets_.get_unacknowledged_bytes(members_[1 + index].socket);
        bytes < min_bytes) {
      min_bytes = bytes;
      bulk_index_ = index;
    }
  }
}

bool ChannelGroup::limits_heavy_bytes() const {
  return is_outgoing_ && ready_bulk_count_ == 0 && !has_bulk_socket_failed_ && channels_.size() > 1;
}

void ChannelGroup::count_heavy_bytes(const FairQueue& queue, uint64_t byte_count) {
  if (&queue == &main_queue_ || !limits_heavy_bytes()) return;
  sent_heavy_bytes_ += byte_count;
  if (sent_heavy_bytes_ - probed_heavy_bytes_ < kMaxUnconsumedHeavyBytes / 4) return;
  probed_heavy_bytes_ = sent_heavy_bytes_;
  send_held_frames();
  sockets_.send(get_main_socket(), SocketProbe{probed_heavy_bytes_});
}

void ChannelGroup::handle_probe(ConnectionId socket, const SocketProbe& probe) {
  if (!is_outgoing_) return sockets_.send(socket, probe);
  consumed_heavy_bytes_ = std::clamp(probe.heavy_bytes, consumed_heavy_bytes_, probed_heavy_bytes_);
  send_queued_frames();
}

FairQueue& ChannelGroup::select_queue(const Channel& channel, bool is_heavy) {
  const bool has_bulk_path = ready_bulk_count_ > 0 || limits_heavy_bytes();
  return is_heavy && channel.is_known_remotely && has_bulk_path ? bulk_queue_ : main_queue_;
}

ConnectionId ChannelGroup::select_socket(const FairQueue& queue) {
  if (&queue == &bulk_queue_ && limits_heavy_bytes() &&
      sent_heavy_bytes_ - consumed_heavy_bytes_ >= kMaxUnconsumedHeavyBytes)
    return 0;
  if (&queue == &main_queue_ || ready_bulk_count_ == 0)
    return sockets_.has_output_space(get_main_socket()) ? get_main_socket() : 0;
  // The required sockets take turns. The others serve only while those are full.
  if (bulk_turn_bytes_ >= kBulkTurnBytes) start_bulk_turn();
  for (size_t offset = 0; offset < ready_bulk_count_; ++offset) {
    const ConnectionId socket = members_[1 + (bulk_index_ + offset) % ready_bulk_count_].socket;
    if (sockets_.has_output_space(socket)) return socket;
  }
  return 0;
}

void ChannelGroup::send_frame(ConnectionId socket, Encoder& frame, SendPriority priority) {
  if (socket != get_main_socket()) {
    bulk_turn_bytes_ += frame.get_size();
  } else if (priority == SendPriority::kBackground && hello_.role == SocketRole::kShared &&
             frame.get_size() < kMinUnheldFrameBytes && held_frames_.get_size() < kMaxHeldBytes) {
    return held_frames_.append(frame);
  } else {
    send_held_frames();
  }
  sockets_.send_frames(socket, frame, priority);
}

void ChannelGroup::send_held_frames() {
  if (has_held_frames()) sockets_.send_frames(get_main_socket(), held_frames_, SendPriority::kBackground);
}

void ChannelGroup::schedule_channel(Channel& channel) {
  FairQueue& queue = select_queue(channel, channel.queue.front().is_heavy);
  // Each queue has its own virtual time, and a channel is never ahead of it by more than one frame.
  channel.virtual_time = std::min(channel.virtual_time, queue.get_virtual_time() + kMaxBatchBytes);
  queue.add_channel(channel);
}

void ChannelGroup::send_queued_frame(Channel& channel, ConnectionId socket) {
  QueuedFrame& frame = channel.queue.front();
  channel.queued_bytes -= frame.bytes.get_size();
  buffered_bytes_ -= frame.bytes.get_size() + sizeof frame;
  send_frame(socket, frame.bytes, frame.priority);
  channel.queue.pop_front();
}

void ChannelGroup::record_arrival(ConnectionId socket, Channel* channel, uint64_t frame_bytes) {
  std::ranges::find(members_, socket, &Member::socket)->probe_time.reset();
  if (channel == nullptr) return;
  channel->is_known_remotely = true;
  measure_frame(*channel, channel->receive_meter, frame_bytes);
}

bool ChannelGroup::hold_early_frame(Channel& channel, NetworkEvent event) {
  const uint32_t sequence = event.header.sequence;
  if (!channel.early_frames) channel.early_frames = std::make_unique<std::map<uint32_t, NetworkEvent>>();
  if (channel.early_frames->contains(sequence)) return false;
  buffered_bytes_ += estimate_memory(event);
  channel.early_frames->emplace(sequence, std::move(event));
  return true;
}

std::optional<NetworkEvent> ChannelGroup::take_early_frame(Channel& channel) {
  if (!channel.early_frames) return std::nullopt;
  auto entry = channel.early_frames->extract(channel.receive_sequence);
  if (!entry) return std::nullopt;
  buffered_bytes_ -= estimate_memory(entry.mapped());
  return std::move(entry.mapped());
}

void ChannelGroup::add_bulk_socket(ConnectionId socket, bool is_ready) {
  members_.push_back({socket, is_ready});
  if (is_ready) ++ready_bulk_count_;
}

bool ChannelGroup::mark_ready(ConnectionId socket) {
  // One socket connects at a time, so the ready ones are a prefix.
  if (members_.back().socket != socket || std::exchange(members_.back().is_ready, true)) return false;
  ++ready_bulk_count_;
  send_queued_frames();
  return true;
}

bool ChannelGroup::remove_unready_socket(ConnectionId socket) {
  if (members_.back().socket != socket || members_.back().is_ready) return false;
  members_.pop_back();
  has_bulk_socket_failed_ = true;
  send_queued_frames();
  return true;
}

bool ChannelGroup::needs_bulk_socket(size_t max_count) const {
  return is_outgoing_ && ready_bulk_count_ < std::min(required_bulk_count_, max_count) &&
         members_.back().is_ready && !has_bulk_socket_failed_;
}

void ChannelGroup::probe_silent_sockets() {
  const TimePoint now = sockets_.get_time();
  if (!is_outgoing_ || now - start_time_ < kMaxResponsiveSilence) return;
  for (Member& member : members_) {
    if (member.probe_time || !member.is_ready) continue;
    const Duration idle_time =
        &member == &members_.front() ? get_socket_idle_time() : sockets_.get_idle_time(member.socket);
    if (idle_time < kMaxResponsiveSilence) continue;
    member.probe_time = now;
    sockets_.send(member.socket, SocketProbe{});
  }
}

bool ChannelGroup::is_responsive() const {
  // A bulk socket is normally silent in one direction, so only a probe without an answer counts.
  const TimePoint min_probe_time = sockets_.get_time() - kMaxResponsiveSilence;
  return !members_.front().probe_time && std::ranges::none_of(members_, [&](const Member& member) {
    return member.probe_time && *member.probe_time < min_probe_time;
  });
}

template <typename Value>
Value ChannelGroup::read_cached(CachedValue<Value>& cache, const auto& read_value) {
  if (const TimePoint now = sockets_.get_time(); now >= cache.expiry_time)
    cache = {read_value(), now + kCacheDuration};
  return cache.value;
}

Duration ChannelGroup::get_socket_idle_time() {
  return read_cached(idle_time_, [this] { return sockets_.get_idle_time(get_main_socket()); });
}

Duration ChannelGroup::get_idle_time(const Channel& channel) {
  if (!channel.has_been_heavy) return get_socket_idle_time();
  // Its next frame may be in a dead socket, so the frames of other channels are no sign of progress.
  Duration idle_time = std::min(sockets_.get_time() - channel.receive_time, get_send_idle_time());
  for (const Member& member : members_) {
    const Duration socket_idle_time = sockets_.get_idle_time(member.socket);
    if (socket_idle_time == Duration{} || sockets_.is_receiving_frame(member.socket))
      idle_time = std::min(idle_time, socket_idle_time);
  }
  return idle_time;
}

Duration ChannelGroup::get_send_idle_time() {
  return read_cached(send_idle_time_, [this] {
    Duration idle_time = Duration::max();
    for (const Member& member : members_)
      idle_time = std::min(idle_time, sockets_.get_send_idle_time(member.socket));
    return idle_time;
  });
}

uint64_t ChannelGroup::get_unacknowledged_bytes(const Channel& channel) {
  return channel.queued_bytes + read_cached(unacknowledged_bytes_, [this] {
           uint64_t byte_count = 0;
           for (const Member& member : members_)
             byte_count += sockets_.get_unacknowledged_bytes(member.socket);
           return byte_count;
         });
}

SegmentCounts ChannelGroup::get_segment_counts() {
  return read_cached(segment_counts_, [this] {
    SegmentCounts total;
    for (const Member& member : members_) {
      const SegmentCounts counts = sockets_.get_segment_counts(member.socket);
      total = {total.sent_count + counts.sent_count, total.lost_count + counts.lost_count,
               std::max(total.max_segment_bytes, counts.max_segment_bytes)};
    }
    return total;
  });
}

bool ChannelGroup::is_host_responsive(Duration duration) {
  if (std::exchange(responsiveness_duration_, duration) != duration) is_host_responsive_ = {};
  return read_cached(is_host_responsive_,
                     [&] { return sockets_.is_host_responsive(get_main_socket(), duration); });
}

}  // namespace rwal
