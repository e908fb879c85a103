#include <gtest/gtest.h>

#include "replica/log/batch_cursor.h"
#include "replica/maintenance/history_copy_planner.h"
#include "unit/replica/null_environment.h"

namespace rwal {
namespace {

struct ReadRecordingArchive : ArchivePort {
  void submit_job(uint64_t /*job_id*/, ArchiveJob /*job*/) override {}
  [[nodiscard]] uint64_t get_transferred_bytes(uint64_t /*job_id*/) const override { return 0; }
  void read_batches(uint64_t read_id, const ReadRequest& request, const ArchiveView& /*view*/) override {
    reads.emplace_back(read_id, std::get<Lsn>(request.start));
  }
  void set_epoch_history(const std::vector<EpochHistoryEntry>& /*epochs*/) override {}

  std::vector<std::pair<uint64_t, Lsn>> reads;
};

TEST(ArchiveAccessTest, ProcessesTakeTurnsInReadingTheArchive) {
  NullEnvironment environment;
  ReadRecordingArchive archive;
  BatchLoader loader(environment, &archive);
  std::vector<BatchLoader::PendingRead> reads;
  for (uint64_t lsn = 1; lsn <= 60; ++lsn)
    loader.assign_read(reads.emplace_back(loader.read_archive({Lsn{lsn}}, {})), lsn < 60 ? 1 : 2);
  for (size_t index = 0; index < 2; ++index) loader.handle_read_result(archive.reads.at(index).first, {});
  EXPECT_EQ(archive.reads.back().second, Lsn{60});
}

TEST(ArchiveAccessTest, RestoredLogReportsADependenceUntilItHasReadItsMarker) {
  const ReplicaOptions options{.has_archive = true};
  const TimePoint now;
  HistoryCopyPlanner planner(options, now);
  LogState state;
  const auto count_problems = [&] {
    std::vector<Problem> problems;
    planner.add_problems(state, problems);
    return problems.size();
  };
  EXPECT_EQ(count_problems(), 0);
  state.lineage.branches.push_back({LogId{1}, Lsn{5}});
  EXPECT_EQ(count_problems(), 1);
  planner.record_progress({.ownership = HistoryOwnership::kUnknown});
  EXPECT_EQ(count_problems(), 1);
  planner.record_progress({.ownership = HistoryOwnership::kOwned});
  EXPECT_EQ(count_problems(), 0);
}

}  // namespace
}  // namespace rwal
