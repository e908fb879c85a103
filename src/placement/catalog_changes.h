#pragma once

#include <functional>

#include "placement/replica_placer.h"

// The changes that operators request. Each is idempotent, because it is applied again after a failed
// compare-and-swap. After an error, the caller discards the catalog.

namespace rwal {

inline constexpr size_t kMaxLogCount = 100'000;

using CatalogChange = std::function<Result<void>(Catalog&)>;

/// Places each of `logs` that the catalog lacks, and ignores their `replicas`.
/// Errors, besides those of `ReplicaPlacer::place_log`:
///   kInvalidArgument  A name or a setting is invalid, or `logs` has a name twice.
///   kAlreadyExists    The catalog has a name with other settings.
Result<void> add_logs(Catalog& catalog, const std::vector<CatalogLog>& logs, const PlacementLimits& limits);

}  // namespace rwal
