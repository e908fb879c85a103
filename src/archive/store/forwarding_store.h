#pragma once

#include "archive/store/object_store.h"

namespace rwal {

/// The base of a store that changes some calls to `target`, which must outlive it.
class ForwardingStore : public ObjectStore {
 public:
  explicit ForwardingStore(ObjectStore& target) : ObjectStore(target), target_(target) {}

  Result<void> put_object(const std::string& key, std::string_view bytes) override {
    return target_.put_object(key, bytes);
  }
  Result<void> put_object_parts(const std::string& key, ObjectParts parts,
                                const ProgressHandler& report_progress) override {
    return target_.put_object_parts(key, parts, report_progress);
  }
  Result<void> stream_object(const std::string& key, const ByteSink& sink) override {
    return target_.stream_object(key, sink);
  }
  Result<std::string> read_object(const std::string& key, uint64_t offset, uint64_t size) override {
    return target_.read_object(key, offset, size);
  }
  Result<std::vector<std::string>> list_keys(const std::string& prefix, const std::string& start_after,
                                             size_t max_count) override {
    return target_.list_keys(prefix, start_after, max_count);
  }
  Result<std::vector<std::string>> list_versioned_keys(const std::string& prefix,
                                                       const std::string& start_after,
                                                       size_t max_count) override {
    return target_.list_versioned_keys(prefix, start_after, max_count);
  }
  Result<std::vector<std::string>> list_directories(const std::string& end_name) override {
    return target_.list_directories(end_name);
  }
  Result<void> delete_object(const std::string& key) override { return target_.delete_object(key); }
  Result<std::optional<std::string>> find_object_lock(const std::string& key) override {
    return target_.find_object_lock(key);
  }
  Result<std::optional<uint64_t>> find_cold_object_size(const std::string& key) override {
    return target_.find_cold_object_size(key);
  }
  [[nodiscard]] bool can_be_unmounted() const override { return target_.can_be_unmounted(); }

 private:
  ObjectStore& target_;
};

}  // namespace rwal
