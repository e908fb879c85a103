// Usage: rwal-interrupted-caller CONFIG_PATH [GOOGLETEST_OPTION]...
// Interrupts calls of the C and C++ APIs, against a running cluster.

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <future>

#include "rwal/client.h"
#include "rwal/rwal.h"
#include "support/wait_until.h"

namespace {

/// On this thread, each allocation of at least this size fails.
thread_local size_t failing_allocation_size = SIZE_MAX;

}  // namespace

// NOLINTBEGIN(*-no-malloc)
[[gnu::noinline]] void* operator new(size_t size) {
  void* memory = size < failing_allocation_size ? std::malloc(size) : nullptr;
  if (memory == nullptr) throw std::bad_alloc();
  return memory;
}
[[gnu::noinline]] void* operator new(size_t size, const std::nothrow_t& /*tag*/) noexcept {
  return std::malloc(size);
}
[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete(void* memory, size_t /*size*/) noexcept { std::free(memory); }
// NOLINTEND(*-no-malloc)

namespace rwal {
namespace {

constexpr Timeout kTimeout = std::chrono::seconds(30);
constexpr int64_t kTimeoutNs = kTimeout.count();
constexpr rwal_record kRecord{"a", 1};
constexpr std::array<Record, 1> kRecords{"a"};
const char* config_path = nullptr;

ptrdiff_t count_threads() {
  return std::distance(std::filesystem::directory_iterator("/proc/self/task"), {});
}

class InterruptedCallerTest : public testing::Test {
 protected:
  void SetUp() override {
    const rwal_writer_options writer_options{.name = "engine"};
    ASSERT_EQ(connect_client(&client_), RWAL_OK);
    ASSERT_EQ(rwal_open_writer(client_, &writer_options, kTimeoutNs, &writer_), RWAL_OK);
    next_lsn_ = rwal_get_start_lsn(writer_) + 1;
    ASSERT_EQ(rwal_open_reader(client_, next_lsn_, nullptr, &reader_), RWAL_OK);
    ASSERT_EQ(rwal_open_completion_queue(&queue_), RWAL_OK);
  }

  void TearDown() override {
    rwal_close_completion_queue(queue_);
    rwal_close_reader(reader_);
    rwal_close_writer(writer_);
    rwal_close_client(client_);
  }

  static rwal_status connect_client(rwal_client** client) {
    const rwal_client_options options{.config_path = config_path};
    return rwal_connect_client(&options, kTimeoutNs, client);
  }

  rwal_outcome commit_record() { return rwal_commit_records(writer_, &kRecord, 1, kTimeoutNs); }
  rwal_status read_commits() { return rwal_read_commits(reader_, kTimeoutNs, &commits_, &commit_count_); }
  rwal_status reset_writer() {
    uint64_t end_lsn = 0;
    return rwal_reset_writer(writer_, kTimeoutNs, &end_lsn);
  }

  rwal_client* client_ = nullptr;
  rwal_writer* writer_ = nullptr;
  rwal_reader* reader_ = nullptr;
  rwal_completion_queue* queue_ = nullptr;
  uint64_t next_lsn_ = 0;
  const rwal_commit* commits_ = nullptr;
  size_t commit_count_ = 0;
};

TEST_F(InterruptedCallerTest, ForkedChildGetsErrorsAndDoesNotAffectParent) {
  const pid_t child = fork();
  if (child == 0) {
    alarm(60);
    uint64_t lsn = 0;
    std::array<char, RWAL_LOG_ID_SIZE> log_id{};
    rwal_released_range released{};
    for (const rwal_status status :
         {commit_record().reason, read_commits(), reset_writer(),
          rwal_get_commit_lsn(client_, kTimeoutNs, &lsn), rwal_get_log_id(client_, kTimeoutNs, log_id.data()),
          rwal_check_position(client_, 1, nullptr, kTimeoutNs),
          rwal_advance_checkpoint(client_, "audit", 0, kTimeoutNs, &released),
          rwal_advance_writer_checkpoint(writer_, "audit", 0, kTimeoutNs),
          rwal_get_reader_start_lsn(reader_, kTimeoutNs, &lsn),
          rwal_open_writer(client_, nullptr, kTimeoutNs, &writer_),
          rwal_open_reader(client_, 0, "n1", &reader_)}) {
      EXPECT_EQ(status, RWAL_CLOSED);
    }
    const rwal_completion* completions = nullptr;
    rwal_submit_packed_commit(writer_, kRecord.data, &kRecord.size, 1, kTimeoutNs, queue_, 7);
    EXPECT_EQ(rwal_take_completions(queue_, &completions), 1);
    EXPECT_EQ(completions->outcome.reason, RWAL_CLOSED);
    TearDown();
    _exit(HasFailure() ? 1 : 0);
  }
  int wait_status = -1;
  waitpid(child, &wait_status, 0);
  EXPECT_EQ(wait_status, 0);
  EXPECT_EQ(commit_record().lsn, next_lsn_);
}

TEST_F(InterruptedCallerTest, CommitWithoutMemoryIsRefusedWithItsSuccessors) {
  const std::string payload(500'000, 'a');
  // The first fails in the client's buffer, and the second in the conversion of the records.
  for (const auto& records :
       {std::vector<rwal_record>{{payload.data(), payload.size()}}, std::vector(16'000, kRecord)}) {
    failing_allocation_size = 100'000;
    const rwal_outcome outcome = rwal_commit_records(writer_, records.data(), records.size(), kTimeoutNs);
    failing_allocation_size = SIZE_MAX;
    EXPECT_EQ(outcome.kind, RWAL_REFUSED);
    EXPECT_EQ(outcome.reason, RWAL_OVERLOADED);
    EXPECT_EQ(commit_record().reason, RWAL_PREDECESSOR_FAILED);
    ASSERT_EQ(reset_writer(), RWAL_OK);
  }
  EXPECT_EQ(commit_record().lsn, next_lsn_);
}

TEST_F(InterruptedCallerTest, ReadWithoutMemoryLosesNoCommit) {
  const std::vector records(16'000, kRecord);
  ASSERT_EQ(rwal_commit_records(writer_, records.data(), records.size(), kTimeoutNs).lsn, next_lsn_);
  failing_allocation_size = 100'000;
  EXPECT_EQ(read_commits(), RWAL_OVERLOADED);
  failing_allocation_size = SIZE_MAX;
  ASSERT_EQ(commit_record().kind, RWAL_CONFIRMED);
  ASSERT_EQ(read_commits(), RWAL_OK);
  EXPECT_EQ(commits_->lsn, next_lsn_);
}

TEST_F(InterruptedCallerTest, ExceptionBecomesStatus) {
  const std::string name(200'000, 'a');
  failing_allocation_size = 100'000;
  EXPECT_EQ(rwal_remove_consumer(client_, name.c_str(), kTimeoutNs), RWAL_OVERLOADED);
  failing_allocation_size = SIZE_MAX;
  EXPECT_STREQ(rwal_get_error_message(), "cannot allocate memory");
}

TEST_F(InterruptedCallerTest, ConnectReturnsStatusAtEachDescriptorLimit) {
  rlimit original{};
  getrlimit(RLIMIT_NOFILE, &original);
  const int free_descriptor = dup(STDERR_FILENO);
  close(free_descriptor);
  const ClientOptions loaded = load_client_options(config_path).value();
  const char* server = loaded.servers.front().c_str();
  const rwal_client_options options{.servers = &server, .server_count = 1};
  for (rlim_t free_count = 0; free_count < 10; ++free_count) {
    const rlimit limit{free_descriptor + free_count, original.rlim_max};
    setrlimit(RLIMIT_NOFILE, &limit);
    rwal_client* client = nullptr;
    const rwal_status status = rwal_connect_client(&options, 20'000'000, &client);
    setrlimit(RLIMIT_NOFILE, &original);
    EXPECT_EQ(status == RWAL_OK, client != nullptr);
    EXPECT_TRUE(free_count > 0 || status != RWAL_OK);
    rwal_close_client(client);
  }
}

TEST_F(InterruptedCallerTest, ThreadCancellationIsDeferredUntilCallsReturn) {
  std::thread([&] {
    pthread_cancel(pthread_self());
    if (reset_writer() == RWAL_OK && commit_record().kind == RWAL_CONFIRMED) read_commits();
    pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, nullptr);
  }).join();
  EXPECT_EQ(commit_count_, 1);
  EXPECT_EQ(commit_record().lsn, next_lsn_ + 1);
}

TEST_F(InterruptedCallerTest, NetworkThreadsDoNotReceiveSignalsOfApplication) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  kill(getpid(), SIGUSR1);
  EXPECT_EQ(commit_record().lsn, next_lsn_);
  EXPECT_EQ(sigwaitinfo(&signals, nullptr), SIGUSR1);
}

TEST_F(InterruptedCallerTest, CallbackCanHoldLastReferenceToItsWriterAndClient) {
  const ptrdiff_t thread_count = count_threads();
  std::promise<bool> is_confirmed;
  auto writer = std::make_shared<Writer>(
      Client::connect(load_client_options(config_path).value(), kTimeout).value().open_writer().value());
  std::promise<void> released;
  writer->submit_commit(kRecords, kTimeout, [&, writer](const Outcome& outcome) {
    released.get_future().wait();
    is_confirmed.set_value(outcome.is_confirmed());
  });
  writer = nullptr;
  released.set_value();
  EXPECT_TRUE(is_confirmed.get_future().get());
  EXPECT_TRUE(wait_until([&] { return count_threads() <= thread_count; }));
}

/// Runs `action` in an outcome callback of `writer`, and waits for it.
void run_in_callback(rwal_writer* writer, const std::function<void()>& action) {
  std::packaged_task<void()> task(action);
  std::future<void> result = task.get_future();
  const auto run_task = [](void* context, const rwal_outcome* /*outcome*/) {
    std::exchange(*static_cast<std::packaged_task<void()>*>(context), {})();
  };
  rwal_submit_commit(writer, &kRecord, 1, kTimeoutNs, run_task, &task);
  result.get();
}

TEST_F(InterruptedCallerTest, CallbackCanCloseQueueAndListLaggingConsumers) {
  run_in_callback(writer_, [&] {
    EXPECT_EQ(rwal_list_lagging_consumers(
                  client_, [](void*, const char*) {}, nullptr),
              RWAL_OK);
    rwal_submit_packed_commit(writer_, kRecord.data, &kRecord.size, 1, kTimeoutNs, queue_, 7);
    rwal_close_completion_queue(std::exchange(queue_, nullptr));
  });
  EXPECT_EQ(commit_record().lsn, next_lsn_ + 2);
}

TEST_F(InterruptedCallerTest, NetworkThreadWithoutMemoryForFrameLosesNoCommit) {
  const std::string payload(500'000, 'a');
  const rwal_record record{payload.data(), payload.size()};
  run_in_callback(writer_, [] { failing_allocation_size = 400'000; });
  ASSERT_EQ(read_commits(), RWAL_OK);
  ASSERT_EQ(rwal_commit_records(writer_, &record, 1, kTimeoutNs).lsn, next_lsn_ + 1);
  EXPECT_TRUE(wait_until(
      [&] { return rwal_read_commits(reader_, 50'000'000, &commits_, &commit_count_) == RWAL_OVERLOADED; }));
  run_in_callback(writer_, [] { failing_allocation_size = SIZE_MAX; });
  ASSERT_EQ(read_commits(), RWAL_OK);
  EXPECT_EQ(commits_->lsn, next_lsn_ + 1);
}

TEST_F(InterruptedCallerTest, ThreadCanExitInListCallback) {
  rwal_released_range released{};
  ASSERT_EQ(rwal_advance_checkpoint(client_, "listed", 0, kTimeoutNs, &released), RWAL_OK);
  bool has_returned = false;
  std::thread([&] {
    rwal_list_consumers(
        client_, kTimeoutNs, [](void*, const char*, uint64_t) { pthread_exit(nullptr); }, nullptr);
    has_returned = true;
  }).join();
  EXPECT_FALSE(has_returned);
}

/// An exit handler runs in the same state: after the destructors of its thread's `thread_local` objects.
TEST_F(InterruptedCallerTest, CallCanFailWhileItsThreadExits) {
  const auto fail_call = [this](size_t name_size) {
    const std::string name(name_size, 'a');
    const rwal_option option{name.c_str(), ""};
    EXPECT_EQ(rwal_open_reader_with_options(client_, &option, 1, &reader_), RWAL_INVALID_ARGUMENT);
  };
  std::string message;
  std::thread([&] {
    thread_local const std::shared_ptr<void> kExitAction(nullptr, [&](void*) {
      message = rwal_get_error_message();
      fail_call(300);
    });
    fail_call(100);
  }).join();
  EXPECT_TRUE(message.starts_with("unknown option"));
}

TEST_F(InterruptedCallerTest, UnknownOrInvalidNamedOptionIsRejected) {
  for (const rwal_option option : {rwal_option{"later_option", "1"}, rwal_option{"from_lsn", "-1"}}) {
    EXPECT_EQ(rwal_open_reader_with_options(client_, &option, 1, &reader_), RWAL_INVALID_ARGUMENT);
    EXPECT_NE(std::string(rwal_get_error_message()).find(option.name), std::string::npos);
  }
}

}  // namespace
}  // namespace rwal

int main(int argc, char** argv) {
  testing::InitGoogleTest(&argc, argv);
  if (argc != 2) return 2;
  rwal::config_path = argv[1];
  return RUN_ALL_TESTS();
}
