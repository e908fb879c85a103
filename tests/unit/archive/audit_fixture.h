#pragma once

#include "archive/audit/archive_audit.h"
#include "archive/audit/archive_expiry.h"
#include "format/fixed_codec.h"
#include "unit/archive/archive_fixture.h"

namespace rwal {

class ArchiveAuditTest : public ArchiveTest {
 protected:
  DigestToken create_token() {
    ArchiveReader reader(store_, log_id_);
    return create_digest_token(reader).value();
  }

  Result<AuditReport> run_audit(const DigestToken& token) { return run_audit(std::vector{token}); }

  Result<AuditReport> run_audit(const std::vector<DigestToken>& tokens = {}) {
    ArchiveReader reader(store_, log_id_);
    reader.set_scan_concurrency(4);
    return audit_archive(reader, {tokens});
  }

  /// Replaces the store with one whose checksums and digests are all valid for `records`.
  void rewrite_archive(const std::vector<std::string>& records) {
    reset_store();
    log_.clear();
    for (const std::string& record : records)
      log_.push_back(create_batch(get_position(log_, log_.size()), record));
    upload_range(0, log_.size());
  }

  void store_format1_object(size_t start_count, size_t end_count) {
    const LogPosition start = get_position(log_, start_count);
    const LogPosition end = get_position(log_, end_count);
    std::string bytes = encode_envelope(
        "RWALARCH", encode_value(log_id_) + encode_value(start) + encode_value(std::vector{end}), 1);
    for (size_t index = start_count; index < end_count; ++index) bytes += log_[index].get_bytes().view();
    const ObjectName name{log_id_, start.lsn + 1, end.lsn, start.batch_index + 1, end.batch_index};
    store_.get_objects()[name.format_data_key()] = bytes;
    ASSERT_TRUE(store_index_entry(store_, name));
  }

  /// Expires the objects before batch `first_kept_index`, and archives one more batch.
  void expire_history(size_t first_kept_index, bool is_recorded) {
    ArchiveReader reader(store_, log_id_);
    extent_.expired = find_expiry_end(reader, [&](const ChainPoint& point) {
                        return point.get_index().value >= first_kept_index;
                      }).value();
    const LogPosition end = log_.back().get_end();
    BatchBuilder builder;
    builder.add_control_record(ArchiveExpiryRecord{extent_.expired});
    log_.push_back(is_recorded ? builder.build(end, Epoch{1}, {}, get_batch_time(log_.size() + 1))
                               : create_batch(end, "record"));
    upload_range(log_.size() - 1, log_.size());
    EXPECT_GT(delete_expired_objects(store_, log_id_, extent_.expired).value(), 0);
  }
};

}  // namespace rwal
