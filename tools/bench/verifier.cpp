#include "bench/verifier.h"

#include <algorithm>

namespace rwal {
namespace {

/// An unconfirmed entry leaves the window after this time, so that it does not retain its successors.
constexpr Duration kMaxWindowDuration = std::chrono::seconds(1);

}  // namespace

Observation ContentChecker::check_commit(const Commit& commit, Duration time) {
  const auto identity = parse_payload_identity(commit.records);
  if (!identity) return {commit.lsn, {}, time, CommitContent::kForeign};
  if (identity->run_id != run_id_) return {commit.lsn, {}, time, CommitContent::kOtherRun};
  const bool is_intact = std::ranges::equal(commit.records, generator_.generate_records(identity->key));
  return {commit.lsn, identity->key, time, is_intact ? CommitContent::kIntact : CommitContent::kAltered};
}

void VerificationSummary::merge_summary(const VerificationSummary& other) {
  verified_count += other.verified_count;
  missing_count += other.missing_count;
  duplicate_count += other.duplicate_count;
  mismatch_count += other.mismatch_count;
  if (first_violation.empty()) first_violation = other.first_violation;
  reader_lags.merge_histogram(other.reader_lags);
}

void Verifier::record_observation(const Observation& observation) {
  const auto& [lsn, key, time, content, log_index] = observation;
  if (lsn != window_lsn_ + window_.size()) {
    report_violation(summary_.mismatch_count, lsn, key, "was read after a gap or a repetition of lsns");
    while (!window_.empty()) retire_oldest_entry();
    window_lsn_ = lsn;
  }
  Entry& entry = window_.emplace_back(Entry{observation});
  if (content == CommitContent::kAltered ||
      (content == CommitContent::kIntact && key.writer_index >= writer_count_)) {
    report_violation(summary_.mismatch_count, lsn, key, "differs from the submitted records");
  } else if (content == CommitContent::kIntact) {
    Duration& last_arrival_time =
        last_arrival_times_.try_emplace(key.writer_index, Duration::min()).first->second;
    entry.needs_confirmation = true;
    entry.is_in_order = key.arrival_time > last_arrival_time;
    last_arrival_time = std::max(last_arrival_time, key.arrival_time);
  }
  while (time - window_.front().observation.time > kMaxWindowDuration) retire_oldest_entry();
  match_confirmations();
}

void Verifier::record_confirmation(const Confirmation& confirmation) {
  confirmations_.push_back(confirmation);
  match_confirmations();
}

VerificationSummary Verifier::finish_verification() {
  for (; !confirmations_.empty(); confirmations_.pop_front()) match_confirmation(confirmations_.front());
  while (!window_.empty()) retire_oldest_entry();
  for (const auto& [lsn, entry] : overdue_entries_) check_unconfirmed_entry(entry);
  return summary_;
}

void Verifier::match_confirmations() {
  const Lsn unread_lsn = window_lsn_ + window_.size();
  for (; !confirmations_.empty() && confirmations_.front().lsn < unread_lsn; confirmations_.pop_front()) {
    match_confirmation(confirmations_.front());
  }
  while (!window_.empty() && !window_.front().needs_confirmation) retire_oldest_entry();
}

void Verifier::match_confirmation(const Confirmation& confirmation) {
  const auto& [lsn, key, time] = confirmation;
  Entry* const entry = find_entry(lsn);
  if (entry == nullptr || !entry->needs_confirmation || entry->observation.key != key) {
    return report_violation(summary_.missing_count, lsn, key, "was confirmed, but not read at that lsn");
  }
  if (entry->is_in_order) {
    ++summary_.verified_count;
    if (time) summary_.reader_lags.record_latency(entry->observation.time - *time);
  } else {
    report_violation(summary_.mismatch_count, lsn, key, "follows a later commit of its writer");
  }
  entry->needs_confirmation = false;
  if (lsn < window_lsn_) overdue_entries_.erase(lsn);
}

void Verifier::check_unconfirmed_entry(const Entry& entry) {
  const Observation& commit = entry.observation;
  if (!entry.is_in_order) {
    report_violation(summary_.duplicate_count, commit.lsn, commit.key, "repeats an earlier commit");
  } else if (!unresolved_keys_.contains(commit.key)) {
    report_violation(summary_.mismatch_count, commit.lsn, commit.key,
                     "is in the log, but was refused or confirmed at another lsn");
  }
}

Verifier::Entry* Verifier::find_entry(Lsn lsn) {
  if (lsn >= window_lsn_) return lsn - window_lsn_ < window_.size() ? &window_[lsn - window_lsn_] : nullptr;
  const auto overdue = overdue_entries_.find(lsn);
  return overdue == overdue_entries_.end() ? nullptr : &overdue->second;
}

void Verifier::retire_oldest_entry() {
  if (window_.front().needs_confirmation) overdue_entries_.emplace(window_lsn_, window_.front());
  window_.pop_front();
  window_lsn_ = window_lsn_ + 1;
}

void Verifier::report_violation(uint64_t& count, Lsn lsn, const CommitKey& key,
                                std::string_view description) {
  ++count;
  if (!summary_.first_violation.empty()) return;
  summary_.first_violation = fmt::format("the commit with lsn={} writer_index={} arrival_time_ns={} {}", lsn,
                                         key.writer_index, key.arrival_time.count(), description);
}

}  // namespace rwal
