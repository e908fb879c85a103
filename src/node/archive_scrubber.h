#pragma once

#include "node/node_service.h"

namespace rwal {

/// Has one catalog log after another check its archive, at a rate that does not depend on their number. An
/// idle log has no timer, so it would otherwise never notice a lost object.
class ArchiveScrubber final : public NodeService {
 public:
  explicit ArchiveScrubber(const NodeContext& context) : context_(context) {}

  [[nodiscard]] bool accepts_hello(const Message& /*hello*/) const override { return false; }
  void handle_message(ConnectionId /*connection*/, Message /*message*/) override {}
  void handle_disconnect(ConnectionId /*connection*/) override {}

  void handle_catalog() override {
    if (context_.environment.archive != nullptr)
      check_time_ = std::min(check_time_, context_.now + kMinCheckInterval);
  }

  void advance() override {
    if (context_.now < check_time_) return;
    const auto& replicas = context_.replicas.get_replicas();
    const int64_t catalog_replica_count = std::max<int64_t>(std::ssize(replicas) - 1, 1);
    check_time_ = context_.now + std::max(kMinCheckInterval, kMinCycleDuration / catalog_replica_count);
    auto next = replicas.upper_bound(last_id_);
    if (next == replicas.end()) next = replicas.upper_bound(kInitialReplicaId);
    if (next == replicas.end()) return;
    last_id_ = next->first;
    if (next->second->is_started()) context_.replicas.request_tick(*next->second).request_archive_check();
  }

  [[nodiscard]] TimePoint get_next_deadline() const override { return check_time_; }

 private:
  static constexpr Duration kMinCheckInterval = std::chrono::seconds(5);
  /// A check keeps its replica awake for about a second, so a few logs must not be checked all the time.
  static constexpr Duration kMinCycleDuration = std::chrono::seconds(30);

  const NodeContext& context_;
  TimePoint check_time_ = TimePoint::max();
  ReplicaId last_id_ = kInitialReplicaId;
};

}  // namespace rwal
