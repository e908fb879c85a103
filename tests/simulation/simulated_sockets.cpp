#include "simulation/simulated_sockets.h"

#include "format/fixed_codec.h"
#include "simulation/simulated_network.h"

namespace rwal::simulation {

ConnectionId SimulatedSockets::connect(const std::string& address) {
  return network_.connect(process_, address);
}

void SimulatedSockets::send_with_priority(ConnectionId socket, const Message& message,
                                          SendPriority /*priority*/) {
  if (is_socket(socket))
    network_.send_frame(socket, SharedBytes(encode_frame(message)).slice(kFrameHeaderBytes));
}

void SimulatedSockets::send_frames(ConnectionId socket, Encoder& frames, SendPriority /*priority*/) {
  for (SharedBytes bytes(std::exchange(frames, {}).move_to_string()); !bytes.empty();) {
    const auto body_bytes = Decoder(bytes).read<uint32_t>();
    network_.send_frame(socket, bytes.slice(kFrameHeaderBytes, body_bytes));
    bytes = bytes.slice(kFrameHeaderBytes + body_bytes);
  }
}

void SimulatedSockets::close(ConnectionId socket) {
  if (is_socket(socket)) network_.close(socket);
}

SegmentCounts SimulatedSockets::get_segment_counts(ConnectionId socket) {
  return is_socket(socket) ? network_.get_segment_counts(socket) : SegmentCounts{};
}

Duration SimulatedSockets::get_idle_time(ConnectionId socket) {
  return is_socket(socket) ? network_.get_idle_time(socket) : Duration::max();
}

Duration SimulatedSockets::get_send_idle_time(ConnectionId socket) {
  return is_socket(socket) ? network_.get_send_idle_time(socket) : Duration::max();
}

bool SimulatedSockets::is_host_responsive(ConnectionId socket, Duration /*duration*/) {
  return is_socket(socket) && network_.is_host_responsive(socket);
}

}  // namespace rwal::simulation
