#pragma once

#include <string>

#include "base/preloader.h"
#include "protocol/message.h"

namespace rwal {

/// Nonzero and never reused in a process.
using ConnectionId = uint64_t;

/// How urgent a message is. Messages on one connection stay in order whatever their priority.
enum class SendPriority : uint8_t {
  kCommitPath,  ///< A commit or an epoch change waits for it.
  kBackground,  ///< Bulk data for spares and readers. It delays no other message, and may wait 15 ms.
};

/// A channel sends a background message of this size without waiting for others.
inline constexpr uint64_t kMinUnheldFrameBytes = 64 * kKiB;

/// From this rate on, the backlog of a failover is too large to share a socket or a request to etcd.
inline constexpr uint64_t kMinHeavyLogBytesPerSecond = 4 * kMiB;

/// TCP segments with data since a connection was opened. The counters wrap around.
struct SegmentCounts {
  uint32_t sent_count = 0;
  uint32_t lost_count = 0;
  uint32_t max_segment_bytes = 0;
  Duration queueing_delay{};  ///< How far the smoothed round trip exceeds the shortest one.
};

/// The network as the node and client state machines see it: ordered, reliable connections that may break.
/// No method blocks or calls back. The owner of the state machine later delivers each received message, and
/// one disconnect event for a connection that fails or that the other side closes. An accepted connection
/// becomes known with its first message.
class Network {
 public:
  virtual ~Network() = default;

  /// Starts to connect to HOST:PORT. Messages can be sent at once.
  virtual ConnectionId connect(const std::string& address) = 0;
  /// Like `connect`, but the *channel* shares a socket with the others to `address` that have this `purpose`.
  /// At both ends it has its own `ConnectionId`, and behaves as a connection. Release 0.4 accepts none.
  /// The socket closes with its last channel. What describes the remote host or TCP is that of the socket.
  virtual ConnectionId open_channel(const std::string& address, ConnectionPurpose /*purpose*/) {
    return connect(address);
  }
  /// Does nothing if `connection` is closed.
  virtual void send_with_priority(ConnectionId connection, const Message& message, SendPriority priority) = 0;
  /// Sends a `message` that the next one of its type makes unnecessary. A channel may keep it for `delay` and
  /// a few milliseconds more, and drops it if that next one is sent meanwhile.
  virtual void send_deferrable(ConnectionId connection, const Message& message, Duration /*delay*/) {
    send(connection, message);
  }
  /// Makes one attempt to send what is queued, then closes. No further event is delivered for `connection`.
  virtual void close(ConnectionId connection) = 0;

  /// Returns false while so much waits to be sent on `connection` that more would only delay later messages.
  /// The owner runs a group of events when that has changed.
  [[nodiscard]] virtual bool has_output_space(ConnectionId /*connection*/) { return true; }

  /// Returns the output of `connection` that the remote host has not acknowledged, whether sent or not.
  [[nodiscard]] virtual uint64_t get_unacknowledged_bytes(ConnectionId /*connection*/) { return 0; }

  /// Returns zeros if `connection` is closed.
  [[nodiscard]] virtual SegmentCounts get_segment_counts(ConnectionId /*connection*/) { return {}; }

  /// Returns the time since bytes last arrived on the outgoing `connection`, also those of a handshake or of
  /// an incomplete message, or since a backlog of its output last advanced. It is zero while the handshake
  /// waits in a queue of either side, and `Duration::max()` if the connection is closed or the remote side
  /// has not responded.
  [[nodiscard]] virtual Duration get_idle_time(ConnectionId /*connection*/) { return Duration::max(); }
  /// Returns the time since a backlog of the output of `connection` last advanced, or `Duration::max()`.
  [[nodiscard]] virtual Duration get_send_idle_time(ConnectionId /*connection*/) { return Duration::max(); }

  /// Returns true if the remote host has acknowledged output of `connection` within `duration`. The host of a
  /// paused or busy process does.
  [[nodiscard]] virtual bool is_host_responsive(ConnectionId /*connection*/, Duration /*duration*/) {
    return false;
  }

  /// A failover may send a large backlog on this outgoing channel, or on another of its socket. Opens now
  /// what that needs, because a TLS handshake takes tens of milliseconds then.
  virtual void prepare_for_backlog(ConnectionId /*connection*/) {}

  /// A message may be sent on `connection` in this round.
  virtual void preload_connection(Preloader& /*preloader*/, ConnectionId /*connection*/) const {}

  /// Handshakes from the hosts of `addresses`, each HOST:PORT, get priority. Replaces the previous list.
  virtual void set_preferred_sources(const std::vector<std::string>& /*addresses*/) {}

  void send(ConnectionId connection, const Message& message) {
    send_with_priority(connection, message, SendPriority::kCommitPath);
  }
};

}  // namespace rwal
