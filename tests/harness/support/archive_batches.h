#pragma once

#include "archive/format/archive_head.h"
#include "archive/upload/archive_upload.h"

namespace rwal {

/// Uploads the consecutive `batches`, which follow `start`, after the end of the archive of `log_id`.
inline Result<void> archive_batches(ObjectStore& store, LogId log_id, const LogPosition& start,
                                    const std::vector<Batch>& batches,
                                    std::vector<TimeRunStart> time_runs = {}) {
  RWAL_ASSIGN_OR_RETURN(const ArchiveView view, find_last_view(store, log_id));
  UploadJob job{view.head, start, batches.back().get_end(), view.extent, batches};
  job.time_runs = std::move(time_runs);
  RWAL_RETURN_IF_ERROR(upload_archive_range(store, log_id, job, {}, {}));
  return {};
}

}  // namespace rwal
