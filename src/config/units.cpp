#include "config/units.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <limits>
#include <optional>
#include <span>

namespace rwal {
namespace {

struct Unit {
  std::string_view suffix;
  uint64_t factor = 1;
};

// Both tables are in descending order of factor.
constexpr auto kDurationUnits = std::to_array<Unit>({
    {"d", 86'400'000'000'000},
    {"h", 3'600'000'000'000},
    {"m", 60'000'000'000},
    {"s", 1'000'000'000},
    {"ms", 1'000'000},
    {"us", 1000},
    {"ns", 1},
});
constexpr auto kSizeUnits = std::to_array<Unit>({
    {"TiB", 1024 * kGiB},
    {"TB", 1'000'000'000'000},
    {"GiB", kGiB},
    {"GB", 1'000'000'000},
    {"MiB", kMiB},
    {"MB", 1'000'000},
    {"KiB", kKiB},
    {"kB", 1000},
    {"KB", 1000},
    {"B", 1},
    {"", 1},
});

std::optional<uint64_t> parse_quantity(std::string_view text, std::span<const Unit> units) {
  // For a `long double`, libstdc++ 12 calls `strlen` on text that may be "nan".
  const std::string terminated_text(text);
  text = terminated_text;
  long double number = 0;
  const auto [number_end, error] =
      std::from_chars(text.data(), text.data() + text.size(), number, std::chars_format::fixed);
  text.remove_prefix(number_end - text.data());
  if (text.starts_with(' ')) text.remove_prefix(1);
  const auto unit = std::ranges::find(units, text, &Unit::suffix);
  if (error != std::errc() || unit == units.end()) return std::nullopt;
  const long double value = std::round(number * static_cast<long double>(unit->factor));
  if (std::isnan(value) || number < 0 || value > std::numeric_limits<int64_t>::max()) return std::nullopt;
  return static_cast<uint64_t>(value);
}

/// `value` is nonzero.
std::string format_quantity(uint64_t value, std::span<const Unit> units) {
  const auto unit = std::ranges::find_if(units, [&](const Unit& other) { return value % other.factor == 0; });
  return fmt::format("{}{}", value / unit->factor, unit->suffix);
}

}  // namespace

Result<bool> parse_boolean(std::string_view text) {
  if (text == "true" || text == "false") return text == "true";
  return make_error(ErrorCode::kInvalidArgument, "{:?} is not true or false", text);
}

Result<uint64_t> parse_unsigned(std::string_view text) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error == std::errc() && end == text.data() + text.size()) return value;
  return make_error(ErrorCode::kInvalidArgument, "{:?} is not an unsigned 64-bit integer", text);
}

Result<Duration> parse_duration(std::string_view text) {
  if (text == "0") return Duration::zero();
  if (const auto value = parse_quantity(text, kDurationUnits)) return Duration(*value);
  return make_error(ErrorCode::kInvalidArgument, "{:?} is not a duration such as 500us, 250ms or 3s", text);
}

std::string format_duration(Duration duration) {
  if (duration < Duration::zero()) return "-" + format_quantity(-duration.count(), kDurationUnits);
  return duration == Duration::zero() ? "0s" : format_quantity(duration.count(), kDurationUnits);
}

Result<uint64_t> parse_size(std::string_view text) {
  if (const auto value = parse_quantity(text, kSizeUnits)) return *value;
  return make_error(ErrorCode::kInvalidArgument, "{:?} is not a size such as 4096, 64MiB or 4GB", text);
}

std::string format_size(uint64_t byte_count) {
  return byte_count == 0 ? "0B" : format_quantity(byte_count, kSizeUnits);
}

std::string format_rounded_size(uint64_t byte_count) {
  for (const Unit& unit : kSizeUnits) {
    if (unit.factor % 1000 == 0 && byte_count >= unit.factor) {
      return fmt::format("{:.1f}{}", static_cast<double>(byte_count) / static_cast<double>(unit.factor),
                         unit.suffix);
    }
  }
  return format_size(byte_count);
}

}  // namespace rwal
