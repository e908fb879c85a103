#include "network.h"

#include <unistd.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/connect.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <deque>
#include <mutex>
#include <thread>

#include "poller.h"
#include "spinning_mutex.h"
#include "tls.h"

namespace rwal::wallet {
namespace {

namespace asio = boost::asio;
using asio::use_awaitable;
using asio::ip::tcp;
using Socket = asio::basic_stream_socket<tcp, asio::io_context::executor_type>;

constexpr auto kHandshakeTimeout = std::chrono::seconds(10);
constexpr auto kAcceptRetryDelay = std::chrono::milliseconds(100);
constexpr size_t kMaxReadBytes = size_t{256} << 10U;
/// A connection closes if its peer leaves this much unread.
constexpr size_t kMaxQueuedBytes = size_t{64} << 20U;
/// Accepted connections leave these to the database, the log's client and the reload of the TLS files.
constexpr int64_t kReservedDescriptorCount = 128;
/// Beyond this many unfinished TLS handshakes, or half of the descriptors, the oldest one is closed.
constexpr int64_t kMaxHandshakeCount = 1024;

class AsioConnection;

/// The event loop of one network thread, so a connection needs no strand.
class NetworkLoop {
 public:
  asio::io_context& get_context() { return context_; }
  void run_loop(std::chrono::nanoseconds poll_duration);
  /// Thread-safe. Unlike `asio::post` it makes no system call while the thread polls.
  void request_write(std::shared_ptr<AsioConnection> connection);

 private:
  /// Returns false if no write was requested.
  bool start_writes();

  asio::io_context context_{1};
  std::atomic<bool> needs_wakeup_ = false;
  std::atomic<bool> has_requests_ = false;
  std::vector<std::shared_ptr<AsioConnection>> writing_connections_;
  SpinningMutex mutex_;
  std::vector<std::shared_ptr<AsioConnection>> requesting_connections_;  ///< Guarded by `mutex_`.
};

class AsioConnection final : public Connection, public std::enable_shared_from_this<AsioConnection> {
 public:
  AsioConnection(NetworkLoop& loop, Socket socket, std::optional<TlsSession> tls, ConnectionHandlers handlers)
      : loop_(loop), socket_(std::move(socket)), tls_(std::move(tls)), handlers_(std::move(handlers)) {}

  /// A client's connection first connects to `address`. For an accepted one, `address` only names the peer.
  void start(Address address, bool is_client) {
    asio::co_spawn(socket_.get_executor(), run_connection(shared_from_this(), std::move(address), is_client),
                   asio::detached);
  }

  void send_bytes(std::string_view bytes) override {
    std::unique_lock lock(mutex_);
    if (queued_bytes_.size() > kMaxQueuedBytes) return close();
    queued_bytes_ += bytes;
    if (std::exchange(is_writing_, true)) return;
    lock.unlock();
    loop_.request_write(shared_from_this());
  }

  void close() override {
    asio::post(socket_.get_executor(), [self = shared_from_this()] { self->close_socket(); });
  }

  /// Thread-safe.
  [[nodiscard]] bool has_finished_handshake() const { return has_finished_handshake_; }

 private:
  friend class NetworkLoop;

  asio::awaitable<void> run_connection(std::shared_ptr<Connection> self, Address address, bool is_client) {
    Error reason{ErrorCode::kUnavailable, {}};
    try {
      if (is_client) co_await connect_socket(address);
      socket_.set_option(tcp::no_delay(true));
      socket_.set_option(tcp::socket::keep_alive(true));
      reason = co_await read_messages(self);
    } catch (const boost::system::system_error& error) {
      reason.message = error.code().message();
    } catch (const std::exception& error) {
      reason.message = error.what();
    }
    close_socket();
    handlers_.on_close(self, {reason.code, fmt::format("connection with {:?}: {}", format_address(address),
                                                       reason.message)});
  }

  asio::awaitable<void> connect_socket(const Address& address) {
    tcp::resolver resolver(socket_.get_executor());
    const auto endpoints =
        co_await resolver.async_resolve(address.host, std::to_string(address.port), use_awaitable);
    if (is_closed_) throw std::runtime_error("closed");
    co_await asio::async_connect(socket_, endpoints, use_awaitable);
  }

  /// Returns an error of TLS, and throws one of the socket.
  asio::awaitable<Error> read_messages(const std::shared_ptr<Connection>& self) {
    asio::steady_timer handshake_timer(socket_.get_executor(), kHandshakeTimeout);
    handshake_timer.async_wait([self = shared_from_this()](boost::system::error_code error) {
      if (!error && !self->is_established()) self->close_socket();
    });
    const auto buffer = std::make_unique_for_overwrite<std::array<char, kMaxReadBytes>>();
    std::string received_bytes;
    write_queued_bytes();
    for (size_t size = 0;; size = co_await socket_.async_read_some(asio::buffer(*buffer), use_awaitable)) {
      if (tls_) {
        const bool was_established = tls_->is_established();
        const Result<void> decrypted = tls_->decrypt_bytes({buffer->data(), size}, received_bytes);
        if (!decrypted && !was_established) send_alert();
        if (!decrypted) co_return decrypted.error();
        if (!was_established) has_finished_handshake_ = tls_->is_established();
        if (!was_established || tls_->has_output()) send_bytes({});
      } else {
        received_bytes.append(buffer->data(), size);
      }
      std::string_view bytes = received_bytes;
      if (!bytes.empty()) handlers_.on_data(self, bytes);
      received_bytes.erase(0, received_bytes.size() - bytes.size());
    }
  }

  /// Tells the peer why the handshake has failed, unless that would block.
  void send_alert() {
    std::string alert;
    boost::system::error_code error;
    socket_.non_blocking(true, error);
    if (!error && tls_ && tls_->encrypt_bytes(alert)) socket_.write_some(asio::buffer(alert), error);
  }

  void write_queued_bytes() {
    written_bytes_.clear();
    std::unique_lock lock(mutex_);
    if (is_established()) written_bytes_.swap(queued_bytes_);
    is_writing_ = !written_bytes_.empty() || (tls_ && tls_->has_output());
    if (!is_writing_) return;
    lock.unlock();
    if (tls_ && !tls_->encrypt_bytes(written_bytes_)) return close_socket();
    asio::async_write(socket_, asio::buffer(written_bytes_),
                      [self = shared_from_this()](boost::system::error_code error, size_t) {
                        error ? self->close_socket() : self->write_queued_bytes();
                      });
  }

  [[nodiscard]] bool is_established() const { return !tls_ || tls_->is_established(); }

  void close_socket() {
    is_closed_ = true;
    boost::system::error_code ignored_error;
    socket_.close(ignored_error);
  }

  std::atomic<bool> has_finished_handshake_ = false;

  NetworkLoop& loop_;
  Socket socket_;
  std::optional<TlsSession> tls_;
  const ConnectionHandlers handlers_;
  std::string written_bytes_;
  bool is_closed_ = false;

  SpinningMutex mutex_;  ///< Guards the members below it. Only the network thread uses those above it.
  std::string queued_bytes_;
  bool is_writing_ = true;  ///< Also true until the socket is connected.
};

void NetworkLoop::run_loop(std::chrono::nanoseconds poll_duration) {
  pthread_setname_np(pthread_self(), "wallet-network");
  const auto work_guard = asio::make_work_guard(context_);
  for (Poller poller(poll_duration); !context_.stopped();) {
    needs_wakeup_ = true;
    start_writes();
    context_.run_one();
    needs_wakeup_ = false;
    poller.poll_until_idle([this] {
      const bool has_written = start_writes();
      return context_.poll_one() != 0 || has_written;
    });
  }
}

void NetworkLoop::request_write(std::shared_ptr<AsioConnection> connection) {
  std::unique_lock lock(mutex_);
  requesting_connections_.push_back(std::move(connection));
  has_requests_ = true;
  lock.unlock();
  if (needs_wakeup_.exchange(false)) asio::post(context_, [] {});
}

bool NetworkLoop::start_writes() {
  if (!has_requests_) return false;
  std::unique_lock lock(mutex_);
  writing_connections_.swap(requesting_connections_);
  has_requests_ = false;
  lock.unlock();
  for (const auto& connection : writing_connections_) connection->write_queued_bytes();
  writing_connections_.clear();
  return true;
}

}  // namespace

struct Network::Impl {
  ~Impl() {
    for (NetworkLoop& loop : loops) loop.get_context().stop();
    threads.clear();
  }

  NetworkLoop& select_loop() { return loops[connection_count++ % loops.size()]; }

  std::shared_ptr<AsioConnection> start_connection(NetworkLoop& loop, Socket socket, const Address& address,
                                                   bool is_client, const ConnectionHandlers& handlers) {
    std::optional<TlsSession> tls;
    if (credentials) tls.emplace(credentials, is_client);
    auto connection = std::make_shared<AsioConnection>(loop, std::move(socket), std::move(tls), handlers);
    connection->start(address, is_client);
    return connection;
  }

  void limit_handshakes(const std::shared_ptr<AsioConnection>& accepted) {
    std::erase_if(handshakes, [](const std::weak_ptr<AsioConnection>& entry) {
      const auto connection = entry.lock();
      return !connection || connection->has_finished_handshake();
    });
    handshakes.push_back(accepted);
    if (std::ssize(handshakes) <= std::min(kMaxHandshakeCount, descriptor_limit / 2)) return;
    if (const auto oldest = handshakes.front().lock()) oldest->close();
    handshakes.pop_front();
  }

  asio::awaitable<void> accept_connections(tcp::acceptor acceptor, ConnectionHandlers handlers) {
    for (asio::steady_timer timer(acceptor.get_executor());;) {
      boost::system::error_code error;
      tcp::endpoint peer;
      tcp::socket accepted(acceptor.get_executor());
      co_await acceptor.async_accept(accepted, peer, asio::redirect_error(use_awaitable, error));
      if (error) {
        // For example, the process has no free file descriptor.
        timer.expires_after(kAcceptRetryDelay);
        co_await timer.async_wait(use_awaitable);
        continue;
      }
      // The kernel assigns the lowest free descriptor.
      if (accepted.native_handle() >=
          std::max(descriptor_limit - kReservedDescriptorCount, descriptor_limit * 3 / 4))
        continue;
      NetworkLoop& loop = select_loop();
      const auto connection =
          start_connection(loop, Socket(loop.get_context(), peer.protocol(), accepted.release()),
                           {peer.address().to_string(), peer.port()}, /*is_client=*/false, handlers);
      if (credentials) limit_handshakes(connection);
    }
  }

  std::shared_ptr<TlsCredentials> credentials;
  std::atomic<size_t> connection_count = 0;
  const int64_t descriptor_limit = sysconf(_SC_OPEN_MAX);
  std::deque<std::weak_ptr<AsioConnection>> handshakes;  ///< Oldest first. Only the first loop uses it.
  std::deque<NetworkLoop> loops;
  std::vector<std::jthread> threads;
};

Result<Network> Network::start(const NetworkOptions& options) {
  if (options.thread_count == 0)
    return format_failure(ErrorCode::kInvalidArgument, "thread_count=0 must be above 0");
  Network network;
  Impl& impl = *(network.impl_ = std::make_shared<Impl>());
  if (options.tls) {
    RWAL_ASSIGN_OR_RETURN(impl.credentials,
                          TlsCredentials::open({*options.tls, options.allowed_names, options.deny_list_file,
                                                options.log_name, options.is_initial_log}));
  }
  for (size_t index = 0; index < options.thread_count; ++index) {
    impl.threads.emplace_back(&NetworkLoop::run_loop, &impl.loops.emplace_back(), options.poll_duration);
  }
  return network;
}

Result<uint16_t> Network::listen(const Address& address, const ConnectionHandlers& handlers) try {
  asio::io_context& context = impl_->loops.front().get_context();
  tcp::acceptor acceptor(context,
                         *tcp::resolver(context).resolve(address.host, std::to_string(address.port)).begin());
  const uint16_t port = acceptor.local_endpoint().port();
  asio::co_spawn(context, impl_->accept_connections(std::move(acceptor), handlers), asio::detached);
  return port;
} catch (const boost::system::system_error& error) {
  return format_failure(ErrorCode::kIoError, "cannot listen on {:?}: {}", format_address(address),
                        error.code().message());
}

std::shared_ptr<Connection> Network::connect(const Address& address, const ConnectionHandlers& handlers) {
  NetworkLoop& loop = impl_->select_loop();
  return impl_->start_connection(loop, Socket(loop.get_context()), address, /*is_client=*/true, handlers);
}

}  // namespace rwal::wallet
