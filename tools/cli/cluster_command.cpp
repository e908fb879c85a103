#include "cli/cluster_overview.h"
#include "cli/command.h"

namespace rwal {
namespace {

class ClusterStatusCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml");
    connection_.declare_cluster_options(options);
    options.add_flag("--json", prints_json_, "Print one JSON object");
  }

  Result<ExitStatus> run() override {
    RWAL_ASSIGN_OR_RETURN(Cluster cluster, connect_operator_cluster(connection_));
    AdminCluster admin(std::move(cluster));
    RWAL_ASSIGN_OR_RETURN(const ClusterSurvey survey,
                          survey_cluster(admin, {.requires_all_logs = true}, connection_.get_timeout()));
    for (const SurveyedNode& node : survey.nodes) {
      if (!node.summary && node.summary.error().code == ErrorCode::kPermissionDenied &&
          std::ranges::none_of(survey.nodes,
                               [](const SurveyedNode& other) { return other.summary.has_value(); }))
        return make_error(node.summary.error());
    }
    const ClusterOverview overview = create_overview(survey);
    RWAL_RETURN_IF_ERROR(
        write_output(prints_json_ ? format_overview_json(overview) : format_overview_text(overview)));
    return ExitStatus::kSuccess;
  }

 private:
  ConnectionOptions connection_{std::chrono::milliseconds(500)};
  bool prints_json_ = false;
};

const CommandRegistration kClusterCommand("cluster", "Inspect the whole cluster");
const CommandRegistration kClusterStatusCommand("cluster status",
                                                "Show the nodes, and the problems of all logs",
                                                make_command<ClusterStatusCommand>);

}  // namespace
}  // namespace rwal
