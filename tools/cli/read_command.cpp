#include "cli/admin_calls.h"
#include "cli/archive_read.h"
#include "cli/cluster_status.h"
#include "cli/command.h"
#include "cli/outage_retry.h"
#include "cli/time_run_read.h"
#include "client/runtime/default_log_id.h"

namespace rwal {
namespace {

/// The last lsn to print.
struct ReadEnd {
  Lsn lsn;
  Result<void> certainty;  ///< Failed if the range may continue after `lsn`.
  NodeStatus status;       ///< If `certainty` has failed, of the node that has `lsn`.
};

/// Ends a read whose `--to` is not committed within the timeout, while earlier commits keep arriving.
struct EndDeadline {
  std::optional<TimePoint> time;    ///< Absent after the check.
  std::optional<Lsn> commit_lsn{};  ///< At that time, if it was below the last lsn to print.
};

class ReadCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml --from 1000 --to 2000");
    options.add_example("--config cluster.toml --from-time 2027-01-08T17:30:00Z --show-time --follow");
    options.add_example("--archive file:///mnt/archive --from 1000 --to 2000");
    connection_.declare_options(options);
    range_.declare_options(options);
    archive_.declare_options(options);
    options.add_flag("--follow", is_following_, "Wait for new commits, through --to or until interrupted");
    options.add_option("--node", node_, "Read from this node only").set_value_name("NODE");
  }

  Result<ExitStatus> run() override {
    RWAL_RETURN_IF_ERROR(range_.validate_options());
    if (archive_.is_selected() && (is_following_ || !node_.empty()))
      return make_error(ErrorCode::kInvalidArgument, "--archive excludes --follow and --node");
    RWAL_RETURN_IF_ERROR(archive_.is_selected() ? archive_.print_range(range_, connection_.get_log_name())
                                                : read_cluster());
    return ExitStatus::kSuccess;
  }

 private:
  Result<void> read_cluster() const {
    RWAL_ASSIGN_OR_RETURN(Client client,
                          retry_during_outage(is_following_, [&] { return connect_client(connection_); }));
    if (!node_.empty()) RWAL_RETURN_IF_ERROR(find_node_address(AdminClient(client), node_));
    RWAL_RETURN_IF_ERROR(retry_during_outage(is_following_, [&] { return check_branch_of_end(client); }));
    RWAL_ASSIGN_OR_RETURN(const ReadEnd end, find_end(client));
    const bool has_time_bound = range_.from_time || range_.to_time;
    if (has_time_bound && end.status.time_runs.size() > 1) {
      RWAL_RETURN_IF_ERROR(read_time_runs(client, end.status, end.lsn));
      return end.certainty;
    }
    if (has_time_bound && end.certainty) {
      AdminClient admin(client);
      const auto get_status = [&] { return admin.get_primary_status(connection_.get_timeout()); };
      const auto status = range_.to_time ? retry_during_outage(is_following_, get_status) : get_status();
      if (status && status->time_runs.size() > 1) return read_time_runs(client, *status, end.lsn);
      // Without --to-time, one reader passes through all later runs.
      if (range_.to_time) RWAL_RETURN_IF_ERROR(status);
    }
    // Otherwise no primary has answered yet, and the read must not wait for one.
    if (!range_.to_lsn && !is_following_ && end.certainty && is_range_discarded(client, end.lsn))
      return range_.to_time ? make_discarded_range_error(end.lsn) : Result<void>();
    Result<void> result = read_consecutive_commits(client, end);
    if (!result && result.error().code == ErrorCode::kNotFound && is_range_discarded(client, end.lsn))
      return make_discarded_range_error(end.lsn);
    return result;
  }

  /// Returns zero without `--show-log-id`.
  Result<LogId> find_shown_log_id(Client& client) const {
    if (!range_.log_id_output.is_enabled()) return LogId{};
    return retry_during_outage(is_following_, [&] { return client.get_log_id(connection_.get_timeout()); });
  }

  static Result<void> make_discarded_range_error(Lsn last_lsn) {
    return make_error(ErrorCode::kTrimmed, "every commit through lsn={} is trimmed", last_lsn);
  }

  /// Returns true if the range has no start, and neither the log nor its archive has a commit through `lsn`.
  bool is_range_discarded(Client& client, Lsn lsn) const {
    if (range_.from_lsn || range_.from_time) return false;
    const auto status = AdminClient(client).get_primary_status(connection_.get_timeout());
    if (!status || lsn == Lsn{}) return false;
    const Lsn expired_lsn = status->archive.extent.expired.position.lsn;
    return expired_lsn >= lsn || (status->first_lsn > lsn && status->archived_lsn <= expired_lsn);
  }

  Result<void> read_time_runs(Client& client, const NodeStatus& status, Lsn end_lsn) const {
    const std::vector<TimeRun>& runs = status.time_runs;
    if (!is_following_) {
      if (range_.from_time > UtcTime(std::ranges::max(runs, {}, &TimeRun::last_unix_time).last_unix_time))
        return make_late_start_error(end_lsn);
      if (range_.to_time &&
          range_.to_time < UtcTime(std::ranges::min(runs, {}, &TimeRun::first_unix_time).first_unix_time))
        return make_early_end_error();
    }
    // This checks the branch of --from.
    if (range_.from_lsn)
      RWAL_RETURN_IF_ERROR(find_start_lsn(client, {Lsn{*range_.from_lsn}, node_, range_.log_id}));
    return print_time_runs({runs}, range_, [&](const TimeRun& run) {
      const bool is_last = run.first_batch_index == runs.back().first_batch_index;
      return read_time_run(client, status, run, is_last ? end_lsn : std::min(end_lsn, run.last_lsn));
    });
  }

  Result<void> read_time_run(Client& client, const NodeStatus& status, const TimeRun& run,
                             Lsn last_lsn) const {
    const bool is_first = run.first_batch_index == status.time_runs.front().first_batch_index;
    Lsn first_lsn = std::max(Lsn{range_.from_lsn.value_or(0)}, is_first ? Lsn{} : run.first_lsn);
    if (first_lsn > last_lsn || (range_.to_time && range_.to_time < UtcTime(run.first_unix_time))) return {};
    const auto search_run = [&](UtcTime time) {
      // Another node may not know of the run yet.
      return find_start_lsn(
          client,
          {.node = status.node, .log_id = range_.log_id, .from_time = time, .min_run_lsn = run.first_lsn});
    };
    if (range_.from_time) {
      RWAL_ASSIGN_OR_RETURN(first_lsn, search_run(*range_.from_time));
    } else if (first_lsn == Lsn{} && range_.to_time && range_.to_time < UtcTime(run.last_unix_time)) {
      // This fails if the whole period precedes the first retained commit.
      RWAL_RETURN_IF_ERROR(search_run(*range_.to_time + Duration(1)));
    }
    if (std::max(first_lsn, Lsn{1}) > last_lsn) return {};
    ReaderOptions options{.node = node_, .log_id = range_.log_id};
    if (first_lsn != Lsn{}) options = {first_lsn, node_, status.log_id};
    options.to_lsn = last_lsn;
    RWAL_ASSIGN_OR_RETURN(Reader reader,
                          retry_during_outage(is_following_, [&] { return client.open_reader(options); }));
    CommitPrinter printer(range_, last_lsn, status.log_id);
    for (EndDeadline deadline = create_end_deadline(); !printer.is_finished();) {
      RWAL_RETURN_IF_ERROR(check_end_deadline(client, printer, last_lsn, deadline));
      RWAL_RETURN_IF_ERROR(print_next_commits(reader, printer, last_lsn));
    }
    return {};
  }

  Result<void> read_consecutive_commits(Client& client, const ReadEnd& end) const {
    ReaderOptions options{.node = node_, .log_id = range_.log_id, .from_time = range_.from_time};
    if (range_.from_lsn) options.from_lsn = Lsn{*range_.from_lsn};
    options.to_lsn = end.lsn;
    RWAL_ASSIGN_OR_RETURN(Reader reader,
                          retry_during_outage(is_following_, [&] { return client.open_reader(options); }));
    // This also checks the branch of a start that is beyond the end.
    if (!is_following_ && (range_.from_lsn || range_.from_time)) {
      RWAL_ASSIGN_OR_RETURN(options.from_lsn, reader.get_start_lsn(connection_.get_timeout()));
    }
    if (end.lsn < options.from_lsn.value_or(Lsn{1})) {
      if (!range_.from_time || !end.certainty) return end.certainty;
      return make_late_start_error(end.lsn);
    }
    RWAL_RETURN_IF_ERROR(check_to_time(client, end));
    RWAL_ASSIGN_OR_RETURN(const LogId log_id, find_shown_log_id(client));
    CommitPrinter printer(range_, end.lsn, log_id);
    for (EndDeadline deadline = create_end_deadline(); !printer.is_finished() && !reader.is_finished();) {
      RWAL_RETURN_IF_ERROR(check_end_deadline(client, printer, end.lsn, deadline));
      RWAL_RETURN_IF_ERROR(print_next_commits(reader, printer, end.lsn));
    }
    return printer.has_passed_to_time() ? Result<void>() : end.certainty;
  }

  /// The commits through `--to` must be those of the named branch.
  Result<void> check_branch_of_end(Client& client) const {
    RWAL_ASSIGN_OR_RETURN(const LogId named_id, select_default_log_id(range_.log_id));
    if (!range_.to_lsn || named_id == LogId{}) return {};
    RWAL_ASSIGN_OR_RETURN(const LogId current_id, client.get_log_id(connection_.get_timeout()));
    if (named_id == current_id) return {};
    return client.check_position(Lsn{*range_.to_lsn}, named_id, connection_.get_timeout());
  }

  Result<ReadEnd> find_end(Client& client) const {
    if (range_.to_lsn || is_following_) return ReadEnd{Lsn{range_.to_lsn.value_or(UINT64_MAX)}};
    const Result<Lsn> commit_lsn = client.get_commit_lsn(connection_.get_timeout());
    if (commit_lsn) return ReadEnd{*commit_lsn};
    RWAL_ASSIGN_OR_RETURN(const NodeStatus status, query_most_advanced_status());
    return ReadEnd{
        status.commit_lsn,
        make_error(commit_lsn.error().code,
                   "commits after lsn={} may exist: cannot get commit_lsn, the default of --to: {}",
                   status.commit_lsn, commit_lsn.error().message),
        status};
  }

  /// Returns the status with the highest commit_lsn among the nodes that the reader may use, or an empty one.
  [[nodiscard]] Result<NodeStatus> query_most_advanced_status() const {
    RWAL_ASSIGN_OR_RETURN(const ClientOptions options, connection_.get_client_options());
    RWAL_ASSIGN_OR_RETURN(const ClusterStatus cluster,
                          query_cluster_status(options, connection_.get_timeout()));
    NodeStatus most_advanced;
    for (const auto& [identity, status] : cluster.nodes) {
      if (status && status->role != Role::kStopped && (node_.empty() || identity.node == node_)) {
        if (status->commit_lsn > most_advanced.commit_lsn) most_advanced = *status;
      }
    }
    return most_advanced;
  }

  Result<Lsn> find_start_lsn(Client& client, ReaderOptions options) const {
    options.to_lsn = Lsn{};
    RWAL_ASSIGN_OR_RETURN(Reader reader,
                          retry_during_outage(is_following_, [&] { return client.open_reader(options); }));
    return retry_during_outage(is_following_,
                               [&] { return reader.get_start_lsn(connection_.get_timeout()); });
  }

  Result<void> check_to_time(Client& client, const ReadEnd& end) const {
    if (!range_.to_time) return {};
    const ReaderOptions options{
        .node = node_, .log_id = range_.log_id, .from_time = *range_.to_time + Duration(1)};
    const Result<Lsn> lsn = find_start_lsn(client, options);
    // Only a primary confirms that a time is after the last commit, and this read has none.
    if (!lsn && lsn.error().code == ErrorCode::kUnavailable && !end.certainty) return {};
    RWAL_RETURN_IF_ERROR(lsn);
    return *lsn > Lsn{1} || is_following_ ? Result<void>() : make_early_end_error();
  }

  [[nodiscard]] Result<void> make_late_start_error(Lsn end_lsn) const {
    return make_error(ErrorCode::kNotFound, "--from-time {} is after every commit through lsn={}",
                      format_utc_time(range_.from_time.value_or(UtcTime())), end_lsn);
  }

  [[nodiscard]] Result<void> make_early_end_error() const {
    return make_error(ErrorCode::kNotFound, "--to-time {} is before the first commit",
                      format_utc_time(range_.to_time.value_or(UtcTime())));
  }

  static Result<void> make_uncommitted_end_error(Lsn last_lsn) {
    return make_error(ErrorCode::kNotFound, "the committed log ends before lsn={}; --follow waits for it",
                      last_lsn);
  }

  [[nodiscard]] EndDeadline create_end_deadline() const {
    if (!range_.to_lsn || is_following_) return {};
    return {TimePoint::clock::now() + connection_.get_timeout()};
  }

  /// Fails once the commits that the log had at the deadline are printed, if they end before `last_lsn`.
  Result<void> check_end_deadline(Client& client, const CommitPrinter& printer, Lsn last_lsn,
                                  EndDeadline& deadline) const {
    if (deadline.time && TimePoint::clock::now() >= *deadline.time) {
      deadline.time.reset();
      // Without a primary no commit arrives, so the reader's own timeout ends the read.
      const Lsn commit_lsn = client.get_commit_lsn(connection_.get_timeout()).value_or(last_lsn);
      if (commit_lsn < last_lsn) deadline.commit_lsn = commit_lsn;
    }
    if (!deadline.commit_lsn || printer.get_printed_lsn() < *deadline.commit_lsn) return {};
    return make_uncommitted_end_error(last_lsn);
  }

  Result<void> print_next_commits(Reader& reader, CommitPrinter& printer, Lsn last_lsn) const {
    const auto commits = reader.read_commits(connection_.get_timeout());
    if (!commits && commits.error().code == ErrorCode::kUnavailable && reader.is_receiving()) return {};
    if (!commits && is_following_ && report_retry(commits.error())) return {};
    RWAL_RETURN_IF_ERROR(commits);
    if (commits->empty() && !is_following_) return make_uncommitted_end_error(last_lsn);
    return printer.print_commits(*commits);
  }

  ConnectionOptions connection_;
  ReadRange range_;
  ArchiveRead archive_;
  bool is_following_ = false;
  std::string node_;
};

const CommandRegistration kReadCommand("read", "Print committed commits, one JSON object per line",
                                       make_command<ReadCommand>);

}  // namespace
}  // namespace rwal
