#pragma once

#include "engine/core/checkpoint_policy.h"
#include "engine/runtime/host_driver.h"

namespace rwal {

/// Returns the name of the instance's consumer.
inline std::string get_consumer_name(const EngineOptions& options) {
  return options.name + "-" + options.instance;
}

/// Saves the engine's checkpoints on its own thread, and advances the consumer after each one. A failed save
/// ends the host.
class Checkpointer {
 public:
  /// `position` is that of the loaded checkpoint, and `consumer_lsn` that of the consumer.
  Checkpointer(Client client, Engine& engine, const EngineOptions& options, HostDriver& driver,
               const Position& position, Lsn consumer_lsn);

  /// Thread-safe.
  void request_checkpoint();
  /// Ends the thread and saves a final checkpoint. Returns the error of a failed save. Call it at most once.
  Result<void> stop();

 private:
  void run_checkpoints(const std::stop_token& stop_token);
  void save_checkpoint();
  void evict_stalled_consumers(Timeout eviction_timeout);
  void report_warning(const std::string& message) const;

  Client client_;
  Engine& engine_;
  const EngineOptions& options_;
  HostDriver& driver_;
  const std::string consumer_;

  // Used by the thread, and after it has ended.
  CheckpointPolicy policy_;
  Position saved_position_;
  Result<void> status_;
  Lsn consumer_lsn_;
  std::optional<ErrorCode> reported_failure_;

  std::mutex mutex_;
  std::condition_variable_any requested_;
  bool is_requested_ = false;  ///< Guarded by `mutex_`.
  std::jthread thread_;
};

}  // namespace rwal
