#include "simulation/recycled_history.h"

#include "archive/read/archive_reader.h"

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

}  // namespace

void check_recycled_history(Cluster& cluster) {
  // A deleted live object breaks the links to earlier ones until it is uploaded again.
  cluster.wait_until("recycled: the archive lacks a trimmed commit", [&] {
    return has_recycled_batches(cluster.world, cluster.hosts.back().get_status().archive);
  });
}

}  // namespace rwal::simulation
