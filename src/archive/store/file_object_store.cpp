#include "archive/store/file_object_store.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>

#include "archive/store/part_reader.h"

namespace rwal {
namespace {

using std::filesystem::path;

struct FileCloser {
  void operator()(std::FILE* file) const { static_cast<void>(std::fclose(file)); }
};
using File = std::unique_ptr<std::FILE, FileCloser>;

tl::unexpected<Error> make_file_error(std::string_view operation, const path& file_path,
                                      int error_number = errno) {
  ErrorCode code = ErrorCode::kIoError;
  if (error_number == ENOENT) code = ErrorCode::kNotFound;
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
    if (error.code().value() != ENOENT) return make_file_error("list", directory, error.code().value());
  }
  std::ranges::sort(names);
  return names;
}

/// Returns once `parts` are durable, or returns false and sets `errno`. Writeback proceeds in steps, so that
/// a slow mount shows its progress and the device's queue stays short.
bool write_parts(std::FILE* file, ObjectParts parts, const ProgressHandler& report_progress) {
  constexpr uint64_t kWritebackBytes = kMiB;
  PartReader reader(parts);
  uint64_t written_back_bytes = 0;
  for (std::string_view bytes; !(bytes = reader.read_bytes(kTransferStepBytes)).empty();) {
    if (std::fwrite(bytes.data(), 1, bytes.size(), file) != bytes.size()) return false;
    if (reader.get_offset() - written_back_bytes < kWritebackBytes) continue;
    if (sync_file_range(fileno(file), 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT) != 0) return false;
    written_back_bytes = reader.get_offset();
    report_progress(written_back_bytes);
  }
  return std::fflush(file) == 0 && fsync(fileno(file)) == 0;
}

class FileObjectStore : public ObjectStore {
 public:
  explicit FileObjectStore(path root) : root_(std::move(root)) {}

  Result<void> put_object(const std::string& key, std::string_view bytes) override {
    return put_object_parts(key, {&bytes, 1}, ignore_progress);
  }

  Result<void> put_object_parts(const std::string& key, ObjectParts parts,
                                const ProgressHandler& report_progress) override {
    path directory = root_;
    for (const path& name : path(key).parent_path()) {
      if (mkdir((directory / name).c_str(), S_IRWXU) != 0 && errno != EEXIST) {
        return make_file_error("create a directory in", directory);
      }
      // Also if it exists: its creator may have crashed before this sync.
      RWAL_RETURN_IF_ERROR(sync_directory(directory));
      directory /= name;
    }
    std::string temporary_path = directory / ".upload-XXXXXX";
    const int descriptor = mkostemp(temporary_path.data(), O_CLOEXEC);
    if (descriptor < 0) return make_file_error("create a file in", directory);
    const auto result =
        publish_file(File(fdopen(descriptor, "w")), temporary_path, key, parts, report_progress);
    unlink(temporary_path.c_str());
    RWAL_RETURN_IF_ERROR(result);
    return sync_directory(directory);
  }

  Result<void> stream_object(const std::string& key, const ByteSink& sink) override {
    const path file_path = root_ / key;
    const File file(std::fopen(file_path.c_str(), "re"));
    if (!file) return make_file_error("open", file_path);
    // A verification must read the store, not pages that this machine has cached.
    posix_fadvise(fileno(file.get()), 0, 0, POSIX_FADV_DONTNEED);
    std::string buffer(kTransferStepBytes, '\0');
    while (const size_t size = std::fread(buffer.data(), 1, buffer.size(), file.get()))
      RWAL_RETURN_IF_ERROR(sink({buffer.data(), size}));
    if (std::ferror(file.get()) != 0) return make_file_error("read", file_path);
    return {};
  }

  Result<std::string> read_object(const std::string& key, uint64_t offset, uint64_t size) override {
    const path file_path = root_ / key;
    const File file(std::fopen(file_path.c_str(), "re"));
    struct stat status {};
    if (!file || fstat(fileno(file.get()), &status) != 0 ||
        fseeko(file.get(), static_cast<off_t>(offset), SEEK_SET) != 0) {
      return make_file_error("open", file_path);
    }
    const auto file_size = static_cast<uint64_t>(status.st_size);
    std::string bytes(std::min(size, file_size - std::min(offset, file_size)), '\0');
    bytes.resize(std::fread(bytes.data(), 1, bytes.size(), file.get()));
    if (std::ferror(file.get()) != 0) return make_file_error("read", file_path);
    return bytes;
  }

  Result<std::vector<std::string>> list_keys(const std::string& prefix, const std::string& start_after,
                                             size_t max_count) override {
    std::vector<std::string> keys;
    std::vector<std::string> stack{prefix};
    while (!stack.empty() && keys.size() < max_count) {
      const std::string key = std::move(stack.back());
      stack.pop_back();
      if (!key.ends_with('/')) {
        if (key > start_after) keys.push_back(key);
      } else if (key > start_after || start_after.starts_with(key)) {
        RWAL_ASSIGN_OR_RETURN(const auto names, list_directory(root_ / key));
        std::transform(names.rbegin(), names.rend(), std::back_inserter(stack),
                       [&](const std::string& name) { return key + name; });
      }
    }
    return keys;
  }

  Result<void> delete_object(const std::string& key) override {
    if (unlink((root_ / key).c_str()) != 0 && errno != ENOENT) return make_file_error("delete", root_ / key);
    // A listing would visit each empty directory.
    path directory = path(key).parent_path();
    while (!directory.empty() && rmdir((root_ / directory).c_str()) == 0) directory = directory.parent_path();
    return {};
  }

  [[nodiscard]] bool can_be_unmounted() const override { return true; }

 private:
  Result<void> publish_file(const File& file, const path& temporary_path, const std::string& key,
                            ObjectParts parts, const ProgressHandler& report_progress) {
    if (!file || !write_parts(file.get(), parts, report_progress))
      return make_file_error("write", temporary_path);
    // Objects are rarely read, so they should not displace other pages.
    posix_fadvise(fileno(file.get()), 0, 0, POSIX_FADV_DONTNEED);
    // link never replaces its target and, unlike RENAME_NOREPLACE, works on NFS.
    const path file_path = root_ / key;
    if (link(temporary_path.c_str(), file_path.c_str()) == 0) return {};
    if (errno == EEXIST) return compare_existing_object(key, parts, report_progress);
    return make_file_error("link", file_path);
  }

  path root_;
};

}  // namespace

std::unique_ptr<ObjectStore> make_file_object_store(path root) {
  return std::make_unique<FileObjectStore>(std::move(root));
}

}  // namespace rwal
