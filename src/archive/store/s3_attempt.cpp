#include "archive/store/s3_attempt.h"

#include <pugixml.hpp>

namespace rwal {
namespace {

constexpr int64_t kConnectTimeoutSeconds = 5;
/// A SeaweedFS server that has just started delays one PUT by 13 s.
constexpr int64_t kIdleTimeoutSeconds = 30;
constexpr int64_t kTransferTimeoutSeconds = 120;
constexpr size_t kMaxResponseBytes = 32 * kMiB;

size_t append_response_body(const char* data, size_t /*element_size*/, size_t size, std::string* body) {
  if (body->size() + size > kMaxResponseBytes) return 0;
  body->append(data, size);
  return size;
}

}  // namespace

const char* S3Request::get_method() const {
  if (kind == Kind::kDelete) return "DELETE";
  return kind == Kind::kPut ? "PUT" : "GET";
}

std::string S3Response::get_error_code() const {
  pugi::xml_document document;
  document.load_string(body.c_str());
  return document.child("Error").child_value("Code");
}

S3Attempt::S3Attempt(CURLM* multi, const S3Options& options, const S3Request& request,
                     S3Credentials credentials, bool is_retry)
    : multi_(multi), credentials_(std::move(credentials)), body_(request.body) {
  for (const std::string& header : request.headers) add_header(header);
  if (!credentials_.session_token.empty()) add_header("x-amz-security-token: " + credentials_.session_token);
  set_connection_options(options, is_retry);
  CURL* handle = get_handle();
  curl_easy_setopt(handle, CURLOPT_URL, request.url.c_str());
  curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.get_method());
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers_.get());
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_response_body);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &response_.body);
  if (request.kind == S3Request::Kind::kPut) set_upload_options();
  const CURLMcode code = curl_multi_add_handle(multi_, handle);
  RWAL_ASSERT(code == CURLM_OK, "curl_multi_add_handle failed: {}", curl_multi_strerror(code));
}

S3Attempt::~S3Attempt() { curl_multi_remove_handle(multi_, get_handle()); }

void S3Attempt::update_progress(TimePoint now) {
  curl_off_t sent_bytes = 0;
  curl_off_t received_bytes = 0;
  curl_easy_getinfo(get_handle(), CURLINFO_SIZE_UPLOAD_T, &sent_bytes);
  curl_easy_getinfo(get_handle(), CURLINFO_SIZE_DOWNLOAD_T, &received_bytes);
  max_idle_time_ = std::max(max_idle_time_, now - progress_time_);
  if (sent_bytes + received_bytes == transferred_bytes_) return;
  transferred_bytes_ = sent_bytes + received_bytes;
  progress_time_ = now;
}

S3Response S3Attempt::take_response() {
  curl_easy_getinfo(get_handle(), CURLINFO_RESPONSE_CODE, &response_.status);
  return std::move(response_);
}

size_t S3Attempt::read_body(char* buffer, size_t /*element_size*/, size_t size, S3Attempt* attempt) {
  const size_t copied_size = attempt->body_.copy(buffer, size, attempt->body_offset_);
  attempt->body_offset_ += copied_size;
  return copied_size;
}

int S3Attempt::seek_body(S3Attempt* attempt, curl_off_t offset, int /*origin*/) {
  attempt->body_offset_ = offset;
  return CURL_SEEKFUNC_OK;
}

void S3Attempt::add_header(const std::string& header) {
  headers_.reset(curl_slist_append(headers_.release(), header.c_str()));
}

void S3Attempt::set_connection_options(const S3Options& options, bool is_retry) {
  CURL* handle = handle_.get();
  curl_easy_setopt(handle, CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", options.region).c_str());
  curl_easy_setopt(handle, CURLOPT_USERNAME, credentials_.access_key_id.c_str());
  curl_easy_setopt(handle, CURLOPT_PASSWORD, credentials_.secret_access_key.c_str());
  curl_easy_setopt(handle, CURLOPT_PROXY, "");
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, 1L);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, kIdleTimeoutSeconds);
  curl_easy_setopt(handle, CURLOPT_TIMEOUT, kTransferTimeoutSeconds);
  if (!options.ca_file.empty()) {
    curl_easy_setopt(handle, CURLOPT_CAINFO, options.ca_file.c_str());
    curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);
  }
  if (is_retry) {
    // A new lookup and a new connection probably reach another of the endpoint's servers.
    curl_easy_setopt(handle, CURLOPT_FRESH_CONNECT, 1L);
    curl_easy_setopt(handle, CURLOPT_DNS_CACHE_TIMEOUT, 0L);
  }
}

void S3Attempt::set_upload_options() {
  CURL* handle = get_handle();
  curl_easy_setopt(handle, CURLOPT_UPLOAD, 1L);
  curl_easy_setopt(handle, CURLOPT_INFILESIZE_LARGE, static_cast<curl_off_t>(body_.size()));
  curl_easy_setopt(handle, CURLOPT_READFUNCTION, read_body);
  curl_easy_setopt(handle, CURLOPT_READDATA, this);
  curl_easy_setopt(handle, CURLOPT_SEEKFUNCTION, seek_body);
  curl_easy_setopt(handle, CURLOPT_SEEKDATA, this);
}

}  // namespace rwal
