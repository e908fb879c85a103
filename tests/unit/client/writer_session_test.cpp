#include "client/core/writer_session.h"

#include <list>

#include "session_fixture.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t kWriterId = 9;

class WriterSessionTest : public SessionFixture {
 public:
  explicit WriterSessionTest(std::string name = {}, Duration progress_timeout = {})
      : writer(core, channel, budget, std::move(name), progress_timeout) {}

  void send_with_priority(ConnectionId connection, const Message& message, SendPriority priority) override {
    if (const auto* open = std::get_if<OpenWriter>(&message)) open_token = open->open_token;
    SessionFixture::send_with_priority(connection, message, priority);
  }

  /// Addresses `message` to the writer that has opened last.
  void deliver_message(Message message) override {
    if (auto* ended = std::get_if<WriterEnded>(&message)) ended->open_token = open_token;
    if (auto* opened = std::get_if<WriterOpened>(&message)) {
      opened->open_token = open_token;
      opened->max_commit_bytes = std::min(opened->max_commit_bytes, kMaxCommitBytes);
    }
    SessionFixture::deliver_message(std::move(message));
  }

  void submit_commit(const std::string& record, Duration timeout = 3s) {
    buffer_commit(record, timeout);
    finish_events();
  }

  void buffer_commit(const std::string& record, Duration timeout = 3s) {
    writer.get_buffer().submit_commit(
        std::array{Record(record)}, now, now + timeout, /*may_block=*/false,
        [this, record](const Outcome& outcome) {
          outcomes.push_back(fmt::format("{:.1} {}", record, format_outcome(outcome)));
        });
  }

  static std::string format_outcome(const Outcome& outcome) {
    if (outcome.is_confirmed()) return fmt::format("lsn={}", outcome.lsn);
    const std::string reason(get_error_name(outcome.reason.code));
    return outcome.kind == OutcomeKind::kRefused ? reason
                                                 : reason + " " + format_commit_id(outcome.commit_id);
  }

  void start_open() {
    writer.open(now + 3s, [this](Result<Lsn> result) { open_result = std::move(result); });
    finish_events();
  }

  /// Opens generation 1 and submits one commit for each character of `records`.
  void open_and_submit(std::string_view records, uint64_t window_bytes = kMiB) {
    start_open();
    deliver_message(WriterOpened{kWriterId, 1, Lsn{}, {}, window_bytes});
    for (const char record : records) submit_commit({record});
    messages.clear();
  }

  void deliver_reopened(std::optional<ClosedGeneration> previous) {
    deliver_message(WriterOpened{kWriterId, 2, Lsn{50}, std::move(previous), kMiB});
  }

  /// Removes all recorded messages and returns their commits as "record generation.sequence".
  std::vector<std::string> take_sent_commits() {
    std::vector<std::string> commits;
    for (const Message& message : std::exchange(messages, {})) {
      const auto* frame = std::get_if<SubmitCommits>(&message);
      if (frame == nullptr) continue;
      for (const CommitRun& run : frame->runs) {
        std::vector<Record> records;
        for (std::string_view bytes = run.commits.view(); !bytes.empty();) consume_commit(bytes, records);
        for (uint64_t sequence = run.first_sequence; const Record record : records) {
          commits.push_back(fmt::format("{} {}.{}", record, run.generation, sequence++));
        }
      }
    }
    return commits;
  }

  WriterChannel channel{core};
  BufferBudget budget{kMiB};
  uint64_t open_token = 0;
  WriterSession writer;
  std::vector<std::string> outcomes;
  Result<Lsn> open_result;
};

class NamedWriterSessionTest : public WriterSessionTest {
 public:
  NamedWriterSessionTest() : WriterSessionTest("engine") {}
};

class BulkWriterSessionTest : public WriterSessionTest {
 public:
  BulkWriterSessionTest() : WriterSessionTest({}, /*progress_timeout=*/500ms) {}
};

TEST_F(BulkWriterSessionTest, ExpiresCommitsOnlyAfterProgressTimeoutWithoutNewConfirmation) {
  open_and_submit("", /*window_bytes=*/1);
  for (const char* record : {"a", "b", "c", "d"}) submit_commit(record, 500ms);
  for (uint64_t sequence = 1; sequence <= 2; ++sequence) {
    advance_time(400ms);
    messages.clear();
    deliver_message(CommitsConfirmed{{{1, {sequence, 1, Lsn{sequence}}}}, 1});
    EXPECT_EQ(take_message<SubmitCommits>().runs.at(0).timeout, 500ms);
  }
  advance_time(400ms);
  deliver_message(CommitsRefused{1, 3, {ErrorCode::kOverloaded}});
  deliver_message(WriterOpened{kWriterId, 2, Lsn{2}, ClosedGeneration{2, {{2, 1, Lsn{2}}}}, 1});
  EXPECT_THAT(outcomes, ElementsAre("a lsn=1", "b lsn=2"));
  advance_time(100ms);
  EXPECT_THAT(outcomes,
              ElementsAre("a lsn=1", "b lsn=2", testing::StartsWith("c outcome_unknown"), "d overloaded"));
}

TEST_F(WriterSessionTest, ReleasesManyRunsOnceItIsIdle) {
  open_and_submit("abcdefghij");
  for (uint64_t sequence = 1; sequence <= 10; ++sequence)
    deliver_message(CommitsConfirmed{{{1, {sequence, 1, Lsn{2 * sequence}}}}, kMiB});
  advance_time(1s);
  EXPECT_EQ(take_message<OpenWriter>().previous_generation, 0U);
  deliver_reopened(std::nullopt);
  EXPECT_EQ(take_message<ReleaseWriter>().generation, 1U);
  advance_time(3s);
  EXPECT_TRUE(messages.empty());
}

TEST_F(WriterSessionTest, CallerSendsCommitsButLeavesCallbacksToNextGroup) {
  open_and_submit("");
  buffer_commit("a");
  ASSERT_TRUE(core.get_coalescer().end_burst(now));
  core.send_submissions(now);
  EXPECT_EQ(take_sent_commits(), std::vector<std::string>{"a 1.1"});

  buffer_commit("b", 1ms);
  core.send_submissions(now += 2ms);
  EXPECT_TRUE(outcomes.empty());
  EXPECT_EQ(core.get_next_deadline(), now);
  core.begin_events(now);
  EXPECT_EQ(outcomes, std::vector<std::string>{"b overloaded"});
}

TEST_F(WriterSessionTest, SendsQueuedCommitsInOneFrame) {
  submit_commit("a");
  submit_commit("b");
  EXPECT_EQ(take_message<OpenWriter>().log_id, kLogId);
  deliver_message(WriterOpened{kWriterId, 1, Lsn{}, {}, kMiB});
  EXPECT_EQ(messages.size(), 1U);
  EXPECT_THAT(take_sent_commits(), ElementsAre("a 1.1", "b 1.2"));
  deliver_message(CommitsConfirmed{{{1, {1, 1, Lsn{5}}}, {1, {2, 1, Lsn{8}}}}, kMiB});
  EXPECT_THAT(outcomes, ElementsAre("a lsn=5", "b lsn=8"));
  submit_commit("c");
  EXPECT_EQ(take_message<SubmitCommits>().runs.at(0).released_sequence, 2U);
}

TEST_F(WriterSessionTest, ResendsOnlyAbsentCommitsWhenSilentPrimaryIsReplaced) {
  open_and_submit("abc");
  promote_node("n2");
  EXPECT_EQ(get_session_address(), "n2");
  EXPECT_EQ(take_message<OpenWriter>().previous_generation, 1U);
  deliver_reopened(ClosedGeneration{1, {{1, 1, Lsn{5}}}});
  EXPECT_THAT(outcomes, ElementsAre("a lsn=5"));
  EXPECT_EQ(take_message<ReleaseWriter>().generation, 1U);
  EXPECT_THAT(take_sent_commits(), ElementsAre("b 2.1", "c 2.2"));
}

TEST_F(WriterSessionTest, ReopensAtTheCandidateOfTheHighestEpoch) {
  open_and_submit("a");
  for (const auto& [node, epoch] : {std::pair("n2", Epoch{2}), {"n1", Epoch{3}}}) {
    topologies.at(node).role = Role::kCandidate;
    topologies.at(node).candidate_epoch = epoch;
    publish_topology(node);
    EXPECT_EQ(get_session_address(), node);
    EXPECT_EQ(take_message<OpenWriter>().previous_generation, 1U);
  }
  // The report of n2 stays, as that of a frozen node does.
  topologies.at("n1").epoch = Epoch{2};
  topologies.at("n1").candidate_epoch = {};
  promote_node("n1");
  EXPECT_EQ(get_session_address(), "n1");
  EXPECT_TRUE(messages.empty());
}

TEST_F(WriterSessionTest, RefusesOnlyTheCommitThatExceedsTheLimitOfANewPrimary) {
  open_and_submit("a");
  submit_commit("large");
  submit_commit("c");
  promote_node("n2");
  messages.clear();
  deliver_message(WriterOpened{kWriterId, 2, Lsn{}, ClosedGeneration{}, kMiB, 0, /*max_commit_bytes=*/4});
  EXPECT_THAT(outcomes, ElementsAre("l too_large"));
  EXPECT_THAT(take_sent_commits(), ElementsAre("a 2.1", "c 2.2"));
}

TEST_F(WriterSessionTest, SharesFramesWithAnotherWriterButNotItsRefusal) {
  open_and_submit("");
  WriterSession other(core, channel, budget, {});
  other.open(now + 3s, [](const Result<Lsn>&) {});
  finish_events();
  deliver_message(WriterOpened{kWriterId + 1, 5, Lsn{}, {}, kMiB});
  messages.clear();
  other.get_buffer().submit_commit(std::array{Record("x")}, now, now + 3s, /*may_block=*/false, {});
  submit_commit("a");
  EXPECT_EQ(messages.size(), 1U);
  EXPECT_THAT(take_sent_commits(), ElementsAre("x 5.1", "a 1.1"));
  deliver_message(CommitsRefused{5, 1, {ErrorCode::kOverloaded}});
  deliver_message(WriterEnded{{ErrorCode::kOverloaded}});
  submit_commit("b");
  EXPECT_THAT(take_sent_commits(), ElementsAre("b 1.2"));
}

TEST_F(WriterSessionTest, KeepsConnectionWhenEpochKeepsPrimary) {
  open_and_submit("a");
  promote_node("n1");
  submit_commit("b");
  EXPECT_THAT(take_sent_commits(), ElementsAre("b 1.2"));
}

TEST_F(WriterSessionTest, NeedsNoNewConnectionAfterFailover) {
  open_and_submit("");
  advance_time(1s);
  submit_commit("a");
  const ConnectionId previous_count = connection_count;
  promote_node("n2");
  EXPECT_EQ(get_session_address(), "n2");
  EXPECT_EQ(connection_count, previous_count);
  deliver_reopened(ClosedGeneration{});
  EXPECT_THAT(take_sent_commits(), ElementsAre("a 1.1", "a 2.1"));
}

TEST_F(WriterSessionTest, ResendsOldestCommitsOfAllWritersFirst) {
  open_and_submit("");
  const uint64_t first_token = open_token;
  WriterSession other(core, channel, budget, {});
  other.open(now + 3s, [](const Result<Lsn>&) {});
  finish_events();
  const uint64_t other_token = open_token;
  deliver_message(WriterOpened{kWriterId + 1, 5, Lsn{}, {}, kMiB});
  other.get_buffer().submit_commit(std::array{Record("x")}, now, now + 3s, /*may_block=*/false, {});
  advance_time(1ms);
  submit_commit("a");
  advance_time(1ms);
  promote_node("n2");
  messages.clear();
  core.handle_message(session_connection,
                      WriterOpened{kWriterId, 6, {}, ClosedGeneration{}, kMiB, first_token});
  core.handle_message(session_connection,
                      WriterOpened{kWriterId + 1, 7, {}, ClosedGeneration{}, kMiB, other_token});
  finish_events();
  EXPECT_THAT(take_sent_commits(), ElementsAre("x 7.1", "a 6.1"));
}

TEST_F(WriterSessionTest, ReplacesSilentConnection) {
  open_and_submit("a");
  const ConnectionId silent_connection = session_connection;
  advance_time(1100ms);
  EXPECT_NE(session_connection, silent_connection);
  EXPECT_EQ(take_message<OpenWriter>().previous_generation, 1U);
}

TEST_F(WriterSessionTest, BacksOffWhileConnectionsFail) {
  open_and_submit("a");
  const ConnectionId initial_count = connection_count;
  for (int step = 0; step < 1000; ++step) {
    break_connection();
    advance_time(1ms);
  }
  EXPECT_THAT(connection_count - initial_count, testing::AllOf(testing::Gt(5U), testing::Lt(20U)));
}

TEST_F(WriterSessionTest, ReconnectsOnlyAfterPrimaryAnswersProbe) {
  open_and_submit("a");
  const ConnectionId initial_count = connection_count;
  auto silent_node = topologies.extract("n1");
  break_connection();
  advance_time(300ms);
  EXPECT_EQ(connection_count, initial_count);

  topologies.insert(std::move(silent_node));
  publish_topology("n1");
  EXPECT_EQ(take_message<OpenWriter>().previous_generation, 1U);
}

TEST_F(WriterSessionTest, ReconnectsWithoutDelayToPrimaryThatAnswers) {
  open_and_submit("a");
  break_connection();
  EXPECT_EQ(take_message<OpenWriter>().previous_generation, 1U);

  topologies.erase("n1");
  break_connection();
  promote_node("n2");
  EXPECT_EQ(get_session_address(), "n2");
}

TEST_F(WriterSessionTest, NeverResendsOrForgetsUnknownCommit) {
  open_and_submit("");
  submit_commit("a", 10ms);
  submit_commit("b");
  messages.clear();
  advance_time(10ms);
  EXPECT_THAT(outcomes, ElementsAre("a outcome_unknown 9-1-1"));
  submit_commit("c");
  EXPECT_EQ(take_message<OpenWriter>().previous_generation, 1U);
  deliver_reopened(ClosedGeneration{});
  EXPECT_THAT(messages, testing::Each(testing::VariantWith<SubmitCommits>(testing::_)));
  EXPECT_THAT(take_sent_commits(), ElementsAre("b 2.1", "c 2.2"));
}

TEST_F(WriterSessionTest, ReportsUnknownWhenPreviousGenerationHasExpired) {
  open_and_submit("a");
  break_connection();
  deliver_reopened(std::nullopt);
  EXPECT_THAT(outcomes, ElementsAre("a expired 9-1-1"));
  EXPECT_THAT(take_sent_commits(), IsEmpty());
}

TEST_F(WriterSessionTest, ReportsUnknownWhenRunHasExpired) {
  open_and_submit("ab");
  break_connection();
  deliver_reopened(ClosedGeneration{2, {{2, 1, Lsn{8}}}});
  EXPECT_THAT(outcomes, ElementsAre("a expired 9-1-1", "b lsn=8"));
}

TEST_F(WriterSessionTest, RefusesUnsentCommitsAtTheirOwnTimeouts) {
  open_and_submit("ab", 1);
  submit_commit("c", 200ms);
  submit_commit("d", 100ms);
  advance_time(100ms);
  EXPECT_THAT(outcomes, ElementsAre("d overloaded"));
  advance_time(100ms);
  deliver_message(CommitsConfirmed{{{1, {1, 1, Lsn{5}}}}, kMiB});
  EXPECT_THAT(outcomes, ElementsAre("d overloaded", "c overloaded", "a lsn=5"));
  EXPECT_THAT(take_sent_commits(), ElementsAre("b 1.2"));
}

TEST_F(WriterSessionTest, RefusesCommitWhoseRemainingTimeoutIsTooShort) {
  open_and_submit("a", 1);
  submit_commit("b", 110ms);
  submit_commit("c");
  advance_time(100ms);
  deliver_message(CommitsConfirmed{{{1, {1, 1, Lsn{5}}}}, kMiB});
  EXPECT_THAT(outcomes, ElementsAre("a lsn=5", "b overloaded"));
  EXPECT_THAT(take_sent_commits(), ElementsAre("c 1.2"));
}

TEST_F(WriterSessionTest, ResendsCommitsThatOverloadedPrimaryRefused) {
  open_and_submit("ab");
  deliver_message(CommitsRefused{1, 2, {ErrorCode::kOverloaded}});
  deliver_message(CommitsConfirmed{{{1, {1, 1, Lsn{5}}}}, kMiB});
  deliver_reopened(ClosedGeneration{1, {{1, 1, Lsn{5}}}});
  EXPECT_THAT(outcomes, ElementsAre("a lsn=5"));
  EXPECT_THAT(take_sent_commits(), ElementsAre("b 2.1"));
}

TEST_F(WriterSessionTest, AppliesLogFullOnlyToCommitsThatPrecedeTheOpen) {
  open_and_submit("ab", 1);
  deliver_message(CommitsRefused{1, 1, {ErrorCode::kLogFull}});
  EXPECT_THAT(outcomes, ElementsAre("a log_full"));
  EXPECT_EQ(take_message<OpenWriter>().previous_generation, 0U);
  submit_commit("c");
  deliver_message(WriterEnded{{ErrorCode::kLogFull}});
  EXPECT_THAT(outcomes, ElementsAre("a log_full", "b log_full"));
  EXPECT_THAT(messages, IsEmpty());
  advance_time(10ms);
  deliver_reopened(std::nullopt);
  EXPECT_THAT(take_sent_commits(), ElementsAre("c 2.1"));
}

TEST_F(NamedWriterSessionTest, RefusesSuccessorsOfLocalRefusalUntilReset) {
  open_and_submit("");
  submit_commit(std::string(kMaxCommitBytes + 1, 'a'));
  submit_commit("b");
  start_open();
  submit_commit("c");
  deliver_reopened(std::nullopt);
  EXPECT_EQ(open_result.value(), Lsn{50});
  submit_commit("d");
  EXPECT_THAT(outcomes, ElementsAre("a too_large", "b predecessor_failed", "c predecessor_failed"));
  EXPECT_THAT(take_sent_commits(), ElementsAre("d 2.1"));
}

TEST_F(NamedWriterSessionTest, ResendsPredecessorsButNotSuccessorsOfUnknownCommit) {
  open_and_submit("a");
  submit_commit("b", 10ms);
  submit_commit("c");
  messages.clear();
  advance_time(10ms);
  deliver_reopened(ClosedGeneration{});
  EXPECT_THAT(outcomes, ElementsAre("b outcome_unknown 9-1-2", "c predecessor_failed"));
  EXPECT_THAT(take_sent_commits(), ElementsAre("a 2.1"));
}

TEST_F(NamedWriterSessionTest, ResetMakesEarlierCommitsFinal) {
  open_and_submit("ab");
  start_open();
  deliver_reopened(ClosedGeneration{1, {{1, 1, Lsn{5}}}});
  EXPECT_THAT(outcomes, ElementsAre("a lsn=5", "b predecessor_failed"));
  EXPECT_THAT(take_sent_commits(), IsEmpty());
}

TEST_F(NamedWriterSessionTest, ResetThatTimesOutAfterClosedGenerationIsUnavailable) {
  open_and_submit("a");
  deliver_message(CommitsRefused{1, 1, {ErrorCode::kGenerationClosed}});
  writer.open(now + 10ms, [this](const Result<Lsn>& result) { open_result = result; });
  finish_events();
  advance_time(10ms);
  ASSERT_FALSE(open_result);
  EXPECT_EQ(open_result.error().code, ErrorCode::kUnavailable);
}

TEST_F(NamedWriterSessionTest, FenceEndsUnansweredCommitsBeforeTheirTimeout) {
  open_and_submit("a");
  start_open();
  deliver_message(WriterEnded{{ErrorCode::kWriterFenced}});
  EXPECT_THAT(outcomes, ElementsAre(testing::HasSubstr("unknown")));
}

TEST_F(NamedWriterSessionTest, NeverReopensAfterFence) {
  open_and_submit("a");
  deliver_message(CommitsRefused{1, 1, {ErrorCode::kGenerationClosed}});
  EXPECT_EQ(take_message<OpenWriter>().writer_id, kWriterId);
  deliver_message(WriterEnded{{ErrorCode::kWriterFenced}});
  submit_commit("b");
  start_open();
  advance_time(1s);
  EXPECT_THAT(outcomes, ElementsAre("a writer_fenced", "b writer_fenced"));
  ASSERT_FALSE(open_result);
  EXPECT_EQ(open_result.error().code, ErrorCode::kWriterFenced);
  EXPECT_THAT(messages, IsEmpty());
}

TEST_F(WriterSessionTest, BuffersCommitBelowItsShareBesideBusyWriters) {
  constexpr size_t kBusyCount = 8;
  std::list<WriterSession> busy_writers;
  while (busy_writers.size() < kBusyCount) busy_writers.emplace_back(core, channel, budget, "");
  const std::string record(750, 'b');
  for (size_t round = 0; round < budget.get_max_bytes() / record.size(); ++round) {
    for (WriterSession& busy_writer : busy_writers)
      busy_writer.get_buffer().submit_commit(std::array{Record(record)}, now, now + 3s, false, {});
  }
  buffer_commit(std::string(budget.get_max_bytes() / (kBusyCount + 1) - 2 * kKiB, 'a'));
  EXPECT_THAT(outcomes, IsEmpty());
}

TEST_F(WriterSessionTest, LetsOnlyWriterUseMostOfTheBuffer) {
  { const WriterSession closed_writer(core, channel, budget, ""); }
  for (int index = 0; index < 85; ++index) buffer_commit(std::string(budget.get_max_bytes() / 100, 'a'));
  EXPECT_THAT(outcomes, IsEmpty());
}

}  // namespace
}  // namespace rwal
