// Open-loop load generator. Each thread has an independent Poisson arrival schedule and sends all due
// transactions as one batch on an idle connection. Latency is measured from the scheduled arrival.
#include <poll.h>
#include <sys/prctl.h>

#include <algorithm>
#include <cmath>
#include <cstdio>
#include <random>
#include <vector>

#include "backends.h"

namespace {

constexpr int64_t kSecondNs = 1'000'000'000;
constexpr int64_t kWarmupNs = kSecondNs / 2;
constexpr int64_t kDrainTimeoutNs = kSecondNs / 2;  // Sending stops this long after the schedule ends.
constexpr int64_t kUnconfirmed = INT64_MAX;

struct Options {
  std::string backend;
  int port, rate, seconds, thread_count, connection_count, max_batch, linger_us, ack_poll_us, ledger_count;
  int64_t get_end_ns() const { return kWarmupNs + seconds * kSecondNs; }
};

struct Worker {
  std::vector<std::unique_ptr<Connection>> connections;
  std::vector<int64_t> arrival_ns, confirmation_ns;  // Per transaction, relative to the start time.
  size_t sent_count = 0, batch_count = 0;
};

int64_t get_time_ns() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

std::unique_ptr<Connection> open_connection(const Options& options) {
  if (options.backend == "minimal") return std::make_unique<MinimalConnection>(options.port);
  if (options.backend == "valkey") return std::make_unique<ValkeyConnection>(options.port);
  if (options.backend == "postgres")
    return std::make_unique<PostgresConnection>(options.port, options.ledger_count);
  if (options.backend == "etcd") return std::make_unique<EtcdConnection>(options.port);
  throw std::invalid_argument("unknown BACKEND: " + options.backend);
}

Worker create_worker(const Options& options) {
  Worker worker;
  for (int index = 0; index < options.connection_count / options.thread_count; ++index)
    worker.connections.push_back(open_connection(options));
  std::mt19937_64 generator(std::random_device{}());
  std::exponential_distribution<double> interval_ns(1e-9 * options.rate / options.thread_count);
  for (double time_ns = interval_ns(generator); time_ns < options.get_end_ns();
       time_ns += interval_ns(generator))
    worker.arrival_ns.push_back(static_cast<int64_t>(time_ns));
  worker.confirmation_ns.assign(worker.arrival_ns.size(), kUnconfirmed);
  return worker;
}

// Fills buffer with byte_count incompressible bytes by hashing successive values of counter.
std::string_view generate_payload(std::vector<uint64_t>& buffer, size_t byte_count, uint64_t& counter) {
  uint64_t value = counter;
  for (size_t index = 0; index * 8 < byte_count; ++index) {
    value += 0x9e3779b97f4a7c15;
    const __uint128_t product = static_cast<__uint128_t>(value) * (value ^ value >> 29);
    buffer[index] = static_cast<uint64_t>(product ^ product >> 64);
  }
  counter = value;
  return {reinterpret_cast<const char*>(buffer.data()), byte_count};
}

// Returns when every sent transaction is confirmed; run.sh enforces the overall timeout.
void run_worker(Worker& worker, const Options& options, int64_t start_ns) {
  const std::vector<int64_t>& arrivals = worker.arrival_ns;
  std::vector<pollfd> poll_fds;
  std::vector<size_t> idle_indexes;
  for (const auto& connection : worker.connections) {
    idle_indexes.push_back(poll_fds.size());
    poll_fds.push_back({connection->get_fd(), POLLIN, 0});
  }
  struct Batch {
    size_t first_index, size;
  };
  std::vector<Batch> batches(poll_fds.size());
  std::vector<uint64_t> buffer(options.max_batch * kTransactionBytes / 8 + 1);
  uint64_t payload_counter = std::mt19937_64(std::random_device{}())();
  int64_t linger_end_ns = 0;

  while (true) {
    const int64_t now_ns = get_time_ns() - start_ns;
    const bool is_sending =
        worker.sent_count < arrivals.size() && now_ns < options.get_end_ns() + kDrainTimeoutNs;
    if (!is_sending && idle_indexes.size() == poll_fds.size()) return;
    int64_t timeout_ns = kSecondNs;
    if (is_sending && !idle_indexes.empty())
      timeout_ns = std::max({arrivals[worker.sent_count], linger_end_ns, now_ns}) - now_ns;
    if (timeout_ns == 0) {
      const size_t max_size = std::min<size_t>(options.max_batch, arrivals.size() - worker.sent_count);
      size_t size = 1;
      while (size < max_size && arrivals[worker.sent_count + size] <= now_ns) ++size;
      const size_t index = idle_indexes.back();
      idle_indexes.pop_back();
      batches[index] = {worker.sent_count, size};
      worker.connections[index]->send_batch(
          generate_payload(buffer, size * kTransactionBytes, payload_counter));
      worker.sent_count += size;
      ++worker.batch_count;
      if (size < max_size) linger_end_ns = now_ns + options.linger_us * 1000L;
    }
    const timespec timeout{timeout_ns / kSecondNs, timeout_ns % kSecondNs};
    if (ppoll(poll_fds.data(), poll_fds.size(), &timeout, nullptr) <= 0) continue;
    for (size_t index = 0; index < poll_fds.size(); ++index) {
      if (!poll_fds[index].revents || !worker.connections[index]->read_confirmation()) continue;
      if (batches[index].size == 0) throw std::runtime_error("unexpected reply on an idle connection");
      std::fill_n(&worker.confirmation_ns[batches[index].first_index], batches[index].size,
                  get_time_ns() - start_ns);
      batches[index].size = 0;
      idle_indexes.push_back(index);
    }
  }
}

// Unsent transactions have infinite latency; a quantile that falls among them is printed as null.
void print_quantile(const char* name, double quantile, std::vector<int64_t>& latencies_ns) {
  const auto element = latencies_ns.begin() + std::lround(quantile * (latencies_ns.size() - 1));
  std::nth_element(latencies_ns.begin(), element, latencies_ns.end());
  if (*element == kUnconfirmed)
    std::printf("\"%s\":null,", name);
  else
    std::printf("\"%s\":%.2f,", name, *element / 1e6);
}

void print_report(const std::vector<Worker>& workers, const Options& options) {
  std::vector<int64_t> latencies_ns;
  std::vector<bool> has_confirmation_by_ms(options.seconds * 1000);
  size_t confirmed_count = 0, unsent_count = 0, batch_count = 0, window_count = 0;
  for (const Worker& worker : workers) {
    confirmed_count += worker.sent_count;
    unsent_count += worker.arrival_ns.size() - worker.sent_count;
    batch_count += worker.batch_count;
    for (size_t index = 0; index < worker.arrival_ns.size(); ++index) {
      const int64_t arrival_ns = worker.arrival_ns[index], confirmation_ns = worker.confirmation_ns[index];
      if (arrival_ns >= kWarmupNs)
        latencies_ns.push_back(confirmation_ns == kUnconfirmed ? kUnconfirmed : confirmation_ns - arrival_ns);
      if (confirmation_ns < kWarmupNs || confirmation_ns >= options.get_end_ns()) continue;
      ++window_count;
      has_confirmation_by_ms[(confirmation_ns - kWarmupNs) / 1'000'000] = true;
    }
  }
  if (latencies_ns.empty())
    throw std::runtime_error("no arrival in the measurement window; increase RATE or SECONDS");
  int gap_ms = 0, max_gap_ms = 0;
  for (const bool has_confirmation : has_confirmation_by_ms) {
    gap_ms = has_confirmation ? 0 : gap_ms + 1;
    max_gap_ms = std::max(max_gap_ms, gap_ms);
  }
  std::printf("{\"rate\":%d,\"throughput\":%zu,", options.rate, window_count / options.seconds);
  print_quantile("min_ms", 0, latencies_ns);
  print_quantile("p50_ms", 0.5, latencies_ns);
  print_quantile("p99_ms", 0.99, latencies_ns);
  print_quantile("p999_ms", 0.999, latencies_ns);
  std::printf(
      "\"max_confirmation_gap_ms\":%d,\"confirmed_count\":%zu,\"unsent_count\":%zu,\"batch_count\":%zu}\n",
      max_gap_ms, confirmed_count, unsent_count, batch_count);
}

}  // namespace

int main(int argc, char** argv) {
  const auto parse_argument = [&](int index) { return index < argc ? std::atoi(argv[index]) : 0; };
  const Options options{argc > 1 ? argv[1] : "", parse_argument(2), parse_argument(3), parse_argument(4),
                        parse_argument(5),       parse_argument(6), parse_argument(7), parse_argument(8),
                        parse_argument(9),       parse_argument(10)};
  if (argc != 11 || std::min({options.rate, options.seconds, options.thread_count, options.max_batch}) < 1 ||
      options.connection_count < options.thread_count) {
    std::fputs(
        "usage: load_generator BACKEND PORT RATE SECONDS THREADS CONNECTIONS MAX_BATCH LINGER_US "
        "ACK_POLL_US LEDGER_COUNT\n"
        "RATE, SECONDS, THREADS and MAX_BATCH must be >= 1; CONNECTIONS must be >= THREADS\n",
        stderr);
    return 2;
  }
  prctl(PR_SET_TIMERSLACK, 1);
  std::vector<Worker> workers;
  for (int index = 0; index < options.thread_count; ++index) workers.push_back(create_worker(options));
  std::jthread replica_poller;
  if (options.backend == "valkey" && options.ack_poll_us > 0)
    replica_poller = std::jthread(poll_valkey_replica, options.port, options.ack_poll_us);
  const int64_t start_ns = get_time_ns();
  std::vector<std::thread> threads;
  for (Worker& worker : workers)
    threads.emplace_back(run_worker, std::ref(worker), std::cref(options), start_ns);
  for (std::thread& thread : threads) thread.join();
  print_report(workers, options);
}
