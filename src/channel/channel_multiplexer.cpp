// The calls of the owner, and the lifetime of channels and groups. channel_input.cpp has the received events.

#include "channel/channel_multiplexer.h"

namespace rwal {

ConnectionId ChannelMultiplexer::open_channel(const std::string& address, ConnectionPurpose purpose) {
  const ConnectionId id = sockets_.allocate_id();
  new_channels_.try_emplace(id, address, purpose);
  return id;
}

void ChannelMultiplexer::send_with_priority(ConnectionId id, const Message& message, SendPriority priority) {
  Channel* channel = find_channel(id);
  if (channel == nullptr) {
    const auto entry = new_channels_.extract(id);
    if (!entry) return sockets_.send_with_priority(id, message, priority);
    Destination destination(entry.mapped().first, summarize_hello(message));
    destination.second.purpose = entry.mapped().second;
    Group& group = select_group(destination);
    channel = &add_channel(group, id, ++group.last_channel_number);
    channel->needs_open_frame = true;
  }
  if (channel->is_deferring && channel->deferred_type_index == message.index()) channel->is_deferring = false;
  send_deferred_message(*channel);
  channel->group->send_message(*channel, message, priority);
  update_group(get_group(*channel));
}

void ChannelMultiplexer::send_deferrable(ConnectionId id, const Message& message, Duration delay) {
  Channel* channel = find_channel(id);
  if (channel == nullptr || channel->group->get_hello().role != SocketRole::kShared ||
      (channel->is_deferring && channel->deferred_type_index != message.index()))
    return send(id, message);
  if (!channel->deferred_message) channel->deferred_message = std::make_unique<Message>();
  *channel->deferred_message = message;
  channel->deferred_type_index = static_cast<uint8_t>(message.index());
  channel->is_deferring = true;
  if (!std::exchange(channel->is_in_feed_schedule, true)) feeds_.add_entry(sockets_.get_time() + delay, id);
}

void ChannelMultiplexer::send_deferred_message(Channel& channel) {
  if (std::exchange(channel.is_deferring, false))
    channel.group->send_message(channel, *channel.deferred_message, SendPriority::kCommitPath);
}

void ChannelMultiplexer::preload_deferred_messages(std::span<const ConnectionId> ids) const {
  for (const ConnectionId id : ids) channels_.preload_entry(id);
  for (const ConnectionId id : ids) {
    if (const Channel* channel = find_channel(id))
      Preloader::load_objects(channel->id, channel->deferred_message);
  }
  for (const ConnectionId id : ids) {
    if (const Channel* channel = find_channel(id); channel != nullptr && channel->is_deferring)
      Preloader::load_bytes(channel->deferred_message.get(), sizeof(StreamAck));
  }
}

void ChannelMultiplexer::send_due_output() {
  if (feeds_.get_deadline() == TimePoint::max()) return;
  const std::vector<ConnectionId> ids = feeds_.take_due_ids(sockets_.get_time());
  preload_deferred_messages(ids);
  for (const ConnectionId id : ids) {
    if (Channel* channel = find_channel(id)) {
      channel->is_in_feed_schedule = false;
      send_deferred_message(*channel);
      update_group(get_group(*channel));
    } else if (const auto group = groups_by_socket_.find(id); group != groups_by_socket_.end()) {
      group->second->is_in_feed_schedule = false;
      group->second->send_held_frames();
    }
  }
}

void ChannelMultiplexer::close(ConnectionId id) {
  Channel* channel = find_channel(id);
  if (channel == nullptr) {
    if (new_channels_.erase(id) + ended_ids_.erase(id) == 0) sockets_.close(id);
    return;
  }
  send_deferred_message(*channel);
  channel->group->send_close(*channel);
  if (channel->group->get_channel_count() > 1) channel->group->probe_silent_sockets();
  remove_channel(*channel);
}

void ChannelMultiplexer::prepare_for_backlog(ConnectionId id) {
  const Channel* channel = find_channel(id);
  if (channel == nullptr || !channel->group->is_outgoing() || !channel->group->require_bulk_socket()) return;
  Group& group = get_group(*channel);
  // The accepting end of an unused stream sends nothing by itself.
  if (!group.is_known_remotely) sockets_.send(group.get_main_socket(), SocketProbe{});
  update_group(group);
}

bool ChannelMultiplexer::has_output_space(ConnectionId id) {
  Channel* channel = find_channel(id);
  return channel != nullptr ? channel->group->has_output_space(*channel) : sockets_.has_output_space(id);
}

uint64_t ChannelMultiplexer::get_unacknowledged_bytes(ConnectionId id) {
  const Channel* channel = find_channel(id);
  return channel != nullptr ? channel->group->get_unacknowledged_bytes(*channel)
                            : sockets_.get_unacknowledged_bytes(id);
}

SegmentCounts ChannelMultiplexer::get_segment_counts(ConnectionId id) {
  const Channel* channel = find_channel(id);
  return channel != nullptr ? channel->group->get_segment_counts() : sockets_.get_segment_counts(id);
}

Duration ChannelMultiplexer::get_idle_time(ConnectionId id) {
  const Channel* channel = find_channel(id);
  return channel != nullptr ? channel->group->get_idle_time(*channel) : sockets_.get_idle_time(id);
}

Duration ChannelMultiplexer::get_send_idle_time(ConnectionId id) {
  const Channel* channel = find_channel(id);
  return channel != nullptr ? channel->group->get_send_idle_time() : sockets_.get_send_idle_time(id);
}

bool ChannelMultiplexer::is_host_responsive(ConnectionId id, Duration duration) {
  const Channel* channel = find_channel(id);
  return channel != nullptr ? channel->group->is_host_responsive(duration)
                            : sockets_.is_host_responsive(id, duration);
}

void ChannelMultiplexer::convert_to_group(ConnectionId socket, const std::string& address,
                                          const HelloSummary& hello) {
  if (groups_by_socket_.contains(socket)) return;
  Group& group = add_group(socket,
                           {SocketRole::kDedicated, hello.purpose, hello.is_from_node, hello.receiver,
                            sockets_.generate_token(), ClientOrigin{address}},
                           /*is_outgoing=*/true);
  add_channel(group, socket, 0);
  sockets_.send(socket, group.get_hello());
}

void ChannelMultiplexer::handle_output_space(ConnectionId socket) {
  const auto entry = groups_by_socket_.find(socket);
  if (entry == groups_by_socket_.end()) return;
  Group& group = *entry->second;
  group.send_queued_frames();
  update_group(group);
}

void ChannelMultiplexer::preload_connection(Preloader& preloader, ConnectionId id) const {
  channels_.preload_entry(id);
  preloader.defer_step([this, id](Preloader& /*preloader*/) {
    if (const Channel* channel = find_channel(id)) Preloader::load_objects(channel->id);
  });
}

ChannelMultiplexer::Destination ChannelMultiplexer::get_destination(const Group& group) {
  const SocketHello& hello = group.get_hello();
  return {hello.origin.address, {hello.purpose, hello.is_from_node, hello.receiver}};
}

ChannelMultiplexer::Group& ChannelMultiplexer::add_group(ConnectionId main_socket, SocketHello hello,
                                                         bool is_outgoing) {
  const auto group = std::make_shared<Group>(sockets_, main_socket, std::move(hello), is_outgoing);
  groups_by_socket_.emplace(main_socket, group);
  if (!is_outgoing) groups_by_token_.emplace(group->get_hello().group_token, group.get());
  if (group->is_from_client()) ++client_group_count_;
  return *group;
}

ChannelMultiplexer::Group& ChannelMultiplexer::select_group(const Destination& destination) {
  for (auto [entry, end] = shared_groups_.equal_range(destination); entry != end; ++entry) {
    Group& group = *entry->second;
    if (!group.is_retired && group.last_channel_number < UINT32_MAX && group.is_responsive()) return group;
  }
  const auto& [address, hello] = destination;
  Group& group = add_group(sockets_.connect(address),
                           {SocketRole::kShared, hello.purpose, hello.is_from_node, hello.receiver,
                            sockets_.generate_token(), ClientOrigin{address}},
                           /*is_outgoing=*/true);
  group.certificate_serial = sockets_.get_certificate_serial();
  shared_groups_.emplace(destination, &group);
  sockets_.send(group.get_main_socket(), group.get_hello());
  return group;
}

Channel& ChannelMultiplexer::add_channel(Group& group, ConnectionId id, uint32_t number) {
  Channel& channel = group.add_channel(id, number);
  channels_[id] = &channel;
  if (group.is_from_client()) ++client_channel_count_;
  return channel;
}

void ChannelMultiplexer::remove_channel(Channel& channel) {
  Group& group = get_group(channel);
  channels_.erase(channel.id);
  if (group.is_from_client()) --client_channel_count_;
  group.remove_channel(channel);
  if (group.is_from_client())
    client_buffered_bytes_ -= std::exchange(group.counted_bytes, group.get_buffered_bytes());
  client_buffered_bytes_ += group.counted_bytes;
  if (group.get_channel_count() == 0 &&
      (group.is_outgoing() || group.get_hello().role == SocketRole::kDedicated))
    end_group(group, {});
}

void ChannelMultiplexer::end_channel(Channel& channel, const Error& reason) {
  ended_ids_.insert(channel.id);
  pending_events_.emplace_back(
      channel.id,
      make_error(reason.code, "address={}: {}", channel.group->get_hello().origin.address, reason.message));
  remove_channel(channel);
}

void ChannelMultiplexer::reject_channel(Channel& channel, const Error& reason) {
  ChannelGroup& group = *channel.group;
  if (!group.is_outgoing()) {
    options_.log_warning(fmt::format("rejected the connection from address={}: {}",
                                     group.get_hello().origin.address, reason.message));
    group.send_message(channel, ConnectionRejected{reason}, SendPriority::kCommitPath);
  }
  group.send_close(channel);
  // The owner knows an accepted channel from its first message on.
  if (group.is_outgoing() || group.get_hello().role == SocketRole::kDedicated || channel.receive_sequence > 0)
    return end_channel(channel, reason);
  remove_channel(channel);
}

void ChannelMultiplexer::end_group(Group& group, const Error& reason) {
  const std::shared_ptr<Group> owner = groups_by_socket_.at(group.get_main_socket());
  const std::vector<ConnectionId> ids = group.list_channel_ids();
  for (const ConnectionId id : ids) {
    channels_.erase(id);
    ended_ids_.insert(id);
    pending_events_.emplace_back(id, make_error(reason));
  }
  if (group.is_from_client()) {
    --client_group_count_;
    client_channel_count_ -= ids.size();
    client_buffered_bytes_ -= group.counted_bytes;
  }
  for (const ChannelGroup::Member& member : group.get_members()) {
    groups_by_socket_.erase(member.socket);
    sockets_.close(member.socket);
  }
  if (!group.is_outgoing()) groups_by_token_.erase(group.get_hello().group_token);
  const auto [first, end] = shared_groups_.equal_range(get_destination(group));
  if (const auto entry = std::find_if(first, end, [&](const auto& other) { return other.second == &group; });
      entry != end)
    shared_groups_.erase(entry);
}

void ChannelMultiplexer::reject_group(Group& group, const Error& reason) {
  const std::string& address = group.get_hello().origin.address;
  if (!group.is_outgoing()) reject_socket(group.get_main_socket(), address, reason);
  end_group(group, format_error(reason.code, "address={}: {}", address, reason.message));
}

void ChannelMultiplexer::reject_socket(ConnectionId socket, const std::string& address, const Error& reason) {
  options_.log_warning(fmt::format("rejected the connection from address={}: {}", address, reason.message));
  sockets_.send(socket, ConnectionRejected{reason});
  sockets_.close(socket);
}

void ChannelMultiplexer::update_group(Group& group) {
  if (group.has_held_frames() && !std::exchange(group.is_in_feed_schedule, true))
    feeds_.add_entry({}, group.get_main_socket());
  if (group.needs_bulk_socket(options_.max_bulk_socket_count) && group.is_known_remotely) {
    SocketHello hello = group.get_hello();
    hello.role = SocketRole::kBulk;
    const ConnectionId socket = sockets_.connect(hello.origin.address);
    group.add_bulk_socket(socket, /*is_ready=*/false);
    groups_by_socket_.emplace(socket, groups_by_socket_.at(group.get_main_socket()));
    sockets_.send(socket, std::move(hello));
  }
  if (!group.is_from_client()) return;
  client_buffered_bytes_ -= std::exchange(group.counted_bytes, group.get_buffered_bytes());
  client_buffered_bytes_ += group.counted_bytes;
  while (client_buffered_bytes_ > options_.max_client_buffered_bytes) {
    const auto largest = std::ranges::max_element(
        groups_by_token_, {}, [](const auto& entry) { return entry.second->counted_bytes; });
    reject_group(*largest->second,
                 format_error(ErrorCode::kOverloaded,
                              "buffered_bytes={} of the clients' channels exceeds max_buffered_bytes={}",
                              client_buffered_bytes_, options_.max_client_buffered_bytes));
  }
}

}  // namespace rwal
