#include "client/core/submission_buffer.h"

#include "client/core/prefetch.h"
#include "format/commit.h"

namespace rwal {
namespace {

thread_local bool is_in_refusal_callback = false;

}  // namespace

bool SubmissionBuffer::submit_commit(std::span<const Record> records, TimePoint now, TimePoint deadline,
                                     bool may_block, OutcomeCallback&& callback, TimePoint block_deadline) {
  prefetch_object(*this);
  prefetch_object(budget_);
  const uint64_t reset_count = finished_reset_count_;
  const size_t size = get_encoded_commit_size(records);
  Result<void> admission = validate_records(records, kMaxCommitBytesLimit);
  if (admission) {
    admission = budget_.acquire_bytes(buffered_bytes_, get_buffered_size(size),
                                      may_block ? std::min(deadline, block_deadline) : TimePoint{});
    if (!admission && admission.error().code == ErrorCode::kOverloaded && may_block &&
        block_deadline < deadline)
      return false;
  }

  std::unique_lock lock(mutex_);
  const bool was_empty = chunk_.empty();
  if (admission && (running_reset_count_ > 0 || finished_reset_count_ != reset_count)) {
    release_bytes(get_buffered_size(size));
    admission =
        make_error({ErrorCode::kPredecessorFailed, "the commit was submitted during a reset of its writer"});
  }
  if (admission) {
    try {
      chunk_.add_commit(records, size, buffered_bytes_, now, deadline, std::move(callback));
    } catch (const std::bad_alloc&) {
      release_bytes(get_buffered_size(size));
      admission = make_error({ErrorCode::kOverloaded, "out of memory"});  // Too short to need an allocation.
    }
  }
  if (!admission && running_reset_count_ > 0) {
    has_refused_during_reset_ = true;
  } else if (!admission) {
    chunk_.add_refusal();
  }
  bool needs_dispatch = was_empty && !chunk_.empty();
  // NOLINTBEGIN(bugprone-use-after-move): `add_commit` moves from `callback` only if it succeeds.
  const bool has_refusal = !admission && callback;
  const bool is_deferred = has_refusal && is_in_refusal_callback;
  if (is_deferred) {
    needs_dispatch |= refusals_.empty();
    refusals_.push_back({std::move(callback), admission.error()});
  }
  lock.unlock();
  if (needs_dispatch) coalescer_.request_dispatch(source_);
  if (admission) coalescer_.limit_delay(deadline - now);
  if (has_refusal && !is_deferred) {
    is_in_refusal_callback = true;
    callback({.kind = OutcomeKind::kRefused, .reason = std::move(admission.error())});
    is_in_refusal_callback = false;
  }
  // NOLINTEND(bugprone-use-after-move)
  return true;
}

void SubmissionBuffer::begin_reset() {
  const std::scoped_lock lock(mutex_);
  ++running_reset_count_;
}

void SubmissionBuffer::end_reset(bool has_succeeded) {
  std::unique_lock lock(mutex_);
  ++finished_reset_count_;
  if (--running_reset_count_ > 0 || !std::exchange(has_refused_during_reset_, false) || has_succeeded) return;
  chunk_.add_refusal();
  lock.unlock();
  coalescer_.request_dispatch(source_);
}

void SubmissionBuffer::take_commits(std::vector<PendingCommit>& commits,
                                    std::list<DeferredRefusal>& refusals) {
  const std::scoped_lock lock(mutex_);
  chunk_.take_commits(commits);
  refusals.splice(refusals.end(), refusals_);
}

bool SubmissionBuffer::empty() const {
  const std::scoped_lock lock(mutex_);
  return chunk_.empty() && refusals_.empty();
}

}  // namespace rwal
