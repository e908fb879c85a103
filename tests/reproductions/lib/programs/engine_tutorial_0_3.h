#include <fcntl.h>
#include <rwal/engine_host.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <iostream>
#include <mutex>
#include <sstream>

class Counter : public rwal::Engine {
 public:
  explicit Counter(std::string path) : path_(std::move(path)) {}

  rwal::Result<rwal::Position> load_checkpoint() override {
    if (std::filesystem::exists(path_)) {
      std::ifstream file(path_);
      uint64_t checksum = 0;
      file >> position_.log_id.value >> position_.lsn.value >> total_ >> checksum;
      if (!file || checksum != compute_checksum(format_state())) {
        return rwal::make_error({rwal::ErrorCode::kCorruption, path_ + " is damaged or unreadable"});
      }
    }
    return position_;
  }

  rwal::Result<void> apply_commit(const rwal::Position& position,
                                  std::span<const rwal::Record> records) override {
    // This check can fail, so it precedes every change.
    long amount = 0;
    if (!(std::istringstream(std::string(records.back())) >> amount)) {
      throw std::invalid_argument("lsn=" + std::to_string(position.lsn.value) + " has no amount");
    }
    const std::scoped_lock lock(mutex_);
    total_ += amount;
    position_ = position;
    return {};
  }

  // The host calls this on a thread of its own, while commits continue.
  rwal::Result<void> save_checkpoint(const rwal::Position&) override {
    std::ofstream file(path_ + ".new");
    file.exceptions(std::ios::failbit | std::ios::badbit);
    std::unique_lock lock(mutex_);
    const std::string state = format_state();
    lock.unlock();
    file << state << ' ' << compute_checksum(state);
    file.close();
    sync_path(path_ + ".new");
    std::filesystem::rename(path_ + ".new", path_);
    sync_path(std::filesystem::absolute(path_).parent_path());
    return {};
  }

  long get_total() {
    const std::scoped_lock lock(mutex_);
    return total_;
  }

 private:
  std::string format_state() const {
    std::ostringstream text;
    text << position_.log_id.value << ' ' << position_.lsn.value << ' ' << total_;
    return text.str();
  }

  // 64-bit FNV-1a.
  static uint64_t compute_checksum(const std::string& text) {
    uint64_t hash = 0xcbf29ce484222325;
    for (const unsigned char byte : text) hash = (hash ^ byte) * 0x100000001b3;
    return hash;
  }

  static void sync_path(const std::string& path) {
    const int descriptor = open(path.c_str(), O_RDONLY);
    if (fsync(descriptor) != 0 || close(descriptor) != 0)
      throw std::system_error(errno, std::generic_category(), path);
  }

  std::string path_;
  std::mutex mutex_;
  rwal::Position position_;
  long total_ = 0;
};
