#pragma once

#include <span>
#include <string>
#include <vector>

#include "rwal/client.h"

namespace rwal {

inline constexpr Timeout kDefaultCreateTimeout = std::chrono::seconds(30);

struct LogOptions {
  /// The limit on the log's size on each of its replicas. Zero selects the `log_budget` of the nodes.
  uint64_t log_budget = 0;
  /// The rack in which the primary should be. Empty for no preference.
  std::string primary_rack;
};

struct LogInfo {
  std::string log_name;
  LogId log_id;
  std::vector<std::string> replicas;  ///< The names of their nodes.
};

/// A connection to all logs of a cluster. The logs share its threads, its connections and its buffer, and an
/// idle log costs no timer or message. All methods are thread-safe. Clients may outlive their cluster.
class Cluster {
 public:
  class Impl;
  explicit Cluster(std::shared_ptr<Impl> impl);

  /// Returns once one node has answered. `options.log_id` applies only to the log `options.log_name`.
  /// Fails with kUnsupportedVersion if the nodes run release 0.4, which `Client::connect` can use.
  static Result<Cluster> connect(const ClientOptions& options, Timeout timeout = kDefaultTimeout);

  /// Returns once one replica has answered. The client follows the replicas when they move, but never to a
  /// log that is created again under `log_name`: its calls then fail with kLogMismatch. Errors:
  ///   kNotFound     The cluster has no such log that the client's certificate covers.
  ///   kUnavailable  No node, or no replica of the log, answered within `timeout`.
  Result<Client> open_log(const std::string& log_name, Timeout timeout = kDefaultTimeout);
  /// Like `open_log` for each name, with one lookup. The result has the order of `log_names`.
  Result<std::vector<Client>> open_logs(std::span<const std::string> log_names,
                                        Timeout timeout = kDefaultTimeout);

  /// Creates and opens a log, and returns once it is writable. Repeating it with the same options succeeds,
  /// so repeat it after kOutcomeUnknown or kUnavailable. With TLS it needs the role admin. Errors:
  ///   kInvalidArgument  `log_name` or `options` is invalid.
  ///   kAlreadyExists    The log exists with other options.
  Result<Client> create_log(const std::string& log_name, const LogOptions& options = {},
                            Timeout timeout = kDefaultCreateTimeout);
  /// Like `create_log` for each name, with one request. The result has the order of `log_names`.
  Result<std::vector<Client>> create_logs(std::span<const std::string> log_names,
                                          const LogOptions& options = {},
                                          Timeout timeout = kDefaultCreateTimeout);

  /// Returns the logs that the client's certificate covers, ordered by name.
  Result<std::vector<LogInfo>> list_logs(Timeout timeout = kDefaultTimeout);

  /// Like `Client::send_commits`, which also sends the commits of all logs of its cluster.
  void send_commits();
  /// Returns how long the client currently collects commits between two sends: `coalescing_interval`, or up
  /// to 500 us while it sends to many nodes, or up to 2 ms while most logs are slow. Does not block.
  [[nodiscard]] Timeout get_send_interval() const;

 private:
  friend class AdminCluster;

  std::shared_ptr<Impl> impl_;
};

}  // namespace rwal
