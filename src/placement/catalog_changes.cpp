#include "placement/catalog_changes.h"

#include "config/config.h"
#include "config/units.h"

namespace rwal {
namespace {

Result<void> validate_settings(const LogSettings& settings) {
  if (settings.log_budget < kMinLogBudget || settings.log_budget > kMaxLogBudget) {
    return make_error(ErrorCode::kInvalidArgument, "log_budget={} is outside the range {} to {}",
                      format_size(settings.log_budget), format_size(kMinLogBudget),
                      format_size(kMaxLogBudget));
  }
  return settings.primary_rack.empty() ? Result<void>() : validate_identifier(settings.primary_rack);
}

}  // namespace

Result<void> add_logs(Catalog& catalog, const std::vector<CatalogLog>& logs, const PlacementLimits& limits) {
  std::set<std::string_view> names;
  ReplicaPlacer placer(catalog, limits);
  for (const CatalogLog& log : logs) {
    RWAL_RETURN_IF_ERROR(validate_identifier(log.log_name));
    RWAL_RETURN_IF_ERROR(validate_settings(log.settings));
    if (!names.insert(log.log_name).second)
      return make_error(ErrorCode::kInvalidArgument, "the request has log_name={} twice", log.log_name);
    const auto [entry, is_new] = catalog.logs.emplace(log.log_name, log);
    if (catalog.logs.size() > kMaxLogCount)
      return make_error(ErrorCode::kNoSpace, "log_name={} exceeds the limit of {} logs", log.log_name,
                        kMaxLogCount);
    if (is_new) {
      auto replicas = placer.place_log(log.settings);
      if (!replicas)
        return make_error(replicas.error().code, "cannot place log_name={}: {}", log.log_name,
                          replicas.error().message);
      entry->second.replicas = std::move(*replicas);
    } else if (const LogSettings& existing = entry->second.settings; existing != log.settings) {
      return make_error(ErrorCode::kAlreadyExists,
                        "log_name={} already exists with log_budget={} primary_rack={:?}", log.log_name,
                        format_size(existing.log_budget), existing.primary_rack);
    }
  }
  return {};
}

}  // namespace rwal
