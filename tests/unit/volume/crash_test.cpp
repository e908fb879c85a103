#include <gtest/gtest.h>

#include "unit/volume/volume_model.h"

namespace rwal {
namespace {

constexpr uint64_t kCrashLogCount = 4;

/// Drives a `VolumeModel` with seeded commands.
class RandomWorkload {
 public:
  /// With `overlaps`, each step leaves a flush that syncs.
  RandomWorkload(VolumeModel& model, uint64_t seed, bool overlaps = false)
      : model_(model), random_(seed), overlaps_(overlaps) {}

  /// Submits a few commands to several logs, and flushes once. Returns false after an I/O error.
  bool run_step() {
    for (uint64_t count = draw(8); count > 0; --count) submit_command(1 + draw(kCrashLogCount));
    if (draw(40) == 0) model_.volume->request_checkpoint();
    if (draw(2) == 0 && !model_.volume->grow_file()) return false;
    const uint64_t max_bytes = draw(2) == 0 ? 256 * kKiB : 16 * kKiB;
    return overlaps_ ? model_.overlap_flush(max_bytes) : model_.flush_once(max_bytes);
  }

  uint64_t draw(uint64_t count) { return random_() % count; }

 private:
  void submit_command(uint64_t id) {
    const ModelLog& log = model_.logs.at(id);
    const ModelLog::Version& version = log.get_submitted();
    const uint64_t end = version.end.batch_index.value;
    const uint64_t applied = version.applied.batch_index.value;
    const uint64_t trimmed = version.trimmed.batch_index.value;
    const uint64_t choice = draw(100);
    if (choice < 5 && end > applied) return model_.truncate_log(id, applied + draw(end - applied));
    if (choice < 12 || version.end.offset - version.trimmed.offset > 300 * kKiB) {
      const uint64_t new_applied = applied + draw(subtract_saturating(end, applied) + 1);
      return model_.save_snapshot(id, new_applied, trimmed + draw(new_applied - trimmed + 1),
                                  draw(4) == 0 ? draw(20'000) : 50);
    }
    if (choice < 14)
      return model_.save_snapshot(id, std::max(end, applied) + 4, std::max(end, applied) + 1 + draw(4));
    if (choice < 17) return model_.probe_disk(id);
    if (choice < 18 && !overlaps_) {
      model_.close_log(id);
      EXPECT_TRUE(model_.open_log(id));
      return;
    }
    // Log 1 has large batches, and the last log only small ones.
    model_.append_batch(id, id != kCrashLogCount && draw(2 * id) == 0 ? draw(50'000) : draw(2'000),
                        /*is_background=*/id % 2 == 0);
  }

  VolumeModel& model_;
  std::mt19937_64 random_;
  const bool overlaps_;
};

void create_crash_logs(VolumeModel& model) {
  for (uint64_t id = 1; id <= kCrashLogCount; ++id) model.logs[id];
}

void lose_power_at_each_operation(bool overlaps) {
  for (uint64_t operation_count = 0, step_count = 0; step_count < 70; ++operation_count) {
    SCOPED_TRACE(fmt::format("operation_count={}", operation_count));
    VolumeModel model(operation_count);
    create_crash_logs(model);
    model.files.fail_after(operation_count);
    if (model.open_volume()) {
      for (const auto& [id, log] : model.logs) ASSERT_TRUE(model.open_log(id));
      RandomWorkload workload(model, 7, overlaps);
      for (step_count = 0; step_count < 70 && workload.run_step();) ++step_count;
    }
    ASSERT_NO_FATAL_FAILURE(model.expect_power_loss_recovery());
  }
}

TEST(VolumeCrashTest, KeepsEveryCompletedCommandWhenPowerIsLostAtEachOperation) {
  lose_power_at_each_operation(/*overlaps=*/false);
}

TEST(VolumeCrashTest, KeepsEveryCompletedCommandWhenPowerIsLostAtEachOperationOfOverlappingFlushes) {
  lose_power_at_each_operation(/*overlaps=*/true);
}

class RandomVolumeTest : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomVolumeTest, MatchesTheModelThroughCrashesAlsoDuringRecovery) {
  VolumeModel model(GetParam());
  if (GetParam() % 4 == 0) model.options.min_direct_bytes = 0;
  create_crash_logs(model);
  ASSERT_NO_FATAL_FAILURE(model.expect_recovery());
  RandomWorkload workload(model, GetParam());
  for (int crash_count = 0; crash_count < 60; ++crash_count) {
    SCOPED_TRACE(fmt::format("crash_count={}", crash_count));
    model.files.fail_after(workload.draw(workload.draw(4) == 0 ? 600 : 60));
    while (workload.run_step()) {
      if (workload.draw(8) == 0) {
        ASSERT_NO_FATAL_FAILURE(model.expect_batches(1 + workload.draw(kCrashLogCount)));
      }
    }
    for (bool is_open = false; !is_open;) {
      // After a restart of only the process, the torn writes stay until the next power loss.
      workload.draw(4) == 0 ? model.files.clear_failure() : model.files.lose_power();
      model.files.fail_after(workload.draw(16));
      is_open = model.open_volume().has_value();
      ASSERT_TRUE(is_open || model.files.has_failed());
    }
    ASSERT_NO_FATAL_FAILURE(model.expect_power_loss_recovery());
  }
}

TEST_P(RandomVolumeTest, MatchesTheModelThroughCrashesOfOverlappingFlushes) {
  // The smaller volume lacks free extents.
  VolumeModel model(GetParam(), GetParam() % 2 == 0 ? 8 * kMiB : 5 * kMiB);
  create_crash_logs(model);
  ASSERT_NO_FATAL_FAILURE(model.expect_recovery());
  RandomWorkload workload(model, GetParam(), /*overlaps=*/true);
  for (int crash_count = 0; crash_count < 60; ++crash_count) {
    SCOPED_TRACE(fmt::format("crash_count={}", crash_count));
    model.files.fail_after(workload.draw(workload.draw(4) == 0 ? 600 : 60));
    while (workload.run_step()) {
    }
    ASSERT_NO_FATAL_FAILURE(model.expect_power_loss_recovery());
  }
}

TEST_P(RandomVolumeTest, OneDamagedJournalEntryNeverShortensALogWithoutTailDamage) {
  VolumeModel model(GetParam());
  create_crash_logs(model);
  RandomWorkload workload(model, GetParam());
  for (int damage_count = 0; damage_count < 20; ++damage_count) {
    ASSERT_NO_FATAL_FAILURE(model.expect_recovery());
    for (uint64_t count = 3 + workload.draw(40); count > 0; --count) ASSERT_TRUE(workload.run_step());
    const RecoveredVolume stored = model.read_stored_volume();
    const std::vector<JournalPayload>& payloads = stored.journal.payloads;
    if (payloads.size() < 2) continue;
    const size_t index = workload.draw(payloads.size() - 1);
    const std::vector<VolumeRecord> records = decode_records(payloads[index].bytes).value();
    const uint64_t offset =
        map_journal_range(stored.layout.get_journal(), payloads[index].offset, 1).front().offset;
    model.flip_byte(offset);
    const RecoveredVolume damaged = model.read_stored_volume();
    model.flip_byte(offset);
    EXPECT_EQ(damaged.list_used_extents(), stored.list_used_extents());
    for (const auto& [number, store] : stored.table.stores) {
      const StoreState& recovered = damaged.table.stores.at(number);
      EXPECT_EQ(recovered.tail_damage.has_value(), recovered.end != store.end);
      EXPECT_TRUE(!recovered.tail_damage || std::ranges::count(records, number, &VolumeRecord::store) > 0);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomVolumeTest, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace rwal
