#pragma once

#include "replica/replication/batch_clock.h"

namespace rwal {

/// The descriptions of the two entries of `rwal history` that enclose a period of uncertain times start with
/// these texts. They are part of the log's format.
inline constexpr std::string_view kUncertainPeriodStart = "time uncertain";
inline constexpr std::string_view kUncertainPeriodEnd = "time certain";

/// Decides which of the primary's batches start and end a period of uncertain times.
class UncertainPeriodRecorder {
 public:
  /// Continues a period that `requests` has open.
  UncertainPeriodRecorder(const TimePoint& now, const BatchClock& clock, const RequestTable& requests);

  /// Call for each batch. Returns the description of a change that the batch must record, if any.
  std::optional<std::string> handle_batch(TimeUncertainty uncertainty);

 private:
  const TimePoint& now_;
  const BatchClock& clock_;
  bool is_period_open_ = false;
  /// A period ends this long after its last uncertain batch. The delay grows with each period, so that an
  /// unstable clock does not displace the operators' changes from the bounded history.
  Duration end_delay_{};
  TimePoint min_end_time_;
};

}  // namespace rwal
