#pragma once

#include "channel/channel_frame.h"

namespace rwal {

/// What `ChannelMultiplexer` needs from its environment. Each connection of this network is a socket.
class SocketNetwork : public Network {
 public:
  /// Like `send_with_priority` for encoded frames. Empties `frames`.
  virtual void send_frames(ConnectionId socket, Encoder& frames, SendPriority priority) = 0;
  /// Returns true if only a part of the last frame on `socket` has arrived.
  [[nodiscard]] virtual bool is_receiving_frame(ConnectionId socket) = 0;
  /// Identifies the certificate that a new socket would present.
  [[nodiscard]] virtual std::string get_certificate_serial() = 0;

  /// Returns an identifier that no socket has or will have.
  virtual ConnectionId allocate_id() = 0;
  virtual uint64_t generate_token() = 0;
  [[nodiscard]] virtual TimePoint get_time() = 0;
};

}  // namespace rwal
