#include "net/thread_pool.h"

namespace rwal {
namespace {

constexpr size_t kClientsPerThread = 16;
/// At these bytes per second, a connection's output takes about a fifth of a core.
constexpr double kMinStreamRate = 300e6;
constexpr double kMinEncryptedStreamRate = 120e6;

}  // namespace

NetworkThreadPool::NetworkThreadPool(const TransportOptions& options, EventHandler handler,
                                     ConnectionTable& table)
    : NetworkThreadPool(options, table) {
  threads_.push_back(
      std::make_unique<NetworkThread>(NetworkThread::Options{.name = "rwal-handler",
                                                             .poll_duration = options.poll_duration,
                                                             .handler = std::move(handler),
                                                             .on_round_end = [this, &table] {
                                                               post_staged_writes();
                                                               table.enforce_byte_limits();
                                                             }}));
  const auto start_threads = [&](std::string_view name, size_t count, Duration poll_duration) {
    std::vector<NetworkThread*> started;
    while (started.size() < count) {
      threads_.push_back(std::make_unique<NetworkThread>(
          NetworkThread::Options{.name = fmt::format("rwal-{}-{}", name, started.size()),
                                 .poll_duration = poll_duration,
                                 .handler_thread = &get_handler_thread(),
                                 .on_round_end = [&table] { table.enforce_byte_limits(); }}));
      started.push_back(threads_.back().get());
    }
    return started;
  };
  socket_threads_ = start_threads("socket", options.socket_thread_count, options.poll_duration);
  stream_threads_ = start_threads("stream", options.stream_thread_count, options.poll_duration);
  background_threads_ = start_threads("bulk", options.background_thread_count, {});
}

NetworkThread& NetworkThreadPool::select_owner(const ConnectionProfile& connection) const {
  std::span<NetworkThread* const> threads;
  if (connection.last_priority == SendPriority::kBackground) {
    threads = background_threads_;
  } else if (connection.output_bytes_per_second > (options_.tls ? kMinEncryptedStreamRate : kMinStreamRate)) {
    threads = stream_threads_;
  } else if (connection.kind == ConnectionKind::kClient || connection.kind == ConnectionKind::kUnidentified) {
    // Passing events between threads costs more than a few sockets do, so threads join as clients connect.
    const size_t required_count = table_.get_client_count() / kClientsPerThread;
    threads = std::span(socket_threads_).first(std::min(required_count, socket_threads_.size()));
  }
  return threads.empty() ? get_handler_thread() : *threads[connection.id % threads.size()];
}

void NetworkThreadPool::post_staged_writes() const {
  for (const auto& thread : threads_) thread->post_staged_writes();
}

void NetworkThreadPool::stop_threads() const {
  for (const auto& thread : threads_) thread->stop();
}

}  // namespace rwal
