#include "cli/read_range.h"

#include "cli/command.h"
#include "cli/commit_line.h"

namespace rwal {

void ReadRange::declare_options(OptionList& options) {
  options.add_option("--from", from_lsn, "First lsn (default: the first retained one)").set_value_name("LSN");
  options.add_option("--to", to_lsn, "Last lsn (default: the current commit_lsn)").set_value_name("LSN");
  options.add_option("--from-time", from_time,
                     "Start at the first commit with this RFC 3339 time or a later one");
  options.add_option("--to-time", to_time,
                     "End at the last commit with this RFC 3339 time or an earlier one");
  options.add_option("--log-id", log_id, "The branch that the lsns belong to (default: $RWAL_LOG_ID)");
  options.add_flag("--show-time", shows_time, "Print the time of each commit");
  log_id_output.declare_options(options);
}

Result<void> ReadRange::validate_options() const {
  if (from_lsn == 0U) return make_error(ErrorCode::kInvalidArgument, "--from 0 is below the first lsn, 1");
  if (from_lsn && from_time) return make_error(ErrorCode::kInvalidArgument, "--from excludes --from-time");
  if (to_lsn && to_time) return make_error(ErrorCode::kInvalidArgument, "--to excludes --to-time");
  if (to_lsn && from_lsn > to_lsn)
    return make_error(ErrorCode::kInvalidArgument, "--from {} exceeds --to {}", *from_lsn, *to_lsn);
  if (to_time && from_time > to_time) {
    return make_error(ErrorCode::kInvalidArgument, "--from-time {} is after --to-time {}",
                      format_utc_time(*from_time), format_utc_time(*to_time));
  }
  return {};
}

Result<void> CommitPrinter::print_commits(std::span<const Commit> commits) {
  if (!commits.empty() && commits.front().lsn > last_lsn_)
    return make_error(ErrorCode::kTrimmed, "lsn={} is trimmed: first_lsn={}", last_lsn_, commits.front().lsn);
  lines_.clear();
  for (const Commit& commit : commits) {
    if (commit.lsn > last_lsn_) break;
    has_passed_to_time_ |= range_.to_time && commit.time > range_.to_time;
    if (has_passed_to_time_) break;
    if (commit.time >= range_.from_time)
      append_commit_line(commit, range_.shows_time, lines_, log_id_member_);
    printed_lsn_ = commit.lsn;
  }
  return write_output(lines_);
}

}  // namespace rwal
