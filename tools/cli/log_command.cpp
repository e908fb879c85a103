#include "cli/cluster_survey.h"
#include "cli/command.h"
#include "cli/json_line.h"
#include "cli/text_output.h"
#include "config/units.h"

namespace rwal {
namespace {

class CreateLogsCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml wallet-1 wallet-2 --budget 1GB");
    options.add_option("names", log_names_, "The new logs").set_value_name("NAME").set_required();
    connection_.declare_cluster_options(options);
    options.add_size_option("--budget", log_budget_, "Limit on the size of each log (default: log_budget)");
    options.add_option("--primary-rack", primary_rack_, "The rack that should have the primary")
        .set_value_name("RACK");
  }

  Result<ExitStatus> run() override {
    for (const std::string& log_name : log_names_) RWAL_RETURN_IF_ERROR(validate_identifier(log_name));
    if (log_budget_ == 0U) return make_error({ErrorCode::kInvalidArgument, "--budget must be above 0"});
    RWAL_ASSIGN_OR_RETURN(Cluster cluster, connect_operator_cluster(connection_));
    RWAL_ASSIGN_OR_RETURN(
        std::vector<Client> logs,
        cluster.create_logs(log_names_, {log_budget_.value_or(0), primary_rack_}, connection_.get_timeout()));
    for (size_t index = 0; index < logs.size(); ++index) {
      RWAL_ASSIGN_OR_RETURN(const LogId log_id, logs[index].get_log_id(connection_.get_timeout()));
      fmt::print("log {:?} with log_id={:016x} is writable\n", log_names_[index], log_id);
    }
    return ExitStatus::kSuccess;
  }

 private:
  ConnectionOptions connection_{kDefaultCreateTimeout};
  std::vector<std::string> log_names_;
  std::optional<uint64_t> log_budget_;
  std::string primary_rack_;
};

class SetLogCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml wallet-1 --budget 8GB");
    options.add_option("name", request_.log_name, "The log").set_value_name("NAME").set_required();
    connection_.declare_cluster_options(options);
    options.add_size_option("--budget", request_.log_budget, "Limit on the size of the log");
    options.add_option("--primary-rack", primary_rack_, "The rack that should have the primary")
        .set_value_name("RACK");
    options.add_flag("--no-primary-rack", clears_primary_rack_, "Remove that preference");
  }

  Result<ExitStatus> run() override {
    if (clears_primary_rack_ && !primary_rack_.empty())
      return make_error({ErrorCode::kInvalidArgument, "--primary-rack excludes --no-primary-rack"});
    if (clears_primary_rack_ || !primary_rack_.empty()) request_.primary_rack = primary_rack_;
    if (!request_.log_budget && !request_.primary_rack)
      return make_error(
          {ErrorCode::kInvalidArgument, "--budget, --primary-rack or --no-primary-rack is required"});
    return request_catalog_change(connection_, request_, fmt::format("changed log {:?}", request_.log_name));
  }

 private:
  ConnectionOptions connection_{std::chrono::seconds(10)};
  SetLogSettings request_;
  std::string primary_rack_;
  bool clears_primary_rack_ = false;
};

std::vector<std::string> list_replica_nodes(const SurveyedLog& log) {
  std::vector<std::string> nodes;
  nodes.reserve(log.location.replicas.size());
  for (const NodeAddress& replica : log.location.replicas) nodes.push_back(replica.node);
  return nodes;
}

std::vector<std::string> list_standby_nodes(const SurveyedLog& log) {
  return log.summary.active.value_or(ActiveEpoch{}).list_standby_names();
}

std::vector<std::string> list_superseded_ids(const SurveyedLog& log) {
  std::vector<std::string> log_ids;
  std::ranges::transform(log.location.superseded_log_ids, std::back_inserter(log_ids), format_log_id);
  return log_ids;
}

std::string format_logs_json(const std::vector<SurveyedLog>& logs) {
  auto rows = nlohmann::ordered_json::array();
  for (const SurveyedLog& log : logs) {
    const ReplicaSummary& summary = log.summary;
    rows.push_back({{"log", log.location.log_name},
                    {"log_id", fmt::format("{:016x}", log.location.log_id)},
                    {"epoch", summary.active.value_or(ActiveEpoch{}).epoch.value},
                    {"primary", encode_optional_text(log.primary)},
                    {"standbys", list_standby_nodes(log)},
                    {"replicas", list_replica_nodes(log)},
                    {"stopped_nodes", log.location.stopped_nodes},
                    {"superseded_log_ids", list_superseded_ids(log)},
                    {"commit_lsn", summary.commit_lsn.value},
                    {"writable", summary.is_writable},
                    {"can_fail_over", summary.can_fail_over},
                    {"primary_rack", encode_optional_text(log.location.primary_rack)},
                    {"log_budget", log.location.log_budget},
                    {"used_bytes", summary.used_bytes},
                    {"held_bytes", summary.held_bytes},
                    {"commits_per_second", summary.commits_per_second},
                    {"bytes_per_second", summary.bytes_per_second},
                    {"p99_ms", encode_optional_milliseconds(summary.p99_latency)}});
  }
  return format_line({{"logs", rows}});
}

std::string format_logs_table(const std::vector<SurveyedLog>& logs) {
  const auto join_nodes = [](const std::vector<std::string>& nodes) {
    return nodes.empty() ? "-" : fmt::format("{}", fmt::join(nodes, ","));
  };
  std::vector<std::vector<std::string>> rows{{"LOG", "PRIMARY", "STANDBY", "REPLICAS", "WRITABLE",
                                              "CAN_FAIL_OVER", "COMMIT_LSN", "USED", "COMMITS/S", "P99"}};
  for (const SurveyedLog& log : logs) {
    const ReplicaSummary& summary = log.summary;
    const bool is_stopped = log.location.stopped_nodes.size() == log.location.replicas.size();
    const std::string absence = is_stopped ? "(stopped)" : "-";
    rows.push_back({log.location.log_name, log.primary.empty() ? absence : log.primary,
                    join_nodes(list_standby_nodes(log)), join_nodes(list_replica_nodes(log)),
                    summary.is_writable ? "yes" : "no", summary.can_fail_over ? "yes" : "no",
                    fmt::to_string(summary.commit_lsn), format_rounded_size(summary.used_bytes),
                    fmt::format("{:.0f}", summary.commits_per_second),
                    format_optional_milliseconds(summary.p99_latency)});
  }
  return format_table(rows);
}

class ListLogsCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml");
    connection_.declare_cluster_options(options);
    options.add_flag("--json", prints_json_, "Print one JSON object");
  }

  Result<ExitStatus> run() override {
    RWAL_ASSIGN_OR_RETURN(Cluster cluster, connect_operator_cluster(connection_));
    AdminCluster admin(std::move(cluster));
    RWAL_ASSIGN_OR_RETURN(const ClusterSurvey survey, survey_cluster(admin, {}, connection_.get_timeout()));
    for (const SurveyedNode& node : survey.nodes) {
      if (!node.summary)
        fmt::print(stderr, "warning: {} is unreachable: {}\n", node.identity.node,
                   node.summary.error().message);
    }
    RWAL_RETURN_IF_ERROR(
        write_output(prints_json_ ? format_logs_json(survey.logs) : format_logs_table(survey.logs)));
    return ExitStatus::kSuccess;
  }

 private:
  ConnectionOptions connection_{std::chrono::milliseconds(500)};
  bool prints_json_ = false;
};

const CommandRegistration kLogCommand("log", "Manage the logs of a cluster");
const CommandRegistration kLogCreateCommand("log create", "Create logs, and wait until they are writable",
                                            make_command<CreateLogsCommand>);
const CommandRegistration kLogSetCommand("log set", "Change the settings of a running log",
                                         make_command<SetLogCommand>);
const CommandRegistration kLogListCommand("log list", "Show each log that the certificate covers",
                                          make_command<ListLogsCommand>);

}  // namespace
}  // namespace rwal
