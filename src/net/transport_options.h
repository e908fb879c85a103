#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "channel/channel_options.h"
#include "net/resolver.h"
#include "net/saturation_detector.h"
#include "platform/thread.h"

namespace rwal {

class CertificateStore;

/// Limits on the accepted connections that have not sent a `PeerHello`. Byte limits apply to their sum.
struct ClientLimits {
  uint64_t max_connections = 16384;
  uint64_t max_partial_frame_bytes = 64 * kMiB;
  uint64_t max_unsent_bytes = 128 * kMiB;
  /// Started TLS handshakes. Before any certificate is verified, libssl allocates up to 160 KiB for each.
  uint64_t max_handshakes = 400;
};

/// A loop that polls is rarely woken, so it gains nothing from a short time slice.
inline Urgency select_loop_urgency(bool is_background, Duration poll_duration) {
  if (is_background) return Urgency::kBackground;
  return poll_duration > Duration{} ? Urgency::kDefault : Urgency::kHigh;
}

inline constexpr unsigned kMinCoreCountForPolling = 16;

struct TransportOptions {
  /// Event loops for the writers' connections beyond the first `handler_connection_count`, and for the heavy
  /// sockets of a busy handler. Unless that count is zero, they start on demand.
  size_t socket_loop_count = 0;
  size_t handler_connection_count = 0;
  /// Called after each round of the handler. While it returns true, the socket loops relieve it.
  std::function<bool(TimePoint, InputBacklog, uint64_t)> detect_saturation =
      std::bind_front(&SaturationDetector::record_round, SaturationDetector());
  /// The bytes per second, a large part of a thread, from which a connection gets bulk sockets.
  double min_bulk_connection_load = 400e6;
  /// Event loops that accept connections and serve readers. They never poll.
  size_t background_loop_count = 0;
  /// Threads for the TLS handshakes of accepted connections, and of the outgoing ones of a busy loop. They
  /// start on demand.
  size_t handshake_thread_count = std::max(get_core_count() / 2, 1U);
  /// For this long after the first accepted handshake, at most two of those threads run.
  Duration handshake_ramp_duration{};

  /// The transport reloads these files on demand.
  std::optional<TlsOptions> tls;
  std::string deny_list_file{};  ///< Applies with `tls`. May be empty.
  /// Replaces `tls` with a store that the caller has opened.
  std::shared_ptr<CertificateStore> certificates;
  /// Bounds each step of a new connection: name resolution with the TCP handshake, the wait in the node's
  /// handshake queue, the TLS handshake and the first message.
  Duration connect_timeout = std::chrono::seconds(10);
  /// How long a busy loop polls before it blocks.
  Duration poll_duration{};
  /// Lets the handler and the socket loops poll while one log has a heavy load. That takes up to a core for
  /// each, and saves 40 to 150 us for each hand-off.
  bool has_spare_cores = get_core_count() >= kMinCoreCountForPolling;
  ClientLimits client_limits;
  /// Its `log_warning` is replaced by the one below.
  ChannelOptions channels{};
  /// Receives a description of each rejected connection, on any loop.
  std::function<void(std::string_view)> log_warning = [](std::string_view) {};
  std::shared_ptr<Resolver> resolver = Resolver::get_default();
};

}  // namespace rwal
