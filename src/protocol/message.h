#pragma once

#include <string_view>
#include <variant>
#include <vector>

#include "protocol/client_messages.h"
#include "protocol/lease_messages.h"
#include "protocol/peer_messages.h"
#include "protocol/socket_messages.h"

// Each direction of a connection is kConnectionPreamble followed by frames: u32 body size, body.
// A body is the u16 type number of its message, u16 flags, and the message.

namespace rwal {

/// "RWAL", then the oldest and the newest protocol version that the sender supports, each a u16.
inline constexpr std::string_view kConnectionPreamble{"RWAL\x02\0\x03\0", 8};
/// It adds channels, and changes no other frame.
inline constexpr uint16_t kChannelProtocolVersion = 3;
/// Returns the newest protocol version that both this release and the sender of `preamble` support.
Result<uint16_t> negotiate_protocol_version(std::string_view preamble);

inline constexpr size_t kFrameHeaderBytes = sizeof(uint32_t);
/// The limit on the body of a frame that a client sends.
inline constexpr size_t kMaxClientFrameBytes = kMaxBatchBytes;
/// The limit on the body of a frame that a node sends.
inline constexpr size_t kMaxNodeFrameBytes = 32 * kMiB;

using Message =
    std::variant<ConnectionRejected, WatchTopology, Topology, OpenWriter, WriterOpened, SubmitCommits,
                 CommitsConfirmed, CommitsRefused, WriterEnded, ReleaseWriter, Subscribe, GrantReadCredit,
                 ReadBatches, SubscriptionEnded, Request, Response, PeerHello, Heartbeat, Fence, Fenced,
                 StartStream, StreamStarted, InstallSnapshot, StreamBatches, StreamAck, FetchBatches,
                 FetchedBatches, ClientHello, LeaseRequest, LeaseState, LeaseRefused, SubscriptionStarted,
                 WatchEngine, EngineState, NodeHeartbeat, LogProgress, SocketHello, SocketProbe, StartRelay,
                 RenewLeases>;

template <typename... Types, typename Variant>
bool holds_any_of(const Variant& variant) {
  // With Clang, libstdc++ 12 searches the alternatives of `std::holds_alternative` at run time.
  return ((std::get_if<Types>(&variant) != nullptr) || ...);
}

class Encoder;

/// Appends one frame, header included, to `encoder`. Batches and commits are referenced, not copied.
/// `prefix` precedes the type number in the body.
void encode_frame(const Message& message, Encoder& encoder, std::string_view prefix = {});
std::string encode_frame(const Message& message);

/// Decodes the body of a frame and verifies the checksums of its batches and commits, which keep
/// references to `body`.
Result<Message> decode_message(SharedBytes body);
/// The same for the bytes of `body` from `offset` on. `message` is unspecified after an error.
Result<void> decode_message(SharedBytes body, size_t offset, Message& message);

/// Returns true if `body` has a frequent type of message that keeps no reference to it.
bool is_self_contained_message(std::string_view body);

}  // namespace rwal
