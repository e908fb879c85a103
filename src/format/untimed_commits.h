#pragma once

#include "base/error.h"
#include "format/log_position.h"
#include "rwal/utc_time.h"

namespace rwal {

/// The error of a search for a `time` that may be among the commits through `last_untimed_lsn`. `first_time`
/// is that of the next batch, if it is known.
inline Error create_untimed_commit_error(UtcTime time, std::optional<UtcTime> first_time,
                                         Lsn last_untimed_lsn) {
  return format_error(ErrorCode::kNotFound,
                      "time={} is before {}: release 0.1 wrote the commits through lsn={} without a time",
                      format_utc_time(time),
                      first_time ? "first_time=" + format_utc_time(*first_time) : "the first time",
                      last_untimed_lsn);
}

}  // namespace rwal
