// test_many_log_clients.py runs these tests on the cluster of RWAL_CONFIG, which has `log-1` to `log-8`.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <condition_variable>
#include <filesystem>
#include <future>
#include <mutex>

#include "rwal/cluster.h"

namespace rwal {
namespace {

constexpr Timeout kTimeout = std::chrono::seconds(60);

ClientOptions load_options() { return load_client_options(secure_getenv("RWAL_CONFIG")).value(); }

Lsn commit_record(Writer& writer, const std::string& record) {
  const Outcome outcome = writer.commit_records(std::array{Record(record)}, kTimeout);
  EXPECT_TRUE(outcome.is_confirmed()) << outcome.reason.message;
  return outcome.lsn;
}

std::ptrdiff_t count_directory_entries(const char* path) {
  return std::distance(std::filesystem::directory_iterator(path), {});
}

class ClusterClientTest : public testing::Test {
 public:
  std::vector<Client> create_logs(const std::string& prefix, size_t count) {
    std::vector<std::string> log_names;
    while (log_names.size() < count) log_names.push_back(prefix + std::to_string(log_names.size()));
    return cluster.create_logs(log_names, {}, kTimeout).value();
  }

  Cluster cluster = Cluster::connect(load_options(), kTimeout).value();
};

TEST_F(ClusterClientTest, CreatesListsAndOpensLogs) {
  const LogId log_id = cluster.create_log("created", {}, kTimeout).value().get_log_id().value();
  EXPECT_EQ(cluster.create_log("created", {}, kTimeout).value().get_log_id().value(), log_id);
  EXPECT_EQ(cluster.open_log("created", kTimeout).value().get_log_id().value(), log_id);
  EXPECT_THAT(cluster.list_logs(kTimeout).value(),
              testing::Contains(testing::FieldsAre("created", log_id, testing::SizeIs(3))));
  EXPECT_EQ(cluster.open_log("absent", kTimeout).error().code, ErrorCode::kNotFound);
  EXPECT_EQ(cluster.create_log("a/b", {}, kTimeout).error().code, ErrorCode::kInvalidArgument);
}

TEST_F(ClusterClientTest, OpensInitialLogWhoseWriterOutlivesCluster) {
  const ClientOptions options = load_options();
  Writer writer = Cluster::connect(options, kTimeout)
                      .value()
                      .open_log(options.log_name, kTimeout)
                      .value()
                      .open_writer()
                      .value();
  const Lsn lsn = commit_record(writer, "a");
  EXPECT_EQ(Client::connect(options, kTimeout).value().get_commit_lsn(kTimeout).value(), lsn);
}

TEST_F(ClusterClientTest, ClientOfOneLogFindsItFromEachNode) {
  const LogId log_id = cluster.open_log("log-1", kTimeout).value().get_log_id().value();
  ClientOptions options = load_options();
  for (const std::string& address : std::exchange(options.servers, {})) {
    options.servers = {address};
    options.log_name = "log-1";
    Client client = Client::connect(options, kTimeout).value();
    EXPECT_EQ(client.get_log_id(kTimeout).value(), log_id);
    Writer writer = client.open_writer({}, kTimeout).value();
    commit_record(writer, address);
    options.log_name = "absent";
    EXPECT_EQ(Client::connect(options, kTimeout).error().code, ErrorCode::kNotFound);
  }
}

TEST_F(ClusterClientTest, OneThreadReadsAndCheckpointsLogsThatShareThreadsAndSockets) {
  constexpr size_t kLogCount = 40;
  std::mutex mutex;
  std::condition_variable reader_ready;
  std::vector<size_t> ready_indexes;
  const auto initial_socket_count = count_directory_entries("/proc/self/fd");
  std::vector<Client> logs = create_logs("shared-", kLogCount);
  std::vector<Reader> readers;
  std::vector<Writer> writers;
  for (size_t index = 0; index < kLogCount; ++index) {
    readers.emplace_back(logs[index].open_reader().value()).set_ready_callback([&, index] {
      const std::scoped_lock lock(mutex);
      ready_indexes.push_back(index);
      reader_ready.notify_one();
    });
    EXPECT_THAT(readers.back().poll_commits().value(), testing::IsEmpty());
    commit_record(writers.emplace_back(logs[index].open_writer({}, kTimeout).value()), std::to_string(index));
  }
  EXPECT_LT(count_directory_entries("/proc/self/task"), kLogCount);
  EXPECT_LT(count_directory_entries("/proc/self/fd") - initial_socket_count, kLogCount);

  std::vector<std::future<Result<ReleasedRange>>> checkpoints;
  for (size_t count = 0; count < kLogCount; ++count) {
    std::unique_lock lock(mutex);
    ASSERT_TRUE(reader_ready.wait_for(lock, kTimeout, [&] { return ready_indexes.size() > count; }));
    const size_t index = ready_indexes[count];
    lock.unlock();
    const std::span<const Commit> commits = readers[index].poll_commits().value();
    ASSERT_EQ(commits.size(), 1U);
    EXPECT_EQ(commits[0].records[0], std::to_string(index));
    const auto promise = std::make_shared<std::promise<Result<ReleasedRange>>>();
    checkpoints.push_back(promise->get_future());
    logs[index].submit_checkpoint("engine", commits[0].lsn, {}, kTimeout,
                                  [promise](const auto& released) { promise->set_value(released); });
  }
  for (auto& checkpoint : checkpoints) EXPECT_EQ(checkpoint.get().value().last_lsn, Lsn{1});
}

TEST_F(ClusterClientTest, StoppedReadersDoNotBlockOtherLogs) {
  std::vector<Client> logs = create_logs("stopped-", 6);
  Writer stopped_writer = logs[0].open_writer({}, kTimeout).value();
  std::vector<Reader> stopped_readers;
  const std::vector<LogInfo> listed_logs = cluster.list_logs(kTimeout).value();
  for (const LogInfo& log : listed_logs) {
    if (log.log_name != "stopped-0") continue;
    for (const std::string& node : log.replicas)
      stopped_readers.push_back(logs[0].open_reader({.node = node}).value());
  }
  constexpr uint64_t kCommitCount = 64;  // Four times the credit of a reader.
  for (uint64_t count = 0; count < kCommitCount; ++count)
    commit_record(stopped_writer, std::string(1U << 19U, 'x'));
  for (Client& log : std::span(logs).subspan(1)) {
    Writer writer = log.open_writer({}, kTimeout).value();
    commit_record(writer, "a");
    EXPECT_THAT(log.open_reader().value().read_commits(kTimeout).value(), testing::SizeIs(1));
  }
  for (Reader& reader : stopped_readers) {
    for (Lsn lsn; lsn < Lsn{kCommitCount};) {
      const std::span<const Commit> commits = reader.read_commits(kTimeout).value();
      ASSERT_FALSE(commits.empty());
      lsn = commits.back().lsn;
    }
  }
}

}  // namespace
}  // namespace rwal
