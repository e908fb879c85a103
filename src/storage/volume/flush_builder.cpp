#include "storage/volume/flush_builder.h"

#include <array>

#include "base/preloader.h"

namespace rwal {
namespace {

/// The store number, the type and the size of the batch.
constexpr size_t kBatchRecordHeaderBytes = 13;

void preload_batch(const Batch& batch) {
  // The processor prefetches the rest of a longer copy by itself.
  Preloader::load_bytes(batch.get_bytes().data(), std::min<size_t>(batch.size(), kKiB));
}

}  // namespace

void FlushBuilder::add_record(StoreNumber store, VolumeChange change) {
  records_.push_back({store, std::move(change)});
  encoder_.write(records_.back());
}

void FlushBuilder::add_batch(StoreNumber number, StoreState& store, Batch& batch) {
  batches_.push_back({number, &store, &batch});
  batch_record_bytes_ += kBatchRecordHeaderBytes + batch.size();
}

void FlushBuilder::write_runs(StoreNumber number, const StoreState& store, std::span<Batch* const> batches,
                              bool closes_chunk) {
  std::optional<StreamChunk> chunk;
  if (!store.chunks.empty() && !store.is_last_chunk_truncated && !closes_chunk) chunk = store.chunks.back();
  std::span<const Batch> journaled = store.journaled_batches;
  for (const Batch& batch : journaled) preload_batch(batch);
  LogPosition end = store.end;
  for (uint64_t offset = store.end_offset; !journaled.empty() || !batches.empty();) {
    std::vector<std::string_view> parts(1);
    parts.reserve(1 + journaled.size() + batches.size());
    for (const Batch& batch : std::exchange(journaled, {})) parts.push_back(batch.get_bytes().view());
    uint64_t payload_bytes = get_total_size(parts);
    for (; !batches.empty() && payload_bytes < layout_.get_chunk_bytes(); batches = batches.subspan(1)) {
      parts.push_back(batches.front()->get_bytes().view());
      payload_bytes += parts.back().size();
      end = batches.front()->get_end();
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

void FlushBuilder::finish_entry(Journal& journal, std::optional<PreviousEntry>& summary) {
  std::string& entry = journal.start_entry(writes_);
  entry += encode_value(static_cast<uint32_t>((summary ? 1 : 0) + records_.size() + batches_.size()));
  if (summary) entry += encode_value(VolumeRecord{0, std::move(*summary)});
  const std::string records = std::move(encoder_).move_to_string();
  entry += records;
  append_batch_records(entry);
  journal.finish_entry(writes_);

  summary.reset();
  if (records.size() + batches_.size() * sizeof(StoreNumber) > layout_.journal_bytes / 32) return;
  summary = {encode_value(static_cast<uint32_t>(records_.size())) + records, {}};
  std::vector<StoreNumber>& stores = summary->batch_stores;
  stores.reserve(batches_.size());
  for (const AddedBatch& added : batches_) {
    if (stores.empty() || stores.back() != added.number) stores.push_back(added.number);
  }
}

/// Has the result of the `Encoder`, without its copy of each batch's reference.
void FlushBuilder::append_batch_records(std::string& entry) const {
  constexpr uint8_t kType = boost::mp11::mp_find<VolumeChange, JournalBatch>::value;
  for (const auto& [number, store, batch] : batches_) preload_batch(*batch);
  for (const auto& [number, store, batch] : batches_) {
    const auto size = static_cast<uint32_t>(batch->size());
    std::array<char, kBatchRecordHeaderBytes> header{};
    std::memcpy(header.data(), &number, sizeof number);
    header[sizeof number] = kType;
    std::memcpy(&header[sizeof number + sizeof kType], &size, sizeof size);
    entry.append(header.data(), header.size()).append(batch->get_bytes().view());
  }
}

std::vector<ExtentNumber> FlushBuilder::apply_records(VolumeTable& table) const {
  std::vector<ExtentNumber> released;
  for (const VolumeRecord& record : records_) {
    if (!std::holds_alternative<AddExtent>(record.change))
      table.apply_record(layout_, record, flush_number_, released);
  }
  for (const auto& [number, store, batch] : batches_) Preloader::load_next_element(store->journaled_batches);
  for (const auto& [number, store, batch] : batches_)
    store->append_journaled_batch(std::move(*batch), flush_number_);
  return released;
}

}  // namespace rwal
