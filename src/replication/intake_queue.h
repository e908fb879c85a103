#pragma once

#include <list>
#include <optional>
#include <unordered_map>
#include <vector>

#include "format/network.h"

namespace rwal {

struct QueuedCommits {
  ConnectionId connection = 0;
  SubmitCommits commits;
  TimePoint arrival_time;
  TimePoint refusal_time;  ///< The last moment at which a refusal still reaches the writer in time.
};

/// Commits that have no lsn yet. Bounded in bytes, and drained fairly: each connection gets the same number
/// of bytes per round (deficit round robin), so a light writer does not wait behind a heavy one.
class IntakeQueue {
 public:
  explicit IntakeQueue(uint64_t max_bytes) : max_bytes_(max_bytes) {}

  /// Half of the queue is shared. The other half is divided among the `writer_count` open writers.
  [[nodiscard]] bool has_space(ConnectionId connection, uint64_t byte_count, uint64_t writer_count) const;
  void push(QueuedCommits queued);
  /// The queue must not be empty.
  QueuedCommits pop();
  /// Removes and returns the commits of `connection`, in order.
  std::list<QueuedCommits> remove_connection(ConnectionId connection);
  [[nodiscard]] std::vector<ConnectionId> list_connections_due_by(TimePoint time) const;

  [[nodiscard]] bool empty() const { return round_.empty(); }
  [[nodiscard]] uint64_t get_bytes() const { return bytes_; }
  [[nodiscard]] uint64_t get_connection_count() const { return round_.size(); }

 private:
  struct Backlog {
    std::list<QueuedCommits> queue;
    uint64_t bytes = 0;
    uint64_t deficit_bytes = 0;
  };

  const uint64_t max_bytes_;
  uint64_t bytes_ = 0;
  std::list<Backlog> round_;
  std::unordered_map<ConnectionId, std::list<Backlog>::iterator> backlogs_;
};

}  // namespace rwal
