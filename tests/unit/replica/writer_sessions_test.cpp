#include "replica/service/writer_sessions.h"

#include <gtest/gtest.h>

namespace rwal {
namespace {

class WriterSessionsTest : public testing::Test {
 protected:
  /// Returns the number of writers that were admitted.
  int open_writers(uint64_t process_id, ConnectionId connection, int writer_count) {
    const ClientHello hello{.process_id = process_id, .client_index = connection};
    int admitted_count = 0;
    for (int index = 0; index < writer_count; ++index) {
      const auto evicted = sessions_.select_eviction(connection, hello);
      if (!evicted) continue;
      if (*evicted != nullptr) sessions_.remove_session(**evicted);
      ++last_token_;
      sessions_.set_generation(sessions_.add_session(connection, hello, last_token_), last_token_);
      ++admitted_count;
    }
    return admitted_count;
  }

  WriterSessions sessions_{100};
  uint64_t last_token_ = 0;
};

TEST_F(WriterSessionsTest, GivesProcessesEqualSharesWhateverTheirConnectionCount) {
  EXPECT_EQ(open_writers(7, 1, 200), 100);
  EXPECT_EQ(open_writers(7, 2, 1), 0);
  EXPECT_EQ(open_writers(8, 3, 200), 50);
  EXPECT_EQ(open_writers(7, 1, 1), 0);
  EXPECT_EQ(sessions_.size(), 100);
}

TEST_F(WriterSessionsTest, AdmitsTheFirstWriterOfEachProcess) {
  for (uint64_t process_id = 1; process_id <= 100; ++process_id) open_writers(process_id, process_id, 1);
  EXPECT_EQ(open_writers(101, 101, 2), 1);
  EXPECT_EQ(sessions_.size(), 101);
}

TEST_F(WriterSessionsTest, LeavesGenerationsForReopeningWhateverTheProcessCount) {
  for (uint64_t process_id = 1; process_id <= 200; ++process_id) open_writers(process_id, process_id, 1);
  EXPECT_EQ(sessions_.size(), 112);
  EXPECT_EQ(sessions_.select_eviction(201, {.process_id = 201}).error().code, ErrorCode::kOverloaded);
}

TEST_F(WriterSessionsTest, EvictsIdleWritersBeforeActiveOnes) {
  open_writers(7, 1, 100);
  for (uint64_t token = 1; token <= 100; ++token) ++sessions_.find_by_token(1, token)->next_sequence;
  for (int round = 0; round < 50; ++round) {
    for (uint64_t token = 1; token <= 100; token += 3) {
      WriterSessions::Session* session = sessions_.find_by_token(1, token);
      ASSERT_TRUE(session != nullptr || token == 1);  // At the first eviction, all writers were active.
      if (session != nullptr) ++session->next_sequence;
    }
    ASSERT_EQ(open_writers(8, 2, 1), 1);
  }
}

TEST_F(WriterSessionsTest, NamesTheLargestClientNearTheLimit) {
  std::vector<Problem> problems;
  open_writers(7, 1, 80);
  sessions_.add_problems(problems);
  EXPECT_TRUE(problems.empty());
  open_writers(8, 2, 10);
  sessions_.add_problems(problems);
  EXPECT_TRUE(problems.at(0).description.ends_with("process_id=7 has writer_count=80"));
}

}  // namespace
}  // namespace rwal
