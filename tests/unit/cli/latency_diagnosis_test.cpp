#include "cli/latency_diagnosis.h"

#include <gtest/gtest.h>

namespace rwal {
namespace {

using namespace std::chrono_literals;

/// Three healthy nodes. The log with index `i` has its primary on node `i % 3`, and its standby on the next.
class LatencyDiagnosisTest : public testing::Test {
 protected:
  LatencyDiagnosisTest() {
    for (size_t index = 0; index < 3; ++index) {
      NodeSummary summary{.measurements = {.flush_latency = 600us, .scheduling_delay = 200us}};
      for (const size_t offset : {1, 2})
        summary.measurements.links[get_name(index + offset)] = {100us, 200us};
      survey_.nodes.push_back({.identity = {get_name(index)}, .summary = summary});
    }
    for (size_t index = 0; index < 9; ++index) {
      survey_.logs.push_back({.location = {fmt::format("log-{}", index)},
                              .replicas = {{get_name(index), {.role = Role::kPrimary}},
                                           {get_name(index + 1), {.role = Role::kStandby}},
                                           {get_name(index + 2), {.role = Role::kSpare}}},
                              .summary = {.bytes_per_second = 1e6, .p99_latency = 2ms},
                              .primary = get_name(index)});
    }
  }

  static std::string get_name(size_t index) { return fmt::format("n{}", index % 3); }
  NodeMeasurements& get_node(size_t index) { return survey_.nodes.at(index).summary->measurements; }

  /// Slows the logs that have n1 as a member, and returns all causes.
  std::string diagnose_slow_member(Duration p99_latency) {
    for (SurveyedLog& log : survey_.logs) {
      if (log.replicas.at("n1").role != Role::kSpare) log.summary.p99_latency = p99_latency;
    }
    std::string text;
    for (const LatencyCause& cause : diagnose_latency(survey_))
      text += fmt::format("{} {} {};", cause.cause, cause.node, cause.log_names.size());
    return text;
  }

  ClusterSurvey survey_;
};

TEST_F(LatencyDiagnosisTest, ReportsNothingForFastLogs) { EXPECT_EQ(diagnose_slow_member(4ms), ""); }

TEST_F(LatencyDiagnosisTest, NamesSlowDiskAlsoBesideHotLog) {
  get_node(1).flush_latency = 40ms;
  survey_.logs[0].summary.bytes_per_second = 200e6;
  EXPECT_EQ(diagnose_slow_member(128ms), "disk n1 6;");
}

TEST_F(LatencyDiagnosisTest, NamesNodeWhoseLinksAreSlow) {
  for (const size_t peer : {0, 2})
    get_node(1).links[get_name(peer)] = get_node(peer).links["n1"] = {20ms, 21ms};
  EXPECT_EQ(diagnose_slow_member(25ms), "link n1 6;");
}

TEST_F(LatencyDiagnosisTest, NamesProcessThatWaitsForCpu) {
  get_node(1).scheduling_delay = 30ms;
  EXPECT_EQ(diagnose_slow_member(40ms), "cpu n1 6;");
}

TEST_F(LatencyDiagnosisTest, DoesNotTakeQueueOfBusyThreadForSlowLink) {
  get_node(1).is_overloaded = true;
  get_node(0).links["n1"].stream_delay = 30ms;
  EXPECT_EQ(diagnose_slow_member(40ms), "cpu n1 6;");
  survey_.logs[0].summary.bytes_per_second = 200e6;
  EXPECT_EQ(diagnose_slow_member(40ms), "log_traffic n1 6;");
}

TEST_F(LatencyDiagnosisTest, NamesOverloadedPrimary) {
  survey_.logs[1].summary.p99_latency = 500ms;
  survey_.logs[1].summary.intake_bytes = kMiB;
  ASSERT_EQ(diagnose_latency(survey_).size(), 1);
  EXPECT_EQ(diagnose_latency(survey_)[0].cause, "overload");
  EXPECT_EQ(diagnose_latency(survey_)[0].node, "n1");
}

TEST_F(LatencyDiagnosisTest, BlamesNoNodeWithoutEvidence) {
  EXPECT_EQ(diagnose_slow_member(100ms), "unknown  6;");
}

}  // namespace
}  // namespace rwal
