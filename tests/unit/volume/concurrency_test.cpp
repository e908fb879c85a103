#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "platform/posix_file_system.h"
#include "support/temporary_directory.h"
#include "unit/volume/volume_model.h"

namespace rwal {
namespace {

/// Includes the stores with a whole state, which must have no damage.
std::vector<StoreAdvance> list_advances(FlushResult result) {
  for (const StoreProgress& progress : result.stores) {
    EXPECT_FALSE(progress.state.damaged_range || progress.state.needs_snapshot);
    result.advances.push_back({progress.handle, progress.command_count, {progress.state.durable_end}});
  }
  return std::move(result.advances);
}

TEST(VolumeConcurrencyTest, ReadsAndTheScrubReportNoDamageWhileExtentsAreReused) {
  constexpr StoreHandle kStoreCount = 3;
  const TemporaryDirectory directory;
  const auto files = open_data_directory(directory.get_path()).value();
  const auto volume = Volume::open(*files, {8 * kMiB, 1, 16 * kKiB, 256 * kKiB, 4 * kKiB}).value();
  std::array<std::vector<LogPosition>, kStoreCount> ends;
  std::array<std::atomic<uint64_t>, kStoreCount> durable_indexes{};
  for (StoreHandle handle = 0; handle < kStoreCount; ++handle) {
    ASSERT_TRUE(volume->open_store(handle, {LogId{handle + 1}}, kGiB));
    volume->start_store(handle);
    ends[handle].emplace_back();
  }
  const auto read_recent_batches = [&](const std::stop_token& stop, uint64_t seed) {
    for (std::mt19937_64 random(seed); !stop.stop_requested(); std::this_thread::yield()) {
      const StoreHandle handle = random() % kStoreCount;
      const BatchIndex index{subtract_saturating(durable_indexes[handle], random() % 24)};
      const auto batches = volume->read_batches(handle, {index, 100 * kKiB});
      if (!batches &&
          (batches.error().code == ErrorCode::kTrimmed || batches.error().code == ErrorCode::kNotFound))
        continue;
      ASSERT_TRUE(batches) << batches.error().message;
      ASSERT_EQ(batches->front().get_index(), index);
    }
  };
  const std::jthread first_reader(read_recent_batches, 1);
  const std::jthread second_reader(read_recent_batches, 2);
  const std::jthread maintenance([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::yield())
      ASSERT_TRUE(volume->grow_file() && volume->scrub_step());
  });

  for (uint64_t step = 1; step <= 300; ++step) {
    std::vector<StoreCommand> commands;
    for (StoreHandle handle = 0; handle < kStoreCount; ++handle) {
      std::vector<LogPosition>& log = ends[handle];
      if (step % 11 == 0) {
        log.resize(log.size() - 3);
        commands.push_back({handle, TruncateLog{log.back()}});
      }
      const Batch batch = create_batch(log.back(), std::string(step + 9'000 * handle, 'r'));
      log.push_back(batch.get_end());
      commands.push_back({handle, AppendBatch{batch}});
      if (step % 22 == 20)
        commands.push_back(
            {handle, SaveSnapshot{{log[log.size() - 5], log[log.size() - 5], SharedBytes("state")}}});
    }
    volume->submit_commands(commands);
    for (size_t pending_count = commands.size(); pending_count > 0;) {
      for (const StoreAdvance& advance : list_advances(volume->flush().value())) {
        durable_indexes[advance.handle] = advance.progress.durable_end.batch_index.value;
        pending_count -= advance.command_count;
      }
    }
  }
}

}  // namespace
}  // namespace rwal
