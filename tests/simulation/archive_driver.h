#pragma once

#include "archive/read/archive_reader.h"
#include "archive/upload/archive_upload.h"
#include "archive/upload/verified_objects.h"
#include "simulation/storage_driver.h"

namespace rwal::simulation {

/// Runs the production archive code for one replica, after a random delay.
class ArchiveDriver final : public ArchivePort {
 public:
  ArchiveDriver(const PortOwner& owner, const ReplicaOptions& options, BatchSource read_store);

  void submit_job(uint64_t job_id, ArchiveJob job) override;
  [[nodiscard]] uint64_t get_transferred_bytes(uint64_t job_id) const override {
    return transferred_bytes_.at(job_id);
  }
  void read_batches(uint64_t read_id, const ReadRequest& request, const ArchiveView& view) override;
  void set_epoch_history(const std::vector<EpochHistoryEntry>& epochs) override {
    reader_.set_epoch_history(epochs);
  }

 private:
  void post_call(Action call);
  /// Drops `action` if the replica, which owns this port, is removed before `delay` has passed.
  void post_event_after(Duration delay, Action action);
  ArchiveJobResult run_job(const ArchiveJob& job);
  /// Calls `finish` once the store's link has carried `byte_count` bytes of the job.
  void transfer_bytes(uint64_t job_id, uint64_t byte_count, const Action& finish);

  PortOwner owner_;
  BatchSource read_store_;
  ObjectStore& store_;
  const ReplicaOptions options_;
  ArchiveReader reader_;
  VerifiedObjects verified_objects_;
  std::map<uint64_t, uint64_t> transferred_bytes_;  ///< By job id.
  const std::shared_ptr<void> lifetime_ = std::make_shared<bool>();
};

}  // namespace rwal::simulation
