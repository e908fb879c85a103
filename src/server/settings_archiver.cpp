#include "server/settings_archiver.h"

#include "archive/format/settings_mark.h"

namespace rwal {
namespace {

constexpr Duration kSettingsRetryDelay = std::chrono::seconds(5);

}  // namespace

void SettingsArchiver::handle_catalog(std::shared_ptr<const Catalog> catalog) {
  if (is_busy_.exchange(true)) return;
  if (catalog->generation == written_generation_ || TimePoint::clock::now() < retry_time_) {
    is_busy_ = false;
    return;
  }
  thread_.submit_task([this, catalog = std::move(catalog)] {
    write_settings(*catalog);
    is_busy_ = false;
  });
}

void SettingsArchiver::write_settings(const Catalog& catalog) {
  const std::map<LogId, uint64_t> versions = std::exchange(written_versions_, {});
  Result<void> status;
  for (const auto& [log_name, log] : catalog.logs) {
    if (!log.has_replica(node_)) continue;
    const auto version = versions.find(log.log_id);
    if (version == versions.end() || version->second != log.settings_version) {
      // A log without a marker fails alone. After any other error, the rest waits for the retry.
      if (!status && status.error().code != ErrorCode::kLogMismatch) continue;
      if (const Result<void> result = write_settings_mark(archive_, log); !result) {
        status = result;
        continue;
      }
    }
    written_versions_[log.log_id] = log.settings_version;
  }
  if (status) {
    written_generation_ = catalog.generation;
    return;
  }
  retry_time_ = TimePoint::clock::now() + kSettingsRetryDelay;
  logger_.log_rate_limited_warning("cannot archive the settings of a log: " + status.error().message);
}

}  // namespace rwal
