#pragma once

#include <array>

#include "node/log/problem_registry.h"
#include "node/maintenance/archive_coordinator.h"
#include "node/maintenance/history_copy_planner.h"
#include "node/maintenance/recycling_check_pipeline.h"
#include "node/maintenance/storage_scheduler.h"
#include "node/maintenance/store_monitor.h"
#include "node/maintenance/upload_pipeline.h"
#include "node/maintenance/verification_pipeline.h"

namespace rwal {

/// Copies the committed log to the archive. The primary assigns the upload to one node; a second node
/// downloads and verifies the objects; the primary then records their digest. A checker downloads them
/// again just before their batches are recycled. Heartbeats carry all steps, so the primary needs no store of
/// its own.
class Archiver {
 public:
  Archiver(const NodeOptions& options, const TimePoint& now, ArchivePort* archive, NodeObserver& observer,
           StorageScheduler& scheduler, const LocalLog& log, const PeerTable& peers,
           ProblemRegistry& problems);

  /// Starts the jobs that are this node's turn. `primary` is null if it is not connected or if it is this
  /// node.
  void advance(Role role, const Peer* primary);
  /// On the primary: some node needs a trim through batch `index`.
  void request_recycling_check(BatchIndex index);
  void handle_job_result(uint64_t job_id, const ArchiveJobResult& result);

  void fill_heartbeat(Heartbeat& heartbeat) const { heartbeat.archive = report_; }
  [[nodiscard]] const ArchiveCoordinator& get_coordinator() const { return coordinator_; }

 private:
  /// Only for the types of which one job runs at a time.
  template <typename Job>
  ArchiveTask& get_task();
  template <typename Job>
  bool can_submit();
  void submit_job(ArchiveJob job);

  void discard_outdated_results();
  void advance_upload();
  void advance_verification();
  void advance_recycling_check(const Peer* primary);
  void advance_legacy_digest();
  void advance_history_copy();
  void publish_epoch_history();
  void handle_success(const StoreCheck& check);
  void handle_success(const LegacyDigestRecord& record);
  void handle_success(const HistoryCopyProgress& progress) { copy_planner_.record_progress(progress); }
  void add_problems(std::vector<Problem>& problems) const;

  const NodeOptions& options_;
  const TimePoint& now_;
  ArchivePort* archive_;
  NodeObserver& observer_;
  StorageScheduler& scheduler_;
  const LocalLog& log_;
  const PeerTable& peers_;
  ArchiveReport report_;
  ArchiveCoordinator coordinator_{options_, now_, observer_, log_, peers_, report_};
  ArchiveJobTable jobs_{options_, now_, archive_, observer_};
  UploadPipeline uploads_{options_, now_, log_, scheduler_, jobs_};
  VerificationPipeline verifications_{jobs_};
  RecyclingCheckPipeline recycling_checks_{options_, now_, jobs_};
  StoreMonitor monitor_{options_, now_, log_};
  HistoryCopyPlanner copy_planner_{options_, now_};
  Epoch published_epoch_;                                           ///< The last one that `archive_` knows.
  std::array<ArchiveTask, std::variant_size_v<ArchiveJob>> tasks_;  ///< By the type of their job.
};

}  // namespace rwal
