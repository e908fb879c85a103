#pragma once

#include "archive/object_store.h"

namespace rwal {

struct S3Options {
  std::string endpoint;  ///< SCHEME://HOST[:PORT]. Requests use path-style addresses.
  std::string region;
  std::string ca_file;  ///< Empty selects the system's certificate authorities.
  std::string bucket;
  std::string key_prefix;  ///< Empty, or ends with a slash.
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;  ///< Empty unless the credentials are temporary.
};

std::unique_ptr<ObjectStore> make_s3_object_store(S3Options options);

}  // namespace rwal
