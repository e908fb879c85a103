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

/// A node learns the duration of a flush from the commands that it completes. A stall may hit a flush without
/// any, so the next flush with a command reports that too.
class FlushDurationReporter {
 public:
  Duration select_duration(const FlushResult& flush, Duration duration) {
    const auto has_commands = [](const auto& store) { return store.command_count > 0; };
    duration = std::max(duration, std::exchange(unreported_duration_, {}));
    if (std::ranges::none_of(flush.advances, has_commands) &&
        std::ranges::none_of(flush.stores, has_commands))
      unreported_duration_ = duration;
    return duration;
  }

 private:
  Duration unreported_duration_{};
};

/// Calls `deliver(store)` for each of `stores`. It returns false if the store has no replica.
template <typename Store>
void visit_store_replicas(Node& node, std::vector<Store>& stores, const auto& deliver) {
  for (size_t start = 0; start < stores.size(); start += kPreloadedEventCount) {
    const auto group =
        std::span(stores).subspan(start, std::min(stores.size() - start, kPreloadedEventCount));
    std::array<ReplicaId, kPreloadedEventCount> ids{};
    Preloader::load_bytes(group.data(), group.size_bytes());
    std::ranges::transform(group, ids.begin(), &Store::handle);
    node.preload_flush_results(std::span(ids).first(group.size()));
    for (Store& store : group) {
      if (!deliver(store)) node.get_stopped_stores().handle_store_progress(store.handle, store.command_count);
    }
  }
}

/// Moves the states to their replicas.
inline void deliver_store_progress(Node& node, FlushResult& flush, Duration flush_duration) {
  visit_store_replicas(node, flush.advances, [&](const StoreAdvance& store) {
    return node.handle_durable_progress(store.handle, store.command_count, store.progress, flush_duration);
  });
  visit_store_replicas(node, flush.stores, [&](StoreProgress& store) {
    Replica* replica = node.wake_replica(store.handle);
    if (replica == nullptr) return false;
    replica->handle_storage_progress(store.command_count, std::move(store.state), flush_duration);
    if (store.repair_result) replica->handle_repair_result(*store.repair_result);
    return true;
  });
}

}  // namespace rwal
