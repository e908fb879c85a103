#pragma once

#include "client/core/writer_session.h"
#include "simulation/client_process.h"

namespace rwal::simulation {

/// Submits commits of one size at a constant rate, and measures their latency.
class SteadyWriter final : public ClientProcess {
 public:
  SteadyWriter(World& world, Duration interval, uint64_t record_bytes, SimulatedLog* log = nullptr)
      : ClientProcess(world, log != nullptr ? "steady-" + log->entry.log_name : "steady", log),
        interval_(interval),
        filler_(record_bytes, 'x') {}

  /// Returns when the last confirmed commit was submitted.
  [[nodiscard]] TimePoint get_progress_time() const { return progress_time_; }
  [[nodiscard]] uint64_t get_unconfirmed_count() const { return unconfirmed_count_; }
  /// Returns the highest latency of an outcome since the last call.
  Duration take_max_latency() { return std::exchange(max_latency_, {}); }

 private:
  Duration run_step() override;

  const Duration interval_;
  const std::string filler_;
  const uint32_t writer_index_ = get_log().history.add_writer({});
  TimePoint progress_time_;
  uint64_t unconfirmed_count_ = 0;
  Duration max_latency_{};
  WriterChannel channel_{get_core()};
  BufferBudget budget_{64 * kMiB};
  WriterSession session_{get_core(), channel_, budget_, ""};
};

}  // namespace rwal::simulation
