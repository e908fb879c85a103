#pragma once

#include "client/core/request_session.h"
#include "simulation/single_log_client.h"
#include "simulation/world.h"

namespace rwal::simulation {

/// An application on its own host, which uses the production client sessions.
class ClientProcess : public Process {
 public:
  /// A null `log` selects the initial log.
  ClientProcess(World& world, const std::string& host_name, SimulatedLog* log = nullptr);

  /// A disabled client makes no further call, and keeps its sessions.
  void set_enabled(bool is_enabled) { is_enabled_ = is_enabled; }

  void handle_message(ConnectionId connection, Message message) override;
  void handle_disconnect(ConnectionId connection) override { core_.handle_disconnect(connection); }

 protected:
  /// Makes the application's next calls. Returns the delay before the following step.
  virtual Duration run_step() = 0;

  /// Sends `body` to the primary, with a random timeout.
  void send_request(
      RequestBody body, RequestSession::ResponseCallback callback = [](const auto&) {});
  TimePoint draw_deadline();
  [[nodiscard]] World& get_world() const { return world_; }
  [[nodiscard]] SimulatedLog& get_log() const { return log_; }
  [[nodiscard]] ClientCore& get_core() { return core_; }

 private:
  void begin_events() override { core_.begin_events(world_.get_time()); }
  void finish_events() override;
  void schedule_step(Duration delay);

  World& world_;
  SimulatedLog& log_;
  bool is_enabled_ = true;
  SingleLogClient core_;
  RequestSession requests_{core_};
  TimePoint wakeup_time_;
};

}  // namespace rwal::simulation
