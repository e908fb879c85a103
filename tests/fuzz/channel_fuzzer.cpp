#include "fuzz_target.h"
#include "support/memory_sockets.h"

// The input is a sequence of u8 socket index, u8 body size and body: the frames that a node receives.

namespace rwal {
namespace {

constexpr ConnectionId kSocketCount = 4;

std::string encode_step(uint8_t socket_index, const std::string& frame) {
  const std::string body = frame.substr(kFrameHeaderBytes);
  return std::string{static_cast<char>(socket_index), static_cast<char>(body.size())} + body;
}

std::string encode_step(uint8_t socket_index, const ChannelHeader& header, const Message& message = {}) {
  Encoder frame;
  encode_channel_frame(header, header.kind == FrameKind::kClose ? nullptr : &message, frame);
  return encode_step(socket_index, std::move(frame).move_to_string());
}

}  // namespace

std::vector<std::string> create_seed_inputs() {
  using enum FrameKind;
  const std::string join = encode_step(1, encode_frame(SocketHello{SocketRole::kBulk}));
  return {encode_step(0, encode_frame(SocketHello{})) + encode_step(0, {kOpen, 1, 0}, ClientHello{}) + join +
              encode_step(1, {kMessage, 1, 2}, GrantReadCredit{500'000}) + encode_step(0, {kClose, 1, 3}) +
              encode_step(0, {kMessage, 1, 1}, GrantReadCredit{1}) +
              encode_step(1, encode_frame(SocketProbe{})),
          encode_step(0, encode_frame(SocketHello{SocketRole::kDedicated})) + join +
              encode_step(1, {kMessage, 0, 0}, GrantReadCredit{500'000}) +
              encode_step(0, {kMessage, 0, 1}, ReleaseWriter{})};
}

void check_input(std::string_view input) {
  static const SharedBytes kPayload(std::string(kMiB, 'x'));
  TimePoint now;
  MemorySockets node(now, {.max_client_channels = 4, .max_client_buffered_bytes = kMiB});
  std::set<ConnectionId> open_ids;
  std::set<ConnectionId> closed_ids;
  const auto receive_frame = [&](ConnectionId socket, std::string_view body) {
    node.receive_frame(socket, SharedBytes(std::string(body)));
    const std::set<ConnectionId> earlier_closed_ids = closed_ids;
    for (const NetworkEvent& event : node.take_events()) {
      const ConnectionId id = event.connection;
      RWAL_ASSERT(!earlier_closed_ids.contains(id), "connection={} has an event after its end", id);
      if (closed_ids.contains(id)) continue;
      if (id > kSocketCount) open_ids.insert(id);
      if (!event.message || std::holds_alternative<ReleaseWriter>(*event.message)) {
        node.get_channels().close(id);
        open_ids.erase(id);
        closed_ids.insert(id);
      } else if (const auto* grant = std::get_if<GrantReadCredit>(&*event.message)) {
        node.get_channels().send(id, InstallSnapshot{0, kPayload.slice(0, grant->credit_bytes)});
      }
    }
  };
  for (; input.size() >= 2; now += std::chrono::milliseconds(1)) {
    const std::string_view body = input.substr(2, static_cast<uint8_t>(input[1]));
    receive_frame(1 + static_cast<uint8_t>(input[0]) % kSocketCount, body);
    input.remove_prefix(2 + body.size());
  }
  for (ConnectionId socket = 1; socket <= kSocketCount; ++socket) receive_frame(socket, {});
  RWAL_ASSERT(open_ids.empty(), "channel_count={} remain after the end of all sockets", open_ids.size());
}

}  // namespace rwal
