#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"

// A commit is encoded as: u32 CRC32C of the rest, u32 body size, body.
// The body is one or more records, each a LEB128 size followed by that many bytes.

namespace rwal {

/// The upper limit of the `max_commit_bytes` setting.
inline constexpr size_t kMaxCommitBytesLimit = 4 * kMiB;
inline constexpr size_t kMaxRecordsPerCommit = 16384;

/// Checks that there are 1 to kMaxRecordsPerCommit `records` whose sizes total at most `max_commit_bytes`.
Result<void> validate_records(std::span<const Record> records, size_t max_commit_bytes);

size_t get_encoded_commit_size(std::span<const Record> records);

/// Writes `get_encoded_commit_size(records)` bytes to `output`.
void encode_commit(std::span<const Record> records, char* output);

struct CommitsSummary {
  uint32_t commit_count = 0;
  /// The CRC32C of the concatenated checksums of the commits.
  uint32_t checksum = 0;
  /// The largest total of record sizes in one commit.
  uint32_t max_commit_bytes = 0;
};

/// Verifies the structure and checksum of each of the concatenated `commits`.
Result<CommitsSummary> verify_commits(std::string_view commits);

/// Removes the first of the verified `commits` and appends views of its records to `records`.
void consume_commit(std::string_view& commits, std::vector<Record>& records);

}  // namespace rwal
