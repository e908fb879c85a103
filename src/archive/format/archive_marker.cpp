#include "archive/format/archive_marker.h"

#include "archive/format/envelope.h"
#include "archive/format/key_listing.h"
#include "format/archive_chain_schema.h"
#include "format/fixed_codec.h"
#include "format/verified_content.h"

namespace rwal {

RWAL_DEFINE_FIELDS(ParentLog, (1, log_id), (2, end), (3, source_url), (4, view), (5, shares_history));
RWAL_DEFINE_FIELDS(ArchiveMarker, (1, log_id), (2, parent), (3, log_name), (4, is_inherited),
                   (5, needs_completion), (6, addresses), (7, shared_lsn));

// Format 1.
RWAL_DEFINE_LAYOUT(ParentLog, log_id, end);
RWAL_DEFINE_LAYOUT(ArchiveMarker, log_id, parent);

namespace {

constexpr std::string_view kMarkerMagic = "RWALMARK";

Result<ArchiveMarker> read_marker_object(ObjectStore& store, const std::string& key) {
  RWAL_ASSIGN_OR_RETURN(const std::string bytes, store.read_object(key, 0, kMaxHeaderBytes));
  auto marker = decode_archive_marker(bytes);
  if (!marker)
    return make_error(marker.error().code, "archive marker key={:?}: {}", key, marker.error().message);
  if (format_marker_key(marker->log_id) != key) {
    return make_error(ErrorCode::kLogMismatch, "archive marker key={:?} belongs to log_id={:016x}", key,
                      marker->log_id);
  }
  return marker;
}

}  // namespace

std::string format_marker_key(LogId log_id) { return fmt::format("{}{:016x}", kMarkerPrefix, log_id); }

Result<std::vector<std::string>> list_marker_keys(ObjectStore& store) {
  return list_matching_keys(store, std::string(kMarkerPrefix), {std::string(16, '#')});
}

std::string encode_archive_marker(const ArchiveMarker& marker) {
  return encode_envelope(kMarkerMagic, encode_tagged(marker));
}

Result<ArchiveMarker> decode_archive_marker(std::string_view bytes) {
  RWAL_ASSIGN_OR_RETURN(const Envelope envelope, decode_envelope(kMarkerMagic, bytes));
  return envelope.version == 1 ? decode_value<ArchiveMarker>(envelope.value)
                               : decode_verified<ArchiveMarker>(envelope.value);
}

Result<void> write_archive_marker(ObjectStore& store, const ArchiveMarker& marker) {
  // Detects a missing mount, and keeps the parent links acyclic.
  if (marker.parent && marker.parent->source_url.empty())
    RWAL_RETURN_IF_ERROR(read_archive_marker(store, marker.parent->log_id));
  return store.put_object(format_marker_key(marker.log_id), encode_archive_marker(marker));
}

Result<void> check_archive_marker(ObjectStore& store, LogId log_id) {
  const Result<ArchiveMarker> marker = read_archive_marker(store, log_id);
  if (!marker || !marker->is_inherited) return ignore_cold_storage(marker);
  return make_error(
      ErrorCode::kLogMismatch,
      "the store is the archive of a copy of log_id={:016x}, not of that log: check archive_url", log_id);
}

Result<bool> has_several_markers(ObjectStore& store) {
  RWAL_ASSIGN_OR_RETURN(const auto keys, list_marker_keys(store));
  return keys.size() > 1;
}

Result<ArchiveMarker> read_archive_marker(ObjectStore& store, LogId log_id) {
  auto marker = read_marker_object(store, format_marker_key(log_id));
  if (marker || marker.error().code != ErrorCode::kNotFound) return marker;
  return make_error(ErrorCode::kLogMismatch,
                    "the archive has no marker for log_id={:016x}: check archive_url and its mount, or run "
                    "`rwal archive init` if the archive is new ({})",
                    log_id, marker.error().message);
}

Result<std::optional<ArchiveMarker>> find_archive_marker(ObjectStore& store, LogId log_id) {
  Result<ArchiveMarker> marker = read_marker_object(store, format_marker_key(log_id));
  if (marker ? marker->is_inherited : marker.error().code == ErrorCode::kNotFound) return std::nullopt;
  return marker;
}

Result<std::vector<ArchiveMarker>> list_archive_markers(ObjectStore& store) {
  RWAL_ASSIGN_OR_RETURN(const auto keys, list_marker_keys(store));
  std::vector<ArchiveMarker> markers;
  for (const std::string& key : keys) {
    RWAL_ASSIGN_OR_RETURN(ArchiveMarker marker, read_marker_object(store, key));
    if (!marker.is_inherited) markers.push_back(std::move(marker));
  }
  return markers;
}

}  // namespace rwal
