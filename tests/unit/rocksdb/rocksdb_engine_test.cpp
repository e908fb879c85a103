#include "rocksdb_engine.h"

#include <gtest/gtest.h>
#include <rocksdb/convenience.h>
#include <rocksdb/utilities/stackable_db.h>

#include <array>
#include <atomic>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <future>
#include <memory>
#include <string>
#include <unordered_map>
#include <utility>
#include <vector>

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

TEST(RocksDbCheckpointTest, FailsAfterBackupHasReplacedItsFiles) {
  for (const bool is_directory_removed : {true, false}) {
    std::string root = testing::TempDir() + "rocksdb-XXXXXX";
    ASSERT_NE(mkdtemp(root.data()), nullptr);
    const std::filesystem::path directory = root + "/database";
    const std::filesystem::path backup_directory = root + "/backup";
    const auto open_database = [&] {
      rocksdb::Options options;
      options.create_if_missing = true;
      rocksdb::DB* pointer = nullptr;
      EXPECT_TRUE(rocksdb::DB::Open(options, directory, &pointer).ok());
      return std::unique_ptr<rocksdb::DB>(pointer);
    };
    open_database();
    std::filesystem::copy(directory, backup_directory);
    std::unique_ptr<rocksdb::DB> database = open_database();
    ASSERT_TRUE(database);
    RocksDbEngine engine(*database);
    const auto write_and_save = [&] {
      EXPECT_TRUE(database->Put({}, "key", "value").ok());
      return engine.save_checkpoint({}).has_value();
    };
    EXPECT_TRUE(write_and_save());
    if (is_directory_removed) std::filesystem::remove_all(directory);
    std::filesystem::copy(
        backup_directory, directory,
        std::filesystem::copy_options::recursive | std::filesystem::copy_options::overwrite_existing);
    EXPECT_FALSE(write_and_save()) << "is_directory_removed=" << is_directory_removed;
    database.reset();
    std::filesystem::remove_all(root);
  }
}

TEST(RocksDbCheckpointTest, FailsAfterItsManifestIsOverwrittenInPlace) {
  for (const bool has_flush_before_save : {false, true}) {
    std::string directory = testing::TempDir() + "rocksdb-XXXXXX";
    ASSERT_NE(mkdtemp(directory.data()), nullptr);
    rocksdb::Options options;
    options.create_if_missing = options.disable_auto_compactions = true;
    rocksdb::DB* pointer = nullptr;
    ASSERT_TRUE(rocksdb::DB::Open(options, directory, &pointer).ok());
    std::unique_ptr<rocksdb::DB> database(pointer);
    std::filesystem::path manifest_path = directory;
    std::string manifest_name;
    std::ifstream(manifest_path / "CURRENT") >> manifest_name;
    manifest_path /= manifest_name;
    const uint64_t backup_size = std::filesystem::file_size(manifest_path);
    RocksDbEngine engine(*database);
    EXPECT_TRUE(database->Put({}, "key", "1").ok());
    EXPECT_TRUE(engine.save_checkpoint({}));
    // A backup of the same run has a prefix of that file.
    std::filesystem::resize_file(manifest_path, backup_size);
    EXPECT_TRUE(database->Put({}, "key", "2").ok());
    EXPECT_TRUE(!has_flush_before_save || database->Flush({}).ok());
    EXPECT_FALSE(engine.save_checkpoint({})) << "has_flush_before_save=" << has_flush_before_save;
    database.reset();
    std::filesystem::remove_all(directory);
  }
}

TEST(RocksDbCheckpointTest, SucceedsWhileDatabaseReplacesItsManifest) {
  const std::unique_ptr<rocksdb::Env> environment(rocksdb::NewMemEnv(rocksdb::Env::Default()));
  rocksdb::Options options;
  options.env = environment.get();
  options.create_if_missing = true;
  options.max_manifest_file_size = 1;
  rocksdb::DB* pointer = nullptr;
  ASSERT_TRUE(rocksdb::DB::Open(options, "/database", &pointer).ok());
  const std::unique_ptr<rocksdb::DB> database(pointer);
  RocksDbEngine engine(*database);
  for (int index = 0; index < 200; ++index) {
    ASSERT_TRUE(database->Put({}, "key", std::to_string(index)).ok());
    ASSERT_TRUE(engine.save_checkpoint({}));
  }
}

TEST(RocksDbCheckpointTest, FailsIfCurrentNamesHigherManifestOfBackup) {
  const std::unique_ptr<rocksdb::Env> environment(rocksdb::NewMemEnv(rocksdb::Env::Default()));
  rocksdb::Options options;
  options.env = environment.get();
  options.create_if_missing = true;
  rocksdb::DB* pointer = nullptr;
  ASSERT_TRUE(rocksdb::DB::Open(options, "/database", &pointer).ok());
  std::unique_ptr<rocksdb::DB> database(pointer);
  RocksDbEngine engine(*database);
  EXPECT_TRUE(engine.save_checkpoint({}));
  ASSERT_TRUE(rocksdb::WriteStringToFile(options.env, "backup", "/database/MANIFEST-000100").ok());
  ASSERT_TRUE(rocksdb::WriteStringToFile(options.env, "MANIFEST-000100\n", "/database/CURRENT").ok());
  ASSERT_TRUE(database->Put({}, "key", "value").ok());
  ASSERT_TRUE(rocksdb::WriteStringToFile(options.env, "backup", "/database/000099.sst").ok());
  EXPECT_FALSE(engine.save_checkpoint({}));
  database.reset();
  std::vector<std::string> files;
  ASSERT_TRUE(options.env->GetChildren("/database", &files).ok());
  std::erase_if(files, [](const std::string& file) { return !file.ends_with(".sst"); });
  EXPECT_EQ(files, std::vector<std::string>{"000099.sst"});
}

/// Blocks one MANIFEST rollover after it has replaced CURRENT, until `resume` is set.
struct BlockingRenameEnv : rocksdb::EnvWrapper {
  using EnvWrapper::EnvWrapper;

  rocksdb::Status RenameFile(const std::string& source, const std::string& destination) override {
    rocksdb::Status status = EnvWrapper::RenameFile(source, destination);
    if (destination.ends_with("/CURRENT") && should_block.exchange(false)) {
      blocked.set_value();
      resume.get_future().wait();
      SleepForMicroseconds(100'000);  // Simulates a slow sync of the directory.
    }
    return status;
  }

  std::atomic<bool> should_block = false;
  std::promise<void> blocked;
  std::promise<void> resume;
};

/// Sets `resume` at the first `SetOptions`, with which the engine waits for a rollover.
struct ResumingDatabase : rocksdb::StackableDB {
  using StackableDB::SetOptions;
  using StackableDB::StackableDB;

  rocksdb::Status SetOptions(rocksdb::ColumnFamilyHandle* column_family,
                             const std::unordered_map<std::string, std::string>& options) override {
    resume_rollover();
    return StackableDB::SetOptions(column_family, options);
  }

  void resume_rollover() {
    if (resume != nullptr) std::exchange(resume, nullptr)->set_value();
  }

  std::promise<void>* resume = nullptr;
};

TEST(RocksDbCheckpointTest, SucceedsIfCurrentNamesManifestOfRunningRollover) {
  const std::unique_ptr<rocksdb::Env> memory_environment(rocksdb::NewMemEnv(rocksdb::Env::Default()));
  BlockingRenameEnv environment(memory_environment.get());
  rocksdb::Options options;
  options.env = &environment;
  options.create_if_missing = true;
  options.max_manifest_file_size = 1;
  rocksdb::DB* pointer = nullptr;
  ASSERT_TRUE(rocksdb::DB::Open(options, "/database", &pointer).ok());
  ResumingDatabase database(pointer);
  database.resume = &environment.resume;
  ASSERT_TRUE(database.Put({}, "key", "value").ok());
  environment.should_block = true;
  rocksdb::FlushOptions flush_options;
  flush_options.wait = false;
  ASSERT_TRUE(pointer->Flush(flush_options).ok());
  environment.blocked.get_future().wait();
  EXPECT_TRUE(RocksDbEngine(database).save_checkpoint({}));
  database.resume_rollover();
}

}  // namespace
