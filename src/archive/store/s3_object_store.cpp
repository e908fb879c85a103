#include "archive/store/s3_object_store.h"

#include <atomic>
#include <pugixml.hpp>
#include <ranges>
#include <set>
#include <utility>

#include "archive/store/s3_checksums.h"
#include "archive/store/s3_transport.h"
#include "base/bytes.h"
#include "rwal/utc_time.h"

// libcurl 7.88 signs the path and the query exactly as given, so this file sorts and percent-encodes query
// parameters.

namespace rwal {
namespace {

constexpr size_t kMaxKeysPerListing = 1000;
constexpr uint64_t kMaxReservedBytes = 4 * kMiB;

enum HttpStatus : int64_t {
  kOk = 200,
  kNoContent = 204,
  kPartialContent = 206,
  kPreconditionFailed = 412,
  kRangeNotSatisfiable = 416,
};

std::string escape_query_value(const std::string& value) {
  const std::unique_ptr<char, decltype(&curl_free)> escaped(curl_easy_escape(nullptr, value.c_str(), 0),
                                                            curl_free);
  return escaped.get();
}

/// Returns no text if `value` is empty.
std::string format_parameter(const char* head, const std::string& value, const char* tail) {
  return value.empty() ? "" : head + escape_query_value(value) + tail;
}

tl::unexpected<Error> make_response_error(const S3Request& request, const S3Response& response) {
  return make_request_error(response.is_object_absent() ? ErrorCode::kNotFound : ErrorCode::kIoError, request,
                            describe_response(response));
}

class S3ObjectStore : public ObjectStore {
 public:
  explicit S3ObjectStore(S3Options options)
      : bucket_url_(options.endpoint + "/" + options.bucket),
        key_prefix_(options.key_prefix),
        transport_(std::move(options)) {}

  Result<void> put_object(const std::string& key, std::string_view bytes) override {
    return upload_object(key, {.body = {&bytes, 1}});
  }

  Result<void> put_object_parts(const std::string& key, ObjectParts parts,
                                const ProgressHandler& report_progress) override {
    return upload_object(key, {.body = parts, .signs_body = false, .report_progress = report_progress});
  }

  Result<void> stream_object(const std::string& key, const ByteSink& sink) override {
    return download_range(key, {sink});
  }

  Result<std::string> read_object(const std::string& key, uint64_t offset, uint64_t size) override {
    std::string bytes;
    bytes.reserve(std::min(size, kMaxReservedBytes));
    const auto append_part = [&](std::string_view part) {
      bytes += part;
      return Result<void>();
    };
    RWAL_RETURN_IF_ERROR(download_range(key, {append_part, offset, offset + size}));
    return bytes;
  }

  Result<std::vector<std::string>> list_keys(const std::string& prefix, const std::string& start_after,
                                             size_t max_count) override {
    std::vector<std::string> keys;
    if (max_count == 0) return keys;
    const auto add_key = [&](const pugi::xml_node& object) {
      if (auto key = find_relative_key(object)) keys.push_back(std::move(*key));
      return keys.size() < max_count;
    };
    RWAL_RETURN_IF_ERROR(visit_objects(key_prefix_ + prefix, key_prefix_ + std::max(prefix, start_after),
                                       std::min(max_count, kMaxKeysPerListing), add_key));
    return keys;
  }

  Result<std::vector<std::string>> list_versioned_keys(const std::string& prefix,
                                                       const std::string& start_after,
                                                       size_t max_count) override {
    RWAL_ASSIGN_OR_RETURN(const BucketProtection protection, load_bucket_protection());
    if (!protection.has_versions) return list_keys(prefix, start_after, max_count);
    std::set<std::string> keys;
    const std::string min_key = std::max(prefix, start_after);
    const auto add_keys = [&](const pugi::xml_node& page) {
      for (const pugi::xml_node& entry : page.children()) {
        if (auto key = find_relative_key(entry); key && *key > min_key) keys.insert(std::move(*key));
      }
      return keys.size() < max_count;
    };
    RWAL_RETURN_IF_ERROR(visit_version_pages(key_prefix_ + prefix, key_prefix_ + min_key, add_keys));
    std::vector<std::string> page(keys.begin(), keys.end());
    page.resize(std::min(page.size(), max_count));
    return page;
  }

  Result<void> delete_object(const std::string& key) override {
    RWAL_ASSIGN_OR_RETURN(const BucketProtection protection, load_bucket_protection());
    if (!protection.has_versions) return delete_url(get_object_url(key));
    // A DELETE without a version would only hide the object behind a delete marker, even a locked one.
    RWAL_ASSIGN_OR_RETURN(const auto versions, list_versions(key));
    for (const ObjectVersion& version : versions | std::views::reverse)
      RWAL_RETURN_IF_ERROR(delete_url(fmt::format("{}?{}", get_object_url(key), version.query)));
    return {};
  }

  Result<std::optional<std::string>> find_object_lock(const std::string& key) override {
    RWAL_ASSIGN_OR_RETURN(const BucketProtection protection, load_bucket_protection());
    if (!protection.has_object_lock) return std::nullopt;
    RWAL_ASSIGN_OR_RETURN(const auto versions, list_versions(key));
    for (const auto& [query, is_delete_marker] : versions) {
      if (is_delete_marker) continue;
      RWAL_ASSIGN_OR_RETURN(
          const std::string hold,
          read_setting(fmt::format("{}?legal-hold=&{}", get_object_url(key), query), "Status"));
      if (hold == "ON") return "a legal hold";
      RWAL_ASSIGN_OR_RETURN(
          const std::string date,
          read_setting(fmt::format("{}?retention=&{}", get_object_url(key), query), "RetainUntilDate"));
      if (date.empty()) continue;
      // A permanent retention ends beyond the range of `UtcTime`.
      const Result<UtcTime> end_time = parse_utc_time(date);
      if (!end_time) return fmt::format("Object Lock until time={:?}", date);
      if (*end_time >= std::chrono::system_clock::now())
        return fmt::format("Object Lock until time={}", format_utc_time(*end_time));
    }
    return std::nullopt;
  }

  Result<std::optional<uint64_t>> find_cold_object_size(const std::string& key) override {
    const std::string full_key = key_prefix_ + key;
    std::optional<uint64_t> size;
    RWAL_RETURN_IF_ERROR(visit_objects(full_key, "", 1, [&](const pugi::xml_node& object) {
      if (object.child_value("Key") == full_key && !object.child("Size").text().empty())
        size = object.child("Size").text().as_ullong();
      return false;
    }));
    return size;
  }

 private:
  using ListingVisitor = std::function<bool(const pugi::xml_node&)>;

  struct BucketProtection {
    bool has_versions = false;  ///< Also while versioning is suspended.
    bool has_object_lock = false;
  };
  struct ObjectVersion {
    std::string query;  ///< The URL parameter that selects the version.
    bool is_delete_marker = false;
  };

  Result<void> delete_url(std::string url) {
    const S3Request request{.kind = S3Request::Kind::kDelete, .url = std::move(url)};
    RWAL_ASSIGN_OR_RETURN(const S3Response response, transport_.send_request(request));
    if (response.status == kOk || response.status == kNoContent || response.is_object_absent()) return {};
    return make_response_error(request, response);
  }

  /// Returns the text of `element` in the document at `url`, or no text if the server has no such setting.
  Result<std::string> read_setting(std::string url, const char* element) {
    const S3Request request{.url = std::move(url)};
    RWAL_ASSIGN_OR_RETURN(const S3Response response, transport_.send_request(request));
    if (response.is_setting_absent()) return std::string();
    pugi::xml_document document;
    if (response.status != kOk || !document.load_string(response.body.c_str()))
      return make_response_error(request, response);
    return document.document_element().child_value(element);
  }

  Result<BucketProtection> load_bucket_protection() {
    const std::scoped_lock lock(protection_mutex_);
    if (protection_) return *protection_;
    RWAL_ASSIGN_OR_RETURN(const std::string versioning, read_setting(bucket_url_ + "?versioning=", "Status"));
    if (versioning.empty()) return protection_.emplace(BucketProtection{});
    RWAL_ASSIGN_OR_RETURN(const std::string object_lock,
                          read_setting(bucket_url_ + "?object-lock=", "ObjectLockEnabled"));
    return protection_.emplace(
        BucketProtection{.has_versions = true, .has_object_lock = !object_lock.empty()});
  }

  /// Parses the response to `request` into `document`, and returns its element `root_name`.
  Result<pugi::xml_node> load_listing(const S3Request& request, const char* root_name,
                                      pugi::xml_document& document) {
    RWAL_ASSIGN_OR_RETURN(const S3Response response, transport_.send_request(request));
    const bool is_parsed = document.load_string(response.body.c_str());
    const pugi::xml_node listing = document.child(root_name);
    if (response.status != kOk || !is_parsed || listing.empty())
      return make_response_error(request, response);
    return listing;
  }

  /// Returns the key of a listing's `entry` without `key_prefix_`. Some servers list directories as keys.
  [[nodiscard]] std::optional<std::string> find_relative_key(const pugi::xml_node& entry) const {
    const std::string key = entry.child_value("Key");
    if (key.empty() || !key.starts_with(key_prefix_) || key.ends_with('/')) return std::nullopt;
    return key.substr(key_prefix_.size());
  }

  /// Pages through ListObjectsV2 while `visit_object` returns true. A truncated page may be short or empty.
  Result<void> visit_objects(const std::string& prefix, const std::string& start_after, size_t page_size,
                             const ListingVisitor& visit_object) {
    for (std::string token;;) {
      const S3Request request{
          .kind = S3Request::Kind::kList,
          .url = fmt::format("{}?{}list-type=2&max-keys={}&prefix={}{}", bucket_url_,
                             format_parameter("continuation-token=", token, "&"), page_size,
                             escape_query_value(prefix), format_parameter("&start-after=", start_after, ""))};
      pugi::xml_document document;
      RWAL_ASSIGN_OR_RETURN(const pugi::xml_node page, load_listing(request, "ListBucketResult", document));
      for (const pugi::xml_node& object : page.children("Contents")) {
        if (!visit_object(object)) return {};
      }
      if (!page.child("IsTruncated").text().as_bool()) return {};
      const std::string previous_token = std::exchange(token, page.child_value("NextContinuationToken"));
      if (token.empty() || token == previous_token)
        return make_request_error(ErrorCode::kIoError, request, "NextContinuationToken does not advance");
    }
  }

  /// Pages through ListObjectVersions while `visit_page` returns true. A page may end within the versions of
  /// a key, and only the two markers together identify where the next one starts.
  Result<void> visit_version_pages(const std::string& prefix, const std::string& start_after,
                                   const ListingVisitor& visit_page) {
    using Markers = std::pair<std::string, std::string>;
    for (Markers markers(start_after, "");;) {
      const S3Request request{
          .kind = S3Request::Kind::kList,
          .url = fmt::format("{}?{}prefix={}&{}versions=", bucket_url_,
                             format_parameter("key-marker=", markers.first, "&"), escape_query_value(prefix),
                             format_parameter("version-id-marker=", markers.second, "&"))};
      pugi::xml_document document;
      RWAL_ASSIGN_OR_RETURN(const pugi::xml_node page, load_listing(request, "ListVersionsResult", document));
      if (!visit_page(page) || !page.child("IsTruncated").text().as_bool()) return {};
      const Markers previous_markers = std::exchange(
          markers, Markers(page.child_value("NextKeyMarker"), page.child_value("NextVersionIdMarker")));
      if (markers.first.empty() || markers == previous_markers)
        return make_request_error(ErrorCode::kIoError, request,
                                  "NextKeyMarker and NextVersionIdMarker do not advance");
    }
  }

  /// Returns the newest version first.
  Result<std::vector<ObjectVersion>> list_versions(const std::string& key) {
    const std::string full_key = key_prefix_ + key;
    std::vector<ObjectVersion> versions;
    RWAL_RETURN_IF_ERROR(visit_version_pages(full_key, "", [&](const pugi::xml_node& page) {
      bool has_later_key = false;
      for (const pugi::xml_node& entry : page.children()) {
        has_later_key |= entry.child_value("Key") > full_key;
        if (entry.child_value("Key") != full_key) continue;
        versions.push_back({"versionId=" + escape_query_value(entry.child_value("VersionId")),
                            std::string_view(entry.name()) == "DeleteMarker"});
      }
      return !has_later_key;
    }));
    return versions;
  }

  Result<void> upload_object(const std::string& key, S3Request request) {
    request.kind = S3Request::Kind::kPut;
    request.url = get_object_url(key);
    request.transfer_bytes = get_total_size(request.body);
    Result<S3Response> response = send_put_request(request);
    if (response && is_md5_required(*response)) {
      requires_md5_ = true;
      response = send_put_request(request);
    }
    const auto compare_object = [&] {
      return compare_existing_object(key, request.body, request.report_progress);
    };
    // A server may reject an existing key by closing the connection during the upload, which loses its
    // status.
    if (!response && compare_object()) return {};
    if (!response) return make_error(response.error());
    if (response->status == kPreconditionFailed) return compare_object();
    if (response->status != kOk) return make_response_error(request, *response);
    return {};
  }

  Result<S3Response> send_put_request(S3Request request) {
    request.headers = {"If-None-Match: *", format_crc32c_header(request.body)};
    // Some servers verify only Content-MD5.
    if (request.signs_body || requires_md5_) {
      if (auto header = format_md5_header(request.body)) request.headers.push_back(std::move(*header));
    }
    return transport_.send_request(std::move(request));
  }

  Result<void> download_range(const std::string& key, S3Download download) {
    const S3Request request{.url = get_object_url(key),
                            .transfer_bytes = download.end_offset - download.offset,
                            .download = &download};
    download.retries_internal_error = !is_key_unreadable(key);
    const Result<S3Response> result = transport_.send_request(request);
    const bool is_unreadable = !result && download.has_internal_error;
    set_key_unreadable(key, is_unreadable);
    if (is_unreadable) return make_unreadable_object_error(result.error());
    RWAL_RETURN_IF_ERROR(result);
    const S3Response& response = *result;
    if (response.status == kOk || response.status == kPartialContent ||
        response.status == kRangeNotSatisfiable)
      return download.sink_result;
    if (is_cold_storage_response(response)) return make_cold_storage_error(key_prefix_ + key);
    return make_response_error(request, response);
  }

  bool is_key_unreadable(const std::string& key) {
    const std::scoped_lock lock(unreadable_mutex_);
    return unreadable_keys_.contains(key);
  }

  void set_key_unreadable(const std::string& key, bool is_unreadable) {
    constexpr size_t kMaxKeyCount = 1024;
    const std::scoped_lock lock(unreadable_mutex_);
    unreadable_keys_.erase(key);
    if (unreadable_keys_.size() == kMaxKeyCount) unreadable_keys_.erase(unreadable_keys_.begin());
    if (is_unreadable) unreadable_keys_.insert(key);
  }

  [[nodiscard]] std::string get_object_url(const std::string& key) const {
    return fmt::format("{}/{}{}", bucket_url_, key_prefix_, key);
  }

  std::string bucket_url_;
  std::string key_prefix_;
  S3Transport transport_;
  std::atomic<bool> requires_md5_ = false;
  std::mutex unreadable_mutex_;
  /// Their last download has failed with status 500. Its retries would delay each search that passes them.
  std::set<std::string> unreadable_keys_;
  std::mutex protection_mutex_;
  std::optional<BucketProtection> protection_;
};

}  // namespace

std::unique_ptr<ObjectStore> make_s3_object_store(S3Options options) {
  return std::make_unique<S3ObjectStore>(std::move(options));
}

}  // namespace rwal
