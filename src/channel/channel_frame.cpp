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

}  // namespace

void encode_channel_frame(const ChannelHeader& header, const Message* message, Encoder& encoder) {
  const EncodedHeader encoded{kChannelTypeNumber, header.kind, header.channel_number, header.sequence};
  const std::string_view prefix(reinterpret_cast<const char*>(&encoded), sizeof encoded);
  if (message != nullptr) return encode_frame(*message, encoder, prefix);
  encoder.write(static_cast<uint32_t>(prefix.size()));
  encoder.get_buffer() += prefix;
}

Result<NetworkEvent> decode_frame(ConnectionId socket, SharedBytes body) {
  EncodedHeader encoded{};
  const auto frame_bytes = static_cast<uint32_t>(body.size());
  body.view().copy(reinterpret_cast<char*>(&encoded), sizeof encoded);
  if (encoded.type_number != kChannelTypeNumber) {
    Result<Message> message = decode_message(std::move(body));
    RWAL_RETURN_IF_ERROR(message);
    return NetworkEvent{socket, std::move(message), {}, frame_bytes};
  }
  if (frame_bytes < sizeof encoded || encoded.kind == FrameKind::kPlain || encoded.kind > FrameKind::kClose) {
    return make_error(ErrorCode::kProtocolViolation, "invalid channel header: frame_bytes={} kind={}",
                      frame_bytes, static_cast<int>(encoded.kind));
  }
  return NetworkEvent{socket,
                      encoded.kind == FrameKind::kClose
                          ? make_error({ErrorCode::kUnavailable, "closed by the remote side"})
                          : decode_message(body.slice(sizeof encoded)),
                      {encoded.kind, encoded.channel_number, encoded.sequence},
                      frame_bytes};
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
