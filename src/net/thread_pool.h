#pragma once

#include "net/connection_table.h"
#include "net/network_thread.h"

namespace rwal {

enum class ConnectionKind : uint8_t { kOutgoing, kUnidentified, kClient, kPeer };

/// What determines the thread of a connection.
struct ConnectionProfile {
  ConnectionId id;
  ConnectionKind kind;
  SendPriority last_priority = SendPriority::kCommitPath;
  double output_bytes_per_second = 0;
};

/// The network threads of a transport, and the assignment of connections to them.
/// See journal/network-threads.md. Thread-safe.
class NetworkThreadPool {
 public:
  /// Throws std::system_error without a descriptor or a thread.
  NetworkThreadPool(const TransportOptions& options, EventHandler handler, ConnectionTable& table);
  /// The threads refer to each other, so all stop before one is destroyed.
  ~NetworkThreadPool() { stop_threads(); }

  [[nodiscard]] NetworkThread& get_handler_thread() const { return *threads_.front(); }
  [[nodiscard]] NetworkThread& select_owner(const ConnectionProfile& connection) const;
  /// Only on the handler's thread, which calls it after each round.
  void update_load(double input_bytes_per_second, TimePoint now);
  void post_staged_writes() const;
  void stop_threads() const;

 private:
  /// Delegating to this makes the destructor run if a thread cannot start.
  NetworkThreadPool(const TransportOptions& options, const ConnectionTable& table)
      : options_(options), table_(table) {}

  [[nodiscard]] std::span<NetworkThread* const> select_socket_threads(size_t clients_per_thread) const;

  const TransportOptions& options_;
  const ConnectionTable& table_;
  std::vector<std::unique_ptr<NetworkThread>> threads_;  ///< All of them, the handler's first.
  std::vector<NetworkThread*> socket_threads_;
  std::vector<NetworkThread*> stream_threads_;
  std::vector<NetworkThread*> spare_threads_;
  std::vector<NetworkThread*> background_threads_;
  std::atomic<bool> is_under_load_ = false;
  alignas(64) TimePoint load_end_time_;
};

}  // namespace rwal
