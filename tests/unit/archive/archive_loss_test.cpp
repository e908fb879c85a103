#include "archive/audit/archive_expiry.h"
#include "archive/upload/store_check.h"
#include "unit/archive/archive_fixture.h"

namespace rwal {
namespace {

class ArchiveLossTest : public ArchiveTest {
 protected:
  static constexpr size_t kBatchCount = 300;

  ArchiveLossTest() {
    options_.object_bytes = kKiB;
    epochs_.push_back(start_epoch(0, Duration(1)));
  }

  /// Replaces the batches after `prefix_count`. The first new one has an epoch start with `unix_time`.
  EpochHistoryEntry start_epoch(size_t prefix_count, Duration unix_time, Duration batch_time_offset = {}) {
    const EpochStartRecord start{.log_id = kLogId, .primary = "n1", .unix_time = unix_time};
    const LogPosition previous = get_position(log_, prefix_count);
    BatchBuilder builder;
    builder.add_control_record(start);
    log_.resize(prefix_count);
    log_.push_back(
        builder.build(previous, Epoch{1}, {}, get_batch_time(prefix_count + 1) + batch_time_offset));
    log_ = fork_log(log_, prefix_count + 1, kBatchCount, static_cast<uint32_t>(unix_time.count()));
    return {Epoch{1}, previous.batch_index + 1, previous.lsn + 1, start};
  }

  std::map<Lsn, Lsn> run_scan_pass() {
    const ChainPoint head = get_point(kBatchCount);
    do {
      scan_ =
          check_store(store_, log_id_,
                      {.view = {head}, .live_start = head.position, .loss_scan = scan_, .epochs = epochs_})
              .value()
              .loss_scan;
    } while (scan_.scanned_lsn != Lsn{});
    return scan_.lost_ranges;
  }

  /// Returns the first and last lsn of each deleted range.
  std::map<Lsn, Lsn> delete_random_objects(const std::vector<ObjectName>& names, uint32_t seed) {
    std::mt19937 random(seed);
    std::map<Lsn, Lsn> ranges;
    bool is_lost = seed % 2 == 0;
    for (const ObjectName& name : names) {
      is_lost ^= random() % (2 + seed) == 0;
      if (!is_lost) continue;
      EXPECT_TRUE(delete_object_and_index_entry(store_, name));
      if (name.first_lsn > name.last_lsn) continue;
      const bool extends_range = !ranges.empty() && ranges.rbegin()->second + 1 == name.first_lsn;
      (extends_range ? ranges.rbegin()->second : ranges[name.first_lsn]) = name.last_lsn;
    }
    return ranges;
  }

  ArchiveReader create_reader() {
    ArchiveReader reader = create_node_reader(kBatchCount);
    reader.set_epoch_history(epochs_);
    return reader;
  }

  std::vector<EpochHistoryEntry> epochs_;
  LossScan scan_;
};

TEST_F(ArchiveLossTest, ReadsEachRemainingObjectAndReportsExactlyTheOthers) {
  upload_range(0, kBatchCount);
  const std::vector<ObjectName> names = list_names();
  const auto objects = store_.get_objects();
  for (uint32_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    store_.get_objects() = objects;
    const std::map<Lsn, Lsn> expected_ranges = delete_random_objects(names, seed);
    ArchiveReader reader = create_reader();
    for (const ObjectName& name : names)
      ASSERT_EQ(reader.read_batches({name.last_batch_index}).has_value(),
                store_.get_objects().contains(name.format_data_key()));
    ASSERT_EQ(run_scan_pass(), expected_ranges);
  }
}

TEST_F(ArchiveLossTest, SearchAndExpiryUseEachRemainingObject) {
  upload_range(0, kBatchCount);
  const std::vector<ObjectName> names = list_names();
  const auto objects = store_.get_objects();
  const TimeRun run{BatchIndex{1},     BatchIndex{kBatchCount},    Lsn{1}, log_.back().get_end().lsn,
                    get_batch_time(1), get_batch_time(kBatchCount)};
  for (uint32_t seed = 0; seed < 12; ++seed) {
    store_.get_objects() = objects;
    delete_random_objects(names, seed);
    ArchiveReader reader = create_reader();
    BatchIndex expected_end;
    for (const ObjectName& name : names) {
      SCOPED_TRACE(fmt::format("seed={} key={}", seed, name.format_data_key()));
      const bool is_stored = store_.get_objects().contains(name.format_data_key());
      if (is_stored) expected_end = name.first_batch_index - 1;
      // Consecutive batches can have equal times.
      for (uint64_t index = name.first_batch_index.value; index <= name.last_batch_index.value; ++index) {
        const Duration cutoff = get_batch_time(index);
        if (index > 1 && get_batch_time(index - 1) == cutoff) continue;
        const auto batch = reader.find_batch_at_time(cutoff);
        ASSERT_EQ(is_damage(batch), !is_stored);
        ASSERT_EQ(batch.value_or(std::nullopt).value_or(Batch()).get_index().value, is_stored ? index : 0);
        ASSERT_EQ(find_first_recent_object(reader, {&run, 1}, cutoff).value(), expected_end + 1);
      }
      const auto is_kept = [&](const ChainPoint& point) {
        return point.get_index() >= name.last_batch_index;
      };
      ASSERT_EQ(find_expiry_end(reader, is_kept).value(), get_point(expected_end.value));
      if (is_stored) expected_end = name.last_batch_index;
    }
  }
}

TEST_F(ArchiveLossTest, RejectsUnlinkedObjectsOfAnotherBranchWithTheSameEpochNumber) {
  upload_range(0, 50);
  start_epoch(50, Duration(2));
  upload_range(50, 100);
  epochs_.push_back(start_epoch(50, Duration(3)));
  upload_range(150, kBatchCount);
  ArchiveReader reader = create_reader();
  for (uint64_t index = 1; index <= kBatchCount; ++index)
    ASSERT_EQ(reader.read_batches({BatchIndex{index}}).has_value(), index <= 50 || index > 150) << index;
  EXPECT_THAT(run_scan_pass(),
              testing::ElementsAre(std::pair(get_position(log_, 50).lsn + 1, get_position(log_, 150).lsn)));
}

TEST_F(ArchiveLossTest, RejectsALaterBranchWhoseEpochStartIsLost) {
  upload_range(0, 50);
  const Log original = log_;
  log_.resize(50);
  while (log_.size() < 100) {
    BatchBuilder builder;
    builder.add_control_record(CheckpointRecord{.consumer = "copy"});
    log_.push_back(builder.build(log_.back().get_end(), Epoch{1}, {}, get_batch_time(2 * kBatchCount)));
  }
  upload_range(60, 100);
  log_ = original;
  upload_range(150, kBatchCount);
  EXPECT_TRUE(is_damage(create_reader().read_batches({BatchIndex{80}})));
}

TEST_F(ArchiveLossTest, RejectsAConcurrentBranchWhoseEpochStartIsLost) {
  upload_range(0, 50);
  start_epoch(50, Duration(2));
  upload_range(60, 100);
  epochs_.push_back(start_epoch(50, Duration(3)));
  upload_range(150, kBatchCount);
  ArchiveReader reader = create_reader();
  for (uint64_t index = 1; index <= kBatchCount; ++index)
    ASSERT_EQ(reader.read_batches({BatchIndex{index}}).has_value(), index <= 50 || index > 150) << index;
}

TEST_F(ArchiveLossTest, RejectsAConcurrentCopyThatHasItsOwnFirstEpoch) {
  const Log original = log_;
  start_epoch(0, Duration(2), Duration(-1));
  upload_range(60, 100);
  log_ = original;
  upload_range(150, kBatchCount);
  EXPECT_TRUE(is_damage(create_reader().read_batches({BatchIndex{80}})));
}

TEST_F(ArchiveLossTest, AcceptsAnUnlinkedObjectThatContinuesAnExpiryWithinItsEpoch) {
  epochs_.push_back(start_epoch(1, Duration(2)));
  upload_range(0, kBatchCount);
  const std::vector<ObjectName> names = list_names();
  ASSERT_GT(names.size(), 26);
  for (size_t index = 0; index < 15; ++index) {
    epochs_.back().start_batch_index = names[index].last_batch_index;
    extent_.expired = get_point(names[index].last_batch_index.value);
    ASSERT_TRUE(delete_object_and_index_entry(store_, names[index]));
    const auto objects = store_.get_objects();
    for (const ObjectName& name : std::span(names).subspan(index + 3, 8))
      ASSERT_TRUE(delete_object_and_index_entry(store_, name));
    EXPECT_TRUE(create_reader().read_batches({names[index + 2].last_batch_index})) << index;
    store_.get_objects() = objects;
  }
}

TEST_F(ArchiveLossTest, AcceptsAnUnlinkedObjectThatSharesALinkWithinItsEpoch) {
  epochs_.push_back(start_epoch(1, Duration(2)));
  upload_range(0, kBatchCount);
  const std::vector<ObjectName> names = list_names();
  ASSERT_GT(names.size(), 26);
  for (const size_t index : {0, 1, 19, 20, 21, 22, 23})
    ASSERT_TRUE(delete_object_and_index_entry(store_, names[index]));
  ASSERT_TRUE(is_damage(create_node_reader(kBatchCount).read_batches({names[18].last_batch_index})));
  EXPECT_TRUE(create_reader().read_batches({names[18].last_batch_index}));
}

TEST_F(ArchiveLossTest, ReportsLostObjectsAmongObjectsInColdStorage) {
  upload_range(0, kBatchCount);
  std::vector<ObjectName> names = list_names();
  for (const ObjectName& name : names) store_.cold_keys.insert(name.format_data_key());
  EXPECT_THAT(run_scan_pass(), testing::IsEmpty());
  names.pop_back();
  const std::map<Lsn, Lsn> expected_ranges = delete_random_objects(names, /*seed=*/2);
  EXPECT_EQ(run_scan_pass(), expected_ranges);
}

}  // namespace
}  // namespace rwal
