#include <gmock/gmock.h>

#include "replica/replica_components.h"
#include "unit/replica/null_environment.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using Names = std::vector<std::string>;

constexpr ConnectionId kWatcher = 100;
constexpr Duration kLeaseTimeout = 350ms;
constexpr const char* kEngine = "wallet";

/// Drives the services of a primary with a simulated clock. A host is identified by its connection.
class EngineServicesTest : public testing::Test, public NullEnvironment {
 protected:
  EngineServicesTest() {
    node_.now = TimePoint() + 1h;
    node_.replicator.lead_epoch(Epoch{1}, {"n2"}, "test");
    node_.log.handle_storage_progress(
        1, {.durable_end = node_.log.get_end(), .segment_bytes = kMiB, .free_bytes = 100 * kMiB});
    node_.replicator.activate_epoch();
    commit_record(FormatVersionRecord{kEngineFormatVersion});
    restart_services();
  }

  void send_with_priority(ConnectionId connection, const Message& message,
                          SendPriority /*priority*/) override {
    if (connection != kWatcher) return;
    const auto& state = std::get<EngineState>(message);
    const std::string name = state.active ? state.active->instance : "none";
    received_.push_back(state.is_known ? name : "unknown");
  }

  Sequencer& get_sequencer() { return node_.primary.find_services()->sequencer; }
  /// The next primary starts with the log, but without any connection.
  void restart_services() {
    services_.emplace(node_.options, node_.now, *this, node_.log, get_sequencer(),
                      [this] { return outage_time_.value_or(node_.now); });
  }

  void commit_entries() {
    get_sequencer().seal_batch();
    node_.log.handle_storage_progress(
        1, {.durable_end = node_.log.get_end(), .segment_bytes = kMiB, .free_bytes = 100 * kMiB});
    node_.log.commit_through(node_.log.get_end().batch_index);
  }

  void commit_record(const ControlRecord& record) {
    ASSERT_TRUE(get_sequencer().append_record(record, SpaceClass::kEpochStart));
    commit_entries();
  }

  void register_consumer(const std::string& consumer) {
    commit_record(CheckpointRecord{consumer, Lsn{}});
    commit_record(EngineConsumerRecord{kEngine, consumer});
  }

  void start_host(ConnectionId connection, const std::string& instance) {
    hosts_[connection] = {.name = kEngine,
                          .lease_timeout = kLeaseTimeout,
                          .report = InstanceReport{instance, instance + ":1", connection}};
    send_request(connection);
  }

  void take_over(ConnectionId connection, bool is_active = true) {
    commit_record(WriterOpenRecord{.writer_id = connection,
                                   .generation = connection,
                                   .name = kEngine,
                                   .lease_timeout = hosts_.at(connection).lease_timeout});
    LeaseRequest& request = hosts_.at(connection);
    request.writer_id = connection;
    if (request.report) request.report->is_active = is_active;
    send_request(connection);
  }

  void send_request(ConnectionId connection) {
    ASSERT_TRUE(services_->handle_lease_request(connection, {}, hosts_.at(connection)));
  }

  void kill_host(ConnectionId connection) {
    hosts_.erase(connection);
    services_->handle_disconnect(connection);
  }

  /// Each host in `hosts_` repeats its request at each tick.
  void advance_time(Duration duration) {
    for (const TimePoint end_time = node_.now + duration; node_.now < end_time;) {
      node_.now += node_.options.get_tick_interval();
      services_->handle_tick();
      for (const auto& [connection, request] : hosts_) send_request(connection);
    }
  }

  bool can_replace_holder(uint64_t holder_id) {
    return services_->leases.check_takeover({.name = kEngine, .open_token = 9, .expected_holder = holder_id})
        .has_value();
  }

  void watch_engine() { ASSERT_TRUE(services_->discovery.handle_watch(kWatcher, {.engine = kEngine})); }
  Names take_received() { return std::exchange(received_, {}); }

  Names list_problems() {
    std::vector<Problem> problems;
    services_->monitor.add_problems(problems);
    Names kinds;
    for (const Problem& problem : problems) kinds.push_back(problem.kind);
    return kinds;
  }

  Names list_states() {
    Names states;
    for (const EngineStatus& engine : services_->monitor.list_engines()) {
      for (const InstanceStatus& status : engine.instances)
        states.push_back(fmt::format("{} {}", status.instance, get_instance_state_name(status.state)));
    }
    return states;
  }

  std::string retire_engine() {
    const Result<void> retired = services_->monitor.retire_engine(kEngine, get_sequencer());
    return std::string(retired ? "retired" : get_error_name(retired.error().code));
  }

  ReplicaComponents node_{{.node = "n1", .log_budget = 256 * kMiB}, {*this, *this, *this, *this}};
  std::optional<EngineServices> services_;
  std::map<ConnectionId, LeaseRequest> hosts_;
  Names received_;
  std::optional<TimePoint> outage_time_;  ///< Since then no heartbeat has arrived.
};

TEST_F(EngineServicesTest, PublishesKillAndTakeoverWithoutTick) {
  start_host(1, "a");
  start_host(2, "b");
  take_over(1);
  watch_engine();
  kill_host(1);
  take_over(2, /*is_active=*/false);
  EXPECT_THAT(take_received(), ElementsAre("a", "none"));
  EXPECT_THAT(list_states(), ElementsAre("b taking_over"));
  hosts_.at(2).report->is_active = true;
  send_request(2);
  EXPECT_THAT(take_received(), ElementsAre("b"));
}

TEST_F(EngineServicesTest, PublishesExpiryAndRenewalOfLease) {
  start_host(1, "a");
  take_over(1);
  watch_engine();
  auto paused = hosts_.extract(1);
  advance_time(kLeaseTimeout / 2);
  EXPECT_THAT(take_received(), ElementsAre("a"));
  advance_time(kLeaseTimeout);
  EXPECT_THAT(list_states(), ElementsAre("a stalled"));
  hosts_.insert(std::move(paused));
  advance_time(kLeaseTimeout);
  EXPECT_THAT(take_received(), ElementsAre("none", "a"));
}

TEST_F(EngineServicesTest, DoesNotPublishFencedInstanceThatStillRenews) {
  start_host(1, "a");
  take_over(1);
  watch_engine();
  commit_record(WriterOpenRecord{.writer_id = 7, .generation = 7, .name = kEngine});
  advance_time(kLeaseTimeout / 2);
  EXPECT_THAT(take_received(), ElementsAre("a", "none"));
}

TEST_F(EngineServicesTest, NewPrimaryPublishesNoAbsenceWhileInstanceMayReconnect) {
  start_host(1, "a");
  take_over(1);
  auto reconnecting = hosts_.extract(1);
  restart_services();
  watch_engine();
  advance_time(InstanceTable::kReconnectionPeriod / 2);
  hosts_.insert(std::move(reconnecting));
  advance_time(InstanceTable::kReconnectionPeriod);
  EXPECT_THAT(take_received(), ElementsAre("unknown", "a"));

  hosts_.clear();
  restart_services();
  watch_engine();
  advance_time(InstanceTable::kReconnectionPeriod);
  EXPECT_THAT(take_received(), ElementsAre("unknown", "none"));
}

TEST_F(EngineServicesTest, ShortTakeoverRaisesNoProblem) {
  for (const ConnectionId connection : {1, 2, 3}) start_host(connection, std::to_string(connection));
  take_over(1);
  advance_time(10s);
  kill_host(1);
  advance_time(EngineMonitor::kProblemDelay - 1s);
  EXPECT_THAT(list_problems(), IsEmpty());
  take_over(2);
  for (int second = 0; second < 10; ++second) {
    advance_time(1s);
    EXPECT_THAT(list_problems(), IsEmpty());
  }
}

TEST_F(EngineServicesTest, FollowerWithoutProgressIsNotCurrent) {
  start_host(1, "a");
  take_over(1);
  start_host(2, "b");
  start_host(3, "c");
  hosts_.at(2).report->is_stalled = true;
  hosts_.erase(3);
  advance_time(10s);
  EXPECT_THAT(list_states(), ElementsAre("a active", "b stalled", "c stalled"));
  EXPECT_THAT(list_problems(), ElementsAre("engine_no_follower"));
  hosts_.at(2).report->is_stalled = false;
  advance_time(1s);
  EXPECT_THAT(list_problems(), IsEmpty());
}

TEST_F(EngineServicesTest, HalfOpenConnectionIsNoDuplicate) {
  start_host(1, "a");
  take_over(1);
  start_host(2, "b");
  hosts_.erase(2);
  start_host(3, "b");
  advance_time(10s);
  EXPECT_THAT(list_problems(), IsEmpty());
  start_host(4, "b");
  const auto duplicate = hosts_.extract(4);
  advance_time(100ms);
  EXPECT_FALSE(services_->handle_lease_request(4, {}, duplicate.mapped()));
}

TEST_F(EngineServicesTest, RefusesPausedInstanceAfterAnotherProcessHasItsName) {
  start_host(1, "a");
  const auto paused = hosts_.extract(1);
  start_host(2, "a");
  EXPECT_FALSE(services_->instances.admit_instance(2).value());
  advance_time(2s);
  EXPECT_TRUE(services_->instances.admit_instance(2).value());
  ASSERT_TRUE(services_->handle_lease_request(1, {}, paused.mapped()));
  advance_time(100ms);
  EXPECT_FALSE(services_->handle_lease_request(1, {}, paused.mapped()));
}

TEST_F(EngineServicesTest, ReportsDuplicateWhileReplacedHolderRunsUnderSameName) {
  start_host(1, "a");
  take_over(1);
  start_host(3, "b");
  auto paused = hosts_.extract(1);
  start_host(2, "a");
  advance_time(2s);
  take_over(2);
  hosts_.insert(std::move(paused));
  advance_time(10s);
  EXPECT_THAT(list_problems(), ElementsAre("engine_duplicate_instance"));
  EXPECT_THAT(services_->monitor.list_engines().at(0).list_duplicate_names(), ElementsAre("a"));
  kill_host(1);
  advance_time(1s);
  EXPECT_THAT(list_problems(), IsEmpty());
}

TEST_F(EngineServicesTest, LeaseEndsAlthoughPrimaryPausesRepeatedly) {
  start_host(1, "a");
  start_host(2, "b");
  take_over(1);
  hosts_.erase(1);
  for (int index = 0; index < 4; ++index) {
    node_.now += 1s;
    EXPECT_FALSE(can_replace_holder(1));
    advance_time(100ms);
  }
  EXPECT_TRUE(can_replace_holder(1));
}

TEST_F(EngineServicesTest, LeaseOutlastsOutageOfPrimaryAndRetransmissionAfterIt) {
  start_host(1, "a");
  start_host(2, "b");
  take_over(1);
  hosts_.clear();
  outage_time_ = node_.now;
  advance_time(800ms);
  outage_time_.reset();
  advance_time(1s);
  EXPECT_FALSE(can_replace_holder(1));
  advance_time(2 * kLeaseTimeout);
  EXPECT_TRUE(can_replace_holder(1));
}

TEST_F(EngineServicesTest, AppendsSkippedRangesAgainForEachNewConnectionOfPeer) {
  commit_record(CheckpointRecord{"wallet-a", Lsn{5}, SkippedRange{Lsn{3}, Lsn{9}}});
  commit_record(CheckpointRecord{"export", Lsn{5}});
  const auto count_records = [&](std::set<ConnectionId> connections) {
    const uint64_t previous_count = get_sequencer().get_record_count();
    node_.primary.find_services()->ranges.handle_tick(std::move(connections));
    return get_sequencer().get_record_count() - previous_count;
  };
  EXPECT_EQ(count_records({1, 2}), 1);
  EXPECT_EQ(count_records({1, 2}), 0);
  EXPECT_EQ(count_records({1}), 0);
  EXPECT_EQ(count_records({1, 3}), 1);
  commit_entries();
  EXPECT_EQ(node_.log.get_state().engines.skipped_ranges.at("wallet-a").last_lsn, Lsn{5});
}

TEST_F(EngineServicesTest, NewPrimaryAppliesTimeoutOfHolder) {
  start_host(1, "a");
  hosts_.at(1).lease_timeout = 10s;
  take_over(1);
  hosts_.clear();
  restart_services();
  start_host(2, "b");
  advance_time(9s);
  EXPECT_FALSE(can_replace_holder(1));
  advance_time(2s);
  EXPECT_TRUE(can_replace_holder(1));
}

TEST_F(EngineServicesTest, ReportsAddressThatTwoRunningInstancesPublish) {
  start_host(1, "a");
  take_over(1);
  start_host(2, "b");
  hosts_.at(1).report->address = hosts_.at(2).report->address = "";
  advance_time(10s);
  EXPECT_THAT(list_problems(), IsEmpty());
  hosts_.at(1).report->address = hosts_.at(2).report->address = "a:1";
  advance_time(10s);
  EXPECT_THAT(list_problems(), ElementsAre("engine_duplicate_address"));
  hosts_.erase(2);
  advance_time(10s);
  EXPECT_THAT(list_problems(), ElementsAre("engine_no_follower"));
}

TEST_F(EngineServicesTest, HostsOfRelease02CountAsActiveAndAsFollower) {
  hosts_[1] = hosts_[2] = {.name = kEngine, .lease_timeout = kLeaseTimeout};
  take_over(1);
  advance_time(10s);
  EXPECT_THAT(list_states(), IsEmpty());
  register_consumer("wallet-c");
  advance_time(10s);
  EXPECT_THAT(list_states(), ElementsAre(" active", " following", "c stopped"));
  EXPECT_THAT(list_problems(), IsEmpty());
}

TEST_F(EngineServicesTest, NewPrimaryReportsDeadEngineUntilItIsRetired) {
  register_consumer("wallet-a");
  commit_record(CheckpointRecord{"wallet-audit", Lsn{}});
  restart_services();
  EXPECT_EQ(retire_engine(), "unavailable");
  advance_time(10s);
  EXPECT_THAT(list_problems(), ElementsAre("engine_inactive"));
  start_host(1, "a");
  EXPECT_EQ(retire_engine(), "invalid_argument");
  kill_host(1);
  EXPECT_EQ(retire_engine(), "retired");
  commit_entries();
  advance_time(10s);
  EXPECT_THAT(list_problems(), IsEmpty());
  EXPECT_THAT(node_.log.get_state().consumers, ElementsAre(testing::Key("wallet-audit")));
  EXPECT_EQ(retire_engine(), "not_found");
}

TEST_F(EngineServicesTest, RemembersEngineWithoutRecordedConsumerUntilItIsRetired) {
  start_host(1, "a");
  take_over(1);
  advance_time(1s);
  kill_host(1);
  advance_time(10s);
  EXPECT_THAT(list_problems(), ElementsAre("engine_inactive"));
  EXPECT_EQ(retire_engine(), "retired");
  advance_time(10s);
  EXPECT_THAT(list_problems(), IsEmpty());
}

TEST_F(EngineServicesTest, RejectsInvalidReportAndExcessWatches) {
  EXPECT_FALSE(
      services_->handle_lease_request(1, {}, {.name = kEngine, .report = InstanceReport{"a", "\xff"}}));
  EXPECT_FALSE(services_->discovery.handle_watch(1, {.engine = "a\n"}));
  for (size_t index = 0; index < kMaxWatchCount; ++index)
    ASSERT_TRUE(services_->discovery.handle_watch(1, {.engine = std::to_string(index)}));
  EXPECT_FALSE(services_->discovery.handle_watch(1, {.engine = kEngine}));
  EXPECT_TRUE(services_->discovery.handle_watch(2, {.engine = kEngine}));
}

}  // namespace
}  // namespace rwal
