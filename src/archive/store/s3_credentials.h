#pragma once

#include <string>

#include "base/error.h"

namespace rwal {

struct S3Credentials {
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;  ///< Empty unless the credentials are temporary.

  friend bool operator==(const S3Credentials&, const S3Credentials&) = default;
  /// Returns true if both keys are set, and all values are printable ASCII that an HTTP header can carry.
  [[nodiscard]] bool is_valid() const;
};

/// Reads the section `profile` of an AWS shared credentials file. No error repeats the file's contents.
Result<S3Credentials> read_credentials_file(const std::string& path, const std::string& profile);

}  // namespace rwal
