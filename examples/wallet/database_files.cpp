#include "database_files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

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

}  // namespace

Result<std::shared_ptr<std::FILE>> open_private_file(const std::string& path) {
  return open_file(path, O_RDWR | O_CREAT);
}

Result<std::shared_ptr<std::FILE>> lock_private_file(const std::string& path) {
  RWAL_ASSIGN_OR_RETURN(auto file, open_private_file(path));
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

std::filesystem::file_time_type read_modification_time(const std::string& path) {
  std::error_code error;
  return std::filesystem::last_write_time(path, error);
}

std::array<uint64_t, 2> read_inode_numbers(const std::string& path) {
  const auto read_inode_number = [](const std::string& file_path) -> uint64_t {
    struct stat status {};
    return stat(file_path.c_str(), &status) == 0 ? status.st_ino : 0;
  };
  return {read_inode_number(path),
          read_inode_number(std::filesystem::weakly_canonical(path).string() + "-wal")};
}

Result<void> sync_file_and_directory(const std::string& path) {
  for (const std::string& entry : {path, std::filesystem::canonical(path).parent_path().string()}) {
    RWAL_ASSIGN_OR_RETURN(const auto file, open_file(entry, O_RDONLY));
    if (fsync(fileno(file.get())) != 0) return format_system_failure("sync", entry);
  }
  return {};
}

}  // namespace rwal::wallet
