#pragma once

#include "archive/format/archive_marker.h"
#include "archive/store/forwarding_store.h"

namespace rwal {

/// Writes to `store` only while that has the marker of `log_id`, and is thus no empty mount point. `store`
/// must outlive it.
class MountCheckingStore final : public ForwardingStore {
 public:
  MountCheckingStore(ObjectStore& store, LogId log_id) : ForwardingStore(store), log_id_(log_id) {}

  Result<void> put_object(const std::string& key, std::string_view bytes) override {
    return put_while_mounted(key, [&] { return ForwardingStore::put_object(key, bytes); });
  }
  Result<void> put_object_parts(const std::string& key, ObjectParts parts,
                                const ProgressHandler& report_progress) override {
    return put_while_mounted(key,
                             [&] { return ForwardingStore::put_object_parts(key, parts, report_progress); });
  }

 private:
  Result<void> put_while_mounted(const std::string& key, const std::function<Result<void>()>& put_bytes) {
    if (!can_be_unmounted()) return put_bytes();
    RWAL_RETURN_IF_ERROR(check_archive_marker(*this, log_id_));
    RWAL_RETURN_IF_ERROR(put_bytes());
    // If the mount vanished during the write, it now lacks either the marker or the object.
    RWAL_RETURN_IF_ERROR(check_archive_marker(*this, log_id_));
    return ignore_cold_storage(read_object(key, 0, 1));
  }

  LogId log_id_;
};

}  // namespace rwal
