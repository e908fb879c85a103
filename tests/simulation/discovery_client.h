#pragma once

#include "client/core/discovery_session.h"
#include "simulation/client_process.h"

namespace rwal::simulation {

/// A game server that watches the active instance of one engine.
class DiscoveryClient final : public ClientProcess {
 public:
  DiscoveryClient(World& world, std::string engine, SimulatedLog* log = nullptr)
      : ClientProcess(world, "watcher", log), engine_(std::move(engine)) {}

  /// Returns zero if the client knows no active instance.
  [[nodiscard]] uint64_t get_takeover_id() const { return takeover_id_; }
  [[nodiscard]] TimePoint get_change_time() const { return change_time_; }

 private:
  Duration run_step() override {
    if (!session_) {
      session_.emplace(get_core()).watch_engine(engine_);
      session_->set_observer([this] { record_change(); });
    }
    return 1s;
  }

  void record_change() {
    const uint64_t takeover_id =
        session_->get_watches().at(engine_).state.active.value_or(ActiveInstance{}).takeover_id;
    if (std::exchange(takeover_id_, takeover_id) != takeover_id) change_time_ = get_world().get_time();
  }

  const std::string engine_;
  std::optional<DiscoverySession> session_;
  uint64_t takeover_id_ = 0;
  TimePoint change_time_;
};

}  // namespace rwal::simulation
