#pragma once

#include "base/error.h"
#include "placement/catalog.h"

// The JSON values of the catalog's etcd keys. Decoding fails with kCorruption or kUnsupportedVersion.

namespace rwal {

/// All of a catalog but its logs. Each change of the catalog replaces it.
struct CatalogHead {
  uint64_t generation = 0;
  uint64_t checksum = 0;  ///< See `compute_logs_checksum`.
  std::map<std::string, CatalogNode> nodes;
  Tombstones tombstones;
  /// If it is not zero, only the entries of `changed_logs` differ from those of the head with this revision.
  int64_t previous_revision = 0;
  std::vector<std::string> changed_logs{};
};

std::string encode_catalog_head(const CatalogHead& head);
Result<CatalogHead> decode_catalog_head(std::string_view text);

/// The key has the `log_name`.
std::string encode_catalog_log(const CatalogLog& log);
Result<CatalogLog> decode_catalog_log(std::string log_name, std::string_view text);

/// It does not depend on the entry's JSON, to which a later release may add fields.
uint64_t compute_log_checksum(const CatalogLog& log);
/// The sum of `compute_log_checksum`.
uint64_t compute_logs_checksum(const std::map<std::string, CatalogLog>& logs);

}  // namespace rwal
