#include "protocol/deny_list.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <sstream>

#include "base/names.h"

namespace rwal {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
/// RFC 5280 limits a serial number to 20 bytes.
constexpr size_t kMaxSerialDigitCount = 40;

bool is_unquoted_character(unsigned char character) {
  return std::isalnum(character) != 0 ||
         std::string_view("-_.:@/").find(static_cast<char>(character)) != std::string_view::npos;
}

/// Returns true if `text` is empty or a comment. An entry that is appended to a file without a final newline
/// continues the last word of a comment, so such a comment is invalid.
bool is_valid_line_end(const std::string& text) {
  const std::string comment = boost::to_lower_copy(boost::trim_copy(text));
  const bool ends_with_quote = comment.size() > 1 && (comment.ends_with('"') || comment.ends_with('\''));
  // The spaces of a quoted value do not end the word.
  const size_t word_end =
      ends_with_quote ? comment.rfind(comment.back(), comment.size() - 2) : std::string::npos;
  const std::string last_word = comment.substr(comment.find_last_of(" \t#", word_end) + 1);
  return comment.empty() || (comment.starts_with('#') && last_word.find("name=", 1) == std::string::npos &&
                             last_word.find("serial=", 1) == std::string::npos);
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

/// Returns false if `line` is invalid.
bool add_entry(const std::string& line, DenyList& list) {
  const size_t separator = line.find('=');
  if (separator == std::string::npos) return false;
  const std::string key = boost::to_lower_copy(boost::trim_copy(line.substr(0, separator)));
  const std::string value = parse_entry_value(boost::trim_copy(line.substr(separator + 1)));
  if (value.empty() || !is_printable_utf8(value)) return false;
  if (key == "name") {
    list.names.insert(value);
    return true;
  }
  const std::string& digits = *list.serial_numbers.insert(normalize_serial_number(value)).first;
  return key == "serial" && digits.size() <= kMaxSerialDigitCount &&
         digits.find_first_not_of("0123456789ABCDEF") == std::string::npos;
}

}  // namespace

std::string normalize_serial_number(std::string digits) {
  boost::to_upper(digits);
  std::erase(digits, ':');
  return digits.erase(0, digits.find_first_not_of('0', digits.starts_with("0X") ? 2 : 0));
}

Result<DenyList> parse_deny_list(std::string_view text) {
  std::string normalized = boost::replace_all_copy(std::string(text), "\r\n", "\n");
  std::ranges::replace(normalized, '\r', '\n');
  DenyList list;
  std::istringstream lines(normalized);
  std::string line;
  for (size_t line_number = 1; std::getline(lines, line); ++line_number) {
    if (line.starts_with(kByteOrderMark)) line.erase(0, kByteOrderMark.size());
    // The message omits the line, because a wrong path could name a key file.
    if (!is_valid_line_end(line) && !add_entry(line, list)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "line {} is not serial=HEXADECIMAL or name=NAME; put each entry on its own line, and "
                        "quote a NAME that has spaces or other special characters",
                        line_number);
    }
  }
  return list;
}

}  // namespace rwal
