#pragma once

#include "format/archive_chain_schema.h"
#include "format/control_record.h"
#include "format/tagged_codec.h"

namespace rwal {

RWAL_DEFINE_FIELDS(RelatedBranch, (1, log_id), (2, shared_lsn));
RWAL_DEFINE_FIELDS(EpochStartRecord, (1, log_id), (2, primary), (3, standbys), (4, unix_time), (5, cause),
                   (20, addresses), (21, related_branches));
RWAL_DEFINE_FIELDS(WriterOwner, (1, certificate_name), (2, sharing), (3, client_digest));
RWAL_DEFINE_FIELDS(WriterOpenRecord, (1, writer_id), (2, generation), (3, previous_generation), (4, name),
                   (5, open_token), (40, lease_timeout), (41, period), (50, owner));
RWAL_DEFINE_FIELDS(WriterCloseRecord, (1, generation), (2, is_forgotten));
RWAL_DEFINE_FIELDS(SkippedRange, (1, first_lsn), (2, last_lsn), (3, prefix_checksum));
RWAL_DEFINE_FIELDS(CheckpointRecord, (1, consumer), (2, lsn), (40, skipped_range), (41, engine));
RWAL_DEFINE_FIELDS(ConsumerRemovalRecord, (1, consumer), (40, stalled_lsn));
RWAL_DEFINE_FIELDS(TrimRecord, (1, end), (2, unix_time));
RWAL_DEFINE_FIELDS(ArchiveOverrideRecord, (1, is_enabled), (2, reason));
RWAL_DEFINE_FIELDS(NodeRecord, (1, node), (2, address), (3, is_removed));
RWAL_DEFINE_FIELDS(TimeResetRecord, (1, reason));
RWAL_DEFINE_FIELDS(AdminChange, (1, unix_time), (2, epoch), (3, previous_lsn), (4, certificate_name),
                   (5, address), (6, description));
RWAL_DEFINE_FIELDS(RequestResult, (1, token), (2, response), (3, min_unanswered_count));
RWAL_DEFINE_FIELDS(RequestRecord, (1, result), (2, change));
RWAL_DEFINE_FIELDS(NodePurgeRecord, (1, node));
RWAL_DEFINE_FIELDS(ConsumerOwner, (1, certificate_name), (2, writer_name));
RWAL_DEFINE_FIELDS(ConsumerOwnerRecord, (1, consumer), (2, owner));
RWAL_DEFINE_FIELDS(WriterRemovalRecord, (1, name));
RWAL_DEFINE_FIELDS(SwitchoverRecord, (1, node));
RWAL_DEFINE_FIELDS(FormatVersionRecord, (1, format_version));
RWAL_DEFINE_FIELDS(SealRecord, (1, log_id), (2, last_lsn));
RWAL_DEFINE_FIELDS(PrefixPeriod, (1, first_lsn), (2, commit_prefix));
RWAL_DEFINE_FIELDS(EnginePrefixRecord, (1, engine), (2, period));
RWAL_DEFINE_FIELDS(EngineConsumerRecord, (1, engine), (2, consumer));
RWAL_DEFINE_FIELDS(EpochHistoryEntry, (1, epoch), (2, start_batch_index), (3, first_lsn), (4, start));

RWAL_DEFINE_TYPES(ControlRecord, (1, EpochStartRecord), (2, WriterOpenRecord), (3, WriterCloseRecord),
                  (4, CheckpointRecord), (5, ConsumerRemovalRecord), (6, TrimRecord), (7, ArchiveRecord),
                  (8, ArchiveOverrideRecord), (9, NodeRecord), (10, TimeResetRecord), (30, RelatedBranch),
                  (11, RequestRecord), (12, NodePurgeRecord), (13, ConsumerOwnerRecord),
                  (14, WriterRemovalRecord), (15, SwitchoverRecord), (16, ArchiveRewindRecord),
                  (17, LegacyDigestRecord), (18, ArchiveExpiryRecord), (31, FormatVersionRecord),
                  (40, EnginePrefixRecord), (41, EngineConsumerRecord), (60, SealRecord));

}  // namespace rwal
