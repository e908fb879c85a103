#include "net/connection.h"

#include <sys/socket.h>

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
    if (size < buffer.size()) break;
  } while (byte_count < max_bytes && kind_ != ConnectionKind::kUnidentified);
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
    RWAL_ASSIGN_OR_RETURN(
        auto body,
        frame_reader_.consume_frame(plaintext, is_from_node ? kMaxNodeFrameBytes : kMaxClientFrameBytes));
    if (!body) break;
    Result<Message> message = decode_message(std::move(*body));
    RWAL_RETURN_IF_ERROR(message);
    if (kind_ != ConnectionKind::kOutgoing) RWAL_RETURN_IF_ERROR(admit_message(*message));
    events.push_back({id_, std::move(message)});
  }
  return {};
}

Result<void> Connection::admit_message(Message& message) {
  if (!has_finished_handshake())
    return make_error({ErrorCode::kPermissionDenied, "a message preceded the end of the TLS handshake"});
  if (tls_) RWAL_RETURN_IF_ERROR(authorize_message(*tls_->get_remote_identity(), message));
  const auto get_origin = [this] {
    return ClientOrigin{remote_address_, tls_ ? tls_->get_remote_identity() : std::nullopt};
  };
  if (auto* hello = std::get_if<ClientHello>(&message)) hello->sender = get_origin();
  if (auto* hello = std::get_if<PeerHello>(&message)) hello->origin = get_origin();
  if (kind_ == ConnectionKind::kUnidentified)
    kind_ = std::holds_alternative<PeerHello>(message) ? ConnectionKind::kPeer : ConnectionKind::kClient;
  return {};
}

TlsSession* Connection::find_output_tls() const {
  // A client without TLS receives its rejection as plaintext.
  return tls_ && kind_ == ConnectionKind::kUnidentified && tls_->is_remote_plaintext() ? nullptr : tls_.get();
}

}  // namespace rwal
