#include <fcntl.h>
#include <netinet/tcp.h>

#include <boost/asio/connect.hpp>

#include "net/connection.h"

namespace rwal {
namespace {

/// A thread serves its other sockets after it has read this much from one.
constexpr size_t kMaxReadBytes = 256 * kKiB;

ConnectionId allocate_connection_id() {
  static std::atomic<ConnectionId> last_id = 0;
  return ++last_id;
}

void configure_socket(Socket& socket) {
  const auto set_option = [&](int level, int name, int value) {
    setsockopt(socket.native_handle(), level, name, &value, sizeof value);
  };
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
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

Connection::Connection(Socket socket, NetworkThread& owner, ConnectionTable& table,
                       const TransportOptions& options)
    : id_(allocate_connection_id()),
      table_(table),
      options_(options),
      owner_(&owner),
      kind_(socket.is_open() ? Kind::kUnidentified : Kind::kOutgoing),
      partial_frame_account_(table.open_partial_frame_account()),
      unsent_account_(table.open_unsent_account()),
      connect_timer_(owner.get_executor()),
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

void Connection::start_accepted(NetworkThread& peer_thread, const std::optional<TlsContext>& tls) {
  peer_thread_ = &peer_thread;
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
    if (socket_.is_open()) configure_socket(socket_);
    if (tls)
      tls_ = std::make_unique<TlsSession>(
          *tls, kind_ == Kind::kOutgoing ? TlsSession::Side::kClient : TlsSession::Side::kServer);
    is_stream_started_ = true;
  }
  if (kind_ == Kind::kOutgoing && !tls) stop_connect_timer();
  resume_input();
}

void Connection::resume_input() {
  const std::lock_guard lock(socket_mutex_);
  if (kind_ == Kind::kPeer && owner_ != peer_thread_ && socket_.is_open()) {
    // Asio uses the protocol only to open sockets, so IPv4 also serves for an IPv6 descriptor.
    socket_ = Socket(peer_thread_->get_executor(), Tcp::v4(), socket_.release());
    owner_ = peer_thread_;
  }
  // On a closed socket the wait ends at once, and `receive_bytes` returns `close_reason_`.
  socket_.async_wait(Socket::wait_read,
                     [self = shared_from_this()](SystemError) { self->handle_readable(); });
}

void Connection::handle_readable() {
  const auto previous_bytes = static_cast<int64_t>(frame_reader_.get_partial_frame_bytes());
  const Result<size_t> byte_count = read_socket();
  if (!byte_count) {
    if (byte_count.error().code != ErrorCode::kUnavailable) reject(byte_count.error());
    return finish_input(byte_count.error());
  }
  const auto partial_bytes = static_cast<int64_t>(frame_reader_.get_partial_frame_bytes());
  if (partial_bytes > 0) partial_frame_time_ = std::chrono::steady_clock::now();
  partial_frame_account_.add_bytes(partial_bytes - previous_bytes);
  owner_.load()->finish_read(shared_from_this(), *byte_count);
}

Result<size_t> Connection::read_socket() {
  NetworkThread& owner = *owner_;
  size_t byte_count = 0;
  while (byte_count < kMaxReadBytes) {
    const std::span<char> buffer =
        tls_ ? owner.get_ciphertext_buffer() : frame_reader_.select_buffer(owner.get_plaintext_buffer());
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
    const std::span<char> buffer = frame_reader_.select_buffer(owner_.load()->get_plaintext_buffer());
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
    owner_.load()->add_event(shared_from_this(), std::move(message));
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
  if (is_peer) close_accounts();
  stop_connect_timer();
  return {};
}

void Connection::finish_input(const Error& reason) {
  if (std::exchange(is_input_finished_, true)) return;
  close_socket(reason);
  stop_connect_timer();
  table_.remove_connection(id_);
  if (kind_ == Kind::kUnidentified) return;
  owner_.load()->add_event(shared_from_this(),
                           make_error(reason.code, "address={}: {}", remote_address_, reason.message));
}

int64_t Connection::get_partial_frame_staleness() const {
  if (partial_frame_account_.get_bytes() == 0) return 0;
  return (TimePoint::max() - partial_frame_time_.load()).count();
}

}  // namespace rwal
