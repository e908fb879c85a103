#include <fcntl.h>
#include <netinet/tcp.h>

#include <boost/asio/connect.hpp>

#include "net/connection.h"

namespace rwal {
namespace {

void configure_socket(Socket& socket) {
  const auto set_option = [&](int level, int name, int value) {
    setsockopt(socket.native_handle(), level, name, &value, sizeof value);
  };
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  // Where BBR is the default, its pacing delays each burst of batches. Reno is always built in and permitted.
  constexpr std::string_view kCongestionControl = "reno";
  setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_CONGESTION, kCongestionControl.data(),
             kCongestionControl.size());
  // The connection of a machine that has vanished ends after 25 s.
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, 10);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, 5);
  set_option(IPPROTO_TCP, TCP_KEEPCNT, 3);
  fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
}

std::string format_remote_address(const Socket& socket) {
  SystemError error;
  const Tcp::endpoint endpoint = socket.remote_endpoint(error);
  return error ? "unknown" : fmt::format("{}:{}", endpoint.address().to_string(), endpoint.port());
}

}  // namespace

std::pair<std::string, std::string> split_address(const std::string& address) {
  const size_t colon_index = address.rfind(':');
  std::string host = address.substr(0, colon_index);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return {host, colon_index == std::string::npos ? "" : address.substr(colon_index + 1)};
}

Connection::Connection(ConnectionId id, Socket socket, NetworkThread& owner, NetworkThread& bulk_thread,
                       ConnectionTable& table, const TransportOptions& options)
    : id_(id),
      table_(table),
      options_(options),
      owner_(owner),
      bulk_thread_(bulk_thread),
      kind_(socket.is_open() ? Kind::kUnidentified : Kind::kOutgoing),
      partial_frame_account_(table.open_partial_frame_account()),
      unsent_account_(table.open_unsent_account()),
      connect_timer_(owner_.get_executor()),
      socket_(std::move(socket)),
      remote_address_(format_remote_address(socket_)) {
  if (kind_ == Kind::kOutgoing) close_accounts();
  queue_slice({nullptr, kConnectionPreamble});
}

void Connection::start_outgoing(const std::string& address, const std::optional<TlsContext>& tls) {
  remote_address_ = address;
  start_connect_timer();
  const auto [host, port] = split_address(address);
  const auto resolver = std::make_shared<Tcp::resolver>(socket_.get_executor());
  auto handle_resolved = [self = shared_from_this(), resolver, tls](
                             SystemError error, const Tcp::resolver::results_type& results) {
    if (error)
      return self->finish_input(format_error(ErrorCode::kUnavailable, "cannot resolve: {}", error.message()));
    self->connect_socket({results.begin(), results.end()}, tls);
  };
  // A numeric address must not wait behind a slow DNS query on the resolver's thread.
  SystemError error;
  const auto results =
      resolver->resolve(host, port, Tcp::resolver::numeric_host | Tcp::resolver::numeric_service, error);
  if (!error) return handle_resolved(error, results);
  resolver->async_resolve(host, port, Tcp::resolver::numeric_service, std::move(handle_resolved));
}

void Connection::start_accepted(const std::optional<TlsContext>& tls) {
  start_connect_timer();
  start_stream(tls);
}

void Connection::start_connect_timer() {
  connect_timer_.expires_after(options_.connect_timeout);
  connect_timer_.async_wait([self = shared_from_this()](SystemError error) {
    if (error || self->is_established_) return;
    const Error reason = format_error(ErrorCode::kUnavailable, "not established within connect_timeout={}s",
                                      to_seconds(self->options_.connect_timeout));
    self->reject(reason);
    self->finish_input(reason);  // A pending name resolution cannot be cancelled.
  });
}

void Connection::stop_connect_timer() {
  if (is_established_) return;
  is_established_ = true;
  connect_timer_.cancel();
}

void Connection::connect_socket(const std::vector<Tcp::endpoint>& endpoints,
                                const std::optional<TlsContext>& tls) {
  std::unique_lock lock(socket_mutex_);
  if (const auto reason = close_reason_) {
    lock.unlock();
    return finish_input(*reason);
  }
  asio::async_connect(socket_, endpoints,
                      [self = shared_from_this(), tls](SystemError error, const Tcp::endpoint&) {
                        if (error)
                          return self->finish_input(
                              format_error(ErrorCode::kUnavailable, "cannot connect: {}", error.message()));
                        self->start_stream(tls);
                        self->resume_output();
                      });
}

void Connection::start_stream(const std::optional<TlsContext>& tls) {
  {
    const std::lock_guard lock(socket_mutex_);
    if (close_reason_) return;
    configure_socket(socket_);
    owner_.add_socket(socket_.native_handle(), shared_from_this());
    if (tls)
      tls_ = std::make_unique<TlsSession>(
          *tls, kind_ == Kind::kOutgoing ? TlsSession::Side::kClient : TlsSession::Side::kServer);
    is_stream_started_ = true;
  }
  if (kind_ == Kind::kOutgoing && !tls) stop_connect_timer();
}

size_t Connection::handle_readable(size_t max_bytes) {
  const auto previous_bytes = static_cast<int64_t>(frame_reader_.get_partial_frame_bytes());
  const Result<size_t> byte_count = read_socket(max_bytes);
  if (!byte_count) {
    if (byte_count.error().code != ErrorCode::kUnavailable) reject(byte_count.error());
    finish_input(byte_count.error());
    return 0;
  }
  const auto partial_bytes = static_cast<int64_t>(frame_reader_.get_partial_frame_bytes());
  if (partial_bytes > 0) partial_frame_time_ = std::chrono::steady_clock::now();
  partial_frame_account_.add_bytes(partial_bytes - previous_bytes);
  return *byte_count;
}

Result<size_t> Connection::read_socket(size_t max_bytes) {
  size_t byte_count = 0;
  while (byte_count < max_bytes) {
    const std::span<char> buffer =
        tls_ ? owner_.get_ciphertext_buffer() : frame_reader_.select_buffer(owner_.get_plaintext_buffer());
    RWAL_ASSIGN_OR_RETURN(const size_t size, receive_bytes(buffer));
    const std::string_view bytes(buffer.data(), size);
    RWAL_RETURN_IF_ERROR(tls_ ? handle_ciphertext(bytes) : handle_plaintext(bytes));
    byte_count += size;
    if (size < buffer.size()) break;
  }
  return byte_count;
}

Result<size_t> Connection::receive_bytes(std::span<char> buffer) {
  const std::lock_guard lock(socket_mutex_);
  if (close_reason_) return make_error(*close_reason_);
  const ssize_t size = recv(socket_.native_handle(), buffer.data(), buffer.size(), MSG_DONTWAIT);
  if (size > 0) return static_cast<size_t>(size);
  if (size < 0 && errno == EAGAIN) return 0;
  return make_error({ErrorCode::kUnavailable,
                     size == 0 ? "closed by the remote side" : std::generic_category().message(errno)});
}

Result<void> Connection::handle_ciphertext(std::string_view ciphertext) {
  const bool is_handshake = !tls_->get_remote_identity();
  for (size_t size = 1; size > 0;) {
    const std::span<char> buffer = frame_reader_.select_buffer(owner_.get_plaintext_buffer());
    {
      const std::lock_guard lock(socket_mutex_);
      RWAL_ASSIGN_OR_RETURN(size, tls_->decrypt(ciphertext, buffer));
    }
    RWAL_RETURN_IF_ERROR(handle_plaintext({buffer.data(), size}));
  }
  if (is_handshake) {
    if (kind_ == Kind::kOutgoing && tls_->get_remote_identity()) stop_connect_timer();
    resume_output();
  }
  return {};
}

Result<void> Connection::handle_plaintext(std::string_view plaintext) {
  while (!plaintext.empty()) {
    const bool is_from_node = kind_ == Kind::kOutgoing || kind_ == Kind::kPeer;
    RWAL_ASSIGN_OR_RETURN(
        auto body,
        frame_reader_.consume_frame(plaintext, is_from_node ? kMaxNodeFrameBytes : kMaxClientFrameBytes));
    if (!body) break;
    Result<Message> message = decode_message(std::move(*body));
    RWAL_RETURN_IF_ERROR(message);
    if (kind_ != Kind::kOutgoing) RWAL_RETURN_IF_ERROR(admit_message(*message));
    owner_.add_event(shared_from_this(), std::move(message));
  }
  return {};
}

Result<void> Connection::admit_message(const Message& message) {
  if (tls_) {
    const std::optional<Identity>& sender = tls_->get_remote_identity();
    if (!sender)
      return make_error({ErrorCode::kPermissionDenied, "a message preceded the end of the TLS handshake"});
    RWAL_RETURN_IF_ERROR(authorize_message(*sender, message));
  }
  if (kind_ != Kind::kUnidentified) return {};
  const bool is_peer = std::holds_alternative<PeerHello>(message);
  RWAL_RETURN_IF_ERROR(table_.identify_connection(id_, /*is_client=*/!is_peer));
  kind_ = is_peer ? Kind::kPeer : Kind::kClient;
  if (is_peer) {
    close_accounts();
    owner_.prioritize_socket(id_);
  }
  stop_connect_timer();
  return {};
}

void Connection::finish_input(const Error& reason) {
  if (std::exchange(is_input_finished_, true)) return;
  close_socket(reason);
  stop_connect_timer();
  table_.remove_connection(id_);
  owner_.remove_socket(id_);
  if (kind_ == Kind::kUnidentified) return;
  owner_.add_event(shared_from_this(),
                   make_error(reason.code, "address={}: {}", remote_address_, reason.message));
}

int64_t Connection::get_partial_frame_staleness() const {
  if (partial_frame_account_.get_bytes() == 0) return 0;
  return (TimePoint::max() - partial_frame_time_.load()).count();
}

}  // namespace rwal
