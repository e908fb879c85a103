#include "channel/channel_frame.h"

#include <cstring>

#include "format/fixed_codec.h"

namespace rwal {
namespace {

struct EncodedHeader {
  uint16_t type_number;
  FrameKind kind;
  uint32_t channel_number;
  uint32_t sequence;
};
static_assert(sizeof(EncodedHeader) == 12);

/// Bytes beyond the end of `body` are zero.
EncodedHeader read_header(std::string_view body) {
  EncodedHeader header{};
  if (body.size() >= sizeof header) {
    std::memcpy(&header, body.data(), sizeof header);
  } else {
    body.copy(reinterpret_cast<char*>(&header), sizeof header);
  }
  return header;
}

}  // namespace

void encode_channel_frame(const ChannelHeader& header, const Message* message, Encoder& encoder) {
  const EncodedHeader encoded{kChannelTypeNumber, header.kind, header.channel_number, header.sequence};
  const std::string_view prefix(reinterpret_cast<const char*>(&encoded), sizeof encoded);
  if (message != nullptr) return encode_frame(*message, encoder, prefix);
  encoder.write(static_cast<uint32_t>(prefix.size()));
  encoder.get_buffer() += prefix;
}

Result<NetworkEvent> decode_frame(ConnectionId socket, SharedBytes body) {
  NetworkEvent event{socket};
  RWAL_RETURN_IF_ERROR(decode_frame(std::move(body), event));
  return event;
}

Result<void> decode_frame(SharedBytes body, NetworkEvent& event) {
  const EncodedHeader encoded = read_header(body.view());
  event.frame_bytes = static_cast<uint32_t>(body.size());
  if (encoded.type_number != kChannelTypeNumber) return decode_message(std::move(body), 0, *event.message);
  if (body.size() < sizeof encoded || encoded.kind == FrameKind::kPlain || encoded.kind > FrameKind::kClose) {
    return make_error(ErrorCode::kProtocolViolation, "invalid channel header: frame_bytes={} kind={}",
                      body.size(), static_cast<int>(encoded.kind));
  }
  event.header = {encoded.kind, encoded.channel_number, encoded.sequence};
  if (encoded.kind == FrameKind::kClose) {
    event.message = make_error({ErrorCode::kUnavailable, "closed by the remote side"});
  } else if (auto result = decode_message(std::move(body), sizeof encoded, *event.message); !result) {
    event.message = make_error(std::move(result.error()));
  }
  return {};
}

bool is_self_contained_frame(std::string_view body) {
  if (body.size() >= sizeof(EncodedHeader) && read_header(body).type_number == kChannelTypeNumber)
    body.remove_prefix(sizeof(EncodedHeader));
  return is_self_contained_message(body);
}

HelloSummary summarize_hello(const Message& message) {
  HelloSummary summary;
  std::visit(
      [&](const auto& hello) {
        if constexpr (requires { hello.purpose; }) summary.purpose = hello.purpose;
        if constexpr (requires { hello.receiver; }) {
          summary.is_from_node = true;
          summary.receiver = hello.receiver;
        }
        if constexpr (requires { hello.is_from_node; }) summary.is_from_node = hello.is_from_node;
      },
      message);
  if (summary.purpose > (summary.is_from_node ? ConnectionPurpose::kSpareStream : ConnectionPurpose::kReads))
    summary.purpose = ConnectionPurpose::kControl;
  return summary;
}

ClientOrigin* find_origin(Message& message) {
  if (auto* hello = std::get_if<ClientHello>(&message)) return &hello->sender;
  return std::visit(
      [](auto& hello) -> ClientOrigin* {
        if constexpr (requires { hello.origin.identity; }) return &hello.origin;
        return nullptr;
      },
      message);
}

}  // namespace rwal
