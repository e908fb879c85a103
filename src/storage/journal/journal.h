#pragma once

#include "storage/journal/write_set.h"

// The journal is a ring with one entry for each flush of the volume. An entry has a payload, and the checksum
// of each other write of its flush, so a recovery takes a flush whole or not at all.

namespace rwal {

struct JournalLayout {
  uint64_t nonce = 0;  ///< Random, so that no payload can pass as an entry.
  uint64_t file_offset = 0;
  uint64_t ring_bytes = 0;
};

/// Where the entry of a flush belongs.
struct JournalPosition {
  uint64_t flush_number = 1;
  uint64_t offset = 0;  ///< Never wraps. The offset in the ring is its remainder.

  friend bool operator==(const JournalPosition&, const JournalPosition&) = default;
};

class Journal {
 public:
  /// The journal is empty at `position`.
  Journal(const JournalLayout& layout, const JournalPosition& position)
      : layout_(layout), end_(position), start_offset_(position.offset) {}

  /// Starts the next entry, which covers the current content of `writes`. The caller appends the payload to
  /// the result.
  std::string& start_entry(const WriteSet& writes);
  /// Adds that entry to the unchanged `writes`, which refer to it until the next one starts. It must fit.
  void finish_entry(WriteSet& writes);
  /// A recovery no longer reads the entries before `position`.
  void release_before(const JournalPosition& position) { start_offset_ = position.offset; }

  [[nodiscard]] const JournalPosition& get_end() const { return end_; }
  [[nodiscard]] uint64_t get_used_bytes() const { return end_.offset - start_offset_; }

 private:
  JournalLayout layout_;
  JournalPosition end_;
  uint64_t start_offset_;
  std::string entry_;  ///< Reused, so that it stays in the processor's cache.
};

struct JournalPayload {
  uint64_t flush_number = 0;
  uint64_t offset = 0;  ///< Of `bytes`, as in `JournalPosition`.
  SharedBytes bytes;
};

struct RecoveredJournal {
  std::vector<JournalPayload> payloads;        ///< Of the consecutive whole flushes from the start.
  bool is_damaged = false;                     ///< The flush after them was durable, and is unreadable.
  std::vector<JournalPayload> later_payloads;  ///< The readable ones after the damage.
  uint64_t durable_flush_number = 0;           ///< The flushes through this one have completed.
  JournalPosition end;                         ///< No stored entry has this flush number or a higher one.
};

/// Reads the entries from `start` on. The flushes through `durable_flush_number` are known to have completed.
Result<RecoveredJournal> recover_journal(File& file, const JournalLayout& layout,
                                         const JournalPosition& start, uint64_t durable_flush_number);

/// Returns the one or two parts of the file that hold `size` bytes at the journal's `offset`.
std::vector<FileRange> map_journal_range(const JournalLayout& layout, uint64_t offset, uint64_t size);

}  // namespace rwal
