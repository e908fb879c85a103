#pragma once

#include <map>
#include <mutex>

#include "archive/store/s3_attempt.h"
#include "archive/store/stall_estimator.h"

namespace rwal {

/// Signs and sends S3 requests, and retries those that fail or stall. Thread-safe.
class S3Transport {
 public:
  explicit S3Transport(S3Options options) : options_(std::move(options)) {}

  /// Returns the first response that is neither a transient error nor a rejection of the credentials. Two
  /// attempts can run at once, so `request` must be idempotent.
  Result<S3Response> send_request(S3Request request);

 private:
  class Exchange;
  /// Owns the open connections.
  using MultiHandle = std::unique_ptr<CURLM, decltype(&curl_multi_cleanup)>;

  /// While the file is unusable, as during a rotation, it returns the last credentials that it has read.
  Result<S3Credentials> load_credentials();

  const S3Options options_;

  // Guarded by `mutex_`.
  std::mutex mutex_;
  std::vector<MultiHandle> idle_handles_;
  std::map<std::pair<S3Request::Kind, bool>, StallEstimator> estimators_;  ///< By kind, and small or large.
  S3Credentials file_credentials_;
  std::string credentials_error_;  ///< Why `file_credentials_` are outdated. Empty if they are not.
};

tl::unexpected<Error> make_request_error(ErrorCode code, const S3Request& request, std::string_view cause);
std::string describe_response(const S3Response& response);
bool is_cold_storage_response(const S3Response& response);
/// A server that does not know x-amz-checksum headers requires Content-MD5 for a bucket with Object Lock.
bool is_md5_required(const S3Response& response);

}  // namespace rwal
