#include "cli/command.h"
#include "format/commit.h"
#include "harness/history.h"
#include "platform/posix_file_system.h"
#include "storage/log/log_store.h"

namespace rwal::promises {
namespace {

class TrimPositionFinder : public RecoveryHandler {
 public:
  Result<void> restore_snapshot(const Snapshot& snapshot) override {
    position_ = snapshot.trimmed;
    return {};
  }
  void replay_batch(const Batch& /*batch*/) override {}
  [[nodiscard]] const LogPosition& get_position() const { return position_; }

 private:
  LogPosition position_;
};

void record_batch(const Batch& batch, int64_t start_ns, HistoryWriter& history) {
  uint64_t lsn = batch.get_header().first_lsn.value;
  std::vector<Record> records;
  for (Entries entries = batch.get_entries(); !entries.empty();) {
    for (Entry entry = consume_entry(entries); !entry.is_control_record() && !entry.body.empty();
         records.clear()) {
      consume_commit(entry.body, records);
      history.add_event({.kind = EventKind::kDiskEntry,
                         .lsn = lsn++,
                         .digest = compute_digest(records),
                         .start_ns = start_ns});
    }
  }
}

/// Recovers one data directory as a restarting node would, with no peer, archive or etcd.
class ScanCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_option("--history", history_path_, "History file to append to").set_required();
    options.add_option("--directory", directory_, "Copy of the data directory; recovery writes to it")
        .set_required();
    options.add_option("--log-id", store_options_.log_id.value, "The log_id, in decimal").set_required();
    options.add_size_option("--log-budget", store_options_.log_budget, "The node's log_budget")
        .set_required();
  }

  Result<ExitStatus> run() override {
    const int64_t start_ns = get_time_ns();
    RWAL_ASSIGN_OR_RETURN(const auto files, open_data_directory(directory_));
    TrimPositionFinder finder;
    RWAL_ASSIGN_OR_RETURN(const auto store, LogStore::open(*files, store_options_, finder));
    HistoryWriter history(history_path_);
    LogPosition position = finder.get_position();
    for (const BatchIndex end = store->get_state().durable_end.batch_index; position.batch_index < end;) {
      RWAL_ASSIGN_OR_RETURN(const auto batches, store->read_batches({position.batch_index + 1, kMiB}));
      for (const Batch& batch : batches) record_batch(batch, start_ns, history);
      position = batches.back().get_end();
    }
    history.add_event({.kind = EventKind::kDiskRange,
                       .sequence = finder.get_position().lsn.value + 1,
                       .lsn = position.lsn.value,
                       .start_ns = start_ns});
    RWAL_RETURN_IF_ERROR(history.flush_events());
    return ExitStatus::kSuccess;
  }

 private:
  std::string history_path_;
  std::string directory_;
  LogStoreOptions store_options_;
};

const CommandRegistration kScanCommand("scan", "Record the disk of a member while both members are stopped",
                                       make_command<ScanCommand>);

}  // namespace
}  // namespace rwal::promises
