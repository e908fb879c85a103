#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/core/discovery_session.h"
#include "client/core/reader_session.h"
#include "client/core/request_session.h"
#include "client/core/writer_session.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;

/// A client loop and a scripted cluster of six nodes, each with its name as its address. The first replica of
/// a log is its primary.
class CatalogLogTest : public testing::Test, public Network {
 public:
  struct Connection {
    std::string address;
    bool is_channel = false;
    ClientHello hello;
  };

  struct Log {
    LogId log_id;
    std::vector<std::string> replicas;
    Epoch epoch{1};
  };

  ConnectionId connect(const std::string& address) override {
    connections[++connection_count] = {address};
    return connection_count;
  }

  ConnectionId open_channel(const std::string& address, ConnectionPurpose /*purpose*/) override {
    connections[++connection_count] = {address, /*is_channel=*/true};
    return connection_count;
  }

  void send_with_priority(ConnectionId id, const Message& message, SendPriority /*priority*/) override {
    sent_messages.emplace_back(id, message);
    if (const auto* commits = std::get_if<SubmitCommits>(&message)) {
      commit_connection = id;
      for (const CommitRun& run : commits->runs) sent_commit_count += run.summary.commit_count;
    }
  }

  void close(ConnectionId id) override { connections.erase(id); }

  void prepare_for_backlog(ConnectionId id) override { prepared_nodes.insert(connections.at(id).address); }

  /// Adds the log to the catalog, and opens it as `Cluster::open_log` does.
  ClientCore& open_log(const std::string& log_name, const std::vector<std::string>& replicas) {
    catalog[log_name] = {LogId{catalog.size() + 1}, replicas};
    const ClientCoreOptions options{.servers = replicas, .log_name = log_name, .is_catalog_log = true};
    options.branch->bind_log_id(catalog.at(log_name).log_id);
    return logs.emplace_back(loop, options);
  }

  /// Runs the loop only at the deadlines that it reports.
  void advance_time(Duration duration) {
    const TimePoint end = now + duration;
    for (deliver_answers(); now < end; deliver_answers()) {
      now = std::min(end, loop.get_next_deadline());
      loop.begin_events(now);
    }
  }

  void close_connections(const std::string& address) {
    for (const auto& [id, connection] : std::map(connections)) {
      if (connection.address == address) loop.handle_disconnect(id);
    }
  }

  [[nodiscard]] static std::vector<NodeAddress> list_addresses(const std::vector<std::string>& nodes) {
    std::vector<NodeAddress> addresses;
    addresses.reserve(nodes.size());
    for (const std::string& node : nodes) addresses.push_back({node, node});
    return addresses;
  }

  [[nodiscard]] std::set<std::string> list_connected_nodes(ConnectionPurpose purpose) const {
    std::set<std::string> addresses;
    for (const auto& [id, connection] : connections) {
      if (connection.is_channel && connection.hello.purpose == purpose) addresses.insert(connection.address);
    }
    return addresses;
  }

  const std::vector<std::string> nodes{"n1", "n2", "n3", "n4", "n5", "n6"};
  std::map<std::string, Log> catalog;
  std::set<std::string> silent_nodes;
  std::set<std::string> prepared_nodes;
  std::map<ConnectionId, Connection> connections;
  ConnectionId connection_count = 0;
  std::deque<std::pair<ConnectionId, Message>> sent_messages;
  uint64_t log_message_count = 0;
  uint64_t sent_commit_count = 0;
  ConnectionId commit_connection = 0;
  std::vector<std::pair<std::string, RequestBody>> cluster_requests;  ///< With their addresses.
  TimePoint now{std::chrono::hours(1)};
  ClientLoop loop{{.servers = nodes}, *this, now};
  std::list<ClientCore> logs;

 private:
  void deliver_answers() {
    for (loop.finish_events(); !sent_messages.empty(); loop.finish_events()) {
      for (const auto& [id, message] : std::exchange(sent_messages, {})) {
        const auto entry = connections.find(id);
        if (entry == connections.end()) continue;
        Connection& connection = entry->second;
        if (const auto* hello = std::get_if<ClientHello>(&message)) connection.hello = *hello;
        if (!connection.hello.is_cluster_scope) ++log_message_count;
        if (const auto* request = std::get_if<Request>(&message);
            request && connection.hello.is_cluster_scope)
          cluster_requests.emplace_back(connection.address, request->body);
        if (silent_nodes.contains(connection.address)) continue;
        for (const Message& answer : create_answers(connection, message)) loop.handle_message(id, answer);
      }
    }
  }

  [[nodiscard]] std::vector<Message> create_answers(const Connection& connection,
                                                    const Message& message) const {
    const std::string& node = connection.address;
    if (connection.hello.is_cluster_scope) {
      if (const auto* request = std::get_if<Request>(&message))
        return {Response{request->request_id, locate_logs(request->body)}};
      if (std::holds_alternative<ClientHello>(message)) return {};
      return {Topology{.node = node, .send_time = now.time_since_epoch()}};
    }
    const auto entry = catalog.find(connection.hello.log_name);
    if (entry == catalog.end() || std::ranges::count(entry->second.replicas, node) == 0)
      return {ConnectionRejected{{ErrorCode::kUnavailable, "no such replica"}, /*has_other_log_name=*/true}};
    const Log& log = entry->second;
    if (const auto* open = std::get_if<OpenWriter>(&message))
      return {WriterOpened{
          .writer_id = 1, .generation = 1, .window_bytes = kGiB, .open_token = open->open_token}};
    if (const auto* subscribe = std::get_if<Subscribe>(&message)) {
      EXPECT_TRUE(subscribe->omits_idle_keepalives);
      return {SubscriptionStarted{subscribe->from_lsn}, ReadBatches{.is_synchronized = true}};
    }
    if (const auto* watch = std::get_if<WatchEngine>(&message)) return {EngineState{watch->engine, true}};
    if (!std::holds_alternative<WatchTopology>(message)) return {};
    const Role follower_role = node == log.replicas[1] ? Role::kStandby : Role::kSpare;
    return {Topology{.log_id = log.log_id,
                     .node = node,
                     .role = node == log.replicas[0] ? Role::kPrimary : follower_role,
                     .is_synchronized = true,
                     .epoch = log.epoch,
                     .primary = log.replicas[0],
                     .nodes = list_addresses(log.replicas),
                     .log_name = entry->first}};
  }

  [[nodiscard]] LogLocations locate_logs(const RequestBody& body) const {
    LogLocations locations{.nodes = list_addresses(nodes)};
    const auto* request = std::get_if<LocateLogs>(&body);
    for (const auto& [log_name, log] : catalog) {
      if (request != nullptr && std::ranges::count(request->log_names, log_name) > 0)
        locations.logs.push_back({log_name, log.log_id, list_addresses(log.replicas), true});
    }
    return locations;
  }
};

TEST_F(CatalogLogTest, CountsThePrimariesOfWritersAsBusySockets) {
  BufferBudget budget(kMiB);
  std::list<WriterChannel> channels;
  std::list<WriterSession> writers;
  for (size_t index = 0; index < 10; ++index) {
    ClientCore& log = open_log(fmt::format("log-{}", index), {nodes[index % 5], "n6"});
    writers.emplace_back(log, channels.emplace_back(log), budget, "").open(now + 1s, [](const auto&) {});
  }
  for (int count = 0; count < 10; ++count) {
    advance_time(1ms);
    for (WriterSession& writer : writers)
      writer.get_buffer().submit_commit(std::array{Record("x")}, now, now + 3s, /*may_block=*/false, {});
  }
  EXPECT_EQ(loop.get_coalescer().get_busy_socket_count(), 5);
}

TEST_F(CatalogLogTest, IdleLogsWithWritersAndReadersSendNoMessage) {
  BufferBudget budget(kMiB);
  std::list<WriterChannel> channels;
  std::list<WriterSession> writers;
  std::list<ReaderSession> readers;
  std::list<DiscoverySession> engine_watches;
  for (int index = 0; index < 50; ++index) {
    ClientCore& log = open_log(fmt::format("log-{}", index), {"n1", "n2", "n3"});
    writers.emplace_back(log, channels.emplace_back(log), budget, "")
        .open(now + 1s, [](const Result<Lsn>& end) { EXPECT_TRUE(end); });
    readers.emplace_back(log, ReaderOptions{.from_lsn = Lsn{1}});
    engine_watches.emplace_back(log).watch_engine("wallet");
  }
  advance_time(1s);
  log_message_count = 0;
  advance_time(1min);
  EXPECT_EQ(log_message_count, 0);
  EXPECT_THAT(cluster_requests, testing::IsEmpty());
  EXPECT_TRUE(std::ranges::all_of(readers, &ReaderSession::is_at_tail));
  EXPECT_THAT(list_connected_nodes(ConnectionPurpose::kCommits), testing::ElementsAre("n1", "n2", "n3"));
}

TEST_F(CatalogLogTest, OnlyHeavyWriterPreparesTheLinksToAllReplicasForABacklog) {
  BufferBudget budget(kGiB);
  ClientCore& log = open_log("a", {"n1", "n2", "n3"});
  WriterChannel channel(log);
  WriterSession writer(log, channel, budget, "");
  const std::string payload(128 * kKiB, 'x');
  const auto submit_commits = [&](Duration interval) {
    for (int count = 0; count < 100; ++count) {
      writer.get_buffer().submit_commit(std::array{Record(payload)}, now, now + 1h, /*may_block=*/false, {});
      advance_time(interval);
      const SequenceRun run{sent_commit_count, 1, Lsn{sent_commit_count}};
      loop.handle_message(commit_connection, CommitsConfirmed{.runs = {{1, run}}, .window_bytes = kGiB});
    }
  };
  submit_commits(100ms);
  EXPECT_THAT(prepared_nodes, testing::IsEmpty());
  submit_commits(10ms);
  EXPECT_THAT(prepared_nodes, testing::ElementsAre("n1", "n2", "n3"));
}

TEST_F(CatalogLogTest, LongStallBoundsTheUnansweredCommitsOfAConnection) {
  constexpr uint64_t kPayloadBytes = 128 * kKiB;
  BufferBudget budget(kGiB);
  ClientCore& log = open_log("a", {"n1", "n2", "n3"});
  WriterChannel channel(log);
  WriterSession writer(log, channel, budget, "");
  const std::string payload(kPayloadBytes, 'x');
  const auto submit_commits = [&](int count) {
    for (; count > 0; --count)
      writer.get_buffer().submit_commit(std::array{Record(payload)}, now, now + 1h, /*may_block=*/false, {});
    advance_time(200ms);
  };
  submit_commits(1);
  submit_commits(100);
  EXPECT_EQ(sent_commit_count, 6 * kMiB / kPayloadBytes);
  loop.handle_message(commit_connection,
                      CommitsConfirmed{.runs = {{1, {1, 10, Lsn{1}}}}, .window_bytes = kGiB});
  advance_time(1ms);
  EXPECT_EQ(sent_commit_count, 6 * kMiB / kPayloadBytes + 10);
}

TEST_F(CatalogLogTest, IdleReaderLeavesSilentNode) {
  const ReaderSession reader(open_log("a", {"n1", "n2", "n3"}), {.from_lsn = Lsn{1}});
  advance_time(10s);
  ASSERT_THAT(list_connected_nodes(ConnectionPurpose::kReads), testing::ElementsAre("n3"));
  silent_nodes.insert("n3");
  advance_time(450ms);
  EXPECT_THAT(list_connected_nodes(ConnectionPurpose::kReads), testing::ElementsAre("n2"));
  EXPECT_TRUE(reader.is_at_tail());
}

TEST_F(CatalogLogTest, SilentNodeCostsNoAttemptsForEachLogAndIsUsedAgainWhenItAnswers) {
  for (int index = 0; index < 50; ++index) open_log(fmt::format("log-{}", index), {"n1", "n2", "n3"});
  advance_time(1s);
  silent_nodes.insert("n3");
  advance_time(2s);
  for (ClientCore& log : logs) EXPECT_FALSE(log.get_watcher().get_reports().at("n3"));
  log_message_count = 0;
  advance_time(1min);
  EXPECT_EQ(log_message_count, 0);
  silent_nodes.clear();
  advance_time(2s);
  for (ClientCore& log : logs) EXPECT_TRUE(log.get_watcher().get_reports().at("n3"));
}

TEST_F(CatalogLogTest, FindsLogFromNodeWithoutReplica) {
  catalog["a"] = {LogId{9}, {"n4", "n5", "n6"}};
  ClientCore log(loop, {.servers = {"n1"}, .log_name = "a"});
  advance_time({});
  EXPECT_EQ(log.get_watcher().find_primary(), (NodeAddress{"n4", "n4"}));
  advance_time(1s);
  const ConnectionId previous_count = connection_count;
  advance_time(1min);
  EXPECT_EQ(connection_count, previous_count);
}

TEST_F(CatalogLogTest, ReportsUnknownName) {
  ClientCore log(loop, {.servers = {"n1", "n2"}, .log_name = "absent"});
  advance_time({});
  EXPECT_TRUE(log.get_watcher().is_rejected_by_all());
  EXPECT_EQ(log.get_watcher().make_unavailable_error("").code, ErrorCode::kNotFound);
}

TEST_F(CatalogLogTest, FollowsLogWhoseReplicasHaveAllMoved) {
  TopologyWatcher& watcher = open_log("a", {"n1", "n2", "n3"}).get_watcher();
  advance_time(1s);
  watcher.set_observer([&] { EXPECT_EQ(watcher.make_unavailable_error("").code, ErrorCode::kUnavailable); });
  catalog.at("a").replicas = {"n4", "n5", "n6"};
  catalog.at("a").epoch = Epoch{4};
  for (const char* node : {"n1", "n2", "n3"}) close_connections(node);
  advance_time(1s);
  EXPECT_EQ(watcher.find_primary(), (NodeAddress{"n4", "n4"}));
  EXPECT_THAT(list_connected_nodes(ConnectionPurpose::kControl), testing::ElementsAre("n4", "n5", "n6"));
}

TEST_F(CatalogLogTest, FindsReplacementsOfSilentNodesWithOneLookupForAllLogs) {
  for (int index = 0; index < 50; ++index) open_log(fmt::format("log-{}", index), {"n4", "n5", "n6"});
  advance_time(1s);
  silent_nodes = {"n4", "n5", "n6"};
  for (auto& [log_name, log] : catalog) log = {log.log_id, {"n1", "n2", "n3"}, Epoch{4}};
  advance_time(3s);
  for (ClientCore& log : logs) EXPECT_EQ(log.get_watcher().find_primary(), (NodeAddress{"n1", "n1"}));
  EXPECT_THAT(cluster_requests, testing::SizeIs(1));
}

TEST_F(CatalogLogTest, DoesNotFollowNameThatIsCreatedAgain) {
  for (const std::vector<std::string>& replicas :
       {std::vector<std::string>{"n1", "n2", "n3"}, {"n4", "n5", "n6"}}) {
    const TopologyWatcher& watcher = open_log(replicas[0], {"n1", "n2", "n3"}).get_watcher();
    advance_time(1s);
    catalog.at(replicas[0]) = {LogId{77}, replicas};
    for (const char* node : {"n1", "n2", "n3"}) close_connections(node);
    advance_time(1s);
    EXPECT_FALSE(watcher.find_primary());
    EXPECT_EQ(watcher.make_unavailable_error("").code, ErrorCode::kLogMismatch);
  }
}

TEST_F(CatalogLogTest, SendsChangeOfCatalogOnlyToNodeThatHasAnswered) {
  silent_nodes = {"n1", "n2"};
  bool has_succeeded = false;
  loop.get_cluster_session().send_request(
      CreateLogs{{"a"}}, now + 1s,
      [&](const Result<ResponseBody>& response) { has_succeeded = response.has_value(); });
  advance_time(1s);
  EXPECT_TRUE(has_succeeded);
  std::erase_if(cluster_requests, [](const auto& request) { return is_query(request.second); });
  EXPECT_THAT(cluster_requests, testing::ElementsAre(testing::Key("n3")));
}

}  // namespace
}  // namespace rwal
