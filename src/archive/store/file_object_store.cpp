#include "archive/store/file_object_store.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstdio>

#include "archive/store/part_reader.h"
#include "archive/store/timed_call_runner.h"

namespace rwal {
namespace {

using std::filesystem::path;

constexpr std::string_view kTemporaryPrefix = ".upload-";

struct FileCloser {
  void operator()(std::FILE* file) const { static_cast<void>(std::fclose(file)); }
};
using File = std::unique_ptr<std::FILE, FileCloser>;

tl::unexpected<Error> make_file_error(std::string_view operation, const path& file_path,
                                      int error_number = errno) {
  ErrorCode code = ErrorCode::kIoError;
  if (error_number == ENOENT) code = ErrorCode::kNotFound;
  if (error_number == EEXIST) code = ErrorCode::kAlreadyExists;
  if (error_number == ENOSPC || error_number == EDQUOT) code = ErrorCode::kNoSpace;
  return make_error(code, "cannot {} path={:?}: {}", operation, file_path.string(),
                    std::generic_category().message(error_number));
}

Result<void> sync_directory(const path& directory) {
  const File file(std::fopen(directory.c_str(), "re"));
  if (!file || fsync(fileno(file.get())) != 0) return make_file_error("sync", directory);
  return {};
}

/// Returns the names in `directory` in key order: that of a subdirectory ends with a slash. Omits the names
/// that start with a dot, which belong to temporary files.
Result<std::vector<std::string>> list_directory(const path& directory) {
  std::vector<std::string> names;
  try {
    for (const auto& entry : std::filesystem::directory_iterator(directory)) {
      const std::string name = entry.path().filename();
      if (!name.starts_with('.')) names.push_back(entry.is_directory() ? name + "/" : name);
    }
  } catch (const std::filesystem::filesystem_error& error) {
    // As in S3, a file with the name of `directory` is no key below it.
    if (const int number = error.code().value(); number != ENOENT && number != ENOTDIR)
      return make_file_error("list", directory, number);
  }
  std::ranges::sort(names);
  return names;
}

/// For a helper thread of `TimedCallRunner`, which runs one transfer at a time.
std::span<char> get_transfer_buffer() {
  thread_local std::string buffer(kTransferStepBytes, '\0');
  return buffer;
}

/// Fills a buffer with the next bytes of an object, and returns their number.
using ByteSource = std::function<Result<size_t>(std::span<char>)>;

/// Returns once the bytes are durable. Writeback proceeds in steps, so that a slow mount shows its progress
/// and the device's queue stays short.
Result<void> write_file(const File& file, const path& file_path, const ByteSource& source) {
  constexpr uint64_t kWritebackBytes = kMiB;
  if (!file) return make_file_error("write", file_path);
  const std::span<char> buffer = get_transfer_buffer();
  for (uint64_t offset = 0;;) {
    RWAL_ASSIGN_OR_RETURN(const size_t size, source(buffer));
    if (size == 0) break;
    offset += size;
    if (std::fwrite(buffer.data(), 1, size, file.get()) != size ||
        (offset % kWritebackBytes == 0 &&
         sync_file_range(fileno(file.get()), 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT) != 0))
      return make_file_error("write", file_path);
  }
  if (std::fflush(file.get()) != 0 || fsync(fileno(file.get())) != 0)
    return make_file_error("write", file_path);
  // Objects are rarely read, so they should not displace other pages.
  posix_fadvise(fileno(file.get()), 0, 0, POSIX_FADV_DONTNEED);
  return {};
}

/// Removes the temporary files that crashed processes left beside `new_path`, whose time comes from the same
/// clock as theirs. An upload whose file is removed fails and is repeated.
void remove_abandoned_files(const path& new_path) {
  std::error_code error;
  const auto current_time = std::filesystem::last_write_time(new_path, error);
  if (error) return;
  for (std::filesystem::directory_iterator entry(new_path.parent_path(), error), end; entry != end;
       entry.increment(error)) {
    if (!entry->path().filename().string().starts_with(kTemporaryPrefix)) continue;
    if (entry->last_write_time(error) < current_time - std::chrono::hours(1) && !error)
      unlink(entry->path().c_str());
  }
}

/// Fails with kAlreadyExists if `key` exists.
Result<void> publish_file(const path& root, const std::string& key, const ByteSource& source,
                          bool removes_abandoned_files) {
  path directory = root;
  for (const path& name : path(key).parent_path()) {
    if (mkdir((directory / name).c_str(), S_IRWXU) != 0 && errno != EEXIST) {
      return make_file_error("create a directory in", directory);
    }
    // Also if it exists: its creator may have crashed before this sync.
    RWAL_RETURN_IF_ERROR(sync_directory(directory));
    directory /= name;
  }
  std::string temporary_path = root / fmt::format("{}XXXXXX", kTemporaryPrefix);
  const int descriptor = mkostemp(temporary_path.data(), O_CLOEXEC);
  if (descriptor < 0) return make_file_error("create a file in", root);
  if (removes_abandoned_files) remove_abandoned_files(temporary_path);
  Result<void> result = write_file(File(fdopen(descriptor, "w")), temporary_path, source);
  // link never replaces its target and, unlike RENAME_NOREPLACE, works on NFS.
  const path file_path = root / key;
  if (result && link(temporary_path.c_str(), file_path.c_str()) != 0)
    result = make_file_error("link", file_path);
  unlink(temporary_path.c_str());
  RWAL_RETURN_IF_ERROR(result);
  return sync_directory(directory);
}

tl::unexpected<Error> make_read_error(std::string_view operation, const path& file_path) {
  // File systems report a wrong checksum or damaged metadata with the last two.
  const bool is_unreadable = errno == EIO || errno == EBADMSG || errno == EUCLEAN;
  const auto error = make_file_error(operation, file_path);
  return is_unreadable ? make_unreadable_object_error(error.value()) : error;
}

/// Passes at most `size` bytes from `offset` to `sink`.
Result<void> stream_file(const path& file_path, uint64_t offset, uint64_t size, const ByteSink& sink) {
  const File file(std::fopen(file_path.c_str(), "re"));
  if (!file || fseeko(file.get(), static_cast<off_t>(offset), SEEK_SET) != 0)
    return make_read_error("open", file_path);
  // A verification must read the store, not pages that this machine has cached.
  if (size == UINT64_MAX) posix_fadvise(fileno(file.get()), 0, 0, POSIX_FADV_DONTNEED);
  const std::span<char> buffer = get_transfer_buffer();
  while (const size_t count =
             std::fread(buffer.data(), 1, std::min<uint64_t>(buffer.size(), size), file.get())) {
    RWAL_RETURN_IF_ERROR(sink({buffer.data(), count}));
    size -= count;
  }
  if (std::ferror(file.get()) != 0) return make_read_error("read", file_path);
  return {};
}

/// Passes the result of `ObjectStore::list_keys` to `sink`.
Result<void> stream_keys(const path& root, const std::string& prefix, const std::string& start_after,
                         size_t max_count, const ByteSink& sink) {
  for (std::vector<std::string> stack{prefix}; !stack.empty() && max_count > 0;) {
    const std::string key = std::move(stack.back());
    stack.pop_back();
    if (!key.empty() && !key.ends_with('/')) {
      if (key <= start_after) continue;
      RWAL_RETURN_IF_ERROR(sink(key));
      --max_count;
    } else if (key > start_after || start_after.starts_with(key)) {
      RWAL_ASSIGN_OR_RETURN(const auto names, list_directory(root / key));
      std::transform(names.rbegin(), names.rend(), std::back_inserter(stack),
                     [&](const std::string& name) { return key + name; });
    }
  }
  return {};
}

Result<void> stream_names(const path& directory, const ByteSink& sink) {
  RWAL_ASSIGN_OR_RETURN(const auto names, list_directory(directory));
  for (const std::string& name : names) RWAL_RETURN_IF_ERROR(sink(name));
  return {};
}

Result<void> delete_file(const path& root, const std::string& key) {
  if (unlink((root / key).c_str()) != 0 && errno != ENOENT) return make_file_error("delete", root / key);
  // A listing would visit each empty directory.
  path directory = path(key).parent_path();
  while (!directory.empty() && (rmdir((root / directory).c_str()) == 0 || errno == ENOENT))
    directory = directory.parent_path();
  return sync_directory(root / directory);
}

class FileObjectStore : public ObjectStore {
 public:
  FileObjectStore(path root, Duration timeout) : root_(std::move(root)), calls_(root_, timeout) {}

  Result<void> put_object(const std::string& key, std::string_view bytes) override {
    return put_object_parts(key, {&bytes, 1}, ignore_progress);
  }

  Result<void> put_object_parts(const std::string& key, ObjectParts parts,
                                const ProgressHandler& report_progress) override {
    PartReader reader(parts);
    Result<void> result =
        calls_.run_call([&, root = root_, key, is_cleanup_due = take_cleanup_turn()](TimedCall& call) {
          const ByteSource source = [&](std::span<char> buffer) -> Result<size_t> {
            size_t size = 0;
            RWAL_RETURN_IF_ERROR(call.access_caller([&] {
              report_progress(reader.get_offset());
              size = reader.copy_bytes(buffer);
              return Result<void>();
            }));
            return size;
          };
          return publish_file(root, key, source, is_cleanup_due);
        });
    if (result || result.error().code != ErrorCode::kAlreadyExists) return result;
    RWAL_RETURN_IF_ERROR(compare_existing_object(key, parts, report_progress));
    return calls_.run_call(
        [directory = (root_ / key).parent_path()](TimedCall&) { return sync_directory(directory); });
  }

  Result<void> stream_object(const std::string& key, const ByteSink& sink) override {
    return run_producer(std::bind_front(stream_file, root_ / key, 0, UINT64_MAX), sink);
  }

  Result<std::string> read_object(const std::string& key, uint64_t offset, uint64_t size) override {
    std::string content;
    RWAL_RETURN_IF_ERROR(
        run_producer(std::bind_front(stream_file, root_ / key, offset, size), [&](std::string_view bytes) {
          if (bytes.size() == kTransferStepBytes) content.reserve(std::min(size, 8 * kMiB));
          content += bytes;
          return Result<void>();
        }));
    return content;
  }

  Result<std::vector<std::string>> list_keys(const std::string& prefix, const std::string& start_after,
                                             size_t max_count) override {
    std::vector<std::string> keys;
    RWAL_RETURN_IF_ERROR(run_producer(std::bind_front(stream_keys, root_, prefix, start_after, max_count),
                                      [&](std::string_view key) {
                                        keys.emplace_back(key);
                                        return Result<void>();
                                      }));
    return keys;
  }

  /// Enters no directory: those of other programs, such as lost+found, can be unreadable.
  Result<std::vector<std::string>> list_directories(const std::string& end_name) override {
    std::vector<std::string> names;
    RWAL_RETURN_IF_ERROR(run_producer(std::bind_front(stream_names, root_), [&](std::string_view name) {
      if (name.ends_with('/') && name < end_name) names.emplace_back(name.substr(0, name.size() - 1));
      return Result<void>();
    }));
    return names;
  }

  Result<void> delete_object(const std::string& key) override {
    return calls_.run_call([root = root_, key](TimedCall&) { return delete_file(root, key); });
  }

  [[nodiscard]] bool can_be_unmounted() const override { return true; }

 private:
  /// The root has a directory for each log, so not every upload lists it.
  bool take_cleanup_turn() {
    const TimePoint now = TimePoint::clock::now();
    TimePoint due_time = cleanup_time_;
    return now >= due_time && cleanup_time_.compare_exchange_strong(due_time, now + std::chrono::minutes(1));
  }

  /// Passes the output of `produce` to `sink`, unless it times out.
  Result<void> run_producer(std::function<Result<void>(const ByteSink&)> produce, const ByteSink& sink) {
    return calls_.run_call([produce = std::move(produce), &sink](TimedCall& call) {
      return produce([&](std::string_view bytes) { return call.access_caller([&] { return sink(bytes); }); });
    });
  }

  const path root_;
  TimedCallRunner calls_;
  std::atomic<TimePoint> cleanup_time_{TimePoint{}};
};

}  // namespace

std::unique_ptr<ObjectStore> make_file_object_store(path root, Duration timeout) {
  return std::make_unique<FileObjectStore>(std::move(root), timeout);
}

}  // namespace rwal
