#pragma once

#include <vector>

#include "base/id_map.h"
#include "protocol/network.h"

namespace rwal {

/// A replica or a service of a node. It receives the events of the connections that it has opened, and of
/// those whose hello selected it.
class ConnectionOwner {
 public:
  virtual ~ConnectionOwner() = default;
  virtual void handle_message(ConnectionId connection, Message message) = 0;
  virtual void handle_disconnect(ConnectionId connection) = 0;
  /// `handle_message` follows in this round.
  virtual void preload_message(Preloader& /*preloader*/, ConnectionId /*connection*/,
                               const Message& /*message*/) {}
  /// A connection for which `Network::has_output_space` returned false has space again.
  virtual void handle_output_space() {}
  /// Returns true if the owner has admitted `connection` as a client.
  [[nodiscard]] virtual bool is_client(ConnectionId /*connection*/) const { return false; }
};

/// The owner of each open connection of a node.
class ConnectionTable {
 public:
  explicit ConnectionTable(Network& network) : network_(network) {}

  /// Replaces the previous owner, if any.
  void assign_owner(ConnectionId connection, ConnectionOwner& owner) { owners_[connection] = &owner; }
  [[nodiscard]] ConnectionOwner* find_owner(ConnectionId connection) const {
    return owners_.get_or_default(connection);
  }
  void preload_owner(ConnectionId connection) const { owners_.preload_entry(connection); }
  /// Returns true if this node has closed `connection` since the last `forget_closed_connections`.
  [[nodiscard]] bool was_closed(ConnectionId connection) const {
    return closed_connections_.contains(connection);
  }
  void forget_closed_connections() {
    if (!closed_connections_.empty()) closed_connections_ = {};
  }
  void handle_disconnect(ConnectionId connection);
  void close_connection(ConnectionId connection);
  /// Takes time in proportion to all connections of the node.
  void close_connections(const ConnectionOwner& owner);

  /// If the result is false, a later `notify_output_space` tells the owner when that has changed.
  bool check_output_space(ConnectionId connection);
  void notify_output_space();

  [[nodiscard]] Network& get_network() const { return network_; }

 private:
  Network& network_;
  IdMap<ConnectionOwner*> owners_;
  IdMap<std::monostate> closed_connections_;
  std::vector<ConnectionId> full_connections_;  ///< Sorted.
};

/// The node's network as one owner sees it.
class OwnerNetwork final : public Network {
 public:
  /// The list of `set_preferred_sources` is for the whole node, so only one owner may set it.
  OwnerNetwork(ConnectionTable& table, ConnectionOwner& owner, bool sets_preferred_sources = false)
      : table_(table),
        network_(table.get_network()),
        owner_(owner),
        sets_preferred_sources_(sets_preferred_sources) {}

  ConnectionId connect(const std::string& address) override {
    return adopt_connection(network_.connect(address));
  }
  ConnectionId open_channel(const std::string& address, ConnectionPurpose purpose) override {
    return adopt_connection(network_.open_channel(address, purpose));
  }
  void send_with_priority(ConnectionId connection, const Message& message, SendPriority priority) override {
    network_.send_with_priority(connection, message, priority);
  }
  void send_deferrable(ConnectionId connection, const Message& message, Duration delay) override {
    network_.send_deferrable(connection, message, delay);
  }
  void close(ConnectionId connection) override { table_.close_connection(connection); }
  void prepare_for_backlog(ConnectionId connection) override { network_.prepare_for_backlog(connection); }
  bool has_output_space(ConnectionId connection) override { return table_.check_output_space(connection); }
  uint64_t get_unacknowledged_bytes(ConnectionId connection) override {
    return network_.get_unacknowledged_bytes(connection);
  }
  SegmentCounts get_segment_counts(ConnectionId connection) override {
    return network_.get_segment_counts(connection);
  }
  Duration get_idle_time(ConnectionId connection) override { return network_.get_idle_time(connection); }
  Duration get_send_idle_time(ConnectionId connection) override {
    return network_.get_send_idle_time(connection);
  }
  bool is_host_responsive(ConnectionId connection, Duration duration) override {
    return network_.is_host_responsive(connection, duration);
  }
  void preload_connection(Preloader& preloader, ConnectionId connection) const override {
    network_.preload_connection(preloader, connection);
  }
  void set_preferred_sources(const std::vector<std::string>& addresses) override {
    if (sets_preferred_sources_) network_.set_preferred_sources(addresses);
  }

 private:
  ConnectionId adopt_connection(ConnectionId connection) {
    table_.assign_owner(connection, owner_);
    return connection;
  }

  ConnectionTable& table_;
  Network& network_;
  ConnectionOwner& owner_;
  bool sets_preferred_sources_;
};

}  // namespace rwal
