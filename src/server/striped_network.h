#pragma once

#include <map>

#include "base/prototype.h"
#include "replication/node.h"

namespace rwal {

/// Spreads the batches for the standby over kStreamCount connections, and restores their order. Without TLS.
class StripedNetwork final : public Network {
 public:
  explicit StripedNetwork(Network& network) : network_(network) {}

  ConnectionId connect(const std::string& address) override {
    const ConnectionId id = network_.connect(address);
    if (kStreamCount > 1) addresses_[id] = address;
    return id;
  }

  void close(ConnectionId id) override { network_.close(id); }

  void send_with_priority(ConnectionId id, const Message& message, SendPriority priority) override {
    const auto* batches = std::get_if<StreamBatches>(&message);
    if (kStreamCount < 2 || batches == nullptr || priority == SendPriority::kBackground)
      return network_.send_with_priority(id, message, priority);
    Stream& stream = outbound_[batches->stream_id];
    if (std::ssize(stream.connections) < kStreamCount)
      stream.connections.push_back(stream.connections.empty() ? id : network_.connect(addresses_.at(id)));
    StreamBatches stripe = *batches;
    stripe.stripe_sequence = stream.sequence + 1;
    network_.send(stream.connections.at(stream.sequence++ % kStreamCount), stripe);
  }

  void deliver_message(Node& node, ConnectionId id, Message message) {
    const auto* batches = std::get_if<StreamBatches>(&message);
    if (batches == nullptr || batches->stripe_sequence == 0)
      return node.handle_message(id, std::move(message));
    Stream& stream = inbound_[batches->stream_id];
    const uint64_t sequence = batches->stripe_sequence;
    if (sequence == 1) stream.connections = {id};
    stream.waiting.emplace(sequence, std::move(message));
    for (; auto next = stream.waiting.extract(stream.sequence + 1); ++stream.sequence)
      node.handle_message(stream.connections.front(), std::move(next.mapped()));
  }

 private:
  struct Stream {
    std::vector<ConnectionId> connections;
    uint64_t sequence = 0;
    std::map<uint64_t, Message> waiting;
  };

  Network& network_;
  std::map<ConnectionId, std::string> addresses_;
  std::map<uint64_t, Stream> outbound_;
  std::map<uint64_t, Stream> inbound_;
};

}  // namespace rwal
