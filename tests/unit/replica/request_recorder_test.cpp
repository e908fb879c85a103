#include <gtest/gtest.h>

#include "replica/replica_components.h"
#include "unit/replica/null_environment.h"

namespace rwal {
namespace {

class RequestRecorderTest : public testing::Test, public NullEnvironment {
 protected:
  RequestRecorderTest() {
    node_.replicator.lead_epoch(Epoch{1}, {"n2"}, "test");
    set_free_bytes(1, 100 * kMiB);
    node_.replicator.activate_epoch();
  }

  void set_free_bytes(uint64_t command_count, uint64_t free_bytes) {
    // With such small segments, the sequencer starts a batch for each appended record.
    node_.log.handle_storage_progress(
        command_count, {.durable_end = node_.log.get_end(), .segment_bytes = kKiB, .free_bytes = free_bytes});
  }

  Sequencer& get_sequencer() { return node_.primary.find_services()->sequencer; }
  const RequestTable& get_table() { return get_sequencer().get_tail_state().requests; }

  /// Returns the error name, or the number of the execution that produced the response.
  std::string apply_request(Request request, bool is_valid = true) {
    request.body = ConsumerRemovalRecord{"audit"};
    const Result<ResponseBody> response =
        RequestRecorder(node_.log, get_sequencer()).apply_once(request, {}, [&]() -> Result<ResponseBody> {
          if (!is_valid) return make_error(ErrorCode::kNotFound, "no consumer");
          RWAL_RETURN_IF_ERROR(
              get_sequencer().append_record(ConsumerRemovalRecord{"audit"}, SpaceClass::kRelease));
          return Lsn{++execution_count_};
        });
    return response ? fmt::to_string(std::get<Lsn>(*response))
                    : std::string(get_error_name(response.error().code));
  }

  ReplicaComponents node_{{.node = "n1", .log_budget = 256 * kMiB}, {*this, *this, *this, *this}};
  uint64_t execution_count_ = 0;
};

TEST_F(RequestRecorderTest, AnswersCopyWithRecordedResponse) {
  EXPECT_EQ(apply_request({.token = 7}), "1");
  EXPECT_EQ(apply_request({.token = 8}), "2");
  EXPECT_EQ(apply_request({.token = 7, .unanswered_count = 1}), "1");
  EXPECT_EQ(get_table().changes.size(), 2);
}

TEST_F(RequestRecorderTest, StoresResultInTheBatchOfTheChangeAndInSnapshots) {
  const BatchIndex previous_index = node_.log.get_end().batch_index;
  apply_request({.token = 7});
  get_sequencer().seal_batch();
  EXPECT_EQ(node_.log.get_end().batch_index, previous_index + 1);
  const LogState state = decode_log_state(create_snapshot(node_.log.compute_tail_state()).state).value();
  ASSERT_NE(state.requests.find_result(7), nullptr);
  EXPECT_EQ(state.requests.find_result(7)->response, encode_response_body(Lsn{1}));
  EXPECT_EQ(state.requests.changes.at(0).description, "consumer remove consumer=\"audit\"");
}

TEST_F(RequestRecorderTest, DoesNotApplyDelayedCopyAfterRefusalOfLaterCopy) {
  EXPECT_EQ(apply_request({.token = 7, .unanswered_count = 1}, /*is_valid=*/false), "not_found");
  EXPECT_EQ(apply_request({.token = 7}), "outcome_unknown");
  // The client sends a third copy only if it has not received the refusal.
  EXPECT_EQ(apply_request({.token = 7, .unanswered_count = 2}), "1");
}

TEST_F(RequestRecorderTest, ReportsUnknownOutcomeIfRefusalCannotBeRecorded) {
  set_free_bytes(0, 0);
  EXPECT_EQ(apply_request({.token = 7}), "log_full");
  EXPECT_EQ(apply_request({.token = 8, .unanswered_count = 1}), "outcome_unknown");
}

TEST_F(RequestRecorderTest, DoesNotApplyCopyWhoseResultMayHaveExpired) {
  EXPECT_EQ(apply_request({.token = 1}), "1");
  for (uint64_t count = 0; count < kMaxRequestResultCount; ++count)
    get_sequencer().attach_record(RequestRecord{{count + 100}, AdminChange{}});
  EXPECT_EQ(get_table().changes.size(), kMaxAdminChangeCount);
  EXPECT_EQ(apply_request({.token = 1, .unanswered_count = 1}), "expired");
  EXPECT_EQ(apply_request({.token = 2, .min_result_index = get_table().get_min_result_index()}), "2");
}

}  // namespace
}  // namespace rwal
