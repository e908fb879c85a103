// Runs writers until the end of standard input, and prints their events. See tests/support/client_history.py.
// Usage: rwal-write-recorder CONFIG_PATH RATE BURST_WRITER_COUNT

#include <isa-l/crc.h>

#include <algorithm>
#include <array>
#include <condition_variable>
#include <deque>
#include <iostream>
#include <random>
#include <thread>

#include "base/error.h"
#include "base/types.h"
#include "rwal/client.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;

/// One for each anonymous writer. A failover outlasts the short timeouts, which gives unknown outcomes.
constexpr std::array<Timeout, 8> kWriterTimeouts{3s, 3s, 1s, 200ms, 3s, 30ms, 3s, 3s};
constexpr size_t kResolverCount = 8;

double get_seconds() { return to_seconds(TimePoint::clock::now().time_since_epoch()); }

std::string generate_random_bytes(size_t byte_count) {
  std::string bytes(byte_count, '\0');
  std::generate(bytes.begin(), bytes.end(), std::mt19937(3));
  return bytes;
}

/// The bytes have no period, so a block at the wrong offset changes the digest.
Record generate_record(size_t record_size, std::mt19937& random) {
  static const std::string random_bytes = generate_random_bytes(2 * kMiB);
  return Record(random_bytes).substr(random() % kMiB, record_size);
}

/// Returns the records that follow the unique record of a commit.
std::vector<Record> generate_payload(std::mt19937& random) {
  const auto generate_records = [&](size_t record_count, size_t record_size) {
    std::vector<Record> records(record_count);
    for (Record& record : records) record = generate_record(record_size, random);
    return records;
  };
  const double draw = std::uniform_real_distribution()(random);
  if (draw >= 0.1) return generate_records(4 + random() % 3, 120 + random() % 60);
  if (draw >= 1e-3) return generate_records(random() % 3, random() % 8);
  if (draw >= 1e-4) return generate_records(1, random() % (64 * kKiB));
  if (draw >= 2e-5) return generate_records(random() % 16'384, random() % 4);
  // With the unique record, these are max_commit_bytes and 4 bytes more.
  return generate_records(1, draw >= 5e-6 ? kMiB - sizeof(uint32_t) : kMiB);
}

/// Equals `compute_digest` of client_history.py.
uint64_t compute_digest(uint32_t commit_index, std::span<const Record> records) {
  uint32_t crc = 0;
  for (std::string_view separator; const Record record : records) {
    for (const std::string_view bytes : {std::exchange(separator, "|"), record})
      crc = crc32_gzip_refl(crc, reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
  }
  return uint64_t{commit_index} << 32U | crc;
}

std::string encode_outcome(const Outcome& outcome) {
  if (outcome.is_confirmed()) return std::to_string(outcome.lsn.value);
  return outcome.kind == OutcomeKind::kRefused ? R"("refused")" : R"("unknown")";
}

/// Prints one JSON array. Thread-safe.
template <typename... Values>
void print_event(fmt::format_string<const Values&...> elements, const Values&... values) {
  fmt::print("[{}]\n", fmt::format(elements, values...));
}

void run_end_queries(const std::stop_token& stop, Client client) {
  while (!stop.stop_requested()) {
    const double start_time = get_seconds();
    if (const auto lsn = client.get_commit_lsn())
      print_event(R"("EndQuery",{},{},{})", *lsn, start_time, get_seconds());
    std::this_thread::sleep_for(10ms);
  }
}

/// Each `run_` method is the body of a thread.
class WriteRecorder {
 public:
  /// Arrivals are Poisson. `rate` doubles for 5 ms of each second and for 500 ms of each 10 s.
  void run_anonymous_writers(const std::stop_token& stop, std::vector<Writer> writers, double rate) {
    std::mt19937 random(1);
    std::discrete_distribution<size_t> writer_indexes{128, 64, 32, 16, 8, 4, 2, 1};
    TimePoint tick_time = TimePoint::clock::now();
    for (size_t millisecond = 0; !stop.stop_requested(); ++millisecond) {
      const int rate_factor = millisecond % 1000 < 5 || millisecond % 10'000 >= 9500 ? 2 : 1;
      const int commit_count = std::poisson_distribution(rate_factor * rate / 1000)(random);
      for (int commit_index = 0; commit_index < commit_count; ++commit_index) {
        const size_t index = writer_indexes(random);
        submit_commit(writers[index], fmt::format("anonymous-{}", index), kWriterTimeouts.at(index),
                      generate_payload(random));
      }
      std::this_thread::sleep_until(tick_time += 1ms);
    }
  }

  /// All `writers` submit a large commit together, four times per second.
  void run_burst_writers(const std::stop_token& stop, std::vector<Writer> writers) {
    std::mt19937 random(4);
    for (; !writers.empty() && !stop.stop_requested(); std::this_thread::sleep_for(250ms)) {
      for (size_t index = 0; Writer & writer : writers)
        submit_commit(writer, fmt::format("burst-{}", index++), 3s, {generate_record(64 * kKiB, random)});
    }
  }

  /// Resets the writer or opens its name again, each time with commits in flight.
  void run_named_writer(const std::stop_token& stop, Client client) {
    std::mt19937 random(2);
    std::optional<Writer> holder;
    std::string label;
    for (size_t attempt_index = 0; !stop.stop_requested(); ++attempt_index) {
      const double start_time = get_seconds();
      std::optional<Writer> fenced_writer;
      if (holder && random() % 2 == 0) {
        if (!holder->reset(500ms)) continue;
      } else if (auto writer = client.open_writer({.name = "engine"}, 500ms)) {
        fenced_writer = std::exchange(holder, std::move(*writer));
      } else {
        std::this_thread::sleep_for(10ms);
        continue;
      }
      const std::string previous_label = std::exchange(label, fmt::format("named-{}", attempt_index));
      print_event(R"("EndQuery",{},{},{},"{}")", holder->get_start_lsn(), start_time, get_seconds(), label);
      if (fenced_writer) use_fenced_writer(std::move(*fenced_writer), previous_label, random);
      submit_pipeline(*holder, label, random() % 400, random);
    }
  }

  /// Returns after `stop`, once each unknown outcome is resolved.
  void run_resolver(const std::stop_token& stop, Client client) {
    while (const auto commit = take_unknown_commit(stop)) {
      Result<Outcome> outcome;
      while (!(outcome = client.resolve_commit(commit->id))) std::this_thread::sleep_for(10ms);
      print_event(R"("Resolution",{},{},{})", commit->digest, get_seconds(), encode_outcome(*outcome));
    }
  }

  /// Call after all threads have ended.
  void print_submissions() const {
    for (const auto& [label, digest, start_time, timeout, end_time, outcome] : submissions_)
      print_event(R"("Submission","{}",{},{},{},{},{})", label, digest, start_time, timeout, end_time,
                  outcome);
  }

 private:
  struct Submission {
    std::string label;
    uint64_t digest;
    double start_time;
    double timeout;
    double end_time = 0;
    std::string outcome = "null";
  };

  struct UnknownCommit {
    uint64_t digest;
    CommitId id;
  };

  void submit_commit(Writer& writer, const std::string& label, Timeout timeout,
                     const std::vector<Record>& payload) {
    const uint32_t commit_index = commit_count_++;
    std::vector<Record> records{{reinterpret_cast<const char*>(&commit_index), sizeof commit_index}};
    records.insert(records.end(), payload.begin(), payload.end());
    const uint64_t digest = compute_digest(commit_index, records);
    std::unique_lock lock(mutex_);
    Submission& submission =
        submissions_.emplace_back(Submission{label, digest, get_seconds(), to_seconds(timeout)});
    lock.unlock();
    writer.submit_commit(records, timeout, [this, &submission](const Outcome& outcome) {
      record_outcome(submission, outcome);
    });
  }

  void submit_pipeline(Writer& writer, const std::string& label, size_t commit_count, std::mt19937& random) {
    const Timeout min_timeout = random() % 2 == 0 ? 50ms : 500ms;
    for (size_t index = 0; index < commit_count; ++index) {
      if (index % 10 == 1) std::this_thread::sleep_for(10ms);
      const Timeout timeout = min_timeout + random() % 50 * 1ms;
      submit_commit(writer, label, timeout, generate_payload(random));
    }
  }

  void use_fenced_writer(Writer writer, const std::string& label, std::mt19937& random) {
    submit_pipeline(writer, label, 5, random);
    if (writer.advance_checkpoint("fenced", writer.get_start_lsn(), 100ms))
      print_event(R"("Violation","fenced_success","checkpoint of writer={}")", label);
    if (writer.reset(100ms)) print_event(R"("Violation","fenced_success","reset of writer={}")", label);
  }

  void record_outcome(Submission& submission, const Outcome& outcome) {
    const std::lock_guard lock(mutex_);
    if (std::exchange(submission.end_time, get_seconds()) != 0)
      print_event(R"("Violation","outcome_count","digest={}")", submission.digest);
    submission.outcome = encode_outcome(outcome);
    if (outcome.kind == OutcomeKind::kUnknown) {
      unknown_commits_.push_back({submission.digest, outcome.commit_id});
      has_unknown_commit_.notify_one();
    }
  }

  std::optional<UnknownCommit> take_unknown_commit(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    if (!has_unknown_commit_.wait(lock, stop, [this] { return !unknown_commits_.empty(); }))
      return std::nullopt;
    const UnknownCommit commit = unknown_commits_.front();
    unknown_commits_.pop_front();
    return commit;
  }

  std::atomic<uint32_t> commit_count_ = 0;
  std::mutex mutex_;
  std::deque<Submission> submissions_;
  std::deque<UnknownCommit> unknown_commits_;
  std::condition_variable_any has_unknown_commit_;
};

Result<void> record_writes(const std::string& config_path, double rate, size_t burst_writer_count) {
  RWAL_ASSIGN_OR_RETURN(ClientOptions options, load_client_options(config_path));
  RWAL_ASSIGN_OR_RETURN(Client client, Client::connect(options, 60s));
  options.max_buffered_bytes = 4 * kMiB;
  RWAL_ASSIGN_OR_RETURN(Client small_buffer_client, Client::connect(options, 60s));
  std::vector<Writer> writers;
  while (writers.size() < kWriterTimeouts.size()) {
    Client& owner = writers.size() < 4 ? client : small_buffer_client;
    RWAL_ASSIGN_OR_RETURN(Writer writer, owner.open_writer({.refuses_when_buffer_full = true}));
    writers.push_back(std::move(writer));
  }
  std::vector<Writer> burst_writers;
  while (burst_writers.size() < burst_writer_count) {
    RWAL_ASSIGN_OR_RETURN(Writer writer, client.open_writer());
    burst_writers.push_back(std::move(writer));
  }
  WriteRecorder recorder;
  {
    // The threads stop in reverse order, so the resolvers outlast the writers.
    std::array<std::jthread, kResolverCount> resolvers;
    for (std::jthread& resolver : resolvers)
      resolver = std::jthread(std::bind_front(&WriteRecorder::run_resolver, &recorder), client);
    const std::jthread end_queries(run_end_queries, client);
    const std::jthread named_writer(std::bind_front(&WriteRecorder::run_named_writer, &recorder),
                                    small_buffer_client);
    const std::jthread anonymous_writers(std::bind_front(&WriteRecorder::run_anonymous_writers, &recorder),
                                         std::move(writers), rate);
    const std::jthread bursts(std::bind_front(&WriteRecorder::run_burst_writers, &recorder),
                              std::move(burst_writers));
    std::cin.get();
  }
  recorder.print_submissions();
  return {};
}

}  // namespace
}  // namespace rwal

int main(int argument_count, char** arguments) {
  RWAL_ASSERT(argument_count == 4, "usage: rwal-write-recorder CONFIG_PATH RATE BURST_WRITER_COUNT");
  const auto result = rwal::record_writes(arguments[1], std::stod(arguments[2]), std::stoul(arguments[3]));
  RWAL_ASSERT(result, "{}", result.error().message);
}
