#include "simulation/archive_faults.h"

#include "archive/audit/archive_expiry.h"
#include "support/archive_batches.h"
#include "support/sample_batches.h"

namespace rwal::simulation {

void upload_other_branch(World& world) {
  const LogId log_id = world.scenario.node_options.log_id;
  const Result<ArchiveView> view = find_last_view(world.object_store, log_id);
  if (!view) return;
  std::vector<Batch> batches{create_batch(view->head.position, "copy")};
  for (auto count = world.random.draw_magnitude(1, 200); count > 0; --count)
    batches.push_back(create_batch(batches.back().get_end(), "copy"));
  std::ignore = archive_batches(world.object_store, log_id, view->head.position, batches);
}

void delete_live_objects(World& world) {
  // The override recycles commits that the consumers have passed without a check.
  if (world.was_archive_overridden) return;
  world.were_objects_deleted = true;
  world.object_store.set_outage({});
  const BatchIndex trim_index = world.log_checker.get_highest_trim_index();
  const auto delete_if_live = [&](const ObjectName& name) -> Result<bool> {
    if (name.first_batch_index > trim_index)
      RWAL_RETURN_IF_ERROR(delete_object_and_index_entry(world.object_store, name));
    return true;
  };
  require(visit_objects(world.object_store, world.scenario.node_options.log_id, Lsn{}, delete_if_live)
              .has_value(),
          "archive: deleting the objects after batch_index={} failed", trim_index);
}

void damage_unchecked_object(World& world) {
  // The override recycles commits that the consumers have passed without a check.
  if (world.was_archive_overridden) return;
  SimulatedObjectStore& store = world.object_store;
  const BatchIndex index = std::max(world.log_checker.get_highest_trim_index(), world.max_checked_index);
  const auto names = list_objects(store, world.scenario.node_options.log_id, index + 1);
  if (!names || names->empty()) return;
  const ObjectName& name = names->at(world.random.draw_index(names->size()));
  if (!name.starts_after(index)) return;
  world.were_objects_deleted = true;
  if (world.random.draw_bool(0.5)) return store.damage_object(name.format_data_key());
  std::ignore = store.delete_object(name.format_data_key());
}

void expire_archive(Cluster& cluster, NodeHost& host, Duration delay) {
  World& world = cluster.world;
  const NodeStatus status = host.get_status();
  const ChainPoint end = status.archive.head;
  if (status.consumers.empty() || end.get_index() == BatchIndex{}) return;
  world.scheduler.schedule(delay, [&cluster, &world, end] {
    cluster.operator_client.request_expiry(end, [&world, end] {
      world.count_event("archive.expired");
      std::ignore = delete_expired_objects(world.object_store, world.scenario.node_options.log_id, end);
    });
  });
}

}  // namespace rwal::simulation
