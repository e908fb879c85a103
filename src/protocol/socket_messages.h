#pragma once

#include <string>

#include "protocol/identity.h"

// Messages about a socket that carries channels. `ChannelMultiplexer` consumes them.

namespace rwal {

enum class SocketRole : uint8_t {
  kShared,     ///< The main socket of a new group of channels.
  kBulk,       ///< A further socket of the group that has `group_token`. The answer is a `SocketHello`.
  kDedicated,  ///< An open connection becomes the only channel of a group. The answer is a `SocketHello`.
};

struct SocketHello {
  SocketRole role = SocketRole::kShared;
  ConnectionPurpose purpose = ConnectionPurpose::kControl;
  bool is_from_node = false;
  std::string receiver;      ///< The node that a sending node expects.
  uint64_t group_token = 0;  ///< Random.
  ClientOrigin origin;       ///< Not sent: the receiver's network layer sets it.
};

/// The accepting end returns it, after its handler has taken the preceding frames of the socket.
struct SocketProbe {
  uint64_t heavy_bytes = 0;  ///< The total of heavy channels' frames that precede it on a main socket.
};

}  // namespace rwal
