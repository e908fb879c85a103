#pragma once

#include <curl/curl.h>

#include <memory>
#include <vector>

#include "archive/store/part_reader.h"
#include "archive/store/s3_options.h"

namespace rwal {

/// The part of an object that a GET has yet to pass to `sink`. All attempts share it, so a retry resumes.
struct S3Download {
  ByteSink sink;
  uint64_t offset = 0;
  uint64_t end_offset = UINT64_MAX;
  Result<void> sink_result;
  bool retries_internal_error = true;
  bool has_internal_error = false;  ///< The last finished attempt had status 500.

  [[nodiscard]] bool is_finished() const { return !sink_result || offset == end_offset; }
};

struct S3Request {
  enum class Kind : uint8_t { kList, kGet, kPut, kDelete };

  Kind kind = Kind::kGet;
  std::string url;
  std::vector<std::string> headers;
  ObjectParts body;
  uint64_t transfer_bytes = 0;                        ///< The size of the body or of the requested range.
  bool signs_body = true;                             ///< False saves the SHA-256 of `body`.
  S3Download* download = nullptr;                     ///< Receives the body of a successful response.
  ProgressHandler report_progress = ignore_progress;  ///< For `body`.

  [[nodiscard]] const char* get_method() const;
};

struct S3Response {
  int64_t status = 0;
  std::string body;

  /// Returns the text of the element `name` of an error document.
  [[nodiscard]] std::string get_error_field(const char* name) const;
  [[nodiscard]] std::string get_error_code() const { return get_error_field("Code"); }
  /// Returns true if the bucket or the object lacks the requested setting. Servers differ in the status.
  [[nodiscard]] bool is_setting_absent() const {
    const std::string code = get_error_code();
    return code == "NoSuchObjectLockConfiguration" || code == "ObjectLockConfigurationNotFoundError" ||
           code == "NoSuchObjectLegalHold" || code == "NoSuchObjectRetention" || code == "NotImplemented";
  }
  /// A missing bucket and a gateway without a route also cause status 404.
  [[nodiscard]] bool is_object_absent() const {
    const std::string code = get_error_code();
    return code == "NoSuchKey" || code == "NoSuchVersion";
  }
};

/// One HTTP transfer of a request, which runs in `multi` until this object is destroyed.
class S3Attempt {
 public:
  /// `resolve_entry` is a result of `format_resolve_entry`.
  S3Attempt(CURLM* multi, const S3Options& options, const S3Request& request, S3Credentials credentials,
            const std::string& resolve_entry, bool is_retry);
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
  /// Returns the offset in the object that this attempt has reached.
  [[nodiscard]] uint64_t get_object_offset() const { return download_offset_ + body_.get_offset(); }

 private:
  using StringList = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;

  static size_t write_response(const char* data, size_t element_size, size_t size, S3Attempt* attempt);
  static size_t read_body(char* buffer, size_t element_size, size_t size, S3Attempt* attempt);
  /// libcurl rewinds the body to send it again when the server has closed an idle connection.
  static int seek_body(S3Attempt* attempt, curl_off_t offset, int origin);

  void add_header(const std::string& header);
  void set_connection_options(const S3Options& options, bool is_retry);
  void set_upload_options();
  void set_download_options();
  /// Passes the bytes that no other attempt has received to the sink.
  void deliver_bytes(std::string_view bytes);

  CURLM* multi_;
  S3Credentials credentials_;
  const S3Request& request_;
  PartReader body_;
  uint64_t download_offset_ = 0;
  S3Response response_;
  curl_off_t transferred_bytes_ = 0;
  TimePoint progress_time_ = TimePoint::clock::now();
  Duration max_idle_time_{};
  StringList headers_{nullptr, curl_slist_free_all};
  StringList addresses_{nullptr, curl_slist_free_all};
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle_{curl_easy_init(), curl_easy_cleanup};
};

}  // namespace rwal
