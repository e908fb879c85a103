#include "archive/store/s3_transport.h"

#include <fmt/ranges.h>
#include <openssl/evp.h>

#include <list>
#include <optional>
#include <random>

namespace rwal {
namespace {

using namespace std::chrono_literals;

constexpr unsigned kMaxAttemptCount = 10;
/// Doubles with each attempt, so that the attempts of one request span 2.5 to 5 s.
constexpr Duration kInitialBackoff = 10ms;
/// No attempt starts later than this after the first.
constexpr Duration kRetryPeriod = 20s;
constexpr uint64_t kMaxSmallTransferBytes = 512 * kKiB;
constexpr int64_t kMaxRunningAttemptCount = 2;

std::vector<unsigned char> hash_body(const S3Request& request, const EVP_MD* algorithm) {
  std::vector<unsigned char> digest(EVP_MD_get_size(algorithm));
  const int status =
      EVP_Digest(request.body.data(), request.body.size(), digest.data(), nullptr, algorithm, nullptr);
  RWAL_ASSERT(status == 1, "OpenSSL cannot compute algorithm={}", EVP_MD_get0_name(algorithm));
  return digest;
}

/// libcurl 7.88 adds no x-amz-content-sha256 header. Object Lock requires a checksum header as well.
/// SeaweedFS 4.18 verifies Content-MD5, but no SHA-256 header.
void add_digest_headers(S3Request& request) {
  request.headers.push_back(
      fmt::format("x-amz-content-sha256: {:02x}", fmt::join(hash_body(request, EVP_sha256()), "")));
  if (request.kind != S3Request::Kind::kPut) return;
  const std::vector<unsigned char> md5 = hash_body(request, EVP_md5());
  std::vector<char> base64(2 * md5.size());
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(base64.data()), md5.data(), static_cast<int>(md5.size()));
  request.headers.push_back(fmt::format("Content-MD5: {}", base64.data()));
}

bool is_transient(const S3Response& response) {
  switch (response.status) {
    case 400: {
      const std::string code = response.get_error_code();
      return code == "RequestTimeout" || code == "BadDigest" || code == "XAmzContentSHA256Mismatch";
    }
    case 408:
    case 409:  // A concurrent conditional PUT of the same key.
    case 429:
    case 500:
    case 502:
    case 503:
    case 504:
      return true;
    default:
      return false;
  }
}

bool is_transient(CURLcode code) {
  return code != CURLE_PEER_FAILED_VERIFICATION && code != CURLE_SSL_CACERT_BADFILE &&
         code != CURLE_WRITE_ERROR && code != CURLE_URL_MALFORMAT;
}

/// ExpiredToken has status 400.
bool may_reject_credentials(const S3Response& response) {
  return response.status == 400 || response.status == 401 || response.status == 403;
}

Duration draw_backoff(unsigned attempt_count) {
  const Duration max_backoff = kInitialBackoff * (1U << (attempt_count - 1));
  std::random_device random_device;
  return Duration(std::uniform_int_distribution(max_backoff.count() / 2, max_backoff.count())(random_device));
}

}  // namespace

/// The attempts of one request. A stalled attempt keeps running beside its retry, so a threshold that is too
/// short costs a duplicate transfer and never fails a request.
class S3Transport::Exchange {
 public:
  Exchange(S3Transport& transport, CURLM* multi, StallEstimator& estimator, const S3Request& request)
      : transport_(transport),
        multi_(multi),
        estimator_(estimator),
        request_(request),
        stall_threshold_(std::min(estimator.get_threshold(), kRetryPeriod / 2)) {}

  Result<S3Response> run_attempts() {
    while (true) {
      if (TimePoint::clock::now() >= get_next_attempt_time()) RWAL_RETURN_IF_ERROR(start_attempt());
      int unused_count = 0;
      curl_multi_perform(multi_, &unused_count);
      for (S3Attempt& attempt : attempts_) attempt.update_progress(TimePoint::clock::now());
      while (const CURLMsg* message = curl_multi_info_read(multi_, &unused_count)) {
        const auto attempt = std::ranges::find(attempts_, message->easy_handle, &S3Attempt::get_handle);
        if (auto result = finish_attempt(*attempt, message->data.result)) return std::move(*result);
        attempts_.erase(attempt);
        backoff_end_time_ = TimePoint::clock::now() + draw_backoff(attempt_count_);
      }
      const TimePoint next_time = get_next_attempt_time();
      if (attempts_.empty() && next_time == TimePoint::max()) return make_failure();
      const Duration timeout = std::clamp<Duration>(next_time - TimePoint::clock::now(), 0s, 1s);
      curl_multi_poll(multi_, nullptr, 0,
                      static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(timeout).count()),
                      nullptr);
    }
  }

 private:
  [[nodiscard]] TimePoint get_next_attempt_time() const {
    TimePoint time = backoff_end_time_;
    for (const S3Attempt& attempt : attempts_)
      time = std::max(time, attempt.get_progress_time() + stall_threshold_);
    return attempt_count_ < kMaxAttemptCount && time <= start_time_ + kRetryPeriod ? time : TimePoint::max();
  }

  Result<void> start_attempt() {
    RWAL_ASSIGN_OR_RETURN(S3Credentials credentials, transport_.load_credentials());
    if (!attempts_.empty()) stall_threshold_ *= 2;
    // On a server that is merely slow, the oldest attempt finishes first.
    if (std::ssize(attempts_) == kMaxRunningAttemptCount) attempts_.pop_back();
    attempts_.emplace_back(multi_, transport_.options_, request_, std::move(credentials),
                           /*is_retry=*/attempt_count_ > 0);
    ++attempt_count_;
    return {};
  }

  /// Returns nothing if another attempt may succeed.
  std::optional<Result<S3Response>> finish_attempt(S3Attempt& attempt, CURLcode code) {
    if (code != CURLE_OK) {
      failure_cause_ = curl_easy_strerror(code);
      if (is_transient(code)) return std::nullopt;
      return make_failure();
    }
    S3Response response = attempt.take_response();
    if (!is_transient(response) && !may_reject_credentials(response)) {
      estimator_.add_sample(attempt.get_max_idle_time());
      return response;
    }
    failure_cause_ = describe_response(response);
    if (is_transient(response) || *transport_.load_credentials() != attempt.get_credentials())
      return std::nullopt;
    const std::scoped_lock lock(transport_.mutex_);
    if (!transport_.credentials_error_.empty()) failure_cause_ += "; " + transport_.credentials_error_;
    return make_failure();
  }

  [[nodiscard]] Result<S3Response> make_failure() const {
    return make_request_error(ErrorCode::kIoError, request_,
                              fmt::format("{} (attempt_count={})", failure_cause_, attempt_count_));
  }

  S3Transport& transport_;
  CURLM* multi_;
  StallEstimator& estimator_;
  const S3Request& request_;
  Duration stall_threshold_;
  TimePoint start_time_ = TimePoint::clock::now();
  TimePoint backoff_end_time_ = start_time_;
  unsigned attempt_count_ = 0;
  std::string failure_cause_;
  std::list<S3Attempt> attempts_;  ///< The running ones, oldest first.
};

Result<S3Response> S3Transport::send_request(S3Request request) {
  add_digest_headers(request);
  std::unique_lock lock(mutex_);
  StallEstimator& estimator = estimators_[{request.kind, request.transfer_bytes > kMaxSmallTransferBytes}];
  if (idle_handles_.empty()) {
    const MultiHandle& multi = idle_handles_.emplace_back(curl_multi_init(), curl_multi_cleanup);
    curl_multi_setopt(multi.get(), CURLMOPT_MAXCONNECTS, kMaxRunningAttemptCount);
  }
  MultiHandle multi = std::move(idle_handles_.back());
  idle_handles_.pop_back();
  lock.unlock();
  auto response = Exchange(*this, multi.get(), estimator, request).run_attempts();
  lock.lock();
  idle_handles_.push_back(std::move(multi));
  return response;
}

Result<S3Credentials> S3Transport::load_credentials() {
  if (options_.credentials_file.empty()) return options_.credentials;
  auto credentials = read_credentials_file(options_.credentials_file, options_.profile);
  const std::scoped_lock lock(mutex_);
  credentials_error_ = credentials ? "" : credentials.error().message;
  if (credentials) file_credentials_ = *credentials;
  if (file_credentials_.is_valid()) return file_credentials_;
  return credentials;
}

tl::unexpected<Error> make_request_error(ErrorCode code, const S3Request& request, std::string_view cause) {
  return make_error(code, "S3 request {} {} failed: {}", request.get_method(), request.url, cause);
}

std::string describe_response(const S3Response& response) {
  return fmt::format("status={} code={:?}", response.status, response.get_error_code());
}

}  // namespace rwal
