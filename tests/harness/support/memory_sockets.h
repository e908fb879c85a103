#pragma once

#include <deque>
#include <map>
#include <set>

#include "channel/channel_multiplexer.h"

namespace rwal {

/// One end of sockets in memory, with its `ChannelMultiplexer`. A frame moves only when the caller says so.
/// Both ends of a socket have the same identifier.
class MemorySockets final : public SocketNetwork {
 public:
  static constexpr uint64_t kOutputSpaceBytes = 64 * kKiB;

  struct Socket {
    std::deque<SharedBytes> frames;  ///< The bodies of those in transit. An empty one ends the stream.
    uint64_t byte_count = 0;
    bool is_open = true;
    bool is_outgoing = false;
    TimePoint read_time;
  };

  explicit MemorySockets(const TimePoint& now, ChannelOptions options = {})
      : now_(now), channels_(*this, std::move(options)) {}

  ChannelMultiplexer& get_channels() { return channels_; }
  std::map<ConnectionId, Socket>& get_sockets() { return sockets_; }
  std::vector<NetworkEvent> take_events() {
    collect_pending_events();
    return std::exchange(events_, {});
  }
  [[nodiscard]] uint64_t get_query_count() const { return query_count_; }
  void set_certificate_serial(std::string serial) { certificate_serial_ = std::move(serial); }
  void set_min_round_trip(Duration round_trip) { min_round_trip_ = round_trip; }
  void set_identity(std::optional<Identity> identity) { identity_ = std::move(identity); }

  /// Delivers the first frame in transit on `id`. Returns false if there is none.
  bool deliver_frame(ConnectionId id, MemorySockets& receiver) {
    Socket& socket = sockets_.at(id);
    if (socket.frames.empty()) return false;
    const SharedBytes body = std::move(socket.frames.front());
    socket.frames.pop_front();
    socket.byte_count -= body.size();
    receiver.receive_frame(id, body, identity_);
    if (socket.is_open && socket.byte_count < kOutputSpaceBytes) channels_.handle_output_space(id);
    return true;
  }

  /// Accepts the socket `id` if it is unknown.
  void receive_frame(ConnectionId id, const SharedBytes& body, const std::optional<Identity>& sender = {}) {
    collect_pending_events();
    Socket& socket = sockets_[id];
    if (!socket.is_open) return;
    socket.read_time = now_;
    Result<NetworkEvent> frame =
        body.empty() ? make_error({ErrorCode::kUnavailable, "end of the stream"}) : decode_frame(id, body);
    if (!frame) close(id);
    NetworkEvent event = frame ? std::move(*frame) : NetworkEvent{id, make_error(frame.error())};
    if (ClientOrigin* origin = event.message && !socket.is_outgoing ? find_origin(*event.message) : nullptr)
      *origin = {"remote:1", sender};
    if (channels_.route_event(event)) events_.push_back(std::move(event));
  }

  ConnectionId connect(const std::string& /*address*/) override {
    const ConnectionId id = allocate_id();
    sockets_[id] = {.is_outgoing = true, .read_time = now_};
    return id;
  }
  void send_with_priority(ConnectionId id, const Message& message, SendPriority priority) override {
    Encoder frame;
    encode_frame(message, frame);
    send_frames(id, frame, priority);
  }
  void send_frames(ConnectionId id, Encoder& frames, SendPriority /*priority*/) override {
    SharedBytes bytes(std::exchange(frames, {}).move_to_string());
    while (is_open(id) && !bytes.empty()) {
      const auto body_bytes = Decoder(bytes).read<uint32_t>();
      sockets_[id].frames.push_back(bytes.slice(kFrameHeaderBytes, body_bytes));
      sockets_[id].byte_count += body_bytes;
      bytes = bytes.slice(kFrameHeaderBytes + body_bytes);
    }
  }
  void close(ConnectionId id) override {
    if (!is_open(id)) return;
    sockets_[id].is_open = false;
    sockets_[id].frames.emplace_back();
  }
  bool has_output_space(ConnectionId id) override {
    return !is_open(id) || sockets_[id].byte_count < kOutputSpaceBytes;
  }
  Duration get_idle_time(ConnectionId id) override {
    ++query_count_;
    return is_open(id) ? now_ - sockets_[id].read_time : Duration::max();
  }
  uint64_t get_unacknowledged_bytes(ConnectionId id) override {
    return is_open(id) ? sockets_[id].byte_count : 0;
  }
  Duration get_min_round_trip(ConnectionId /*id*/) override { return min_round_trip_; }
  bool is_receiving_frame(ConnectionId /*id*/) override { return false; }
  std::string get_certificate_serial() override { return certificate_serial_; }
  ConnectionId allocate_id() override {
    static ConnectionId last_id = 1000;
    return ++last_id;
  }
  uint64_t generate_token() override { return allocate_id(); }
  TimePoint get_time() override { return now_; }

 private:
  [[nodiscard]] bool is_open(ConnectionId id) const {
    return sockets_.contains(id) && sockets_.at(id).is_open;
  }

  void collect_pending_events() {
    while (auto event = channels_.take_pending_event()) events_.push_back(std::move(*event));
  }

  const TimePoint& now_;
  ChannelMultiplexer channels_;
  std::map<ConnectionId, Socket> sockets_;
  std::vector<NetworkEvent> events_;
  std::optional<Identity> identity_;
  std::string certificate_serial_;
  uint64_t query_count_ = 0;
  Duration min_round_trip_{};
};

}  // namespace rwal
