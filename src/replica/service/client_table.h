#pragma once

#include <unordered_map>

#include "base/id_map.h"
#include "replica/log/problem_registry.h"
#include "replica/log/replica_options.h"
#include "replica/service/recent_rate.h"
#include "replica/service/shared_limit.h"

namespace rwal {

struct ClientConnection {
  RecentRate commit_rate;
  RecentRate write_rate;   ///< In bytes.
  RecentRate read_rate;    ///< In bytes.
  bool is_in_use = false;  ///< It has carried another message than `WatchTopology`.
  bool is_operator = false;
  ClientHello hello;
};

struct ConnectionClosure {
  ConnectionId connection = 0;
  Error reason;
  bool has_other_log_name = false;  ///< See `ConnectionRejected`.
};

/// The connections of clients, and their admission.
class ClientTable {
 public:
  ClientTable(const ReplicaOptions& options, const TimePoint& now, ProblemRegistry& problems);

  /// Returns the connection that the new one replaces, which the caller must close. Fails with kOverloaded.
  Result<std::optional<ConnectionClosure>> add_connection(ConnectionId connection, ClientHello hello);
  void remove_connection(ConnectionId connection);
  /// Records what `client` uses its connection for, which decides evictions.
  void record_message(ClientConnection& client, const Message& message);

  void preload_connection(Preloader& preloader, ConnectionId connection) const;

  [[nodiscard]] ClientConnection* find_connection(ConnectionId connection) {
    return index_.get_or_default(connection);
  }
  [[nodiscard]] const std::unordered_map<ConnectionId, ClientConnection>& get_connections() const {
    return connections_;
  }
  /// Returns the number of connections for each expiry time and name of a certificate.
  [[nodiscard]] const auto& get_certificate_counts() const { return certificate_counts_; }

 private:
  [[nodiscard]] std::optional<ConnectionId> select_eviction(const SharedLimit& limit,
                                                            const ClientHello& hello) const;
  [[nodiscard]] std::string describe_limit() const;

  const ReplicaOptions& options_;
  const TimePoint& now_;
  IdMap<ClientConnection*> index_;  ///< Of `connections_`.
  std::unordered_map<ConnectionId, ClientConnection> connections_;
  std::map<std::pair<int64_t, std::string>, size_t> certificate_counts_;
  SharedLimit general_limit_;
  SharedLimit reserved_limit_;
};

}  // namespace rwal
