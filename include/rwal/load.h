#pragma once

#include <map>

#include "rwal/client.h"

// The load and the statistics of `rwal bench`, for measuring an engine. Link with the CMake target
// rwal::load.

namespace rwal::load {

/// Parses a number with a unit of ns, us, ms, s, m, h or d, for example "250ms".
Result<Timeout> parse_duration(std::string_view text);

/// Returns $RWAL_CONFIG, or an empty string. Use it as the initial value of --config: with CLI11's `envname`,
/// a subcommand that is not selected would overwrite the option of the selected one.
std::string get_default_config_path();

/// After this call SIGINT and SIGTERM only end the load, and set `is_interrupted`.
void install_interruption_handler();
bool is_interrupted();

/// Generates incompressible records, whose sizes vary by 20% around `record_bytes`. Not thread-safe.
class RecordGenerator {
 public:
  RecordGenerator(uint64_t min_record_count, uint64_t max_record_count, uint64_t record_bytes);

  /// The result is valid until the next call.
  std::span<const Record> generate_records();

 private:
  struct Impl;
  std::shared_ptr<Impl> impl_;
};

/// Returns a random index below `count`, from the Zipf distribution with exponent 1. Thread-safe.
uint32_t draw_zipf_index(uint32_t count);

struct RunOptions {
  double rate = 0;  ///< Poisson arrivals per second. Zero for a closed loop.
  Timeout duration{};
  Timeout timeout = kDefaultTimeout;  ///< Of each operation.
};

/// Schedules and measures one run. Every time is relative to the start of `execute_run`.
class Run {
 public:
  static Result<Run> create(const RunOptions& options);

  /// Runs `offer_load` on each of `thread_count` new threads. Calls `on_tick` every few milliseconds until
  /// they have ended, and once afterwards.
  void execute_run(size_t thread_count, const std::function<void()>& offer_load,
                   const std::function<void()>& on_tick);

  /// Thread-safe.
  [[nodiscard]] Timeout get_time() const;
  /// Returns the next arrival of the open loop, or nothing after `duration`.
  std::optional<Timeout> draw_arrival_time();
  /// Returns the current time, or nothing after an interruption.
  [[nodiscard]] std::optional<Timeout> wait_until(Timeout time) const;

  /// Records that the operation of `arrival_time` has just ended, with `error` if it failed. Thread-safe.
  void record_result(Timeout arrival_time, std::optional<ErrorCode> error);
  /// Returns the counts and latencies in the format of `rwal bench`, with a value for each of `durations`.
  [[nodiscard]] std::string format_report(bool is_json,
                                          const std::map<std::string, Timeout>& durations) const;

 private:
  struct Impl;
  explicit Run(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}

  std::shared_ptr<Impl> impl_;
};

}  // namespace rwal::load
