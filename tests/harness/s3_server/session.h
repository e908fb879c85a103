#pragma once

#include <openssl/evp.h>

#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <boost/endian/conversion.hpp>
#include <filesystem>
#include <span>
#include <sstream>
#include <thread>

#include "base/bytes.h"
#include "object_table.h"
#include "store_model.h"

namespace rwal::s3_server {

namespace http = boost::beast::http;

inline constexpr size_t kStepBytes = 256 * kKiB;

/// Returns the decoded value of the query parameter `name`.
inline std::string get_parameter(const std::string& target, const std::string& name) {
  const size_t start = std::min(target.find("?" + name + "="), target.find("&" + name + "="));
  if (start == std::string::npos) return {};
  std::string value;
  for (size_t index = start + name.size() + 2; index < target.size() && target[index] != '&'; ++index) {
    const bool is_escaped = target[index] == '%';
    value +=
        is_escaped ? static_cast<char>(std::stoi(target.substr(index + 1, 2), nullptr, 16)) : target[index];
    if (is_escaped) index += 2;
  }
  return value;
}

inline std::string encode_checksum(uint32_t checksum) {
  std::array<unsigned char, 9> base64{};
  boost::endian::native_to_big_inplace(checksum);
  EVP_EncodeBlock(base64.data(), reinterpret_cast<const unsigned char*>(&checksum), sizeof checksum);
  return reinterpret_cast<const char*>(base64.data());
}

/// Returns 0 if `code` is not an S3 error code.
inline int get_error_status(const std::string& code) {
  static const std::map<std::string, int> kStatuses{{"BadDigest", 400},
                                                    {"ExpiredToken", 400},
                                                    {"MissingContentMD5", 400},
                                                    {"NoSuchObjectLockConfiguration", 400},
                                                    {"RequestTimeout", 400},
                                                    {"AccessDenied", 403},
                                                    {"InvalidObjectState", 403},
                                                    {"NoSuchBucket", 404},
                                                    {"NoSuchKey", 404},
                                                    {"ConditionalRequestConflict", 409},
                                                    {"PreconditionFailed", 412},
                                                    {"InvalidRange", 416},
                                                    {"InternalError", 500},
                                                    {"NotImplemented", 501},
                                                    {"SlowDown", 503}};
  return kStatuses.contains(code) ? kStatuses.at(code) : 0;
}

/// Serves one request of a connection with blocking calls. Throws when the connection fails.
template <typename Stream>
class Session {
 public:
  /// `input` and `scratch` belong to the connection.
  Session(Stream& stream, boost::beast::flat_buffer& input, std::span<char> scratch, StoreModel& model,
          ObjectTable& objects)
      : stream_(stream), input_(input), scratch_(scratch), model_(model), objects_(objects) {}

  /// Returns false if the connection must be closed.
  bool serve_request() {
    parser_.body_limit(UINT64_MAX);
    http::read_header(stream_, input_, parser_);
    const auto& header = parser_.get().base();
    settings_ = model_.get_settings();
    if (header.count(http::field::expect) != 0) write_bytes("HTTP/1.1 100 Continue\r\n\r\n");
    if (header.method() == http::verb::post) {
      update_settings();
      return true;
    }
    fault_ = model_.select_fault((std::ostringstream() << header).str());
    const Extent extent = objects_.allocate_extent(parser_.content_length().value_or(0));
    const std::string error_code = find_error_code(receive_body(extent));
    std::this_thread::sleep_for(to_duration(settings_.latency_seconds));
    if (!error_code.empty()) {
      write_error(error_code);
    } else if (fault_ != "disconnect" && fault_ != "drop_request") {
      execute_request(extent);
    }
    // Throws when the client disconnects.
    while (fault_.starts_with("drop_"))
      stream_.read_some(boost::asio::buffer(scratch_.data(), scratch_.size()));
    return fault_ != "disconnect" && fault_ != "truncate_response";
  }

 private:
  void update_settings() {
    std::string text;
    while (!parser_.is_done()) text += read_body_part();
    write_response(200, model_.update_settings(nlohmann::json::parse(text)).dump());
  }

  std::string_view read_body_part() {
    parser_.get().body() = {scratch_.data(), scratch_.size()};
    boost::system::error_code error;
    http::read(stream_, input_, parser_, error);
    if (error && error != http::error::need_buffer) throw boost::system::system_error(error);
    return {scratch_.data(), scratch_.size() - parser_.get().body().size};
  }

  /// Returns the CRC32C of the body.
  uint32_t receive_body(const Extent& extent) {
    const TimePoint start_time = TimePoint::clock::now();
    uint32_t checksum = 0;
    for (uint64_t offset = 0; !parser_.is_done();) {
      const std::string_view bytes = read_body_part();
      checksum = compute_crc32c(bytes, checksum);
      const ssize_t size = pwrite(objects_.get_descriptor(), bytes.data(), bytes.size(),
                                  static_cast<off_t>(extent.offset + offset));
      RWAL_ASSERT(size == std::ssize(bytes), "pwrite of {} bytes returned {}: errno={}", bytes.size(), size,
                  errno);
      wait_for_bandwidth(start_time, offset += bytes.size(), bytes.size());
    }
    return checksum;
  }

  [[nodiscard]] std::string find_error_code(uint32_t checksum) const {
    const auto& request = parser_.get();
    if (get_error_status(fault_) != 0) return fault_;
    if (request.method() != http::verb::put) return {};
    const std::vector<std::string>& names = settings_.checksum_headers;
    if (!names.empty() &&
        std::ranges::none_of(names, [&](const auto& name) { return request.count(name) != 0; }))
      return "MissingContentMD5";
    const std::string expected(request["x-amz-checksum-crc32c"]);
    return expected.empty() || expected == encode_checksum(checksum) ? "" : "BadDigest";
  }

  void execute_request(const Extent& body) {
    const std::string target(parser_.get().target());
    const std::string key = target.substr(target.find('/', 1) + 1);
    if (!get_parameter(target, "list-type").empty()) return write_listing(target);
    if (target.find('?') != std::string::npos) return write_error("NotImplemented");
    if (parser_.get().method() == http::verb::put)
      return objects_.add_object(key, body) ? write_response(200, "") : write_error("PreconditionFailed");
    if (parser_.get().method() == http::verb::delete_) {
      objects_.delete_object(key);
      return write_response(204, "");
    }
    const std::optional<Extent> object = objects_.find_object(key);
    return object ? write_object(*object) : write_error("NoSuchKey");
  }

  void write_listing(const std::string& target) {
    const size_t max_count = std::stoul(get_parameter(target, "max-keys"));
    auto keys = objects_.list_keys(
        get_parameter(target, "prefix"),
        std::max(get_parameter(target, "start-after"), get_parameter(target, "continuation-token")),
        max_count + 1);
    std::string body =
        fmt::format("<ListBucketResult><IsTruncated>{}</IsTruncated>", keys.size() > max_count);
    if (keys.size() > max_count) {
      keys.pop_back();
      body += fmt::format("<NextContinuationToken>{}</NextContinuationToken>", keys.back());
    }
    for (const std::string& key : keys) body += fmt::format("<Contents><Key>{}</Key></Contents>", key);
    write_response(200, body + "</ListBucketResult>");
  }

  void write_object(const Extent& object) {
    const std::string range(parser_.get()[http::field::range]);
    const uint64_t start = range.empty() ? 0 : std::stoull(range.substr(range.find('=') + 1));
    uint64_t end = object.size;
    if (!range.empty() && !range.ends_with('-'))
      end = std::min<uint64_t>(end, std::stoull(range.substr(range.find('-') + 1)) + 1);
    if (!range.empty() && start >= end) return write_error("InvalidRange");
    write_header(range.empty() ? 200 : 206, end - start);
    const TimePoint start_time = TimePoint::clock::now();
    for (uint64_t offset = start; offset < end;) {
      const ssize_t size =
          pread(objects_.get_descriptor(), scratch_.data(), std::min(scratch_.size(), end - offset),
                static_cast<off_t>(object.offset + offset));
      RWAL_ASSERT(size > 0, "pread returned {}: errno={}", size, errno);
      offset += size;
      wait_for_bandwidth(start_time, offset - start, size);
      write_bytes({scratch_.data(), static_cast<size_t>(size)});
    }
  }

  /// A transfer that began at `start_time` has carried `total_bytes`, of which `new_bytes` are new.
  void wait_for_bandwidth(TimePoint start_time, uint64_t total_bytes, uint64_t new_bytes) {
    std::this_thread::sleep_until(
        std::max(model_.reserve_link(new_bytes),
                 start_time + get_transfer_time(total_bytes, settings_.connection_bandwidth)));
  }

  /// The message repeats the session token, as some servers' messages do.
  void write_error(const std::string& code) {
    write_response(get_error_status(code),
                   fmt::format("<Error><Code>{}</Code><Message>The test store rejects the request with token "
                               "[{}].</Message></Error>",
                               code, std::string(parser_.get()["x-amz-security-token"])));
  }

  void write_response(int status, std::string_view body) {
    write_header(status, body.size());
    write_bytes(body);
  }

  void write_header(int status, uint64_t body_size) {
    write_bytes(fmt::format("HTTP/1.1 {} Status\r\nContent-Length: {}\r\n\r\n", status,
                            body_size + (fault_ == "truncate_response" ? 1 : 0)));
  }

  void write_bytes(std::string_view bytes) {
    if (fault_ != "drop_response") boost::asio::write(stream_, boost::asio::buffer(bytes));
  }

  Stream& stream_;
  boost::beast::flat_buffer& input_;
  std::span<char> scratch_;
  StoreModel& model_;
  ObjectTable& objects_;
  http::request_parser<http::buffer_body> parser_;
  Settings settings_;
  std::string fault_;
};

}  // namespace rwal::s3_server
