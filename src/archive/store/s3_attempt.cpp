#include "archive/store/s3_attempt.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <boost/algorithm/string/replace.hpp>
#include <pugixml.hpp>

namespace rwal {
namespace {

constexpr int64_t kConnectTimeoutSeconds = 5;
/// A SeaweedFS server that has just started delays one PUT by 13 s.
constexpr int64_t kIdleTimeoutSeconds = 30;
constexpr size_t kMaxResponseBytes = 32 * kMiB;

/// Bytes count as progress when the socket accepts them, so it must not buffer megabytes on a slow link.
int limit_unsent_bytes(void* /*context*/, curl_socket_t socket, curlsocktype /*purpose*/) {
  const int byte_count = 2 * kTransferStepBytes;
  setsockopt(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &byte_count, sizeof byte_count);
  return CURL_SOCKOPT_OK;
}

}  // namespace

const char* S3Request::get_method() const {
  if (kind == Kind::kDelete) return "DELETE";
  return kind == Kind::kPut ? "PUT" : "GET";
}

std::string S3Response::get_error_field(const char* name) const {
  pugi::xml_document document;
  document.load_string(body.c_str());
  return document.child("Error").child_value(name);
}

S3Attempt::S3Attempt(CURLM* multi, const S3Options& options, const S3Request& request,
                     S3Credentials credentials, const std::string& resolve_entry, bool is_retry)
    : multi_(multi), credentials_(std::move(credentials)), request_(request), body_(request.body) {
  for (const std::string& header : request.headers) add_header(header);
  if (!credentials_.session_token.empty()) add_header("x-amz-security-token: " + credentials_.session_token);
  if (!resolve_entry.empty()) addresses_.reset(curl_slist_append(nullptr, resolve_entry.c_str()));
  if (request.download != nullptr) set_download_options();
  set_connection_options(options, is_retry);
  CURL* handle = get_handle();
  curl_easy_setopt(handle, CURLOPT_URL, request.url.c_str());
  curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.get_method());
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers_.get());
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, write_response);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, this);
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
  // An error document can repeat the request's headers.
  if (response_.status >= 300) boost::replace_all(response_.body, credentials_.session_token, "REDACTED");
  return std::move(response_);
}

size_t S3Attempt::write_response(const char* data, size_t /*element_size*/, size_t size, S3Attempt* attempt) {
  S3Response& response = attempt->response_;
  if (response.status == 0) {
    curl_easy_getinfo(attempt->get_handle(), CURLINFO_RESPONSE_CODE, &response.status);
    // With status 200 the server has ignored the range.
    if (response.status == 200) attempt->download_offset_ = 0;
  }
  if (const S3Download* download = attempt->request_.download;
      download != nullptr && response.status / 100 == 2) {
    attempt->deliver_bytes({data, size});
    return download->sink_result ? size : 0;
  }
  if (response.body.size() + size > kMaxResponseBytes) return 0;
  response.body.append(data, size);
  return size;
}

void S3Attempt::deliver_bytes(std::string_view bytes) {
  S3Download& download = *request_.download;
  const uint64_t start_offset = std::exchange(download_offset_, download_offset_ + bytes.size());
  if (download.is_finished() || download_offset_ <= download.offset) return;
  bytes = bytes.substr(download.offset - start_offset, download.end_offset - download.offset);
  download.offset += bytes.size();
  download.sink_result = download.sink(bytes);
}

size_t S3Attempt::read_body(char* buffer, size_t /*element_size*/, size_t size, S3Attempt* attempt) {
  return attempt->body_.copy_bytes({buffer, size});
}

int S3Attempt::seek_body(S3Attempt* attempt, curl_off_t offset, int /*origin*/) {
  attempt->body_ = PartReader(attempt->request_.body);
  attempt->body_.skip_to(offset);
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
  curl_easy_setopt(handle, CURLOPT_SOCKOPTFUNCTION, limit_unsent_bytes);
  curl_easy_setopt(handle, CURLOPT_RESOLVE, addresses_.get());
  if (!options.ca_file.empty()) {
    curl_easy_setopt(handle, CURLOPT_CAINFO, options.ca_file.c_str());
    curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);
    curl_easy_setopt(handle, CURLOPT_CA_CACHE_TIMEOUT, 0L);  // The authorities can change.
  }
  // A new connection probably reaches another of the endpoint's servers.
  if (is_retry) curl_easy_setopt(handle, CURLOPT_FRESH_CONNECT, 1L);
}

void S3Attempt::set_download_options() {
  const S3Download& download = *request_.download;
  download_offset_ = download.offset;
  add_header(fmt::format("Range: bytes={}-{}", download.offset,
                         download.end_offset == UINT64_MAX ? "" : std::to_string(download.end_offset - 1)));
  curl_easy_setopt(get_handle(), CURLOPT_BUFFERSIZE, int64_t{kTransferStepBytes});
}

void S3Attempt::set_upload_options() {
  CURL* handle = get_handle();
  curl_easy_setopt(handle, CURLOPT_UPLOAD, 1L);
  curl_easy_setopt(handle, CURLOPT_INFILESIZE_LARGE, static_cast<curl_off_t>(request_.transfer_bytes));
  curl_easy_setopt(handle, CURLOPT_UPLOAD_BUFFERSIZE, int64_t{kTransferStepBytes});
  curl_easy_setopt(handle, CURLOPT_READFUNCTION, read_body);
  curl_easy_setopt(handle, CURLOPT_READDATA, this);
  curl_easy_setopt(handle, CURLOPT_SEEKFUNCTION, seek_body);
  curl_easy_setopt(handle, CURLOPT_SEEKDATA, this);
}

}  // namespace rwal
