#include "archive/store/s3_checksums.h"

#include <fmt/ranges.h>
#include <openssl/err.h>
#include <openssl/evp.h>

#include <boost/endian/conversion.hpp>

#include "archive/store/part_reader.h"
#include "net/base64.h"

namespace rwal {
namespace {

/// The result is empty if OpenSSL does not provide `algorithm_name`.
std::vector<unsigned char> hash_body(ObjectParts body, const char* algorithm_name) {
  const std::unique_ptr<EVP_MD, decltype(&EVP_MD_free)> algorithm(
      EVP_MD_fetch(nullptr, algorithm_name, nullptr), EVP_MD_free);
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  if (!algorithm || EVP_DigestInit_ex(context.get(), algorithm.get(), nullptr) != 1) {
    ERR_clear_error();
    return {};
  }
  visit_in_steps(
      body, [&](std::string_view bytes) { EVP_DigestUpdate(context.get(), bytes.data(), bytes.size()); });
  std::vector<unsigned char> digest(EVP_MD_get_size(algorithm.get()));
  EVP_DigestFinal_ex(context.get(), digest.data(), nullptr);
  return digest;
}

std::string format_base64_header(std::string_view name, const std::vector<unsigned char>& value) {
  return fmt::format("{}: {}", name, encode_base64(std::string(value.begin(), value.end())));
}

}  // namespace

std::string format_sha256_header(ObjectParts body) {
  return fmt::format("x-amz-content-sha256: {:02x}", fmt::join(hash_body(body, "SHA256"), ""));
}

std::string format_crc32c_header(ObjectParts body) {
  const uint32_t checksum = compute_parts_crc32c(body);
  std::vector<unsigned char> value(sizeof checksum);
  boost::endian::store_big_u32(value.data(), checksum);
  return format_base64_header("x-amz-checksum-crc32c", value);
}

std::optional<std::string> format_md5_header(ObjectParts body) {
  const std::vector<unsigned char> digest = hash_body(body, "MD5");
  if (digest.empty()) return std::nullopt;
  return format_base64_header("Content-MD5", digest);
}

}  // namespace rwal
