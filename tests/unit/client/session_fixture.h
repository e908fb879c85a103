#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/single_log_client.h"

namespace rwal {

/// A client of three scripted nodes, each with its name as its address. Initially n1 is the primary, n2 the
/// standby and n3 the spare. The fixture answers `WatchTopology` and records all other messages.
class SessionFixture : public testing::Test, public Network {
 public:
  static constexpr LogId kLogId{7};
  static constexpr size_t kMaxCommitBytes = 100;

  SessionFixture() {
    for (const auto& [node, role] :
         {std::pair("n1", Role::kPrimary), {"n2", Role::kStandby}, {"n3", Role::kSpare}}) {
      topologies[node] = {.log_id = kLogId,
                          .node = node,
                          .role = role,
                          .is_synchronized = true,
                          .epoch = Epoch{1},
                          .primary = "n1",
                          .nodes = {{"n1", "n1"}, {"n2", "n2"}, {"n3", "n3"}},
                          .max_commit_bytes = kMaxCommitBytes};
    }
    finish_events();
  }

  ConnectionId connect(const std::string& address) override {
    addresses[++connection_count] = address;
    return connection_count;
  }

  void send_with_priority(ConnectionId connection, const Message& message,
                          SendPriority /*priority*/) override {
    if (std::holds_alternative<WatchTopology>(message) && connection == session_connection) {
      ++probe_count;
    } else if (std::holds_alternative<WatchTopology>(message)) {
      watch_connections[addresses.at(connection)] = connection;
      unanswered_nodes.push_back(addresses.at(connection));
    } else if (!std::holds_alternative<ClientHello>(message)) {
      session_connection = connection;
      messages.push_back(message);
    }
  }

  void close(ConnectionId connection) override { addresses.erase(connection); }

  void finish_events() {
    for (core.finish_events(); !unanswered_nodes.empty(); core.finish_events()) {
      for (const std::string& node : std::exchange(unanswered_nodes, {})) {
        if (topologies.contains(node)) core.handle_message(watch_connections.at(node), topologies.at(node));
      }
    }
  }

  /// Runs the core only at the deadlines that it reports.
  void advance_time(Duration duration) {
    const TimePoint end = now + duration;
    while (now < end) {
      now = std::min(end, core.get_next_deadline());
      core.begin_events(now);
      finish_events();
    }
  }

  virtual void deliver_message(Message message) {
    core.handle_message(session_connection, std::move(message));
    finish_events();
  }

  void break_connection() {
    core.handle_disconnect(session_connection);
    finish_events();
  }

  void publish_topology(const std::string& node) {
    unanswered_nodes.push_back(node);
    finish_events();
  }

  /// Only `node` reports the new epoch.
  void promote_node(const std::string& node) {
    Topology& topology = topologies.at(node);
    topology.epoch = topology.epoch + 1;
    topology.primary = node;
    topology.role = Role::kPrimary;
    publish_topology(node);
  }

  /// Throws unless the oldest recorded message has the type `Expected`.
  template <typename Expected>
  Expected take_message() {
    auto message = std::get<Expected>(messages.at(0));
    messages.pop_front();
    return message;
  }

  [[nodiscard]] std::string get_session_address() const { return addresses.at(session_connection); }

  TimePoint now{std::chrono::hours(1)};
  std::map<std::string, Topology> topologies;  ///< A node without an entry is silent.
  std::map<std::string, ConnectionId> watch_connections;
  std::vector<std::string> unanswered_nodes;
  std::map<ConnectionId, std::string> addresses;
  ConnectionId connection_count = 0;
  ConnectionId session_connection = 0;
  uint64_t probe_count = 0;  ///< Of `WatchTopology` on `session_connection`, which is not answered.
  std::deque<Message> messages;
  SingleLogClient core{{.servers = {"n1"}, .random_seed = 1, .coalescer = {.max_interval = {}}}, *this, now};
};

}  // namespace rwal
