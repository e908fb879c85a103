#pragma once

#include <functional>
#include <string_view>

#include "base/types.h"

namespace rwal {

/// Of one group of channels.
inline constexpr size_t kMaxBulkSocketCount = 8;

struct ChannelOptions {
  /// Of all clients. Beyond it, only a group with less than an equal share can open more, up to twice as
  /// many.
  uint64_t max_client_channels = 131072;
  /// The queued output and the early frames of all clients. Beyond it, the group with the most is closed.
  uint64_t max_client_buffered_bytes = 256 * kMiB;
  /// For each outgoing group.
  size_t max_bulk_socket_count = kMaxBulkSocketCount;
  /// Between two sends of the deferred messages and the light background frames.
  Duration feed_interval = std::chrono::milliseconds(5);
  /// That interval grows with the number of active logs, up to this.
  Duration max_feed_interval = std::chrono::milliseconds(15);
  /// Receives a description of each rejected channel or group.
  std::function<void(std::string_view)> log_warning = [](std::string_view) {};
};

}  // namespace rwal
