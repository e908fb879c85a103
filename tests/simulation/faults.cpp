#include "simulation/faults.h"

#include <array>

#include "simulation/archive_faults.h"

namespace rwal::simulation {
namespace {

using Target = const FaultTarget&;

void cut_all_power(Target target) {
  for (NodeHost& host : target.cluster.hosts)
    host.cut_power(target.world.random.draw_duration(1ms, target.duration));
}

void block_links(Target target, bool blocks_outbound, bool blocks_inbound) {
  SimulatedNetwork& network = target.world.network;
  // Clients that still reach an isolated primary must get no answer from it.
  const size_t host_count =
      target.world.random.draw_bool(0.5) ? network.get_host_count() : target.cluster.hosts.size();
  for (size_t index = 0; index < host_count; ++index) {
    if (blocks_outbound) network.block_link(target.host.get_index(), index, target.duration);
    if (blocks_inbound) network.block_link(index, target.host.get_index(), target.duration);
  }
}

void block_one_direction(Target target) {
  const bool is_outbound = target.world.random.draw_bool(0.5);
  block_links(target, is_outbound, !is_outbound);
}

void block_random_links(Target target) {
  SimulatedNetwork& network = target.world.network;
  for (size_t sender = 0; sender < network.get_host_count(); ++sender) {
    for (size_t receiver = 0; receiver < network.get_host_count(); ++receiver) {
      if (target.world.random.draw_bool(0.2)) network.block_link(sender, receiver, target.duration);
    }
  }
}

/// The target and about half of the clients are on one side, without etcd.
void split_network(Target target) {
  SimulatedNetwork& network = target.world.network;
  std::vector<bool> sides;
  for (size_t index = 0; index < network.get_host_count(); ++index) {
    const bool is_node = index < target.cluster.hosts.size();
    sides.push_back(is_node ? index == target.host.get_index() : target.world.random.draw_bool(0.5));
    for (size_t other = 0; other < index; ++other) {
      if (sides[index] == sides[other]) continue;
      network.block_link(index, other, target.duration);
      network.block_link(other, index, target.duration);
    }
  }
  target.world.etcd.block_host(target.host.get_index(), target.duration);
}

void block_etcd(Target target) {
  for (const NodeHost& host : target.cluster.hosts) {
    if (target.world.random.draw_bool(0.8)) target.world.etcd.block_host(host.get_index(), target.duration);
  }
}

void pause_writer(Target target) {
  std::deque<WriterClient>& writers = target.cluster.writers;
  if (!writers.empty()) writers[target.world.random.draw_index(writers.size())].pause_for(target.duration);
}

void damage_disk(Target target, void (SimulatedDisk::*damage)()) {
  // Without a continuous member, the next epoch change must compare the logs.
  if (target.world.random.draw_bool(0.3)) cut_all_power(target);
  if (target.world.random.draw_bool(0.5)) target.host.cut_power(target.duration);
  (target.host.get_disk().*damage)();
}

/// Deleting files that a node holds open frees no space.
void delete_segments_of_full_disk(Target target) {
  damage_disk(target, &SimulatedDisk::delete_all_segments);
  target.host.get_disk().fill_for(4 * target.duration);
}

void replace_disk(Target target, void (SimulatedDisk::*replace)(), void (SimulatedDisk::*replace_volume)()) {
  target.host.cut_power(target.duration);
  (target.host.get_disk().*replace_volume)();
  damage_disk(target, replace);
}

void revert_truncation(Target target) {
  cut_all_power(target);
  target.host.get_disk().restore_image();
}

void lose_live_objects(Target target) {
  cut_all_power(target);
  delete_live_objects(target.world);
}

void override_archive(Target target) {
  if (target.world.were_objects_deleted) return;
  target.world.was_archive_overridden = true;
  if (target.world.random.draw_bool(0.5)) target.world.object_store.set_slowdown(3s);
  target.world.object_store.set_outage(4 * target.duration);
  target.cluster.operator_client.override_archive_for(target.world.random.draw_duration(500ms, 4s));
}

constexpr Fault kRevertedTruncation{"fault.reverted_truncation", revert_truncation, true};

constexpr auto kFaults = std::to_array<Fault>({
    {"fault.kill", [](Target target) { target.host.kill_process(target.duration); }},
    {"fault.power_loss", [](Target target) { target.host.cut_power(target.duration); }},
    {"fault.total_power_loss", cut_all_power},
    {"fault.crash_at_file_operation",
     [](Target target) { target.host.crash_at_file_operation(target.duration); }},
    {"fault.pause", [](Target target) { target.host.pause_process(target.duration); }},
    {"fault.writer_pause", pause_writer},
    {"fault.sigterm", [](Target target) { target.host.request_shutdown(target.duration); }},
    {"fault.switchover",
     [](Target target) { target.cluster.operator_client.request_switchover(target.host.get_node()); }},

    {"fault.delayed_messages",
     [](Target target) { target.world.network.delay_connection(target.host.get_index(), target.duration); }},
    {"fault.connection_reset",
     [](Target target) { target.world.network.reset_connection(target.host.get_index()); }},
    {"fault.silent_connection",
     [](Target target) { target.world.network.silence_connection(target.host.get_index()); }},
    {"fault.full_partition", [](Target target) { block_links(target, true, true); }},
    {"fault.one_way_partition", block_one_direction},
    {"fault.partial_partition", block_random_links},
    {"fault.split_with_clients", split_network},

    {"fault.failed_write", [](Target target) { target.host.get_disk().fail_any_file_within(3); }},
    {"fault.disk_stall", [](Target target) { target.host.get_disk().stall_for(target.duration); }},
    {"fault.slow_disk", [](Target target) { target.host.get_disk().slow_down_for(4 * target.duration); }},
    {"fault.no_space", [](Target target) { target.host.get_disk().fill_for(4 * target.duration); }},
    {"fault.bit_flip", [](Target target) { damage_disk(target, &SimulatedDisk::flip_bit); }, true},
    {"fault.deleted_segment", [](Target target) { damage_disk(target, &SimulatedDisk::delete_segment); },
     true},
    {"fault.deleted_segments_of_full_disk", delete_segments_of_full_disk, true},
    {"fault.old_disk",
     [](Target target) {
       replace_disk(target, &SimulatedDisk::restore_image, &SimulatedDisk::restore_volume_image);
     },
     true},
    kRevertedTruncation,
    {"fault.empty_disk",
     [](Target target) { replace_disk(target, &SimulatedDisk::erase_files, &SimulatedDisk::erase_volume); },
     true},

    {"fault.etcd_outage", block_etcd},
    {"fault.abandoned_reservation",
     [](Target target) { target.world.etcd.reserve_epoch(target.host.get_index()); }},
    {"fault.archive_outage",
     [](Target target) { target.world.object_store.set_outage(4 * target.duration); }},
    {"fault.archive_override", override_archive},
    {"fault.archive_damaged_upload", [](Target target) { target.world.object_store.damage_next_object(); }},
    {"fault.archive_lost_objects", lose_live_objects},
    {"fault.archive_damaged_object", [](Target target) { damage_unchecked_object(target.world); }},
    {"fault.archive_unmount", [](Target target) { target.world.object_store.unmount_briefly(); }},
    {"fault.archive_other_branch", [](Target target) { upload_other_branch(target.world); }},
    {"fault.archive_expiry",
     [](Target target) { expire_archive(target.cluster, target.host, target.duration); }},
    {"fault.held_checkpoint",
     [](Target target) { target.cluster.consumer.hold_checkpoint(8 * target.duration); }},
});

}  // namespace

std::span<const Fault> list_faults() { return kFaults; }
const Fault& get_reverted_truncation_fault() { return kRevertedTruncation; }

}  // namespace rwal::simulation
