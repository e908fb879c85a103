#pragma once

#include "archive/store/forwarding_store.h"
#include "base/types.h"

namespace rwal {

/// Reports an object that `store` cannot read as damaged, if it can read another data object of the same log
/// or of `log_id`. Only for jobs on live batches, which can be uploaded again, and for callers that report
/// the omission: a recycled object may still become readable. `store` must outlive it.
class UnreadableObjectStore final : public ForwardingStore {
 public:
  UnreadableObjectStore(ObjectStore& store, LogId log_id) : ForwardingStore(store), log_id_(log_id) {}

  Result<std::string> read_object(const std::string& key, uint64_t offset, uint64_t size) override {
    return classify_failure(key, ErrorCode::kCorruption, ForwardingStore::read_object(key, offset, size));
  }
  Result<void> stream_object(const std::string& key, const ByteSink& sink) override {
    return classify_failure(key, ErrorCode::kCorruption, ForwardingStore::stream_object(key, sink));
  }
  /// The upload of an existing key reads that object.
  Result<void> put_object_parts(const std::string& key, ObjectParts parts,
                                const ProgressHandler& report_progress) override {
    return classify_failure(key, ErrorCode::kAlreadyExists,
                            ForwardingStore::put_object_parts(key, parts, report_progress));
  }

 private:
  template <typename Value>
  Result<Value> classify_failure(const std::string& key, ErrorCode code, Result<Value> result) {
    if (is_object_unreadable(result) && can_read_other_object(key)) result.error().code = code;
    return result;
  }

  bool can_read_other_object(const std::string& key);

  LogId log_id_;
};

}  // namespace rwal
