// The tests of EngineHost run against the `rwal dev` cluster that RWAL_CONFIG names.

#pragma once

#include <gmock/gmock.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <future>
#include <latch>
#include <thread>

#include "rwal/engine_host.h"
#include "support/error_code.h"
#include "support/wait_until.h"

namespace rwal {

using namespace std::chrono_literals;
using testing::ElementsAre;
using Values = std::vector<std::string>;

inline constexpr Timeout kTimeout = 30s;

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
    if (on_save) on_save();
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
  std::function<void()> on_save;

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

/// `kill` returns before a thread takes SIGSTOP, and the other threads run until then.
inline bool is_process_stopped(pid_t process_id) {
  const std::filesystem::directory_iterator tasks("/proc/" + std::to_string(process_id) + "/task");
  return std::all_of(begin(tasks), end(tasks), [](const std::filesystem::path& task) {
    std::string line;
    std::getline(std::ifstream(task / "stat"), line);
    return line.find(") T ") != std::string::npos;
  });
}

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

  void change_prefix(std::string commit_prefix) {
    options_.previous_commit_prefix = std::exchange(options_.commit_prefix, std::move(commit_prefix));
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
    std::vector<pid_t> process_ids;
    for (const char* file_name : {"n1.pid", "n2.pid", "n3.pid"}) {
      pid_t process_id = 0;
      std::ifstream(config_path_.parent_path() / file_name) >> process_id;
      ASSERT_GT(process_id, 1);
      kill(process_id, signal_number);
      process_ids.push_back(process_id);
    }
    if (signal_number != SIGSTOP) return;
    ASSERT_TRUE(wait_until([&] { return std::ranges::all_of(process_ids, is_process_stopped); }));
  }

  const std::filesystem::path config_path_ = secure_getenv("RWAL_CONFIG") ?: "RWAL_CONFIG is not set";
  const std::string name_ = testing::UnitTest::GetInstance()->current_test_info()->name();
  const std::string oversized_value_ = std::string(2 << 20, 'x');
  Client client_ = Client::connect(load_client_options(config_path_).value(), kTimeout).value();
  const Position start_{client_.get_log_id(kTimeout).value(), client_.get_commit_lsn(kTimeout).value()};
  EngineOptions options_{
      .name = name_, .commit_prefix = name_, .timeout = kTimeout, .checkpoint_interval = 1h};
};

}  // namespace rwal
