#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <unordered_map>

#include "bench/histogram.h"
#include "bench/payload.h"
#include "rwal/client.h"

namespace rwal {

enum class CommitContent : uint8_t {
  kIntact,    ///< Of this run, and every byte is as submitted.
  kAltered,   ///< Names this run, but differs from what its key generates.
  kOtherRun,  ///< Of another benchmark.
  kForeign,   ///< No benchmark wrote it.
};

/// A commit as the reader received it.
struct Observation {
  Lsn lsn;
  CommitKey key;
  Duration time{};
  CommitContent content = CommitContent::kIntact;
  uint32_t log_index = 0;
};

/// Compares commits with their regenerated payloads.
class ContentChecker {
 public:
  explicit ContentChecker(const PayloadOptions& options) : run_id_(options.run_id), generator_(options) {}

  Observation check_commit(const Commit& commit, Duration time);

 private:
  uint64_t run_id_;
  PayloadGenerator generator_;
};

struct Confirmation {
  Lsn lsn;
  CommitKey key;
  std::optional<Duration> time;  ///< Absent if `resolve_commit` gave the confirmation.
};

struct VerificationSummary {
  uint64_t verified_count = 0;
  uint64_t missing_count = 0;    ///< Confirmed, but not read at the confirmed lsn.
  uint64_t duplicate_count = 0;  ///< Read again.
  uint64_t mismatch_count = 0;   ///< Altered, out of order, after a gap, or read but never confirmed.
  std::string first_violation;   ///< Empty if verification passed.
  Histogram reader_lags;         ///< From the confirmation to the read.

  /// Adds the summary of another log.
  void merge_summary(const VerificationSummary& other);
};

/// Matches confirmations with observations, which may be recorded in either order. It keeps only commits that
/// are not matched yet. A refusal needs no record, because every commit in the log must have a confirmation.
class Verifier {
 public:
  Verifier(Lsn first_lsn, size_t writer_count) : window_lsn_(first_lsn), writer_count_(writer_count) {}

  /// Must be called in the order of reading.
  void record_observation(const Observation& observation);
  void record_confirmation(const Confirmation& confirmation);
  /// Allows the commit to be absent, or present once.
  void record_unresolved_commit(const CommitKey& key) { unresolved_keys_.insert(key); }

  /// Counts everything that is still unmatched as a violation.
  VerificationSummary finish_verification();
  [[nodiscard]] size_t get_entry_count() const {
    return window_.size() + overdue_entries_.size() + confirmations_.size();
  }

 private:
  struct Entry {
    Observation observation;
    bool is_in_order = true;
    bool needs_confirmation = false;
  };

  void match_confirmations();
  void match_confirmation(const Confirmation& confirmation);
  void check_unconfirmed_entry(const Entry& entry);
  Entry* find_entry(Lsn lsn);
  void retire_oldest_entry();
  void report_violation(uint64_t& count, Lsn lsn, const CommitKey& key, std::string_view description);

  Lsn window_lsn_;                          ///< Of the first entry of `window_`.
  std::deque<Entry> window_;                ///< The latest observations, with consecutive lsns.
  std::map<Lsn, Entry> overdue_entries_;    ///< Left `window_` without a confirmation.
  std::deque<Confirmation> confirmations_;  ///< The first one is ahead of the reader.
  std::set<CommitKey> unresolved_keys_;
  size_t writer_count_;
  std::unordered_map<uint32_t, Duration> last_arrival_times_;  ///< Of each writer's observed commits.
  VerificationSummary summary_;
};

}  // namespace rwal
