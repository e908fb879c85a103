#include "node/metadata_batcher.h"

#include <gmock/gmock.h>

#include "unit/replica/null_environment.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;

/// The replica with id N belongs to the record "log-N".
class MetadataBatcherTest : public testing::Test, public RecordStorePort {
 protected:
  struct Entry {
    std::unique_ptr<MetadataPort> port;
    std::unique_ptr<Replica> replica;
  };

  static std::string format_name(ReplicaId id) { return fmt::format("log-{}", id); }
  static MetadataReply create_reply(int64_t revision = 1) { return {{.log_id = LogId{7}}, revision}; }

  void execute_operations(size_t lane, std::vector<RecordOperation> operations) override {
    EXPECT_TRUE(operations_.at(lane).empty());
    operations_.at(lane) = std::move(operations);
  }
  void poll_records(RecordPoll poll) override { poll_ = std::move(poll); }
  void read_archive_mark(ReplicaId /*replica*/, LogId /*log_id*/) override {}

  void add_replica(ReplicaId id, const std::string& record_name) {
    const ReplicaOptions options{.log_id = LogId{7}, .node = "n1", .record_name = record_name};
    Entry& entry = entries_[id] = {batcher_.open_port(id, options)};
    entry.replica = std::make_unique<Replica>(
        options, ReplicaEnvironment{environment_, environment_, *entry.port, environment_});
    entry.replica->start(now_, {}, std::nullopt);
  }

  /// Answers all batches. Returns the number of their operations.
  size_t answer_operations(const Result<MetadataReply>& reply = create_reply()) {
    size_t total_count = 0;
    for (size_t previous_count = 1; std::exchange(previous_count, total_count) != total_count;) {
      batcher_.dispatch_requests();
      for (size_t lane = 0; lane < kRecordLaneCount; ++lane) {
        const size_t count = std::exchange(operations_.at(lane), {}).size();
        if (count > 0) batcher_.handle_results(lane, RecordResults(count, reply));
        total_count += count;
      }
    }
    return total_count;
  }

  /// Returns the poll, after answering it with `changes`.
  RecordPoll run_poll(const Result<RecordChanges>& changes, Duration duration = {}) {
    woken_replicas_.clear();
    if (!poll_) now_ = batcher_.get_next_deadline();
    batcher_.dispatch_requests();
    now_ += duration;
    batcher_.handle_poll_result(changes);
    return std::exchange(poll_, std::nullopt).value();
  }

  void start_replicas(ReplicaId count) {
    for (ReplicaId id = 1; id <= count; ++id) add_replica(id, format_name(id));
    ASSERT_EQ(answer_operations(), count);
    run_poll(unchanged_);
  }

  bool has_problem(ReplicaId id, const std::string& kind) {
    return std::ranges::count(entries_.at(id).replica->get_status().problems, kind, &Problem::kind) > 0;
  }

  TimePoint now_;
  NullEnvironment environment_;
  std::set<ReplicaId> woken_replicas_;
  MetadataBatcher batcher_{now_, *this, [this](ReplicaId id) {
                             woken_replicas_.insert(id);
                             return entries_.at(id).replica.get();
                           }};
  std::map<ReplicaId, Entry> entries_;
  std::array<std::vector<RecordOperation>, kRecordLaneCount> operations_;
  std::optional<RecordPoll> poll_;
  const RecordChanges unchanged_{create_reply()};
};

TEST_F(MetadataBatcherTest, SendsTheSwapsOfTheBusiestLogsFirst) {
  start_replicas(600);
  for (auto& [id, entry] : entries_) {
    entry.port->set_priority(id);
    id == 600 ? entry.port->read_record(9) : entry.port->swap_record(9, {});
  }
  batcher_.dispatch_requests();
  ASSERT_EQ(operations_[0].size(), kMaxRecordOperationCount);
  EXPECT_EQ(operations_[0].front().record_name, "log-599");
  EXPECT_EQ(operations_[1].front().record_name, "log-472");
  EXPECT_TRUE(operations_[kRecordCheckLane].empty());
  EXPECT_EQ(answer_operations(), 600);
}

TEST_F(MetadataBatcherTest, DividesTheSwapsOfAFailoverAmongTheIdleLanes) {
  start_replicas(80);
  for (ReplicaId id = 1; id <= 16; ++id) entries_.at(id).port->swap_record(9, {});
  batcher_.dispatch_requests();
  for (ReplicaId id = 17; id <= 80; ++id) entries_.at(id).port->swap_record(9, {});
  batcher_.dispatch_requests();
  using testing::SizeIs;
  EXPECT_THAT(operations_,
              testing::ElementsAre(SizeIs(16), SizeIs(22), SizeIs(21), SizeIs(21), SizeIs(0), SizeIs(0)));
}

TEST_F(MetadataBatcherTest, HeavyLogHasItsOwnRequestWhileAllOtherLanesAreBusy) {
  start_replicas(600);
  for (ReplicaId id = 2; id <= 600; ++id) entries_.at(id).port->swap_record(9, {});
  batcher_.dispatch_requests();
  EXPECT_TRUE(operations_[kHeavyLogLane].empty());
  entries_.at(1).port->set_priority(kMinHeavyLogBytesPerSecond);
  entries_.at(1).port->swap_record(9, {});
  batcher_.dispatch_requests();
  ASSERT_EQ(operations_[kHeavyLogLane].size(), 1);
  EXPECT_EQ(operations_[kHeavyLogLane].front().record_name, "log-1");
}

TEST_F(MetadataBatcherTest, NewReplicaOfALogStartsOnlyFromAReadThatBeganAfterItsCreation) {
  add_replica(1, "log");
  batcher_.dispatch_requests();
  entries_.erase(1);
  add_replica(2, "log");
  batcher_.handle_results(0, {create_reply()});
  operations_[0].clear();
  EXPECT_EQ(entries_.at(2).replica->get_role(), Role::kStarting);
  EXPECT_EQ(answer_operations(), 1);
  EXPECT_EQ(entries_.at(2).replica->get_role(), Role::kSpare);
}

TEST_F(MetadataBatcherTest, NoBatchHasAKeyTwice) {
  for (const ReplicaId id : {1, 2}) add_replica(id, "log");
  batcher_.dispatch_requests();
  EXPECT_EQ(operations_[0].size(), 1);
  EXPECT_EQ(operations_[1].size(), 1);
}

TEST_F(MetadataBatcherTest, IdleLogsCostOnePollEachSecondAndWakeNoReplica) {
  start_replicas(200);
  const TimePoint start_time = now_;
  int write_count = 0;
  while (now_ < start_time + 9s) {
    write_count += run_poll(unchanged_).probes_write ? 1 : 0;
    EXPECT_TRUE(woken_replicas_.empty());
    EXPECT_EQ(answer_operations(), 0);
  }
  EXPECT_EQ(write_count, 3);
}

TEST_F(MetadataBatcherTest, OnePollFindsTheSupersessionOfAnyLog) {
  start_replicas(200);
  run_poll(RecordChanges{create_reply(), {}, {{"log-77", 2}, {"log-78", 1}, {"other", 2}}});
  EXPECT_THAT(woken_replicas_, testing::ElementsAre(77));
  MetadataReply reply = create_reply(2);
  reply.record.supersessions = {{LogId{7}, LogId{8}, "restored"}};
  EXPECT_EQ(answer_operations(reply), 1);
  EXPECT_EQ(entries_.at(77).replica->get_role(), Role::kStopped);
}

TEST_F(MetadataBatcherTest, FailedCheckIsRepeatedAndAnIncompleteListChecksAllLogs) {
  start_replicas(5);
  run_poll(RecordChanges{.reply = create_reply(), .is_incomplete = true});
  EXPECT_EQ(answer_operations(make_error({ErrorCode::kUnavailable, "timeout"})), 4);
  run_poll(unchanged_);
  EXPECT_EQ(answer_operations(make_error({ErrorCode::kNotFound, "no key"})), 4);
  EXPECT_TRUE(has_problem(5, "etcd_record_lost"));
  run_poll(unchanged_);
  EXPECT_EQ(answer_operations(), 0);
}

TEST_F(MetadataBatcherTest, AllLogsReportAFailedWriteProbeUntilOneSucceeds) {
  start_replicas(5);
  const Result<RecordChanges> failure = make_error({ErrorCode::kNoSpace, "database space exceeded"});
  run_poll(failure);
  entries_.at(5).port->check_record();
  EXPECT_EQ(answer_operations(), 0);
  EXPECT_TRUE(run_poll(failure).probes_write);
  EXPECT_THAT(woken_replicas_, testing::ElementsAre(1, 5));
  EXPECT_TRUE(has_problem(4, "etcd_full"));
  EXPECT_TRUE(run_poll(unchanged_).probes_write);
  EXPECT_EQ(answer_operations(), 5);
  EXPECT_FALSE(has_problem(4, "etcd_full"));
}

TEST_F(MetadataBatcherTest, ReportsConsecutiveLateAnswersUntilAWriteIsFast) {
  start_replicas(2);
  run_poll(unchanged_, 600ms);
  EXPECT_FALSE(has_problem(2, "etcd_slow"));
  EXPECT_TRUE(run_poll(unchanged_, 600ms).probes_write);
  EXPECT_TRUE(has_problem(2, "etcd_slow"));
  EXPECT_TRUE(run_poll(unchanged_).probes_write);
  EXPECT_FALSE(has_problem(2, "etcd_slow"));
}

}  // namespace
}  // namespace rwal
