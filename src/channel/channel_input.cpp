// The members of `ChannelMultiplexer` that turn the events of sockets into those of channels.

#include "channel/channel_multiplexer.h"

namespace rwal {

void ChannelMultiplexer::preload_channels(std::span<const NetworkEvent> events) const {
  // The iterations are short and independent, so the processor runs several at once.
  for (auto event = events.begin(); event != events.end();) {
    const ConnectionId socket = event->connection;
    const auto group = groups_by_socket_.find(socket);
    for (; event != events.end() && event->connection == socket; ++event) {
      if (group == groups_by_socket_.end()) continue;
      if (const Channel* channel = group->second->find_channel(event->header.channel_number))
        Preloader::load_objects(channel->id);
    }
  }
}

bool ChannelMultiplexer::route_event(NetworkEvent& event) {
  const auto entry = groups_by_socket_.find(event.connection);
  const bool is_plain = event.header.kind == FrameKind::kPlain;
  if (entry != groups_by_socket_.end())
    return is_plain ? route_socket_event(*entry->second, event) : route_channel_frame(*entry->second, event);
  auto* hello = event.message ? std::get_if<SocketHello>(&*event.message) : nullptr;
  if (is_plain && hello == nullptr) return true;
  // Only an accepted socket has an origin.
  if (is_plain && !hello->origin.address.empty()) {
    accept_socket(event.connection, std::move(*hello));
    return false;
  }
  sockets_.close(event.connection);
  event.message = make_error({ErrorCode::kProtocolViolation, "the connection does not carry channels"});
  return true;
}

std::optional<NetworkEvent> ChannelMultiplexer::take_pending_event() {
  while (!pending_events_.empty()) {
    NetworkEvent event = std::move(pending_events_.front());
    pending_events_.pop_front();
    const ConnectionId id = event.connection;
    if (event.message ? channels_.contains(id) || ended_ids_.contains(id) : ended_ids_.erase(id) > 0)
      return event;
  }
  return std::nullopt;
}

void ChannelMultiplexer::accept_socket(ConnectionId socket, SocketHello hello) {
  const Result<Group*> joined = find_joined_group(hello);
  if (!joined) {
    reject_socket(socket, hello.origin.address, joined.error());
    if (hello.role != SocketRole::kDedicated) return;
    ended_ids_.insert(socket);
    pending_events_.emplace_back(socket, make_error(joined.error()));
    return;
  }
  if (hello.role != SocketRole::kShared) sockets_.send(socket, SocketHello{hello.role});
  if (Group* group = *joined) {
    group->add_bulk_socket(socket, /*is_ready=*/true);
    groups_by_socket_.emplace(socket, groups_by_socket_.at(group->get_main_socket()));
    return;
  }
  Group& group = add_group(socket, std::move(hello), /*is_outgoing=*/false);
  if (group.get_hello().role == SocketRole::kDedicated)
    add_channel(group, socket, 0).is_known_remotely = true;
}

Result<ChannelMultiplexer::Group*> ChannelMultiplexer::find_joined_group(const SocketHello& hello) const {
  const auto entry = groups_by_token_.find(hello.group_token);
  if (hello.role != SocketRole::kBulk) {
    if (entry == groups_by_token_.end()) return nullptr;
    return make_error({ErrorCode::kProtocolViolation, "group_token is in use"});
  }
  // Each message is authorized by the certificate of its socket, so a group must have only one subject.
  if (entry == groups_by_token_.end() ||
      entry->second->get_hello().origin.identity != hello.origin.identity ||
      entry->second->get_hello().is_from_node != hello.is_from_node)
    return make_error({ErrorCode::kUnavailable, "the sender has no group of channels with this group_token"});
  if (entry->second->get_members().size() > kMaxBulkSocketCount) {
    return make_error(ErrorCode::kOverloaded, "the group of channels has max_bulk_socket_count={}",
                      kMaxBulkSocketCount);
  }
  return entry->second;
}

bool ChannelMultiplexer::route_socket_event(Group& group, NetworkEvent& event) {
  const ConnectionId socket = event.connection;
  const auto* rejection = event.message ? std::get_if<ConnectionRejected>(&*event.message) : nullptr;
  if ((!event.message || rejection != nullptr) && group.remove_unready_socket(socket)) {
    groups_by_socket_.erase(socket);
    sockets_.close(socket);
    return false;
  }
  if (!event.message) {
    end_group(group, event.message.error());
    return false;
  }
  group.record_arrival(socket, nullptr, event.frame_bytes);
  const bool awaits_conversion =
      group.is_outgoing() && group.get_hello().role == SocketRole::kDedicated && !group.is_known_remotely;
  if (const auto* probe = std::get_if<SocketProbe>(&*event.message)) {
    group.is_known_remotely |= group.get_hello().role == SocketRole::kShared;
    group.handle_probe(socket, *probe);
    update_group(group);
  } else if (std::holds_alternative<SocketHello>(*event.message) && group.is_outgoing() &&
             (group.mark_ready(socket) || awaits_conversion)) {
    group.is_known_remotely = true;
    if (Channel* channel = group.find_channel(0)) channel->is_known_remotely = true;
    update_group(group);
  } else if (awaits_conversion) {
    return true;
  } else if (rejection != nullptr && group.is_outgoing()) {
    for (const ConnectionId id : group.list_channel_ids()) pending_events_.emplace_back(id, *event.message);
    end_group(group, format_error(ErrorCode::kUnavailable, "address={}: closed by the remote side",
                                  group.get_hello().origin.address));
  } else {
    reject_group(
        group, format_error(ErrorCode::kProtocolViolation,
                            "message_type={} is outside the channels of its socket", event.message->index()));
  }
  return false;
}

bool ChannelMultiplexer::route_channel_frame(Group& group, NetworkEvent& event) {
  group.is_known_remotely = true;
  Channel* channel = event.header.kind == FrameKind::kOpen ? accept_channel(group, event)
                                                           : group.find_channel(event.header.channel_number);
  if (channel == nullptr && event.header.kind == FrameKind::kOpen) return false;
  group.record_arrival(event.connection, channel, event.frame_bytes);
  // This end has closed the channel, or the other end did so before its first frame was sent.
  if (channel == nullptr) return false;
  event.connection = channel->id;
  if (event.header.sequence != channel->receive_sequence) {
    if (group.hold_early_frame(*channel, std::move(event))) {
      update_group(group);
    } else {
      reject_group(group, {ErrorCode::kProtocolViolation, "two frames of a channel have the same sequence"});
    }
    return false;
  }
  if (!consume_frame(*channel, event)) return false;
  while (std::optional<NetworkEvent> successor = group.take_early_frame(*channel)) {
    if (!consume_frame(*channel, *successor)) return true;
    pending_events_.push_back(std::move(*successor));
  }
  update_group(group);
  return true;
}

Channel* ChannelMultiplexer::accept_channel(Group& group, const NetworkEvent& event) {
  const ChannelHeader& header = event.header;
  if (group.is_outgoing() || group.get_hello().role != SocketRole::kShared || header.sequence != 0 ||
      group.find_channel(header.channel_number) != nullptr) {
    reject_group(group, format_error(ErrorCode::kProtocolViolation, "cannot open channel_number={}",
                                     header.channel_number));
    return nullptr;
  }
  Channel& channel = add_channel(group, sockets_.allocate_id(), header.channel_number);
  const uint64_t limit = options_.max_client_channels;
  if (!group.is_from_client() || client_channel_count_ <= limit ||
      (client_channel_count_ <= 2 * limit && group.get_channel_count() <= limit / client_group_count_))
    return &channel;
  reject_channel(channel,
                 format_error(ErrorCode::kOverloaded,
                              "the node is at max_channels={}, and this client has its share", limit));
  return nullptr;
}

bool ChannelMultiplexer::consume_frame(Channel& channel, NetworkEvent& event) {
  if (event.header.kind == FrameKind::kClose) {
    end_channel(channel, event.message.error());
    return false;
  }
  if (!event.message) {
    reject_channel(channel, event.message.error());
    return false;
  }
  ++channel.receive_sequence;
  if (channel.has_been_heavy) channel.receive_time = sockets_.get_time();
  // The node may have refused the socket's certificate, which has been replaced since.
  if (Group& group = get_group(channel);
      group.is_outgoing() && holds_any_of<ConnectionRejected>(*event.message))
    group.is_retired |= group.certificate_serial != sockets_.get_certificate_serial();
  return true;
}

}  // namespace rwal
