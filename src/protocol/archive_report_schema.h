#pragma once

#include "format/archive_chain_schema.h"
#include "protocol/archive_report.h"

namespace rwal {

RWAL_DEFINE_FIELDS(StoreReport, (1, missing_live_index), (2, lost_lsn), (3, unrecorded_index));
RWAL_DEFINE_FIELDS(UploadRun, (1, id), (2, end), (3, earlier_ends));
RWAL_DEFINE_FIELDS(VerifiedRange, (1, start), (2, record));
RWAL_DEFINE_FIELDS(RecyclingCheckReport, (1, checked_index), (2, progress_count));
RWAL_DEFINE_FIELDS(ArchiveReport, (1, has_store), (2, is_store_unusable), (3, uploader), (4, verifier),
                   (5, legacy_digest), (6, rewind_count), (7, store), (8, uploaded), (9, verified),
                   (10, rejected_run_id), (11, progress_count), (12, recycling_check),
                   (13, requested_check_index), (14, checker));

}  // namespace rwal
