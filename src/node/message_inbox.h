#pragma once

#include "node/connection_table.h"

namespace rwal {

/// Collects messages of the commit path within a round, so that the cache misses of their replicas overlap.
class MessageInbox {
 public:
  explicit MessageInbox(const ConnectionTable& connections) : connections_(connections) {}

  /// `connection` must have an owner. Any message that is not on the commit path is delivered at once, after
  /// the collected ones.
  void add_message(ConnectionId connection, Message&& message);
  /// Keeps their order. Drops those whose connection has been closed since `add_message`.
  void deliver_messages();
  [[nodiscard]] bool empty() const { return entries_.empty(); }

 private:
  struct Entry {
    Entry(ConnectionId id, Message&& value) : connection(id), message(std::move(value)) {}

    ConnectionId connection;
    Message message;
  };

  const ConnectionTable& connections_;
  std::vector<Entry> entries_;
  Preloader preloader_;
};

}  // namespace rwal
