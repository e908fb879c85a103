#include "storage/volume/flush_builder.h"

namespace rwal {

void FlushBuilder::add_record(StoreNumber store, VolumeChange change) {
  records_.push_back({store, std::move(change)});
  encoder_.write(records_.back());
}

void FlushBuilder::write_runs(StoreNumber number, const StoreState& store, std::span<const Batch> batches,
                              bool closes_chunk) {
  std::optional<StreamChunk> chunk;
  if (!store.chunks.empty() && !store.is_last_chunk_truncated && !closes_chunk) chunk = store.chunks.back();
  std::string_view journaled_bytes = store.journaled_bytes;
  LogPosition end = store.end;
  for (uint64_t offset = store.end_offset; !journaled_bytes.empty() || !batches.empty();) {
    std::vector<std::string_view> parts{{}, std::exchange(journaled_bytes, {})};
    uint64_t payload_bytes = parts.back().size();
    for (; !batches.empty() && payload_bytes < layout_.get_chunk_bytes(); batches = batches.subspan(1)) {
      parts.push_back(batches.front().get_bytes().view());
      payload_bytes += parts.back().size();
      end = batches.front().get_end();
    }
    const bool starts_chunk = !chunk || offset - chunk->offset >= layout_.get_chunk_bytes();
    if (starts_chunk) chunk = StreamChunk{.offset = offset, .flush_number = flush_number_};
    const uint64_t run_bytes = get_run_bytes(payload_bytes);
    parts.front() = writes_.keep_bytes(
        encode_run_header({layout_.nonce, number, chunk->flush_number}, offset, payload_bytes, run_bytes));
    writes_.add_parts(store.map_range(layout_, offset, run_bytes), parts);
    add_record(number, AddRun{static_cast<uint32_t>(run_bytes), starts_chunk, end});
    offset += run_bytes;
  }
}

uint64_t FlushBuilder::estimate_run_space(uint64_t payload_bytes) const {
  return get_run_bytes(payload_bytes) + payload_bytes / layout_.get_chunk_bytes() * 2 * kBlockBytes;
}

void FlushBuilder::finish_entry(Journal& journal) {
  const std::string count = encode_value(static_cast<uint32_t>(records_.size()));
  std::vector<std::string_view> payload{count};
  payload.reserve(2 * records_.size() + 2);
  encoder_.list_parts(payload);
  journal.append_entry(payload, writes_);
}

std::vector<ExtentNumber> FlushBuilder::apply_records(VolumeTable& table) const {
  std::vector<ExtentNumber> released;
  for (const VolumeRecord& record : records_) {
    if (!std::holds_alternative<AddExtent>(record.change))
      table.apply_record(layout_, record, flush_number_, released);
  }
  return released;
}

}  // namespace rwal
