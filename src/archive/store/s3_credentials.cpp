#include "archive/store/s3_credentials.h"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <fstream>
#include <map>
#include <sstream>

namespace rwal {
namespace {

constexpr size_t kMaxFileBytes = 256 * kKiB;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

using Section = std::map<std::string, std::string>;

/// Removes the surrounding whitespace, and a comment that starts the text or follows whitespace.
std::string strip_comment(std::string text) {
  for (size_t index = 0; index < text.size(); ++index) {
    const bool follows_whitespace = index == 0 || text[index - 1] == ' ' || text[index - 1] == '\t';
    if (follows_whitespace && (text[index] == '#' || text[index] == ';')) text.resize(index);
  }
  return boost::trim_copy(text);
}

/// Accepts the syntax of both the AWS CLI and the AWS SDKs, which no INI library does. Sections of one name
/// are merged, and the last value of a key counts.
Result<std::map<std::string, Section>> parse_sections(const std::string& text) {
  std::map<std::string, Section> sections;
  Section* section = &sections[""];
  std::string* last_value = nullptr;
  size_t last_indentation = 0;
  std::istringstream stream(text);
  size_t line_number = 1;
  for (std::string raw_line; std::getline(stream, raw_line); ++line_number) {
    const std::string line = strip_comment(raw_line);
    const size_t indentation = raw_line.find_first_not_of(" \t");
    const bool is_continuation = last_value != nullptr && indentation > last_indentation;
    // A key without a value, such as `s3 =`, is followed by its nested settings.
    if (line.empty() || (is_continuation && last_value->empty())) continue;
    if (const size_t end = line.find(']'); line.starts_with('[') && end != std::string::npos) {
      section = &sections[boost::trim_copy(line.substr(1, end - 1))];
      last_value = nullptr;
    } else if (const size_t delimiter = line.find_first_of("=:"); delimiter != std::string::npos) {
      last_value = &(*section)[boost::to_lower_copy(boost::trim_copy(line.substr(0, delimiter)))];
      // The first character of a value never starts a comment: a secret may begin with '#'.
      const std::string value = boost::trim_copy(raw_line.substr(raw_line.find_first_of("=:") + 1));
      *last_value = strip_comment("=" + value).substr(1);
      last_indentation = indentation;
    } else if (is_continuation) {
      *last_value += "\n" + line;
    } else {
      return make_error(ErrorCode::kInvalidArgument, "line {}: expected [PROFILE] or KEY = VALUE",
                        line_number);
    }
  }
  return sections;
}

}  // namespace

bool S3Credentials::is_valid() const {
  return !access_key_id.empty() && !secret_access_key.empty() &&
         std::ranges::all_of(access_key_id + secret_access_key + session_token,
                             [](char character) { return character >= ' ' && character <= '~'; });
}

Result<S3Credentials> read_credentials_file(const std::string& path, const std::string& profile) {
  const auto make_file_error = [&](std::string_view cause) {
    return make_error(ErrorCode::kIoError, "cannot use credentials_file={}: {}", path, cause);
  };
  std::ifstream file(path);
  std::string text(kMaxFileBytes + 1, '\0');
  text.resize(static_cast<size_t>(file.read(text.data(), std::ssize(text)).gcount()));
  if (!file.is_open() || file.bad()) return make_file_error(std::generic_category().message(errno));
  if (text.size() > kMaxFileBytes)
    return make_file_error(fmt::format("it has more than {} bytes", kMaxFileBytes));

  auto sections = parse_sections(text.substr(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0));
  if (!sections) return make_file_error(sections.error().message);
  auto entry = sections->find(profile);
  if (entry == sections->end())
    entry = std::ranges::find_if(*sections,
                                 [&](const auto& other) { return boost::iequals(other.first, profile); });
  if (entry == sections->end()) return make_file_error(fmt::format("it has no section [{}]", profile));
  Section& section = entry->second;
  section.try_emplace("aws_session_token", section["aws_security_token"]);
  S3Credentials credentials{section["aws_access_key_id"], section["aws_secret_access_key"],
                            section["aws_session_token"]};
  if (credentials.is_valid()) return credentials;
  return make_file_error(fmt::format(
      "section [{}] needs aws_access_key_id and aws_secret_access_key, in printable ASCII", profile));
}

}  // namespace rwal
