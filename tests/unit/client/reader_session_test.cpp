#include "client/core/reader_session.h"

#include "session_fixture.h"
#include "support/sample_batches.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;

class ReaderSessionTest : public SessionFixture {
 public:
  ReaderSessionTest() {
    finish_events();
    messages.clear();
  }

  void deliver_commit(Lsn lsn, size_t size = 1, size_t commit_count = 1) {
    const std::string record(size, 'a');
    std::string commit;
    append_commit(std::array{Record(record)}, commit);
    BatchBuilder builder;
    while (builder.get_commit_count() < commit_count)
      builder.add_entry({.commit_count = 1}, SharedBytes(commit));
    deliver_message(ReadBatches{lsn, true, {builder.build({.lsn = lsn - 1}, Epoch{1}, {})}});
  }

  ReaderSession reader{core, {.from_lsn = Lsn{4}}};
};

TEST_F(ReaderSessionTest, ContinuesOnStandbyWhenSpareIsSilent) {
  EXPECT_EQ(get_session_address(), "n3");
  deliver_commit(Lsn{4});
  advance_time(400ms);
  EXPECT_EQ(get_session_address(), "n2");
  EXPECT_EQ(take_message<Subscribe>().from_lsn, Lsn{5});
}

class HandshakingReaderTest : public ReaderSessionTest {
 public:
  Duration get_idle_time(ConnectionId connection) override {
    return connection == session_connection ? Duration{} : Duration::max();
  }
};

TEST_F(HandshakingReaderTest, LeavesPausedNode) {
  topologies.erase("n3");
  advance_time(400ms);
  EXPECT_EQ(get_session_address(), "n2");
}

TEST_F(HandshakingReaderTest, WaitsForNodeThatAnswersProbes) {
  advance_time(3s);
  EXPECT_TRUE(messages.empty());
}

TEST_F(HandshakingReaderTest, IsNotAtTailDuringLongTransfer) {
  deliver_commit(Lsn{4});
  ASSERT_TRUE(reader.is_at_tail());
  advance_time(500ms);
  EXPECT_TRUE(reader.is_receiving_message());
  EXPECT_FALSE(reader.is_at_tail());
}

TEST_F(ReaderSessionTest, LeavesNodeThatIsNotSynchronized) {
  topologies.at("n3").is_synchronized = false;
  publish_topology("n3");
  EXPECT_EQ(get_session_address(), "n2");
}

TEST_F(ReaderSessionTest, ReturnsToTheStandbyThatItLeftForTheSpare) {
  const auto report_spare = [&](bool is_synchronized) {
    topologies.at("n3").is_synchronized = is_synchronized;
    publish_topology("n3");
  };
  report_spare(false);
  for (int count = 0; count < 60; ++count) {
    deliver_message(ReadBatches{Lsn{3}, true});
    advance_time(100ms);
  }
  report_spare(true);
  ASSERT_EQ(get_session_address(), "n3");
  report_spare(false);
  EXPECT_EQ(get_session_address(), "n2");
}

TEST_F(ReaderSessionTest, DropsRepeatedBatchAndRejectsGap) {
  for (const uint64_t lsn : {4, 4, 6}) deliver_commit(Lsn{lsn});
  EXPECT_EQ(reader.take_batches().value().size(), 1U);
  EXPECT_EQ(take_message<Subscribe>().from_lsn, Lsn{5});
}

TEST_F(ReaderSessionTest, RejectsBatchThatOverlapsThePreviousOne) {
  deliver_commit(Lsn{3}, 1, /*commit_count=*/2);
  deliver_commit(Lsn{4}, 1, /*commit_count=*/2);
  EXPECT_EQ(reader.take_batches().value().size(), 1U);
  EXPECT_EQ(take_message<Subscribe>().from_lsn, Lsn{5});
}

TEST_F(ReaderSessionTest, GrantsCreditOnlyForTakenBatches) {
  deliver_commit(Lsn{4}, 2 * kMiB);
  EXPECT_TRUE(messages.empty());
  const size_t size = reader.take_batches().value().at(0).size();
  finish_events();
  EXPECT_EQ(take_message<GrantReadCredit>().credit_bytes, size);
}

TEST_F(ReaderSessionTest, NamesItsBranchOnceANodeHasAcceptedItsPosition) {
  break_connection();
  EXPECT_EQ(take_message<Subscribe>().position_log_id, LogId{});
  deliver_message(SubscriptionStarted{Lsn{4}});
  deliver_commit(Lsn{4});
  break_connection();
  EXPECT_EQ(take_message<Subscribe>().position_log_id, kLogId);
}

TEST_F(ReaderSessionTest, IsNotAtTheTailOnARequiredNodeThatIsNotSynchronized) {
  ReaderSession node_reader(core, {.from_lsn = Lsn{4}, .node = "n3"});
  finish_events();
  for (const bool is_synchronized : {true, false}) {
    deliver_message(ReadBatches{Lsn{3}, is_synchronized});
    EXPECT_EQ(node_reader.is_at_tail(), is_synchronized);
  }
}

TEST_F(ReaderSessionTest, KeepsItsPositionOnceItHasReportedTheTail) {
  ReaderSession tail_reader(core, {});
  finish_events();
  EXPECT_EQ(take_message<Subscribe>().from_lsn, Lsn{});
  deliver_message(SubscriptionStarted{Lsn{}, Lsn{1}});
  deliver_message(ReadBatches{Lsn{}, true});
  ASSERT_TRUE(tail_reader.is_at_tail());
  break_connection();
  EXPECT_EQ(take_message<Subscribe>().from_lsn, Lsn{1});
}

TEST_F(ReaderSessionTest, KeepsReportingThatItsWholeRangeIsTrimmed) {
  // A node reports no first lsn if that is in the archive.
  for (const Lsn first_lsn : {Lsn{6}, Lsn{}}) {
    ReaderSession range_reader(core, {.to_lsn = Lsn{5}});
    finish_events();
    deliver_message(SubscriptionStarted{Lsn{}, first_lsn});
    if (first_lsn == Lsn{}) deliver_commit(Lsn{6});
    for (int count = 0; count < 2; ++count) {
      const auto result = range_reader.take_batches();
      ASSERT_FALSE(result);
      EXPECT_EQ(result.error().code, ErrorCode::kTrimmed);
    }
  }
}

TEST_F(ReaderSessionTest, StaysAtTailAfterToLsnWhenLaterCommitsAreTrimmed) {
  ReaderSession range_reader(core, {.from_lsn = Lsn{5}, .to_lsn = Lsn{5}});
  finish_events();
  deliver_message(SubscriptionStarted{Lsn{5}, Lsn{5}});
  deliver_commit(Lsn{5});
  ASSERT_EQ(range_reader.take_batches().value().size(), 1);
  deliver_message(SubscriptionEnded{{ErrorCode::kTrimmed, "lsn=6 is trimmed"}});
  EXPECT_FALSE(range_reader.has_result());
  EXPECT_TRUE(range_reader.is_at_tail());
}

TEST_F(ReaderSessionTest, NeedsNoNodeAfterToLsn) {
  ReaderSession range_reader(core, {.from_lsn = Lsn{9}, .to_lsn = Lsn{9}});
  finish_events();
  deliver_message(SubscriptionStarted{Lsn{9}, Lsn{9}});
  deliver_commit(Lsn{9});
  break_connection();
  advance_time(1s);
  EXPECT_TRUE(range_reader.is_at_tail());
  for (const Message& message : messages) {
    const auto* subscribe = std::get_if<Subscribe>(&message);
    EXPECT_FALSE(subscribe != nullptr && subscribe->from_lsn == Lsn{10});
  }
}

TEST_F(ReaderSessionTest, RepeatsSearchOfNodeThatLags) {
  ReaderSession time_reader(core, {.from_time = UtcTime(1h)});
  finish_events();
  deliver_message(SubscriptionStarted{.from_lsn = Lsn{11}, .is_open_ended = true});
  EXPECT_FALSE(time_reader.get_start_lsn());
  time_reader.set_min_end_lsn(Lsn{11});
  finish_events();
  EXPECT_FALSE(time_reader.get_start_lsn());
  EXPECT_EQ(get_session_address(), "n2");
  deliver_message(SubscriptionStarted{.from_lsn = Lsn{12}, .is_open_ended = true});
  EXPECT_EQ(time_reader.get_start_lsn(), Lsn{12});
}

TEST_F(ReaderSessionTest, LeavesOnlyANodeThatWithholdsItsNextCommit) {
  const auto deliver_keepalives = [&](Lsn commit_lsn, int count) {
    deliver_message(SubscriptionStarted{Lsn{4}});
    for (; count > 0; --count) {
      deliver_message(ReadBatches{commit_lsn, true});
      advance_time(100ms);
    }
  };
  deliver_keepalives(Lsn{3}, 100);
  EXPECT_EQ(get_session_address(), "n3");
  deliver_keepalives(Lsn{4}, 20);
  EXPECT_EQ(get_session_address(), "n2");
  deliver_keepalives(Lsn{3}, 100);
  EXPECT_EQ(get_session_address(), "n2");
}

TEST_F(ReaderSessionTest, ReportsTrimmedAfterReceivedBatches) {
  deliver_commit(Lsn{4});
  deliver_message(SubscriptionEnded{{ErrorCode::kTrimmed}});
  EXPECT_EQ(reader.take_batches().value().size(), 1U);
  const auto result = reader.take_batches();
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kTrimmed);
  EXPECT_TRUE(messages.empty());
}

}  // namespace
}  // namespace rwal
