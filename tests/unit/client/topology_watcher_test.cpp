#include "client/core/request_session.h"
#include "session_fixture.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;
using TopologyWatcherTest = SessionFixture;

TEST_F(TopologyWatcherTest, IgnoresNodesOfAnotherLog) {
  for (const char* node : {"n1", "n2", "n3"}) {
    topologies.at(node).log_id = kLogId + 1;
    promote_node(node);
  }
  EXPECT_EQ(core.get_watcher().get_topology().log_id, kLogId);
  EXPECT_FALSE(core.get_watcher().find_primary());
  EXPECT_EQ(core.get_watcher().make_unavailable_error("").code, ErrorCode::kLogMismatch);
}

TEST_F(TopologyWatcherTest, OutageIsUnavailableAlthoughAStaleAddressServesAnotherLog) {
  SingleLogClient client({.servers = {"n1", "stale"}}, *this, now);
  client.finish_events();
  client.handle_disconnect(watch_connections.at("stale"));
  client.handle_message(watch_connections.at("n1"), topologies.at("n1"));
  client.finish_events();
  client.handle_message(watch_connections.at("stale"), Topology{.log_id = kLogId + 1, .node = "n1"});
  client.handle_disconnect(watch_connections.at("n1"));
  const Error error = client.get_watcher().make_unavailable_error("");
  EXPECT_THAT(error.message, testing::HasSubstr("expected log_id"));
  EXPECT_EQ(error.code, ErrorCode::kUnavailable);
}

TEST_F(TopologyWatcherTest, DoesNotFollowAnAddressThatACopyListsToTheOriginal) {
  Topology copy = topologies.at("n1");
  copy.nodes = {{"n1", "copy1"}, {"n2", "copy2"}, {"n3", "n3"}};
  Topology original = topologies.at("n3");
  original.epoch = Epoch{2};
  SingleLogClient client({.servers = {"copy1"}}, *this, now);
  client.finish_events();
  client.handle_message(watch_connections.at("copy1"), copy);
  client.finish_events();
  const auto previous_connections = watch_connections;
  client.handle_message(watch_connections.at("n3"), original);
  client.finish_events();
  EXPECT_EQ(watch_connections.at("n1"), previous_connections.at("n1"));
  EXPECT_EQ(client.get_watcher().find_primary(), (NodeAddress{"n1", "copy1"}));
  client.handle_disconnect(watch_connections.at("copy1"));
  const Error error = client.get_watcher().make_unavailable_error("");
  EXPECT_THAT(error.message, testing::HasSubstr("may belong to a copy"));
  EXPECT_EQ(error.code, ErrorCode::kUnavailable);
}

TEST_F(TopologyWatcherTest, FollowsNodesThatMoveOneByOne) {
  for (const std::string node : {"n1", "n2", "n3"}) {
    const std::string address = "moved-" + node;
    auto entry = topologies.extract(node);
    entry.key() = address;
    topologies.insert(std::move(entry));
    for (auto& [listing_address, topology] : topologies)
      std::ranges::find(topology.nodes, node, &NodeAddress::node)->address = address;
    advance_time(2s);
    EXPECT_TRUE(core.get_watcher().get_reports().at(address));
  }
  EXPECT_EQ(core.get_watcher().find_primary(), (NodeAddress{"n1", "moved-n1"}));
}

TEST_F(TopologyWatcherTest, FollowsClusterThatMovesAtOnceAfterListingOneNewAddress) {
  // The others list the new address of a node once it has stopped.
  topologies.at("n2").nodes.at(0).address = "moved-n1";
  promote_node("n2");
  advance_time(2s);
  for (auto [address, topology] : std::exchange(topologies, {})) {
    for (NodeAddress& node : topology.nodes) node.address = "moved-" + node.node;
    topologies.emplace("moved-" + address, topology);
  }
  for (int count = 0; count < 4; ++count) advance_time(2s);
  EXPECT_EQ(core.get_watcher().find_primary(), (NodeAddress{"n2", "moved-n2"}));
}

TEST_F(TopologyWatcherTest, FollowsMoveThatBeganBeforeItsStartOnlyIfMembersAnnounceIt) {
  for (const bool is_announced : {false, true}) {
    Topology first = topologies.at("n1");
    first.nodes = {{"n1", "n1"}, {"n2", "n2"}, {"n3", "moved-n3"}};
    first.next_address = is_announced ? "moved-n1" : "";
    Topology moved = topologies.at("n3");
    moved.nodes = {{"n1", "moved-n1"}, {"n2", "moved-n2"}, {"n3", "moved-n3"}};
    SingleLogClient client({.servers = {"n1"}}, *this, now);
    client.finish_events();
    client.handle_message(watch_connections.at("n1"), first);
    client.finish_events();
    client.handle_message(watch_connections.at("moved-n3"), moved);
    EXPECT_EQ(client.get_watcher().get_reports().at("moved-n3").has_value(), is_announced);
  }
}

TEST_F(TopologyWatcherTest, DoesNotFollowACopyWhoseNodesListOnlySomeAddressesOfTheOriginal) {
  Topology first = topologies.at("n1");
  first.nodes = {{"n1", "copy1"}, {"n2", "copy2"}, {"n3", "n3"}};
  Topology second = topologies.at("n2");
  second.nodes = {{"n1", "n1"}, {"n2", "copy2"}, {"n3", "n3"}};
  SingleLogClient client({.servers = {"copy1", "copy2"}}, *this, now);
  client.finish_events();
  client.handle_message(watch_connections.at("copy1"), first);
  client.handle_message(watch_connections.at("copy2"), second);
  client.finish_events();
  for (const char* address : {"n3", "n1"}) {
    client.handle_message(watch_connections.at(address), topologies.at(address));
    EXPECT_FALSE(client.get_watcher().get_reports().at(address)) << address;
  }
}

TEST_F(TopologyWatcherTest, ReportsLogMismatchOnlyIfEveryAddressHasAnotherLogName) {
  topologies.clear();
  const auto reject_connection = [&](const char* node) {
    advance_time(200ms);
    core.handle_message(watch_connections.at(node),
                        ConnectionRejected{{ErrorCode::kUnavailable}, /*has_other_log_name=*/true});
    return core.get_watcher().make_unavailable_error("").code;
  };
  core.handle_disconnect(watch_connections.at("n3"));
  EXPECT_EQ(reject_connection("n1"), ErrorCode::kUnavailable);
  EXPECT_EQ(reject_connection("n2"), ErrorCode::kUnavailable);
  EXPECT_EQ(reject_connection("n3"), ErrorCode::kLogMismatch);
}

TEST_F(TopologyWatcherTest, RejectedHandshakeIsRepeatedAndKeepsTheWatches) {
  const Error rejection{ErrorCode::kPermissionDenied, "certificate expired"};
  const auto previous_connections = watch_connections;
  RequestSession session(core, "");
  std::optional<Result<ResponseBody>> response;
  session.send_request(GetCommitLsn{}, now + 100ms,
                       [&](Result<ResponseBody> result) { response = std::move(result); });
  finish_events();
  core.handle_disconnect(session_connection, rejection);
  advance_time(10ms);
  ASSERT_FALSE(response);
  EXPECT_EQ(messages.size(), 2);

  core.handle_disconnect(session_connection, rejection);
  advance_time(100ms);
  EXPECT_EQ(watch_connections, previous_connections);
  EXPECT_EQ(response.value().error().code, ErrorCode::kPermissionDenied);
}

TEST_F(TopologyWatcherTest, DetectsSilentNodeAndItsReturn) {
  auto silent_node = topologies.extract("n1");
  advance_time(2s);
  EXPECT_FALSE(core.get_watcher().find_primary());
  topologies.insert(std::move(silent_node));
  advance_time(2s);
  EXPECT_TRUE(core.get_watcher().find_primary());
}

TEST_F(TopologyWatcherTest, ReportsCheckpointRequestOnlyWithWholeConsumerList) {
  const std::vector<std::string> names{"first", "second"};
  const auto publish_request = [&](bool omits_consumer_list) {
    Topology& topology = topologies.at("n1");
    topology.is_checkpoint_requested = true;
    topology.omits_consumer_list = omits_consumer_list;
    topology.lagging_consumers = omits_consumer_list ? std::vector<std::string>{} : names;
    publish_topology("n1");
    return core.get_watcher().get_topology();
  };
  EXPECT_FALSE(publish_request(/*omits_consumer_list=*/true).is_checkpoint_requested);
  for (const bool omits_consumer_list : {false, true}) {
    const Topology topology = publish_request(omits_consumer_list);
    EXPECT_TRUE(topology.is_checkpoint_requested);
    EXPECT_EQ(topology.lagging_consumers, names);
  }
}

}  // namespace
}  // namespace rwal
