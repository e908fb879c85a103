#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/types.h"
#include "rwal/client.h"

namespace rwal {

/// An encoded commit that has no outcome yet.
struct PendingCommit {
  std::shared_ptr<const void> block;  ///< Owns `bytes`.
  std::string_view bytes;             ///< Empty in the placeholder for a commit that was refused at once.
  mutable OutcomeCallback callback;   ///< Reporting the outcome may consume it.
  TimePoint submit_time;
  TimePoint deadline;
  uint32_t record_bytes = 0;
  uint32_t unanswered_bytes = 0;  ///< Of the writer, when it sent this commit.
  TimePoint send_time;
  uint64_t submission_index = 0;  ///< Position among all commits of the writer.
  uint64_t sequence = 0;          ///< In the generation under which it was last sent.
};

/// Returns what a commit counts for against `max_buffered_bytes`.
constexpr size_t get_buffered_size(size_t encoded_size) { return encoded_size + sizeof(PendingCommit); }

/// Collects the commits that one writer submits between two sends. Consecutive commits are adjacent in a
/// shared block, so that a frame refers to them without a copy. Not thread-safe.
class CommitChunk {
 public:
  /// `records` are valid, and `encoded_size` is their `get_encoded_commit_size`. `buffered_bytes` is the size
  /// of the writer's commits without an outcome; it sizes a new block, so that light writers stay small.
  void add_commit(std::span<const Record> records, size_t encoded_size, size_t buffered_bytes,
                  TimePoint submit_time, TimePoint deadline, OutcomeCallback&& callback);
  /// Records the position of a commit that was refused at once, on which later commits may depend.
  void add_refusal() { commits_.emplace_back(); }

  [[nodiscard]] bool empty() const { return commits_.empty(); }
  /// Replaces `commits` with the collected commits, and reuses its capacity.
  void take_commits(std::vector<PendingCommit>& commits);

 private:
  std::vector<PendingCommit> commits_;
  std::shared_ptr<const void> block_;
  std::span<char> free_space_;
};

}  // namespace rwal
