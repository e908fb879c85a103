#pragma once

#include <functional>

#include "node/connection_table.h"

namespace rwal {

/// Collects messages of the commit path within a round, so that the cache misses of their replicas overlap.
class MessageInbox {
 public:
  /// Receives the message of a connection without an owner.
  using HelloHandler = std::function<void(ConnectionId, Message&&)>;

  MessageInbox(ConnectionTable& connections, HelloHandler handle_hello)
      : connections_(connections), handle_hello_(std::move(handle_hello)) {}

  /// A message that is not on the commit path is delivered at once, after the collected ones. So is any
  /// message without `may_wait`.
  void add_message(ConnectionId connection, Message&& message, bool may_wait);
  /// Keeps their order. Drops those whose connection has been closed since `add_message`.
  void deliver_messages();

 private:
  struct Entry {
    Entry(ConnectionId id, Message&& value) : connection(id), message(std::move(value)) {}

    ConnectionId connection;
    Message message;
  };

  void deliver_message(ConnectionId connection, Message&& message);

  ConnectionTable& connections_;
  const HelloHandler handle_hello_;
  std::vector<Entry> entries_;
  Preloader preloader_;
};

}  // namespace rwal
