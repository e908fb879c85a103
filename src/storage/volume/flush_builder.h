#pragma once

#include "format/fixed_codec.h"
#include "storage/volume/chunk.h"

namespace rwal {

/// Collects the records and the writes of one flush. It refers to the batches until `apply_records`.
class FlushBuilder {
 public:
  FlushBuilder(const VolumeLayout& layout, uint64_t flush_number)
      : layout_(layout), flush_number_(flush_number) {}

  void reserve_batches(size_t count) { batches_.reserve(count); }
  void add_record(StoreNumber store, VolumeChange change);
  /// Adds a `JournalBatch`. These follow all other records, so the store must get no later record.
  /// `apply_records` moves `batch` into the store.
  void add_batch(StoreNumber number, StoreState& store, Batch& batch);
  /// Writes the journaled batches of `store`, then `batches`, to its extents, which must have room. With
  /// `closes_chunk`, they do not continue the last chunk. At most once for each store.
  void write_runs(StoreNumber number, const StoreState& store, std::span<Batch* const> batches,
                  bool closes_chunk);
  /// Returns an upper bound on the room that `write_runs` needs for `payload_bytes`, with the journaled ones.
  [[nodiscard]] uint64_t estimate_run_space(uint64_t payload_bytes) const;
  /// Adds the journal entry. It covers the earlier writes, whose bytes must not change until the next flush
  /// is durable. Later writes may be lost without effect on the records. The entry includes `summary`, which
  /// is then replaced by its own.
  void finish_entry(Journal& journal, std::optional<PreviousEntry>& summary);
  /// Call when the flush is written. Returns the released extents. It skips each `AddExtent`, which the
  /// caller has applied before it wrote to that extent.
  std::vector<ExtentNumber> apply_records(VolumeTable& table) const;

  [[nodiscard]] WriteSet& get_writes() { return writes_; }
  [[nodiscard]] uint64_t get_record_bytes() const { return encoder_.get_size() + batch_record_bytes_; }
  [[nodiscard]] uint64_t get_byte_count() const { return get_record_bytes() + writes_.get_byte_count(); }

 private:
  struct AddedBatch {
    StoreNumber number = 0;
    StoreState* store = nullptr;
    Batch* batch = nullptr;
  };

  void append_batch_records(std::string& entry) const;

  const VolumeLayout& layout_;
  const uint64_t flush_number_;
  std::vector<VolumeRecord> records_;
  Encoder encoder_;  ///< Of `records_`.
  std::vector<AddedBatch> batches_;
  uint64_t batch_record_bytes_ = 0;
  WriteSet writes_;
};

}  // namespace rwal
