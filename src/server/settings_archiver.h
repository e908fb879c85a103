#pragma once

#include <atomic>

#include "archive/store/object_store.h"
#include "placement/catalog.h"
#include "platform/worker_pool.h"
#include "server/logger.h"

namespace rwal {

/// Copies the settings of this node's logs from the catalog to the archive, for a restore of the whole
/// cluster. It has its own thread, so an outage of the archive delays no change of the catalog.
class SettingsArchiver {
 public:
  SettingsArchiver(ObjectStore& archive, std::string node, Logger& logger)
      : archive_(archive), node_(std::move(node)), logger_(logger) {}

  /// Does not block. Call it periodically, which also repeats the failed writes.
  void handle_catalog(std::shared_ptr<const Catalog> catalog);

 private:
  void write_settings(const Catalog& catalog);

  ObjectStore& archive_;
  const std::string node_;
  Logger& logger_;
  std::atomic<bool> is_busy_ = false;
  // Only while `is_busy_` is held.
  uint64_t written_generation_ = 0;
  std::map<LogId, uint64_t> written_versions_;
  TimePoint retry_time_;
  WorkerPool thread_{"rwal-settings", 1, Urgency::kBackground};
};

}  // namespace rwal
