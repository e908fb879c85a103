#pragma once

#include <vector>

#include "format/control_record.h"
#include "simulation/context.h"

namespace rwal::simulation {

/// Checks the times of committed batches, and where readers start by time. Throws `Violation`.
class TimeChecker {
 public:
  struct BatchTime {
    Lsn last_lsn;
    Duration unix_time{};
    bool has_reset = false;
    BatchIndex commit_batch_index;  ///< The batch was formed after this one was committed.
    /// Set if the batch starts (true) or ends (false) a period of uncertain times.
    std::optional<bool> is_uncertain;

    void apply_record(const ControlRecord& record);
  };

  struct Clocks {
    Duration shared_time{};             ///< The highest time that the clocks of two nodes have shown.
    std::optional<Duration> true_time;  ///< Set while at most one clock has ever been wrong.
  };

  /// Call for each batch, from batch 1 on, at the time of its commit.
  void record_committed_batch(const BatchTime& batch, const Clocks& clocks);
  /// Returns each lsn after which a run of times reaches `unix_time`, through the first commit that has
  /// reached it. A search needs only the commits on both sides of these boundaries.
  [[nodiscard]] std::vector<Lsn> find_boundaries(Duration unix_time) const;
  /// `lsn` is the first one that a reader with `from_unix_time` has received.
  void check_reader_start(Duration from_unix_time, Lsn lsn) const;

  /// Element 0 belongs to lsn 1.
  [[nodiscard]] const std::vector<Duration>& get_commit_times() const { return commit_times_; }

 private:
  [[nodiscard]] Lsn find_first_lsn(Duration unix_time) const;
  void check_accuracy(const BatchTime& batch, Duration true_time) const;

  std::vector<Duration> commit_times_;
  std::vector<BatchTime> batches_;
  std::vector<Duration> true_commit_times_{Duration{}};  ///< By batch index.
  Duration last_time_{1};
  bool is_uncertain_ = false;
};

}  // namespace rwal::simulation
