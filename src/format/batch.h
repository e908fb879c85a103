#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "base/preloader.h"
#include "format/control_record.h"
#include "format/log_position.h"

namespace rwal {

/// The layout of the header. A later `format_version` keeps it, so that older readers continue to work.
inline constexpr uint32_t kBatchFormatVersion = 2;
/// Holds one commit of kMaxCommitBytesLimit with its framing.
inline constexpr size_t kMaxBatchBytes = 4 * kMiB + 128 * kKiB;

/// The first bytes of a batch. Entries follow.
struct BatchHeader {
  uint32_t checksum = 0;  ///< CRC32C of the rest of this header and of each entry header.
  uint32_t version = kBatchFormatVersion;
  uint32_t size = 0;  ///< Of the whole batch.
  uint32_t previous_checksum = 0;
  uint32_t entry_count = 0;
  uint32_t commit_count = 0;
  Epoch epoch;
  BatchIndex batch_index;
  Lsn first_lsn;  ///< The lsn after that of the preceding commit, also if `commit_count` is 0.
  uint64_t start_offset = 0;
  BatchIndex commit_batch_index;  ///< The log was committed through this batch when this one was formed.
  // Format 1 lacks the remaining members.
  int64_t unix_time_ns = 0;  ///< The primary's UTC time, or 0 if the batch has none.
  uint64_t flags = 0;        ///< None is defined. A batch with an unknown flag is kUnsupportedVersion.

  [[nodiscard]] size_t get_encoded_size() const {
    return version == 1 ? offsetof(BatchHeader, unix_time_ns) : sizeof(BatchHeader);
  }
};
static_assert(sizeof(BatchHeader) == 80);

/// Precedes either consecutive commits of one writer or, if `commit_count` is 0, one control record.
struct EntryHeader {
  uint32_t body_size = 0;
  uint32_t body_checksum = 0;  ///< `CommitsSummary::checksum`, or the CRC32C of the control record.
  uint64_t commit_count = 0;
  uint64_t generation = 0;
  uint64_t first_sequence = 0;
  uint64_t released_sequence = 0;  ///< The writer no longer needs the lsns of sequences through this one.
};
static_assert(sizeof(EntryHeader) == 40);

struct Entry {
  EntryHeader header;
  std::string_view body;
  uint32_t batch_version = kBatchFormatVersion;

  [[nodiscard]] bool is_control_record() const { return header.commit_count == 0; }
};

/// The remaining entries of a batch.
struct Entries {
  std::string_view bytes;
  uint32_t batch_version = kBatchFormatVersion;

  [[nodiscard]] bool empty() const { return bytes.empty(); }
};

/// Removes and returns the first of `entries`.
Entry consume_entry(Entries& entries);
/// Fails with kUnsupportedVersion for a type of a later release.
Result<ControlRecord> decode_control_record(const Entry& entry);

/// The unit of ordering, checksum and shipping; byte-identical on every node. Immutable and cheap to copy.
class Batch {
 public:
  Batch() = default;

  /// Verifies the structure and all checksums of exactly one batch.
  static Result<Batch> parse(SharedBytes bytes);
  /// Like `parse` and `check_control_records` for the first of concatenated batches, which it removes from
  /// `bytes`.
  static Result<Batch> consume(SharedBytes& bytes);
  /// Reads the header at the start of `bytes`. Verifies its size limits, but no checksum.
  static Result<BatchHeader> peek_header(std::string_view bytes);

  [[nodiscard]] const BatchHeader& get_header() const { return header_; }
  [[nodiscard]] BatchIndex get_index() const { return header_.batch_index; }
  [[nodiscard]] const SharedBytes& get_bytes() const { return bytes_; }
  [[nodiscard]] size_t size() const { return bytes_.size(); }
  [[nodiscard]] Entries get_entries() const {
    return {bytes_.view().substr(header_.get_encoded_size()), header_.version};
  }
  /// A node must understand every control record that it stores. Readers skip them, and need no check.
  [[nodiscard]] Result<void> check_control_records() const;
  /// Loads the first entry's header and the reference count. Call it once the batch object itself is loaded.
  void preload_bytes() const {
    Preloader::load_bytes(get_entries().bytes.data(),
                          std::min(get_entries().bytes.size(), sizeof(EntryHeader)));
    bytes_.prefetch_owner();
  }
  [[nodiscard]] LogPosition get_end() const;
  /// Returns true if this batch continues the log that ends at `position`.
  [[nodiscard]] bool is_successor_of(const LogPosition& position) const;

 private:
  friend class BatchBuilder;
  Batch(const BatchHeader& header, SharedBytes bytes) : header_(header), bytes_(std::move(bytes)) {}

  BatchHeader header_;
  SharedBytes bytes_;
};

inline LogPosition Batch::get_end() const {
  return {.epoch = header_.epoch,
          .batch_index = header_.batch_index,
          .lsn = header_.first_lsn + header_.commit_count - 1,
          .offset = header_.start_offset + header_.size,
          .checksum = header_.checksum};
}

inline bool Batch::is_successor_of(const LogPosition& position) const {
  return header_.batch_index == position.batch_index + 1 && header_.previous_checksum == position.checksum &&
         header_.first_lsn == position.lsn + 1 && header_.start_offset == position.offset &&
         header_.epoch >= position.epoch;
}

class BatchBuilder {
 public:
  /// `header` describes the verified `body`; its `body_size` is ignored.
  void add_entry(EntryHeader header, SharedBytes body);
  void add_control_record(const ControlRecord& record);

  [[nodiscard]] bool empty() const { return entries_.empty(); }
  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] uint32_t get_commit_count() const { return commit_count_; }
  /// Call it once the builder object itself is loaded.
  void preload_next_entry() const { Preloader::load_next_element(entries_); }

  /// Returns the successor of `previous` that holds the added entries, and empties the builder.
  Batch build(const LogPosition& previous, Epoch epoch, BatchIndex commit_batch_index,
              Duration unix_time = {});

 private:
  std::vector<std::pair<EntryHeader, SharedBytes>> entries_;
  size_t size_ = sizeof(BatchHeader);
  uint32_t commit_count_ = 0;
};

}  // namespace rwal
