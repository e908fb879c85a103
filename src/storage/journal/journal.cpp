#include "storage/journal/journal.h"

#include <algorithm>
#include <cstring>
#include <optional>

namespace rwal {
namespace {

/// The body follows: `write_count` times a `WriteChecksum`, then the payload.
struct JournalEntryHeader {
  uint32_t checksum = 0;  ///< Of the rest of this header.
  uint32_t body_checksum = 0;
  uint64_t nonce = 0;
  uint64_t flush_number = 0;
  uint64_t offset = 0;
  uint32_t write_count = 0;
  uint32_t body_bytes = 0;

  [[nodiscard]] uint64_t get_end_offset() const {
    return offset + round_up_to_block(sizeof *this + body_bytes);
  }
};
static_assert(sizeof(JournalEntryHeader) == 40);

struct WriteChecksum {
  uint64_t file_offset = 0;
  uint32_t byte_count = 0;
  uint32_t checksum = 0;
};
static_assert(sizeof(WriteChecksum) == 16);

template <typename Value>
std::string_view view_struct(const Value& value) {
  static_assert(std::has_unique_object_representations_v<Value>);
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

template <typename Value>
Value load_struct(const char* bytes) {
  Value value;
  std::memcpy(static_cast<void*>(&value), bytes, sizeof value);
  return value;
}

uint32_t compute_entry_header_checksum(const JournalEntryHeader& header) {
  return compute_crc32c(view_struct(header).substr(sizeof header.checksum));
}

uint32_t compute_parts_checksum(std::span<const std::string_view> parts) {
  uint32_t checksum = 0;
  for (const std::string_view part : parts) checksum = compute_crc32c(part, checksum);
  return checksum;
}

/// One pass of the ring in memory, from the journal's start.
class RingImage {
 public:
  RingImage(SharedBytes bytes, uint64_t nonce, uint64_t start_offset)
      : bytes_(std::move(bytes)), nonce_(nonce), start_offset_(start_offset) {}

  /// An entry of an earlier pass has another offset.
  [[nodiscard]] std::optional<JournalEntryHeader> find_header(uint64_t offset) const {
    const auto header = load_struct<JournalEntryHeader>(bytes_.data() + (offset - start_offset_));
    if (header.nonce != nonce_ || header.offset != offset ||
        header.checksum != compute_entry_header_checksum(header))
      return std::nullopt;
    return header;
  }

  [[nodiscard]] std::optional<SharedBytes> find_body(const JournalEntryHeader& header) const {
    SharedBytes body = bytes_.slice(header.offset - start_offset_ + sizeof header, header.body_bytes);
    if (body.size() != header.body_bytes || compute_crc32c(body.view()) != header.body_checksum)
      return std::nullopt;
    return body;
  }

 private:
  SharedBytes bytes_;
  uint64_t nonce_;
  uint64_t start_offset_;
};

Result<bool> are_writes_complete(File& file, const JournalEntryHeader& header, const SharedBytes& body) {
  RWAL_ASSIGN_OR_RETURN(const uint64_t file_bytes, file.get_size());
  for (size_t index = 0; index < header.write_count; ++index) {
    const auto write = load_struct<WriteChecksum>(body.data() + index * sizeof(WriteChecksum));
    if (write.file_offset + write.byte_count > file_bytes) return false;
    const FileRange range{write.file_offset, write.byte_count};
    RWAL_ASSIGN_OR_RETURN(const SharedBytes bytes, read_ranges(file, {&range, 1}));
    if (compute_crc32c(bytes.view()) != write.checksum) return false;
  }
  return true;
}

}  // namespace

std::string& Journal::start_entry(const WriteSet& writes) {
  entry_.assign(sizeof(JournalEntryHeader), '\0');
  for (const FileWrite& write : writes.get_writes()) {
    entry_ += view_struct(WriteChecksum{write.offset, static_cast<uint32_t>(get_total_size(write.parts)),
                                        compute_parts_checksum(write.parts)});
  }
  return entry_;
}

void Journal::finish_entry(WriteSet& writes) {
  const std::string_view body = std::string_view(entry_).substr(sizeof(JournalEntryHeader));
  JournalEntryHeader header{.body_checksum = compute_crc32c(body),
                            .nonce = layout_.nonce,
                            .flush_number = end_.flush_number,
                            .offset = end_.offset,
                            .write_count = static_cast<uint32_t>(writes.get_writes().size()),
                            .body_bytes = static_cast<uint32_t>(body.size())};
  header.checksum = compute_entry_header_checksum(header);
  view_struct(header).copy(entry_.data(), sizeof header);
  end_ = {header.flush_number + 1, header.get_end_offset()};
  RWAL_ASSERT(get_used_bytes() <= layout_.ring_bytes, "entry_bytes={} does not fit in ring_bytes={}",
              entry_.size(), layout_.ring_bytes);
  const std::string_view bytes = entry_;
  writes.add_parts(map_journal_range(layout_, header.offset, end_.offset - header.offset), {&bytes, 1});
}

Result<RecoveredJournal> recover_journal(File& file, const JournalLayout& layout,
                                         const JournalPosition& start, uint64_t durable_flush_number) {
  RWAL_ASSIGN_OR_RETURN(SharedBytes bytes,
                        read_ranges(file, map_journal_range(layout, start.offset, layout.ring_bytes)));
  const RingImage ring(std::move(bytes), layout.nonce, start.offset);
  std::vector<JournalEntryHeader> headers;
  RecoveredJournal journal{.end = start};
  for (uint64_t offset = start.offset; offset < start.offset + layout.ring_bytes; offset += kBlockBytes) {
    const auto header = ring.find_header(offset);
    if (!header || header->flush_number < start.flush_number) continue;
    headers.push_back(*header);
    // An entry is written only after the previous flush is durable.
    durable_flush_number = std::max(durable_flush_number, header->flush_number - 1);
    journal.end = {std::max(journal.end.flush_number, header->flush_number + 1),
                   std::max(journal.end.offset, header->get_end_offset())};
  }
  journal.end.flush_number = std::max(journal.end.flush_number, durable_flush_number + 1);

  JournalPosition expected = start;
  for (const JournalEntryHeader& header : headers) {
    const std::optional<SharedBytes> body = ring.find_body(header);
    if (!body) continue;
    if (header.flush_number > durable_flush_number) {
      RWAL_ASSIGN_OR_RETURN(const bool is_whole, are_writes_complete(file, header, *body));
      if (!is_whole) continue;
    }
    const uint64_t checksum_bytes = header.write_count * sizeof(WriteChecksum);
    JournalPayload payload{header.flush_number, header.offset + sizeof header + checksum_bytes,
                           body->slice(checksum_bytes)};
    const bool is_expected = expected == JournalPosition{header.flush_number, header.offset};
    (is_expected ? journal.payloads : journal.later_payloads).push_back(std::move(payload));
    if (is_expected) expected = {header.flush_number + 1, header.get_end_offset()};
  }
  journal.durable_flush_number = durable_flush_number;
  journal.is_damaged = expected.flush_number <= durable_flush_number;
  return journal;
}

std::vector<FileRange> map_journal_range(const JournalLayout& layout, uint64_t offset, uint64_t size) {
  const uint64_t ring_offset = offset % layout.ring_bytes;
  const uint64_t first_size = std::min(size, layout.ring_bytes - ring_offset);
  std::vector<FileRange> ranges{{layout.file_offset + ring_offset, first_size}};
  if (first_size < size) ranges.push_back({layout.file_offset, size - first_size});
  return ranges;
}

}  // namespace rwal
