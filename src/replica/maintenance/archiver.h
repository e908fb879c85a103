#pragma once

#include <array>

#include "replica/log/problem_registry.h"
#include "replica/maintenance/archive_coordinator.h"
#include "replica/maintenance/history_copy_planner.h"
#include "replica/maintenance/recycling_check_pipeline.h"
#include "replica/maintenance/storage_scheduler.h"
#include "replica/maintenance/store_monitor.h"
#include "replica/maintenance/upload_pipeline.h"
#include "replica/maintenance/verification_pipeline.h"

namespace rwal {

/// Copies the committed log to the archive. The primary assigns the upload to one node; a second node
/// downloads and verifies the objects; the primary then records their digest. A checker downloads them
/// again just before their batches are recycled. Heartbeats carry all steps, so the primary needs no store of
/// its own.
class Archiver {
 public:
  Archiver(const ReplicaOptions& options, const TimePoint& now, ArchivePort* archive,
           ReplicaObserver& observer, StorageScheduler& scheduler, const LocalLog& log,
           const PeerTable& peers, ProblemRegistry& problems);

  /// Starts the jobs that are this node's turn. `primary` is null if it is not connected or if it is this
  /// node.
  void advance(Role role, const Peer* primary);
  /// On the primary: some node needs a trim through batch `index`.
  void request_recycling_check(BatchIndex index);
  void request_store_check() { monitor_.request_full_check(); }
  /// Returns false if the result only leads to the next step of its upload, which it has then started.
  /// Otherwise `advance` is due.
  bool handle_job_result(uint64_t job_id, const ArchiveJobResult& result);

  /// Returns true if everything is archived and checked, and no job runs or waits for its retry.
  [[nodiscard]] bool is_idle(bool is_archive_required) const;
  void fill_heartbeat(Heartbeat& heartbeat) const { heartbeat.archive = report_; }
  /// Covers every field.
  [[nodiscard]] std::string encode_report() const;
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
  void submit_uploads();
  void advance_verification();
  void advance_recycling_check(const Peer* primary);
  void advance_legacy_digest();
  void advance_history_copy();
  void publish_epoch_history();
  void handle_success(const StoreCheck& check);
  void handle_success(const LegacyDigestRecord& record);
  void handle_success(const HistoryCopyProgress& progress) { copy_planner_.record_progress(progress); }
  [[nodiscard]] std::optional<Error> find_pipeline_error() const;
  void add_problems(std::vector<Problem>& problems) const;

  const ReplicaOptions& options_;
  const TimePoint& now_;
  ArchivePort* archive_;
  ReplicaObserver& observer_;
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
