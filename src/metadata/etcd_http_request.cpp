#include "metadata/etcd_http_request.h"

#include <climits>

#include "net/resolve_entry.h"

namespace rwal {
namespace {

constexpr size_t kMaxResponseBytes = 4 * kMiB;

size_t append_response(char* bytes, size_t /*item_size*/, size_t size, void* context) {
  const std::string& response = static_cast<std::string*>(context)->append(bytes, size);
  return response.size() <= kMaxResponseBytes ? size : 0;
}

}  // namespace

std::shared_ptr<void> create_multi_handle() {
  static const CURLcode kInitializationResult = curl_global_init(CURL_GLOBAL_DEFAULT);
  std::shared_ptr<void> handle(curl_multi_init(), curl_multi_cleanup);
  RWAL_ASSERT(kInitializationResult == CURLE_OK && handle != nullptr, "libcurl initialization failed");
  curl_multi_setopt(handle.get(), CURLMOPT_MAXCONNECTS, 32L);
  return handle;
}

std::string format_known_addresses(const std::string& endpoint) {
  const auto [host, port] = split_address(endpoint.substr(endpoint.find("//") + 2));
  return format_resolve_entry(host, port,
                              Resolver::get_default()->get_addresses(host).value_or(HostAddresses()));
}

EtcdHttpRequest::EtcdHttpRequest(CURLM* multi_handle, const EtcdConfig& config, const PemFiles* certificates,
                                 size_t endpoint_index, std::string_view path, const std::string& body,
                                 const std::string& token)
    : multi_handle_(multi_handle), handle_(curl_easy_init()), endpoint_index_(endpoint_index) {
  RWAL_ASSERT(handle_ != nullptr, "curl_easy_init failed");
  curl_easy_setopt(handle_, CURLOPT_URL, (config.endpoints[endpoint_index] + std::string(path)).c_str());
  curl_easy_setopt(handle_, CURLOPT_POSTFIELDS, body.data());
  curl_easy_setopt(handle_, CURLOPT_POSTFIELDSIZE, static_cast<long>(body.size()));
  curl_easy_setopt(handle_, CURLOPT_WRITEFUNCTION, append_response);
  curl_easy_setopt(handle_, CURLOPT_WRITEDATA, &response_);
  curl_easy_setopt(handle_, CURLOPT_ERRORBUFFER, error_text_.data());
  curl_easy_setopt(handle_, CURLOPT_PROXY, "");
  curl_easy_setopt(handle_, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle_, CURLOPT_QUICK_EXIT, 1L);  // An abort does not wait for name resolution.
  // With HTTP/2, all attempts at an endpoint would share one connection, which may be the broken part.
  curl_easy_setopt(handle_, CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
  curl_easy_setopt(handle_, CURLOPT_TCP_KEEPALIVE, 1L);
  curl_easy_setopt(handle_, CURLOPT_MAXAGE_CONN, long{INT_MAX});
  if (const std::string entry = format_known_addresses(config.endpoints[endpoint_index]); !entry.empty())
    addresses_ = curl_slist_append(nullptr, entry.c_str());
  curl_easy_setopt(handle_, CURLOPT_RESOLVE, addresses_);
  if (!token.empty()) add_header("Authorization: " + token);
  if (certificates != nullptr) {
    set_blob(CURLOPT_CAINFO_BLOB, certificates->authorities);
    curl_easy_setopt(handle_, CURLOPT_CAINFO, nullptr);
    curl_easy_setopt(handle_, CURLOPT_CAPATH, nullptr);       // Do not trust the system's authorities.
    curl_easy_setopt(handle_, CURLOPT_CA_CACHE_TIMEOUT, 0L);  // The authorities can change.
    set_blob(CURLOPT_SSLCERT_BLOB, certificates->certificate);
    set_blob(CURLOPT_SSLKEY_BLOB, certificates->key);
  }
  curl_multi_add_handle(multi_handle_, handle_);
}

EtcdHttpRequest::~EtcdHttpRequest() {
  curl_multi_remove_handle(multi_handle_, handle_);
  curl_easy_cleanup(handle_);
  curl_slist_free_all(headers_);
  curl_slist_free_all(addresses_);
}

void EtcdHttpRequest::add_header(const std::string& line) {
  headers_ = curl_slist_append(headers_, line.c_str());
  curl_easy_setopt(handle_, CURLOPT_HTTPHEADER, headers_);
}

long EtcdHttpRequest::get_status() const {
  long status = 0;
  curl_easy_getinfo(handle_, CURLINFO_RESPONSE_CODE, &status);
  return status;
}

bool EtcdHttpRequest::has_new_connection() const {
  long connect_count = 0;
  curl_easy_getinfo(handle_, CURLINFO_NUM_CONNECTS, &connect_count);
  return connect_count > 0;
}

std::string EtcdHttpRequest::describe_error(CURLcode code) const {
  return error_text_[0] != '\0' ? error_text_.data() : curl_easy_strerror(code);
}

void EtcdHttpRequest::set_blob(CURLoption option, std::string bytes) {
  curl_blob blob{bytes.data(), bytes.size(), CURL_BLOB_COPY};
  curl_easy_setopt(handle_, option, &blob);
}

}  // namespace rwal
