#pragma once

#include "channel/channel_frame.h"

namespace rwal {

/// Returns true if TCP needs so large a window for `bytes_per_second` that losses, or a network's limit for
/// each connection, may bound the rate. See journal/saturated-links.md.
inline bool is_window_limited(double bytes_per_second, Duration min_round_trip) {
  return min_round_trip >= std::chrono::microseconds(500) &&
         bytes_per_second * to_seconds(min_round_trip) >= 48 * kKiB;
}

/// What `ChannelMultiplexer` needs from its environment. Each connection of this network is a socket.
class SocketNetwork : public Network {
 public:
  /// Like `send_with_priority` for encoded frames. Empties `frames`.
  virtual void send_frames(ConnectionId socket, Encoder& frames, SendPriority priority) = 0;
  /// Returns true if only a part of the last frame on `socket` has arrived.
  [[nodiscard]] virtual bool is_receiving_frame(ConnectionId socket) = 0;
  /// Returns zero if it is unknown.
  [[nodiscard]] virtual Duration get_min_round_trip(ConnectionId /*socket*/) { return {}; }
  /// Identifies the certificate that a new socket would present.
  [[nodiscard]] virtual std::string get_certificate_serial() = 0;

  /// Returns an identifier that no socket has or will have.
  virtual ConnectionId allocate_id() = 0;
  virtual uint64_t generate_token() = 0;
  [[nodiscard]] virtual TimePoint get_time() = 0;
};

}  // namespace rwal
