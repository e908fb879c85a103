#pragma once

#include "archive/read/archive_reader.h"
#include "simulation/storage_driver.h"

namespace rwal::simulation {

/// Runs the production archive code for one node process, after a random delay.
class ArchiveDriver final : public ArchivePort {
 public:
  ArchiveDriver(const PortOwner& owner, StorageDriver& storage);

  void submit_job(ArchiveJob job) override;
  void read_batches(uint64_t read_id, const ReadRequest& request, const ArchiveView& view) override;
  void set_epoch_history(const std::vector<EpochHistoryEntry>& epochs) override {
    reader_.set_epoch_history(epochs);
  }

 private:
  void post_call(Action call);

  PortOwner owner_;
  StorageDriver& storage_;
  ObjectStore& store_;
  const NodeOptions& options_;
  ArchiveReader reader_;
};

}  // namespace rwal::simulation
