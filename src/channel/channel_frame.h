#pragma once

#include "protocol/network.h"

// The body of a channel's frame starts with u16 kChannelTypeNumber, u16 `FrameKind`, u32 channel number and
// u32 sequence. The body of an ordinary frame follows, except in a frame that closes the channel.

namespace rwal {

inline constexpr uint16_t kChannelTypeNumber = 92;

enum class FrameKind : uint16_t {
  kPlain,  ///< Belongs to the socket, and has no channel header.
  kOpen,   ///< The first message of a channel.
  kMessage,
  kClose,
};

struct ChannelHeader {
  FrameKind kind = FrameKind::kPlain;
  uint32_t channel_number = 0;  ///< Chosen by the connecting end, and never reused in a group.
  uint32_t sequence = 0;        ///< Counts the channel's frames in one direction, and wraps around.
};

struct NetworkEvent {
  /// Has a placeholder for its message. A value-initialized `Message` would be 1.4 KB of zeros.
  explicit NetworkEvent(ConnectionId id) : connection(id), message(tl::in_place, SocketProbe{}) {}
  NetworkEvent(ConnectionId id, Result<Message> result) : connection(id), message(std::move(result)) {}

  ConnectionId connection = 0;
  /// An error is the disconnect event. Its code is kPermissionDenied if a certificate was rejected.
  Result<Message> message;
  // For `ChannelMultiplexer`. With a channel header, an error concerns only that channel.
  ChannelHeader header{};
  uint32_t frame_bytes = 0;
};

/// Appends one frame to `encoder`. `message` is null if and only if `header.kind` is kClose.
void encode_channel_frame(const ChannelHeader& header, const Message* message, Encoder& encoder);

/// Decodes the body of any frame of `socket`. Fails only if the error concerns the whole socket.
Result<NetworkEvent> decode_frame(ConnectionId socket, SharedBytes body);
/// The same, into an `event` that has only its `connection`.
Result<void> decode_frame(SharedBytes body, NetworkEvent& event);

/// Returns true if `body` has a frequent type of message that keeps no reference to it.
bool is_self_contained_frame(std::string_view body);

/// What the first message of a connection or a channel says about it.
struct HelloSummary {
  ConnectionPurpose purpose = ConnectionPurpose::kControl;
  bool is_from_node = false;
  std::string receiver;  ///< The node that a sending node expects.

  friend auto operator<=>(const HelloSummary&, const HelloSummary&) = default;
};

HelloSummary summarize_hello(const Message& message);

/// Returns the member of a hello that describes its sender, or null for another message.
ClientOrigin* find_origin(Message& message);

}  // namespace rwal
