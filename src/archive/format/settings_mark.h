#pragma once

#include "archive/store/object_store.h"
#include "placement/catalog.h"

namespace rwal {

/// What the catalog says about a log, apart from its placement.
struct SettingsMark {
  std::string log_name;
  LogSettings settings;
};

/// Stores the settings of `log` under its `settings_version`. Idempotent.
Result<void> write_settings_mark(ObjectStore& store, const CatalogLog& log);

/// Returns the mark with the highest version, or nothing if the log has none.
Result<std::optional<SettingsMark>> read_settings_mark(ObjectStore& store, LogId log_id);

}  // namespace rwal
