#include <gtest/gtest.h>

#include "simulation/catalog_logs.h"
#include "simulation/test/healthy_cluster.h"

namespace rwal::simulation {
namespace {

/// Requests one seal, and repeats it until the primary has answered.
class SealClient final : public ClientProcess {
 public:
  SealClient(World& world, const std::string& host_name, SimulatedLog& log, SealRecord seal)
      : ClientProcess(world, host_name, &log), seal_(seal) {}

  std::optional<Result<void>> result;

 private:
  Duration run_step() override {
    if (result) return 1s;
    send_request(seal_, [this](const Result<ResponseBody>& response) {
      if (response) {
        result = Result<void>();
      } else if (response.error().code == ErrorCode::kAlreadyExists ||
                 response.error().code == ErrorCode::kLogMismatch) {
        result = make_error(response.error());
      }
    });
    return 4s;
  }

  const SealRecord seal_;
};

TEST(LogSealTest, RequiresTheCheckedEndAndNoWriter) {
  Scenario scenario = HealthyCluster::create_scenario(/*node_count=*/3, /*log_budget=*/8 * kMiB);
  scenario.volume_options = {.node_budget = 32 * kMiB, .extent_bytes = 32 * kKiB, .journal_bytes = kMiB};
  World world(1, HealthyCluster::create_trace_sink(), scenario);
  prepare_world(world);
  Cluster cluster(world);
  SimulatedLog& unused_log = create_catalog_log(world, {"n1", "n2", "n3"}, 2 * kMiB);
  SimulatedLog& used_log = create_catalog_log(world, {"n1", "n2", "n3"}, 2 * kMiB);
  SteadyWriter writer(world, /*interval=*/100ms, /*record_bytes=*/100, &used_log);
  world.scheduler.run_for(2s);
  writer.set_enabled(false);
  world.scheduler.run_for(1s);

  std::deque<SealClient> clients;
  const auto request_seal = [&](SimulatedLog& log, LogId log_id, Lsn last_lsn) {
    const SealClient& client =
        clients.emplace_back(world, fmt::format("seal{}", clients.size()), log, SealRecord{log_id, last_lsn});
    cluster.wait_until("the seal gets no answer", [&] { return client.result.has_value(); });
    return client.result.value_or(Result<void>()).has_value();
  };
  EXPECT_FALSE(request_seal(used_log, used_log.entry.log_id, used_log.history.get_commit_lsn()));
  EXPECT_FALSE(request_seal(unused_log, unused_log.entry.log_id, Lsn{1}));
  EXPECT_FALSE(request_seal(unused_log, used_log.entry.log_id, Lsn{0}));
  EXPECT_TRUE(request_seal(unused_log, unused_log.entry.log_id, Lsn{0}));
}

}  // namespace
}  // namespace rwal::simulation
