#pragma once

#include <list>
#include <set>
#include <unordered_map>
#include <vector>

#include "protocol/network.h"
#include "replica/log/memory_budget.h"
#include "replica/service/fair_schedule.h"

namespace rwal {

/// Identifies one writer on one connection.
struct SessionId {
  uint64_t client = 0;  ///< Equal for the writers of one process.
  uint64_t writer = 0;

  friend auto operator<=>(const SessionId&, const SessionId&) = default;
};

struct QueuedCommits {
  SessionId session;
  CommitRun commits;
  TimePoint arrival_time;
  TimePoint refusal_time;  ///< The last moment at which a refusal still reaches the writer in time.
};

/// Commits that have no lsn yet. Its space and its output are shared equally by the waiting clients, and each
/// client's share by its waiting writers.
class IntakeQueue {
 public:
  /// The queue adds its bytes to `node_pool`.
  explicit IntakeQueue(uint64_t max_bytes, BytePool* node_pool = nullptr)
      : max_bytes_(max_bytes), node_usage_(node_pool) {}

  /// The caller must then remove the commits of `list_excess_sessions`.
  void push(QueuedCommits queued);
  /// The queue must not be empty.
  QueuedCommits pop();
  /// Like `pop`, but serves the writer with the earliest deadline, whatever its share.
  QueuedCommits pop_earliest();
  /// Removes and returns the commits of `session`, in order. Its past use of its share still counts.
  std::list<QueuedCommits> take_commits(SessionId session);
  void remove_session(SessionId session);

  /// Returns nothing up to `max_bytes`. Above it, returns the writers with the most bytes of the clients with
  /// the most bytes.
  [[nodiscard]] std::vector<SessionId> list_excess_sessions() const;
  /// Returns the waiting writers, without their `process_path`.
  [[nodiscard]] std::vector<IntakeBacklog> list_backlogs() const;
  /// Returns the earliest `refusal_time`, or `TimePoint::max()`.
  [[nodiscard]] TimePoint get_refusal_time() const {
    return empty() ? TimePoint::max() : refusal_times_.begin()->first;
  }
  /// Returns the session with the earliest `refusal_time`. The queue must not be empty.
  [[nodiscard]] SessionId get_earliest_session() const { return refusal_times_.begin()->second; }
  /// Returns the part of `total_bytes` that is due to each waiting writer of `client`.
  [[nodiscard]] uint64_t compute_writer_share(uint64_t client, uint64_t total_bytes) const;

  /// Returns true if `pop` would return the commits of a client that uses less than its share, or those of
  /// such a writer of the only waiting client.
  [[nodiscard]] bool has_light_writer() const;
  /// Loads what an empty queue reads.
  void preload_state() const { Preloader::load_objects(bytes_); }
  [[nodiscard]] bool empty() const { return bytes_ == 0; }
  [[nodiscard]] uint64_t get_bytes() const { return bytes_; }

 private:
  struct WriterBacklog {
    std::list<QueuedCommits> queue;
    uint64_t bytes = 0;
  };
  struct ClientBacklog {
    std::unordered_map<uint64_t, WriterBacklog> writers;
    FairSchedule schedule;
    uint64_t bytes = 0;
  };

  void release_run(ClientBacklog& client, WriterBacklog& writer, const QueuedCommits& queued);

  const uint64_t max_bytes_;
  uint64_t bytes_ = 0;
  PoolUsage node_usage_;
  std::unordered_map<uint64_t, ClientBacklog> clients_;
  FairSchedule schedule_;
  std::multiset<std::pair<TimePoint, SessionId>> refusal_times_;  ///< One for each queued run.
};

}  // namespace rwal
