#include "storage/log/segment_pool.h"

#include "storage/log/file_access.h"

namespace rwal {
namespace {

constexpr const char* kPartialName = "segment.new";

}  // namespace

Result<void> SegmentPool::add_unused_files(const RecoveredLog& log) {
  SegmentFiles unused = log.unused_files;
  for (uint64_t file_number = 0; file_number < file_count_; ++file_number) unused.try_emplace(file_number);
  for (const Segment& segment : log.segments) {
    unused.erase(segment.file_number);
    next_extra_number_ = std::max(next_extra_number_, segment.file_number + 1);
  }
  for (auto& [file_number, file] : unused) RWAL_RETURN_IF_ERROR(return_file({file_number, std::move(file)}));
  return files_.remove_file(kPartialName);
}

Result<SegmentPool::Entry> SegmentPool::find_file() {
  for (bool has_progress = true;;) {
    if (const std::lock_guard lock(mutex_); !ready_.empty()) return ready_.front();
    if (!has_progress && lacks_descriptors_)
      return make_error(ErrorCode::kOverloaded, "cannot open file={}", kPartialName);
    if (!has_progress)
      return make_error(ErrorCode::kNoSpace, "no space for a segment of segment_bytes={}", segment_bytes_);
    RWAL_ASSIGN_OR_RETURN(has_progress, prepare_step(kMaxIoBytes));
  }
}

Result<void> SegmentPool::return_file(Entry entry) {
  if (entry.file_number >= file_count_) return files_.remove_file(format_segment_name(entry.file_number));
  const std::lock_guard lock(mutex_);
  if (entry.file == nullptr) {
    unprepared_.insert(entry.file_number);
  } else {
    ready_.push_back(std::move(entry));
  }
  return {};
}

Result<bool> SegmentPool::prepare_step(uint64_t max_bytes, bool may_allocate) {
  const std::lock_guard prepare_lock(prepare_mutex_);
  std::unique_lock lock(mutex_);
  if (unprepared_.empty()) return false;
  const uint64_t file_number = *unprepared_.begin();
  lock.unlock();
  const Result<void> result = prewrite_file(file_number, max_bytes, may_allocate);
  lacks_descriptors_ = !result && result.error().code == ErrorCode::kOverloaded;
  if (result) return true;
  if (!is_resource_exhausted(result.error())) return make_error(result.error());
  partial_file_.reset();
  RWAL_RETURN_IF_ERROR(files_.remove_file(kPartialName));
  lock.lock();
  if (!lacks_descriptors_) is_file_system_full_ = !unprepared_.empty();
  return false;
}

bool SegmentPool::take_file(uint64_t file_number) {
  const std::lock_guard lock(mutex_);
  return std::erase_if(ready_, [&](const Entry& entry) { return entry.file_number == file_number; }) > 0;
}

std::vector<SegmentPool::Entry> SegmentPool::list_ready_files() const {
  const std::lock_guard lock(mutex_);
  return {ready_.begin(), ready_.end()};
}

void SegmentPool::describe_space(StorageState& state) const {
  const std::lock_guard lock(mutex_);
  state.is_file_system_full = is_file_system_full_;
  state.lacks_descriptors = lacks_descriptors_ && !unprepared_.empty();
  state.has_unprepared_segment = !unprepared_.empty();
  const Space space = measure_space(/*selects_extra=*/false);
  state.unprepared_bytes = space.unprepared_bytes;
  state.capacity_bytes = state.free_bytes = space.unprepared_bytes + space.ready_bytes;
}

SegmentPool::Space SegmentPool::get_extra_space() const {
  const std::lock_guard lock(mutex_);
  return measure_space(/*selects_extra=*/true);
}

void SegmentPool::set_min_space(uint64_t byte_count) {
  const uint64_t min_file_count = (byte_count + segment_bytes_ - 1) / segment_bytes_;
  const std::lock_guard lock(mutex_);
  while (ready_.size() + unprepared_.size() < min_file_count) unprepared_.insert(next_extra_number_++);
  while (ready_.size() + unprepared_.size() > min_file_count && !unprepared_.empty() &&
         is_extra(*unprepared_.rbegin())) {
    unprepared_.erase(std::prev(unprepared_.end()));
    if (unprepared_.empty()) is_file_system_full_ = false;
  }
}

SegmentPool::Space SegmentPool::measure_space(bool selects_extra) const {
  const auto is_selected = [&](uint64_t file_number) { return is_extra(file_number) == selects_extra; };
  const uint64_t ready_count = std::ranges::count_if(ready_, is_selected, &Entry::file_number);
  const uint64_t unprepared_count =
      is_file_system_full_ ? 0 : std::ranges::count_if(unprepared_, is_selected);
  return {ready_count * segment_bytes_, unprepared_count * segment_bytes_};
}

Result<void> SegmentPool::prewrite_file(uint64_t file_number, uint64_t max_bytes, bool may_allocate) {
  if (partial_file_ == nullptr) {
    RWAL_ASSIGN_OR_RETURN(partial_file_, create_empty_file(files_, kPartialName));
    partial_bytes_ = 0;
  }
  if (may_allocate) {
    RWAL_ASSIGN_OR_RETURN(const bool is_allocated,
                          partial_file_->allocate_range(partial_bytes_, segment_bytes_ - partial_bytes_));
    if (is_allocated) {
      RWAL_RETURN_IF_ERROR(partial_file_->sync());
      partial_bytes_ = segment_bytes_;
    }
  }
  const uint64_t size = std::min(round_up_to_block(max_bytes), segment_bytes_ - partial_bytes_);
  if (size > 0) RWAL_RETURN_IF_ERROR(write_padded(*partial_file_, partial_bytes_, {}, size));
  partial_bytes_ += size;
  if (partial_bytes_ < segment_bytes_) return {};
  RWAL_RETURN_IF_ERROR(rename_durably(files_, kPartialName, format_segment_name(file_number)));
  const std::lock_guard lock(mutex_);
  unprepared_.erase(file_number);
  ready_.push_back({file_number, std::move(partial_file_)});
  is_file_system_full_ = false;
  return {};
}

}  // namespace rwal
