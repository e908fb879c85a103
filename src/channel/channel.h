#pragma once

#include <algorithm>
#include <list>
#include <map>
#include <memory>

#include "channel/channel_frame.h"
#include "format/fixed_codec.h"

namespace rwal {

class ChannelGroup;

/// A leaky bucket that classifies one direction of a channel as light or heavy.
class TrafficMeter {
 public:
  /// Returns true if the direction is heavy.
  bool add_frame(TimePoint now, uint64_t byte_count) {
    empty_time_ = std::min(std::max(empty_time_, now) + convert_to_time(byte_count), now + kMaxDrainTime);
    return empty_time_ > now + convert_to_time(kMaxLightBurstBytes);
  }

 private:
  static constexpr uint64_t kMaxLightBytesPerSecond = 32'000'000;
  static constexpr uint64_t kMaxLightBurstBytes = 256 * kKiB;
  /// A heavy direction stays so during a pause of almost this length.
  static constexpr Duration kMaxDrainTime = std::chrono::milliseconds(100);

  static constexpr Duration convert_to_time(uint64_t byte_count) {
    return Duration(byte_count * std::nano::den / kMaxLightBytesPerSecond);
  }

  TimePoint empty_time_;
};

struct QueuedFrame {
  Encoder bytes;
  SendPriority priority;
  bool is_heavy;
};

/// One end of a channel. A light one uses only the first cache line.
struct alignas(64) Channel {
  ConnectionId id = 0;
  ChannelGroup* group = nullptr;
  uint32_t number = 0;
  uint32_t send_sequence = 0;
  uint32_t receive_sequence = 0;
  bool needs_open_frame : 1 = false;
  /// The other end has the channel, so a frame on a bulk socket cannot overtake the one that opens it.
  bool is_known_remotely : 1 = false;
  bool has_been_heavy : 1 = false;  ///< In either direction.
  bool is_deferring = false;
  bool is_in_feed_schedule = false;
  uint8_t deferred_type_index = 0;  ///< Of `deferred_message`, which is rarely in the CPU cache.
  TrafficMeter send_meter;
  TrafficMeter receive_meter;
  uint64_t queued_bytes = 0;
  /// By sequence: the frames that have overtaken an earlier one on another socket.
  std::unique_ptr<std::map<uint32_t, NetworkEvent>> early_frames;

  std::list<QueuedFrame> queue;               ///< Waits for space in a socket.
  uint64_t virtual_time = 0;                  ///< See `FairQueue`.
  std::unique_ptr<Message> deferred_message;  ///< Valid while `is_deferring`.
  TimePoint receive_time;
};

/// Start-time fair queueing of the channels that wait for the same sockets. Backlogged channels send equal
/// numbers of bytes, and a channel that had no backlog goes before them.
class FairQueue {
 public:
  void add_channel(Channel& channel) {
    channel.virtual_time = std::max(channel.virtual_time, virtual_time_);
    channels_.emplace(make_key(channel), &channel);
  }
  void remove_channel(const Channel& channel) { channels_.erase(make_key(channel)); }
  /// The caller adds the bytes that it sends to the channel's `virtual_time`.
  Channel& pop_channel() {
    Channel& channel = *channels_.extract(channels_.begin()).mapped();
    virtual_time_ = channel.virtual_time;
    return channel;
  }
  [[nodiscard]] bool empty() const { return channels_.empty(); }
  [[nodiscard]] uint64_t get_virtual_time() const { return virtual_time_; }

 private:
  using Key = std::pair<uint64_t, uint32_t>;
  static Key make_key(const Channel& channel) { return {channel.virtual_time, channel.number}; }

  std::map<Key, Channel*> channels_;
  uint64_t virtual_time_ = 0;
};

}  // namespace rwal
