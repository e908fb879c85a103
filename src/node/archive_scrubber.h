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
      check_time_ = std::min(check_time_, context_.now + context_.options.archive_interval);
  }

  void advance() override {
    if (context_.now < check_time_) return;
    check_time_ = context_.now + context_.options.archive_interval;
    const auto& replicas = context_.replicas.get_replicas();
    auto next = replicas.upper_bound(last_id_);
    if (next == replicas.end()) next = replicas.upper_bound(kInitialReplicaId);
    if (next == replicas.end()) return;
    last_id_ = next->first;
    if (next->second->is_started()) context_.replicas.request_tick(*next->second).request_archive_check();
  }

  [[nodiscard]] TimePoint get_next_deadline() const override { return check_time_; }

 private:
  const NodeContext& context_;
  TimePoint check_time_ = TimePoint::max();
  ReplicaId last_id_ = kInitialReplicaId;
};

}  // namespace rwal
