// The C++ counterpart of the load generators of the Java and Go bindings; see cases/bindings.py.
// Usage: binding-load CONFIG LOG_COUNT RATE COMMIT_COUNT

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>
#include <iostream>
#include <thread>

#include "result_value.h"
#include "rwal/cluster.h"

namespace {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

constexpr rwal::Timeout kLoadTimeout = std::chrono::seconds(60);
constexpr size_t kRecordCount = 5;
constexpr size_t kRecordBytes = 150;

/// Returns the latency of each commit in seconds, from its scheduled time. Commit `index` goes to log
/// `index % logs.size()`, and its records start with `index`.
std::vector<double> submit_commits(std::vector<rwal::Client>& logs, double rate, size_t commit_count) {
  std::vector<double> latencies(commit_count);
  std::vector<rwal::Writer> writers;
  writers.reserve(logs.size());
  for (rwal::Client& log : logs) writers.push_back(get_value(log.open_writer({}, kLoadTimeout)));
  std::string record(kRecordBytes, '\0');
  std::array<rwal::Record, kRecordCount> records;
  records.fill(record);
  const Clock::time_point start_time = Clock::now();
  const auto get_delay = [=](size_t index) {
    return Seconds(Clock::now() - start_time).count() - static_cast<double>(index) / rate;
  };
  for (size_t index = 0; index < commit_count; ++index) {
    while (get_delay(index) < 0) std::this_thread::sleep_for(std::chrono::microseconds(20));
    std::memcpy(record.data(), &index, sizeof(index));
    writers[index % logs.size()].submit_commit(records, kLoadTimeout,
                                               [&, index](const rwal::Outcome& outcome) {
                                                 if (!outcome.is_confirmed())
                                                   throw std::runtime_error(outcome.reason.message);
                                                 latencies[index] = get_delay(index);
                                               });
  }
  writers.clear();
  return latencies;
}

void verify_logs(std::vector<rwal::Client>& logs, size_t commit_count) {
  for (size_t log_index = 0; log_index < logs.size(); ++log_index) {
    const rwal::Lsn end_lsn = get_value(logs[log_index].get_commit_lsn(kLoadTimeout));
    rwal::Reader reader = get_value(logs[log_index].open_reader({.to_lsn = end_lsn}));
    size_t index = log_index;
    while (!reader.is_finished()) {
      for (const rwal::Commit& commit : get_value(reader.read_commits(kLoadTimeout))) {
        const auto is_expected = [&](rwal::Record record) {
          return record.size() == kRecordBytes && std::memcmp(record.data(), &index, sizeof(index)) == 0;
        };
        if (commit.records.size() != kRecordCount || !std::ranges::all_of(commit.records, is_expected))
          throw std::runtime_error("unexpected commit at index=" + std::to_string(index));
        index += logs.size();
      }
    }
    if (index / logs.size() != commit_count / logs.size())
      throw std::runtime_error("a log ends before index=" + std::to_string(index));
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 5) return 2;
  auto cluster =
      get_value(rwal::Cluster::connect(get_value(rwal::load_client_options(arguments[1])), kLoadTimeout));
  std::vector<rwal::Client> logs;
  for (int number = 1; number <= std::stoi(arguments[2]); ++number)
    logs.push_back(get_value(cluster.open_log("log-" + std::to_string(number), kLoadTimeout)));
  const double rate = std::stod(arguments[3]);
  const size_t commit_count = std::stoul(arguments[4]);
  std::vector<double> latencies = submit_commits(logs, rate, commit_count);
  const double commit_seconds = static_cast<double>(commit_count) / rate + latencies.back();
  const Clock::time_point read_time = Clock::now();
  verify_logs(logs, commit_count);
  const double read_seconds = Seconds(Clock::now() - read_time).count();
  const std::span measured = std::span(latencies).subspan(commit_count / 4);
  std::ranges::sort(measured);
  std::cout << commit_seconds << ' ' << measured[measured.size() / 2] << ' '
            << measured[measured.size() * 99 / 100] << ' ' << read_seconds << '\n';
}
