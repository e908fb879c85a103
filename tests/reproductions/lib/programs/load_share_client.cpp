// One client process that competes for the log's bandwidth. Prints its outcome counts as JSON.
// Usage: load_share_client CONFIG DURATION_S COMMIT_BYTES MODE RATE WRITER_COUNT
// Each writer has its own connection.
//   paced   submits RATE commits per second through WRITER_COUNT writers.
//   serial  has one writer, and one commit at a time.
//   reopen  is like serial, but opens a writer for each commit.
#include <algorithm>
#include <mutex>
#include <thread>

#include "rwal/client.h"

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

int main(int, char** arguments) {
  rwal::ClientOptions options = rwal::load_client_options(arguments[1]).value();
  options.connections_per_thread = std::stoul(arguments[6]);
  auto client = rwal::Client::connect(options, 10s).value();
  const std::string bytes(std::stoul(arguments[3]), 'x');
  const std::string mode = arguments[4];
  const rwal::Record record = bytes;
  std::mutex mutex;
  uint64_t counts[3] = {};
  std::vector<double> latencies_ms{0};
  const auto record_outcome = [&](const rwal::Outcome& outcome, Clock::time_point submit_time) {
    const std::lock_guard lock(mutex);
    ++counts[static_cast<int>(outcome.kind)];
    if (outcome.is_confirmed()) latencies_ms.push_back((Clock::now() - submit_time) / 1.0ms);
  };
  std::vector<rwal::Writer> writers;
  uint64_t submitted_count = 0;
  for (const auto start_time = Clock::now(); Clock::now() - start_time < 1s * std::stoi(arguments[2]);) {
    while (writers.size() < std::stoul(arguments[6])) writers.push_back(client.open_writer().value());
    const auto now = Clock::now();
    if (mode != "paced") {
      record_outcome(writers[0].commit_records({&record, 1}), now);
      if (mode == "reopen") writers.clear();
      continue;
    }
    while (submitted_count < (now - start_time) / 1.0s * std::stod(arguments[5])) {
      writers[submitted_count++ % writers.size()].submit_commit(
          {&record, 1}, rwal::kDefaultTimeout,
          [&, now](const rwal::Outcome& outcome) { record_outcome(outcome, now); });
    }
    std::this_thread::sleep_for(2ms);
  }
  writers.clear();
  std::ranges::sort(latencies_ms);
  printf("{\"confirmed\": %lu, \"refused\": %lu, \"unknown\": %lu, \"median_latency_ms\": %.0f}\n", counts[0],
         counts[1], counts[2], latencies_ms[latencies_ms.size() / 2]);
}
