#include "net/frame_reader.h"

#include <cstring>

#include "base/buffer_arena.h"
#include "protocol/message.h"

namespace rwal {
namespace {

/// A smaller remainder is copied, so that the same read can also return the following frames.
constexpr size_t kMinDirectReadBytes = 8 * kKiB;
constexpr size_t kMagicBytes = 4;

uint32_t decode_uint32(std::string_view bytes) {
  uint32_t value = 0;
  std::memcpy(&value, bytes.data(), sizeof value);
  return value;
}

}  // namespace

std::span<char> FrameReader::select_buffer(std::span<char> scratch) const {
  return missing_.size() >= kMinDirectReadBytes ? missing_ : scratch;
}

Result<std::optional<SharedBytes>> FrameReader::consume_frame(std::string_view& input,
                                                              size_t max_frame_bytes) {
  if (!has_preamble()) RWAL_RETURN_IF_ERROR(consume_preamble(input));
  if (body_.empty()) {
    if (!has_preamble() || !fill_header(input, kFrameHeaderBytes)) return std::nullopt;
    body_size_ = decode_uint32(header_);
    header_.clear();
    if (body_size_ == 0 || body_size_ > max_frame_bytes) {
      return make_error(body_size_ == 0 ? ErrorCode::kProtocolViolation : ErrorCode::kTooLarge,
                        "frame_bytes={} is not between 1 and max_frame_bytes={}", body_size_,
                        max_frame_bytes);
    }
    try {
      // The batches of a node are cached, whereas the frame of a client is released within the round.
      auto [body, buffer] = max_frame_bytes == kMaxNodeFrameBytes ? allocate_arena_buffer(body_size_)
                                                                  : SharedBytes::allocate_buffer(body_size_);
      body_ = std::move(body);
      missing_ = {buffer, body_size_};
    } catch (const std::bad_alloc&) {
      return make_error({ErrorCode::kOverloaded, "out of memory"});  // Too short to need an allocation.
    }
    if (input.size() < body_size_) start_time_ = TimePoint::clock::now();
  }
  const size_t size = std::min(input.size(), missing_.size());
  if (input.data() != missing_.data()) input.copy(missing_.data(), size);
  input.remove_prefix(size);
  missing_ = missing_.subspan(size);
  if (!missing_.empty()) return std::nullopt;
  return std::exchange(body_, {});
}

std::string_view FrameReader::peek_body(std::string_view input, size_t max_frame_bytes) const {
  if (!has_preamble() || !body_.empty() || !header_.empty() || input.size() < kFrameHeaderBytes) return {};
  const size_t size = decode_uint32(input);
  if (size > std::min(max_frame_bytes, input.size() - kFrameHeaderBytes)) return {};
  return input.substr(kFrameHeaderBytes, size);
}

bool FrameReader::fill_header(std::string_view& input, size_t size) {
  const std::string_view part = input.substr(0, size - header_.size());
  header_ += part;
  input.remove_prefix(part.size());
  return header_.size() == size;
}

Result<void> FrameReader::consume_preamble(std::string_view& input) {
  const bool is_complete = fill_header(input, kConnectionPreamble.size());
  const std::string_view preamble = header_;
  if (!kConnectionPreamble.starts_with(preamble.substr(0, kMagicBytes))) {
    return make_error(ErrorCode::kProtocolViolation, "the connection does not start with the bytes \"RWAL\"");
  }
  if (!is_complete) return {};
  RWAL_ASSIGN_OR_RETURN(protocol_version_, negotiate_protocol_version(preamble));
  header_.clear();
  return {};
}

}  // namespace rwal
