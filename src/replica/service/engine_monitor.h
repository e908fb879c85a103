#pragma once

#include "replica/service/instance_table.h"

namespace rwal {

/// Lists the engines of the log on the primary, and reports their problems. An engine exists while it owns a
/// consumer or has a running instance, so the next primary also knows one whose instances are all dead.
class EngineMonitor {
 public:
  /// A condition becomes a problem after this time, which exceeds that of a takeover or a failover.
  static constexpr Duration kProblemDelay = std::chrono::seconds(5);

  EngineMonitor(const TimePoint& now, const LocalLog& log, const InstanceTable& instances)
      : now_(now), log_(log), instances_(instances) {}

  void handle_tick();
  /// Reports that the state of an instance may have changed.
  void record_change() { is_current_ = false; }
  /// Returns true if the conditions were evaluated after the last `record_change`.
  [[nodiscard]] bool is_current() const { return is_current_; }
  [[nodiscard]] std::vector<EngineStatus> list_engines() const;
  void add_problems(std::vector<Problem>& problems) const;

  /// Removes the consumers of `engine`. Fails with kInvalidArgument while it has a connected instance.
  Result<void> retire_engine(const std::string& engine, Sequencer& sequencer);

 private:
  struct Condition {
    Problem problem;
    TimePoint start_time;
  };

  const TimePoint& now_;
  const LocalLog& log_;
  const InstanceTable& instances_;

  /// The engines that this primary has seen active without a consumer, as all are below kEngineFormatVersion.
  std::set<std::string> unrecorded_engines_;
  std::map<std::pair<std::string, std::string>, Condition> conditions_;  ///< By engine and `Problem::kind`.
  TimePoint evaluation_time_;
  bool is_current_ = true;
};

}  // namespace rwal
