#include "database_files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <system_error>

namespace rwal::wallet {
namespace {

/// The offset of two bytes in SQLite's file header, which are 1 with a rollback journal and 2 in WAL mode.
constexpr std::streamoff kFormatVersionOffset = 18;

tl::unexpected<Error> format_system_failure(std::string_view operation, const std::string& path) {
  return format_failure(ErrorCode::kIoError, "cannot {} {:?}: {}", operation, path,
                        std::generic_category().message(errno));
}

Result<std::shared_ptr<std::FILE>> open_file(const std::string& path, int flags) {
  const int descriptor = open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR);
  std::FILE* const file = descriptor < 0 ? nullptr : fdopen(descriptor, "r");
  if (file == nullptr) return format_system_failure("open", path);
  return std::shared_ptr<std::FILE>(file, std::fclose);
}

constexpr std::array kAuxiliarySuffixes = {"-journal", "-shm", "-wal"};

/// SQLite would apply the auxiliary files of an earlier database to a new one at `path`.
void remove_auxiliary_files(const std::string& path) {
  for (const char* suffix : kAuxiliarySuffixes) std::filesystem::remove(path + suffix);
}

/// Also follows a link whose target is absent.
std::string resolve_links(std::filesystem::path path) {
  while (std::filesystem::is_symlink(path)) path = path.parent_path() / std::filesystem::read_symlink(path);
  return path;
}

std::string resolve_wal_path(const std::string& path) {
  return std::filesystem::weakly_canonical(path).string() + "-wal";
}

Result<void> check_absent_or_empty(const std::string& path) {
  if (!std::filesystem::exists(path) ||
      (std::filesystem::is_regular_file(path) && std::filesystem::is_empty(path)))
    return {};
  return format_failure(ErrorCode::kIoError, "cannot create database={:?}: output file already exists", path);
}

/// Fails if `source_path` is the file `path` or one of its auxiliary files, also through a link.
Result<void> check_source_is_distinct(const std::string& source_path, const std::string& path) {
  const auto is_source = [&](const char* suffix) {
    std::error_code error;
    return std::filesystem::equivalent(source_path, path + suffix, error);
  };
  if (!is_source("") && std::ranges::none_of(kAuxiliarySuffixes, is_source)) return {};
  return format_failure(ErrorCode::kInvalidArgument,
                        "creating {:?} would overwrite source={:?}; rename the source first", path,
                        source_path);
}

}  // namespace

Result<std::shared_ptr<std::FILE>> lock_private_file(const std::string& path) {
  RWAL_ASSIGN_OR_RETURN(auto file, open_file(path, O_RDWR | O_CREAT));
  if (flock(fileno(file.get()), LOCK_EX | LOCK_NB) == 0) return file;
  return format_failure(ErrorCode::kAlreadyExists, "{:?} is locked by another instance", path);
}

bool has_foreign_wal(const std::string& path) {
  // In this order, a database that enters WAL mode meanwhile does not match.
  if (!std::filesystem::exists(path + "-wal")) return false;
  std::ifstream file(path, std::ios::binary);
  file.seekg(kFormatVersionOffset);
  const int write_version = file.get();
  return write_version == 1 && file.get() == 1;
}

bool is_in_wal_mode(std::FILE* file) {
  char write_version = 0;
  return pread(fileno(file), &write_version, 1, kFormatVersionOffset) == 1 && write_version == 2;
}

std::array<std::filesystem::file_time_type, 2> read_modification_times(const std::string& path) {
  std::error_code error;
  return {std::filesystem::last_write_time(path, error),
          std::filesystem::last_write_time(resolve_wal_path(path), error)};
}

std::array<uint64_t, 2> read_inode_numbers(const std::string& path) {
  const auto read_inode_number = [](const std::string& file_path) -> uint64_t {
    struct stat status {};
    return stat(file_path.c_str(), &status) == 0 ? status.st_ino : 0;
  };
  return {read_inode_number(path), read_inode_number(resolve_wal_path(path))};
}

Result<void> sync_file_and_directory(const std::string& path) {
  for (const std::string& entry : {path, std::filesystem::canonical(path).parent_path().string()}) {
    RWAL_ASSIGN_OR_RETURN(const auto file, open_file(entry, O_RDONLY));
    if (fsync(fileno(file.get())) != 0) return format_system_failure("sync", entry);
  }
  return {};
}

Result<void> create_database_atomically(const std::string& path, const std::string& source_path,
                                        const std::function<Result<void>(const std::string&)>& write_file) {
  RWAL_RETURN_IF_ERROR(check_absent_or_empty(path));
  const std::string resolved_path = resolve_links(path);
  const std::string partial_path = resolved_path + "-partial";
  for (const std::string& output_path : {resolved_path, partial_path})
    RWAL_RETURN_IF_ERROR(check_source_is_distinct(source_path, output_path));
  RWAL_ASSIGN_OR_RETURN(const auto partial_file, lock_private_file(partial_path));
  Result<void> status = [&]() -> Result<void> {
    std::filesystem::resize_file(partial_path, 0);
    remove_auxiliary_files(partial_path);
    RWAL_RETURN_IF_ERROR(write_file(partial_path));
    RWAL_RETURN_IF_ERROR(sync_file_and_directory(partial_path));
    // An instance may have created the file meanwhile.
    RWAL_RETURN_IF_ERROR(check_absent_or_empty(path));
    remove_auxiliary_files(resolved_path);
    std::filesystem::rename(partial_path, resolved_path);
    return {};
  }();
  if (status) return sync_file_and_directory(resolved_path);
  std::filesystem::remove(partial_path);
  return status;
}

}  // namespace rwal::wallet
