#include "engine/core/read_queue.h"

namespace rwal {

void ReadQueue::add_read(void* ticket, uint64_t required_delivered_count, TimePoint deadline) {
  reads_.push_back({ticket, last_barrier_.index + 1, required_delivered_count, deadline});
}

std::optional<ReadQueue::Barrier> ReadQueue::start_barrier(TimePoint now) {
  if (answered_count_ == reads_.size() || reads_.back().barrier_index <= last_barrier_.index)
    return std::nullopt;
  const bool is_early = now < last_barrier_.send_time + barrier_latency_ / kMaxPendingBarrierCount;
  if (pending_barrier_count_ >= (is_early ? 1 : kMaxPendingBarrierCount)) return std::nullopt;
  ++pending_barrier_count_;
  return last_barrier_ = {last_barrier_.index + 1, now};
}

void ReadQueue::finish_barrier(const Barrier& barrier, const Result<Lsn>& commit_lsn, TimePoint now) {
  --pending_barrier_count_;
  barrier_latency_ = now - barrier.send_time;
  while (answered_count_ < reads_.size() && reads_[answered_count_].barrier_index <= barrier.index)
    reads_[answered_count_++].required_lsn = commit_lsn;
}

void ReadQueue::fail_reads(const Error& reason) {
  for (Read& read : reads_) {
    if (read.required_lsn) read.required_lsn = make_error(reason);
  }
  answered_count_ = reads_.size();
}

void ReadQueue::take_deliveries(const Progress& progress, TimePoint now, std::vector<Delivery>& deliveries) {
  for (; !reads_.empty(); reads_.pop_front()) {
    const Read& read = reads_.front();
    Result<void> result;
    if (!has_delivery(progress)) {
      if (now < read.deadline) return;
      result = answered_count_ == 0
                   ? make_error({ErrorCode::kUnavailable, "no primary confirmed the read within the timeout"})
                   : make_error(ErrorCode::kUnavailable,
                                "the commits before the read were not applied within the timeout: "
                                "applied_lsn={} commit_lsn={}",
                                progress.applied_lsn, *read.required_lsn);
    } else if (!read.required_lsn) {
      result = make_error(read.required_lsn.error());
    }
    deliveries.push_back({read.ticket, std::move(result)});
    if (answered_count_ > 0) --answered_count_;
  }
}

bool ReadQueue::has_delivery(const Progress& progress) const {
  if (answered_count_ == 0) return false;
  const Read& read = reads_.front();
  return !read.required_lsn || (*read.required_lsn <= progress.applied_lsn &&
                                read.required_delivered_count <= progress.delivered_count);
}

}  // namespace rwal
