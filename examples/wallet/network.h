#pragma once

#include <rwal/types.h>

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "address.h"

namespace rwal::wallet {

/// A TCP connection, with or without TLS. Thread-safe. It must not outlive its `Network`.
class Connection {
 public:
  virtual ~Connection() = default;

  /// Queues `bytes` without blocking. All bytes that are queued during one write share the next one.
  virtual void send_bytes(std::string_view bytes) = 0;
  virtual void close() = 0;
};

/// Both run on the connection's network thread.
struct ConnectionHandlers {
  /// Removes the complete messages from the front of `bytes`. The next call receives the remainder again.
  std::function<void(const std::shared_ptr<Connection>&, std::string_view& bytes)> on_data;
  /// The connection has failed or is closed. `reason` names the peer.
  std::function<void(const std::shared_ptr<Connection>&, const Error& reason)> on_close;
};

struct NetworkOptions {
  std::optional<TlsOptions> tls{};
  std::vector<std::string> allowed_names{};  ///< See `TlsCredentials`.
  std::string deny_list_file{};
  std::string log_name{};
  bool is_initial_log = true;
  size_t thread_count = 2;
  /// How long a thread polls for more work before it blocks. Zero uses the least CPU, and adds wake-ups.
  std::chrono::nanoseconds poll_duration = std::chrono::microseconds(200);
};

/// Runs connections on threads of its own, with Boost.Asio. Thread-safe. No handler runs after its
/// destruction.
class Network {
 public:
  static Result<Network> start(const NetworkOptions& options);

  /// Accepts connections at `address`, and returns the port. Port 0 selects a free one.
  Result<uint16_t> listen(const Address& address, const ConnectionHandlers& handlers);
  /// Returns at once. The connection accepts bytes before it is established.
  std::shared_ptr<Connection> connect(const Address& address, const ConnectionHandlers& handlers);

 private:
  struct Impl;
  std::shared_ptr<Impl> impl_;
};

}  // namespace rwal::wallet
