#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>
#include <thread>

#include "base/error.h"
#include "rwal/outcome.h"

namespace rwal {

/// Prints outcomes in index order on its own thread, so that a blocked standard output never blocks a
/// network thread. Thread-safe.
class OutcomePrinter {
 public:
  OutcomePrinter();
  ~OutcomePrinter();

  /// Sets the result of `LogIdOutput::format_member` for later confirmations.
  void set_log_id_member(std::string member);
  /// Returns the index of the next outcome. Blocks while too many outcomes are not printed yet.
  /// Fails after a write to standard output has failed.
  Result<uint64_t> reserve_index();
  void set_outcome(uint64_t index, const Outcome& outcome);
  /// Waits until all reserved outcomes are printed. Returns the number that were not confirmed.
  Result<uint64_t> finish_output();

 private:
  void print_outcomes();
  void join_thread();

  std::mutex mutex_;
  std::condition_variable outcome_available_;
  std::condition_variable space_available_;
  std::deque<std::optional<Outcome>> pending_outcomes_;
  std::string log_id_member_;
  uint64_t first_pending_index_ = 0;
  uint64_t unconfirmed_count_ = 0;
  Result<void> write_result_;
  bool is_finishing_ = false;
  std::thread thread_;
};

}  // namespace rwal
