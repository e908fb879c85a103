#include "archive/store/s3_object_store.h"

#include <pugixml.hpp>

#include "archive/store/s3_transport.h"

// libcurl 7.88 signs the path and the query exactly as given, so this file sorts and percent-encodes query
// parameters.

namespace rwal {
namespace {

constexpr size_t kMaxKeysPerListing = 1000;

enum HttpStatus : int64_t {
  kOk = 200,
  kNoContent = 204,
  kPartialContent = 206,
  kNotFound = 404,
  kPreconditionFailed = 412,
  kRangeNotSatisfiable = 416,
};

std::string escape_query_value(const std::string& value) {
  const std::unique_ptr<char, decltype(&curl_free)> escaped(curl_easy_escape(nullptr, value.c_str(), 0),
                                                            curl_free);
  return escaped.get();
}

tl::unexpected<Error> make_response_error(const S3Request& request, const S3Response& response) {
  return make_request_error(response.status == kNotFound ? ErrorCode::kNotFound : ErrorCode::kIoError,
                            request, describe_response(response));
}

class S3ObjectStore : public ObjectStore {
 public:
  explicit S3ObjectStore(S3Options options)
      : bucket_url_(options.endpoint + "/" + options.bucket),
        key_prefix_(options.key_prefix),
        transport_(std::move(options)) {}

  Result<void> put_object(const std::string& key, std::string_view bytes) override {
    const S3Request request{.kind = S3Request::Kind::kPut,
                            .url = get_object_url(key),
                            .headers = {"If-None-Match: *"},
                            .body = bytes,
                            .transfer_bytes = bytes.size()};
    const Result<S3Response> response = transport_.send_request(request);
    // A server may reject an existing key by closing the connection during the upload, which loses its
    // status.
    if (!response && compare_existing_object(key, bytes)) return {};
    if (!response) return make_error(response.error());
    if (response->status == kPreconditionFailed) return compare_existing_object(key, bytes);
    if (response->status != kOk) return make_response_error(request, *response);

    return {};
  }

  Result<std::string> read_object(const std::string& key, uint64_t offset, uint64_t size) override {
    const S3Request request{.url = get_object_url(key),
                            .headers = {fmt::format("Range: bytes={}-{}", offset, offset + size - 1)},
                            .transfer_bytes = size};
    RWAL_ASSIGN_OR_RETURN(S3Response response, transport_.send_request(request));
    if (response.status == kRangeNotSatisfiable) return std::string();
    // A server may answer a range that covers the whole object with status 200.
    if (response.status == kOk) return response.body.substr(std::min(offset, response.body.size()), size);
    if (response.status != kPartialContent) return make_response_error(request, response);
    return std::move(response.body);
  }

  Result<std::vector<std::string>> list_keys(const std::string& prefix, const std::string& start_after,
                                             size_t max_count) override {
    std::vector<std::string> keys;
    std::string continuation;
    while (keys.size() < max_count) {
      const S3Request request{
          .kind = S3Request::Kind::kList,
          .url = fmt::format("{}?{}list-type=2&max-keys={}&prefix={}&start-after={}", bucket_url_,
                             continuation, std::min(max_count - keys.size(), kMaxKeysPerListing),
                             escape_query_value(key_prefix_ + prefix),
                             escape_query_value(key_prefix_ + std::max(prefix, start_after)))};
      RWAL_ASSIGN_OR_RETURN(const S3Response response, transport_.send_request(request));
      pugi::xml_document document;
      const bool is_parsed = document.load_string(response.body.c_str());
      const pugi::xml_node listing = document.child("ListBucketResult");
      if (response.status != kOk || !is_parsed || listing.empty())
        return make_response_error(request, response);
      for (const pugi::xml_node& object : listing.children("Contents")) {
        const std::string_view key = object.child_value("Key");
        // Some servers and consoles list directories as keys.
        if (key.starts_with(key_prefix_) && !key.ends_with('/'))
          keys.emplace_back(key.substr(key_prefix_.size()));
      }
      if (!listing.child("IsTruncated").text().as_bool()) break;
      continuation = fmt::format("continuation-token={}&",
                                 escape_query_value(listing.child_value("NextContinuationToken")));
    }
    return keys;
  }

  Result<void> delete_object(const std::string& key) override {
    const S3Request request{.kind = S3Request::Kind::kDelete, .url = get_object_url(key)};
    RWAL_ASSIGN_OR_RETURN(const S3Response response, transport_.send_request(request));
    if (response.status == kOk || response.status == kNoContent || response.status == kNotFound) return {};
    return make_response_error(request, response);
  }

 private:
  [[nodiscard]] std::string get_object_url(const std::string& key) const {
    return fmt::format("{}/{}{}", bucket_url_, key_prefix_, key);
  }

  std::string bucket_url_;
  std::string key_prefix_;
  S3Transport transport_;
};

}  // namespace

std::unique_ptr<ObjectStore> make_s3_object_store(S3Options options) {
  return std::make_unique<S3ObjectStore>(std::move(options));
}

}  // namespace rwal
