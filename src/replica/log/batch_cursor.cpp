#include "replica/log/batch_cursor.h"

#include <algorithm>
#include <utility>

namespace rwal {
namespace {

/// A lone reader has no read between two of its reads, so its competition must outlast that interval.
constexpr size_t kContendedReadCount = 16;

tl::unexpected<Error> make_trimmed_error(const LogPosition& trimmed) {
  return make_error(ErrorCode::kTrimmed, "the log is retained only from first_lsn={}", trimmed.lsn + 1);
}

}  // namespace

Result<BatchLoader::PendingRead> BatchLoader::read_trimmed(const ReadRequest& request,
                                                           const LogState& state) {
  if (!state.has_archived_prefix()) return make_trimmed_error(state.trimmed);
  if (PendingRead read = read_archive(request, state.get_archive_view())) return read;
  return make_error(ErrorCode::kUnavailable,
                    "commits before first_lsn={} are in the archive, but this node has no archive_url",
                    state.trimmed.lsn + 1);
}

BatchLoader::PendingRead BatchLoader::handle_read_result(uint64_t read_id,
                                                         Result<std::vector<Batch>> batches) {
  const auto store_queue = std::find_if(store_reads_.begin(), store_reads_.end(), [&](const auto& entry) {
    return entry.second.started.contains(read_id);
  });
  ReadQueue& queue = store_queue != store_reads_.end() ? store_queue->second : archive_reads_;
  // A client takes kLogMismatch and kPermissionDenied as final, but here they concern this node's archive
  // access.
  if (!batches && &queue == &archive_reads_ && batches.error().code != ErrorCode::kTrimmed)
    batches.error().code = ErrorCode::kUnavailable;
  PendingRead read = std::move(queue.started.extract(read_id).mapped().read);
  *read = std::move(batches);
  start_reads(queue);
  return read;
}

BatchLoader::PendingRead BatchLoader::queue_read(ReadQueue& queue, const ReadRequest& request,
                                                 size_t process_hash) {
  auto read = std::make_shared<PendingRead::element_type>();
  queue.waiting.push_back({request, read, process_hash});
  start_reads(queue);
  return read;
}

void BatchLoader::assign_read(const PendingRead& read, size_t process_hash) {
  std::deque<WaitingRead>& waiting = archive_reads_.waiting;
  if (!waiting.empty() && waiting.back().read.lock() == read) waiting.back().process_hash = process_hash;
}

bool BatchLoader::can_start_read(const ReadQueue& queue, size_t process_hash) const {
  if (&queue == &archive_reads_ || process_hash == 0 || queue.contended_count == 0) return true;
  return std::ranges::none_of(queue.started,
                              [&](const auto& entry) { return entry.second.process_hash == process_hash; });
}

void BatchLoader::start_reads(ReadQueue& queue) {
  if (queue.waiting.size() >= queue.purge_size) {
    std::erase_if(queue.waiting, [](const auto& entry) { return entry.read.expired(); });
    queue.purge_size = 2 * queue.waiting.size();
  }
  while (!queue.waiting.empty() && queue.started.size() < kMaxStartedReads) {
    // The subtraction wraps, so this is the oldest read of the next process in cyclic order.
    const auto next = std::ranges::min_element(queue.waiting, {}, [&](const WaitingRead& entry) {
      return std::pair(!can_start_read(queue, entry.process_hash),
                       entry.process_hash - queue.last_process_hash - 1);
    });
    if (!can_start_read(queue, next->process_hash)) return;
    const auto [request, read, process_hash] = *next;
    queue.waiting.erase(next);
    if (read.expired()) continue;
    queue.last_process_hash = process_hash;
    if (process_hash != 0) {
      const size_t previous_hash = std::exchange(queue.last_client_hash, process_hash);
      const bool is_contended = previous_hash != 0 && previous_hash != process_hash;
      queue.contended_count =
          is_contended ? kContendedReadCount : subtract_saturating(queue.contended_count, 1);
    }
    queue.started[++last_read_id_] = {read.lock(), process_hash};
    if (&queue != &archive_reads_) {
      storage_.read_batches(last_read_id_, request);
    } else {
      archive_->read_batches(last_read_id_, request, archive_view_);
    }
  }
}

Result<const Batch*> BatchCursor::peek_batch(const LogPosition& limit) {
  if (!buffer_.empty()) return &buffer_.back();
  if (read_ && !read_->has_value()) return nullptr;
  if (read_) RWAL_RETURN_IF_ERROR(finish_read());
  if (!buffer_.empty()) return &buffer_.back();
  if (!is_within(next_, limit)) return nullptr;
  if (const Batch* batch = log_->find_cached_batch(next_)) return batch;
  RWAL_RETURN_IF_ERROR(start_read(next_, limit));
  return nullptr;
}

Batch BatchCursor::take_batch(const Batch& batch) {
  Batch taken = batch;
  if (!buffer_.empty()) buffer_.pop_back();
  next_ = get_start_after(taken);
  return taken;
}

Result<std::vector<Batch>> BatchCursor::take_transfer(const LogPosition& limit, uint64_t max_bytes,
                                                      size_t max_batch_count) {
  std::vector<Batch> batches;
  for (uint64_t byte_count = 0; byte_count < max_bytes && batches.size() < max_batch_count;
       byte_count += batches.back().size()) {
    const Result<const Batch*> batch = peek_batch(limit);
    if (!batch && batches.empty()) return make_error(batch.error());
    if (!batch || *batch == nullptr) break;
    const bool ends_read = buffer_.size() == 1;
    batches.push_back(take_batch(**batch));
    if (ends_read) break;
  }
  return batches;
}

void BatchCursor::read_ahead(const LogPosition& limit) {
  if (read_ || buffer_.empty()) return;
  const ReadStart start = get_start_after(buffer_.front());
  // An error recurs when the cursor reaches `start`.
  if (is_within(start, limit) && log_->find_cached_batch(start) == nullptr)
    std::ignore = start_read(start, limit);
}

ReadStart BatchCursor::get_start_after(const Batch& batch) const {
  return std::holds_alternative<Lsn>(next_) ? ReadStart(batch.get_end().lsn + 1) : batch.get_index() + 1;
}

Result<void> BatchCursor::start_read(ReadStart start, const LogPosition& limit) {
  const LogPosition& trimmed = log_->get_state().trimmed;
  is_reading_archive_ = is_within(start, trimmed);
  read_limit_ = (is_reading_archive_ ? limit : select_earlier(limit, log_->get_durable_end())).batch_index;
  const ReadRequest request{start, read_bytes_, priority_, read_limit_};
  if (is_reading_archive_ && !std::holds_alternative<Lsn>(start)) return make_trimmed_error(trimmed);
  RWAL_ASSIGN_OR_RETURN(read_, is_reading_archive_ ? loader_->read_trimmed(request, log_->get_state())
                                                   : loader_->read_store(request, process_hash_));
  return {};
}

Result<void> BatchCursor::finish_read() {
  Result<std::vector<Batch>> batches = std::move(**std::exchange(read_, nullptr));
  // A trim overtook the read of the store; the next read selects its source again.
  if (!batches && !is_reading_archive_ && is_within(next_, log_->get_state().trimmed)) return {};
  RWAL_ASSIGN_OR_RETURN(buffer_, std::move(batches));
  std::erase_if(buffer_, [&](const Batch& batch) { return batch.get_index() > read_limit_; });
  std::reverse(buffer_.begin(), buffer_.end());
  return {};
}

}  // namespace rwal
