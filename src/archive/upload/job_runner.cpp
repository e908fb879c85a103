#include "archive/upload/job_runner.h"

#include "archive/read/legacy_digest.h"
#include "archive/upload/history_copy.h"
#include "archive/upload/mount_checking_store.h"
#include "archive/upload/recycling_check.h"
#include "archive/upload/store_check.h"
#include "archive/upload/unreadable_object_store.h"
#include "archive/upload/upload_verification.h"

namespace rwal {

ArchiveJobResult ArchiveJobRunner::run_job(const ArchiveJob& job,
                                           const ProgressHandler& report_progress) const {
  UnreadableObjectStore live_store(store, log_id);
  MountCheckingStore mounted_store(live_store, log_id);
  return std::visit<ArchiveJobResult>(
      Overloaded{
          [&](const UploadJob& upload) {
            return prepare_object(store, log_id, upload, read_local_batches, options.object_bytes);
          },
          [&](const PutJob& put) {
            return put_prepared_object(mounted_store, *put.content, report_progress);
          },
          [&](const IndexJob& index) { return store_index_entry(mounted_store, *index.name); },
          [&](const VerificationJob& verification) {
            return verify_archive_range(mounted_store, log_id, verification, report_progress,
                                        verified_objects);
          },
          [&](const StoreCheckJob& check) { return check_store(store, log_id, check); },
          [&](const LegacyDigestJob& digest) {
            ArchiveReader reader(store, log_id);
            reader.set_view(digest.view);
            return digest_legacy_history(reader, options.max_object_count * options.object_bytes);
          },
          [&](const HistoryCopyJob& copy) {
            return copy_inherited_history(store, log_id, copy, /*uses_threads=*/check_workers != nullptr);
          },
          [&](const RecyclingCheckJob& check) {
            WorkerPool own_thread("rwal-archive", /*max_thread_count=*/0);
            return check_recorded_objects(live_store, log_id, check,
                                          check_workers != nullptr ? *check_workers : own_thread,
                                          report_progress, verified_objects);
          },
      },
      job);
}

}  // namespace rwal
