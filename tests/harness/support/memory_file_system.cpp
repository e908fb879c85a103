#include "support/memory_file_system.h"

#include <algorithm>
#include <utility>

namespace rwal {
namespace {

constexpr size_t kSectorBytes = 512;

}  // namespace

class MemoryFileSystem::MemoryFile final : public File {
 public:
  MemoryFile(MemoryFileSystem& files, std::shared_ptr<std::string> content)
      : files_(files), content_(std::move(content)) {}

  Result<void> read(uint64_t offset, std::span<char> buffer) override {
    if (const auto action = std::exchange(files_.read_action_, nullptr)) action();
    if (files_.read_count_++ == files_.failing_read_index_)
      return make_error(ErrorCode::kIoError, "injected read failure");
    if (offset + buffer.size() > content_->size()) {
      return make_error(ErrorCode::kIoError, "read at byte_offset={} exceeds file_bytes={}", offset,
                        content_->size());
    }
    content_->copy(buffer.data(), buffer.size(), offset);
    return {};
  }
  Result<void> write_durably(uint64_t offset, std::string_view bytes) override {
    return files_.write(*content_, offset, bytes);
  }
  Result<void> write_ranges(std::span<const FileWrite> writes) override {
    // Any order is allowed, and a failure ends the sequence.
    const size_t first_index = files_.random_() % std::max<size_t>(writes.size(), 1);
    for (size_t count = 0; count < writes.size(); ++count) {
      const FileWrite& write = writes[(first_index + count) % writes.size()];
      const SharedBytes bytes = concatenate_into_blocks(write.parts);
      files_.unsynced_writes_.push_back(
          {content_, write.offset, bytes.size(),
           content_->substr(std::min(write.offset, content_->size()), bytes.size())});
      RWAL_RETURN_IF_ERROR(files_.write(*content_, write.offset, bytes.view()));
    }
    return {};
  }
  Result<void> sync() override {
    RWAL_RETURN_IF_ERROR(files_.begin_operation());
    files_.sync_content(content_);
    return {};
  }
  Result<void> start_sync() override {
    for (UnsyncedWrite& write : files_.unsynced_writes_) write.is_syncing |= write.content == content_;
    return {};
  }
  /// Only a call without a deadline ends the sync.
  Result<bool> wait_for_sync(TimePoint deadline) override {
    if (deadline != TimePoint::max()) return false;
    RWAL_RETURN_IF_ERROR(files_.begin_operation());
    std::erase_if(files_.unsynced_writes_,
                  [&](const UnsyncedWrite& write) { return write.content == content_ && write.is_syncing; });
    return true;
  }
  Result<uint64_t> get_size() override { return content_->size(); }
  Result<bool> is_linked_as(const std::string& name) override {
    const auto entry = files_.names_.back().find(name);
    return entry != files_.names_.back().end() && entry->second == content_;
  }

 private:
  MemoryFileSystem& files_;
  std::shared_ptr<std::string> content_;
};

void MemoryFileSystem::lose_power() {
  names_ = {names_[random_() % names_.size()]};
  for (; !unsynced_writes_.empty(); unsynced_writes_.pop_back()) undo_random_part(unsynced_writes_.back());
  clear_failure();
}

void MemoryFileSystem::undo_random_part(const UnsyncedWrite& write) {
  std::string& content = *write.content;
  // Half of the writes survive whole, so that a flush often lacks only one.
  const uint64_t lost_quarters = random_() % 2 == 0 ? 0 : 1 + random_() % 4;
  if (lost_quarters == 0 || write.offset + write.old_bytes.size() > content.size()) return;
  for (size_t done = 0; done < write.old_bytes.size(); done += kSectorBytes) {
    if (random_() % 4 < lost_quarters)
      write.old_bytes.copy(content.data() + write.offset + done, kSectorBytes, done);
  }
  if (write.old_bytes.size() < write.size && write.offset + write.size == content.size())
    content.resize(write.offset + write.old_bytes.size());
}

void MemoryFileSystem::sync_content(const std::shared_ptr<std::string>& content) {
  std::erase_if(unsynced_writes_, [&](const UnsyncedWrite& write) { return write.content == content; });
}

void MemoryFileSystem::clear_failure() {
  remaining_operation_count_.reset();
  has_failed_ = false;
}

void MemoryFileSystem::delete_file(const std::string& name) {
  for (Names& names : names_) names.erase(name);
}

uint64_t MemoryFileSystem::get_total_bytes() const {
  uint64_t total_bytes = 0;
  for (const auto& [name, content] : names_.back()) total_bytes += content->size();
  return total_bytes;
}

MemoryFileSystem::Image MemoryFileSystem::save_image() const {
  Image image;
  for (const auto& [name, content] : names_.back()) image[name] = *content;
  return image;
}

void MemoryFileSystem::restore_image(const Image& image) {
  names_.assign(1, {});
  unsynced_writes_.clear();
  for (const auto& [name, content] : image) names_.back()[name] = std::make_shared<std::string>(content);
}

Result<std::vector<std::string>> MemoryFileSystem::list_files() {
  std::vector<std::string> names;
  for (const auto& [name, content] : names_.back()) names.push_back(name);
  return names;
}

Result<std::shared_ptr<File>> MemoryFileSystem::open_file(const std::string& name) {
  if (!names_.back().contains(name)) {
    RWAL_RETURN_IF_ERROR(begin_operation());
    change_names()[name] = std::make_shared<std::string>();
  }
  sync_content(names_.back().at(name));
  return std::make_shared<MemoryFile>(*this, names_.back().at(name));
}

Result<void> MemoryFileSystem::rename_file(const std::string& old_name, const std::string& new_name) {
  RWAL_RETURN_IF_ERROR(begin_operation());
  if (!names_.back().contains(old_name))
    return make_error(ErrorCode::kIoError, "file={} does not exist", old_name);
  Names& names = change_names();
  names[new_name] = names.extract(old_name).mapped();
  return {};
}

Result<void> MemoryFileSystem::remove_file(const std::string& name) {
  RWAL_RETURN_IF_ERROR(begin_operation());
  if (names_.back().contains(name)) change_names().erase(name);
  return {};
}

std::optional<FileSystem::DirectoryStamp> MemoryFileSystem::read_directory_stamp() {
  if (stamped_names_ != names_.back()) {
    stamped_names_ = names_.back();
    ++stamp_count_;
  }
  return DirectoryStamp{stamp_count_};
}

Result<void> MemoryFileSystem::sync_directory() {
  RWAL_RETURN_IF_ERROR(begin_operation());
  names_.erase(names_.begin(), names_.end() - 1);
  return {};
}

Result<void> MemoryFileSystem::begin_operation() {
  has_failed_ |= remaining_operation_count_ && (*remaining_operation_count_)-- == 0;
  if (has_failed_) return make_error(failure_code_, "injected I/O failure");
  return {};
}

Result<void> MemoryFileSystem::write(std::string& content, uint64_t offset, std::string_view bytes) {
  RWAL_ASSERT((offset | bytes.size() | reinterpret_cast<uintptr_t>(bytes.data())) % kBlockBytes == 0,
              "write of byte_count={} at byte_offset={} is not aligned", bytes.size(), offset);
  const uint64_t growth_bytes = subtract_saturating(offset + bytes.size(), content.size());
  if (growth_bytes > 0 && get_total_bytes() + growth_bytes > capacity_bytes_) {
    return make_error(ErrorCode::kNoSpace, "the file system is full at capacity_bytes={}", capacity_bytes_);
  }
  if (has_failed_) return begin_operation();
  Result<void> result = begin_operation();
  content.resize(content.size() + growth_bytes);
  // A failed write stores none, some or all of its sectors.
  const uint64_t stored_quarters = result ? 4 : random_() % 5;
  const size_t piece_bytes = stored_quarters == 4 ? bytes.size() : kSectorBytes;
  for (size_t done = 0; done < bytes.size(); done += piece_bytes) {
    if (random_() % 4 < stored_quarters) bytes.copy(content.data() + offset + done, piece_bytes, done);
  }
  return result;
}

}  // namespace rwal
