#include "archive/format/inherited_store.h"

#include <algorithm>
#include <atomic>

#include "archive/format/copy_mark.h"

namespace rwal {
namespace {

class InheritedStore final : public ObjectStore {
 public:
  InheritedStore(ObjectStore& copy_store, LogId copy_id, std::shared_ptr<ObjectStore> source)
      : copy_store_(copy_store), copy_id_(copy_id), source_(std::move(source)) {}

  Result<std::string> read_object(const std::string& key, uint64_t offset, uint64_t size) override {
    Result<std::string> bytes = copy_store_.read_object(key, offset, size);
    if (bytes || bytes.error().code != ErrorCode::kNotFound || is_complete_) return bytes;
    return source_->read_object(key, offset, size);
  }

  Result<std::vector<std::string>> list_keys(const std::string& prefix, const std::string& start_after,
                                             size_t max_count) override {
    if (!is_complete_) {
      RWAL_ASSIGN_OR_RETURN(const CopyMark mark, read_copy_mark(copy_store_, copy_id_));
      if (!mark.is_complete()) return list_both_stores(prefix, start_after, max_count);
      is_complete_ = true;
    }
    return copy_store_.list_keys(prefix, start_after, max_count);
  }

  Result<void> put_object(const std::string& key, std::string_view /*bytes*/) override {
    return refuse_change(key);
  }
  Result<void> delete_object(const std::string& key) override { return refuse_change(key); }

 private:
  Result<std::vector<std::string>> list_both_stores(const std::string& prefix, const std::string& start_after,
                                                    size_t max_count) {
    RWAL_ASSIGN_OR_RETURN(const auto source_keys, source_->list_keys(prefix, start_after, max_count));
    RWAL_ASSIGN_OR_RETURN(const auto copied_keys, copy_store_.list_keys(prefix, start_after, max_count));
    std::vector<std::string> keys;
    std::ranges::set_union(source_keys, copied_keys, std::back_inserter(keys));
    keys.resize(std::min(keys.size(), max_count));
    return keys;
  }

  [[nodiscard]] Result<void> refuse_change(const std::string& key) const {
    return make_error(ErrorCode::kPermissionDenied,
                      "archive key={} is in the source of log_id={:016x}, which is read-only", key, copy_id_);
  }

  ObjectStore& copy_store_;
  const LogId copy_id_;
  const std::shared_ptr<ObjectStore> source_;
  std::atomic<bool> is_complete_ = false;
};

}  // namespace

std::shared_ptr<ObjectStore> make_inherited_store(ObjectStore& copy_store, LogId copy_id,
                                                  std::shared_ptr<ObjectStore> source) {
  return std::make_shared<InheritedStore>(copy_store, copy_id, std::move(source));
}

}  // namespace rwal
