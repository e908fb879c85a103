#include <gtest/gtest.h>

#include "replica/log/log_state.h"

namespace rwal {
namespace {

ChainPoint create_point(uint64_t index) {
  return {{.batch_index = {index}, .lsn = {index}, .offset = 100 * index}, Digest{1}};
}

class ArchiveStateTest : public testing::Test {
 protected:
  void apply_record(const ControlRecord& record) { state_.apply_record(record, /*max_generation_count=*/1); }
  void record_archived(uint64_t index) {
    apply_record(ArchiveRecord{create_point(index).position, Digest{1}});
  }

  LogState state_;
};

TEST_F(ArchiveStateTest, RewindsToTheTrimPositionAfterThinningItsPoints) {
  for (uint64_t index = 10; index <= 10'000; index += 10) record_archived(index);
  EXPECT_LE(state_.archive.points.size(), 128);
  const LogPosition trim = state_.archive.align_trim(create_point(5005).position);
  EXPECT_GE(trim.batch_index.value, 5005);
  EXPECT_LE(trim.batch_index.value, 5005 + 2 * 10'000 / 128);
  apply_record(TrimRecord{trim});
  apply_record(ArchiveRewindRecord{});
  EXPECT_EQ(state_.archived, trim);
  EXPECT_EQ(state_.get_archive_view().head, create_point(trim.batch_index.value));
}

TEST_F(ArchiveStateTest, RewindsBelowTheFirstRangeAfterALateStartOrAGap) {
  for (const uint64_t trim_index : {40, 200}) {
    const ChainPoint head = state_.get_archive_view().head;
    apply_record(TrimRecord{create_point(trim_index).position});
    record_archived(trim_index + 10);
    record_archived(trim_index + 20);
    EXPECT_EQ(state_.archive.find_live_start(state_.trimmed), state_.trimmed);
    apply_record(ArchiveRewindRecord{BatchIndex{trim_index}});
    EXPECT_EQ(state_.get_archive_view().head, head);
    record_archived(trim_index + 20);
  }
}

TEST_F(ArchiveStateTest, StartsTheChainOfALegacyArchiveAtTheTrimPosition) {
  apply_record(ArchiveRecord{create_point(90).position});
  apply_record(TrimRecord{create_point(40).position});
  ASSERT_TRUE(state_.needs_chain_start());
  apply_record(ArchiveRewindRecord{});
  EXPECT_FALSE(state_.needs_chain_start());
  EXPECT_EQ(state_.get_archive_view(), create_legacy_view(state_.trimmed));
}

TEST_F(ArchiveStateTest, ExpiryTrimsTheLiveLogAndCountsAsRecordedBeforeItsBatchIsSealed) {
  record_archived(90);
  apply_record(ArchiveExpiryRecord{create_point(40)});
  EXPECT_EQ(state_.trimmed.lsn, Lsn{40});
  EXPECT_FALSE(state_.has_archived_prefix());
  EXPECT_GT(state_.archive.expiry_index, BatchIndex{40});
  apply_record(ArchiveRewindRecord{});
  EXPECT_EQ(state_.get_archive_view().head, create_point(40));
}

}  // namespace
}  // namespace rwal
