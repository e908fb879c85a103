#pragma once

#include "cli/log_id_output.h"
#include "rwal/client.h"

namespace rwal {

/// The options that select what `rwal read` prints.
struct ReadRange {
  std::optional<uint64_t> from_lsn;
  std::optional<uint64_t> to_lsn;
  std::optional<UtcTime> from_time;
  std::optional<UtcTime> to_time;
  LogId log_id;
  bool shows_time = false;
  LogIdOutput log_id_output;

  void declare_options(OptionList& options);
  [[nodiscard]] Result<void> validate_options() const;
};

/// Writes consecutive commits to the standard output, except those before `range.from_time`.
class CommitPrinter {
 public:
  /// The output ends at `last_lsn`, or before the first commit that is after `range.to_time`. Each run of
  /// times therefore needs its own printer. `log_id` is the branch of the commits.
  CommitPrinter(const ReadRange& range, Lsn last_lsn, LogId log_id)
      : range_(range), log_id_member_(range.log_id_output.format_member(log_id)), last_lsn_(last_lsn) {}

  /// Fails with kTrimmed if `commits` start after `last_lsn`.
  Result<void> print_commits(std::span<const Commit> commits);

  [[nodiscard]] Lsn get_printed_lsn() const { return printed_lsn_; }
  [[nodiscard]] bool has_passed_to_time() const { return has_passed_to_time_; }
  [[nodiscard]] bool is_finished() const { return has_passed_to_time_ || printed_lsn_ >= last_lsn_; }

 private:
  const ReadRange& range_;
  std::string log_id_member_;
  Lsn last_lsn_;
  Lsn printed_lsn_;
  bool has_passed_to_time_ = false;
  std::string lines_;
};

}  // namespace rwal
