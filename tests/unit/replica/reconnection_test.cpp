#include <gtest/gtest.h>

#include "replica/replica.h"
#include "unit/replica/null_environment.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;

/// A running node whose only peer, n2, sends no heartbeat unless a test does.
class ReconnectionTest : public testing::Test, public NullEnvironment {
 protected:
  ConnectionId connect(const std::string& /*address*/) override {
    connect_times_[++last_connection_] = now_;
    return last_connection_;
  }
  void send_with_priority(ConnectionId /*connection*/, const Message& message,
                          SendPriority /*priority*/) override {
    if (const auto* heartbeat = std::get_if<Heartbeat>(&message)) sent_heartbeat_ = *heartbeat;
    if (std::holds_alternative<ConnectionRejected>(message)) ++rejection_count_;
  }
  Duration get_idle_time(ConnectionId connection) override {
    const auto entry = connect_times_.find(connection);
    return entry == connect_times_.end() ? Duration::max() : fixed_idle_time_.value_or(now_ - entry->second);
  }
  bool is_host_responsive(ConnectionId /*connection*/, Duration /*duration*/) override {
    return is_host_responsive_;
  }
  void set_preferred_sources(const std::vector<std::string>& addresses) override {
    preferred_addresses_ = addresses;
  }

  void SetUp() override {
    node_.start(now_, {}, std::nullopt);
    node_.begin_events(now_);
    node_.handle_metadata_result(1, MetadataReply{});
  }

  /// Returns how often the node opened its three connections to n2.
  uint64_t count_attempts(Duration duration, bool refuses_connections = false) {
    const ConnectionId initial_connection = last_connection_;
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      node_.begin_events(now_ += 50ms);
      node_.handle_tick();
      if (refuses_connections) {
        for (const auto& [connection, time] : std::exchange(connect_times_, {}))
          node_.handle_disconnect(connection);
      }
      node_.finish_events();
    }
    return (last_connection_ - initial_connection) / 3;
  }

  void open_writer(ConnectionId connection, const std::string& address, const std::string& name) {
    node_.handle_message(connection, ClientHello{.sender = {address, Identity{.role = AccessRole::kWrite}}});
    node_.handle_message(connection, OpenWriter{.name = name});
  }

  TimePoint now_{1h};
  ConnectionId last_connection_ = 1000;
  std::map<ConnectionId, TimePoint> connect_times_;
  std::optional<Duration> fixed_idle_time_;
  bool is_host_responsive_ = false;
  Heartbeat sent_heartbeat_;
  int rejection_count_ = 0;
  std::vector<std::string> preferred_addresses_;
  Replica node_{{.node = "n1", .nodes = {{"n1", "n1"}, {"n2", "n2"}}}, {*this, *this, *this, *this}};
};

TEST_F(ReconnectionTest, RejectsMessagesThatBelongToTheOtherDirectionOfAConnection) {
  node_.handle_message(1, StreamAck{});
  node_.handle_message(last_connection_, ClientHello{});
  node_.handle_message(last_connection_ - 1,
                       PeerHello{.sender = {"n2", 1}, .address = "n2", .receiver = "n1"});
  EXPECT_EQ(rejection_count_, 3);
}

TEST_F(ReconnectionTest, KeepsConnectionsWhoseHandshakeProgresses) {
  fixed_idle_time_ = Duration{};
  count_attempts(100ms);
  EXPECT_EQ(count_attempts(10s), 0);
}

TEST_F(ReconnectionTest, ReplacesUnansweredConnectionsAfterTwoFailureTimeouts) {
  fixed_idle_time_ = Duration::max();
  count_attempts(100ms);
  EXPECT_EQ(count_attempts(10s), 20);
}

TEST_F(ReconnectionTest, RarelyReplacesConnectionsThatTheHostAcknowledges) {
  is_host_responsive_ = true;
  count_attempts(100ms);
  EXPECT_EQ(count_attempts(4s), 0);
  const uint64_t attempt_count = count_attempts(40s);
  EXPECT_GE(attempt_count, 5);
  EXPECT_LE(attempt_count, 10);
}

TEST_F(ReconnectionTest, BacksOffAfterRefusalsUntilThePeerConnects) {
  count_attempts(2s, /*refuses_connections=*/true);
  const uint64_t attempt_count = count_attempts(10s, /*refuses_connections=*/true);
  EXPECT_GE(attempt_count, 15);
  EXPECT_LE(attempt_count, 41);
  node_.handle_message(2, PeerHello{.sender = {"n2"}, .address = "n2", .receiver = "n1"});
  EXPECT_EQ(connect_times_.size(), 3);
}

TEST_F(ReconnectionTest, PrefersPeersAndTheHoldersOfWriterNames) {
  node_.handle_message(2, PeerHello{.sender = {"n2"}, .address = "n2", .receiver = "n1"});
  node_.handle_message(2, Heartbeat{.name_holder_addresses = {"10.0.0.1:0"}});
  open_writer(3, "10.0.0.2:5000", "engine");
  open_writer(4, "10.0.0.3:5000", "");
  count_attempts(100ms);
  for (const std::string address : {"n2", "10.0.0.1:0", "10.0.0.2:0"})
    EXPECT_EQ(std::ranges::count(preferred_addresses_, address), 1) << address;
  EXPECT_EQ(std::ranges::count(preferred_addresses_, "10.0.0.3:0"), 0);
  EXPECT_EQ(sent_heartbeat_.name_holder_addresses, std::vector<std::string>{"10.0.0.2:0"});
}

TEST_F(ReconnectionTest, PublishesOnlyTheLatestHoldersOfWriterNames) {
  for (ConnectionId connection = 1; connection <= 20; ++connection)
    open_writer(connection, fmt::format("10.0.0.{}:5000", connection), "engine");
  count_attempts(100ms);
  ASSERT_EQ(sent_heartbeat_.name_holder_addresses.size(), 16);
  EXPECT_EQ(sent_heartbeat_.name_holder_addresses.front(), "10.0.0.5:0");
}

}  // namespace
}  // namespace rwal
