#pragma once

#include "replica/failover/peer_table.h"
#include "replica/log/local_log.h"
#include "replica/log/problem_registry.h"

namespace rwal {

/// One wrong clock moves a batch's time by at most this much. Clocks that differ by more are reported.
inline constexpr Duration kMaxClockSkew = std::chrono::seconds(1);

enum class TimeUncertainty : uint8_t {
  kNone,
  kNoMajority,    ///< No majority of the reachable nodes' clocks agrees.
  kLogTimeAhead,  ///< The log's last time, which the next batch repeats, is ahead of that majority.
};

struct ClockReading {
  Duration unix_time{};  ///< Never zero, which means no time.
  TimeUncertainty uncertainty = TimeUncertainty::kNone;
};

/// Selects the time of each batch that this node forms. Durability and order do not depend on it.
class BatchClock {
 public:
  BatchClock(const ReplicaOptions& options, const TimePoint& now, const Membership& membership,
             const LocalLog& log, const PeerTable& peers, ProblemRegistry& problems);

  /// Call at each tick, in every role.
  void set_unix_time_offset(Duration offset);
  /// Call when the peers or their clocks may have changed. `select_batch_time` uses the result.
  void update_majority();
  void preload_state() const { Preloader::load_prefix(*this, majority_); }
  /// Returns this node's clock.
  [[nodiscard]] Duration get_unix_time() const { return now_.time_since_epoch() + unix_time_offset_; }
  /// Returns the time of the majority of the nodes' clocks.
  [[nodiscard]] ClockReading compute_majority_time() const;
  /// Like `compute_majority_time` with the clocks at `update_majority`, but not below the time of the log's
  /// last batch.
  [[nodiscard]] ClockReading select_batch_time() const;
  /// Returns the cause of `uncertainty`, with the current differences of the clocks.
  [[nodiscard]] std::string describe_uncertainty(TimeUncertainty uncertainty) const;

 private:
  struct Majority {
    Duration skew{};  ///< Its time minus this node's.
    TimeUncertainty uncertainty = TimeUncertainty::kNone;
  };

  [[nodiscard]] Majority compute_majority() const;
  [[nodiscard]] ClockReading read_clock(const Majority& majority) const;
  /// Returns the clock of `peer` minus this node's, less the shortest delay of a heartbeat.
  [[nodiscard]] Duration estimate_skew(const Peer& peer) const;
  /// Calls `visit(node, skew)` for each peer whose clock counts.
  template <typename Visitor>
  void visit_peer_clocks(Visitor visit) const;
  [[nodiscard]] Duration get_last_batch_time() const;
  void add_problems(std::vector<Problem>& problems) const;

  const ReplicaOptions& options_;
  const TimePoint& now_;
  const Membership& membership_;
  const LocalLog& log_;
  const PeerTable& peers_;
  Duration unix_time_offset_;
  Majority majority_;
  /// The last time on which a majority agreed, minus the monotonic clock. It breaks a tie.
  std::optional<Duration> agreed_offset_;
};

}  // namespace rwal
