#pragma once

#include "archive/store/s3_credentials.h"

namespace rwal {

struct S3Options {
  std::string endpoint;  ///< SCHEME://HOST[:PORT]. Requests use path-style addresses.
  std::string region;
  std::string ca_file;  ///< Empty selects the system's certificate authorities.
  std::string bucket;
  std::string key_prefix;     ///< Empty, or ends with a slash.
  S3Credentials credentials;  ///< Used if `credentials_file` is empty.
  std::string credentials_file;
  std::string profile;  ///< The section of `credentials_file`.
};

}  // namespace rwal
