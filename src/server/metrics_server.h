#pragma once

#include <functional>
#include <memory>

#include "net/tls.h"
#include "server/metrics.h"

namespace rwal {

/// Blocks while the node handles events, so the probes of a hung node time out.
using StatusSource = std::function<NodeStatus()>;
using SummarySource = std::function<NodeSummary()>;
/// Called for each connection, so that reloaded certificates apply.
using TlsSource = std::function<std::optional<TlsContext>()>;

/// Serves HTTP on a thread of its own, until it is destroyed.
///   /metrics  The Prometheus metrics.
///   /livez    200 if the node handles events.
///   /readyz   200 if the node is also synchronized.
class MetricsServer {
 public:
  /// With TLS, a client needs a certificate of this cluster, with any role, and sees only the logs that it
  /// covers. `metrics` must outlive the server.
  static Result<std::unique_ptr<MetricsServer>> create(const std::string& address, TlsSource get_tls_context,
                                                       const NodeMetrics& metrics, StatusSource get_status,
                                                       SummarySource get_summary);
  virtual ~MetricsServer() = default;

  /// Connections wait in the backlog until this call.
  virtual void start_accepting() = 0;
};

}  // namespace rwal
