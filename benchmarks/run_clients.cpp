// Runs threads that commit and wait, or that read, and prints one JSON object. It uses only the API of
// release 0.1, so that it also builds against that release.

#include <rwal/client.h>

#include <algorithm>
#include <cstdlib>
#include <iostream>
#include <stdexcept>
#include <thread>

#include "result_value.h"

namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kRecordCount = 5;
constexpr size_t kRecordBytes = 150;
constexpr rwal::Timeout kTimeout = std::chrono::seconds(60);
/// A reader is at the tail if it reaches a commit_lsn this soon after querying it.
constexpr auto kTailLag = std::chrono::milliseconds(50);

double get_milliseconds_since(Clock::time_point start_time) {
  return std::chrono::duration<double, std::milli>(Clock::now() - start_time).count();
}

/// Calls `run_thread(thread_index)` on `thread_count` threads. Returns the elapsed milliseconds. An error
/// ends the process at once, because other threads may never return.
double run_threads(size_t thread_count, const std::function<void(size_t)>& run_thread) {
  const auto start_time = Clock::now();
  std::vector<std::thread> threads(thread_count);
  for (size_t index = 0; index < thread_count; ++index) {
    threads[index] = std::thread([&run_thread, index] {
      try {
        run_thread(index);
      } catch (const std::exception& error) {
        std::cerr << error.what() << '\n';
        std::_Exit(1);
      }
    });
  }
  for (std::thread& thread : threads) thread.join();
  return get_milliseconds_since(start_time);
}

void run_commits(rwal::Client& client, size_t thread_count, size_t writer_count, size_t commits_per_thread) {
  std::vector<rwal::Writer> writers;
  while (writers.size() < writer_count) writers.push_back(get_value(client.open_writer({}, kTimeout)));
  const std::string record(kRecordBytes, 'x');
  const std::vector<rwal::Record> records(kRecordCount, record);
  std::vector<double> latencies_ms(thread_count * commits_per_thread);
  const double elapsed_ms = run_threads(thread_count, [&](size_t thread_index) {
    rwal::Lsn previous_lsn{};
    for (double& latency_ms :
         std::span(latencies_ms).subspan(thread_index * commits_per_thread, commits_per_thread)) {
      const auto start_time = Clock::now();
      const rwal::Outcome outcome = writers[thread_index % writer_count].commit_records(records, kTimeout);
      latency_ms = get_milliseconds_since(start_time);
      if (outcome.kind != rwal::OutcomeKind::kConfirmed || outcome.lsn <= previous_lsn)
        throw std::runtime_error("a commit was not confirmed in order: " + outcome.reason.message);
      previous_lsn = outcome.lsn;
    }
  });
  std::ranges::sort(latencies_ms);
  std::cout << R"({"k/s":)" << static_cast<double>(latencies_ms.size()) / elapsed_ms << R"(,"p50":)"
            << latencies_ms[latencies_ms.size() / 2] << R"(,"p99":)"
            << latencies_ms[latencies_ms.size() * 99 / 100] << "}\n";
}

void run_readers(rwal::Client& client, size_t reader_count, rwal::Lsn from_lsn, bool follows_tail) {
  const double elapsed_ms = run_threads(reader_count, [&](size_t /*thread_index*/) {
    rwal::Reader reader = get_value(client.open_reader({.from_lsn = from_lsn}));
    for (rwal::Lsn next_lsn = from_lsn;;) {
      const rwal::Lsn target_lsn =
          follows_tail ? rwal::Lsn{UINT64_MAX} : get_value(client.get_commit_lsn(kTimeout));
      const auto query_time = Clock::now();
      while (next_lsn <= target_lsn) {
        for (const rwal::Commit& commit : get_value(reader.read_commits(kTimeout))) {
          if (commit.lsn != next_lsn)
            throw std::runtime_error("a reader did not return lsn=" + std::to_string(next_lsn.value));
          next_lsn = next_lsn + 1;
        }
      }
      if (Clock::now() - query_time < kTailLag) return;
    }
  });
  std::cout << R"({"catch_up":)" << elapsed_ms << "}\n";
}

}  // namespace

int main(int argument_count, char** argument_values) try {
  const std::vector<std::string> arguments(argument_values + 1, argument_values + argument_count);
  const bool commits = arguments.size() == 5 && arguments[1] == "commit";
  if (!commits && (arguments.size() != 4 || (arguments[1] != "replay" && arguments[1] != "follow"))) {
    throw std::runtime_error(
        "usage: run-clients CONFIG commit THREAD_COUNT WRITER_COUNT COMMITS_PER_THREAD\n"
        "       run-clients CONFIG replay|follow READER_COUNT FROM_LSN");
  }
  const auto parse_number = [&](size_t index) {
    const int64_t number = std::stoll(arguments[index]);
    if (number < 1) throw std::runtime_error("argument=" + arguments[index] + " is below 1");
    return static_cast<uint64_t>(number);
  };
  rwal::ClientOptions options = get_value(rwal::load_client_options(arguments[0]));
  // One thread cannot decrypt ten copies of a log at its peak.
  if (!commits) options.thread_count = std::min<uint64_t>(parse_number(2), 5);
  rwal::Client client = get_value(rwal::Client::connect(options, kTimeout));
  if (commits) {
    run_commits(client, parse_number(2), parse_number(3), parse_number(4));
  } else {
    run_readers(client, parse_number(2), rwal::Lsn{parse_number(3)},
                /*follows_tail=*/arguments[1] == "follow");
  }
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
