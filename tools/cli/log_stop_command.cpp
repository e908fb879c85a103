#include <thread>

#include "cli/cluster_survey.h"
#include "recovery/operations/replica_prober.h"

namespace rwal {
namespace {

Result<LogLocation> request_run_state(AdminCluster& admin, const SetLogStopped& request, Duration timeout) {
  RWAL_ASSIGN_OR_RETURN(const auto locations,
                        extract_response<LogLocations>(admin.call_any_node(request, timeout)));
  if (!locations.logs.empty()) return locations.logs.front();
  return make_error(ErrorCode::kNotFound, "the cluster has no log={:?}", request.log_name);
}

class StopLogCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml wallet-1");
    options.add_option("name", request_.log_name, "The log").set_value_name("NAME").set_required();
    connection_.declare_cluster_options(options);
    Option& option = options.add_option("--node", request_.node, "Stop only the replica on this node")
                         .set_value_name("NODE");
    // An empty shell variable must not stop the whole log.
    option.assign = [this](const std::string& text) { return validate_identifier(request_.node = text); };
    declare_assume_stopped(options, assumed_stopped_);
  }

  Result<ExitStatus> run() override {
    RWAL_ASSIGN_OR_RETURN(Cluster cluster, connect_operator_cluster(connection_));
    AdminCluster admin(std::move(cluster));
    RWAL_ASSIGN_OR_RETURN(LogLocation log, request_run_state(admin, request_, connection_.get_timeout()));
    std::erase_if(log.replicas, [&](const NodeAddress& replica) {
      return !request_.node.empty() && replica.node != request_.node;
    });
    RWAL_RETURN_IF_ERROR(wait_until_stopped(admin, log));
    fmt::print("stopped log {:?} with log_id={:016x}{}\n", log.log_name, log.log_id,
               request_.node.empty() ? "" : " on " + request_.node);
    return ExitStatus::kSuccess;
  }

 private:
  Result<void> wait_until_stopped(const AdminCluster& admin, const LogLocation& log) const {
    ReplicaProber prober(admin, log.log_name, assumed_stopped_);
    const TimePoint deadline = TimePoint::clock::now() + connection_.get_timeout();
    for (;; std::this_thread::sleep_for(std::chrono::milliseconds(50))) {
      const std::vector<NodeProbe> probes = prober.probe_replicas(log.log_id, log.replicas);
      const auto running = std::ranges::find_if(probes, [](const NodeProbe& probe) {
        return probe.status && probe.status->role != Role::kStopped;
      });
      const auto silent = std::ranges::find_if(probes, [this](const NodeProbe& probe) {
        return !probe.status && !probe.refuses_connections &&
               std::ranges::count(assumed_stopped_, probe.target.node) == 0;
      });
      if ((running != probes.end() || silent != probes.end()) && TimePoint::clock::now() < deadline) continue;
      if (running != probes.end()) {
        return make_error(ErrorCode::kUnavailable,
                          "the catalog has the stop, but node={} has not stored it; check its disk and its "
                          "connection to etcd",
                          running->target.node);
      }
      for (const NodeProbe& probe : probes) {
        if (probe.status) continue;
        fmt::print(stderr, "warning: node={} stops its replica only when it reads the catalog: {}\n",
                   probe.target.node, probe.status.error().message);
      }
      if (silent == probes.end()) return {};
      return make_error(ErrorCode::kUnavailable,
                        "the catalog has the stop, but node={0} may still run its replica; stop that node or "
                        "power off its machine; if it then gives no answer, pass --assume-stopped {0}",
                        silent->target.node);
    }
  }

  ConnectionOptions connection_{std::chrono::seconds(10)};
  SetLogStopped request_{.is_stopped = true};
  std::vector<std::string> assumed_stopped_;
};

class StartLogCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml wallet-1");
    options.add_option("name", request_.log_name, "The log").set_value_name("NAME").set_required();
    connection_.declare_cluster_options(options);
  }

  Result<ExitStatus> run() override {
    RWAL_ASSIGN_OR_RETURN(Cluster cluster, connect_operator_cluster(connection_));
    AdminCluster admin(cluster);
    const Duration timeout = connection_.get_timeout();
    RWAL_ASSIGN_OR_RETURN(const LogLocation log, request_run_state(admin, request_, timeout));
    Result<Client> client = cluster.open_log(log.log_name, timeout);
    const Result<NodeStatus> status =
        client ? AdminClient(std::move(*client)).get_primary_status(timeout) : make_error(client.error());
    if (!status) {
      return make_error(status.error().code,
                        "the replicas start, but have no primary yet; see `rwal status --log {}`: {}",
                        log.log_name, status.error().message);
    }
    fmt::print("started log {:?} with log_id={:016x}\n", log.log_name, log.log_id);
    return ExitStatus::kSuccess;
  }

 private:
  ConnectionOptions connection_{std::chrono::seconds(30)};
  SetLogStopped request_;
};

const CommandRegistration kLogStopCommand("log stop", "Stop the replicas of one log, and keep their data",
                                          make_command<StopLogCommand>);
const CommandRegistration kLogStartCommand("log start", "Start all replicas of a stopped log",
                                           make_command<StartLogCommand>);

}  // namespace
}  // namespace rwal
