#include "simulation/client_process.h"

namespace rwal::simulation {
namespace {

SingleLogClientOptions draw_options(World& world, const SimulatedLog& log) {
  if (log.is_catalog_log()) {
    return {.servers = log.entry.replicas,
            .random_seed = world.random.draw_seed(),
            .log_name = log.entry.log_name,
            .is_catalog_log = true,
            .may_locate_log = world.scenario.replacement_delay.has_value()};
  }
  const std::vector<NodeAddress>& nodes = world.scenario.node_options.nodes;
  return {.servers = {nodes[world.random.draw_index(nodes.size())].address},
          .random_seed = world.random.draw_seed()};
}

}  // namespace

ClientProcess::ClientProcess(World& world, const std::string& host_name, SimulatedLog* log)
    : Process(world, world.network, world.network.add_host(host_name)),
      world_(world),
      log_(log != nullptr ? *log : world.initial_log),
      core_(draw_options(world, log_), *this, world.get_time()) {
  schedule_step({});
}

void ClientProcess::handle_message(ConnectionId connection, Message message) {
  core_.handle_message(connection, std::move(message));
}

void ClientProcess::send_request(RequestBody body, RequestSession::ResponseCallback callback) {
  requests_.send_request(std::move(body), draw_deadline(), std::move(callback));
}

TimePoint ClientProcess::draw_deadline() {
  Random& random = world_.random;
  return world_.get_time() +
         (random.draw_bool(0.1) ? random.draw_duration(2ms, 300ms) : random.draw_duration(300ms, 3s));
}

void ClientProcess::finish_events() {
  if (const TimePoint now = world_.get_time();
      world_.random.draw_bool(0.2) && core_.get_coalescer().end_burst(now)) {
    core_.send_submissions(now);
  } else {
    core_.finish_events();
  }
  const TimePoint deadline = core_.get_next_deadline();
  if (deadline == kNoDeadline || (wakeup_time_ > world_.get_time() && wakeup_time_ <= deadline)) return;
  wakeup_time_ = deadline;
  post_event_after(deadline - world_.get_time(), [] {});
}

void ClientProcess::schedule_step(Duration delay) {
  post_event_after(delay, [this] { schedule_step(is_enabled_ ? run_step() : 50ms); });
}

}  // namespace rwal::simulation
