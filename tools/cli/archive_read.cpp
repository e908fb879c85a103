#include "cli/archive_read.h"

#include <algorithm>

#include "archive/audit/range_proof.h"
#include "archive/audit/token_matcher.h"
#include "archive/format/supersession_mark.h"
#include "cli/time_run_read.h"
#include "client/runtime/default_log_id.h"
#include "format/commit_decoder.h"
#include "recovery/archive_time_search.h"
#include "recovery/restore_point.h"

namespace rwal {
namespace {

/// After a time in the future, `rwal time reset` can start a run that overlaps any period.
Result<void> check_last_time_has_passed(ArchiveReader& reader, const ReadRange& range) {
  constexpr Duration kMaxClockError = std::chrono::seconds(1);
  if (!range.to_time) return {};
  RWAL_ASSIGN_OR_RETURN(const ArchiveView view, reader.get_view());
  if (UtcTime(view.head.unix_time) <= UtcTime::clock::now() + kMaxClockError) return {};
  return make_error(ErrorCode::kNotFound,
                    "commits after lsn={} may precede --to-time {}: the archive ends at time={}, which is "
                    "ahead of this machine's clock",
                    view.head.position.lsn, format_utc_time(*range.to_time),
                    format_utc_time(UtcTime(view.head.unix_time)));
}

Result<void> check_period_is_archived(ArchiveReader& reader, const ReadRange& range) {
  RWAL_ASSIGN_OR_RETURN(const ArchiveView view, reader.get_view());
  // The next batch can have the same time as the last archived one.
  if (!range.to_time || *range.to_time < UtcTime(view.head.unix_time))
    return check_last_time_has_passed(reader, range);
  return make_error(
      ErrorCode::kNotFound, "commits after lsn={} may precede --to-time {}: the archive ends at time={}",
      view.head.position.lsn, format_utc_time(*range.to_time), format_utc_time(UtcTime(view.head.unix_time)));
}

/// The first lsn is 0 for the first one that is archived.
Result<void> print_lsns(ArchiveReader& reader, const ReadRange& range, const LsnRange& lsns) {
  if (lsns.last < std::max(lsns.first, Lsn{1})) return {};
  RWAL_ASSIGN_OR_RETURN(const auto first, reader.read_batches({lsns.first}));
  RWAL_ASSIGN_OR_RETURN(const auto last, reader.read_batches({lsns.last}));
  CommitPrinter printer(range, lsns.last, reader.get_log_id());
  CommitDecoder decoder;
  Lsn next_lsn = first.front().get_header().first_lsn;
  const auto print_chunk = [&](const LocatedObject&, const Chunk& chunk) -> Result<void> {
    if (const Lsn lsn = chunk.front().batch.get_header().first_lsn; lsn != next_lsn)
      return make_error(ErrorCode::kTrimmed, "lsn={} is not in the archive, which continues at lsn={}",
                        next_lsn, lsn);
    next_lsn = chunk.back().batch.get_end().lsn + 1;
    std::vector<Batch> batches(chunk.size());
    std::ranges::transform(chunk, batches.begin(), &HashedBatch::batch);
    return printer.print_commits(decoder.decode_batches(batches, lsns.first));
  };
  return reader.scan_chunks(first.front().get_index(), last.front().get_index(), print_chunk);
}

/// Prints the commits of `bounds` that are within the times of `range`.
Result<void> print_period(ArchiveReader& reader, const ReadRange& range, const LsnRange& bounds) {
  RWAL_ASSIGN_OR_RETURN(const ArchiveView view, reader.get_view());
  bool has_later_commit = !range.from_time;
  bool has_earlier_commit = !range.to_time;
  if (view.head.position.lsn != Lsn{}) {
    RWAL_ASSIGN_OR_RETURN(const TimeRuns runs, load_time_runs(reader));
    for (const TimeRun& run : runs.runs) {
      // The search omits such a run if it is outside the range.
      if (&run == &runs.runs.back()) break;
      has_later_commit |= UtcTime(run.first_unix_time) >= range.from_time;
      has_earlier_commit |= UtcTime(run.last_unix_time) <= range.to_time;
    }
    RWAL_RETURN_IF_ERROR(print_time_runs(runs, range, [&](const TimeRun& run) -> Result<void> {
      RWAL_ASSIGN_OR_RETURN(LsnRange lsns, find_archived_range(reader, run, range.from_time, range.to_time));
      has_later_commit |= lsns.first <= run.last_lsn;
      if (!range.from_time && run.first_batch_index == runs.runs.front().first_batch_index) lsns.first = {};
      has_earlier_commit |= lsns.last >= run.first_lsn || runs.runs.front().first_lsn > Lsn{1};
      return print_lsns(reader, range,
                        {std::max(lsns.first, bounds.first), std::min(lsns.last, bounds.last)});
    }));
  }
  if (range.from_time && !has_later_commit) {
    return make_error(ErrorCode::kNotFound, "--from-time {} is after every archived commit through lsn={}",
                      format_utc_time(*range.from_time), view.head.position.lsn);
  }
  if (range.to_time && !has_earlier_commit) {
    return make_error(ErrorCode::kNotFound, "--to-time {} is before the first archived commit",
                      format_utc_time(*range.to_time));
  }
  return check_period_is_archived(reader, range);
}

Result<void> print_proved_range(ArchiveReader& reader, const ReadRange& range,
                                const std::vector<DigestToken>& tokens) {
  CommitQuery query;
  if (range.from_lsn) query.first_lsn = Lsn{*range.from_lsn};
  if (range.to_lsn) query.last_lsn = Lsn{*range.to_lsn};
  if (range.from_time) query.min_unix_time = range.from_time->time_since_epoch();
  if (range.to_time) query.max_unix_time = range.to_time->time_since_epoch();
  RWAL_ASSIGN_OR_RETURN(const RangeProof proof, prove_range(reader, tokens, query));
  const DigestToken token = select_last_token(tokens);
  fmt::print(stderr, "branch: log_id={:016x}, proved through lsn={}\n", token.log_id, token.lsn);
  CommitPrinter printer(range, token.lsn, token.log_id);
  RWAL_RETURN_IF_ERROR(
      read_proved_commits(reader, proof, std::bind_front(&CommitPrinter::print_commits, &printer)));
  RWAL_RETURN_IF_ERROR(proof.completeness);
  return check_last_time_has_passed(reader, range);
}

/// Returns the last lsn that the log shares with its ancestors, and with restores that `rwal reinstate` has
/// undone.
Result<Lsn> find_first_fork(ObjectStore& store, LogId log_id) {
  RWAL_ASSIGN_OR_RETURN(const auto lineage, load_lineage(store, log_id));
  Lsn fork_lsn = lineage.back().end.lsn;
  RWAL_ASSIGN_OR_RETURN(const auto mark, read_supersession_mark(store, log_id));
  if (!mark && lineage.size() == 1) return fork_lsn;
  RWAL_ASSIGN_OR_RETURN(const SharedLsns shared_lsns, load_shared_lsns(store, log_id, fork_lsn));
  for (const auto& [branch_id, shared_lsn] : shared_lsns) fork_lsn = std::min(fork_lsn, shared_lsn);
  return fork_lsn;
}

}  // namespace

void ArchiveRead::declare_options(OptionList& options) {
  options.add_option("--archive", url_, "Read this archive instead of a cluster").set_value_name("URL");
  options.add_flag("--allow-insecure-network", allows_insecure_network_,
                   "Allow an http:// S3 endpoint for --archive");
  digest_.declare_options(options, "Print only commits that this token proves, from its branch");
}

Result<void> ArchiveRead::print_range(const ReadRange& range, const std::string& log_name) const {
  if (url_.empty()) return make_error(ErrorCode::kInvalidArgument, "--digest requires --archive");
  RWAL_ASSIGN_OR_RETURN(const auto store, open_object_store(url_, allows_insecure_network_));
  RWAL_ASSIGN_OR_RETURN(const LogId log_id,
                        digest_.is_given() ? range.log_id : select_default_log_id(range.log_id));
  RWAL_ASSIGN_OR_RETURN(
      ArchiveReader reader,
      digest_.open_reader(*store, log_id == LogId{} ? "" : format_log_id(log_id), log_name));
  RWAL_ASSIGN_OR_RETURN(const auto tokens, digest_.parse_tokens());
  if (!tokens.empty() || range.to_lsn)
    RWAL_RETURN_IF_ERROR(
        select_readable_prefix(reader, tokens.empty() ? Lsn{*range.to_lsn} : select_last_token(tokens).lsn));
  if (!tokens.empty()) return print_proved_range(reader, range, tokens);
  RWAL_ASSIGN_OR_RETURN(const ArchiveView view, reader.get_view());
  if (view.head == ChainPoint{})
    return make_error(ErrorCode::kNotFound, "the archive holds no batch of this log");
  const Lsn end_lsn = view.head.position.lsn;
  const LsnRange lsns{Lsn{range.from_lsn.value_or(0)}, Lsn{range.to_lsn.value_or(end_lsn.value)}};
  if (const Lsn lsn = std::max(lsns.first, lsns.last); lsn > end_lsn)
    return make_error(ErrorCode::kNotFound, "the archive ends at lsn={}, before lsn={}", end_lsn, lsn);
  const bool has_bound = range.from_lsn || range.to_lsn || range.from_time || range.to_time;
  if (!has_bound && view.extent.expired.position.lsn == end_lsn) return {};
  RWAL_ASSIGN_OR_RETURN(const Lsn fork_lsn, find_first_fork(*store, reader.get_log_id()));
  // As in a cluster, an lsn above a fork is ambiguous.
  if (log_id == LogId{} && range.from_lsn && lsns.first - 1 > fork_lsn) {
    return make_error(
        ErrorCode::kLogMismatch,
        "the history forks after lsn={}, so --from {} needs --log-id; the current one is {:016x}", fork_lsn,
        lsns.first, reader.get_log_id());
  }
  return range.from_time || range.to_time ? print_period(reader, range, lsns)
                                          : print_lsns(reader, range, lsns);
}

}  // namespace rwal
