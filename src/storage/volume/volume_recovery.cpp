#include "storage/volume/volume_recovery.h"

#include <algorithm>

namespace rwal {
namespace {

tl::unexpected<Error> make_lost_volume_error(std::string_view part, const Error& cause) {
  return make_error(
      cause.code,
      "cannot read the {} of the volume: {}; if the other nodes run, move the data directory away and "
      "start this node, which then copies its logs from them",
      part, cause.message);
}

/// The journal and the table of an older superblock may be incomplete, so it counts as damaged.
Result<Superblocks> read_newest_superblocks(File& file) {
  Superblocks superblocks;
  uint64_t newest_number = 0;
  for (size_t index = 0; index < superblocks.size(); ++index) {
    RWAL_ASSIGN_OR_RETURN(superblocks[index], read_superblock(file, index));
    if (superblocks[index]) newest_number = std::max(newest_number, superblocks[index]->checkpoint_number);
  }
  if (newest_number == 0) return make_error(ErrorCode::kCorruption, "both copies are damaged");
  for (std::optional<Superblock>& superblock : superblocks) {
    if (superblock && superblock->checkpoint_number < newest_number) superblock.reset();
  }
  return superblocks;
}

void apply_flush(RecoveredVolume& volume, std::span<const VolumeRecord> records, uint64_t flush_number) {
  volume.released_extents.clear();
  for (const VolumeRecord& record : records)
    volume.table.apply_record(volume.layout, record, flush_number, volume.released_extents);
}

void mark_tail_damage(StoreState& store) { store.tail_damage = store.tail_damage.value_or(TailDamage{}); }

/// Applies the entries after the first damaged one, for as long as each damaged entry has a successor with
/// its summary. Returns the first flush that is missing. A later run restores a store's lost batches.
Result<uint64_t> apply_later_entries(RecoveredVolume& volume, uint64_t flush_number) {
  for (const JournalPayload& payload : volume.journal.later_payloads) {
    RWAL_ASSIGN_OR_RETURN(const auto records, decode_records(payload.bytes));
    const auto* summary = records.empty() ? nullptr : std::get_if<PreviousEntry>(&records.front().change);
    if (payload.flush_number == flush_number + 1 && summary != nullptr) {
      RWAL_ASSIGN_OR_RETURN(const auto lost_records, decode_records(SharedBytes(summary->records)));
      apply_flush(volume, lost_records, flush_number++);
      for (const StoreNumber number : summary->batch_stores) mark_tail_damage(volume.table.stores.at(number));
    }
    if (payload.flush_number != flush_number) break;
    apply_flush(volume, records, flush_number++);
    volume.journal.payloads.push_back(payload);
  }
  return flush_number;
}

/// Records what the entries after the damage show to be committed.
Result<void> raise_commit_indexes(RecoveredVolume& volume) {
  auto& stores = volume.table.stores;
  for (const JournalPayload& payload : volume.journal.later_payloads) {
    RWAL_ASSIGN_OR_RETURN(const auto records, decode_records(payload.bytes));
    for (const auto& [number, change] : records) {
      const auto store = stores.find(number);
      if (store == stores.end() || !store->second.tail_damage) continue;
      BatchIndex& index = store->second.tail_damage->commit_batch_index;
      if (const auto* append = std::get_if<JournalBatch>(&change))
        index = std::max(index, append->batch.get_header().commit_batch_index);
      if (const auto* save = std::get_if<SetSnapshot>(&change))
        index = std::max(index, save->snapshot.applied.batch_index);
    }
  }
  return {};
}

}  // namespace

std::vector<ExtentNumber> RecoveredVolume::list_used_extents() const {
  std::vector<ExtentNumber> extents = released_extents;
  const auto add_extents = [&](const std::vector<ExtentNumber>& added) {
    extents.insert(extents.end(), added.begin(), added.end());
  };
  if (superblocks[0] || superblocks[1]) add_extents(superblocks[superblocks[0] ? 0 : 1]->table.extents);
  for (const auto& [number, store] : table.stores) {
    add_extents(store.extents);
    if (store.snapshot) add_extents(store.snapshot->state.extents);
  }
  std::ranges::sort(extents);
  return extents;
}

Result<RecoveredVolume> recover_volume(File& file) {
  Result<Superblocks> superblocks = read_newest_superblocks(file);
  if (!superblocks) return make_lost_volume_error("superblock", superblocks.error());
  const Superblock superblock = *(*superblocks)[(*superblocks)[0] ? 0 : 1];
  RecoveredVolume volume{superblock.layout, std::move(*superblocks)};
  const Result<BlobContent> table = read_blob(file, volume.layout, superblock.table);
  if (!table) return make_lost_volume_error("allocation table", table.error());
  RWAL_ASSIGN_OR_RETURN(volume.table, decode_table(table->bytes));
  RWAL_ASSIGN_OR_RETURN(volume.journal,
                        recover_journal(file, volume.layout.get_journal(), superblock.journal_start,
                                        superblock.durable_flush_number));
  for (const JournalPayload& payload : volume.journal.payloads) {
    RWAL_ASSIGN_OR_RETURN(const auto records, decode_records(payload.bytes));
    apply_flush(volume, records, payload.flush_number);
  }
  if (!volume.journal.is_damaged) return volume;
  RWAL_ASSIGN_OR_RETURN(
      const uint64_t missing_flush_number,
      apply_later_entries(volume, superblock.journal_start.flush_number + volume.journal.payloads.size()));
  volume.has_lost_records = missing_flush_number <= volume.journal.durable_flush_number;
  if (volume.has_lost_records) {
    for (auto& [number, store] : volume.table.stores) mark_tail_damage(store);
  }
  RWAL_RETURN_IF_ERROR(raise_commit_indexes(volume));
  return volume;
}

}  // namespace rwal
