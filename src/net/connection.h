#pragma once

#include "channel/channel_frame.h"
#include "net/dialer.h"
#include "net/frame_reader.h"
#include "net/output_queue.h"

namespace rwal {

enum class ConnectionKind : uint8_t {
  kOutgoing,
  kUnidentified,  ///< Accepted, and without a message so far.
  kClient,
  kPeer,
};

/// One TCP connection, with or without TLS. It converts between messages and the bytes of its socket.
class Connection {
 public:
  /// `kind` is kOutgoing or kUnidentified.
  Connection(ConnectionId id, ConnectionKind kind, std::string remote_address)
      : id_(id), kind_(kind), remote_address_(std::move(remote_address)) {}

  /// See `TlsSession::set_expected_name`. Must precede `start_tls`.
  void set_expected_name(std::string name) { expected_name_ = std::move(name); }
  /// Must precede the first read or write.
  void start_tls(const TlsContext& context);

  /// Reads about `max_bytes` at most, and returns their number. Appends the complete messages to `events`. An
  /// error other than kUnavailable is a reason to reject the connection.
  Result<size_t> read_messages(const FileDescriptor& socket, size_t max_bytes,
                               std::vector<NetworkEvent>& events);
  Encoder& get_encoder() { return output_.get_encoder(); }
  /// Makes at most one system call. Returns false if the socket accepts no more.
  bool write_output(const FileDescriptor& socket) { return output_.write_to(socket, find_output_tls()); }

  [[nodiscard]] bool has_output() const { return output_.has_output(find_output_tls()); }
  /// Returns true if the last read did, so that the socket probably has more input.
  [[nodiscard]] bool has_filled_read_buffer() const { return has_filled_read_buffer_; }
  [[nodiscard]] bool has_finished_handshake() const { return !tls_ || tls_->get_remote_identity(); }
  /// A TLS client finishes its handshake before the server. The preamble shows that both have.
  [[nodiscard]] bool is_established() const { return !tls_ || frame_reader_.has_preamble(); }
  [[nodiscard]] bool has_started_tls() const { return tls_ != nullptr; }
  /// Returns null without TLS, and until the handshake has succeeded.
  [[nodiscard]] const Identity* find_remote_identity() const {
    return tls_ && tls_->get_remote_identity() ? &*tls_->get_remote_identity() : nullptr;
  }
  [[nodiscard]] ConnectionId get_id() const { return id_; }
  [[nodiscard]] ConnectionKind get_kind() const { return kind_; }
  [[nodiscard]] const std::string& get_remote_address() const { return remote_address_; }
  [[nodiscard]] size_t get_unsent_bytes() const { return output_.size(); }
  [[nodiscard]] const FrameReader& get_frame_reader() const { return frame_reader_; }
  [[nodiscard]] size_t get_partial_frame_bytes() const { return frame_reader_.get_partial_frame_bytes(); }

 private:
  Result<void> handle_ciphertext(std::string_view ciphertext, std::vector<NetworkEvent>& events);
  Result<void> handle_plaintext(std::string_view plaintext, std::vector<NetworkEvent>& events);
  Result<void> append_event(SharedBytes body, std::vector<NetworkEvent>& events);
  Result<void> admit_event(NetworkEvent& event);
  [[nodiscard]] Result<void> check_socket_hello(const NetworkEvent& event) const;
  [[nodiscard]] TlsSession* find_output_tls() const;

  const ConnectionId id_;
  ConnectionKind kind_;
  bool has_filled_read_buffer_ = false;
  const std::string remote_address_;
  std::string expected_name_;
  std::unique_ptr<TlsSession> tls_;
  FrameReader frame_reader_;
  OutputQueue output_;
};

}  // namespace rwal
