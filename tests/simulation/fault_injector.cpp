#include "simulation/fault_injector.h"

namespace rwal::simulation {

FaultInjector::FaultInjector(Cluster& cluster)
    : cluster_(cluster),
      world_(cluster.world),
      max_fault_interval_(world_.random.draw_duration(400ms, 2s)),
      aim_probability_(world_.random.draw_element({0.0, 0.2, 0.5, 0.8})) {
  Random& random = world_.random;
  // A seed with few kinds of faults repeats them, which reaches states that an even mix does not.
  const double selection_probability = random.draw_element({0.15, 0.4, 1.0});
  while (fault_indexes_.empty()) {
    for (size_t index = 0; index < list_faults().size(); ++index) {
      if (random.draw_bool(selection_probability)) {
        fault_indexes_.insert(fault_indexes_.end(), random.draw_integer(1, 4), index);
      }
    }
  }
  world_.etcd.set_fault_probability(random.draw_element({0.0, 0.05, 0.3}));
  world_.etcd.add_observer(
      [this](size_t host_index, const EpochRecord& previous, const EpochRecord& current) {
        if (current.active && current.active != previous.active) aim_at_truncation(*current.active);
        aim_at_epoch_change(host_index);
      });
  schedule_fault();
}

void FaultInjector::heal() {
  world_.trace("healing all faults");
  is_healed_ = true;
  world_.network.heal();
  world_.etcd.heal();
  world_.object_store.set_outage({});
  cluster_.consumer.hold_checkpoint({});
  for (WriterClient& writer : cluster_.writers) writer.pause_for({});
  for (NodeHost& host : cluster_.hosts) host.heal();
}

void FaultInjector::schedule_fault() {
  world_.scheduler.schedule(world_.random.draw_duration(5ms, max_fault_interval_), [this] {
    if (is_healed_) return;
    if (world_.random.draw_bool(0.15)) {
      SimulatedDisk& disk = draw_host().get_disk();
      disk.save_image();
      disk.save_volume_image();
    }
    inject_random_fault(draw_host());
    schedule_fault();
  });
}

void FaultInjector::aim_at_epoch_change(size_t candidate_index) {
  if (is_healed_ || !world_.random.draw_bool(aim_probability_)) return;
  const Scenario& scenario = world_.scenario;
  const Duration window = 6 * (scenario.etcd_latency + scenario.flush_latency + scenario.network_latency);
  world_.scheduler.schedule(Duration(world_.random.draw_index(window.count())), [this, candidate_index] {
    world_.count_event("fault.during_epoch_change");
    inject_random_fault(world_.random.draw_bool(0.4) ? cluster_.hosts[candidate_index] : draw_host());
  });
}

/// Only just after an activation can an old disk hold a longer log than the active epoch does.
void FaultInjector::aim_at_truncation(const ActiveEpoch& active) {
  NodeHost& standby = cluster_.get_host(active.get_standby().node);
  if (standby.get_status().truncation_count == 0 || !world_.random.draw_bool(0.5)) return;
  inject_fault(get_reverted_truncation_fault(), standby);
}

void FaultInjector::inject_random_fault(NodeHost& host) {
  inject_fault(list_faults()[fault_indexes_[world_.random.draw_index(fault_indexes_.size())]], host);
}

void FaultInjector::inject_fault(const Fault& fault, NodeHost& host) {
  if (is_healed_ || (fault.loses_copy && !are_copies_restored())) return;
  if (fault.loses_copy) {
    damaged_host_ = &host;
    lost_copies_.clear();
    for (const SimulatedLog& log : world_.logs) {
      // A node keeps a replica for some time after the catalog has moved it.
      if (log.has_replica(host.get_node()) || world_.scenario.replacement_delay)
        lost_copies_.push_back(
            {&log, world_.etcd.get_record(log.record_name).reserved_epoch, log.history.get_commit_lsn()});
    }
  }
  const Duration duration = world_.random.draw_bool(0.5) ? world_.random.draw_duration(1ms, 200ms)
                                                         : world_.random.draw_duration(200ms, 1s);
  world_.trace("{} on {} for {}s", fault.event_name, host.get_node(), to_seconds(duration));
  world_.count_event(fault.event_name);
  fault.inject({cluster_, world_, host, duration});
}

NodeHost& FaultInjector::draw_host() {
  const std::optional<ActiveEpoch>& active = world_.etcd.get_record().active;
  if (active && world_.random.draw_bool(0.5)) {
    return cluster_.get_host(world_.random.draw_element({active->primary.node, active->get_standby().node}));
  }
  return cluster_.hosts[world_.random.draw_index(cluster_.hosts.size())];
}

bool FaultInjector::are_copies_restored() const {
  return damaged_host_ == nullptr ||
         (!damaged_host_->get_disk().may_have_latent_damage() &&
          std::ranges::all_of(lost_copies_, std::bind_front(&FaultInjector::is_copy_restored, this)) &&
          damaged_host_->is_log_intact());
}

bool FaultInjector::is_copy_restored(const LostCopy& copy) const {
  const NodeStatus status = damaged_host_->get_status(*copy.log);
  const std::optional<ActiveEpoch>& active = world_.etcd.get_record(copy.log->record_name).active;
  // A membership that was proposed before the loss may rely on the node's earlier incarnation.
  const bool is_membership_current = active && active == status.active &&
                                     active->epoch >= copy.reserved_epoch &&
                                     (active->find_member(status.node) == nullptr ||
                                      status.role == Role::kPrimary || status.role == Role::kStandby);
  return is_membership_current && status.is_synchronized && status.durable_lsn >= copy.commit_lsn;
}

}  // namespace rwal::simulation
