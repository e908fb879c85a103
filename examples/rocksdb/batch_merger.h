#pragma once

#include <rocksdb/write_batch.h>

#include <algorithm>
#include <deque>
#include <vector>

/// Combines batches of the default column family into one with the same effect, which RocksDB inserts faster:
/// its keys are sorted, and it omits each `Put` that the next operation on the key overwrites.
class BatchMerger : private rocksdb::WriteBatch::Handler {
 public:
  /// Appends a serialized batch. Fails if `DB::Write` would reject one of its operations.
  rocksdb::Status add_batch(std::string_view bytes) {
    byte_count_ += bytes.size();
    return batches_.emplace_back(std::string(bytes)).Iterate(this);
  }

  rocksdb::WriteBatch merge_batches() {
    rocksdb::WriteBatch batch(byte_count_);
    std::ranges::stable_sort(operations_, {}, &Operation::get_sort_key);
    for (auto operation = operations_.begin(); operation != operations_.end(); ++operation) {
      const auto& [kind, phase, key, value] = *operation;
      const auto next = std::next(operation);
      switch (kind) {
        case Kind::kPut:
          if (next == operations_.end() || next->kind != Kind::kPut || next->key != key)
            batch.Put(key, value);
          break;
        case Kind::kMerge:
          batch.Merge(key, value);
          break;
        case Kind::kDelete:
          batch.Delete(key);
          break;
        case Kind::kSingleDelete:
          batch.SingleDelete(key);
          break;
        case Kind::kDeleteRange:
          batch.DeleteRange(key, value);
          break;
      }
    }
    return batch;
  }

 private:
  using Slice = rocksdb::Slice;
  using Status = rocksdb::Status;

  enum class Kind : uint8_t { kPut, kMerge, kDelete, kSingleDelete, kDeleteRange };

  struct Operation {
    Kind kind;
    uint32_t phase;  ///< Each range deletion has its own, so that no operation moves across it.
    std::string_view key;
    std::string_view value;  ///< Or the end of the range.

    [[nodiscard]] std::pair<uint32_t, std::string_view> get_sort_key() const { return {phase, key}; }
  };

  Status PutCF(uint32_t column_family_id, const Slice& key, const Slice& value) override {
    return add_operation(Kind::kPut, column_family_id, key, value);
  }
  Status MergeCF(uint32_t column_family_id, const Slice& key, const Slice& value) override {
    return add_operation(Kind::kMerge, column_family_id, key, value);
  }
  Status DeleteCF(uint32_t column_family_id, const Slice& key) override {
    return add_operation(Kind::kDelete, column_family_id, key, {});
  }
  Status SingleDeleteCF(uint32_t column_family_id, const Slice& key) override {
    return add_operation(Kind::kSingleDelete, column_family_id, key, {});
  }
  Status DeleteRangeCF(uint32_t column_family_id, const Slice& begin_key, const Slice& end_key) override {
    if (begin_key.compare(end_key) > 0) return Status::InvalidArgument("begin_key is above end_key");
    return add_operation(Kind::kDeleteRange, column_family_id, begin_key, end_key);
  }

  Status add_operation(Kind kind, uint32_t column_family_id, const Slice& key, const Slice& value) {
    if (column_family_id != 0)
      return Status::InvalidArgument("column_family_id=" + std::to_string(column_family_id) + " must be 0");
    if (kind == Kind::kDeleteRange) ++phase_;
    operations_.push_back({kind, phase_, key.ToStringView(), value.ToStringView()});
    if (kind == Kind::kDeleteRange) ++phase_;
    return Status::OK();
  }

  std::deque<rocksdb::WriteBatch> batches_;  ///< Owns the bytes of `operations_`.
  std::vector<Operation> operations_;
  size_t byte_count_ = 0;
  uint32_t phase_ = 0;
};
