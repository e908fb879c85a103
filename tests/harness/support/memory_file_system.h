#pragma once

#include <functional>
#include <map>
#include <optional>
#include <random>

#include "platform/file_system.h"

namespace rwal {

/// A deterministic data directory in memory, with injectable faults. Not thread-safe.
class MemoryFileSystem final : public FileSystem {
 public:
  using Image = std::map<std::string, std::string>;

  explicit MemoryFileSystem(uint64_t seed) : random_(seed) {}

  /// Lets `operation_count` more changes succeed. The next one fails, torn if it is a write, and so do all
  /// changes after it until `lose_power`.
  void fail_after(uint64_t operation_count, ErrorCode code = ErrorCode::kIoError) {
    remaining_operation_count_ = operation_count;
    failure_code_ = code;
  }
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  /// Lets `read_count` more reads succeed, and fails only the next one.
  void fail_read_after(uint64_t read_count) { failing_read_index_ = read_count_ + read_count; }
  /// Calls `action` once, when the next read has started and has not yet copied its bytes.
  void interrupt_next_read(std::function<void()> action) { read_action_ = std::move(action); }
  [[nodiscard]] uint64_t get_read_count() const { return read_count_; }
  /// Undoes a random suffix of the unsynced changes of names, drops or tears any unsynced writes, and ends a
  /// failure.
  void lose_power();
  /// Ends a failure as a restart of the process does: unsynced names stay.
  void clear_failure();
  /// Writes that grow all files beyond `capacity_bytes` fail with kNoSpace.
  void set_capacity(uint64_t capacity_bytes) { capacity_bytes_ = capacity_bytes; }

  /// Gives access for corrupting a file.
  std::string& get_bytes(const std::string& name) { return *names_.back().at(name); }
  /// Removes a name durably, as an operator would.
  void delete_file(const std::string& name);
  [[nodiscard]] uint64_t get_total_bytes() const;
  [[nodiscard]] Image save_image() const;
  void restore_image(const Image& image);

  Result<std::vector<std::string>> list_files() override;
  Result<std::shared_ptr<File>> open_file(const std::string& name) override;
  Result<void> rename_file(const std::string& old_name, const std::string& new_name) override;
  Result<void> remove_file(const std::string& name) override;
  Result<void> sync_directory() override;
  std::optional<DirectoryStamp> read_directory_stamp() override;

 private:
  class MemoryFile;
  using Names = std::map<std::string, std::shared_ptr<std::string>>;

  struct UnsyncedWrite {
    std::shared_ptr<std::string> content;
    uint64_t offset = 0;
    uint64_t size = 0;
    std::string old_bytes;    ///< Shorter than `size` if the write has grown the file.
    bool is_syncing = false;  ///< A `start_sync` covers it.
  };

  void undo_random_part(const UnsyncedWrite& write);
  void sync_content(const std::shared_ptr<std::string>& content);
  Result<void> begin_operation();
  Names& change_names() { return names_.emplace_back(names_.back()); }
  Result<void> write(std::string& content, uint64_t offset, std::string_view bytes);

  std::mt19937_64 random_;
  /// The durable directory, then its state after each unsynced change.
  std::vector<Names> names_{1};
  Names stamped_names_;  ///< At the last `read_directory_stamp`.
  uint64_t stamp_count_ = 0;
  std::vector<UnsyncedWrite> unsynced_writes_;
  std::optional<uint64_t> remaining_operation_count_;
  ErrorCode failure_code_ = ErrorCode::kIoError;
  bool has_failed_ = false;
  uint64_t read_count_ = 0;
  std::function<void()> read_action_;
  std::optional<uint64_t> failing_read_index_;
  uint64_t capacity_bytes_ = UINT64_MAX;
};

}  // namespace rwal
