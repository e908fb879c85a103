#include "client/core/request_session.h"

#include "session_fixture.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class RequestSessionTest : public SessionFixture {
 public:
  void send_request(RequestSession& session, RequestBody body) {
    session.send_request(std::move(body), now + 3s, [this](const Result<ResponseBody>& result) {
      results.push_back(result ? "ok" : get_error_name(result.error().code));
    });
    finish_events();
  }

  RequestSession primary_session{core};
  std::vector<std::string_view> results;
};

TEST_F(RequestSessionTest, RepeatsRequestOnNewPrimary) {
  send_request(primary_session, GetCommitLsn{});
  deliver_message(Response{take_message<Request>().request_id, Error{ErrorCode::kNotPrimary}});
  promote_node("n2");
  EXPECT_EQ(get_session_address(), "n2");
  deliver_message(Response{take_message<Request>().request_id, Lsn{3}});
  EXPECT_THAT(results, ElementsAre("ok"));
}

TEST_F(RequestSessionTest, ReportsUnknownOutcomeOnlyForUnansweredChange) {
  send_request(primary_session, GetCommitLsn{});
  send_request(primary_session, AdvanceCheckpoint{});
  advance_time(3s);
  EXPECT_THAT(results, ElementsAre("unavailable", "outcome_unknown"));
}

TEST_F(RequestSessionTest, CopyKeepsTokenAndResultIndexOfFirstCopy) {
  send_request(primary_session, ConsumerRemovalRecord{});
  const auto first = take_message<Request>();
  topologies.at("n2").min_result_index = 512;
  promote_node("n2");
  const auto second = take_message<Request>();
  EXPECT_EQ(std::tuple(second.token, second.min_result_index, second.unanswered_count),
            std::tuple(first.token, 0, 1));
  deliver_message(Response{second.request_id, Error{ErrorCode::kExpired}});
  EXPECT_THAT(results, ElementsAre("outcome_unknown"));
}

TEST_F(RequestSessionTest, RepeatsOnlyCopyWithCurrentResultIndex) {
  send_request(primary_session, ConsumerRemovalRecord{});
  topologies.at("n1").min_result_index = 512;
  publish_topology("n1");
  deliver_message(Response{take_message<Request>().request_id, Error{ErrorCode::kExpired}});
  EXPECT_EQ(take_message<Request>().min_result_index, 512);
  EXPECT_TRUE(results.empty());
}

TEST_F(RequestSessionTest, RejectionIsNoRefusalOfConcurrentChange) {
  const ConnectionRejected rejection{{ErrorCode::kPermissionDenied}};
  send_request(primary_session, ConsumerRemovalRecord{});
  deliver_message(rejection);
  send_request(primary_session, AdvanceCheckpoint{});
  send_request(primary_session, ConsumerRemovalRecord{});
  deliver_message(rejection);
  EXPECT_THAT(results, ElementsAre("permission_denied", "outcome_unknown", "outcome_unknown"));
}

TEST_F(RequestSessionTest, RejectionIsNoRefusalAfterExpiredChange) {
  send_request(primary_session, ConsumerRemovalRecord{});
  primary_session.send_request(ConsumerRemovalRecord{}, now + 100ms, [](const auto&) {});
  finish_events();
  advance_time(200ms);
  deliver_message(ConnectionRejected{{ErrorCode::kPermissionDenied}});
  EXPECT_THAT(results, ElementsAre("outcome_unknown"));
}

TEST_F(RequestSessionTest, HoldsUnknownOutcomeWhileEarlierCopyCanBeApplied) {
  send_request(primary_session, ConsumerRemovalRecord{});
  break_connection();
  deliver_message(Response{take_message<Request>().request_id, Error{ErrorCode::kOverloaded}});
  EXPECT_TRUE(results.empty());
  advance_time(3s);
  EXPECT_THAT(results, ElementsAre("outcome_unknown"));
}

TEST_F(RequestSessionTest, RepeatsQueriesOneAtATimeAfterDenial) {
  const ConnectionRejected rejection{{ErrorCode::kPermissionDenied}};
  send_request(primary_session, ListClients{});
  send_request(primary_session, GetCommitLsn{});
  for (int count = 0; count < 2; ++count) {
    messages.clear();
    deliver_message(rejection);
    advance_time(100ms);
    ASSERT_EQ(messages.size(), 1U);
  }
  deliver_message(Response{take_message<Request>().request_id, Lsn{3}});
  EXPECT_THAT(results, ElementsAre("permission_denied", "ok"));
}

TEST_F(RequestSessionTest, MakesOneAttemptAtFixedAddress) {
  RequestSession session(core, "n3");
  send_request(session, GetStatus{});
  EXPECT_EQ(get_session_address(), "n3");
  break_connection();
  EXPECT_THAT(results, ElementsAre("unavailable"));
}

}  // namespace
}  // namespace rwal
