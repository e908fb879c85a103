#include "platform/posix_file_system.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <climits>
#include <system_error>

#include "platform/asynchronous_syncer.h"
#include "platform/concurrent_writer.h"
#include "platform/core_yield.h"
#include "platform/polling_writer.h"

namespace rwal {
namespace {

namespace fs = std::filesystem;

tl::unexpected<Error> make_system_error(std::string_view operation, const fs::path& path,
                                        int number = errno) {
  ErrorCode code = ErrorCode::kIoError;
  if (number == ENOSPC || number == EDQUOT) code = ErrorCode::kNoSpace;
  if (number == EMFILE || number == ENFILE) code = ErrorCode::kOverloaded;
  return make_error(code, "cannot {} path={}: {}", operation, path.string(),
                    std::generic_category().message(number));
}

using InodeId = std::array<uint64_t, 3>;

InodeId get_inode_id(const struct statx& status) {
  return {status.stx_dev_major, status.stx_dev_minor, status.stx_ino};
}

class PosixFile final : public File {
 public:
  PosixFile(int descriptor, fs::path path) : descriptor_(descriptor), path_(std::move(path)) {}
  PosixFile(const PosixFile&) = delete;
  PosixFile& operator=(const PosixFile&) = delete;
  ~PosixFile() override { close(descriptor_); }

  static Result<std::shared_ptr<PosixFile>> open(const fs::path& path, int flags,
                                                 AccessMode mode = AccessMode::kReadWrite) {
    const int descriptor = ::open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR);
    if (descriptor < 0) return make_system_error("open", path);
    auto file = std::make_shared<PosixFile>(descriptor, path);
    struct statx status {};
    if (statx(descriptor, "", AT_EMPTY_PATH, STATX_INO, &status) != 0) return make_system_error("stat", path);
    file->inode_id_ = get_inode_id(status);
    // A file system that has become read-only fails each sync.
    if (mode == AccessMode::kReadWrite) RWAL_RETURN_IF_ERROR(file->sync_inode());
    return file;
  }

  Result<void> read(uint64_t offset, std::span<char> buffer) override {
    const ssize_t count = pread(descriptor_, buffer.data(), buffer.size(), static_cast<off_t>(offset));
    if (count < 0) return make_system_error("read", path_);
    if (count == std::ssize(buffer)) return {};
    return make_error(ErrorCode::kIoError, "path={} has only byte_count={} of {} at byte_offset={}",
                      path_.string(), count, buffer.size(), offset);
  }

  Result<void> write_durably(uint64_t offset, std::string_view bytes) override {
    return write_vectors(offset, {&bytes, 1}, RWF_DSYNC);
  }

  Result<void> write_parts_durably(uint64_t offset, std::span<const std::string_view> parts) override {
    if (!is_direct_) return write_vectors(offset, parts, RWF_DSYNC);
    const SharedBytes bytes = concatenate_into_blocks(parts);
    return write_vectors(offset, std::array{bytes.view()}, RWF_DSYNC, /*may_poll=*/true);
  }

  Result<void> write_ranges(std::span<const FileWrite> writes) override {
    if (!is_direct_) {
      for (const FileWrite& write : writes) RWAL_RETURN_IF_ERROR(write_vectors(write.offset, write.parts, 0));
      return {};
    }
    std::vector<AlignedWrite> aligned_writes;
    aligned_writes.reserve(writes.size());
    for (const FileWrite& write : writes)
      aligned_writes.push_back({write.offset, concatenate_into_blocks(write.parts)});
    // The node's descriptor budget has no ring for each segment file.
    thread_local ConcurrentWriter concurrent_writer;
    if (const int number = concurrent_writer.write_concurrently(descriptor_, aligned_writes); number != 0)
      return make_system_error("write", path_, number);
    for (const auto& [offset, bytes] : aligned_writes) {
      if (!bytes.empty()) RWAL_RETURN_IF_ERROR(write_vectors(offset, std::array{bytes.view()}, 0));
    }
    return {};
  }

  Result<bool> allocate_range(uint64_t offset, uint64_t size) override {
    if (!is_in_memory_) return allocate_blocks_at(offset, size);
    // tmpfs holds the inode's lock while it allocates the pages of one call. A write would also hold it
    // during a virtual machine's first access to a page, which can take tens of microseconds; a page fault
    // does not. The faults between two allocations let a waiting write take that lock.
    void* pages = mmap(nullptr, size, PROT_WRITE, MAP_SHARED, descriptor_, static_cast<off_t>(offset));
    Result<bool> result = true;
    for (uint64_t done = 0; done < size && result.value_or(false); done += kAllocationStepBytes) {
      const uint64_t step_bytes = std::min(kAllocationStepBytes, size - done);
      result = allocate_blocks_at(offset + done, step_bytes);
      // After a failure the first write touches the pages.
      if (pages != MAP_FAILED) madvise(static_cast<char*>(pages) + done, step_bytes, MADV_POPULATE_WRITE);
      yield_core_if_due();
    }
    // Each call holds the lock of the address space.
    for (uint64_t done = 0; pages != MAP_FAILED && done < size; done += kMiB, yield_core_if_due())
      munmap(static_cast<char*>(pages) + done, std::min(kMiB, size - done));
    return result;
  }

  /// tmpfs has no device to bypass, and some file systems reject O_DIRECT. Writes are durable without it.
  Result<void> configure_io(std::shared_ptr<PollingWriter> writer) {
    writer_ = std::move(writer);
    struct statfs status {};
    is_in_memory_ = fstatfs(descriptor_, &status) == 0 && status.f_type == TMPFS_MAGIC;
    if (is_in_memory_) return {};
    is_direct_ = fcntl(descriptor_, F_SETFL, O_DIRECT) == 0;
    if (!is_direct_ && errno != EINVAL) return make_system_error("enable direct I/O for", path_);
    return {};
  }

  Result<uint64_t> get_size() override {
    const off_t size = lseek(descriptor_, 0, SEEK_END);
    if (size < 0) return make_system_error("seek in", path_);
    return size;
  }

  Result<bool> is_linked_as(const std::string& name) override {
    // Each flush asks for the file's own name, so that case builds no path.
    return name == name_ ? has_path(path_) : has_path(path_.parent_path() / name);
  }

  Result<bool> has_path(const fs::path& path) {
    // A query of the timestamps would make the next write update the inode.
    struct statx named {};
    if (statx(AT_FDCWD, path.c_str(), 0, STATX_INO, &named) != 0) {
      if (errno == ENOENT) return false;
      return make_system_error("stat", path);
    }
    return get_inode_id(named) == inode_id_;
  }

  Result<void> sync() override {
    if (fdatasync(descriptor_) != 0) return make_system_error("sync", path_);
    return {};
  }

  Result<void> start_sync() override {
    if (!is_in_memory_ && syncer_.start_sync(descriptor_)) return {};
    return sync();
  }

  Result<bool> wait_for_sync(TimePoint deadline) override {
    const std::optional<int> number = syncer_.wait_for_sync(deadline);
    if (number.value_or(0) != 0) return make_system_error("sync", path_, *number);
    return number.has_value();
  }

  Result<void> sync_inode() {
    if (fsync(descriptor_) != 0) return make_system_error("sync", path_);
    return {};
  }

  /// Calls `flock` with `operation`. Returns false if it has LOCK_NB and another descriptor holds the lock.
  Result<bool> acquire_lock(int operation) {
    if (flock(descriptor_, operation) == 0) return true;
    if (errno == EWOULDBLOCK) return false;
    return make_system_error("lock", path_);
  }

 private:
  static constexpr uint64_t kAllocationStepBytes = 128 * kKiB;

  Result<bool> allocate_blocks_at(uint64_t offset, uint64_t size) {
    if (fallocate(descriptor_, 0, static_cast<off_t>(offset), static_cast<off_t>(size)) == 0) return true;
    if (errno == EOPNOTSUPP || errno == EINTR) return false;
    return make_system_error("allocate space for", path_);
  }

  Result<void> write_vectors(uint64_t offset, std::span<const std::string_view> parts, int flags,
                             bool may_poll = false) {
    std::vector<iovec> vectors;
    vectors.reserve(parts.size());
    for (const std::string_view part : parts)
      vectors.push_back({const_cast<char*>(part.data()), part.size()});
    for (std::span remaining = vectors; !remaining.empty();) {
      const ssize_t result =
          writer_->write_vectors(descriptor_, remaining.first(std::min<size_t>(remaining.size(), IOV_MAX)),
                                 static_cast<off_t>(offset), flags, may_poll);
      if (result < 0) return make_system_error("write", path_);
      offset += result;
      auto count = static_cast<size_t>(result);
      for (; !remaining.empty() && remaining.front().iov_len <= count; remaining = remaining.subspan(1))
        count -= remaining.front().iov_len;
      if (count > 0)
        remaining.front() = {static_cast<char*>(remaining.front().iov_base) + count,
                             remaining.front().iov_len - count};
    }
    return {};
  }

  std::shared_ptr<PollingWriter> writer_;
  AsynchronousSyncer syncer_;
  bool is_direct_ = false;
  bool is_in_memory_ = false;
  int descriptor_;
  InodeId inode_id_{};
  fs::path path_;
  std::string name_ = path_.filename();
};

class PosixFileSystem final : public FileSystem {
 public:
  PosixFileSystem(fs::path path, std::shared_ptr<PosixFile> directory, AccessMode mode,
                  Duration poll_duration)
      : path_(std::move(path)),
        directory_(std::move(directory)),
        mode_(mode),
        writer_(std::make_shared<PollingWriter>(poll_duration)) {}

  Result<std::vector<std::string>> list_files() override {
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator entry(path_, error); !error && entry != fs::directory_iterator();
         entry.increment(error))
      names.push_back(entry->path().filename());
    // A removed directory is empty: the store must notice that its open files have no names.
    if (error && error != std::errc::no_such_file_or_directory)
      return make_system_error("list", path_, error.value());
    return names;
  }

  Result<bool> has_file(const std::string& name) override {
    const fs::path path = path_ / name;
    // A dangling symbolic link counts, so that its file is not taken for one that never existed.
    if (struct statx status{}; statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_INO, &status) == 0)
      return true;
    if (errno == ENOENT) return false;
    return make_system_error("stat", path);
  }

  Result<std::shared_ptr<File>> open_file(const std::string& name) override {
    RWAL_RETURN_IF_ERROR(check_directory());
    const int flags = mode_ == AccessMode::kReadWrite ? O_RDWR | O_CREAT : O_RDONLY;
    RWAL_ASSIGN_OR_RETURN(auto file, PosixFile::open(path_ / name, flags, mode_));
    RWAL_RETURN_IF_ERROR(file->acquire_lock(LOCK_SH));  // For the next process's `wait_for_pending_writes`.
    RWAL_RETURN_IF_ERROR(file->configure_io(writer_));
    return file;
  }

  Result<void> rename_file(const std::string& old_name, const std::string& new_name) override {
    RWAL_RETURN_IF_ERROR(check_directory());
    if (rename((path_ / old_name).c_str(), (path_ / new_name).c_str()) == 0) return {};
    return make_system_error("rename", path_ / old_name);
  }

  Result<void> remove_file(const std::string& name) override {
    RWAL_RETURN_IF_ERROR(check_directory());
    if (unlink((path_ / name).c_str()) == 0 || errno == ENOENT) return {};
    return make_system_error("remove", path_ / name);
  }

  Result<void> sync_directory() override { return directory_->sync_inode(); }

  std::optional<DirectoryStamp> read_directory_stamp() override {
    // Two changes within the resolution of the file system's clock can have the same time.
    constexpr int64_t kMaxResolutionSeconds = 2;
    struct statx status {};
    if (statx(AT_FDCWD, path_.c_str(), 0, STATX_INO | STATX_CTIME, &status) != 0 ||
        (status.stx_mask & STATX_CTIME) == 0 ||
        time(nullptr) - status.stx_ctime.tv_sec <= kMaxResolutionSeconds)
      return std::nullopt;
    return DirectoryStamp{status.stx_dev_major, status.stx_dev_minor, status.stx_ino,
                          static_cast<uint64_t>(status.stx_ctime.tv_sec), status.stx_ctime.tv_nsec};
  }

  /// A killed process can release the directory's lock before its asynchronous write ends, which could then
  /// overwrite a flush of this process. The write keeps its own file open, and so that file's lock.
  Result<void> wait_for_pending_writes() {
    RWAL_ASSIGN_OR_RETURN(const auto names, list_files());
    for (const std::string& name : names) {
      const fs::path path = path_ / name;
      // Skips entries that are not the log's, such as lost+found.
      if (std::error_code error; !fs::is_regular_file(path, error) || access(path.c_str(), W_OK) != 0)
        continue;
      RWAL_ASSIGN_OR_RETURN(const auto file, PosixFile::open(path, O_RDWR));
      RWAL_RETURN_IF_ERROR(file->acquire_lock(LOCK_EX));
    }
    return {};
  }

 private:
  /// The lock and `sync_directory` do not cover another directory at the same path.
  Result<void> check_directory() {
    RWAL_ASSIGN_OR_RETURN(const bool is_original, directory_->has_path(path_));
    if (is_original) return {};
    return make_error(ErrorCode::kIoError, "data_directory={} was removed or replaced while it was open",
                      path_.string());
  }

  fs::path path_;
  std::shared_ptr<PosixFile> directory_;
  AccessMode mode_;
  std::shared_ptr<PollingWriter> writer_;
};

Result<void> create_directory_durably(const fs::path& path) {
  if (access(path.c_str(), F_OK) == 0) return {};
  RWAL_RETURN_IF_ERROR(create_directory_durably(path.parent_path()));
  if (mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST) return make_system_error("create", path);
  RWAL_RETURN_IF_ERROR(PosixFile::open(path.parent_path(), O_RDONLY | O_DIRECTORY));
  return {};
}

}  // namespace

Result<std::unique_ptr<FileSystem>> open_data_directory(const fs::path& directory, AccessMode mode,
                                                        Duration poll_duration) {
  const bool is_writable = mode == AccessMode::kReadWrite;
  if (is_writable) RWAL_RETURN_IF_ERROR(create_directory_durably(fs::absolute(directory)));
  RWAL_ASSIGN_OR_RETURN(auto file, PosixFile::open(directory, O_RDONLY | O_DIRECTORY, mode));
  RWAL_ASSIGN_OR_RETURN(const bool has_lock, file->acquire_lock((is_writable ? LOCK_EX : LOCK_SH) | LOCK_NB));
  if (!has_lock) {
    return make_error(ErrorCode::kAlreadyExists, "data_directory={} is locked by another process",
                      directory.string());
  }
  auto files = std::make_unique<PosixFileSystem>(directory, std::move(file), mode, poll_duration);
  if (is_writable) RWAL_RETURN_IF_ERROR(files->wait_for_pending_writes());
  return files;
}

}  // namespace rwal
