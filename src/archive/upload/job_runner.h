#pragma once

#include "archive/upload/archive_upload.h"
#include "archive/upload/verified_objects.h"
#include "platform/worker_pool.h"

namespace rwal {

/// The blocking form of `ArchivePort::submit_job`. Thread-safe. `store` must outlive it.
struct ArchiveJobRunner {
  ObjectStore& store;
  LogId log_id;
  BatchSource read_local_batches;
  UploadOptions options;
  /// Downloads for a `RecyclingCheckJob`. It runs no job itself. If it is null, no job uses another thread.
  WorkerPool* check_workers = nullptr;
  /// For a log whose verifier is normally also its checker.
  VerifiedObjects* verified_objects = nullptr;

  [[nodiscard]] ArchiveJobResult run_job(const ArchiveJob& job, const ProgressHandler& report_progress) const;
};

}  // namespace rwal
