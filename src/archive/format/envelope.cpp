#include "archive/format/envelope.h"

#include <array>
#include <cstring>

namespace rwal {
namespace {

struct EnvelopePrefix {
  std::array<char, 8> magic{};
  uint32_t checksum = 0;  ///< CRC32C of the rest of the envelope, including the padding.
  uint32_t version = 0;
  uint32_t value_size = 0;
};
static_assert(sizeof(EnvelopePrefix) == 20);

uint32_t compute_envelope_checksum(std::string_view envelope) {
  return compute_crc32c(envelope.substr(offsetof(EnvelopePrefix, version)));
}

}  // namespace

std::string encode_envelope(std::string_view magic, std::string_view value, uint32_t version) {
  EnvelopePrefix prefix{.version = version, .value_size = static_cast<uint32_t>(value.size())};
  magic.copy(prefix.magic.data(), prefix.magic.size());
  std::string bytes = std::string(reinterpret_cast<const char*>(&prefix), sizeof prefix).append(value);
  bytes.resize(std::max(bytes.size(), kMinEnvelopeBytes));
  prefix.checksum = compute_envelope_checksum(bytes);
  std::memcpy(bytes.data(), &prefix, sizeof prefix);
  return bytes;
}

Result<Envelope> decode_envelope(std::string_view magic, std::string_view bytes) {
  EnvelopePrefix prefix;
  bytes.copy(reinterpret_cast<char*>(&prefix), sizeof prefix);
  const size_t size = std::max(sizeof prefix + prefix.value_size, kMinEnvelopeBytes);
  if (bytes.size() < size || !bytes.starts_with(magic)) {
    return make_error(ErrorCode::kCorruption,
                      "header of {} bytes is invalid: expected {} bytes with magic={}", bytes.size(), size,
                      magic);
  }
  if (const uint32_t checksum = compute_envelope_checksum(bytes.substr(0, size));
      checksum != prefix.checksum) {
    return make_error(ErrorCode::kCorruption,
                      "header checksum mismatch: expected_crc32c={:#010x} actual_crc32c={:#010x}",
                      prefix.checksum, checksum);
  }
  if (prefix.version == 0 || prefix.version > kArchiveFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion, "header has version={}, expected version 1 to {}",
                      prefix.version, kArchiveFormatVersion);
  }
  return Envelope{prefix.version, size, SharedBytes(nullptr, bytes.substr(sizeof prefix, prefix.value_size))};
}

}  // namespace rwal
