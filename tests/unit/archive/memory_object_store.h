#pragma once

#include <algorithm>
#include <map>

#include "archive/store/object_store.h"

namespace rwal {

/// Not thread-safe.
class MemoryObjectStore : public ObjectStore {
 public:
  Result<void> put_object(const std::string& key, std::string_view bytes) override {
    if (objects_.try_emplace(key, bytes).first->second == bytes) return {};
    return make_error(ErrorCode::kAlreadyExists, "key={} holds different bytes", key);
  }

  Result<std::string> read_object(const std::string& key, uint64_t offset, uint64_t size) override {
    const auto object = objects_.find(key);
    if (object == objects_.end()) return make_error(ErrorCode::kNotFound, "key={} does not exist", key);
    return object->second.substr(std::min(offset, object->second.size()), size);
  }

  Result<std::vector<std::string>> list_keys(const std::string& prefix, const std::string& start_after,
                                             size_t max_count) override {
    std::vector<std::string> keys;
    for (auto object = objects_.upper_bound(std::max(prefix, start_after));
         object != objects_.end() && object->first.starts_with(prefix) && keys.size() < max_count; ++object) {
      keys.push_back(object->first);
    }
    return keys;
  }

  Result<void> delete_object(const std::string& key) override {
    objects_.erase(key);
    return {};
  }

  std::map<std::string, std::string>& get_objects() { return objects_; }

 private:
  std::map<std::string, std::string> objects_;
};

}  // namespace rwal
