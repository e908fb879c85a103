#pragma once

#include <fcntl.h>

#include <map>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include "base/error.h"

namespace rwal::s3_server {

/// The bytes of one object in the table's file.
struct Extent {
  uint64_t offset = 0;
  uint64_t size = 0;
};

/// Keeps all objects in one unnamed file, which is never synced. Thread-safe.
class ObjectTable {
 public:
  explicit ObjectTable(const std::string& directory)
      : descriptor_(open(directory.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, S_IRUSR | S_IWUSR)) {
    RWAL_ASSERT(descriptor_ >= 0, "cannot create a file in directory={}: errno={}", directory, errno);
  }

  [[nodiscard]] int get_descriptor() const { return descriptor_; }

  Extent allocate_extent(uint64_t size) {
    const std::scoped_lock lock(mutex_);
    return {std::exchange(end_offset_, end_offset_ + size), size};
  }

  /// Returns false if `key` exists.
  bool add_object(const std::string& key, const Extent& extent) {
    const std::scoped_lock lock(mutex_);
    return objects_.emplace(key, extent).second;
  }

  void delete_object(const std::string& key) {
    const std::scoped_lock lock(mutex_);
    objects_.erase(key);
  }

  std::optional<Extent> find_object(const std::string& key) {
    const std::scoped_lock lock(mutex_);
    const auto object = objects_.find(key);
    return object != objects_.end() ? std::optional(object->second) : std::nullopt;
  }

  std::vector<std::string> list_keys(const std::string& prefix, const std::string& start_after,
                                     size_t max_count) {
    const std::scoped_lock lock(mutex_);
    std::vector<std::string> keys;
    for (auto object = objects_.upper_bound(std::max(prefix, start_after));
         object != objects_.end() && object->first.starts_with(prefix) && keys.size() < max_count; ++object)
      keys.push_back(object->first);
    return keys;
  }

 private:
  const int descriptor_;
  std::mutex mutex_;
  uint64_t end_offset_ = 0;
  std::map<std::string, Extent> objects_;
};

}  // namespace rwal::s3_server
