#pragma once

#include "format/archive_records.h"
#include "format/tagged_codec.h"

namespace rwal {

RWAL_DEFINE_FIELDS(ChainPoint, (1, position), (2, digest), (3, unix_time));
RWAL_DEFINE_FIELDS(ArchiveExtent, (1, expired), (2, gap_end), (3, legacy_end), (4, legacy_digested));
RWAL_DEFINE_FIELDS(ArchiveView, (1, head), (2, extent));
RWAL_DEFINE_FIELDS(TimeRun, (1, first_batch_index), (2, last_batch_index), (3, first_lsn), (4, last_lsn),
                   (5, first_unix_time), (6, last_unix_time));
RWAL_DEFINE_FIELDS(TimeRunStart, (1, batch_index), (2, lsn), (3, unix_time));
RWAL_DEFINE_FIELDS(ArchiveGap, (1, start), (2, end));
RWAL_DEFINE_FIELDS(TimeTableEntry, (1, last_lsn), (2, min_unix_time), (3, max_unix_time), (4, is_ordered));
RWAL_DEFINE_FIELDS(ArchiveRecord, (1, end), (2, digest), (3, unix_time), (4, last_gap), (5, time_table));
RWAL_DEFINE_FIELDS(ArchiveRewindRecord, (1, last_index));
RWAL_DEFINE_FIELDS(LegacyDigestRecord, (1, digested), (2, gap_end));
RWAL_DEFINE_FIELDS(ArchiveExpiryRecord, (1, end));

}  // namespace rwal
