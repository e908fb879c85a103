#include "base/error.h"
#include "fuzz_target.h"
#include "rwal/outcome.h"
#include "rwal/utc_time.h"

// The input is the value of `--from-time` or of `--log-id`, or a commit id.

namespace rwal {

std::vector<std::string> create_seed_inputs() {
  return {"2027-01-08T17:30:00Z", "2261-12-31 23:59:60.123456789-23:59", "0123456789abcdef",
          format_commit_id({})};
}

void check_input(std::string_view input) {
  if (const auto log_id = parse_log_id(input))
    RWAL_ASSERT(parse_log_id(format_log_id(*log_id)).value() == *log_id, "log_id={:?} fails a round trip",
                input);
  if (const auto commit_id = parse_commit_id(input))
    RWAL_ASSERT(parse_commit_id(format_commit_id(*commit_id)).value() == *commit_id,
                "commit_id={:?} fails a round trip", input);
  const auto time = parse_utc_time(input);
  if (!time) return;
  const std::string text = format_utc_time(*time);
  // An offset can move a time out of the years that the parser accepts.
  if (text.starts_with("1969-12-31") || text.starts_with("2262-01-01")) return;
  RWAL_ASSERT(parse_utc_time(text).value() == *time, "time={:?} fails a round trip", input);
}

}  // namespace rwal
