#include "rwal/client.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "fake_primary.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;

constexpr std::array kRecords{Record("debit"), Record("credit")};
constexpr Timeout kLongTimeout = 60s;

class ClientTest : public testing::Test {
 public:
  Client connect_client(size_t max_buffered_bytes) {
    return Client::connect({.servers = {primary.get_address()},
                            .thread_count = 2,
                            .max_buffered_bytes = max_buffered_bytes},
                           kLongTimeout)
        .value();
  }

  FakePrimary primary;
};

TEST_F(ClientTest, ConfirmsCommitsOfEachThreadInOrderThroughSmallBuffer) {
  constexpr size_t kCommitCount = 2000;
  std::array<std::vector<Lsn>, 4> lsns_by_thread;
  {
    Client client = connect_client(4 * kKiB);
    std::array writers{client.open_writer().value(), client.open_writer().value()};
    std::vector<std::jthread> threads;
    threads.reserve(lsns_by_thread.size());
    for (std::vector<Lsn>& lsns : lsns_by_thread) {
      threads.emplace_back([&lsns, &writer = writers.at(threads.size() % writers.size())] {
        for (size_t index = 0; index < kCommitCount; ++index) {
          writer.submit_commit(kRecords, Timeout::max(), [&lsns](const Outcome& outcome) {
            if (outcome.is_confirmed()) lsns.push_back(outcome.lsn);
          });
        }
      });
    }
  }
  for (const std::vector<Lsn>& lsns : lsns_by_thread) {
    EXPECT_EQ(lsns.size(), kCommitCount);
    EXPECT_TRUE(std::ranges::is_sorted(lsns));
  }
}

TEST_F(ClientTest, CallbackCanResubmitUntilTheBufferHasSpace) {
  constexpr int kCommitCount = 100;
  std::atomic<int> confirmed_count = 0;
  OutcomeCallback resubmit_commit;
  Writer writer = connect_client(4 * kKiB).open_writer().value();
  std::promise<void> all_confirmed;
  resubmit_commit = [&](const Outcome& outcome) {
    if (!outcome.is_confirmed()) return writer.submit_commit(kRecords, kLongTimeout, resubmit_commit);
    if (++confirmed_count == kCommitCount) std::exchange(all_confirmed, {}).set_value();
  };
  const std::future<void> future = all_confirmed.get_future();
  writer.submit_commit(kRecords, kLongTimeout, [&](const Outcome&) {
    for (int count = 0; count < kCommitCount; ++count)
      writer.submit_commit(kRecords, kLongTimeout, resubmit_commit);
  });
  EXPECT_EQ(future.wait_for(kLongTimeout), std::future_status::ready);
}

TEST_F(ClientTest, CallbackCanUseTheBufferSpaceOfItsCommit) {
  const std::string record(3 * kKiB, 'a');
  const std::array records{Record(record)};
  Outcome second_outcome{.kind = OutcomeKind::kUnknown};
  {
    Writer writer = connect_client(4 * kKiB).open_writer().value();
    writer.submit_commit(records, kLongTimeout, [&](const Outcome&) {
      writer.submit_commit(records, kLongTimeout, [&](const Outcome& outcome) { second_outcome = outcome; });
    });
  }
  EXPECT_TRUE(second_outcome.is_confirmed()) << second_outcome.reason.message;
}

TEST_F(ClientTest, DestructorWaitsForCommitsThatCallbacksSubmit) {
  Lsn last_lsn;
  OutcomeCallback submit_next;
  {
    Writer writer = connect_client(kMiB).open_writer().value();
    submit_next = [&](const Outcome& outcome) {
      last_lsn = outcome.lsn;
      if (last_lsn < Lsn{20}) writer.submit_commit(kRecords, kLongTimeout, submit_next);
    };
    writer.submit_commit(kRecords, kLongTimeout, submit_next);
  }
  EXPECT_EQ(last_lsn, Lsn{20});
}

TEST_F(ClientTest, SendCommitsRunsNoCallbackOnItsCaller) {
  constexpr uint64_t kCommitCount = 500;
  Client client = connect_client(kMiB);
  const std::thread::id caller = std::this_thread::get_id();
  uint64_t outcome_count = 0;
  Lsn last_lsn;
  {
    Writer writer = client.open_writer().value();
    for (uint64_t index = 0; index < kCommitCount; ++index) {
      // Every second commit has expired when it is sent.
      writer.submit_commit(kRecords, index % 2 == 0 ? Timeout(kLongTimeout) : Timeout{},
                           [&](const Outcome& outcome) {
                             EXPECT_NE(std::this_thread::get_id(), caller);
                             ++outcome_count;
                             last_lsn = std::max(last_lsn, outcome.lsn);
                             client.send_commits();
                           });
      client.send_commits();
      std::this_thread::sleep_for(std::chrono::microseconds(100));
    }
  }
  EXPECT_EQ(outcome_count, kCommitCount);
  EXPECT_GE(last_lsn, Lsn{kCommitCount / 2});
}

TEST_F(ClientTest, NamedWriterNeedsResetAfterImmediateRefusal) {
  Writer writer = connect_client(kMiB).open_writer({.name = "engine"}, kLongTimeout).value();
  EXPECT_EQ(writer.commit_records(kRecords, kLongTimeout).lsn, Lsn{1});
  EXPECT_EQ(writer.commit_records({}).kind, OutcomeKind::kRefused);
  EXPECT_EQ(writer.commit_records(kRecords, kLongTimeout).reason.code, ErrorCode::kPredecessorFailed);
  EXPECT_EQ(writer.reset(kLongTimeout).value(), Lsn{1});
  EXPECT_EQ(writer.commit_records(kRecords, kLongTimeout).lsn, Lsn{2});
}

TEST_F(ClientTest, RefusesCommitThatIsSubmittedDuringReset) {
  std::atomic<Writer*> resetting_writer = nullptr;
  std::promise<Outcome> outcome;
  primary.on_open = [&] {
    if (Writer* writer = resetting_writer.exchange(nullptr))
      writer->submit_commit(kRecords, kLongTimeout,
                            [&](const Outcome& result) { outcome.set_value(result); });
  };
  // The long interval keeps the commit in the buffer until the reset has ended.
  Client client =
      Client::connect({.servers = {primary.get_address()}, .coalescing_interval = 50ms}, kLongTimeout)
          .value();
  Writer writer = client.open_writer({.name = "engine"}, kLongTimeout).value();
  EXPECT_EQ(writer.commit_records({}).kind, OutcomeKind::kRefused);
  resetting_writer = &writer;
  ASSERT_TRUE(writer.reset(kLongTimeout));
  EXPECT_EQ(outcome.get_future().get().reason.code, ErrorCode::kPredecessorFailed);
  EXPECT_EQ(writer.commit_records(kRecords, kLongTimeout).lsn, Lsn{1});
}

TEST_F(ClientTest, CountsTheMemoryOfEachCommitAgainstMaxBufferedBytes) {
  Writer writer = connect_client(10 * kKiB).open_writer({.refuses_when_buffer_full = true}).value();
  primary.stop_confirming();
  const auto refused_count = std::make_shared<std::atomic<int>>();
  for (int index = 0; index < 200; ++index)
    writer.submit_commit(kRecords, 200ms, [refused_count](const Outcome&) { ++*refused_count; });
  EXPECT_GE(*refused_count, 100);
}

TEST_F(ClientTest, EndsUnansweredCommitAtItsTimeout) {
  Writer writer = connect_client(kMiB).open_writer().value();
  primary.stop_confirming();
  EXPECT_FALSE(writer.commit_records(kRecords, 20ms).is_confirmed());
}

TEST(ClientOptionsTest, ErrorNamesInvalidOption) {
  const std::vector<std::pair<ClientOptions, std::string>> cases{
      {{}, "servers"},
      {{.servers = {"no-port"}}, "no-port"},
      {{.servers = {"127.0.0.1:12000"}, .thread_count = 0}, "thread_count=0"},
      {{.servers = {"127.0.0.1:12000"}, .coalescing_interval = 1s}, "coalescing_interval=1s"}};
  for (const auto& [options, expected_text] : cases) {
    const auto client = Client::connect(options);
    ASSERT_FALSE(client);
    EXPECT_EQ(client.error().code, ErrorCode::kInvalidArgument);
    EXPECT_THAT(client.error().message, testing::HasSubstr(expected_text));
  }
}

}  // namespace
}  // namespace rwal
