#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <memory>
#include <unordered_map>
#include <unordered_set>

#include "base/id_map.h"
#include "channel/channel_group.h"
#include "channel/channel_options.h"
#include "channel/feed_schedule.h"

namespace rwal {

/// Adds channels to a network of sockets, without I/O of its own. Other connections pass through unchanged.
class ChannelMultiplexer final : public Network {
 public:
  ChannelMultiplexer(SocketNetwork& sockets, ChannelOptions options)
      : sockets_(sockets),
        options_(std::move(options)),
        feeds_(options_.feed_interval, options_.max_feed_interval) {}

  ConnectionId connect(const std::string& address) override { return sockets_.connect(address); }
  ConnectionId open_channel(const std::string& address, ConnectionPurpose purpose) override;
  void send_with_priority(ConnectionId id, const Message& message, SendPriority priority) override;
  void send_deferrable(ConnectionId id, const Message& message, Duration delay) override;
  void close(ConnectionId id) override;
  void prepare_for_backlog(ConnectionId id) override;
  bool has_output_space(ConnectionId id) override;
  uint64_t get_unacknowledged_bytes(ConnectionId id) override;
  SegmentCounts get_segment_counts(ConnectionId id) override;
  Duration get_idle_time(ConnectionId id) override;
  Duration get_send_idle_time(ConnectionId id) override;
  bool is_host_responsive(ConnectionId id, Duration duration) override;
  void set_preferred_sources(const std::vector<std::string>& addresses) override {
    sockets_.set_preferred_sources(addresses);
  }
  void preload_connection(Preloader& preloader, ConnectionId id) const override;

  /// Makes the busy outgoing connection `socket` the only channel of a group, so that it can use bulk
  /// sockets. Its identifier stays the same. The remote side must know `SocketHello`.
  void convert_to_group(ConnectionId socket, const std::string& address, const HelloSummary& hello);

  /// Overlaps the cache misses of the `route_event` calls for `events`.
  void preload_channels(std::span<const NetworkEvent> events) const;
  /// Takes the next event of a socket, which must wait until `take_pending_event` returns nothing.
  /// Returns true if `event` has become an event for the owner.
  bool route_event(NetworkEvent& event);
  /// Returns the next further event for the owner: a reordered message, or the end of a channel.
  std::optional<NetworkEvent> take_pending_event();
  [[nodiscard]] bool has_pending_events() const { return !pending_events_.empty(); }

  /// Call when `SocketNetwork::has_output_space` has changed to true for `socket`.
  void handle_output_space(ConnectionId socket);
  void set_active_log_count(int64_t count) { feeds_.set_active_log_count(count); }
  /// Call at the end of each round, and at `get_output_deadline`.
  void send_due_output();
  [[nodiscard]] TimePoint get_output_deadline() const { return feeds_.get_deadline(); }

 private:
  using Destination = std::pair<std::string, HelloSummary>;

  struct Group : ChannelGroup {
    using ChannelGroup::ChannelGroup;

    uint32_t last_channel_number = 0;
    std::string certificate_serial;
    bool is_retired = false;         ///< It takes no new channels.
    bool is_known_remotely = false;  ///< The accepting end has sent a frame of this group.
    bool is_in_feed_schedule = false;
    uint64_t counted_bytes = 0;  ///< Its part of `client_buffered_bytes_`.
  };

  [[nodiscard]] Channel* find_channel(ConnectionId id) const { return channels_.get_or_default(id); }
  static Group& get_group(const Channel& channel) { return *static_cast<Group*>(channel.group); }
  static Destination get_destination(const Group& group);
  Group& add_group(ConnectionId main_socket, SocketHello hello, bool is_outgoing);
  void preload_deferred_messages(std::span<const ConnectionId> ids) const;
  static void send_deferred_message(Channel& channel);
  Group& select_group(const Destination& destination);
  Channel& add_channel(Group& group, ConnectionId id, uint32_t number);
  /// Also removes an outgoing or dedicated group with its last channel.
  void remove_channel(Channel& channel);
  /// Like `remove_channel`, and reports `reason` to the owner.
  void end_channel(Channel& channel, const Error& reason);
  void reject_channel(Channel& channel, const Error& reason);
  /// Closes the sockets, and reports `reason` for each channel.
  void end_group(Group& group, const Error& reason);
  void reject_group(Group& group, const Error& reason);
  void reject_socket(ConnectionId socket, const std::string& address, const Error& reason);
  /// Schedules held frames, opens a bulk socket if needed, and enforces the limit on memory, which can end
  /// any client's group.
  void update_group(Group& group);

  void accept_socket(ConnectionId socket, SocketHello hello);
  [[nodiscard]] Result<Group*> find_joined_group(const SocketHello& hello) const;
  /// Handles an event of `group` without a channel header. Returns true if it is for the owner.
  bool route_socket_event(Group& group, NetworkEvent& event);
  bool route_channel_frame(Group& group, NetworkEvent& event);
  /// Returns null if it has refused the channel.
  Channel* accept_channel(Group& group, const NetworkEvent& event);
  /// Takes the next frame in the order of `channel`. Returns false if that ends the channel.
  bool consume_frame(Channel& channel, NetworkEvent& event);

  SocketNetwork& sockets_;
  const ChannelOptions options_;
  FeedSchedule feeds_;

  boost::unordered_flat_map<ConnectionId, std::shared_ptr<Group>> groups_by_socket_;
  std::multimap<Destination, Group*> shared_groups_;      ///< The outgoing ones, oldest first.
  std::unordered_map<uint64_t, Group*> groups_by_token_;  ///< The accepted ones.
  IdMap<Channel*> channels_;
  /// Channels without a message so far, which selects their group.
  std::unordered_map<ConnectionId, std::pair<std::string, ConnectionPurpose>> new_channels_;

  std::deque<NetworkEvent> pending_events_;
  std::unordered_set<ConnectionId> ended_ids_;  ///< Their disconnect is in `pending_events_`.

  uint64_t client_group_count_ = 0;
  uint64_t client_channel_count_ = 0;
  uint64_t client_buffered_bytes_ = 0;
};

}  // namespace rwal
