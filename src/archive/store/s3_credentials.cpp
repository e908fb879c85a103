#include "archive/store/s3_credentials.h"

#include <algorithm>
#include <boost/property_tree/ini_parser.hpp>
#include <fstream>
#include <sstream>

namespace rwal {
namespace {

constexpr size_t kMaxFileBytes = 256 * kKiB;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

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

  std::istringstream stream(text.starts_with(kByteOrderMark) ? text.substr(kByteOrderMark.size()) : text);
  boost::property_tree::iptree document;
  try {
    read_ini(stream, document);
  } catch (const boost::property_tree::ini_parser_error& error) {
    return make_file_error(fmt::format("line {}: {}", error.line(), error.message()));
  }
  const auto section = document.find(profile);
  if (section == document.not_found()) return make_file_error(fmt::format("it has no section [{}]", profile));
  S3Credentials credentials{section->second.get("aws_access_key_id", ""),
                            section->second.get("aws_secret_access_key", ""),
                            section->second.get("aws_session_token", "")};
  if (credentials.is_valid()) return credentials;
  return make_file_error(fmt::format(
      "section [{}] needs aws_access_key_id and aws_secret_access_key, in printable ASCII", profile));
}

}  // namespace rwal
