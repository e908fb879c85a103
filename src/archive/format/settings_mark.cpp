#include "archive/format/settings_mark.h"

#include "archive/format/archive_marker.h"
#include "archive/format/envelope.h"
#include "archive/format/key_listing.h"
#include "format/verified_content.h"
#include "placement/catalog_schema.h"

namespace rwal {

RWAL_DEFINE_FIELDS(SettingsMark, (1, log_name), (2, settings));

namespace {

constexpr std::string_view kSettingsMagic = "RWALSETS";

std::string format_settings_prefix(LogId log_id) { return fmt::format("{:016x}/settings/", log_id); }

}  // namespace

Result<void> write_settings_mark(ObjectStore& store, const CatalogLog& log) {
  RWAL_RETURN_IF_ERROR(check_archive_marker(store, log.log_id));  // Detects a missing mount.
  const Result<void> result = store.put_object(
      fmt::format("{}{:020}", format_settings_prefix(log.log_id), log.settings_version),
      encode_envelope(kSettingsMagic, encode_tagged(SettingsMark{log.log_name, log.settings})));
  // Another release may have encoded the same settings.
  return !result && result.error().code == ErrorCode::kAlreadyExists ? Result<void>()
                                                                     : ignore_cold_storage(result);
}

Result<std::optional<SettingsMark>> read_settings_mark(ObjectStore& store, LogId log_id) {
  RWAL_ASSIGN_OR_RETURN(const auto keys,
                        list_matching_keys(store, format_settings_prefix(log_id), {std::string(20, '#')}));
  if (keys.empty()) return std::nullopt;
  RWAL_ASSIGN_OR_RETURN(const std::string bytes, store.read_object(keys.back(), 0, kMaxHeaderBytes));
  const Result<Envelope> envelope = decode_envelope(kSettingsMagic, bytes);
  const auto mark = envelope ? decode_verified<SettingsMark>(envelope->value) : make_error(envelope.error());
  if (!mark) return make_error(mark.error().code, "archive key={:?}: {}", keys.back(), mark.error().message);
  return *mark;
}

}  // namespace rwal
