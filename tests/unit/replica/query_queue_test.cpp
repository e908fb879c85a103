#include "replica/routing/query_queue.h"

#include <gtest/gtest.h>

#include "replica/replica.h"
#include "unit/replica/null_environment.h"

namespace rwal {
namespace {

class QueryQueueTest : public testing::Test, public NullEnvironment {
 protected:
  void send_with_priority(ConnectionId connection, const Message& message,
                          SendPriority /*priority*/) override {
    const auto* response = std::get_if<Response>(&message);
    if (response != nullptr)
      ++(std::holds_alternative<Error>(response->body) ? refusal_counts_ : answer_counts_)[connection];
  }

  void request_statuses(ConnectionId connection, size_t count) {
    node_.handle_message(connection, ClientHello{});
    for (size_t index = 0; index < count; ++index)
      node_.handle_message(connection, Request{.body = GetStatus{}});
  }

  const TimePoint now_{std::chrono::hours(1)};
  std::map<ConnectionId, size_t> answer_counts_;
  std::map<ConnectionId, size_t> refusal_counts_;
  Replica node_{{.node = "n1"}, {*this, *this, *this, *this}};
};

TEST_F(QueryQueueTest, PipelinedStatusRequestsAreAnsweredOverManyGroupsAndDelayNoOtherClient) {
  node_.start(now_, {}, std::nullopt);
  request_statuses(1, QueryQueue::kMaxQueuedCount + 1);
  request_statuses(2, 1);
  node_.finish_events();
  ASSERT_EQ(answer_counts_[1], QueryQueue::kMaxGroupQueryCount - 1);
  EXPECT_EQ(answer_counts_[2], 1);
  EXPECT_EQ(refusal_counts_[1], 1);

  while (node_.get_next_deadline() <= now_) node_.finish_events();
  EXPECT_EQ(answer_counts_[1], QueryQueue::kMaxQueuedCount);
}

}  // namespace
}  // namespace rwal
