#pragma once

#include <condition_variable>
#include <mutex>

#include "client/core/discovery_session.h"
#include "client/runtime/log_thread.h"

namespace rwal {

/// Connects the application to a `DiscoverySession` on a network thread. See `Client` for the calls of the
/// same name. Thread-safe.
class InstanceCache {
 public:
  explicit InstanceCache(LogThread& thread) : thread_(thread) {}
  ~InstanceCache();

  Result<std::optional<ActiveInstance>> get_active_instance(const std::string& engine, TimePoint deadline);
  Result<std::optional<ActiveInstance>> wait_for_instance_change(
      const std::string& engine, const std::optional<ActiveInstance>& previous, TimePoint deadline);
  /// Returns the last answer, if there is one, without blocking. Starts the watch like the other calls.
  std::optional<ActiveInstance> find_active_instance(const std::string& engine);

 private:
  /// Requires `mutex_`. The result is valid while this object is.
  Result<const DiscoverySession::Watch*> start_watch(const std::string& engine);
  /// Runs on the network thread.
  void publish_state();

  LogThread& thread_;
  std::optional<DiscoverySession> session_;  ///< Used only on the network thread.

  std::mutex mutex_;
  std::condition_variable state_published_;
  // Guarded by `mutex_`.
  std::map<std::string, DiscoverySession::Watch> watches_;
  std::optional<Error> error_;
  Error unavailable_error_{ErrorCode::kUnavailable, "the primary did not answer within the timeout"};
};

}  // namespace rwal
