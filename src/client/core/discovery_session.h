#pragma once

#include "client/core/client_core.h"

namespace rwal {

/// Watches the active instances of engines on the primary, over one connection.
class DiscoverySession final : public Session {
 public:
  struct Watch {
    /// The last answer of any primary. Before the first one, `is_known` is false.
    EngineState state;
    bool is_current = false;  ///< `state` is from the present primary, whose connection is still open.
  };

  explicit DiscoverySession(ClientCore& core);

  /// The watch lasts as long as the session. Requires a valid name, and at most kMaxWatchCount of them.
  void watch_engine(const std::string& engine);

  [[nodiscard]] const std::map<std::string, Watch>& get_watches() const { return watches_; }
  /// Returns the error, such as kUnsupportedVersion, for which the session waits before its next attempt, or
  /// the one with which the nodes keep rejecting this client.
  [[nodiscard]] std::optional<Error> get_error() const;
  using Session::get_primary_error;

 private:
  void handle_message(Message& message) override;
  void handle_connection_failure(const Error& cause) override;
  TimePoint advance() override;

  std::map<std::string, Watch> watches_;
  Epoch epoch_;
  TimePoint request_time_;                   ///< When the session next sends its watches.
  std::optional<TimePoint> rejection_time_;  ///< Since when `get_primary_error` has been permanent.
  bool is_reply_pending_ = false;
  std::optional<Error> error_;
};

}  // namespace rwal
