#include <thread>

#include "archive/read/archive_reader.h"
#include "cli/cluster_survey.h"
#include "cli/command.h"
#include "recovery/operations/log_setup.h"
#include "recovery/operations/node_probe.h"
#include "recovery/operations/replica_prober.h"

namespace rwal {
namespace {

/// Downloads the commits that the deletion discards, which verifies their digests.
Result<void> check_archived_commits(ObjectStore& store, const NodeStatus& status) {
  ArchiveReader reader(store, status.log_id);
  reader.set_view(status.archive);
  for (Lsn lsn = status.first_lsn; lsn <= status.commit_lsn;) {
    RWAL_ASSIGN_OR_RETURN(const std::vector<Batch> batches, reader.read_batches({lsn, 16 * kMiB}));
    if (batches.empty() || batches.back().get_end().lsn < lsn)
      return make_error(ErrorCode::kNotFound, "the archive lacks lsn={}", lsn);
    lsn = batches.back().get_end().lsn + 1;
  }
  return {};
}

Error add_stop_advice(Error error) {
  if (error.code == ErrorCode::kUnavailable)
    error.message += "; to delete a log without a primary, first run `rwal log stop`";
  return error;
}

class DeleteLogCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml wallet-1 --log-id 5f0c2d1e9a7b3c44");
    options.add_option("name", log_name_, "The log").set_value_name("NAME").set_required();
    connection_.declare_cluster_options(options);
    options.add_option("--log-id", log_id_, "Its log_id, from `rwal log list --json`").set_required();
    options.add_flag("--discard-commits", discards_commits_, "Also delete commits that are in no archive");
    declare_assume_stopped(options, assumed_stopped_);
  }

  Result<ExitStatus> run() override {
    RWAL_ASSIGN_OR_RETURN(Cluster cluster, connect_operator_cluster(connection_));
    const Duration timeout = connection_.get_timeout();
    RWAL_ASSIGN_OR_RETURN(const auto locations,
                          extract_response<LogLocations>(
                              AdminCluster(cluster).call_any_node(LocateLogs{{log_name_}}, timeout)));
    if (!locations.logs.empty() && !locations.logs.front().shares_connections)
      return make_error(ErrorCode::kInvalidArgument,
                        "log_name={} is the initial log, which cannot be deleted", log_name_);
    for (const LogLocation& location : locations.logs) {
      const bool is_stopped = location.stopped_nodes.size() == location.replicas.size();
      if (std::ranges::count(location.superseded_log_ids, log_id_) > 0 ||
          (location.log_id == log_id_ && is_stopped))
        return delete_stopped_log(AdminCluster(cluster), locations);
      if (location.log_id == log_id_ && !location.superseded_log_ids.empty() && !discards_commits_) {
        return make_error(ErrorCode::kInvalidArgument,
                          "this would also delete the superseded log_id={:016x}, whose commits cannot be "
                          "compared with an archive; delete that log first, or pass --discard-commits",
                          location.superseded_log_ids.front());
      }
    }
    if (discards_commits_ && std::ranges::count(locations.logs, log_id_, &LogLocation::log_id) == 0 &&
        delete_orphans(AdminCluster(cluster), locations.nodes))
      return ExitStatus::kSuccess;
    RWAL_ASSIGN_OR_RETURN(Client client, cluster.open_log(log_name_, timeout).map_error(add_stop_advice));
    AdminClient log(std::move(client));
    RWAL_ASSIGN_OR_RETURN(const NodeStatus status, check_deletable(log));
    // The seal fails unless the log still ends where it was checked.
    RWAL_RETURN_IF_ERROR(log.call_primary(SealRecord{log_id_, status.commit_lsn}, timeout));
    if (const Result<void> result = request_tombstone(AdminCluster(cluster), log); !result) {
      return report_failure(format_error(result.error().code,
                                         "the log is sealed, but may still exist; repeat this command: {}",
                                         result.error().message));
    }
    fmt::print("deleted log {:?} with log_id={:016x} after lsn={}\n", log_name_, log_id_, status.commit_lsn);
    return ExitStatus::kSuccess;
  }

 private:
  /// Returns true if a node had a replica of `log_id_`, which the catalog lacks. An old disk causes that.
  [[nodiscard]] bool delete_orphans(AdminCluster cluster, const std::vector<NodeAddress>& nodes) const {
    const DeleteLog request{log_name_, log_id_, /*is_orphaned=*/true};
    const Duration timeout = std::min<Duration>(connection_.get_timeout(), std::chrono::seconds(8));
    const std::vector<NodeProbe> probes = run_probes(nodes, [&](const NodeAddress& node) {
      const Result<ResponseBody> response = cluster.call_node(node.address, request, timeout);
      return response ? NodeProbe{node, NodeStatus{}} : NodeProbe{node, make_error(response.error())};
    });
    bool has_deleted = false;
    for (const NodeProbe& probe : probes) {
      if (probe.status) {
        has_deleted = true;
        fmt::print("node {} deletes its orphaned replica of log_id={:016x}\n", probe.target.node, log_id_);
      } else if (probe.status.error().code != ErrorCode::kNotFound) {
        fmt::print(stderr, "warning: node={} keeps any orphaned replica: {}\n", probe.target.node,
                   probe.status.error().message);
      }
    }
    return has_deleted;
  }

  /// Nothing can seal such a log, or show where it ends.
  Result<ExitStatus> delete_stopped_log(AdminCluster cluster, const LogLocations& locations) const {
    if (!discards_commits_) {
      return make_error(ErrorCode::kInvalidArgument,
                        "log_id={:016x} is stopped or superseded, so its commits cannot be compared with an "
                        "archive; pass --discard-commits to delete them for good",
                        log_id_);
    }
    // A node that the catalog no longer lists can still be a member.
    std::vector<NodeProbe> probes =
        ReplicaProber(cluster, log_name_, assumed_stopped_).probe_replicas(log_id_, locations.nodes);
    const LogLocation& log = locations.logs.front();
    std::erase_if(probes, [&](const NodeProbe& probe) {
      return !probe.status && (log.log_id != log_id_ || std::ranges::count(log.replicas, probe.target) == 0);
    });
    RWAL_RETURN_IF_ERROR(check_old_nodes_stopped(log_id_, /*members=*/{}, probes, assumed_stopped_));
    RWAL_RETURN_IF_ERROR(cluster.call_any_node(DeleteLog{log_name_, log_id_}, connection_.get_timeout()));
    fmt::print("deleted log {:?} with log_id={:016x}\n", log_name_, log_id_);
    return ExitStatus::kSuccess;
  }

  /// Waits until the archive has all commits.
  Result<NodeStatus> check_deletable(AdminClient& log) const {
    const TimePoint deadline = TimePoint::clock::now() + connection_.get_timeout();
    for (;; std::this_thread::sleep_for(std::chrono::milliseconds(100))) {
      RWAL_ASSIGN_OR_RETURN(NodeStatus status,
                            log.get_primary_status(connection_.get_timeout()).map_error(add_stop_advice));
      if (status.log_id != log_id_)
        return make_error(ErrorCode::kLogMismatch, "log_name={} does not have log_id={:016x}", log_name_,
                          log_id_);
      if (status.writer_count > 0) {
        return make_error(ErrorCode::kAlreadyExists,
                          "the log has writer_count={}; see `rwal client list --log {}`", status.writer_count,
                          log_name_);
      }
      if (discards_commits_ || status.commit_lsn == Lsn{}) return status;
      Result<void> archived =
          make_error(ErrorCode::kUnavailable, "the log has archived_lsn={}", status.archived_lsn);
      if (status.archived_lsn >= status.commit_lsn) {
        archived = check_archive(status);
      } else if (status.has_archive && TimePoint::clock::now() < deadline) {
        continue;
      }
      if (archived) return status;
      return make_error(archived.error().code,
                        "the commits through lsn={} are not all in an archive, so nothing was changed; pass "
                        "--discard-commits to delete them for good: {}",
                        status.commit_lsn, archived.error().message);
    }
  }

  [[nodiscard]] Result<void> check_archive(const NodeStatus& status) const {
    if (connection_.get_config_path().empty())
      return make_error(ErrorCode::kInvalidArgument, "--config is required to read the archive");
    RWAL_ASSIGN_OR_RETURN(const ClusterConfig config, load_config(connection_.get_config_path()));
    RWAL_ASSIGN_OR_RETURN(const auto store, open_configured_archive(config));
    if (!store) return make_error(ErrorCode::kInvalidArgument, "archive_url is not set");
    return check_archived_commits(*store, status);
  }

  /// Only a node with a replica can see the seal.
  Result<void> request_tombstone(AdminCluster cluster, AdminClient& log) const {
    RWAL_ASSIGN_OR_RETURN(const NodeStatus status, log.get_primary_status(connection_.get_timeout()));
    const auto primary = std::ranges::find(status.nodes, status.node, &NodeAddress::node);
    if (primary == status.nodes.end())
      return make_error(ErrorCode::kUnavailable, "node={} has no address", status.node);
    RWAL_RETURN_IF_ERROR(
        cluster.call_node(primary->address, DeleteLog{log_name_, log_id_}, connection_.get_timeout()));
    return {};
  }

  ConnectionOptions connection_{std::chrono::seconds(30)};
  std::string log_name_;
  LogId log_id_;
  std::vector<std::string> assumed_stopped_;
  bool discards_commits_ = false;
};

const CommandRegistration kLogDeleteCommand("log delete",
                                            "Seal a log and delete its replicas; keeps its archive",
                                            make_command<DeleteLogCommand>);

}  // namespace
}  // namespace rwal
