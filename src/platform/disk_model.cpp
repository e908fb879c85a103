#include "platform/disk_model.h"

#include <atomic>
#include <boost/icl/interval_set.hpp>
#include <csignal>
#include <cstring>
#include <random>
#include <thread>
#include <utility>

namespace rwal {

class DiskModel::ModelledFile final : public File {
 public:
  ModelledFile(DiskModel& model, std::shared_ptr<File> file) : model_(model), file_(std::move(file)) {}
  ModelledFile(const ModelledFile&) = delete;
  ModelledFile& operator=(const ModelledFile&) = delete;
  ~ModelledFile() override { model_.discard_pending_writes(*file_); }

  Result<void> read(uint64_t offset, std::span<char> buffer) override {
    return model_.read(*file_, offset, buffer);
  }
  Result<void> write_durably(uint64_t offset, std::string_view bytes) override {
    return model_.write(create_write(offset, bytes.size()),
                        [&] { return file_->write_durably(offset, bytes); });
  }
  Result<void> write_parts_durably(uint64_t offset, std::span<const std::string_view> parts) override {
    return model_.write(create_write(offset, get_total_size(parts)),
                        [&] { return file_->write_parts_durably(offset, parts); });
  }
  Result<void> write_ranges(std::span<const FileWrite> writes) override {
    const std::shared_lock power_lock(model_.power_mutex_);
    RWAL_RETURN_IF_ERROR(file_->write_ranges(writes));
    std::list<PendingWrite> pending_writes;
    for (const FileWrite& write : writes)
      pending_writes.emplace_back(create_write(write.offset, get_total_size(write.parts))).is_plain = true;
    const std::lock_guard lock(model_.mutex_);
    model_.pending_writes_.splice(model_.pending_writes_.end(), pending_writes);
    return {};
  }
  Result<bool> allocate_range(uint64_t offset, uint64_t size) override {
    RWAL_ASSIGN_OR_RETURN(const bool is_allocated, file_->allocate_range(offset, size));
    if (!is_allocated) return false;
    const std::lock_guard lock(mutex_);
    unwritten_ranges_ += boost::icl::interval<uint64_t>::right_open(offset, offset + size);
    has_unsynced_allocation_ = true;
    return true;
  }
  Result<void> sync() override {
    RWAL_ASSIGN_OR_RETURN(const Flush flush,
                          model_.start_sync(*file_, has_unsynced_allocation_.exchange(false)));
    RWAL_RETURN_IF_ERROR(model_.wait_for_sync(flush, TimePoint::max()));
    return {};
  }
  Result<void> start_sync() override {
    RWAL_ASSIGN_OR_RETURN(started_flush_,
                          model_.start_sync(*file_, has_unsynced_allocation_.exchange(false)));
    return {};
  }
  Result<bool> wait_for_sync(TimePoint deadline) override {
    return model_.wait_for_sync(started_flush_, deadline);
  }
  Result<uint64_t> get_size() override { return file_->get_size(); }
  Result<bool> is_linked_as(const std::string& name) override { return file_->is_linked_as(name); }

 private:
  PendingWrite create_write(uint64_t offset, uint64_t size) {
    const auto range = boost::icl::interval<uint64_t>::right_open(offset, offset + size);
    const std::lock_guard lock(mutex_);
    const bool is_first_write = boost::icl::intersects(unwritten_ranges_, range);
    if (is_first_write) unwritten_ranges_ -= range;
    return {.file = file_.get(), .offset = offset, .size = size, .changes_metadata = is_first_write};
  }

  DiskModel& model_;
  std::shared_ptr<File> file_;
  Flush started_flush_;
  std::atomic<bool> has_unsynced_allocation_ = false;
  std::mutex mutex_;
  boost::icl::interval_set<uint64_t> unwritten_ranges_;  ///< Allocated through this object.
};

void DiskModel::inject_fault(const InjectFault& fault) {
  const std::lock_guard lock(mutex_);
  flush_delay_ = fault.flush_delay.value_or(flush_delay_);
  bandwidth_ = fault.bandwidth.value_or(bandwidth_);
  if (fault.stall) stall_end_time_ = TimePoint::clock::now() + *fault.stall;
  fails_flush_ |= fault.fails_flush;
  stall_changed_.notify_all();
}

void DiskModel::lose_power() {
  const std::scoped_lock lock(power_mutex_, mutex_);
  const auto zeros = allocate_blocks(kBlockBytes);
  std::memset(zeros.get(), 0, kBlockBytes);
  std::random_device random;
  const PendingWrite* lost_write = nullptr;
  if (!pending_writes_.empty())
    lost_write =
        &*std::next(pending_writes_.begin(), static_cast<ptrdiff_t>(random() % pending_writes_.size()));
  for (const PendingWrite& write : pending_writes_) {
    if (write.is_plain && &write != lost_write && random() % 2 == 0) continue;  // It survives whole.
    // The previous content of these blocks was obsolete, so zeros stand in for it.
    const uint64_t block_count = write.size / kBlockBytes;
    const uint64_t lost_index = random() % block_count;
    for (uint64_t index = 0; index < block_count; ++index) {
      if (index != lost_index && random() % 2 == 0) continue;
      std::ignore = write.file->write_durably(write.offset + index * kBlockBytes, {zeros.get(), kBlockBytes});
    }
  }
  std::raise(SIGKILL);
  std::abort();
}

Result<std::shared_ptr<File>> DiskModel::open_file(const std::string& name) {
  RWAL_ASSIGN_OR_RETURN(auto file, files_->open_file(name));
  std::unique_lock lock(mutex_);
  RWAL_RETURN_IF_ERROR(wait_for_flush(lock, 0));
  return std::make_shared<ModelledFile>(*this, std::move(file));
}

Result<void> DiskModel::sync_directory() {
  RWAL_RETURN_IF_ERROR(files_->sync_directory());
  std::unique_lock lock(mutex_);
  return wait_for_flush(lock, 0);
}

Result<void> DiskModel::read(File& file, uint64_t offset, std::span<char> buffer) {
  RWAL_RETURN_IF_ERROR(file.read(offset, buffer));
  std::unique_lock lock(mutex_);
  wait_for_device(lock, reserve_device({}, buffer.size()), TimePoint::max());
  return {};
}

Result<void> DiskModel::write(const PendingWrite& range, const std::function<Result<void>()>& write_range) {
  std::shared_lock power_lock(power_mutex_);
  RWAL_RETURN_IF_ERROR(write_range());
  std::unique_lock lock(mutex_);
  const auto pending = pending_writes_.insert(pending_writes_.end(), range);
  power_lock.unlock();
  Result<void> result = wait_for_flush(lock, pending->size, pending->changes_metadata);
  pending_writes_.erase(pending);
  return result;
}

Result<DiskModel::Flush> DiskModel::start_sync(File& file, bool changes_metadata) {
  constexpr Duration kExtraWriteDelay = std::chrono::microseconds(10);
  std::unique_lock lock(mutex_);
  Flush flush{.number = ++sync_count_};
  uint64_t write_count = 0;
  for (PendingWrite& write : pending_writes_) {
    if (write.file != &file || !write.is_plain || write.sync_number != 0) continue;
    write.sync_number = flush.number;
    flush.byte_count += write.size;
    changes_metadata |= write.changes_metadata;
    ++write_count;
  }
  lock.unlock();
  RWAL_RETURN_IF_ERROR(file.sync());
  lock.lock();
  const bool is_enabled = flush_delay_ > Duration{} || bandwidth_ != 0;
  const Duration write_delay = kExtraWriteDelay * (is_enabled ? subtract_saturating(write_count, 1) : 0);
  flush.end_time = reserve_device(get_flush_delay(changes_metadata) + write_delay, flush.byte_count);
  return flush;
}

Result<bool> DiskModel::wait_for_sync(const Flush& flush, TimePoint deadline) {
  std::unique_lock lock(mutex_);
  if (!wait_for_device(lock, flush.end_time, deadline)) return false;
  pending_writes_.remove_if([&](const PendingWrite& write) { return write.sync_number == flush.number; });
  RWAL_RETURN_IF_ERROR(check_flush(flush.byte_count));
  return true;
}

void DiskModel::discard_pending_writes(const File& file) {
  const std::lock_guard lock(mutex_);
  pending_writes_.remove_if([&](const PendingWrite& write) { return write.file == &file; });
}

Result<void> DiskModel::wait_for_flush(std::unique_lock<std::mutex>& lock, uint64_t byte_count,
                                       bool changes_metadata) {
  wait_for_device(lock, reserve_device(get_flush_delay(changes_metadata), byte_count), TimePoint::max());
  return check_flush(byte_count);
}

Result<void> DiskModel::check_flush(uint64_t byte_count) const {
  if (!fails_flush_) return {};
  return make_error(ErrorCode::kIoError, "injected failure of a flush of byte_count={}", byte_count);
}

TimePoint DiskModel::reserve_device(Duration delay, uint64_t byte_count) {
  if (bandwidth_ != 0) delay += Duration(byte_count * std::nano::den / bandwidth_);
  if (delay == Duration{}) return {};
  return idle_time_ = std::max(idle_time_, TimePoint::clock::now()) + delay;
}

bool DiskModel::wait_for_device(std::unique_lock<std::mutex>& lock, TimePoint end_time, TimePoint deadline) {
  if (TimePoint::clock::now() < std::min(end_time, deadline)) {
    lock.unlock();
    // A sleep overshoots by tens of microseconds, which would make the modelled disk slower than configured.
    std::this_thread::sleep_until(deadline < end_time ? deadline : end_time - std::chrono::microseconds(50));
    while (TimePoint::clock::now() < std::min(end_time, deadline)) {
    }
    lock.lock();
  }
  while (TimePoint::clock::now() < std::min(stall_end_time_, deadline))
    stall_changed_.wait_until(lock, TimePoint(std::min(stall_end_time_, deadline)));
  return TimePoint::clock::now() >= std::max(end_time, stall_end_time_);
}

}  // namespace rwal
