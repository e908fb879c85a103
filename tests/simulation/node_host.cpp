#include "simulation/node_host.h"

namespace rwal::simulation {
namespace {

struct TrimRecorder final : RecoveryHandler {
  Result<void> restore_snapshot(const Snapshot& snapshot) override {
    trimmed = snapshot.trimmed;
    return {};
  }
  void replay_batch(const Batch& /*batch*/) override {}

  LogPosition trimmed;
};

}  // namespace

NodeHost::NodeHost(World& world, std::string node)
    : world_(world), node_(std::move(node)), index_(world.network.add_host(node_)), disk_(world) {
  kill_process(world.random.draw_duration(1ms, 100ms));
}

void NodeHost::kill_process(Duration downtime) {
  if (process_ != nullptr) {
    world_.trace("{} exits", node_);
    std::exchange(process_, nullptr)->kill();
  }
  world_.scheduler.schedule(downtime, [this, restart_id = ++restart_id_] {
    if (restart_id == restart_id_) start_process();
  });
}

void NodeHost::cut_power(Duration downtime) {
  world_.trace("{} loses power", node_);
  world_.network.set_power(index_, false);
  kill_process(downtime);
  disk_.lose_power();
}

void NodeHost::crash_at_file_operation(Duration downtime) {
  exit_downtime_ = downtime;
  disk_.fail_any_file_within(12);
}

void NodeHost::request_shutdown(Duration downtime) {
  exit_downtime_ = downtime;
  if (process_ != nullptr) process_->request_shutdown();
}

void NodeHost::pause_process(Duration duration) {
  if (process_ != nullptr) process_->pause_for(duration);
}

void NodeHost::heal() {
  disk_.heal();
  exit_downtime_.reset();
  pause_process({});
  if (process_ == nullptr) kill_process(world_.random.draw_duration(1ms, 100ms));
}

NodeStatus NodeHost::get_status(const SimulatedLog& log) const {
  return process_ != nullptr ? process_->get_status(log) : NodeStatus{.node = node_};
}

bool NodeHost::is_log_intact() {
  if (!disk_.is_damaged()) return true;
  if (process_ == nullptr || disk_.has_deleted_file()) return false;
  // After a failed directory sync, a repaired file is visible but not durable.
  if (disk_.get_files().has_failed()) return false;
  const std::string_view identity = disk_.get_files().get_bytes("identity");
  if (identity.size() != 2 * kBlockBytes || !identity.ends_with(identity.substr(0, kBlockBytes)))
    return false;
  MemoryFileSystem copy(0);
  copy.restore_image(disk_.get_files().save_image());
  TrimRecorder handler;
  const auto store = LogStore::open(copy, draw_store_options(world_), handler);
  if (!store || (*store)->get_tail_damage()) return false;
  const NodeStatus status = get_status();
  const StorageState state = (*store)->get_state();
  if (state.durable_end != process_->get_durable_end() || state.damaged_range ||
      handler.trimmed.lsn + 1 != status.first_lsn)
    return false;
  if (state.durable_end != handler.trimmed) {
    const auto batches = (*store)->read_batches({handler.trimmed.batch_index + 1, UINT64_MAX});
    if (!batches || batches->back().get_end() != state.durable_end) return false;
  }
  disk_.clear_damage();
  return true;
}

void NodeHost::start_process() {
  ReplicaOptions options = world_.scenario.node_options;
  options.node = node_;
  std::erase_if(options.nodes,
                [&](const NodeAddress& entry) { return unlisted_peers_.contains(entry.node); });
  for (NodeAddress& entry : options.nodes) entry.address += address_suffix_;
  options.rack = world_.scenario.racks.at(node_);
  options.unix_time_offset = world_.clocks.draw_offset(node_);
  options.random_seed = world_.random.draw_seed();
  world_.network.set_power(index_, true);
  process_ = processes_
                 .emplace_back(
                     std::make_unique<NodeProcess>(world_, index_, options, disk_, [this] { handle_exit(); }))
                 .get();
  process_->start();
}

void NodeHost::handle_exit() {
  const Duration downtime = std::exchange(exit_downtime_, std::nullopt).value_or(20ms);
  if (world_.random.draw_bool(0.5)) return cut_power(downtime);
  kill_process(downtime);
}

}  // namespace rwal::simulation
