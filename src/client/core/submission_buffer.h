#pragma once

#include <list>

#include "client/core/buffer_budget.h"
#include "client/core/coalescer.h"
#include "client/core/commit_chunk.h"

namespace rwal {

/// The refusal of a commit that the callback of another refusal submitted. Reporting it at once would recurse
/// for as long as the client buffer is full.
struct DeferredRefusal {
  OutcomeCallback callback;
  Error reason;
};

/// The commits of one writer that the network thread has not taken yet. Thread-safe.
class SubmissionBuffer {
 public:
  /// `coalescer` later calls `source`, which must call `take_commits`.
  SubmissionBuffer(BufferBudget& budget, Coalescer& coalescer, Coalescer::Source& source)
      : budget_(budget), coalescer_(coalescer), source_(source) {
    budget_.add_writer();
  }
  ~SubmissionBuffer() {
    coalescer_.cancel_dispatch(source_);
    budget_.remove_writer();
  }

  /// Only with `may_block` does it wait for space in the budget. Returns false, without an effect, if
  /// that wait ends at `block_deadline`, before `deadline`.
  bool submit_commit(std::span<const Record> records, TimePoint now, TimePoint deadline, bool may_block,
                     OutcomeCallback&& callback, TimePoint block_deadline = TimePoint::max());

  /// Each `submit_commit` that overlaps the time between these two calls is refused, because it may depend on
  /// a commit that has failed. The calls nest.
  void begin_reset();
  void end_reset(bool has_succeeded);

  /// Replaces `commits`, and reuses its capacity. Appends to `refusals`.
  void take_commits(std::vector<PendingCommit>& commits, std::list<DeferredRefusal>& refusals);
  void release_bytes(size_t byte_count) { budget_.release_bytes(buffered_bytes_, byte_count); }
  [[nodiscard]] bool empty() const;

 private:
  BufferBudget& budget_;
  Coalescer& coalescer_;
  Coalescer::Source& source_;
  BufferBudget::Share buffered_bytes_ = 0;

  mutable AdaptiveMutex mutex_;
  CommitChunk chunk_;
  std::list<DeferredRefusal> refusals_;
  uint32_t running_reset_count_ = 0;
  std::atomic<uint64_t> finished_reset_count_ = 0;
  bool has_refused_during_reset_ = false;
};

}  // namespace rwal
