#pragma once

#include <rwal/load.h>

#include <fstream>
#include <mutex>
#include <random>

#include "ledger.h"

namespace rwal::wallet {

/// Collects lines from any thread, and writes them on one thread.
class LineFile {
 public:
  /// Does nothing if `path` is empty. `option` names it in the error.
  Result<void> create_file(std::string_view option, const std::string& path);
  [[nodiscard]] bool is_open() const { return !path_.empty(); }
  void add_line(std::string_view line);
  /// After one call has failed, each later one does.
  Result<void> write_lines();

 private:
  std::string path_;
  std::ofstream file_;
  std::mutex mutex_;
  std::string lines_;
};

struct WorkloadOptions {
  load::RunOptions run;
  std::optional<uint64_t> first_id;
  uint32_t player_count = kPlayerCount;
  std::string
      acknowledgment_path;   ///< If not empty, this new file receives a line for each confirmed payout.
  std::string history_path;  ///< If not empty, this new file receives a line for each request.
  bool prints_json = false;
};

/// The traffic and the report of `load` and `bench`.
class Workload {
 public:
  /// One arrival. A read uses only `transaction.player`.
  struct Arrival {
    Timeout time{};
    Transaction transaction;
    bool is_read = false;
  };

  static Result<std::unique_ptr<Workload>> create(const WorkloadOptions& options);

  /// Runs `offer_load` on a new thread, and prints the report with a value for each of `durations`.
  Result<void> execute_run(const std::function<Result<void>()>& offer_load,
                           const std::map<std::string, Timeout>& durations);

  /// Ids start at `first_id`, or else after `highest_id`. Warns if `first_id` is not above it.
  void start_ids(uint64_t highest_id);
  /// Returns nothing after the run's duration. Of the transactions, 10% are deposits, 55% bets and 35%
  /// payouts. The busiest of a million players makes 5% of them.
  std::optional<Arrival> draw_arrival(int read_percent);
  /// With the ledger entry, a commit has 4 to 6 records and about 750 bytes. Valid until the next call.
  std::span<const Record> generate_documents() { return documents_.generate_records(); }
  /// Thread-safe.
  void record_result(const Arrival& arrival, const Result<Receipt>& receipt);

  [[nodiscard]] const load::Run& get_run() const { return run_; }
  [[nodiscard]] Timeout get_timeout() const { return options_.run.timeout; }

 private:
  Workload(WorkloadOptions options, load::Run run) : options_(std::move(options)), run_(std::move(run)) {}

  const WorkloadOptions options_;
  load::Run run_;
  uint64_t next_id_ = 0;
  std::mt19937_64 random_{std::random_device()()};
  load::RecordGenerator documents_{3, 5, 178};
  LineFile acknowledgments_;
  LineFile history_;
};

}  // namespace rwal::wallet
