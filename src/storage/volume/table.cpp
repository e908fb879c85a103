#include "storage/volume/table.h"

#include <algorithm>

#include "format/fixed_codec.h"

namespace rwal {

RWAL_DEFINE_LAYOUT(StreamChunk, start, offset, flush_number);
RWAL_DEFINE_LAYOUT(TailDamage, commit_batch_index);
RWAL_DEFINE_LAYOUT(StoreState, description, extents, first_offset, end_offset, chunks,
                   is_last_chunk_truncated, written_end, snapshot, tail_damage);
RWAL_DEFINE_LAYOUT(VolumeTable, stores, last_store_number, properties);

namespace {

/// Applies one record to one store.
class StoreEditor {
 public:
  StoreEditor(const VolumeLayout& layout, StoreState& store, uint64_t flush_number,
              std::vector<ExtentNumber>& released)
      : layout_(layout), store_(store), flush_number_(flush_number), released_(released) {}

  void apply(const DescribeStore& change) { store_.description = change.description; }
  void apply(const AddExtent& change) { store_.extents.push_back(change.extent); }

  void apply(const JournalBatch& change) { store_.append_journaled_batch(change.batch, flush_number_); }

  void apply(const AddRun& change) {
    if (change.starts_chunk) store_.chunks.push_back({store_.written_end, store_.end_offset, flush_number_});
    if (change.end != store_.end) store_.tail_damage.reset();
    store_.is_last_chunk_truncated = false;
    store_.end_offset += change.byte_count;
    store_.end = store_.written_end = change.end;
    store_.journaled_batches.clear();
    store_.journaled_bytes = 0;
  }

  void apply(const TruncateStore& change) {
    uint64_t end_offset = store_.end_offset;
    for (auto& chunks = store_.chunks;
         !chunks.empty() && chunks.back().start.batch_index >= change.end.batch_index; chunks.pop_back()) {
      end_offset = chunks.back().offset;
    }
    // The rest of an extent is not reused, because the last flush must stay verifiable during the next one.
    const uint64_t extent_count = layout_.count_extents(end_offset - store_.first_offset);
    store_.end_offset =
        std::min(store_.end_offset, store_.first_offset + extent_count * layout_.extent_bytes);
    release_extents(store_.extents, extent_count, store_.extents.size());
    store_.is_last_chunk_truncated = true;
    store_.end = store_.written_end = change.end;
    trim_chunks();
  }

  void apply(const SetSnapshot& change) {
    discard_snapshot();
    store_.snapshot = change.snapshot;
    if (store_.end.batch_index < change.snapshot.trimmed.batch_index)
      store_.end = store_.written_end = change.snapshot.trimmed;
    trim_chunks();
  }

  void apply(const DiscardTail& change) {
    if (change.discards_snapshot) discard_snapshot();
    apply(TruncateStore{change.end});
    store_.tail_damage = TailDamage{change.commit_batch_index};
  }

  void apply(const DeleteStore& /*change*/) {
    discard_snapshot();
    release_extents(store_.extents, 0, store_.extents.size());
  }

  void apply(const SetProperties& /*change*/) {}
  void apply(const PreviousEntry& /*change*/) {}

 private:
  void release_extents(std::vector<ExtentNumber>& extents, size_t first_index, size_t end_index) {
    const auto first = extents.begin() + static_cast<ptrdiff_t>(first_index);
    const auto end = extents.begin() + static_cast<ptrdiff_t>(end_index);
    released_.insert(released_.end(), first, end);
    extents.erase(first, end);
  }

  void discard_snapshot() {
    if (store_.snapshot)
      release_extents(store_.snapshot->state.extents, 0, store_.snapshot->state.extents.size());
    store_.snapshot.reset();
  }

  void trim_chunks() {
    const BatchIndex trimmed_index = store_.get_trimmed().batch_index;
    const size_t chunk_count = trimmed_index < store_.written_end.batch_index
                                   ? store_.find_chunk(trimmed_index + 1)
                                   : store_.chunks.size();
    store_.chunks.erase(store_.chunks.begin(), store_.chunks.begin() + static_cast<ptrdiff_t>(chunk_count));
    const uint64_t extent_count = (store_.get_start_offset() - store_.first_offset) / layout_.extent_bytes;
    release_extents(store_.extents, 0, extent_count);
    store_.first_offset += extent_count * layout_.extent_bytes;
    ++store_.version;
  }

  const VolumeLayout& layout_;
  StoreState& store_;
  uint64_t flush_number_;
  std::vector<ExtentNumber>& released_;
};

}  // namespace

void StoreState::append_journaled_batch(Batch batch, uint64_t flush_number) {
  // A checkpoint omits the batches that were only in the journal. A later run holds them, and this one.
  if (!batch.is_successor_of(end)) return;
  if (journaled_bytes == 0) journaled_flush_number = flush_number;
  journaled_bytes += batch.size();
  end = batch.get_end();
  journaled_batches.push_back(std::move(batch));
  tail_damage.reset();
}

size_t StoreState::find_chunk(ReadStart start) const {
  const auto next = std::ranges::partition_point(
      chunks, [&](const StreamChunk& chunk) { return !is_within(start, chunk.start); });
  RWAL_ASSERT(next != chunks.begin(), "the batch precedes all chunk_count={} chunks", chunks.size());
  return next - chunks.begin() - 1;
}

void VolumeTable::apply_record(const VolumeLayout& layout, const VolumeRecord& record, uint64_t flush_number,
                               std::vector<ExtentNumber>& released) {
  if (std::holds_alternative<PreviousEntry>(record.change)) return;
  if (const auto* change = std::get_if<SetProperties>(&record.change)) {
    for (const auto& [key, value] : change->properties) {
      properties[key] = value;
      if (value.empty()) properties.erase(key);
    }
    return;
  }
  last_store_number = std::max(last_store_number, record.store);
  StoreEditor editor(layout, stores[record.store], flush_number, released);
  std::visit([&](const auto& change) { editor.apply(change); }, record.change);
  if (std::holds_alternative<DeleteStore>(record.change)) stores.erase(record.store);
}

void VolumeTable::shrink_buffers() {
  for (auto& [number, store] : stores) {
    if (store.journaled_batches.size() < store.journaled_batches.capacity() / 16)
      store.journaled_batches.shrink_to_fit();
  }
}

uint64_t VolumeTable::estimate_encoded_bytes() const {
  constexpr uint64_t kFixedBytes = 256;
  uint64_t byte_count = kFixedBytes;
  for (const auto& [key, value] : properties) byte_count += 2 * sizeof(uint32_t) + key.size() + value.size();
  for (const auto& [number, store] : stores) {
    const size_t extent_count =
        store.extents.size() + (store.snapshot ? store.snapshot->state.extents.size() : 0);
    byte_count += kFixedBytes + store.description.log_name.size() + store.description.catalog_entry.size() +
                  extent_count * sizeof(ExtentNumber) + store.chunks.size() * sizeof(StreamChunk);
  }
  return byte_count;
}

std::string encode_table(const VolumeTable& table) {
  Encoder encoder;
  encoder.get_buffer().reserve(table.estimate_encoded_bytes());
  encoder.write(table);
  return std::move(encoder).move_to_string();
}

Result<VolumeTable> decode_table(SharedBytes bytes) {
  RWAL_ASSIGN_OR_RETURN(VolumeTable table, decode_value<VolumeTable>(std::move(bytes)));
  for (auto& [number, store] : table.stores) store.end = store.written_end;
  return table;
}

Result<std::vector<VolumeRecord>> decode_records(SharedBytes payload) {
  auto records = decode_value<std::vector<VolumeRecord>>(std::move(payload));
  // The entry's checksum is valid, so it is not damaged.
  if (!records) records.error().code = ErrorCode::kUnsupportedVersion;
  return records;
}

}  // namespace rwal
