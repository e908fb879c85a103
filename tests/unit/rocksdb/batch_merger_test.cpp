#include "batch_merger.h"

#include <gtest/gtest.h>
#include <rocksdb/convenience.h>
#include <rocksdb/db.h>
#include <rocksdb/merge_operator.h>

#include <map>
#include <random>

namespace {

/// Its merge operator appends, so the state depends on the order of the operations.
std::unique_ptr<rocksdb::DB> open_database(rocksdb::Env& environment, const std::string& path) {
  rocksdb::Options options;
  options.env = &environment;
  options.create_if_missing = true;
  EXPECT_TRUE(rocksdb::MergeOperator::CreateFromString({}, "stringappend", &options.merge_operator).ok());
  rocksdb::DB* database = nullptr;
  EXPECT_TRUE(rocksdb::DB::Open(options, path, &database).ok());
  return std::unique_ptr<rocksdb::DB>(database);
}

std::map<std::string, std::string> read_entries(rocksdb::DB& database) {
  std::map<std::string, std::string> entries;
  const std::unique_ptr<rocksdb::Iterator> entry(database.NewIterator({}));
  for (entry->SeekToFirst(); entry->Valid(); entry->Next())
    entries.emplace(entry->key().ToString(), entry->value().ToString());
  return entries;
}

rocksdb::WriteBatch generate_batch(std::mt19937& random) {
  rocksdb::WriteBatch batch;
  for (size_t count = random() % 5; count != 0; --count) {
    const std::string key = std::to_string(random() % 6);
    const std::string value = std::to_string(random());
    if (const size_t percentile = random() % 100; percentile < 45) {
      batch.Put(key, value);
    } else if (percentile < 75) {
      batch.Merge(key, value);
    } else if (percentile < 85) {
      batch.Delete(key);
    } else if (percentile < 92) {
      batch.Put(value, value);
      batch.SingleDelete(value);
    } else {
      batch.DeleteRange(std::min(key, value), std::max(key, value));
    }
  }
  return batch;
}

TEST(BatchMergerTest, MergedBatchHasTheEffectOfItsBatchesInOrder) {
  const std::unique_ptr<rocksdb::Env> environment(rocksdb::NewMemEnv(rocksdb::Env::Default()));
  const auto expected_database = open_database(*environment, "/expected");
  const auto actual_database = open_database(*environment, "/actual");
  for (uint32_t seed = 0; seed < 100; ++seed) {
    std::mt19937 random(seed);
    BatchMerger merger;
    for (size_t count = random() % 20; count != 0; --count) {
      rocksdb::WriteBatch batch = generate_batch(random);
      ASSERT_TRUE(merger.add_batch(batch.Data()).ok());
      ASSERT_TRUE(expected_database->Write({}, &batch).ok());
    }
    rocksdb::WriteBatch merged_batch = merger.merge_batches();
    ASSERT_TRUE(actual_database->Write({}, &merged_batch).ok());
    ASSERT_EQ(read_entries(*actual_database), read_entries(*expected_database)) << "seed=" << seed;
  }
}

TEST(BatchMergerTest, OmitsPutThatTheNextOperationOnItsKeyOverwrites) {
  rocksdb::WriteBatch batch;
  for (const char* key : {"b", "a", "b"}) batch.Put(key, "value");
  BatchMerger merger;
  ASSERT_TRUE(merger.add_batch(batch.Data()).ok());
  EXPECT_EQ(merger.merge_batches().Count(), 2U);
}

TEST(BatchMergerTest, RejectsTruncatedBatchAndReversedRange) {
  rocksdb::WriteBatch batch;
  batch.Put("key", "value");
  for (size_t size = 0; size < batch.GetDataSize(); ++size)
    EXPECT_FALSE(BatchMerger().add_batch(batch.Data().substr(0, size)).ok()) << "size=" << size;
  batch.DeleteRange("b", "a");
  EXPECT_TRUE(BatchMerger().add_batch(batch.Data()).IsInvalidArgument());
}

}  // namespace
