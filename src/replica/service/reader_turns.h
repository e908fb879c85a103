#pragma once

#include <map>
#include <span>
#include <unordered_map>

#include "protocol/network.h"

namespace rwal {

/// TCP divides a full link by connection. While the path to a client process is congested, its
/// lagging readers therefore take turns, and together get the share of one connection.
class ReaderTurns {
 public:
  /// A reader that has credit, and whose last message did not reach the end of the log.
  struct LaggingReader {
    ConnectionId connection = 0;
    uint64_t sent_bytes = 0;
    uint32_t* lost_count = nullptr;  ///< As last read from its connection.
  };
  /// By process hash, each in the order of their connections.
  using LaggingReaders = std::map<size_t, std::vector<LaggingReader>>;

  explicit ReaderTurns(Network& network) : network_(network) {}

  /// A turn accepts messages for one tick, and then lasts until its connection has nearly sent them.
  void handle_tick(TimePoint now, const LaggingReaders& readers);
  /// Applies only to a lagging reader.
  [[nodiscard]] bool may_send(size_t process_hash, ConnectionId connection) const;

 private:
  struct Turn {
    ConnectionId connection = 0;
    bool is_draining = false;
    uint64_t acknowledged_bytes = 0;  ///< At the last tick.
    TimePoint progress_time;
    std::optional<TimePoint> congestion_time;  ///< Of its last sign, while that is recent.
  };

  /// Returns true if the connection will have sent its output by the next tick, or is stalled.
  bool has_drained(TimePoint now, Turn& turn, const LaggingReader& reader);
  /// A long path or a slow client has a backlog too, but neither losses nor a queue in the network.
  bool is_congested(const LaggingReader& reader);

  Network& network_;
  std::unordered_map<size_t, Turn> turns_;
};

}  // namespace rwal
