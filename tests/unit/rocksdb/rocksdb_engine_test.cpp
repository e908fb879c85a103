#include "rocksdb_engine.h"

#include <gtest/gtest.h>
#include <rocksdb/convenience.h>

#include <array>
#include <memory>
#include <string>

namespace {

/// The parameter holds the database's options.
class RocksDbEngineTest : public testing::TestWithParam<std::string> {};

TEST_P(RocksDbEngineTest, RefusesExactlyTheOperationsThatItsDatabaseRejects) {
  std::array<rocksdb::WriteBatch, 3> batches;
  batches[0].Put("a", "value");
  batches[1].Merge("a", "value");
  batches[2].DeleteRange("a", "b");
  for (rocksdb::WriteBatch& batch : batches) {
    const std::unique_ptr<rocksdb::Env> environment(rocksdb::NewMemEnv(rocksdb::Env::Default()));
    rocksdb::Options options;
    ASSERT_TRUE(rocksdb::GetOptionsFromString({}, GetParam(), &options).ok());
    options.env = environment.get();
    options.create_if_missing = true;
    rocksdb::DB* pointer = nullptr;
    ASSERT_TRUE(rocksdb::DB::Open(options, "/database", &pointer).ok());
    const std::unique_ptr<rocksdb::DB> database(pointer);
    const bool is_accepted = RocksDbEngine(*database).check_operations(batch).has_value();
    const rocksdb::Status status = database->Write({}, &batch);
    EXPECT_EQ(is_accepted, status.ok()) << "has_merge=" << batch.HasMerge() << ": " << status.ToString();
  }
}

INSTANTIATE_TEST_SUITE_P(Options, RocksDbEngineTest,
                         testing::Values("", "merge_operator=stringappend",
                                         "plain_table_factory={user_key_len=0}"));

}  // namespace
