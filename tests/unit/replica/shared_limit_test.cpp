#include "replica/service/shared_limit.h"

#include <gtest/gtest.h>

#include "replica/service/client_table.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;

ClientHello create_hello(const std::string& certificate_name, uint64_t process_id,
                         uint64_t client_index = 0) {
  return {.sender = {"10.0.0.1:5000", Identity{.name = certificate_name}},
          .process_id = process_id,
          .client_index = client_index};
}

class SharedLimitTest : public testing::Test {
 protected:
  /// Returns how many of `attempt_count` connections are admitted.
  uint64_t add_connections(const ClientHello& client, uint64_t attempt_count) {
    for (uint64_t count = 0; count < attempt_count; ++count) {
      if (!table_.add_connection(++connection_, client)) return count;
    }
    return attempt_count;
  }

  const ReplicaOptions options_{.max_connections = 100};
  TimePoint now_;
  ProblemRegistry problems_;
  ClientTable table_{options_, now_, problems_};
  ConnectionId connection_ = 0;
};

TEST_F(SharedLimitTest, TwoClientsOfOneProcessConvergeToEqualShares) {
  EXPECT_EQ(add_connections(create_hello("engine", 1, 0), 1000), 100);
  EXPECT_EQ(add_connections(create_hello("engine", 1, 1), 1000), 50);
  EXPECT_EQ(add_connections(create_hello("engine", 1, 0), 1000), 0);
  EXPECT_EQ(table_.get_connections().size(), 100);
}

TEST_F(SharedLimitTest, ManyProcessesDoNotEnlargeTheShareOfTheirCertificate) {
  for (uint64_t process_id = 0; process_id < 100; ++process_id)
    add_connections(create_hello("report", process_id), 1);
  EXPECT_EQ(add_connections(create_hello("engine", 1), 1000), 50);
  EXPECT_EQ(add_connections(create_hello("report", 1000), 1), 0);
}

TEST_F(SharedLimitTest, ClientWithMinimalShareLosesNoConnection) {
  for (uint64_t process_id = 0; process_id < 25; ++process_id)
    add_connections(create_hello("fleet", process_id), 4);
  EXPECT_EQ(add_connections(create_hello("fleet", 25), 1), 0);
  EXPECT_EQ(problems_.list_problems().size(), 1);
  table_.remove_connection(1);
  EXPECT_TRUE(problems_.list_problems().empty());
  EXPECT_EQ(add_connections(create_hello("fleet", 25), 2), 1);
}

TEST_F(SharedLimitTest, OperatorsShareOnlyTheReservedConnectionsAtTheLimit) {
  add_connections(create_hello("engine", 1), 100);
  for (const auto& [name, expected_count] :
       {std::pair("monitor", kOperatorConnectionCount), {"admin", kOperatorConnectionCount / 2}}) {
    ClientHello hello = create_hello(name, 1);
    hello.is_operator = true;
    EXPECT_EQ(add_connections(hello, 1000), expected_count);
  }
  EXPECT_NE(table_.find_connection(100), nullptr);
}

TEST_F(SharedLimitTest, WriterReplacesClientThatOnlyWatches) {
  for (uint64_t process_id = 0; process_id < 100; ++process_id)
    add_connections(create_hello("fleet", process_id), 1);
  table_.record_message(*table_.find_connection(100), Request{});
  EXPECT_EQ(add_connections(create_hello("fleet", 100), 1), 0);
  ClientHello writer = create_hello("fleet", 100);
  writer.purpose = ConnectionPurpose::kCommits;
  EXPECT_EQ(add_connections(writer, 1), 1);
  EXPECT_EQ(add_connections(create_hello("fleet", 0), 100), 5);
  EXPECT_EQ(add_connections(create_hello("fleet", 98), 1), 0);
  EXPECT_NE(table_.find_connection(100), nullptr);
  EXPECT_EQ(table_.get_connections().size(), 100);
}

TEST_F(SharedLimitTest, EngineKeepsAndRegainsItsConnections) {
  const ClientHello engine = create_hello("fleet", 0);
  add_connections(engine, 5);
  table_.record_message(*table_.find_connection(2), LeaseRequest{});
  add_connections(create_hello("fleet", 0, /*client_index=*/1), 4);
  for (uint64_t process_id = 1; process_id < 200; ++process_id) {
    if (add_connections(create_hello("fleet", process_id), 1) == 1)
      table_.record_message(*table_.find_connection(connection_), Request{});
  }
  for (ConnectionId connection = 1; connection <= 5; ++connection)
    EXPECT_NE(table_.find_connection(connection), nullptr);
  table_.remove_connection(5);
  ASSERT_EQ(add_connections(create_hello("fleet", 200), 1), 1);
  table_.record_message(*table_.find_connection(connection_), Request{});
  EXPECT_EQ(add_connections(engine, 100), 2);
}

TEST_F(SharedLimitTest, NamedWritersCannotTakeAllConnections) {
  for (uint64_t index = 0; index < 100; ++index) {
    add_connections(create_hello("report", 1, index), 1);
    table_.record_message(*table_.find_connection(connection_), OpenWriter{.name = "report"});
  }
  EXPECT_EQ(add_connections(create_hello("engine", 1), 100), 25);
}

TEST(RecentRateTest, FollowsSteadyRateAndDecaysToZero) {
  TimePoint now;
  RecentRate rate(now);
  for (int step = 0; step < 230; ++step) rate.add_amount(now += 100ms, 7);
  EXPECT_NEAR(rate.get_amount_per_second(now), 70, 1.5);
  EXPECT_EQ(rate.get_amount_per_second(now + 10s), 0);
}

}  // namespace
}  // namespace rwal
