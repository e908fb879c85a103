#include "format/batch.h"

#include <algorithm>
#include <cstring>

#include "base/buffer_arena.h"
#include "format/commit.h"
#include "format/format1_layout.h"
#include "format/record_schema.h"

namespace rwal {
namespace {

template <typename Header>
std::string_view view_bytes(const Header& header) {
  static_assert(std::has_unique_object_representations_v<Header>);
  return {reinterpret_cast<const char*>(&header), sizeof header};
}

uint32_t compute_header_checksum(const BatchHeader& header) {
  return compute_crc32c(
      view_bytes(header).substr(0, header.get_encoded_size()).substr(sizeof header.checksum));
}

Result<void> verify_entry(const Entry& entry) {
  CommitsSummary summary;
  if (entry.is_control_record()) {
    summary.checksum = compute_crc32c(entry.body);
  } else {
    RWAL_ASSIGN_OR_RETURN(summary, verify_commits(entry.body));
  }
  const EntryHeader& header = entry.header;
  if (entry.body.size() != header.body_size || summary.commit_count != header.commit_count ||
      summary.checksum != header.body_checksum) {
    return make_error(ErrorCode::kCorruption,
                      "entry has body_size={} commit_count={} crc32c={:#010x}, expected {}, {} and {:#010x}",
                      entry.body.size(), summary.commit_count, summary.checksum, header.body_size,
                      header.commit_count, header.body_checksum);
  }
  return {};
}

Result<void> check_control_record(const Entry& entry) {
  RWAL_ASSIGN_OR_RETURN(const ControlRecord record, decode_control_record(entry));
  const auto* upgrade = std::get_if<FormatVersionRecord>(&record);
  if (upgrade == nullptr || upgrade->format_version <= kMaxFormatVersion) return {};
  return make_error(ErrorCode::kUnsupportedVersion, "format_version={}, expected at most {}",
                    upgrade->format_version, kMaxFormatVersion);
}

}  // namespace

Entry consume_entry(Entries& entries) {
  Entry entry{.batch_version = entries.batch_version};
  std::memcpy(&entry.header, entries.bytes.data(), sizeof entry.header);
  entry.body = entries.bytes.substr(sizeof entry.header, entry.header.body_size);
  entries.bytes.remove_prefix(sizeof entry.header + entry.body.size());
  return entry;
}

Result<ControlRecord> decode_control_record(const Entry& entry) {
  // The record may outlive the batch.
  SharedBytes body{std::string(entry.body)};
  if (entry.batch_version != 1) return decode_tagged<ControlRecord>(std::move(body));
  RWAL_ASSIGN_OR_RETURN(const auto record, decode_value<Format1Record>(std::move(body)));
  return std::visit([](const auto& alternative) { return ControlRecord(alternative); }, record);
}

Result<BatchHeader> Batch::peek_header(std::string_view bytes) {
  BatchHeader header;
  bytes.copy(reinterpret_cast<char*>(&header), offsetof(BatchHeader, size));
  const size_t header_bytes = header.get_encoded_size();
  if (bytes.copy(reinterpret_cast<char*>(&header), header_bytes) < header_bytes) {
    return make_error(ErrorCode::kCorruption, "batch_bytes={} is less than header_bytes={}", bytes.size(),
                      header_bytes);
  }
  if (header.size < header_bytes || header.size > kMaxBatchBytes) {
    return make_error(ErrorCode::kCorruption, "batch has size={}, expected {} to {}", header.size,
                      header_bytes, kMaxBatchBytes);
  }
  return header;
}

Result<Batch> Batch::parse(SharedBytes bytes) {
  RWAL_ASSIGN_OR_RETURN(const BatchHeader header, peek_header(bytes.view()));
  Batch batch(header, std::move(bytes));
  uint32_t checksum = compute_header_checksum(header);
  uint64_t entry_count = 0;
  uint64_t commit_count = 0;
  Entries entries = batch.get_entries();
  // A later version or a flag can change the encoding of the bodies, so their errors are reported last.
  Result<void> bodies;
  for (; entries.bytes.size() >= sizeof(EntryHeader); ++entry_count) {
    const Entry entry = consume_entry(entries);
    if (bodies) bodies = verify_entry(entry);
    checksum = compute_crc32c(view_bytes(entry.header), checksum);
    commit_count += entry.header.commit_count;
  }
  if (!entries.empty() || batch.size() != header.size || entry_count != header.entry_count ||
      commit_count != header.commit_count || checksum != header.checksum) {
    return make_error(ErrorCode::kCorruption,
                      "batch_index={} has size={} entry_count={} commit_count={} crc32c={:#010x}, "
                      "expected {}, {}, {} and {:#010x}",
                      header.batch_index, batch.size() - entries.bytes.size(), entry_count, commit_count,
                      checksum, header.size, header.entry_count, header.commit_count, header.checksum);
  }
  if (header.version == 0 || header.version > kBatchFormatVersion || header.flags != 0) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "batch_index={} has version={} flags={:#x}, expected version 1 to {} and no flag",
                      header.batch_index, header.version, header.flags, kBatchFormatVersion);
  }
  RWAL_RETURN_IF_ERROR(bodies);
  return batch;
}

Result<void> Batch::check_control_records() const {
  for (Entries entries = get_entries(); !entries.empty();) {
    const Entry entry = consume_entry(entries);
    if (!entry.is_control_record()) continue;
    // The checksum is valid, so the record is not damaged.
    if (const auto result = check_control_record(entry); !result) {
      return make_error(ErrorCode::kUnsupportedVersion,
                        "batch_index={} has an unsupported control record: {}", get_index(),
                        result.error().message);
    }
  }
  return {};
}

Result<Batch> Batch::consume(SharedBytes& bytes) {
  RWAL_ASSIGN_OR_RETURN(const BatchHeader header, peek_header(bytes.view()));
  RWAL_ASSIGN_OR_RETURN(Batch batch, parse(bytes.slice(0, header.size)));
  RWAL_RETURN_IF_ERROR(batch.check_control_records());
  bytes.remove_prefix(header.size);
  return batch;
}

void BatchBuilder::add_entry(EntryHeader header, SharedBytes body) {
  header.body_size = static_cast<uint32_t>(body.size());
  size_ += sizeof header + body.size();
  commit_count_ += header.commit_count;
  entries_.emplace_back(header, std::move(body));
}

void BatchBuilder::add_control_record(const ControlRecord& record) {
  const SharedBytes body(encode_tagged(record));
  add_entry({.body_checksum = compute_crc32c(body.view())}, body);
}

Batch BatchBuilder::build(const LogPosition& previous, Epoch epoch, BatchIndex commit_batch_index,
                          Duration unix_time) {
  RWAL_ASSERT(size_ <= kMaxBatchBytes, "batch_bytes={} exceeds max_batch_bytes={}", size_, kMaxBatchBytes);
  BatchHeader header{.size = static_cast<uint32_t>(std::exchange(size_, sizeof(BatchHeader))),
                     .previous_checksum = previous.checksum,
                     .entry_count = static_cast<uint32_t>(entries_.size()),
                     .commit_count = std::exchange(commit_count_, 0),
                     .epoch = epoch,
                     .batch_index = previous.batch_index + 1,
                     .first_lsn = previous.lsn + 1,
                     .start_offset = previous.offset,
                     .commit_batch_index = commit_batch_index,
                     .unix_time_ns = unix_time.count()};
  header.checksum = compute_header_checksum(header);
  auto [bytes, buffer] = allocate_arena_buffer(header.size);
  char* output = buffer + sizeof header;
  for (const auto& [entry_header, body] : entries_) {
    header.checksum = compute_crc32c(view_bytes(entry_header), header.checksum);
    // With libstdc++ 12, `std::ranges::copy` would be a loop instead of `memcpy`.
    output += view_bytes(entry_header).copy(output, sizeof entry_header);
    output += body.view().copy(output, body.size());
  }
  std::memcpy(buffer, &header, sizeof header);
  entries_.clear();
  return {header, std::move(bytes)};
}

}  // namespace rwal
