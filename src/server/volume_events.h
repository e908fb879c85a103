#pragma once

#include "format/tagged_codec.h"
#include "node/node.h"
#include "placement/catalog_schema.h"
#include "storage/volume/volume.h"

// Translates between a `Node` and its `Volume`, for the server and the simulator.

namespace rwal {

inline StoreDescription create_store_description(const CatalogLog& log) {
  return {log.log_id, log.log_name, encode_tagged(log)};
}

inline Result<VolumeContents> read_volume_contents(const Volume& volume) {
  VolumeContents contents{.properties = volume.get_properties()};
  for (const StoreDescription& store : volume.list_stores()) {
    RWAL_ASSIGN_OR_RETURN(contents.logs.emplace_back(),
                          decode_tagged<CatalogLog>(SharedBytes(store.catalog_entry)));
  }
  return contents;
}

/// Moves the states to the replicas that still exist.
inline void deliver_store_progress(Node& node, FlushResult& flush, Duration flush_duration) {
  for (const StoreAdvance& store : flush.advances) {
    if (Replica* replica = node.wake_replica(store.handle))
      replica->handle_durable_progress(store.command_count, store.progress, flush_duration);
  }
  for (StoreProgress& store : flush.stores) {
    Replica* replica = node.wake_replica(store.handle);
    if (replica == nullptr) {
      node.get_stopped_stores().handle_store_progress(store.handle, store.command_count);
      continue;
    }
    replica->handle_storage_progress(store.command_count, std::move(store.state), flush_duration);
    if (store.repair_result) replica->handle_repair_result(*store.repair_result);
  }
}

}  // namespace rwal
