#include <gtest/gtest.h>

#include "unit/storage/store_model.h"

// Fails each I/O operation of each change in turn. A failed write is torn.

namespace rwal {
namespace {

constexpr uint64_t kSeedCount = 20;
/// Leaves only the block that is reserved for a truncation.
constexpr size_t kFullLogIndex = 14 * 8 - 1;

struct Scenario {
  const char* name;
  bool (*prepare)(StoreModel&);
  bool (*change)(StoreModel&);
};

void PrintTo(const Scenario& scenario, std::ostream* output) { *output << scenario.name; }

bool append_three_segments(StoreModel& model) { return model.append_through(20) && model.save_snapshot(3); }
bool fill_log(StoreModel& model) { return model.append_through(kFullLogIndex); }

bool delete_first_segment(StoreModel& model) {
  if (!model.append_through(20) || !model.save_snapshot(18)) return false;
  model.files.delete_file(format_segment_name(0));
  model.scrub_log();
  return true;
}

constexpr auto kScenarios = std::to_array<Scenario>({
    {"Initialization", [](StoreModel&) { return true; },
     [](StoreModel& model) {
       model.files.restore_image({});
       return model.open_store() && model.append_through(1);
     }},
    {"Restart", append_three_segments,
     [](StoreModel& model) { return model.open_store() && model.append_through(21); }},
    {"Append", append_three_segments, [](StoreModel& model) { return model.append_batches(3, 4000); }},
    {"SegmentRoll", append_three_segments, [](StoreModel& model) { return model.append_batches(16, 4000); }},
    {"Snapshot", append_three_segments, [](StoreModel& model) { return model.save_snapshot(18); }},
    {"Recycling", fill_log,
     [](StoreModel& model) { return model.save_snapshot(100, 20) && model.append_batches(10, 4000); }},
    {"TruncationInCurrentSegment", append_three_segments,
     [](StoreModel& model) { return model.truncate_log(18) && model.append_through(21); }},
    {"TruncationOfSegments", append_three_segments,
     [](StoreModel& model) { return model.truncate_log(5) && model.append_through(21); }},
    {"TruncationOfFullLog", fill_log,
     [](StoreModel& model) {
       return model.truncate_log(110) && model.truncate_log(90) && model.append_through(93);
     }},
    {"Reseed", fill_log,
     [](StoreModel& model) { return model.save_snapshot(200, 200) && model.append_batches(3, 4000); }},
    {"Repair", delete_first_segment, [](StoreModel& model) { return model.repair_damage().has_value(); }},
});

class CrashPointTest : public testing::TestWithParam<Scenario> {};

void expect_usable_store(StoreModel& model) {
  ASSERT_TRUE(model.open_store());
  if (!model.files.save_image().contains(format_segment_name(0))) {
    ASSERT_TRUE(model.repair_damage());
  }
  ASSERT_NO_FATAL_FAILURE(model.expect_recovery());
  const size_t end_index = model.get_end_index();
  ASSERT_TRUE(model.save_snapshot(end_index, std::max(end_index / 3, model.get_trimmed_index())));
  ASSERT_TRUE(model.append_through(end_index + 10));
  model.files.lose_power();
  model.expect_recovery();
}

TEST_P(CrashPointTest, ReportsErrorAndKeepsEveryCompletedChange) {
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    bool is_complete = false;
    for (uint64_t operation_count = 0; !is_complete; ++operation_count) {
      SCOPED_TRACE(fmt::format("seed={} operation_count={}", seed, operation_count));
      StoreModel model(seed);
      ASSERT_TRUE(model.open_store() && GetParam().prepare(model));
      model.files.fail_after(operation_count);
      is_complete = GetParam().change(model);
      ASSERT_NE(is_complete, model.files.has_failed());
      // A restart of the process alone keeps unsynced names, which a later power loss can still undo.
      seed % 2 == 0 ? model.files.lose_power() : model.files.clear_failure();
      ASSERT_NO_FATAL_FAILURE(expect_usable_store(model));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Changes, CrashPointTest, testing::ValuesIn(kScenarios),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace rwal
