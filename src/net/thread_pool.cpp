#include "net/thread_pool.h"

namespace rwal {
namespace {

constexpr size_t kClientsPerThread = 256;
constexpr size_t kClientsPerThreadUnderLoad = 16;
/// Keeps connections from changing threads between bursts.
constexpr Duration kLoadRetentionTime = std::chrono::seconds(2);
/// At these bytes per second, a connection's output takes about a fifth of a core.
constexpr double kMinStreamRate = 300e6;
/// The CPU time of a byte with TLS, relative to plaintext.
constexpr double kTlsCostFactor = 2.5;

double get_cost_factor(const TransportOptions& options) { return options.tls ? kTlsCostFactor : 1; }

}  // namespace

NetworkThreadPool::NetworkThreadPool(const TransportOptions& options, EventHandler handler,
                                     ConnectionTable& table)
    : NetworkThreadPool(options, table) {
  threads_.push_back(std::make_unique<NetworkThread>(
      NetworkThread::Options{.name = "rwal-handler",
                             .poll_duration = options.poll_duration,
                             .handler = std::move(handler),
                             .on_work_end = [this, &table] {
                               post_staged_writes();
                               table.enforce_byte_limits();
                               update_load(get_handler_thread().get_input_rate(), TimePoint::clock::now());
                             }}));
  const auto start_threads = [&](std::string_view name, size_t count, Duration poll_duration) {
    std::vector<NetworkThread*> started;
    while (started.size() < count) {
      threads_.push_back(std::make_unique<NetworkThread>(
          NetworkThread::Options{.name = fmt::format("rwal-{}-{}", name, started.size()),
                                 .poll_duration = poll_duration,
                                 .handler_thread = &get_handler_thread(),
                                 .on_work_end = [&table] { table.enforce_byte_limits(); }}));
      started.push_back(threads_.back().get());
    }
    return started;
  };
  socket_threads_ = start_threads("socket", options.socket_thread_count, options.poll_duration);
  stream_threads_ = start_threads("stream", options.stream_thread_count, options.poll_duration);
  // Output for spares is due only once per flush, so it needs a longer poll.
  spare_threads_ =
      start_threads("spare", std::min<size_t>(options.socket_thread_count, 1), 5 * options.poll_duration);
  background_threads_ = start_threads("bulk", options.background_thread_count, {});
}

NetworkThread& NetworkThreadPool::select_owner(const ConnectionProfile& connection) const {
  std::span<NetworkThread* const> threads;
  if (connection.last_priority == SendPriority::kBackground) {
    // A blocked thread tends to wake up on the core of the handler, which has no idle time under load.
    const bool should_poll = connection.kind == ConnectionKind::kOutgoing && is_under_load_ &&
                             !select_socket_threads(kClientsPerThreadUnderLoad).empty();
    threads = should_poll ? spare_threads_ : background_threads_;
  } else if (connection.output_bytes_per_second * get_cost_factor(options_) > kMinStreamRate) {
    threads = stream_threads_;
  } else if (connection.kind == ConnectionKind::kClient || connection.kind == ConnectionKind::kUnidentified) {
    // Passing events between threads costs more than a few sockets or a low rate do. A TLS handshake is slow
    // at any rate.
    const bool is_costly = is_under_load_ || connection.kind == ConnectionKind::kUnidentified;
    threads = select_socket_threads(is_costly ? kClientsPerThreadUnderLoad : kClientsPerThread);
  }
  return threads.empty() ? get_handler_thread() : *threads[connection.id % threads.size()];
}

std::span<NetworkThread* const> NetworkThreadPool::select_socket_threads(size_t clients_per_thread) const {
  return std::span(socket_threads_)
      .first(std::min(table_.get_client_count() / clients_per_thread, socket_threads_.size()));
}

void NetworkThreadPool::update_load(double input_bytes_per_second, TimePoint now) {
  if (input_bytes_per_second * get_cost_factor(options_) >= options_.min_load_bytes_per_second)
    load_end_time_ = now + kLoadRetentionTime;
  // An unconditional store would evict the flag from the cache of every other thread.
  if (const bool is_under_load = now < load_end_time_; is_under_load != is_under_load_)
    is_under_load_ = is_under_load;
}

void NetworkThreadPool::post_staged_writes() const {
  for (const auto& thread : threads_) thread->post_staged_writes();
}

void NetworkThreadPool::stop_threads() const {
  for (const auto& thread : threads_) thread->stop();
}

}  // namespace rwal
