#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <vector>

#include "channel/channel.h"
#include "channel/socket_network.h"

namespace rwal {

/// The channels that share a *main socket*, and the scheduling of their output. Heavy channels send on
/// further *bulk sockets* once those exist. They then delay no light channel in a kernel's buffer, and
/// several threads can encrypt them. See journal/channels.md.
class ChannelGroup {
 public:
  struct Member {
    ConnectionId socket = 0;
    bool is_ready = true;                   ///< False until the accepting end has admitted a bulk socket.
    std::optional<TimePoint> probe_time{};  ///< Of a `SocketProbe` after which nothing has arrived.
  };

  /// `hello.origin.address` is the remote address at both ends.
  ChannelGroup(SocketNetwork& sockets, ConnectionId main_socket, SocketHello hello, bool is_outgoing);

  /// `number` must not be in use.
  Channel& add_channel(ConnectionId id, uint32_t number);
  /// Drops its queued output and early frames.
  void remove_channel(Channel& channel);
  [[nodiscard]] Channel* find_channel(uint32_t number) const;
  [[nodiscard]] size_t get_channel_count() const { return channels_.size(); }
  /// Returns them in ascending order.
  [[nodiscard]] std::vector<ConnectionId> list_channel_ids() const;

  void send_message(Channel& channel, const Message& message, SendPriority priority);
  /// The small background frames of a shared main socket wait for `send_held_frames`, or for another frame.
  [[nodiscard]] bool has_held_frames() const { return held_frames_.get_size() > 0; }
  void send_held_frames();
  /// Sends a short prefix of the queued frames, and then the frame that closes `channel`.
  void send_close(Channel& channel);
  [[nodiscard]] bool has_output_space(const Channel& channel);
  /// Call when one of the sockets has output space again.
  void send_queued_frames();

  /// Call for each frame that arrives on `socket`. `channel` may be null.
  void record_arrival(ConnectionId socket, Channel* channel, uint64_t frame_bytes);
  /// Keeps `event` until its predecessors have arrived. Returns false if its sequence is a duplicate.
  bool hold_early_frame(Channel& channel, NetworkEvent event);
  std::optional<NetworkEvent> take_early_frame(Channel& channel);

  void add_bulk_socket(ConnectionId socket, bool is_ready);
  /// Returns false if `socket` is not a bulk socket that awaits its admission.
  bool mark_ready(ConnectionId socket);
  /// Returns false if the group cannot continue without `socket`.
  bool remove_unready_socket(ConnectionId socket);
  /// Returns true if the connecting end should open another bulk socket.
  [[nodiscard]] bool needs_bulk_socket(size_t max_count) const;
  /// Makes it need one even without a heavy channel. Returns false if it already did.
  bool require_bulk_socket() {
    return std::exchange(required_bulk_count_, std::max<size_t>(required_bulk_count_, 1)) == 0;
  }

  void handle_probe(ConnectionId socket, const SocketProbe& probe);
  /// Call when the owner closes a channel, which it does after a timeout. Probes each silent socket.
  void probe_silent_sockets();
  /// Returns false while a socket may be dead, so that new channels do not wait for it.
  [[nodiscard]] bool is_responsive() const;

  // See `Network`. Each result for a socket is reused for a short time.
  [[nodiscard]] Duration get_idle_time(const Channel& channel);
  [[nodiscard]] Duration get_send_idle_time();
  [[nodiscard]] uint64_t get_unacknowledged_bytes(const Channel& channel);
  [[nodiscard]] SegmentCounts get_segment_counts();
  [[nodiscard]] bool is_host_responsive(Duration duration);

  [[nodiscard]] const std::vector<Member>& get_members() const { return members_; }
  [[nodiscard]] ConnectionId get_main_socket() const { return members_.front().socket; }
  [[nodiscard]] const SocketHello& get_hello() const { return hello_; }
  [[nodiscard]] bool is_outgoing() const { return is_outgoing_; }
  [[nodiscard]] bool is_from_client() const { return !is_outgoing_ && !hello_.is_from_node; }
  /// Returns the memory of the queued and the early frames.
  [[nodiscard]] uint64_t get_buffered_bytes() const { return buffered_bytes_; }

 private:
  template <typename Value>
  struct CachedValue {
    Value value{};
    TimePoint expiry_time;
  };
  template <typename Value>
  Value read_cached(CachedValue<Value>& cache, const auto& read_value);

  /// Heartbeats, fences and requests keep their order across the channels of a group.
  [[nodiscard]] bool is_control_frame(uint64_t byte_count) const;
  /// Returns true if the direction of `meter` is heavy.
  bool measure_frame(Channel& channel, TrafficMeter& meter, uint64_t byte_count);
  void update_required_count(TimePoint now, double bytes_per_second);
  void start_bulk_turn();
  /// Returns true while heavy channels share the main socket with others, and a bulk socket is expected.
  [[nodiscard]] bool limits_heavy_bytes() const;
  [[nodiscard]] FairQueue& select_queue(const Channel& channel, bool is_heavy);
  /// Returns zero if the sockets that serve `queue` have no output space.
  [[nodiscard]] ConnectionId select_socket(const FairQueue& queue);
  void send_frame(ConnectionId socket, Encoder& frame, SendPriority priority);
  /// Call after a frame of `queue`. Requests an acknowledgment of the heavy bytes on the main socket.
  void count_heavy_bytes(const FairQueue& queue, uint64_t byte_count);
  void schedule_channel(Channel& channel);
  void send_queued_frame(Channel& channel, ConnectionId socket);
  [[nodiscard]] Duration get_socket_idle_time();

  SocketNetwork& sockets_;
  const SocketHello hello_;
  const bool is_outgoing_;
  const TimePoint start_time_;
  std::vector<Member> members_;  ///< The main socket is the first.
  boost::unordered_flat_map<uint32_t, std::unique_ptr<Channel>> channels_;
  uint64_t buffered_bytes_ = 0;

  Encoder frame_;
  Encoder held_frames_;
  FairQueue main_queue_;
  FairQueue bulk_queue_;

  // Totals of the heavy channels on the main socket. See `SocketProbe`.
  uint64_t sent_heavy_bytes_ = 0;
  uint64_t probed_heavy_bytes_ = 0;
  uint64_t consumed_heavy_bytes_ = 0;

  size_t ready_bulk_count_ = 0;
  size_t required_bulk_count_ = 0;  ///< For the recent rate of the heavy channels.
  TimePoint peak_time_;             ///< When that rate last required as many.
  bool is_window_limited_ = false;
  bool has_bulk_socket_failed_ = false;
  size_t bulk_index_ = 0;
  uint64_t bulk_turn_bytes_ = 0;  ///< Sent since `bulk_index_` changed.
  TimePoint rate_start_time_;
  uint64_t rate_bytes_ = 0;

  CachedValue<Duration> idle_time_;
  CachedValue<Duration> send_idle_time_;
  CachedValue<uint64_t> unacknowledged_bytes_;
  CachedValue<SegmentCounts> segment_counts_;
  CachedValue<bool> is_host_responsive_;
  Duration responsiveness_duration_{};  ///< The argument of `is_host_responsive_`.
};

}  // namespace rwal
