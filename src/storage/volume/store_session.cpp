#include "storage/volume/store_session.h"

#include <algorithm>
#include <bit>

namespace rwal {

std::optional<size_t> StoreSession::find_damaged_chunk(const DamagedRange& range) const {
  for (const uint64_t offset : damaged_offsets) {
    if (const size_t index = find_chunk_at(offset); get_retained_range(index) == range) return index;
  }
  return std::nullopt;
}

void StoreSession::handle_store_change() {
  std::erase_if(damaged_offsets, [&](uint64_t offset) {
    const size_t index = find_chunk_at(offset);
    return index == store.chunks.size() || store.chunks[index].offset != offset;
  });
  acknowledged_end = select_earlier(acknowledged_end, store.end);
}

void StoreSession::describe_log(const VolumeLayout& layout, StorageState& state) {
  update_segment_ends(layout);
  state.durable_end = get_end();
  state.flush_count = flush_count;
  state.needs_snapshot = is_snapshot_damaged;
  state.segment_bytes = segment_bytes_;
  state.segment_ends = segment_ends_;
  if (unrecovered_tail) {
    std::erase_if(state.segment_ends,
                  [&](const LogPosition& end) { return end.batch_index > get_end().batch_index; });
  } else if (!damaged_offsets.empty()) {
    state.damaged_range = get_retained_range(find_chunk_at(*damaged_offsets.begin()));
    if (const auto end_index = find_gap_end()) state.replay_gap = {acknowledged_end, *end_index};
  }
  if (!state.replay_gap) acknowledged_end = state.durable_end;
}

void StoreSession::record_report(const StorageState& state, bool has_base_grant, uint64_t store_count) {
  needs_whole_report = !has_base_grant || unrecovered_tail || !damaged_offsets.empty() || is_snapshot_damaged;
  reported_granted_count = account.granted_count;
  reported_chunk_count = store.chunks.size();
  // This bounds the errors of the log's reported size and of its free space.
  // Thousands of small logs would otherwise need a whole state for most of their flushes.
  constexpr uint64_t kSizeErrorBytesPerStore = 16;
  max_reported_offset =
      store.end.offset + std::min(std::max(store.get_used_bytes() / 8, kSizeErrorBytesPerStore * store_count),
                                  (state.free_bytes - state.extra_free_bytes) / 256);
}

std::optional<DurableProgress> StoreSession::take_durable_progress() {
  if (needs_whole_report || store.end.offset > max_reported_offset ||
      account.granted_count != reported_granted_count || store.chunks.size() != reported_chunk_count)
    return std::nullopt;
  acknowledged_end = store.end;
  return DurableProgress{store.end, flush_count};
}

size_t StoreSession::find_chunk_at(uint64_t offset) const {
  return std::ranges::lower_bound(store.chunks, offset, {}, &StreamChunk::offset) - store.chunks.begin();
}

DamagedRange StoreSession::get_retained_range(size_t index) const {
  const LogPosition trimmed = store.get_trimmed();
  return {select_later(store.chunks[index].start, trimmed), store.get_chunk_end(index)};
}

std::optional<BatchIndex> StoreSession::find_gap_end() const {
  const BatchIndex end_index = store.get_chunk_end(find_chunk_at(*damaged_offsets.rbegin())).batch_index;
  if (end_index <= store.get_applied().batch_index) return std::nullopt;
  return end_index;
}

/// A replica plans its trims and snapshots by segments. Here they are only a view of the chunks: 16 to 32 of
/// them cover the log, whatever its size.
void StoreSession::update_segment_ends(const VolumeLayout& layout) {
  const uint64_t segment_bytes =
      std::max(layout.get_chunk_bytes(), std::min(std::bit_floor(store.get_used_bytes() / 16), 64 * kMiB));
  if (std::exchange(segment_bytes_, segment_bytes) != segment_bytes || segment_version_ != store.version) {
    segment_ends_.clear();
    segment_version_ = store.version;
    segment_chunk_count_ = 1;
  }
  for (; segment_chunk_count_ < store.chunks.size(); ++segment_chunk_count_) {
    const StreamChunk& chunk = store.chunks[segment_chunk_count_];
    if (chunk.offset / segment_bytes != store.chunks[segment_chunk_count_ - 1].offset / segment_bytes)
      segment_ends_.push_back(chunk.start);
  }
}

}  // namespace rwal
