#include "archive/upload/read_ahead.h"

namespace rwal {

Result<std::vector<Batch>> ReadAhead::read_batches(ReadRequest request) {
  const BatchIndex index = std::get<BatchIndex>(request.start);
  if (skip_to(index)) return batches_;
  // A read that has failed is repeated, because its error can be outdated.
  if (next_batches_.valid()) batches_ = next_batches_.get().value_or(std::vector<Batch>());
  if (!skip_to(index)) {
    RWAL_ASSIGN_OR_RETURN(batches_, read_committed_batches(request));
  }
  if (batches_.back().get_index() < request.last_batch_index) {
    request.start = batches_.back().get_index() + 1;
    request.max_bytes = kMaxIoBytes;
    next_batches_ = thread_.submit_call([this, request] { return read_committed_batches(request); });
  }
  return batches_;
}

Result<std::vector<Batch>> ReadAhead::read_committed_batches(const ReadRequest& request) const {
  RWAL_ASSIGN_OR_RETURN(std::vector<Batch> batches, source_(request));
  // A later epoch can replace these before they are requested.
  std::erase_if(batches, [&](const Batch& batch) { return batch.get_index() > request.last_batch_index; });
  return batches;
}

bool ReadAhead::skip_to(BatchIndex index) {
  batches_.erase(batches_.begin(), std::ranges::find(batches_, index, &Batch::get_index));
  return !batches_.empty();
}

}  // namespace rwal
