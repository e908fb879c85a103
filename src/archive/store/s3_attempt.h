#pragma once

#include <curl/curl.h>

#include <memory>
#include <vector>

#include "archive/store/s3_options.h"

namespace rwal {

struct S3Request {
  enum class Kind : uint8_t { kList, kGet, kPut, kDelete };

  Kind kind = Kind::kGet;
  std::string url;
  std::vector<std::string> headers;
  std::string_view body;
  uint64_t transfer_bytes = 0;  ///< The size of the body or of the requested range.

  [[nodiscard]] const char* get_method() const;
};

struct S3Response {
  int64_t status = 0;
  std::string body;

  /// Returns the `Code` of an error document. The rest of the document can repeat the session token.
  [[nodiscard]] std::string get_error_code() const;
};

/// One HTTP transfer of a request, which runs in `multi` until this object is destroyed.
class S3Attempt {
 public:
  S3Attempt(CURLM* multi, const S3Options& options, const S3Request& request, S3Credentials credentials,
            bool is_retry);
  S3Attempt(const S3Attempt&) = delete;
  S3Attempt& operator=(const S3Attempt&) = delete;
  ~S3Attempt();

  /// Checks whether bytes were sent or received since the last call.
  void update_progress(TimePoint now);
  /// Requires that libcurl has reported the transfer as successful.
  S3Response take_response();

  [[nodiscard]] CURL* get_handle() const { return handle_.get(); }
  [[nodiscard]] const S3Credentials& get_credentials() const { return credentials_; }
  [[nodiscard]] TimePoint get_progress_time() const { return progress_time_; }
  [[nodiscard]] Duration get_max_idle_time() const { return max_idle_time_; }

 private:
  static size_t read_body(char* buffer, size_t element_size, size_t size, S3Attempt* attempt);
  /// libcurl rewinds the body to send it again when the server has closed an idle connection.
  static int seek_body(S3Attempt* attempt, curl_off_t offset, int origin);

  void add_header(const std::string& header);
  void set_connection_options(const S3Options& options, bool is_retry);
  void set_upload_options();

  CURLM* multi_;
  S3Credentials credentials_;
  std::string_view body_;
  size_t body_offset_ = 0;
  S3Response response_;
  curl_off_t transferred_bytes_ = 0;
  TimePoint progress_time_ = TimePoint::clock::now();
  Duration max_idle_time_{};
  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers_{nullptr, curl_slist_free_all};
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle_{curl_easy_init(), curl_easy_cleanup};
};

}  // namespace rwal
