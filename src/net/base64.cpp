#include "net/base64.h"

#include <openssl/evp.h>

namespace rwal {

std::string encode_base64(std::string_view bytes) {
  std::string text((bytes.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                  reinterpret_cast<const unsigned char*>(bytes.data()), static_cast<int>(bytes.size()));
  return text;
}

std::optional<std::string> decode_base64(std::string_view text) {
  if (text.empty()) return std::string();
  std::string bytes(text.size(), '\0');
  const int padded_size =
      EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                      reinterpret_cast<const unsigned char*>(text.data()), static_cast<int>(text.size()));
  if (padded_size <= 0) return std::nullopt;
  bytes.resize(padded_size - static_cast<int>(text.ends_with('=')) - static_cast<int>(text.ends_with("==")));
  // OpenSSL also accepts surrounding whitespace, and padding at any position.
  if (encode_base64(bytes) != text) return std::nullopt;
  return bytes;
}

}  // namespace rwal
