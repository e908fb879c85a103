#include "archive/store/s3_transport.h"

#include <list>
#include <optional>
#include <random>
#include <thread>

#include "archive/store/s3_checksums.h"
#include "base/jitter.h"
#include "net/resolve_entry.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;

constexpr unsigned kMaxAttemptCount = 10;
/// Doubles with each attempt, so that the attempts of one request span 2.5 to 5 s.
constexpr Duration kInitialBackoff = 10ms;
/// No attempt starts later than this after the first, or after the last new byte of a download.
constexpr Duration kRetryPeriod = 20s;
constexpr uint64_t kMaxSmallTransferBytes = 512 * kKiB;
constexpr int64_t kMaxRunningAttemptCount = 2;
constexpr Duration kLookupPollInterval = 2ms;

/// Returns the last known addresses of `endpoint`, so only the first request waits for a nameserver. Each
/// `attempt_index` starts with another address.
Result<std::string> resolve_endpoint(const std::string& endpoint, size_t attempt_index) {
  std::string address = endpoint.substr(endpoint.find("//") + 2);
  if (address.starts_with('[')) return std::string();
  if (address.find(':') == std::string::npos) address += endpoint.starts_with("https:") ? ":443" : ":80";
  const auto [host, port] = split_address(address);
  for (;; std::this_thread::sleep_for(kLookupPollInterval)) {
    RWAL_ASSIGN_OR_RETURN(HostAddresses addresses, Resolver::get_default()->get_addresses(host));
    if (addresses.empty()) continue;
    std::swap(addresses.front(), addresses[attempt_index % addresses.size()]);
    return format_resolve_entry(host, port, addresses);
  }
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
  if (is_cold_storage_response(response) || is_md5_required(response) || response.is_setting_absent())
    return false;
  return response.status == 400 || response.status == 401 || response.status == 403;
}

Duration draw_backoff(unsigned attempt_count) {
  return apply_jitter(kInitialBackoff * (1U << (attempt_count - 1)), std::random_device()());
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
      int unused_count = 0;
      curl_multi_perform(multi_, &unused_count);
      update_progress();
      while (const CURLMsg* message = curl_multi_info_read(multi_, &unused_count)) {
        const auto attempt = std::ranges::find(attempts_, message->easy_handle, &S3Attempt::get_handle);
        if (auto result = finish_attempt(*attempt, message->data.result)) return std::move(*result);
        if (std::next(attempt) == attempts_.end()) is_last_attempt_running_ = false;
        attempts_.erase(attempt);
        backoff_end_time_ = TimePoint::clock::now() + draw_backoff(attempt_count_);
      }
      if (request_.download != nullptr && request_.download->is_finished()) return S3Response{.status = 206};
      const TimePoint next_time = get_next_attempt_time();
      if (attempts_.empty() && next_time == TimePoint::max()) return make_failure();
      if (TimePoint::clock::now() >= next_time) {
        RWAL_RETURN_IF_ERROR(start_attempt());
        continue;
      }
      const Duration timeout = std::clamp<Duration>(next_time - TimePoint::clock::now(), 0s, 1s);
      curl_multi_poll(multi_, nullptr, 0,
                      static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(timeout).count()),
                      nullptr);
    }
  }

 private:
  void update_progress() {
    const TimePoint now = TimePoint::clock::now();
    for (S3Attempt& attempt : attempts_) attempt.update_progress(now);
    // A duplicate would take bandwidth from the attempt that has resumed.
    if (attempts_.size() > 1 && attempts_.front().get_progress_time() == now &&
        attempts_.front().get_object_offset() > attempts_.back().get_object_offset())
      attempts_.pop_back();
    for (const S3Attempt& attempt : attempts_) request_.report_progress(attempt.get_object_offset());
    const S3Download* download = request_.download;
    if (download != nullptr && std::exchange(download_offset_, download->offset) != download->offset) {
      start_time_ = now;
      attempt_count_ = std::min(attempt_count_, 1U);
    }
  }

  [[nodiscard]] TimePoint get_next_attempt_time() const {
    TimePoint time = backoff_end_time_;
    for (const S3Attempt& attempt : attempts_)
      time = std::max(time, attempt.get_progress_time() + stall_threshold_);
    return attempt_count_ < kMaxAttemptCount && time <= start_time_ + kRetryPeriod ? time : TimePoint::max();
  }

  Result<void> start_attempt() {
    RWAL_ASSIGN_OR_RETURN(S3Credentials credentials, transport_.load_credentials());
    const auto resolve_entry = resolve_endpoint(transport_.options_.endpoint, attempt_count_);
    if (!resolve_entry) {
      failure_cause_ = resolve_entry.error().message;
      backoff_end_time_ = TimePoint::clock::now() + draw_backoff(++attempt_count_);
      return {};
    }
    // A quick failure beside a stalled attempt must not use up kRetryPeriod.
    if (std::exchange(is_last_attempt_running_, true)) stall_threshold_ *= 2;
    // On a server that is merely slow, the oldest attempt finishes first.
    if (std::ssize(attempts_) == kMaxRunningAttemptCount) attempts_.pop_back();
    attempts_.emplace_back(multi_, transport_.options_, request_, std::move(credentials), *resolve_entry,
                           /*is_retry=*/attempt_count_ > 0);
    ++attempt_count_;
    return {};
  }

  /// Returns nothing if another attempt may succeed.
  std::optional<Result<S3Response>> finish_attempt(S3Attempt& attempt, CURLcode code) {
    S3Download* download = request_.download;
    if (download != nullptr) download->has_internal_error = false;
    if (code != CURLE_OK) {
      failure_cause_ = curl_easy_strerror(code);
      if (is_transient(code) || (download != nullptr && download->is_finished())) return std::nullopt;
      return make_failure();
    }
    S3Response response = attempt.take_response();
    if (!is_transient(response) && !may_reject_credentials(response)) {
      estimator_.add_sample(attempt.get_max_idle_time());
      return response;
    }
    failure_cause_ = describe_response(response);
    if (download != nullptr && response.status == 500) {
      download->has_internal_error = true;
      if (!download->retries_internal_error) return make_failure();
    }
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
  bool is_last_attempt_running_ = false;
  uint64_t download_offset_ = 0;  ///< At the last `update_progress`.
  std::string failure_cause_;
  std::list<S3Attempt> attempts_;  ///< The running ones, oldest first.
};

Result<S3Response> S3Transport::send_request(S3Request request) {
  request.headers.push_back(request.signs_body ? format_sha256_header(request.body) : kUnsignedPayloadHeader);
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
  constexpr size_t kMaxMessageBytes = 512;
  return fmt::format("status={} code={:?} message={:?}", response.status,
                     response.get_error_code().substr(0, kMaxMessageBytes),
                     response.get_error_field("Message").substr(0, kMaxMessageBytes));
}

bool is_cold_storage_response(const S3Response& response) {
  return response.status == 403 && response.get_error_code() == "InvalidObjectState";
}

bool is_md5_required(const S3Response& response) {
  return response.status == 400 && response.body.find("MD5") != std::string::npos;
}

}  // namespace rwal
