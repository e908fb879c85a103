#include "replica/log/log_state.h"

#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>

namespace rwal {
namespace {

constexpr uint64_t kMaxGenerations = 8;

void add_commits(WriterTable& table, uint64_t generation, const SequenceRun& run,
                 uint64_t released_sequence = 0) {
  table.apply_commits({.commit_count = run.commit_count,
                       .generation = generation,
                       .first_sequence = run.first_sequence,
                       .released_sequence = released_sequence},
                      run.first_lsn, kMaxGenerations);
}

TEST(WriterTableTest, KeepsLsnsUntilTheWriterReleasesThem) {
  WriterTable table;
  table.apply_open({.writer_id = 9, .generation = 1}, kMaxGenerations);
  add_commits(table, 1, {1, 2, Lsn{1}});
  add_commits(table, 1, {3, 2, Lsn{10}});
  add_commits(table, 1, {5, 1, Lsn{20}}, 3);
  const Generation& generation = *table.find_generation(1);
  EXPECT_EQ(generation.find_lsn(2), std::nullopt);
  EXPECT_EQ(generation.find_lsn(4), Lsn{11});
  EXPECT_EQ(generation.find_lsn(5), Lsn{20});
  EXPECT_EQ(generation.find_lsn(6), std::nullopt);
  EXPECT_EQ(table.run_count, 2);
}

TEST(WriterTableTest, ClosesEveryGenerationOfTheFencedHolder) {
  WriterTable table;
  table.apply_open({.writer_id = 9, .generation = 1, .name = "engine"}, kMaxGenerations);
  table.apply_open({.writer_id = 9, .generation = 2, .name = "engine"}, kMaxGenerations);
  EXPECT_FALSE(table.find_generation(1)->is_closed);
  table.apply_open({.writer_id = 11, .generation = 3, .name = "engine"}, kMaxGenerations);
  EXPECT_TRUE(table.find_generation(1)->is_closed);
  EXPECT_TRUE(table.find_generation(2)->is_closed);
  EXPECT_FALSE(table.find_generation(3)->is_closed);
  EXPECT_EQ(table.check_name_holder("engine", 9).error().code, ErrorCode::kWriterFenced);
}

TEST(WriterTableTest, StaysBoundedAndKeepsTheActiveGeneration) {
  WriterTable table;
  for (uint64_t index = 1; index <= 1000; ++index) {
    table.apply_open({.writer_id = index, .generation = index}, kMaxGenerations);
    add_commits(table, 1, {index, 1, Lsn{2 * index}});
    ASSERT_LE(table.generations.size(), kMaxGenerations);
    ASSERT_LE(table.run_count, 8 * kMaxGenerations);
  }
  EXPECT_EQ(table.find_generation(1)->find_lsn(1000), Lsn{2000});
  EXPECT_EQ(table.find_generation(2), nullptr);
}

TEST(WriterTableTest, BurstOfAnotherWriterExpiresNoRunOfWriterWithFewRuns) {
  WriterTable table;
  for (const uint64_t index : {1, 2})
    table.apply_open({.writer_id = index, .generation = index}, kMaxGenerations);
  for (uint64_t index = 1; index <= 4; ++index) add_commits(table, 1, {index, 1, Lsn{2 * index}});
  for (uint64_t index = 1; index <= 1000; ++index) {
    add_commits(table, 2, {index, 1, Lsn{10 + 2 * index}});
    ASSERT_LE(table.run_count, 8 * kMaxGenerations);
  }
  for (uint64_t index = 1; index <= 4; ++index)
    EXPECT_EQ(table.find_generation(1)->find_lsn(index), Lsn{2 * index});
  EXPECT_EQ(table.find_generation(2)->find_lsn(1000), Lsn{2010});
}

// Release 0.1 wrote both byte strings: a batch with every type of control record, and the state after it.
TEST(LogStateTest, ReadsControlRecordsAndSnapshotsOfFormat1) {
  const std::string batch_hex =
      "411300d301000000c7020000000000000a00000000000000010000000000000001000000000000000100000000000000"
      "00000000000000000000000000000000300000003bb8e763000000000000000000000000000000000000000000000000"
      "0000000000000000000700000000000000020000006e3101000000020000006e3205000000000000000b000000666972"
      "73742073746172742b000000b6ab873f0000000000000000000000000000000000000000000000000000000000000000"
      "0109000000000000000100000000000000000000000000000006000000656e67696e6504000000000000000a00000098"
      "a7a384000000000000000000000000000000000000000000000000000000000000000002010000000000000000120000"
      "00ed6a334e00000000000000000000000000000000000000000000000000000000000000000305000000617564697402"
      "0000000000000010000000f06dd29d000000000000000000000000000000000000000000000000000000000000000003"
      "030000006f6c64010000000000000008000000c1e7ee8a00000000000000000000000000000000000000000000000000"
      "0000000000000004030000006f6c6425000000af3fe85b00000000000000000000000000000000000000000000000000"
      "000000000000000500000000000000000000000000000000010000000000000000000000000000000000000025000000"
      "7fc36f060000000000000000000000000000000000000000000000000000000000000000060000000000000000000000"
      "000000000002000000000000000000000000000000000000000c000000fe153a4f000000000000000000000000000000"
      "00000000000000000000000000000000000701060000006f757461676512000000326ae6930000000000000000000000"
      "00000000000000000000000000000000000000000008020000006e3406000000686f73743a3101";
  const std::string snapshot_hex =
      "01000000010000000000000001000000000000000000000000000000c702000000000000411300d30000000000000000"
      "000000000000000001000000000000000000000000000000000000000000000000000000000000000000000002000000"
      "000000000000000000000000000000000101000000010000000000000001000000000000000100000000000000070000"
      "0000000000020000006e3101000000020000006e3205000000000000000b000000666972737420737461727401000000"
      "050000006175646974020000000000000001000000020000006e34020000006e3406000000686f73743a310102000000"
      "000000000200000000000000010000000000000001000000010000000000000009000000000000000200000000000000"
      "020000000000000001010000000100000000000000020000000000000001000000000000000100000006000000656e67"
      "696e6509000000000000000400000000000000";
  LogState replayed;
  replayed.apply_batch(Batch::parse(SharedBytes(boost::algorithm::unhex(batch_hex))).value(),
                       kMaxGenerations);
  add_commits(replayed.writers, 1, {1, 2, Lsn{1}});
  const SharedBytes converted =
      create_snapshot(decode_log_state(SharedBytes(boost::algorithm::unhex(snapshot_hex))).value()).state;
  EXPECT_EQ(converted.view(), create_snapshot(replayed).state.view());

  const LogState state = decode_log_state(converted).value();
  EXPECT_EQ(state.history.at(0).start.cause, "first start");
  EXPECT_EQ(state.list_consumers().size(), 1);
  EXPECT_EQ(state.find_slowest_consumer().value().lsn, Lsn{2});
  EXPECT_EQ(state.trimmed.lsn, Lsn{1});
  EXPECT_EQ(state.archived.lsn, Lsn{2});
  EXPECT_TRUE(state.is_archive_overridden);
  EXPECT_TRUE(state.is_node_removed("n4"));
  EXPECT_TRUE(state.writers.check_name_holder("engine", 9));
  EXPECT_EQ(state.writers.generations.at(1).find_lsn(2), Lsn{2});
}

TEST(LogStateTest, RejectsAnUnknownSnapshotVersion) {
  std::string bytes(create_snapshot({}).state.view());
  bytes[0] = 99;
  EXPECT_EQ(decode_log_state(SharedBytes(bytes)).error().code, ErrorCode::kUnsupportedVersion);
}

}  // namespace
}  // namespace rwal
