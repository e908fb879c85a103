#pragma once

#include "archive/upload/archive_upload.h"

namespace rwal {

/// The blocking form of `ArchivePort::submit_job`. Thread-safe. `store` must outlive it.
struct ArchiveJobRunner {
  ObjectStore& store;
  LogId log_id;
  BatchSource read_local_batches;
  UploadOptions options;
  bool uses_threads = true;  ///< A job may start threads of its own.

  [[nodiscard]] ArchiveJobResult run_job(const ArchiveJob& job, const ProgressHandler& report_progress) const;
};

}  // namespace rwal
