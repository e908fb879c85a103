#include <algorithm>
#include <thread>

#include "archive/audit/archive_branches.h"
#include "archive/audit/archive_expiry.h"
#include "archive/format/fork_mark.h"
#include "cli/live_archive_command.h"
#include "config/units.h"
#include "recovery/archived_state.h"
#include "replica/log/log_state.h"

namespace rwal {
namespace {

struct ExpiryPlan {
  ChainPoint end;
  std::string holder;  ///< Says what keeps history that is before the cutoff. Empty if nothing does.
};

class ArchiveExpireCommand : public LiveArchiveCommand {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml --before-time 2022-01-01T00:00:00Z");
    LiveArchiveCommand::declare_options(options);
    options
        .add_option("--before-time", before_time_,
                    "Objects whose commits are all before this RFC 3339 time expire")
        .set_required();
    options.add_flag("--dry-run", is_dry_run_, "Print what would expire, and change nothing");
  }

 private:
  Result<std::string> run_on_archive(AdminClient& client, const NodeStatus& status,
                                     ArchiveReader& reader) override {
    RWAL_RETURN_IF_ERROR(check_cutoff(status));
    RWAL_RETURN_IF_ERROR(read_archive_marker(reader.get_store(), status.log_id));
    RWAL_ASSIGN_OR_RETURN(const auto fork_index, read_fork_mark(reader.get_store(), status.log_id));
    if (fork_index) {
      return make_error(ErrorCode::kLogMismatch,
                        "another branch of log_id={:016x} shares this history; see `rwal archive prune`",
                        status.log_id);
    }
    // The locks of another store say nothing about the objects that expire.
    RWAL_RETURN_IF_ERROR(check_current_store(reader.get_store(), status.log_id, status.archive));
    RWAL_ASSIGN_OR_RETURN(auto epochs, extract_response<std::vector<EpochHistoryEntry>>(
                                           client.call_primary(GetHistory{}, get_timeout())));
    reader.set_epoch_history(std::move(epochs));
    RWAL_ASSIGN_OR_RETURN(const ExpiryPlan plan, plan_expiry(status, reader));
    const LogPosition& end = plan.end.position;
    if (end.lsn == Lsn{})
      return (is_dry_run_ ? "no history would expire" : "no history has expired") + plan.holder;
    RWAL_RETURN_IF_ERROR(verify_end(status, reader, plan.end));
    if (is_dry_run_) {
      RWAL_ASSIGN_OR_RETURN(const uint64_t object_count,
                            count_expired_objects(reader.get_store(), status.log_id, plan.end));
      return fmt::format("the history through lsn={} would expire: would delete object_count={}{}", end.lsn,
                         object_count, plan.holder);
    }
    if (plan.end.get_index() > status.archive.extent.expired.get_index()) {
      // A lost or cold object must not prevent its own expiry. A restore reports the missing snapshot.
      const Result<void> result = ignore_cold_storage(store_end_state(reader, plan.end.get_index()));
      if (!is_damage(result)) RWAL_RETURN_IF_ERROR(result);
    }
    RWAL_RETURN_IF_ERROR(client.call_primary(ArchiveExpiryRecord{plan.end}, get_timeout()));
    const Result<uint64_t> object_count = complete_expiry(client, reader, plan.end);
    if (!object_count) {
      // Any other code would say that the command had no effect.
      return make_error(ErrorCode::kOutcomeUnknown,
                        "the history through lsn={} has expired, but some of its objects remain; repeat the "
                        "command: {}",
                        end.lsn, object_count.error().message);
    }
    return fmt::format("the history through lsn={} has expired: deleted object_count={}{}", end.lsn,
                       *object_count, plan.holder);
  }

  /// Follows the expiry record. Returns the number of deleted data objects.
  Result<uint64_t> complete_expiry(AdminClient& client, ArchiveReader& reader, const ChainPoint& end) const {
    RWAL_RETURN_IF_ERROR(wait_for_snapshot(client, reader, end));
    // The token is the evidence that the deletion is authorized, so it must survive an interruption.
    RWAL_ASSIGN_OR_RETURN(const DigestToken token, create_digest_token(reader));
    RWAL_RETURN_IF_ERROR(write_output(fmt::format("token: {}\n", format_digest_token(token))));
    return delete_expired_objects(reader.get_store(), reader.get_log_id(), end);
  }

  [[nodiscard]] UtcTime get_cutoff() const { return before_time_.value_or(UtcTime()); }

  /// The primary applies the same limit, with the time of the nodes' clocks, to the history that expires.
  [[nodiscard]] Result<void> check_cutoff(const NodeStatus& status) const {
    if (!status.min_archive_retention) {
      return make_error(ErrorCode::kUnsupportedVersion,
                        "primary={} does not enforce min_archive_retention: upgrade it to release 0.3",
                        status.node);
    }
    const UtcTime max_cutoff = std::chrono::system_clock::now() - *status.min_archive_retention;
    if (get_cutoff() <= max_cutoff) return {};
    return make_error(
        ErrorCode::kInvalidArgument,
        "--before-time {} is after {}, the latest that min_archive_retention={} of primary={} allows",
        format_utc_time(get_cutoff()), format_utc_time(max_cutoff),
        format_duration(*status.min_archive_retention), status.node);
  }

  Result<ExpiryPlan> plan_expiry(const NodeStatus& status, ArchiveReader& reader) const {
    const Duration cutoff = get_cutoff().time_since_epoch();
    const auto find_end_before = [&](BatchIndex index) {
      return find_expiry_end(reader, [&](const ChainPoint& point) { return point.get_index() >= index; });
    };
    ExpiryPlan plan;
    RWAL_ASSIGN_OR_RETURN(const auto runs,
                          remove_corrected_runs(reader, status.time_runs, cutoff,
                                                std::chrono::system_clock::now().time_since_epoch()));
    RWAL_ASSIGN_OR_RETURN(const auto recent_index, find_first_recent_object(reader, runs, cutoff));
    RWAL_ASSIGN_OR_RETURN(plan.end, find_end_before(recent_index.value_or(BatchIndex{UINT64_MAX})));
    for (const TimeRun& run : status.time_runs) {
      if (recent_index && run.first_batch_index > *recent_index && run.first_unix_time < cutoff)
        plan.holder = fmt::format("; later times precede {}", format_time_run(run));
    }
    for (const Consumer& consumer : status.consumers) {
      if (consumer.lsn >= plan.end.position.lsn) continue;
      plan.holder =
          fmt::format("; consumer={:?} holds the history after lsn={}", consumer.name, consumer.lsn);
      const auto is_needed = [&](const ChainPoint& point) { return point.position.lsn > consumer.lsn; };
      RWAL_ASSIGN_OR_RETURN(plan.end, find_expiry_end(reader, is_needed));
    }
    RWAL_ASSIGN_OR_RETURN(const auto locked,
                          find_first_locked_object(reader.get_store(), status.log_id,
                                                   status.archive.extent.expired.position, plan.end));
    if (locked) {
      RWAL_ASSIGN_OR_RETURN(plan.end, find_end_before(locked->name.first_batch_index));
      plan.holder = fmt::format("; the history after lsn={} is under {}", plan.end.position.lsn,
                                locked->lock_description);
    }
    return plan;
  }

  /// `end` comes from a link in a header, and the primary compares its time with `min_archive_retention`.
  Result<void> verify_end(const NodeStatus& status, ArchiveReader& reader, const ChainPoint& end) const {
    const Result<ArchiveView> view = reader.get_view_at(end.get_index());
    // An expiry is also the way to accept a reported loss.
    const auto is_loss = [](const Problem& problem) {
      return problem.kind == "archive_loss" || problem.kind == "history_copying";
    };
    if (is_damage(view) && std::ranges::any_of(status.problems, is_loss)) return {};
    if (is_in_cold_storage(view) && is_bounded_by_successor(reader, end)) return {};
    RWAL_RETURN_IF_ERROR(view);
    if (view->head == end) return {};
    return make_error(
        ErrorCode::kCorruption,
        "an archive object links to lsn={} time={}, which differs from batch_index={}; run `rwal verify`",
        end.position.lsn, format_utc_time(UtcTime(end.unix_time)), end.get_index());
  }

  /// Returns true if the first retained batch shows that `end` precedes the cutoff.
  bool is_bounded_by_successor(ArchiveReader& reader, const ChainPoint& end) const {
    const auto batches = reader.read_batches({end.get_index() + 1});
    if (!batches || !batches->front().is_successor_of(end.position)) return false;
    const Duration unix_time(batches->front().get_header().unix_time_ns);
    return end.unix_time <= unix_time && UtcTime(unix_time) < get_cutoff();
  }

  /// A restore to a point before the next snapshot starts from this one. It must precede the expiry record,
  /// which makes the batches through `end_index` unreadable.
  static Result<void> store_end_state(ArchiveReader& reader, BatchIndex end_index) {
    RWAL_ASSIGN_OR_RETURN(const bool is_expired, has_expired_state(reader, end_index));
    if (is_expired) return {};
    RWAL_ASSIGN_OR_RETURN(const LogState state, load_archived_state(reader, end_index));
    return store_expiry_snapshot(reader.get_store(), reader.get_log_id(), create_snapshot(state));
  }

  /// The archive must hold the expiry record and a later snapshot before anything is deleted.
  Result<void> wait_for_snapshot(AdminClient& client, ArchiveReader& reader, const ChainPoint& end) const {
    constexpr Duration kPollInterval = std::chrono::milliseconds(100);
    const TimePoint deadline = std::chrono::steady_clock::now() + get_timeout();
    for (; std::chrono::steady_clock::now() < deadline; std::this_thread::sleep_for(kPollInterval)) {
      RWAL_ASSIGN_OR_RETURN(const NodeStatus status, query_status(client));
      reader.set_view(status.archive);
      auto found = reader.find_snapshot(status.archive.head.get_index());
      // Until the new snapshot is stored, the last one can be that of a lost or cold batch.
      if (is_damage(found) || is_in_cold_storage(found)) continue;
      RWAL_ASSIGN_OR_RETURN(const auto snapshot, std::move(found));
      if (!snapshot) continue;
      RWAL_ASSIGN_OR_RETURN(const LogState state, decode_log_state(snapshot->state));
      if (state.archive.extent.expired.get_index() >= end.get_index()) return {};
    }
    return make_error(ErrorCode::kUnavailable,
                      "the expiry is recorded but not archived yet, so nothing was deleted; check that the "
                      "nodes write to this archive");
  }

  std::optional<UtcTime> before_time_;
  bool is_dry_run_ = false;
};

const CommandRegistration kArchiveExpireCommand("archive expire",
                                                "Delete old history that every consumer has passed",
                                                make_command<ArchiveExpireCommand>);

}  // namespace
}  // namespace rwal
