#pragma once

#include <ostream>

#include "bench/arrival_schedule.h"
#include "bench/load_statistics.h"
#include "wallet/engine.h"

namespace rwal::wallet {

struct LoadOptions {
  RateProfile profile;
  Duration timeout{};
  uint64_t first_id = 0;
  std::ostream* acknowledgments = nullptr;  ///< If set, it receives a line for each confirmed payout.
};

struct LoadResult {
  LoadSummary summary;
  Result<void> engine_status;  ///< An error ends the load early.
};

/// Offers open-loop transactions to the active `engine`, and then shuts it down.
LoadResult run_load(Engine& engine, const LoadOptions& options);

}  // namespace rwal::wallet
