#include "simulation/recycled_history.h"

#include "archive/read/archive_reader.h"
#include "recovery/archived_state.h"

namespace rwal::simulation {
namespace {

bool has_recycled_batches(World& world, const ArchiveView& view) {
  ArchiveReader reader(world.object_store, world.scenario.node_options.log_id);
  reader.set_view(view);
  std::map<BatchIndex, LogPosition> archived_ends;
  for (const LogPosition& end : world.log_checker.list_recycled_batches()) {
    if (!archived_ends.contains(end.batch_index)) {
      const Result<std::vector<Batch>> batches = reader.read_batches({end.batch_index});
      if (!batches) {
        world.trace("reading recycled batch_index={} failed: {}", end.batch_index, batches.error().message);
        return false;
      }
      for (const Batch& batch : *batches) archived_ends[batch.get_index()] = batch.get_end();
    }
    if (archived_ends[end.batch_index] != end) return false;
  }
  return true;
}

/// Returns true if a restore at the head of `view` yields the epochs and consumers that the log had there.
bool restores_state(World& world, const ArchiveView& view) {
  ArchiveReader reader(world.object_store, world.scenario.node_options.log_id);
  reader.set_view(view);
  const Result<LogState> state = load_archived_state(reader, std::nullopt);
  if (!state) world.trace("restoring failed: {}", state.error().message);
  return state && state->history.front().start_batch_index == BatchIndex{1} &&
         state->consumers == world.log_checker.replay_consumers(view.head.get_index());
}

/// Without a cluster, only an object's header distinguishes a gap before it from a loss.
void check_gaps_are_recorded(World& world) {
  const auto check_object = [&](const ObjectName& name) -> Result<bool> {
    const auto object = StoredObject::open(world.object_store, name);
    if (!object) return true;  // A rejected upload stays in the store.
    const ObjectHeader& header = object->header;
    const Lsn start_lsn = header.start.position.lsn;
    require(header.get_previous().position.lsn == start_lsn || header.extent.gap_end.lsn >= start_lsn,
            "gap: key={} does not record the gap through lsn={}", name.format_data_key(), start_lsn);
    return true;
  };
  require(
      visit_objects(world.object_store, world.scenario.node_options.log_id, Lsn{}, check_object).has_value(),
      "gap: listing the objects failed");
}

}  // namespace

void check_recycled_history(Cluster& cluster) {
  // A deleted live object breaks the links to earlier ones until it is uploaded again.
  cluster.wait_until("recycled: the archive lacks a trimmed commit", [&] {
    return has_recycled_batches(cluster.world, cluster.hosts.back().get_status().archive);
  });
  cluster.wait_until("restore: the archive lacks the log's state", [&] {
    const ArchiveView view = cluster.hosts.back().get_status().archive;
    return view.head.get_index() <= view.extent.expired.get_index() || restores_state(cluster.world, view);
  });
  check_gaps_are_recorded(cluster.world);
}

}  // namespace rwal::simulation
