#pragma once

#include <set>

#include "replica/replication/stream_set.h"

namespace rwal {

/// On a standby, forwards committed batches to spares, so that the primary sends the log only once. It
/// exists only while the node follows the primary of the epoch at which it is fenced.
class Relay {
 public:
  Relay(StreamSet streams, Epoch epoch) : streams_(std::move(streams)), epoch_(epoch) {}

  /// Serves the spares that `primary` last listed, and those that it has lost since. While `primary` is not
  /// connected, the next epoch waits for their catch-up.
  void update_streams(const Peer& primary);
  void send_batches();

  [[nodiscard]] StreamSet& get_stream_set() { return streams_; }
  [[nodiscard]] const auto& get_streams() const { return streams_.get_streams(); }

 private:
  bool needs_standby_ = false;
  StreamSet streams_;
  const Epoch epoch_;
  std::set<uint64_t> followers_;  ///< The incarnations of the spares that the primary has listed.
};

}  // namespace rwal
