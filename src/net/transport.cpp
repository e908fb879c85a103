#include "net/transport.h"

#include <sys/resource.h>

#include <boost/asio/post.hpp>
#include <map>

#include "net/connection.h"

namespace rwal {
namespace {

/// A thread writes to this many clients in about the time that another thread needs to wake up.
constexpr size_t kMaxInlineClientWrites = 8;
constexpr auto kAcceptRetryDelay = std::chrono::milliseconds(50);
/// The kernel reduces it to net.core.somaxconn.
constexpr int kListenBacklog = 65535;

struct PendingOutput {
  std::weak_ptr<Connection> connection;
  SendPriority priority;
};

/// Returns the sends of the calling thread since its last `flush_output`, in order.
std::vector<PendingOutput>& get_pending_outputs() {
  thread_local std::vector<PendingOutput> outputs;
  return outputs;
}

class TcpTransport final : public Transport {
 public:
  TcpTransport(TransportOptions options, EventHandler handler)
      : options_(std::move(options)),
        handler_(std::move(handler)),
        table_(options_.client_limits),
        threads_(start_threads()),
        acceptor_(threads_.front()->get_executor()),
        accept_timer_(acceptor_.get_executor()) {}

  ~TcpTransport() override {
    TcpTransport::stop();
    SystemError ignored_error;
    acceptor_.close(ignored_error);
    for (const auto& connection : table_.list_connections())
      connection->close_socket({ErrorCode::kClosed, "the transport stopped"});
    // An operation of one thread can own a connection that has moved to another thread's io_context.
    while (std::any_of(threads_.begin(), threads_.end(), std::mem_fn(&NetworkThread::drain_operations))) {
    }
  }

  ConnectionId connect(const std::string& address) override {
    NetworkThread& owner = select_outgoing_thread(address);
    auto connection = std::make_shared<Connection>(Socket(owner.get_executor()), owner, table_, options_);
    table_.add_outgoing(connection);
    asio::post(owner.get_executor(),
               [connection, address, tls = get_tls_context()] { connection->start_outgoing(address, tls); });
    return connection->get_id();
  }

  void send_with_priority(ConnectionId id, const Message& message, SendPriority priority) override {
    const auto connection = table_.find_connection(id);
    if (!connection || connection->is_close_requested()) return;
    connection->queue_message(message);
    get_pending_outputs().push_back({connection, priority});
  }

  void close(ConnectionId id) override {
    if (const auto connection = table_.find_connection(id)) connection->request_close();
  }

  Result<uint16_t> listen(const std::string& address) override { return open_listener(acceptor_, address); }

  void start_accepting() override {
    asio::post(acceptor_.get_executor(), [this] { accept_connection(); });
  }

  void flush_output() override {
    // Nodes come first, because a batch or an acknowledgment delays every waiting commit.
    thread_local std::vector<std::shared_ptr<Connection>> inline_clients;
    thread_local std::vector<std::shared_ptr<Connection>> posted_clients;
    std::vector<PendingOutput>& outputs = get_pending_outputs();
    for (const PendingOutput& output : outputs) {
      auto connection = acquire_output(output, SendPriority::kCommitPath);
      if (!connection) continue;
      if (connection->is_client()) {
        (inline_clients.size() < kMaxInlineClientWrites ? inline_clients : posted_clients)
            .push_back(std::move(connection));
      } else {
        connection->write_output();
      }
    }
    for (const auto& connection : posted_clients) connection->post_write();
    for (const auto& connection : inline_clients) connection->write_output();
    for (const PendingOutput& output : outputs) {
      if (const auto connection = acquire_output(output, SendPriority::kBackground)) connection->post_write();
    }
    posted_clients.clear();
    inline_clients.clear();
    outputs.clear();
    table_.enforce_byte_limits();
  }

  void post_task(std::function<void()> task) override { threads_.front()->post_task(std::move(task)); }
  void request_wakeup(TimePoint deadline) override { threads_.front()->request_wakeup(deadline); }

  Result<void> reload_certificates() override {
    if (!options_.tls) return {};
    RWAL_ASSIGN_OR_RETURN(TlsContext context, load_tls_context(*options_.tls, options_.identity));
    const std::lock_guard lock(mutex_);
    tls_context_ = std::move(context);
    return {};
  }

  std::optional<TlsContext> get_tls_context() override {
    const std::lock_guard lock(mutex_);
    return tls_context_;
  }

  void stop() override {
    for (const auto& thread : threads_) thread->stop();
  }

 private:
  /// Returns the connection if `output` has `priority` and the caller has become its active writer.
  static std::shared_ptr<Connection> acquire_output(const PendingOutput& output, SendPriority priority) {
    auto connection = output.priority == priority ? output.connection.lock() : nullptr;
    return connection && connection->try_acquire_output() ? connection : nullptr;
  }

  std::vector<std::unique_ptr<NetworkThread>> start_threads() {
    std::vector<std::unique_ptr<NetworkThread>> threads;
    for (size_t index = 0; index < options_.thread_count + options_.peer_thread_count; ++index) {
      const std::string name =
          fmt::format("rwal-{}-{}", index < options_.thread_count ? "net" : "peer", index);
      threads.push_back(std::make_unique<NetworkThread>(name, handler_, *this));
    }
    return threads;
  }

  NetworkThread& get_client_thread(size_t index) { return *threads_[index % options_.thread_count]; }

  NetworkThread& get_peer_thread(size_t index) {
    if (options_.peer_thread_count == 0) return get_client_thread(index);
    return *threads_[options_.thread_count + index % options_.peer_thread_count];
  }

  /// Assigns threads by address, which separates the stream to the standby from the stream to the spare.
  NetworkThread& select_outgoing_thread(const std::string& address) {
    const std::lock_guard lock(mutex_);
    return get_peer_thread(address_indexes_.try_emplace(address, address_indexes_.size()).first->second);
  }

  void accept_connection() {
    acceptor_.async_accept(
        get_client_thread(accepted_count_).get_executor(), [this](SystemError error, Socket socket) {
          if (!acceptor_.is_open()) return;
          if (error) return retry_accept(error);
          NetworkThread& owner = get_client_thread(accepted_count_);
          NetworkThread& peer_thread = get_peer_thread(accepted_count_++);
          auto connection = std::make_shared<Connection>(std::move(socket), owner, table_, options_);
          table_.add_accepted(connection);
          asio::post(owner.get_executor(), [connection, &peer_thread, tls = get_tls_context()] {
            connection->start_accepted(peer_thread, tls);
          });
          accept_connection();
        });
  }

  /// After an error such as EMFILE the listening socket stays readable, so an immediate retry would spin.
  void retry_accept(SystemError error) {
    options_.log_warning(fmt::format("cannot accept a connection: {}", error.message()));
    accept_timer_.expires_after(kAcceptRetryDelay);
    accept_timer_.async_wait([this](SystemError) { accept_connection(); });
  }

  const TransportOptions options_;
  const EventHandler handler_;
  ConnectionTable table_;
  const std::vector<std::unique_ptr<NetworkThread>> threads_;

  Acceptor acceptor_;
  asio::steady_timer accept_timer_;
  size_t accepted_count_ = 0;

  std::mutex mutex_;
  std::optional<TlsContext> tls_context_;
  std::map<std::string, size_t> address_indexes_;
};

}  // namespace

Result<uint16_t> open_listener(Acceptor& acceptor, const std::string& address) {
  try {
    const auto [host, port] = split_address(address);
    const Tcp::endpoint endpoint =
        *Tcp::resolver(acceptor.get_executor()).resolve(host, port, Tcp::resolver::numeric_service).begin();
    acceptor.open(endpoint.protocol());
    acceptor.set_option(Tcp::acceptor::reuse_address(true));
    acceptor.bind(endpoint);
    acceptor.listen(kListenBacklog);
    return acceptor.local_endpoint().port();
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCode::kIoError, "cannot listen on address={}: {}", address,
                      error.code().message());
  }
}

Result<std::unique_ptr<Transport>> Transport::create(TransportOptions options, EventHandler handler) {
  if (options.thread_count == 0)
    return make_error({ErrorCode::kInvalidArgument, "thread_count=0, expected at least 1"});
  try {
    std::unique_ptr<Transport> transport =
        std::make_unique<TcpTransport>(std::move(options), std::move(handler));
    RWAL_RETURN_IF_ERROR(transport->reload_certificates());
    return transport;
  } catch (const std::runtime_error& error) {
    return make_error(ErrorCode::kIoError, "cannot start the network threads: {}", error.what());
  }
}

uint64_t raise_file_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

}  // namespace rwal
