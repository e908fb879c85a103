#include "archive/store/object_store.h"

#include <cstdlib>
#include <map>
#include <regex>

#include "archive/store/file_object_store.h"
#include "archive/store/part_reader.h"
#include "archive/store/s3_object_store.h"
#include "base/bytes.h"
#include "base/names.h"

namespace rwal {
namespace {

/// Identifies the error, because its code must be one that clients of every release know.
constexpr std::string_view kColdStorageMessage = "an archive object is in cold storage";
constexpr std::string_view kUnreadableMessage = "the store cannot read an archive object";

std::string get_environment_variable(const char* name) {
  const char* value = secure_getenv(name);
  return value != nullptr ? value : "";
}

/// Splits `query` at each '&', except that "&&" stands for a literal one.
std::vector<std::string> split_parameters(std::string_view query) {
  std::vector<std::string> parameters(query.empty() ? 0 : 1);
  for (size_t offset = 0; offset < query.size(); ++offset) {
    if (query.substr(offset).starts_with("&&")) {
      parameters.back() += query[offset++];
    } else if (query[offset] == '&') {
      parameters.emplace_back();
    } else {
      parameters.back() += query[offset];
    }
  }
  return parameters;
}

// Errors do not repeat the URL, because a mistaken one may contain credentials.
Result<S3Options> parse_s3_url(const std::string& url) {
  std::smatch match;
  if (!std::regex_match(url, match, std::regex(R"(s3://(\w[\w.-]*)((?:/\w[\w.-]*)*)/?(?:\?(.*))?)"))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "archive_url must be file:///DIRECTORY or s3://BUCKET[/PREFIX][?NAME=VALUE&...], where "
                      "BUCKET and each part of PREFIX consist of letters, digits, '_', '.' and '-'");
  }
  S3Options options{.endpoint = get_environment_variable("AWS_ENDPOINT_URL"),
                    .region = get_environment_variable("AWS_REGION"),
                    .bucket = match.str(1),
                    .key_prefix = (match.str(2) + "/").substr(1),
                    .credentials = {get_environment_variable("AWS_ACCESS_KEY_ID"),
                                    get_environment_variable("AWS_SECRET_ACCESS_KEY"),
                                    get_environment_variable("AWS_SESSION_TOKEN")}};
  const std::map<std::string_view, std::string*> fields{{"endpoint=", &options.endpoint},
                                                        {"region=", &options.region},
                                                        {"ca_file=", &options.ca_file},
                                                        {"credentials_file=", &options.credentials_file},
                                                        {"profile=", &options.profile}};
  for (const std::string_view parameter : split_parameters(match.str(3))) {
    const auto field = fields.find(parameter.substr(0, parameter.find('=') + 1));
    if (field == fields.end()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "archive_url has parameter {:?}, expected endpoint=URL, region=NAME, ca_file=PATH, "
                        "credentials_file=PATH or profile=NAME",
                        parameter.substr(0, parameter.find('=')));
    }
    *field->second = parameter.substr(field->first.size());
  }
  // As in Amazon's tools, an explicit profile overrides the keys in the environment.
  if (options.credentials_file.empty() &&
      (!options.profile.empty() || options.credentials.access_key_id.empty()))
    options.credentials_file = get_environment_variable("AWS_SHARED_CREDENTIALS_FILE");
  if (options.profile.empty()) options.profile = get_environment_variable("AWS_PROFILE");
  if (options.profile.empty()) options.profile = "default";
  if (options.region.empty()) options.region = "us-east-1";
  if (options.endpoint.empty()) options.endpoint = fmt::format("https://s3.{}.amazonaws.com", options.region);
  if (options.endpoint.ends_with('/')) options.endpoint.pop_back();
  return options;
}

Result<void> validate_s3_options(const S3Options& options, bool allow_insecure_network) {
  RWAL_RETURN_IF_ERROR(validate_url_size("the S3 region", options.region));
  RWAL_RETURN_IF_ERROR(validate_url_size("the S3 endpoint", options.endpoint));
  if (!std::regex_match(options.region, std::regex(R"([\w-]+)"))) {
    return make_error(ErrorCode::kInvalidArgument, "S3 region={:?} must consist of letters, digits and '-'",
                      options.region);
  }
  if (!std::regex_match(options.endpoint, std::regex(R"(https?://[\w.:\[\]-]+)"))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the S3 endpoint must be https://HOST[:PORT] or http://HOST[:PORT]");
  }
  if (options.endpoint.starts_with("http://") && !allow_insecure_network) {
    return make_error(ErrorCode::kInvalidArgument,
                      "S3 endpoint={} does not use TLS, which requires allow_insecure_network=true, or "
                      "--allow-insecure-network where a command has it",
                      options.endpoint);
  }
  if (options.credentials_file.empty() && !options.credentials.is_valid()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an s3:// archive_url requires credentials_file=PATH, or the environment variables "
                      "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY with printable ASCII values");
  }
  return {};
}

Result<std::unique_ptr<ObjectStore>> create_store(const std::string& url, bool allow_insecure_network) {
  if (url.starts_with("file:///"))
    return make_file_object_store(url.substr(std::string_view("file://").size()));
  RWAL_ASSIGN_OR_RETURN(S3Options options, parse_s3_url(url));
  RWAL_RETURN_IF_ERROR(validate_s3_options(options, allow_insecure_network));
  return make_s3_object_store(std::move(options));
}

}  // namespace

tl::unexpected<Error> make_cold_storage_error(const std::string& key) {
  return make_error(ErrorCode::kUnavailable, "{}: restore key={}", kColdStorageMessage, key);
}

bool is_in_cold_storage(const Error& error) {
  return error.code == ErrorCode::kUnavailable && error.message.starts_with(kColdStorageMessage);
}

tl::unexpected<Error> make_unreadable_object_error(const Error& cause) {
  return make_error(cause.code, "{}: {}", kUnreadableMessage, cause.message);
}

bool is_object_unreadable(const Error& error) {
  return error.code == ErrorCode::kIoError && error.message.starts_with(kUnreadableMessage);
}

Result<std::vector<std::string>> ObjectStore::list_directories(const std::string& end_name) {
  constexpr size_t kPageSize = 32;
  std::vector<std::string> names;
  for (std::string start_after;;) {
    RWAL_ASSIGN_OR_RETURN(const auto keys, list_keys("", start_after, kPageSize));
    for (const std::string& key : keys) {
      if (key >= end_name) return names;
      const std::string name = key.substr(0, key.find('/'));
      if (name != key && (names.empty() || names.back() != name)) names.push_back(name);
      // The next page skips the remaining keys of this directory.
      start_after = name == key ? key : std::max(key, name + "/~");
    }
    if (keys.size() < kPageSize) return names;
  }
}

Result<void> ObjectStore::put_object_parts(const std::string& key, ObjectParts parts,
                                           const ProgressHandler& /*report_progress*/) {
  std::string bytes;
  for (const std::string_view part : parts) bytes += part;
  return put_object(key, bytes);
}

Result<void> ObjectStore::stream_object(const std::string& key, const ByteSink& sink) {
  RWAL_ASSIGN_OR_RETURN(const std::string bytes, read_object(key, 0, UINT64_MAX));
  return sink(bytes);
}

Result<void> ObjectStore::compare_existing_object(const std::string& key, ObjectParts parts,
                                                  const ProgressHandler& report_progress) {
  const Error mismatch =
      format_error(ErrorCode::kAlreadyExists, "archive object key={} exists with different bytes", key);
  const uint64_t size = get_total_size(parts);
  PartReader expected(parts);
  RWAL_RETURN_IF_ERROR(stream_object(key, [&](std::string_view stored) -> Result<void> {
    while (!stored.empty()) {
      const std::string_view bytes = expected.read_bytes(stored.size());
      if (bytes.empty() || !stored.starts_with(bytes)) return make_error(mismatch);
      stored.remove_prefix(bytes.size());
    }
    report_progress(size + expected.get_offset());
    return {};
  }));
  if (expected.get_offset() != size) return make_error(mismatch);
  return {};
}

Result<std::unique_ptr<ObjectStore>> open_object_store(const std::string& url, bool allow_insecure_network) {
  RWAL_RETURN_IF_ERROR(validate_url_size("archive_url", url));
  RWAL_ASSIGN_OR_RETURN(auto store, create_store(url, allow_insecure_network));
  store->set_allows_insecure_network(allow_insecure_network);
  return store;
}

Result<std::unique_ptr<ObjectStore>> ObjectStore::open_other_store(const std::string& url) const {
  return open_object_store(url, allows_insecure_network_);
}

}  // namespace rwal
