#include "protocol/deny_list.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <boost/multiprecision/cpp_int.hpp>
#include <ctime>
#include <sstream>
#include <vector>

#include "base/names.h"
#include "rwal/utc_time.h"

namespace rwal {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
/// RFC 5280 limits a serial number to 20 bytes.
constexpr size_t kMaxSerialDigitCount = 40;
/// A serial number of up to 32 bits is not random, so two authorities can both have issued it.
constexpr size_t kMaxSequentialDigitCount = 8;
constexpr std::string_view kExpiryKey = "notafter=";
constexpr int kMaxUtcTimeYear = 2261;

bool is_unquoted_character(unsigned char character) {
  return std::isalnum(character) != 0 ||
         std::string_view("-_.:@/").find(static_cast<char>(character)) != std::string_view::npos;
}

/// Returns true if the last word of the lower-case `comment` continues with an entry.
bool ends_with_entry(const std::string& comment) {
  const bool ends_with_quote = comment.size() > 1 && (comment.ends_with('"') || comment.ends_with('\''));
  // The spaces of a quoted value do not end the word.
  const size_t word_end =
      ends_with_quote ? comment.rfind(comment.back(), comment.size() - 2) : std::string::npos;
  const std::string last_word = comment.substr(comment.find_last_of(" \t#", word_end) + 1);
  return last_word.find("name=", 1) != std::string::npos || last_word.find("serial=", 1) != std::string::npos;
}

/// Returns true if `text` is empty or a comment. An entry that is appended to a file without a final newline
/// continues the last word of a comment, so such a comment is invalid.
bool is_valid_line_end(const std::string& text) {
  const std::string comment = boost::to_lower_copy(boost::trim_copy(text));
  return comment.empty() ||
         (comment.starts_with('#') && !ends_with_entry(comment) &&
          !ends_with_entry(boost::trim_copy(comment.substr(0, comment.rfind(kExpiryKey)))));
}

/// Returns a Unix time in seconds.
std::optional<int64_t> parse_expiry_time(const std::string& text) {
  if (const Result<UtcTime> time = parse_utc_time(text))
    return std::chrono::floor<std::chrono::seconds>(time->time_since_epoch()).count();
  // A certificate can expire in the year 9999, beyond the range of `UtcTime`.
  std::tm fields{};
  const char* end = strptime(text.c_str(), "%Y-%m-%d %H:%M:%SZ", &fields);
  if (end == nullptr || *end != '\0' || fields.tm_year + 1900 <= kMaxUtcTimeYear) return std::nullopt;
  return timegm(&fields);
}

/// Returns the value at the start of `text` without its quotes, or an empty string if `text` is invalid.
std::string parse_entry_value(const std::string& text) {
  if (text.starts_with('"') || text.starts_with('\'')) {
    const size_t end = text.find(text.front(), 1);
    return end != std::string::npos && is_valid_line_end(text.substr(end + 1))
               ? boost::trim_copy(text.substr(1, end - 1))
               : "";
  }
  const auto end = std::ranges::find_if_not(text, is_unquoted_character);
  const bool is_delimited = end == text.end() || *end != '#';
  return is_delimited && is_valid_line_end({end, text.end()}) ? std::string(text.begin(), end) : "";
}

/// No message has the line, because a wrong path could name a key file.
Result<void> make_syntax_error() {
  return make_error(
      {ErrorCode::kInvalidArgument,
       "is not serial=HEXADECIMAL, serial=HEXADECIMAL notAfter=RFC3339_TIME or name=NAME; put each "
       "entry on its own line, and quote a NAME that has spaces or other special characters"});
}

/// `number` is normalized `text`. Returns it, and for a random number also the decimal reading of `text`. At
/// most one of the two belongs to a certificate.
std::vector<std::string> list_serial_numbers(const std::string& text, const std::string& number) {
  if (text.find_first_not_of("0123456789") != std::string::npos || number.empty()) return {number};
  std::string converted =
      normalize_serial_number(boost::multiprecision::uint256_t(number).str(0, std::ios::hex));
  if (converted.size() <= kMaxSequentialDigitCount) return {number};
  return {number, std::move(converted)};
}

/// `text` follows `serial=`.
Result<void> add_serial_entry(std::string text, DenyList& list, const AmbiguityCheck& is_ambiguous) {
  std::optional<int64_t> expiry_time;
  const size_t comment_index = std::min(text.find('#'), text.size());
  if (const size_t key_index = boost::to_lower_copy(text).find(kExpiryKey); key_index < comment_index) {
    const size_t time_index = key_index + kExpiryKey.size();
    expiry_time = parse_expiry_time(
        boost::trim_copy_if(text.substr(time_index, comment_index - time_index), boost::is_any_of(" \t\"'")));
    if (!expiry_time || !is_valid_line_end(text.substr(comment_index))) return make_syntax_error();
    text.resize(key_index);
  }
  const std::string value = parse_entry_value(text);
  const std::string number = normalize_serial_number(value);
  if (value.empty() || number.size() > kMaxSerialDigitCount ||
      number.find_first_not_of("0123456789ABCDEF") != std::string::npos)
    return make_syntax_error();
  if (!expiry_time && number.size() <= kMaxSequentialDigitCount && is_ambiguous && is_ambiguous(number)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "is ambiguous: several authorities can have issued serial={}; replace it with the output of "
        "`openssl x509 -noout -serial -enddate -dateopt iso_8601 -in FILE | paste -s`",
        number);
  }
  for (const std::string& serial_number : list_serial_numbers(value, number)) {
    if (expiry_time) {
      list.expiry_times_by_serial_number[serial_number].insert(*expiry_time);
    } else {
      list.serial_numbers.insert(serial_number);
    }
  }
  return {};
}

Result<void> add_entry(const std::string& line, DenyList& list, const AmbiguityCheck& is_ambiguous) {
  const size_t separator = line.find('=');
  if (separator == std::string::npos) return make_syntax_error();
  const std::string key = boost::to_lower_copy(boost::trim_copy(line.substr(0, separator)));
  const std::string text = boost::trim_copy(line.substr(separator + 1));
  if (key == "serial") return add_serial_entry(text, list, is_ambiguous);
  const std::string name = parse_entry_value(text);
  if (key != "name" || name.empty() || !is_printable_utf8(name)) return make_syntax_error();
  list.names.insert(name);
  return {};
}

}  // namespace

std::string normalize_serial_number(std::string digits) {
  boost::to_upper(digits);
  std::erase(digits, ':');
  return digits.erase(0, digits.find_first_not_of('0', digits.starts_with("0X") ? 2 : 0));
}

Result<void> add_deny_list_entries(std::string_view text, DenyList& list,
                                   const AmbiguityCheck& is_ambiguous) {
  std::string normalized = boost::replace_all_copy(std::string(text), "\r\n", "\n");
  std::ranges::replace(normalized, '\r', '\n');
  Result<void> result;
  std::istringstream lines(normalized);
  std::string line;
  for (size_t line_number = 1; std::getline(lines, line); ++line_number) {
    if (line.starts_with(kByteOrderMark)) line.erase(0, kByteOrderMark.size());
    if (is_valid_line_end(line)) continue;
    if (const Result<void> added = add_entry(line, list, is_ambiguous); !added && result)
      result = make_error(added.error().code, "line {} {}", line_number, added.error().message);
  }
  return result;
}

Result<DenyList> parse_deny_list(std::string_view text, const AmbiguityCheck& is_ambiguous) {
  DenyList list;
  RWAL_RETURN_IF_ERROR(add_deny_list_entries(text, list, is_ambiguous));
  return list;
}

}  // namespace rwal
