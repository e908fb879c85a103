#include <gtest/gtest.h>

#include "unit/storage/store_model.h"

namespace rwal {
namespace {

size_t draw_number(std::mt19937_64& random, size_t minimum, size_t maximum) {
  return minimum + random() % (maximum - minimum + 1);
}

/// Admits appends by the same rule as a node, so only an injected failure may make it return false.
bool execute_random_command(StoreModel& model, std::mt19937_64& random) {
  const size_t uncommitted_index = draw_number(random, model.get_applied_index(), model.get_end_index());
  const size_t batch_count = draw_number(random, 1, 12);
  const size_t record_bytes =
      draw_number(random, 1, model.options.segment_bytes >> draw_number(random, 3, 7));
  const size_t batch_bytes = create_batch({}, std::string(record_bytes, 'x')).size();
  const bool has_space =
      batch_count * (2 * batch_bytes + kMaxFlushOverheadBytes) <= model.store->get_state().free_bytes;
  const size_t choice = draw_number(random, 0, 7);
  if (choice == 0 || !has_space)
    return model.save_snapshot(uncommitted_index,
                               draw_number(random, model.get_trimmed_index(), uncommitted_index));
  if (choice == 1) return model.save_snapshot(uncommitted_index, model.get_trimmed_index());
  if (choice <= 3) return model.truncate_log(uncommitted_index);
  return model.append_batches(batch_count, record_bytes);
}

void check_random_commands(uint64_t seed, uint64_t segment_bytes, size_t command_count) {
  SCOPED_TRACE(fmt::format("seed={}", seed));
  std::mt19937_64 random(seed);
  StoreModel model(seed, segment_bytes);
  model.expect_recovery();
  for (size_t index = 0; index < command_count && !testing::Test::HasFailure(); ++index) {
    SCOPED_TRACE(fmt::format("command_index={}", index));
    const bool loses_power = random() % 5 == 0;
    if (loses_power) model.files.fail_after(random() % 3);
    const bool is_complete = execute_random_command(model, random);
    ASSERT_NE(is_complete, model.files.has_failed());
    if (loses_power) {
      model.files.lose_power();
      model.expect_recovery();
    } else {
      model.expect_batches();
    }
  }
}

TEST(RandomCommandsTest, StoreMatchesModelAcrossPowerLosses) {
  for (uint64_t seed = 0; seed < 200; ++seed) check_random_commands(seed, 32 * kKiB, 300);
}

TEST(RandomCommandsTest, StoreMatchesModelWithFlushesOfSeveralFrames) {
  for (uint64_t seed = 0; seed < 20; ++seed) check_random_commands(seed, 8 * kExtentBytes, 60);
}

}  // namespace
}  // namespace rwal
