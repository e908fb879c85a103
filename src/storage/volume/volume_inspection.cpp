#include "storage/volume/volume_inspection.h"

#include <algorithm>

#include "storage/log/metadata_files.h"
#include "storage/volume/chunk.h"
#include "storage/volume/volume.h"

namespace rwal {
namespace {

/// Returns the content of `chunk`. `batches` refer to it.
Result<SharedBytes> read_stored_chunk(const StoredVolume& volume, const StoreState& store,
                                      const ChunkBounds& chunk, std::vector<Batch>& batches) {
  RWAL_ASSIGN_OR_RETURN(
      SharedBytes bytes,
      read_ranges(*volume.file, store.map_range(volume.layout, chunk.offset, chunk.byte_count)));
  RWAL_RETURN_IF_ERROR(parse_chunk(chunk, bytes, batches));
  return bytes;
}

bool holds_commit(const Batch& batch, Lsn lsn) {
  return batch.get_header().first_lsn <= lsn && lsn <= batch.get_end().lsn;
}

Result<FileRange> locate_journaled_batch(const StoredVolume& volume, StoreNumber number, Lsn lsn) {
  FileRange range;
  // Earlier records with that lsn were truncated.
  for (const JournalPayload& payload : volume.journal.payloads) {
    RWAL_ASSIGN_OR_RETURN(const auto records, decode_records(payload.bytes));
    for (const auto& [store, change] : records) {
      const auto* append = std::get_if<JournalBatch>(&change);
      if (store != number || append == nullptr || !holds_commit(append->batch, lsn)) continue;
      const uint64_t offset = payload.offset + (append->batch.get_bytes().data() - payload.bytes.data());
      range = map_journal_range(volume.layout.get_journal(), offset, append->batch.size()).front();
    }
  }
  return range;
}

void check_stored_blob(const StoredVolume& volume, const MirroredBlob& blob, std::string_view name,
                       std::vector<std::string>& damages) {
  const Result<BlobContent> content = read_blob(*volume.file, volume.layout, blob);
  if (!content) {
    damages.push_back(fmt::format("{}: {}", name, content.error().message));
  } else if (content->has_damaged_copy) {
    damages.push_back(fmt::format("one copy of {}", name));
  }
}

Result<void> find_store_damage(const StoredVolume& volume, StoreNumber number,
                               std::vector<std::string>& damages) {
  const StoreState& store = volume.table.stores.at(number);
  const std::string& log_name = store.description.log_name;
  if (store.snapshot)
    check_stored_blob(volume, store.snapshot->state, "the snapshot of log=" + log_name, damages);
  for (size_t index = 0; index < store.chunks.size(); ++index) {
    const ChunkBounds chunk = get_chunk_bounds(volume.layout, number, store, index);
    std::vector<Batch> batches;
    const Result<SharedBytes> result = read_stored_chunk(volume, store, chunk, batches);
    if (is_unsupported(result)) return make_error(result.error());
    if (result) continue;
    damages.push_back(fmt::format("log={} lsn={} to lsn={}: {}", log_name, chunk.range.start.lsn + 1,
                                  chunk.range.end.lsn, result.error().message));
  }
  if (store.tail_damage)
    damages.push_back(fmt::format("log={} may have continued after lsn={}", log_name, store.end.lsn));
  return {};
}

}  // namespace

Result<StoreNumber> StoredVolume::find_store(std::string_view log_name) const {
  const auto store = std::find_if(table.stores.rbegin(), table.stores.rend(), [&](const auto& entry) {
    return entry.second.description.log_name == log_name;
  });
  if (store != table.stores.rend()) return store->first;
  return make_error(ErrorCode::kNotFound, "the volume has no replica of log={:?}", log_name);
}

Result<StoredVolume> open_stored_volume(FileSystem& files) {
  RWAL_ASSIGN_OR_RETURN(const bool has_volume, Volume::exists(files));
  if (!has_volume) return make_error(ErrorCode::kNotFound, "the data directory has no volume");
  RWAL_ASSIGN_OR_RETURN(auto file, files.open_file(kVolumeName));
  RWAL_ASSIGN_OR_RETURN(RecoveredVolume recovered, recover_volume(*file));
  return StoredVolume{std::move(recovered), std::move(file)};
}

Result<FileRange> locate_batch(const StoredVolume& volume, StoreNumber number, Lsn lsn) {
  const StoreState& store = volume.table.stores.at(number);
  if (const Lsn trimmed_lsn = store.get_trimmed().lsn; lsn <= trimmed_lsn || lsn > store.end.lsn) {
    return make_error(lsn <= trimmed_lsn ? ErrorCode::kTrimmed : ErrorCode::kNotFound,
                      "lsn={} is not stored: first_lsn={} last_lsn={}", lsn, trimmed_lsn + 1, store.end.lsn);
  }
  if (lsn > store.written_end.lsn) return locate_journaled_batch(volume, number, lsn);
  const ChunkBounds chunk = get_chunk_bounds(volume.layout, number, store, store.find_chunk(lsn));
  std::vector<Batch> batches;
  RWAL_ASSIGN_OR_RETURN(const SharedBytes bytes, read_stored_chunk(volume, store, chunk, batches));
  const Batch& batch =
      *std::ranges::find_if(batches, [&](const Batch& other) { return holds_commit(other, lsn); });
  return store
      .map_range(volume.layout, chunk.offset + (batch.get_bytes().data() - bytes.data()), batch.size())
      .front();
}

Result<std::vector<std::string>> find_volume_damage(const StoredVolume& volume,
                                                    std::optional<StoreNumber> number) {
  std::vector<std::string> damages;
  for (size_t index = 0; index < volume.superblocks.size(); ++index) {
    RWAL_ASSIGN_OR_RETURN(const auto superblock, read_superblock(*volume.file, index));
    if (!superblock) damages.emplace_back("one copy of the superblock");
  }
  check_stored_blob(volume, volume.superblocks[volume.superblocks[0] ? 0 : 1]->table, "the allocation table",
                    damages);
  if (volume.journal.is_damaged) damages.emplace_back("the journal");
  for (const auto& [store_number, store] : volume.table.stores) {
    if (number.value_or(store_number) == store_number)
      RWAL_RETURN_IF_ERROR(find_store_damage(volume, store_number, damages));
  }
  return damages;
}

}  // namespace rwal
