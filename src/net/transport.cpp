#include "net/transport.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <boost/asio/post.hpp>
#include <map>

#include "net/connection.h"
#include "net/thread.h"

namespace rwal {
namespace {

/// The sender writes output up to these sizes itself. That takes about as long as waking another thread.
constexpr size_t kMaxInlineBytes = 96 * kKiB;
constexpr size_t kMaxInlineBackgroundBytes = kKiB;
constexpr size_t kConnectionsPerThread = 16;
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
        acceptor_(threads_.back()->get_executor()),
        accept_timer_(acceptor_.get_executor()) {}

  ~TcpTransport() override {
    TcpTransport::stop();
    SystemError ignored_error;
    acceptor_.close(ignored_error);
    for (const auto& connection : table_.list_connections()) {
      connection->close_socket({ErrorCode::kClosed, "the transport stopped"});
      // `table_` outlives the io_context that the connection's destructor uses.
      table_.remove_connection(connection->get_id());
    }
    // A write in one thread's inbox can own a connection of another thread's io_context.
    while (std::any_of(threads_.begin(), threads_.end(), std::mem_fn(&NetworkThread::drain_operations))) {
    }
  }

  ConnectionId connect(const std::string& address) override {
    NetworkThread& owner = *threads_.front();
    auto connection = std::make_shared<Connection>(allocate_id(0), Socket(owner.get_executor()), owner,
                                                   select_bulk_thread(address), table_, options_);
    table_.add_outgoing(connection);
    asio::post(owner.get_executor(),
               [connection, address, tls = get_tls_context()] { connection->start_outgoing(address, tls); });
    return connection->get_id();
  }

  void send_with_priority(ConnectionId id, const Message& message, SendPriority priority) override {
    if (const size_t thread_index = id % threads_.size(); thread_index != 0) {
      // The owner encodes the message, so the connection's memory stays in one core's cache.
      const std::lock_guard lock(staging_mutex_);
      return staged_messages_[thread_index].push_back({id, message});
    }
    const auto connection = table_.find_connection(id);
    if (!connection || connection->is_close_requested()) return;
    connection->queue_message(message);
    get_pending_outputs().push_back({connection, priority});
  }

  void close(ConnectionId id) override {
    post_staged_messages();
    if (const auto connection = table_.find_connection(id)) connection->request_close();
  }

  Result<uint16_t> listen(const std::string& address) override { return open_listener(acceptor_, address); }

  void start_accepting() override {
    asio::post(acceptor_.get_executor(), [this] { accept_connection(); });
  }

  void flush_output() override {
    std::vector<PendingOutput>& outputs = get_pending_outputs();
    const auto write_outputs = [&](SendPriority priority, bool includes_clients) {
      for (const PendingOutput& output : outputs) {
        const auto connection = output.priority == priority ? output.connection.lock() : nullptr;
        if (!connection || (connection->is_client() && !includes_clients) ||
            !connection->try_acquire_output())
          continue;
        if (connection->get_queued_bytes() >
            (priority == SendPriority::kCommitPath ? kMaxInlineBytes : kMaxInlineBackgroundBytes)) {
          connection->post_write();
        } else {
          connection->write_output();
        }
      }
    };
    post_staged_messages();
    // Nodes come first, because a batch or an acknowledgment delays every waiting commit.
    write_outputs(SendPriority::kCommitPath, /*includes_clients=*/false);
    write_outputs(SendPriority::kCommitPath, /*includes_clients=*/true);
    write_outputs(SendPriority::kBackground, /*includes_clients=*/true);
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
  std::vector<std::unique_ptr<NetworkThread>> start_threads() {
    std::vector<std::unique_ptr<NetworkThread>> threads;
    threads.push_back(
        std::make_unique<NetworkThread>("rwal-handler", handler_, nullptr, *this, options_.poll_duration));
    for (size_t index = 1; index < options_.thread_count + options_.bulk_thread_count; ++index) {
      const bool is_bulk = index >= options_.thread_count;
      threads.push_back(std::make_unique<NetworkThread>(
          fmt::format("rwal-{}-{}", is_bulk ? "bulk" : "socket", index), handler_, threads.front().get(),
          *this, is_bulk ? Duration{} : options_.poll_duration));
    }
    return threads;
  }

  /// The id determines the thread that owns the connection.
  ConnectionId allocate_id(size_t thread_index) {
    static std::atomic<uint64_t> connection_count = 0;
    return ++connection_count * threads_.size() + thread_index;
  }

  NetworkThread& get_bulk_thread(size_t index) {
    if (options_.bulk_thread_count == 0) return *threads_.front();
    return *threads_[options_.thread_count + index % options_.bulk_thread_count];
  }

  /// Assigns threads by address, which separates the stream to the standby from the stream to the spare.
  NetworkThread& select_bulk_thread(const std::string& address) {
    const std::lock_guard lock(mutex_);
    return get_bulk_thread(address_indexes_.try_emplace(address, address_indexes_.size()).first->second);
  }

  /// Passing events between threads costs more than a few sockets do, so threads join as connections grow.
  size_t select_accepting_thread() const {
    const size_t thread_index = table_.get_connection_count() / kConnectionsPerThread;
    return thread_index < options_.thread_count
               ? thread_index
               : options_.thread_count - 1 - accepted_count_ % std::max<size_t>(1, options_.thread_count - 1);
  }

  void post_staged_messages() {
    const std::lock_guard lock(staging_mutex_);
    for (size_t index = 1; index < staged_messages_.size(); ++index) {
      if (!staged_messages_[index].empty()) threads_[index]->post_messages(staged_messages_[index]);
    }
  }

  void accept_connection() {
    const size_t thread_index = select_accepting_thread();
    NetworkThread& owner = *threads_[thread_index];
    acceptor_.async_accept(owner.get_executor(), [this, thread_index, &owner](SystemError error,
                                                                              Socket socket) {
      if (!acceptor_.is_open()) return;
      if (error) return retry_accept(error);
      auto connection = std::make_shared<Connection>(allocate_id(thread_index), std::move(socket), owner,
                                                     get_bulk_thread(accepted_count_++), table_, options_);
      table_.add_accepted(connection);
      owner.post_task([connection, tls = get_tls_context()] { connection->start_accepted(tls); });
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
  AdaptiveMutex staging_mutex_;
  std::vector<std::vector<NetworkThread::AddressedMessage>> staged_messages_{options_.thread_count};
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

void reserve_descriptor_table(uint64_t descriptor_count) {
  ::close(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, static_cast<int>(descriptor_count - 1)));
}

}  // namespace rwal
