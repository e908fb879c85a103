#include "node/message_inbox.h"

#include <gtest/gtest.h>

namespace rwal {
namespace {

class MessageInboxTest : public testing::Test, public Network, public ConnectionOwner {
 protected:
  MessageInboxTest() {
    connections_.assign_owner(1, *this);
    connections_.assign_owner(2, *this);
  }

  ConnectionId connect(const std::string& /*address*/) override { return 0; }
  void send_with_priority(ConnectionId /*connection*/, const Message& /*message*/,
                          SendPriority /*priority*/) override {}
  void close(ConnectionId /*connection*/) override {}
  void handle_disconnect(ConnectionId /*connection*/) override {}
  void handle_message(ConnectionId connection, Message /*message*/) override {
    delivered_.push_back(connection);
    if (connection == closing_connection_) connections_.close_connection(connection);
  }

  ConnectionTable connections_{*this};
  MessageInbox inbox_{connections_, [this](ConnectionId connection, Message&& /*message*/) {
                        hellos_.push_back(connection);
                      }};
  std::vector<ConnectionId> delivered_;
  std::vector<ConnectionId> hellos_;
  ConnectionId closing_connection_ = 0;
};

TEST_F(MessageInboxTest, DeliversControlMessageAtOnceAfterCollectedOnes) {
  inbox_.add_message(1, StreamBatches{}, /*may_wait=*/true);
  EXPECT_TRUE(delivered_.empty());
  inbox_.add_message(2, Fence{}, /*may_wait=*/true);
  EXPECT_EQ(delivered_, (std::vector<ConnectionId>{1, 2}));
}

TEST_F(MessageInboxTest, DropsMessagesOfConnectionThatEarlierMessageClosed) {
  closing_connection_ = 1;
  for (const ConnectionId connection : {1, 1, 2, 3})
    inbox_.add_message(connection, StreamAck{}, /*may_wait=*/true);
  inbox_.add_message(1, Fence{}, /*may_wait=*/true);
  EXPECT_EQ(hellos_, std::vector<ConnectionId>{3});
  EXPECT_EQ(delivered_, (std::vector<ConnectionId>{1, 2}));
}

}  // namespace
}  // namespace rwal
