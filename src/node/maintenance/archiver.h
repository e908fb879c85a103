#pragma once

#include <array>

#include "node/log/problem_registry.h"
#include "node/maintenance/archive_coordinator.h"
#include "node/maintenance/history_copy_planner.h"
#include "node/maintenance/storage_scheduler.h"
#include "node/maintenance/store_monitor.h"
#include "node/maintenance/upload_planner.h"

namespace rwal {

/// Copies the committed log to the archive. The primary assigns the upload to one node; a second node
/// downloads and verifies the objects; the primary then records their digest. Heartbeats carry all three
/// steps, so the primary needs no store of its own.
class Archiver {
 public:
  Archiver(const NodeOptions& options, const TimePoint& now, ArchivePort* archive, NodeObserver& observer,
           const StorageScheduler& scheduler, const LocalLog& log, const PeerTable& peers,
           ProblemRegistry& problems);

  /// Starts the jobs that are this node's turn. `primary` is null if it is not connected or if it is this
  /// node.
  void advance(Role role, const Peer* primary);
  void handle_job_result(const ArchiveJobResult& result);

  void fill_heartbeat(Heartbeat& heartbeat) const { heartbeat.archive = report_; }
  [[nodiscard]] const ArchiveCoordinator& get_coordinator() const { return coordinator_; }

 private:
  /// The state of one type of job.
  struct JobSlot {
    bool is_running = false;
    bool is_canceled = false;  ///< The result of the running job is ignored.
    TimePoint retry_time;
    std::optional<Error> error;

    void cancel() { *this = {.is_running = is_running, .is_canceled = true, .retry_time = retry_time}; }
  };

  template <typename Job>
  JobSlot& get_slot();
  template <typename Job>
  bool can_submit();
  void submit_job(ArchiveJob job);

  void discard_outdated_results();
  void advance_upload();
  void advance_verification();
  void advance_legacy_digest();
  void advance_history_copy();
  void publish_epoch_history();
  void handle_success(const ChainPoint& uploaded_end);
  void handle_success(const ArchiveRecord& record);
  void handle_success(const StoreCheck& check);
  void handle_success(const LegacyDigestRecord& record);
  void handle_success(const HistoryCopyProgress& progress) { copy_planner_.record_progress(progress); }
  void add_problems(std::vector<Problem>& problems) const;

  const NodeOptions& options_;
  const TimePoint& now_;
  ArchivePort* archive_;
  NodeObserver& observer_;
  const StorageScheduler& scheduler_;
  const LocalLog& log_;
  const PeerTable& peers_;
  ArchiveReport report_;
  ArchiveCoordinator coordinator_{options_, now_, observer_, log_, peers_, report_};
  UploadPlanner planner_{options_, now_, log_};
  StoreMonitor monitor_{options_, now_, log_};
  HistoryCopyPlanner copy_planner_{options_, now_};
  Epoch published_epoch_;  ///< The last one that `archive_` knows.
  std::array<JobSlot, std::variant_size_v<ArchiveJob>> slots_;
  uint64_t last_run_id_ = options_.random_seed;
  // Of the last verification that was started.
  uint64_t verification_run_id_ = 0;
  ChainPoint verification_start_;
};

}  // namespace rwal
