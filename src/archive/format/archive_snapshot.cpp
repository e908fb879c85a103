#include "archive/format/archive_snapshot.h"

#include "archive/format/compression.h"
#include "archive/format/key_listing.h"
#include "archive/format/object_catalog.h"
#include "format/tagged_codec.h"
#include "format/verified_content.h"

namespace rwal {

struct ArchivedSnapshot {
  LogPosition applied;
  LogPosition trimmed;
  uint64_t state_bytes = 0;
  SharedBytes compressed_state;
};
RWAL_DEFINE_FIELDS(ArchivedSnapshot, (1, applied), (2, trimmed), (3, state_bytes), (4, compressed_state));

namespace {

constexpr std::string_view kSnapshotMagic = "RWALMETA";
constexpr std::string_view kSnapshotKeyPattern = "##############/######.################";
constexpr uint64_t kMaxStateBytes = 64 * kMiB;

std::string format_snapshot_prefix(LogId log_id) { return fmt::format("{:016x}/snapshots/", log_id); }

/// Later snapshots sort first, because a listing only moves forward.
std::string format_snapshot_stem(LogId log_id, BatchIndex index) {
  constexpr uint64_t kBatchesPerDirectory = 1'000'000;
  const uint64_t number = UINT64_MAX - index.value;
  return fmt::format("{}{:014}/{:06}.", format_snapshot_prefix(log_id), number / kBatchesPerDirectory,
                     number % kBatchesPerDirectory);
}

Result<std::vector<std::string>> list_snapshot_keys(ObjectStore& store, LogId log_id, BatchIndex max_index,
                                                    size_t max_count) {
  return list_matching_keys(store, format_snapshot_prefix(log_id), {kSnapshotKeyPattern},
                            format_snapshot_stem(log_id, max_index), max_count);
}

}  // namespace

std::string encode_archived_snapshot(const Snapshot& snapshot) {
  const ArchivedSnapshot value{snapshot.applied, snapshot.trimmed, snapshot.state.size(),
                               SharedBytes(compress_bytes(snapshot.state.view()))};
  return encode_envelope(kSnapshotMagic, encode_tagged(value));
}

Result<Snapshot> decode_archived_snapshot(std::string_view bytes) {
  RWAL_ASSIGN_OR_RETURN(const Envelope envelope, decode_envelope(kSnapshotMagic, bytes));
  RWAL_ASSIGN_OR_RETURN(const auto value, decode_verified<ArchivedSnapshot>(envelope.value));
  if (value.state_bytes > kMaxStateBytes) {
    return make_error(ErrorCode::kCorruption, "snapshot has state_bytes={}, the limit is {}",
                      value.state_bytes, kMaxStateBytes);
  }
  RWAL_ASSIGN_OR_RETURN(std::string state,
                        decompress_bytes(value.compressed_state.view(), value.state_bytes));
  return Snapshot{value.applied, value.trimmed, SharedBytes(std::move(state))};
}

Result<void> store_snapshot(ObjectStore& store, LogId log_id, const Snapshot& snapshot) {
  const std::string bytes = encode_archived_snapshot(snapshot);
  return store.put_object(fmt::format("{}{:.16}", format_snapshot_stem(log_id, snapshot.applied.batch_index),
                                      format_digest(compute_digest(bytes))),
                          bytes);
}

Result<std::optional<Snapshot>> find_stored_snapshot(
    ObjectStore& store, LogId log_id, BatchIndex max_index,
    const std::function<Result<bool>(const Snapshot&)>& is_in_history) {
  RWAL_ASSIGN_OR_RETURN(const auto keys, list_snapshot_keys(store, log_id, max_index, kObjectsPerListing));
  for (const std::string& key : keys) {
    RWAL_ASSIGN_OR_RETURN(const std::string bytes, store.read_object(key, 0, kMaxStateBytes));
    const Result<Snapshot> snapshot = decode_archived_snapshot(bytes);
    if (is_damage(snapshot)) continue;
    RWAL_RETURN_IF_ERROR(snapshot);
    RWAL_ASSIGN_OR_RETURN(const bool is_accepted, is_in_history(*snapshot));
    if (is_accepted) return *snapshot;
  }
  return std::nullopt;
}

Result<void> copy_snapshots(ObjectStore& source, ObjectStore& target, LogId log_id, BatchIndex first_index,
                            BatchIndex last_index) {
  const std::string end_stem = format_snapshot_stem(log_id, first_index - 1);
  for (std::string start_after = format_snapshot_stem(log_id, last_index);;) {
    RWAL_ASSIGN_OR_RETURN(const auto keys,
                          list_matching_keys(source, format_snapshot_prefix(log_id), {kSnapshotKeyPattern},
                                             start_after, kObjectsPerListing));
    for (const std::string& key : keys) {
      if (key > end_stem) return {};
      RWAL_ASSIGN_OR_RETURN(const std::string bytes, source.read_object(key, 0, kMaxStateBytes));
      RWAL_RETURN_IF_ERROR(target.put_object(key, bytes));
    }
    if (keys.size() < kObjectsPerListing) return {};
    start_after = keys.back();
  }
}

Result<void> delete_snapshots_through(ObjectStore& store, LogId log_id, BatchIndex max_index) {
  RWAL_ASSIGN_OR_RETURN(const auto keys, list_snapshot_keys(store, log_id, max_index, SIZE_MAX));
  for (const std::string& key : keys) {
    // A snapshot is stored after its batches, so its lock ends later. The next expiry deletes it.
    RWAL_ASSIGN_OR_RETURN(const auto lock, store.find_object_lock(key));
    if (!lock) RWAL_RETURN_IF_ERROR(store.delete_object(key));
  }
  return {};
}

}  // namespace rwal
