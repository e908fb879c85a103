#include "net/connection.h"

#include <sys/socket.h>

#include "platform/core_yield.h"

namespace rwal {
namespace {

/// The connections of a thread share these for the reads that do not go directly into a frame.
struct ReadBuffers {
  std::vector<char> plaintext = std::vector<char>(64 * kKiB);
  std::vector<char> ciphertext = plaintext;
};

ReadBuffers& get_buffers() {
  thread_local ReadBuffers buffers;
  return buffers;
}

Result<size_t> receive_bytes(const FileDescriptor& socket, std::span<char> buffer) {
  const ssize_t size = recv(socket.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
  if (size > 0) return static_cast<size_t>(size);
  if (size < 0 && errno == EAGAIN) return 0;
  return make_error({ErrorCode::kUnavailable,
                     size == 0 ? "closed by the remote side" : std::generic_category().message(errno)});
}

}  // namespace

void Connection::start_tls(const TlsContext& context) {
  tls_ = std::make_unique<TlsSession>(
      context, kind_ == ConnectionKind::kOutgoing ? TlsSession::Side::kClient : TlsSession::Side::kServer);
  tls_->set_expected_name(expected_name_);
}

Result<size_t> Connection::read_messages(const FileDescriptor& socket, size_t max_bytes,
                                         std::vector<NetworkEvent>& events) {
  size_t byte_count = 0;
  do {
    const std::span<char> buffer =
        tls_ ? get_buffers().ciphertext : frame_reader_.select_buffer(get_buffers().plaintext);
    RWAL_ASSIGN_OR_RETURN(const size_t size, receive_bytes(socket, buffer));
    const std::string_view bytes(buffer.data(), size);
    RWAL_RETURN_IF_ERROR(tls_ ? handle_ciphertext(bytes, events) : handle_plaintext(bytes, events));
    byte_count += size;
    yield_core_if_due();
    has_filled_read_buffer_ = size == buffer.size();
  } while (has_filled_read_buffer_ && byte_count < max_bytes && kind_ != ConnectionKind::kUnidentified);
  return byte_count;
}

Result<void> Connection::handle_ciphertext(std::string_view ciphertext, std::vector<NetworkEvent>& events) {
  for (size_t size = 1; size > 0;) {
    const std::span<char> buffer = frame_reader_.select_buffer(get_buffers().plaintext);
    RWAL_ASSIGN_OR_RETURN(size, tls_->decrypt(ciphertext, buffer));
    RWAL_RETURN_IF_ERROR(handle_plaintext({buffer.data(), size}, events));
  }
  return {};
}

Result<void> Connection::handle_plaintext(std::string_view plaintext, std::vector<NetworkEvent>& events) {
  while (!plaintext.empty()) {
    const bool is_from_node = kind_ == ConnectionKind::kOutgoing || kind_ == ConnectionKind::kPeer;
    const size_t max_frame_bytes = is_from_node ? kMaxNodeFrameBytes : kMaxClientFrameBytes;
    if (const std::string_view whole_body = frame_reader_.peek_body(plaintext, max_frame_bytes);
        is_self_contained_frame(whole_body)) {
      plaintext.remove_prefix(kFrameHeaderBytes + whole_body.size());
      RWAL_RETURN_IF_ERROR(append_event({nullptr, whole_body}, events));
      continue;
    }
    RWAL_ASSIGN_OR_RETURN(auto body, frame_reader_.consume_frame(plaintext, max_frame_bytes));
    if (body) RWAL_RETURN_IF_ERROR(append_event(std::move(*body), events));
  }
  return {};
}

Result<void> Connection::append_event(SharedBytes body, std::vector<NetworkEvent>& events) {
  // An event is large, so it is decoded in place.
  NetworkEvent& event = events.emplace_back(id_);
  Result<void> result = decode_frame(std::move(body), event);
  if (result && kind_ != ConnectionKind::kOutgoing) result = admit_event(event);
  if (!result) events.pop_back();
  return result;
}

Result<void> Connection::admit_event(NetworkEvent& event) {
  if (!has_finished_handshake())
    return make_error({ErrorCode::kPermissionDenied, "a message preceded the end of the TLS handshake"});
  RWAL_RETURN_IF_ERROR(check_socket_hello(event));
  if (!event.message) return {};
  if (auto result = tls_ ? authorize_message(*tls_->get_remote_identity(), *event.message) : Result<void>();
      !result) {
    if (event.header.kind == FrameKind::kPlain) return result;
    event.message = make_error(result.error());
    return {};
  }
  if (ClientOrigin* origin = find_origin(*event.message))
    *origin = {remote_address_, tls_ ? tls_->get_remote_identity() : std::nullopt};
  if (kind_ == ConnectionKind::kUnidentified)
    kind_ = summarize_hello(*event.message).is_from_node ? ConnectionKind::kPeer : ConnectionKind::kClient;
  return {};
}

Result<void> Connection::check_socket_hello(const NetworkEvent& event) const {
  const bool is_first = kind_ == ConnectionKind::kUnidentified;
  if (event.header.kind != FrameKind::kPlain) {
    if (!is_first) return {};
    return make_error({ErrorCode::kProtocolViolation, "the frame of a channel preceded the socket's hello"});
  }
  const auto* hello = std::get_if<SocketHello>(&*event.message);
  if (hello == nullptr ||
      (is_first ? hello->role < SocketRole::kDedicated : hello->role == SocketRole::kDedicated))
    return {};
  return make_error(ErrorCode::kProtocolViolation, "socket_role={} is invalid in the {} message",
                    static_cast<int>(hello->role), is_first ? "first" : "second or a later");
}

TlsSession* Connection::find_output_tls() const {
  // A client without TLS receives its rejection as plaintext.
  return tls_ && kind_ == ConnectionKind::kUnidentified && tls_->is_remote_plaintext() ? nullptr : tls_.get();
}

}  // namespace rwal
