#include "rwal/utc_time.h"

#include <algorithm>
#include <optional>

#include "base/error.h"

namespace rwal {
namespace {

namespace chrono = std::chrono;

constexpr int kMinYear = 1970;
constexpr int kMaxYear = 2261;  ///< The last whole year that 64 bits of nanoseconds hold.
constexpr size_t kMaxQuotedLength = 64;

/// Consumes the fields of a time from left to right, and keeps the first failure.
class TimeScanner {
 public:
  explicit TimeScanner(std::string_view text) : rest_(text) {}

  chrono::sys_days consume_date() {
    const chrono::year year(consume_number("year", 4, kMinYear, kMaxYear));
    require_separator("-", "'-' after the year");
    const chrono::month month(consume_number("month", 2, 1, 12));
    require_separator("-", "'-' after the month");
    const auto last_day = static_cast<unsigned>((year / month / chrono::last).day());
    return year / month / consume_number("day", 2, 1, static_cast<int>(last_day));
  }

  Duration consume_time_of_day() {
    require_separator("Tt ", "'T' and a time of day after the date");
    const chrono::minutes minutes = consume_hours_and_minutes();
    require_separator(":", "':' and a second after the minute");
    const chrono::seconds second(consume_number("second", 2, 0, 60));
    // A leap second maps to the last nanosecond of its minute.
    return minutes + std::min(second + consume_fraction(), chrono::minutes(1) - Duration(1));
  }

  chrono::minutes consume_offset() {
    chrono::minutes offset{};
    consume_character(" ");
    if (consume_character("+")) {
      offset = consume_offset_magnitude();
    } else if (consume_character("-")) {
      offset = -consume_offset_magnitude();
    } else if (rest_ == "UTC") {
      rest_ = {};
    } else {
      require_separator("Zz", "'Z' or an offset such as +01:00 after the second");
    }
    if (!rest_.empty()) record_failure("no text after the offset");
    return offset;
  }

  /// Returns what was expected at the first invalid field.
  [[nodiscard]] const std::optional<std::string>& get_failure() const { return failure_; }

 private:
  void record_failure(std::string_view expected) {
    if (!failure_) failure_ = expected;
  }

  bool consume_character(std::string_view candidates) {
    if (rest_.find_first_of(candidates) != 0) return false;
    rest_.remove_prefix(1);
    return true;
  }

  void require_separator(std::string_view candidates, std::string_view description) {
    if (!consume_character(candidates)) record_failure(description);
  }

  std::string_view consume_digits(size_t max_count = SIZE_MAX) {
    const std::string_view digits =
        rest_.substr(0, std::min(max_count, rest_.find_first_not_of("0123456789")));
    rest_.remove_prefix(digits.size());
    return digits;
  }

  int consume_number(std::string_view name, size_t digit_count, int min_value, int max_value) {
    return parse_number(consume_digits(), name, digit_count, min_value, max_value);
  }

  /// Returns `min_value` after a failure.
  int parse_number(std::string_view digits, std::string_view name, size_t digit_count, int min_value,
                   int max_value) {
    const int value = digits.size() == digit_count ? std::stoi(std::string(digits)) : -1;
    if (value >= min_value && value <= max_value) return value;
    record_failure(fmt::format("a {}-digit {} from {} to {}", digit_count, name, min_value, max_value));
    return min_value;
  }

  chrono::minutes consume_hours_and_minutes() {
    const chrono::hours hours(consume_number("hour", 2, 0, 23));
    require_separator(":", "':' after the hour");
    return hours + chrono::minutes(consume_number("minute", 2, 0, 59));
  }

  /// Accepts HH:MM, HHMM and HH.
  chrono::minutes consume_offset_magnitude() {
    const chrono::hours hours(parse_number(consume_digits(2), "hour", 2, 0, 23));
    if (rest_.empty()) return hours;
    consume_character(":");
    return hours + chrono::minutes(consume_number("minute", 2, 0, 59));
  }

  Duration consume_fraction() {
    // `date -Ins` prints a comma.
    if (!consume_character(".,")) return {};
    const std::string_view digits = consume_digits();
    if (!digits.empty() && digits.size() <= 9) return Duration(std::stoi(fmt::format("{:0<9}", digits)));
    record_failure("1 to 9 digits after '.'");
    return {};
  }

  std::string_view rest_;
  std::optional<std::string> failure_;
};

}  // namespace

Result<UtcTime> parse_utc_time(std::string_view text) {
  TimeScanner scanner(text);
  UtcTime time = scanner.consume_date();
  time += scanner.consume_time_of_day();
  time -= scanner.consume_offset();
  if (const auto& expected = scanner.get_failure()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "time={:?} is not an RFC 3339 time such as 2027-01-08T17:30:00Z: expected {}",
                      text.substr(0, kMaxQuotedLength), *expected);
  }
  return time;
}

std::string format_utc_time(UtcTime time) {
  const auto seconds = chrono::floor<chrono::seconds>(time);
  const auto day = chrono::floor<chrono::days>(seconds);
  const chrono::year_month_day date(day);
  const chrono::hh_mm_ss time_of_day(seconds - day);
  const int64_t nanoseconds =
      (time.time_since_epoch().count() % std::nano::den + std::nano::den) % std::nano::den;
  return fmt::format("{:04}-{:02}-{:02}T{:02}:{:02}:{:02}.{:09}Z", static_cast<int>(date.year()),
                     static_cast<unsigned>(date.month()), static_cast<unsigned>(date.day()),
                     time_of_day.hours().count(), time_of_day.minutes().count(),
                     time_of_day.seconds().count(), nanoseconds);
}

}  // namespace rwal
