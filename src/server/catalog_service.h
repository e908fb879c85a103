#pragma once

#include <set>

#include "archive/store/object_store.h"
#include "metadata/catalog_store.h"
#include "platform/file_system.h"
#include "platform/worker_pool.h"
#include "server/logger.h"
#include "server/node_driver.h"
#include "server/settings_archiver.h"

namespace rwal {

/// Runs a node's requests for the catalog, on a thread of its own.
///
/// It keeps the newest catalog in the data directory. That copy shows when etcd has been restored from an
/// old backup, and `rwal etcd rebuild` restores the catalog from it.
class CatalogService final : public CatalogPort {
 public:
  /// `archive` is null without `archive_url`. `initial_log_id` identifies its store.
  CatalogService(CatalogStore store, FileSystem& files, ObjectStore* archive, LogId initial_log_id,
                 const std::string& node, NodeDriver& driver, Logger& logger)
      : store_(std::move(store)),
        files_(files),
        archive_(archive),
        initial_log_id_(initial_log_id),
        driver_(driver),
        logger_(logger) {
    if (archive != nullptr) settings_archiver_.emplace(*archive, node, logger);
  }

  void submit_request(CatalogRequest request) override;

 private:
  CatalogResult execute_request(const CatalogRequest& request);
  void add_changed_logs(CatalogResult& result);
  Result<void> apply_change(const CatalogChange& change, uint64_t min_generation);
  /// Fails if the copy of `store_` is older than `min_generation` or than `catalog_`.
  [[nodiscard]] Result<void> check_generation(uint64_t min_generation) const;
  /// Marks the logs that `target` creates or deletes. Skips `marked_ids`, and adds the new logs to it.
  Result<void> write_archive_marks(const Catalog& target, std::set<LogId>& marked_ids);
  void load_stored_catalog();
  void store_catalog();

  CatalogStore store_;
  FileSystem& files_;
  ObjectStore* archive_;
  LogId initial_log_id_;
  NodeDriver& driver_;
  Logger& logger_;
  std::shared_ptr<const Catalog> catalog_;           ///< The newest. Null before the first request.
  std::shared_ptr<const Catalog> reported_catalog_;  ///< Of the last result.
  /// Until the node has released them, so that their destruction takes none of the handler's time.
  std::vector<std::shared_ptr<const Catalog>> replaced_catalogs_;
  uint64_t stored_generation_ = 0;
  std::optional<SettingsArchiver> settings_archiver_;
  PrestartedWorkerPool thread_{"rwal-catalog"};
};

}  // namespace rwal
