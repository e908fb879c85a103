#include "archive/upload/job_runner.h"

#include "archive/read/legacy_digest.h"
#include "archive/upload/history_copy.h"
#include "archive/upload/store_check.h"
#include "archive/upload/upload_verification.h"

namespace rwal {

ArchiveJobResult ArchiveJobRunner::run_job(const ArchiveJob& job) const {
  return std::visit<ArchiveJobResult>(
      Overloaded{
          [&](const UploadJob& upload) {
            return upload_archive_range(store, log_id, upload, read_local_batches, options);
          },
          [&](const VerificationJob& verification) {
            return verify_archive_range(store, log_id, verification, options.max_objects_in_flight > 1);
          },
          [&](const StoreCheckJob& check) { return check_store(store, log_id, check); },
          [&](const LegacyDigestJob& digest) {
            ArchiveReader reader(store, log_id);
            reader.set_view(digest.view);
            return digest_legacy_history(reader, options.max_object_count * options.object_bytes);
          },
          [&](const HistoryCopyJob& copy) {
            return copy_inherited_history(store, log_id, copy, options.max_objects_in_flight > 1);
          },
      },
      job);
}

}  // namespace rwal
