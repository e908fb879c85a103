#pragma once

#include "channel/socket_network.h"
#include "simulation/context.h"

namespace rwal::simulation {

class Process;
class SimulatedNetwork;

/// The sockets of one process, below its `ChannelMultiplexer`.
class SimulatedSockets final : public SocketNetwork {
 public:
  SimulatedSockets(Context& context, SimulatedNetwork& network, Process& process)
      : context_(context), network_(network), process_(process) {}

  ConnectionId connect(const std::string& address) override;
  void send_with_priority(ConnectionId socket, const Message& message, SendPriority priority) override;
  void send_frames(ConnectionId socket, Encoder& frames, SendPriority priority) override;
  void close(ConnectionId socket) override;
  SegmentCounts get_segment_counts(ConnectionId socket) override;
  Duration get_idle_time(ConnectionId socket) override;
  Duration get_send_idle_time(ConnectionId socket) override;
  bool is_host_responsive(ConnectionId socket, Duration duration) override;

  bool is_receiving_frame(ConnectionId /*socket*/) override { return false; }
  std::string get_certificate_serial() override { return {}; }
  ConnectionId allocate_id() override { return ++last_channel_id_; }
  uint64_t generate_token() override { return context_.random.draw_seed(); }
  TimePoint get_time() override { return context_.get_time(); }

 private:
  static constexpr ConnectionId kMaxSocketId = UINT32_MAX;

  /// A call for a channel that has ended reaches this class, and counts as one for a closed socket.
  static bool is_socket(ConnectionId id) { return id <= kMaxSocketId; }

  Context& context_;
  SimulatedNetwork& network_;
  Process& process_;
  ConnectionId last_channel_id_ = kMaxSocketId;
};

}  // namespace rwal::simulation
