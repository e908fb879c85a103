#pragma once

#include <curl/curl.h>

#include <array>
#include <memory>
#include <string>

#include "config/config.h"
#include "pki/certificate_store.h"

namespace rwal {

/// Returns a CURLM, which owns the idle connections of its requests.
std::shared_ptr<void> create_multi_handle();

/// Returns the last known addresses of `endpoint` for CURLOPT_RESOLVE, so that a failover waits for no name
/// lookup. The result is empty for a numeric host, and until the first lookup has succeeded.
std::string format_known_addresses(const std::string& endpoint);

/// One HTTP request to an endpoint of etcd, in progress. Destroying it aborts the request.
class EtcdHttpRequest {
 public:
  /// `body` must outlive the request. `certificates` is null without TLS, and `token` empty without
  /// authentication.
  EtcdHttpRequest(CURLM* multi_handle, const EtcdConfig& config, const PemFiles* certificates,
                  size_t endpoint_index, std::string_view path, const std::string& body,
                  const std::string& token);
  EtcdHttpRequest(const EtcdHttpRequest&) = delete;
  EtcdHttpRequest& operator=(const EtcdHttpRequest&) = delete;
  ~EtcdHttpRequest();

  void add_header(const std::string& line);

  [[nodiscard]] CURL* get_handle() const { return handle_; }
  [[nodiscard]] size_t get_endpoint_index() const { return endpoint_index_; }

  // For a completed request.
  [[nodiscard]] const std::string& get_response() const { return response_; }
  [[nodiscard]] long get_status() const;
  [[nodiscard]] bool has_new_connection() const;
  [[nodiscard]] std::string describe_error(CURLcode code) const;

 private:
  void set_blob(CURLoption option, std::string bytes);

  CURLM* multi_handle_;
  CURL* handle_;
  curl_slist* headers_ = nullptr;
  curl_slist* addresses_ = nullptr;
  size_t endpoint_index_;
  std::string response_;
  std::array<char, CURL_ERROR_SIZE> error_text_{};
};

}  // namespace rwal
