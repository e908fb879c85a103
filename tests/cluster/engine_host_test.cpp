// Runs against the `rwal dev` cluster that RWAL_CONFIG names.

#include "rwal/engine_host.h"

#include <gmock/gmock.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <future>
#include <thread>

#include "support/error_code.h"
#include "support/wait_until.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using Values = std::vector<std::string>;

constexpr Timeout kTimeout = 30s;

/// Its state is the list of the last records of its commits.
template <typename Base>
class ListEngine : public Base {
 public:
  Result<Position> load_checkpoint() override { return checkpoint; }

  Result<void> apply_commit(const Position& position, std::span<const Record> records) override {
    if (on_apply) on_apply(records.back());
    const std::scoped_lock lock(mutex_);
    EXPECT_LT(std::exchange(lsn_, position.lsn), position.lsn);
    values_.emplace_back(records.back());
    return {};
  }

  Result<void> save_checkpoint(const Position& position) override {
    if (fails_to_save) return make_error({ErrorCode::kNoSpace, "injected"});
    checkpoint = position;
    return {};
  }

  Values get_values() {
    const std::scoped_lock lock(mutex_);
    return values_;
  }

  Position checkpoint;
  std::atomic<bool> fails_to_save = false;
  std::function<void(Record)> on_apply;

 private:
  std::mutex mutex_;
  Lsn lsn_;
  Values values_;
};

using BlockingEngine = ListEngine<Engine>;

struct DiscardingEngine : ListEngine<PipelinedEngine> {
  void discard_unconfirmed() override { has_discarded = true; }
  bool has_discarded = false;
};

class EngineHostTest : public testing::Test {
 protected:
  void TearDown() override {
    const auto consumers = client_.list_consumers(kTimeout).value();
    for (const Consumer& consumer : consumers) EXPECT_TRUE(client_.remove_consumer(consumer.name, kTimeout));
  }

  /// A new engine starts at the position of the log at the start of the test.
  EngineHost start_host(auto& engine, const std::string& instance = "a") {
    if (engine.checkpoint == Position{}) engine.checkpoint = start_;
    options_.instance = instance;
    return EngineHost::start(client_, engine, options_).value();
  }

  EngineHost start_active_host(auto& engine, const std::string& instance = "a") {
    EngineHost host = start_host(engine, instance);
    EXPECT_TRUE(host.take_over());
    return host;
  }

  Result<Lsn> commit_value(EngineHost& host, const std::string& value) {
    return host.commit_records(std::array<Record, 2>{name_, value});
  }

  std::future<Result<Lsn>> submit_value(EngineHost& host, const std::string& value) {
    const auto promise = std::make_shared<std::promise<Result<Lsn>>>();
    host.submit_commit(std::array<Record, 2>{name_, value},
                       [promise](const Result<Lsn>& lsn) { promise->set_value(lsn); });
    return promise->get_future();
  }

  Outcome commit_with_other_writer(const std::string& value) {
    return client_.open_writer({}, kTimeout).value().commit_records(std::array<Record, 1>{value}, kTimeout);
  }

  Values read_logged_values() {
    BlockingEngine engine;
    EXPECT_TRUE(
        replay_log(client_, start_, options_, std::bind_front(&BlockingEngine::apply_commit, &engine)));
    return engine.get_values();
  }

  Lsn get_consumer_lsn() { return client_.list_consumers(kTimeout).value().at(0).lsn; }

  void signal_nodes(int signal_number) const {
    for (const char* file_name : {"n1.pid", "n2.pid", "n3.pid"}) {
      pid_t process_id = 0;
      std::ifstream(config_path_.parent_path() / file_name) >> process_id;
      ASSERT_GT(process_id, 1);
      kill(process_id, signal_number);
    }
  }

  const std::filesystem::path config_path_ = secure_getenv("RWAL_CONFIG") ?: "RWAL_CONFIG is not set";
  const std::string name_ = testing::UnitTest::GetInstance()->current_test_info()->name();
  const std::string oversized_value_ = std::string(2 << 20, 'x');
  Client client_ = Client::connect(load_client_options(config_path_).value(), kTimeout).value();
  const Position start_{client_.get_log_id(kTimeout).value(), client_.get_commit_lsn(kTimeout).value()};
  EngineOptions options_{
      .name = name_, .commit_prefix = name_, .timeout = kTimeout, .checkpoint_interval = 1h};
};

TEST_F(EngineHostTest, AppliesConcurrentCommitsInLogOrderAndFailsOnlyOversizedOnes) {
  BlockingEngine engine;
  EngineHost host = start_active_host(engine);
  std::vector<std::jthread> threads(16);
  for (size_t thread_index = 0; thread_index < threads.size(); ++thread_index) {
    threads[thread_index] = std::jthread([&, thread_index] {
      for (size_t index = 0; index < 50; ++index) {
        if (index == 3 * thread_index) {
          EXPECT_EQ(get_error_code(commit_value(host, oversized_value_)), ErrorCode::kTooLarge);
        }
        const Result<Lsn> lsn = commit_value(host, std::to_string(100 * thread_index + index));
        ASSERT_TRUE(lsn) << lsn.error().message;
        EXPECT_GE(host.get_position().lsn, *lsn);
      }
    });
  }
  threads.clear();
  EXPECT_EQ(engine.get_values().size(), 800);
  EXPECT_EQ(engine.get_values(), read_logged_values());
}

TEST_F(EngineHostTest, CommitThatOutlastsItsTimeoutGetsDefiniteResult) {
  options_.timeout = 1s;
  BlockingEngine engine;
  EngineHost host = start_active_host(engine);
  signal_nodes(SIGSTOP);
  auto result = std::async(std::launch::async, [&] { return commit_value(host, "delayed"); });
  EXPECT_EQ(result.wait_for(1500ms), std::future_status::timeout);
  signal_nodes(SIGCONT);
  const Result<Lsn> lsn = result.get();
  EXPECT_NE(get_error_code(lsn), ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(engine.get_values(), lsn ? Values{"delayed"} : Values{});
  EXPECT_EQ(engine.get_values(), read_logged_values());
}

TEST_F(EngineHostTest, PipelineRefusesSuccessorsUntilEngineHasDiscardedThem) {
  DiscardingEngine engine;
  EngineHost host = start_active_host(engine);
  engine.has_discarded = false;
  std::array results{submit_value(host, "first"), submit_value(host, oversized_value_),
                     submit_value(host, "dependent")};
  EXPECT_TRUE(results[0].get());
  EXPECT_EQ(get_error_code(results[1].get()), ErrorCode::kTooLarge);
  EXPECT_EQ(get_error_code(results[2].get()), ErrorCode::kPredecessorFailed);
  EXPECT_EQ(get_error_code(submit_value(host, "before reset").get()), ErrorCode::kPredecessorFailed);
  while (!engine.has_discarded) ASSERT_TRUE(host.keep_active(1ms));
  EXPECT_TRUE(submit_value(host, "after reset").get());
  EXPECT_THAT(read_logged_values(), ElementsAre("first", "after reset"));
  EXPECT_THAT(engine.get_values(), ElementsAre());
}

TEST_F(EngineHostTest, EngineWithoutPrefixReceivesCommitsOfOtherWritersInOrder) {
  options_.commit_prefix.clear();
  BlockingEngine engine;
  EngineHost host = start_active_host(engine);
  ASSERT_TRUE(commit_with_other_writer("other").is_confirmed());
  EXPECT_TRUE(commit_value(host, "own"));
  EXPECT_THAT(engine.get_values(), ElementsAre("other", "own"));
}

TEST_F(EngineHostTest, FollowerTakesOverWithAllCommitsWhenActiveInstanceStops) {
  BlockingEngine first_engine;
  BlockingEngine second_engine;
  EngineHost first = start_active_host(first_engine);
  EngineHost second = start_host(second_engine, "b");
  ASSERT_TRUE(commit_value(first, "old"));
  ASSERT_TRUE(commit_with_other_writer("other").is_confirmed());
  ASSERT_TRUE(first.stop());
  EXPECT_EQ(get_error_code(commit_value(first, "stopped")), ErrorCode::kClosed);
  ASSERT_TRUE(second.follow_log(kTimeout).value());
  ASSERT_TRUE(commit_value(second, "new"));
  EXPECT_THAT(second_engine.get_values(), ElementsAre("old", "new"));
}

TEST_F(EngineHostTest, BlockedApplyEndsLeaseAlthoughLoopRuns) {
  BlockingEngine first_engine;
  BlockingEngine second_engine;
  std::promise<void> resumed;
  first_engine.on_apply = [&](Record) { resumed.get_future().wait(); };
  EngineHost first = start_active_host(first_engine);
  EngineHost second = start_host(second_engine, "b");
  auto loop_status = std::async(std::launch::async, [&] { return first.keep_active(kTimeout); });
  const std::jthread worker([&] { std::ignore = commit_value(first, "blocked"); });
  EXPECT_TRUE(second.follow_log(kTimeout).value());
  resumed.set_value();
  EXPECT_EQ(get_error_code(loop_status.get()), ErrorCode::kWriterFenced);
  EXPECT_EQ(get_error_code(commit_value(first, "fenced")), ErrorCode::kWriterFenced);
}

TEST_F(EngineHostTest, OnlyOneTakeoverOfAnObservedHolderSucceeds) {
  LeasedWriter first = LeasedWriter::create(client_, {.name = name_}, 10ms).value();
  LeasedWriter second = LeasedWriter::create(client_, {.name = name_}, 10ms).value();
  ASSERT_TRUE(second.wait_for_lease_end(kTimeout).value());
  ASSERT_TRUE(
      wait_until([&] { return first.wait_for_lease_end(kTimeout).value() && first.take_over(kTimeout); }));
  // The new holder's lease ends too, but `second` has not observed that holder.
  ASSERT_TRUE(LeasedWriter::create(client_, {.name = name_}).value().wait_for_lease_end(kTimeout).value());
  EXPECT_EQ(get_error_code(second.take_over(kTimeout)), ErrorCode::kWriterFenced);
}

TEST_F(EngineHostTest, AdvancesConsumerOnlyAfterSuccessfulSave) {
  BlockingEngine engine;
  EngineHost host = start_active_host(engine);
  const Lsn saved_lsn = commit_value(host, "saved").value();
  host.request_checkpoint();
  ASSERT_TRUE(wait_until([&] { return get_consumer_lsn() == saved_lsn; }));
  engine.fails_to_save = true;
  ASSERT_TRUE(commit_value(host, "unsaved"));
  host.request_checkpoint();
  EXPECT_EQ(get_error_code(host.keep_active(kTimeout)), ErrorCode::kNoSpace);
  EXPECT_EQ(get_error_code(host.stop()), ErrorCode::kNoSpace);
  EXPECT_EQ(get_consumer_lsn(), saved_lsn);
  EXPECT_EQ(engine.checkpoint, (Position{start_.log_id, saved_lsn}));
}

TEST_F(EngineHostTest, ExceptionFromApplyEndsHostWithoutCheckpoint) {
  BlockingEngine engine;
  EngineHost host = start_active_host(engine);
  ASSERT_TRUE(commit_value(host, "applied"));
  engine.on_apply = [](Record) { throw std::runtime_error("injected"); };
  EXPECT_EQ(get_error_code(commit_value(host, "logged")), ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(get_error_code(host.keep_active()), ErrorCode::kIoError);
  std::ignore = host.stop();
  EXPECT_EQ(engine.checkpoint, start_);
}

TEST_F(EngineHostTest, RefusesCheckpointOfAnotherLogOrBeyondItsEnd) {
  const Lsn end_lsn = commit_with_other_writer("other").lsn;
  options_.instance = "a";
  for (const Position& position : {Position{start_.log_id + 1, end_lsn}, Position{start_.log_id, end_lsn + 1},
                                   Position{{}, end_lsn + 1}}) {
    BlockingEngine engine;
    engine.checkpoint = position;
    EXPECT_EQ(get_error_code(EngineHost::start(client_, engine, options_)), ErrorCode::kLogMismatch);
  }
  EXPECT_TRUE(client_.list_consumers(kTimeout).value().empty());
}

TEST_F(EngineHostTest, RefusesCallsThatWouldMakeInstancesDiverge) {
  BlockingEngine engine;
  EXPECT_EQ(get_error_code(EngineHost::start(client_, engine, options_)), ErrorCode::kInvalidArgument);
  EngineHost host = start_active_host(engine);
  EXPECT_EQ(get_error_code(host.commit_records(std::array<Record, 1>{"no prefix"})),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code(submit_value(host, "not pipelined").get()), ErrorCode::kInvalidArgument);
  DiscardingEngine pipelined_engine;
  EngineHost follower = start_host(pipelined_engine, "b");
  EXPECT_EQ(get_error_code(commit_value(follower, "pipelined")), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code(submit_value(follower, "not active").get()), ErrorCode::kInvalidArgument);
  EXPECT_THAT(read_logged_values(), ElementsAre());
}

TEST_F(EngineHostTest, IdleEngineReleasesCommitsOfOtherWritersWhenLogRequestsCheckpoint) {
  BlockingEngine engine;
  EngineHost host = start_active_host(engine);
  const std::string filler(1'000'000, 'x');
  while (!client_.is_checkpoint_requested()) ASSERT_TRUE(commit_with_other_writer(filler).is_confirmed());
  EXPECT_TRUE(wait_until([&] { return host.keep_active() && get_consumer_lsn() > start_.lsn; }));
  EXPECT_TRUE(commit_value(host, "own"));
  EXPECT_THAT(engine.get_values(), ElementsAre("own"));
}

}  // namespace
}  // namespace rwal
