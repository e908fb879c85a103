#pragma once

#include "node/node_service.h"

namespace rwal {

/// Bounds how long a node that is cut off resolves names with its own catalog.
///
/// A node has the *lease* for `kDuration` from the start of a successful read of etcd, or from a heartbeat
/// that a quorum has echoed. The answer to a change that stops or deletes a log waits until each node has
/// that change or has lost its lease. This needs monotonic clocks that run at the same rate.
class CatalogLease {
 public:
  static constexpr Duration kDuration = std::chrono::milliseconds(1500);
  /// An echo is up to two intervals old.
  static constexpr Duration kMaxHeartbeatInterval = kDuration / 3;

  /// `is_complete` is false if no quorum took part, so that the other nodes may renew each other's leases.
  using Callback = std::function<void(bool is_complete)>;

  explicit CatalogLease(const NodeContext& context) : context_(context) {}

  void record_read(TimePoint start_time) { read_expiry_time_ = start_time + kDuration; }
  [[nodiscard]] bool has_recent_read() const { return context_.now < read_expiry_time_; }
  [[nodiscard]] bool is_held() const;

  /// Starts to end the leases of the nodes that lack the generation of `NodeContext::catalog`.
  void start_revocation();
  /// Calls `callback` once the revocations that have started have ended.
  void wait_for_revocations(Callback callback);
  /// Without a quorum no log starts, so a revocation does not wait for one.
  void advance(bool has_quorum);
  [[nodiscard]] TimePoint get_next_deadline() const;

 private:
  struct Revocation {
    uint64_t generation = 0;
    /// `kDuration` after a quorum had `generation`, and therefore renewed no earlier lease any more.
    TimePoint end_time = TimePoint::max();
    bool has_reached_quorum = false;
    std::vector<Callback> callbacks;
  };

  const NodeContext& context_;
  TimePoint read_expiry_time_;
  std::vector<Revocation> revocations_;  ///< By `generation`.
};

}  // namespace rwal
