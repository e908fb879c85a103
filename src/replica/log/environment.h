#pragma once

#include <string_view>
#include <vector>

#include "format/archive_jobs.h"
#include "format/record_requests.h"
#include "format/storage_messages.h"
#include "protocol/network.h"
#include "replica/log/membership.h"
#include "replica/log/replica_options.h"

// Everything that a `Replica` asks of the outside. No method blocks or calls back into the node: each result
// is delivered later, exactly once, through the `Replica` method that the comment names.

namespace rwal {

class StoragePort {
 public:
  virtual ~StoragePort() = default;
  /// Commands take effect in order, and consecutive appends share a flush. `handle_storage_progress`.
  virtual void submit_command(StorageCommand command) = 0;
  /// `handle_read_result`. Errors: kTrimmed, kCorruption, kIoError, kNotFound (beyond the durable end).
  virtual void read_batches(uint64_t read_id, const ReadRequest& request) = 0;
  /// Supplies the next consecutive batches of `range`; the successor of `range.start` restarts the repair.
  /// The range is replaced once they reach `range.end`. `handle_repair_result`.
  virtual void repair_range(const DamagedRange& range, std::vector<Batch> batches) = 0;
};

/// Each attempt to prewrite on a full file system can write most of a segment before it fails.
inline constexpr Duration kNoSpaceRetryInterval = std::chrono::milliseconds(500);

/// Adds the steps that only `StorageScheduler` starts, one at a time. Each ends in
/// `handle_maintenance_result`, after `handle_storage_progress` if the store's state has changed.
class DiskPort : public StoragePort {
 public:
  /// Prewrites up to `max_bytes` of an unused segment.
  virtual void prewrite_segment(uint64_t max_bytes) = 0;
  /// Like `prewrite_segment`, but may skip the writing. For segments that a catch-up fills with large
  /// flushes.
  virtual void allocate_segment(uint64_t max_bytes) { prewrite_segment(max_bytes); }
  virtual void scrub_extent() = 0;
};

/// Each request to etcd ends within a timeout.
class MetadataPort {
 public:
  virtual ~MetadataPort() = default;
  /// Both end in `handle_metadata_result`, unless a later one replaces the request before it is sent. After
  /// an error, a swap may still happen.
  virtual void read_record(uint64_t request_id) = 0;
  virtual void swap_record(uint64_t request_id, RecordSwap swap) = 0;
  /// Requests with a higher `priority` are sent first, if those of all logs need several transactions.
  virtual void set_priority(uint64_t /*priority*/) {}
  /// Reads the record without delaying the requests above, and replaces a pending check. Ends in
  /// `handle_record_check_result`, which also reports, unrequested, that a swap would fail.
  /// `handle_record_change` reports that the last result may be outdated.
  virtual void check_record() = 0;
  /// Returns the duration of the last write probe, while etcd keeps answering late.
  [[nodiscard]] virtual std::optional<Duration> find_slow_response_time() const { return std::nullopt; }
  /// Reads the log's supersession mark. Requires an archive. `handle_archive_mark_result`.
  virtual void read_archive_mark() = 0;
};

class ArchivePort {
 public:
  virtual ~ArchivePort() = default;
  /// Jobs run concurrently. `handle_archive_result`.
  virtual void submit_job(uint64_t job_id, ArchiveJob job) = 0;
  /// Returns how many bytes the current transfer of a job in progress has moved.
  [[nodiscard]] virtual uint64_t get_transferred_bytes(uint64_t job_id) const = 0;
  /// `handle_read_result`. Lsn 0 selects the first archived batch. kTrimmed if `view` does not hold the
  /// start.
  virtual void read_batches(uint64_t read_id, const ReadRequest& request, const ArchiveView& view) = 0;
  /// Later reads identify the objects below a loss by these committed `epochs`.
  virtual void set_epoch_history(const std::vector<EpochHistoryEntry>& epochs) = 0;
};

enum class Severity : uint8_t { kInfo, kWarning, kError };

/// A part of the commit path that one node can time.
enum class CommitStage : uint8_t {
  kSequencing,      ///< From the arrival of a batch's oldest entry until the primary appends the batch.
  kReplication,     ///< From then until the batch is committed.
  kFlushWait,       ///< From the submission of the oldest queued storage command to the start of a flush.
  kFlushToHandler,  ///< From the end of a flush until the node handles its result.
};

/// Receives diagnostics and metric samples.
class ReplicaObserver {
 public:
  virtual ~ReplicaObserver() = default;
  virtual void log_event(Severity severity, std::string_view message) = 0;
  /// On the primary. `latency` runs from the arrival of the batch's oldest commit to its confirmation.
  virtual void record_committed_batch(uint64_t byte_count, uint64_t commit_count, Duration latency) = 0;
  virtual void record_stage(CommitStage /*stage*/, Duration /*latency*/) {}

  template <typename... Arguments>
  void log(Severity severity, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    log_event(severity, fmt::format(format, std::forward<Arguments>(arguments)...));
  }
};

struct NodeHealth;

struct ReplicaEnvironment {
  Network& network;
  DiskPort& storage;
  MetadataPort& metadata;
  ReplicaObserver& observer;
  ArchivePort* archive = nullptr;     ///< Null without `archive_url`.
  NodeHealth* node_health = nullptr;  ///< Null for a replica without a `Node`.
};

}  // namespace rwal
