#pragma once

#include "archive/store/object_store.h"
#include "config/config.h"
#include "format/epoch_record.h"
#include "format/format_version.h"
#include "placement/catalog.h"

namespace rwal {

/// A log that `rwal restore` or `rwal recover` has created.
struct ContinuedLog {
  LogId log_id;
  Lsn next_lsn;
};

/// Returns null without `archive_url`.
Result<std::unique_ptr<ObjectStore>> open_configured_archive(const ClusterConfig& config);

/// Creates the log in etcd and, if `archive_url` is set, its archive marker. Fails with kAlreadyExists.
/// If etcd's history shows a deleted log of the same name, that is the record's only related branch.
Result<EpochRecord> create_log(const ClusterConfig& config, uint32_t format_version = kMaxFormatVersion);

/// Writes the archive markers of `logs` concurrently. Idempotent.
Result<void> write_catalog_markers(ObjectStore& store, const std::string& cluster_name,
                                   const std::vector<CatalogLog>& logs);

/// Writes the markers of the cluster's existing logs to `archive_url`. That of the initial log names no
/// parent, so a log that may inherit archived history requires `abandons_archive`.
Result<LogId> add_archive(const ClusterConfig& config, bool abandons_archive);

}  // namespace rwal
