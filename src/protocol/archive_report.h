#pragma once

#include <optional>
#include <string>

#include "format/archive_records.h"

namespace rwal {

/// What a node last found in its store.
struct StoreReport {
  std::optional<BatchIndex> missing_live_index;
  Lsn lost_lsn;                 ///< If nonzero, the store lacks recycled history, at least this commit.
  BatchIndex unrecorded_index;  ///< See `StoreCheck`.
};

/// Consecutive uploads of one node.
struct UploadRun {
  uint64_t id = 0;
  ChainPoint end;
  std::vector<ChainPoint>
      earlier_ends;  ///< Of the objects before the last one that the log has not recorded.
};

struct VerifiedRange {
  ChainPoint start;
  ArchiveRecord record;
};

/// A node's progress in the check that precedes the recycling of archived batches.
struct RecyclingCheckReport {
  /// The sender has just found intact objects for all live batches through here.
  BatchIndex checked_index;
  uint64_t progress_count = 0;  ///< Grows while a check advances.
};

/// The archiver's part of a heartbeat.
struct ArchiveReport {
  bool has_store = false;  ///< The sender has `archive_url`.
  bool is_store_unusable = false;
  std::string uploader;  ///< From the primary.
  std::string verifier;  ///< From the primary.
  std::optional<LegacyDigestRecord> legacy_digest;
  /// The remaining members are valid only while the log has this `ArchiveState::rewind_count`.
  uint64_t rewind_count = 0;
  std::optional<StoreReport> store;
  std::optional<UploadRun> uploaded;
  std::optional<VerifiedRange> verified;
  uint64_t rejected_run_id = 0;  ///< This run failed its verification, so its uploader starts again.
  uint64_t progress_count = 0;   ///< Grows while an upload or a verification of the sender advances.
  std::optional<RecyclingCheckReport> recycling_check;  ///< Absent without a store, and before release 0.4.
  /// The sender asks to recycle the batches through here. The primary's value covers all requests.
  BatchIndex requested_check_index;
  std::string checker;  ///< From the primary: the node that checks their objects.
};

}  // namespace rwal
