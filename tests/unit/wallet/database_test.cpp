#include "wallet/database.h"

#include <gtest/gtest.h>
#include <sqlite3.h>
#include <sys/resource.h>

#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <fstream>

#include "wallet/engine.h"
#include "wallet/log_entries.h"

namespace rwal::wallet {
namespace {

constexpr LogId kLogId{0xfedc'ba98'7654'3210};

class DatabaseTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_NE(mkdtemp(directory_.data()), nullptr);
    path_ = directory_ + "/wallet.db";
    write_transactions({{1, 7, TransactionKind::kDeposit, 100}, {2, 3, TransactionKind::kPayout, 5}}, Lsn{2});
    write_transactions({{4, 7, TransactionKind::kBet, 30}, {3, 7, TransactionKind::kBet, 71}}, Lsn{5});
  }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  void write_transactions(const std::vector<Transaction>& transactions, Lsn lsn,
                          uint64_t window_size = kIdWindowSize) {
    std::vector<LedgerEntry> entries;
    entries.reserve(transactions.size());
    for (const Transaction& transaction : transactions) {
      entries.push_back(source_.execute_transaction(transaction).value());
    }
    ASSERT_TRUE(
        Database::open_for_writing(path_).value().write_checkpoint(entries, {kLogId, lsn}, window_size));
  }

  void modify_database(const char* sql) {
    sqlite3* connection = nullptr;
    ASSERT_EQ(sqlite3_open(path_.c_str(), &connection), SQLITE_OK);
    EXPECT_EQ(sqlite3_exec(connection, sql, nullptr, nullptr, nullptr), SQLITE_OK);
    sqlite3_close(connection);
  }

  void remove_columns_after_release_0_3() {
    modify_database(
        "DROP TRIGGER invalidate_checksum; DROP TABLE fingerprints; DROP TABLE receipt_order; DROP TABLE "
        "expired_ids; "
        "ALTER TABLE checkpoint DROP COLUMN checksum; ALTER TABLE checkpoint DROP COLUMN window_start_id");
  }

  Result<Position> load_ledger(const std::string& path) {
    return Database::open_for_reading(path).value().load_checkpoint(loaded_);
  }

  std::string directory_ = testing::TempDir() + "wallet-XXXXXX";
  std::string path_;
  Ledger source_;
  Ledger loaded_;
};

TEST_F(DatabaseTest, RestoresBalancesAndReceipts) {
  EXPECT_EQ(load_ledger(path_).value(), (Position{kLogId, Lsn{5}}));
  EXPECT_EQ(loaded_.get_balance(7), 70);
  EXPECT_EQ(loaded_.get_balance(3), 5);
  for (uint64_t id = 1; id <= 5; ++id) EXPECT_EQ(loaded_.find_receipt(id), source_.find_receipt(id));
}

TEST_F(DatabaseTest, ReadsAndUpgradesFileWithoutLogId) {
  remove_columns_after_release_0_3();
  modify_database("ALTER TABLE checkpoint DROP COLUMN log_id");
  EXPECT_EQ(load_ledger(path_).value(), (Position{LogId{}, Lsn{5}}));
  write_transactions({{5, 7, TransactionKind::kPayout, 1}}, Lsn{6});
  loaded_ = {};
  EXPECT_EQ(load_ledger(path_).value(), (Position{kLogId, Lsn{6}}));
  EXPECT_EQ(loaded_.get_balance(7), 71);
}

TEST_F(DatabaseTest, UpgradeKeepsWindowAndReceiptsOfFileWithoutChecksum) {
  write_transactions({{kIdWindowSize + 4, 7, TransactionKind::kPayout, 1}}, Lsn{6}, 3);
  remove_columns_after_release_0_3();
  write_transactions({}, Lsn{7});
  ASSERT_TRUE(load_ledger(path_));
  EXPECT_TRUE(loaded_.is_expired(0) && loaded_.is_expired(2));
  EXPECT_FALSE(loaded_.is_expired(5));
  EXPECT_EQ(loaded_.find_receipt(4), (Receipt{4, 70}));
  EXPECT_FALSE(loaded_.has_id_conflict({4, 7, TransactionKind::kBet, 30}));
}

TEST_F(DatabaseTest, KeepsCheckpointThatPreviousReleaseWritesAfterRollback) {
  // The statements of release 0.3 for a payout of 1 with id=5.
  modify_database(
      "INSERT INTO accounts VALUES (7, 71, 1, 0) ON CONFLICT DO UPDATE SET balance = 71, credits = credits + "
      "1; "
      "INSERT INTO receipts VALUES (5, x'05000000000000004700000000000000'); "
      "UPDATE checkpoint SET log_id = log_id, lsn = 6, total_balance = total_balance + 1");
  ASSERT_EQ(load_ledger(path_), (Position{kLogId, Lsn{6}}));
  write_transactions({{6, 3, TransactionKind::kPayout, 1}}, Lsn{7});
  loaded_ = {};
  ASSERT_EQ(load_ledger(path_), (Position{kLogId, Lsn{7}}));
  EXPECT_EQ(loaded_.find_receipt(5), (Receipt{5, 71}));
  EXPECT_TRUE(loaded_.has_id_conflict({2, 4, TransactionKind::kPayout, 5}));
  modify_database("DELETE FROM receipts WHERE highest_id = 5");
  loaded_ = {};
  EXPECT_FALSE(load_ledger(path_));
}

TEST_F(DatabaseTest, RollbackMovesWindowOnlyPastReceiptsThatPreviousReleaseMayHaveDeleted) {
  const auto has_window_moved = [&] {
    write_transactions({}, Lsn{9});
    loaded_ = {};
    EXPECT_TRUE(load_ledger(path_));
    return loaded_.is_expired(kIdWindowSize - 1) && !loaded_.is_expired(kIdWindowSize);
  };
  write_transactions({{100 * kIdWindowSize, 7, TransactionKind::kPayout, 1}}, Lsn{6});
  // The statements of release 0.3 for no transaction, and then for declined bets with id=5 and id=2^26.
  const std::string update = "UPDATE checkpoint SET total_balance = total_balance";
  modify_database(update.c_str());
  EXPECT_FALSE(has_window_moved());
  modify_database(
      ("INSERT INTO receipts VALUES (5, x'0500000000000000ffffffffffffffff'); " + update).c_str());
  EXPECT_FALSE(has_window_moved());
  EXPECT_FALSE(loaded_.is_expired(0));
  EXPECT_EQ(loaded_.find_receipt(4), (Receipt{4, 70}));
  modify_database(("DELETE FROM receipts WHERE highest_id < 33554432; "
                   "INSERT INTO receipts VALUES (67108864, x'0000000400000000ffffffffffffffff'); " +
                   update)
                      .c_str());
  EXPECT_TRUE(has_window_moved());
}

TEST_F(DatabaseTest, CheckpointFailsAfterItsFileIsOverwritten) {
  const std::string backup_path = directory_ + "/backup.db";
  std::filesystem::copy(path_, backup_path);
  // The copy below must get another modification time, also within one tick of the clock.
  std::filesystem::last_write_time(path_, std::filesystem::last_write_time(path_) - std::chrono::hours(1));
  Database instance = Database::open_for_writing(path_).value();
  ASSERT_TRUE(instance.write_checkpoint({}, {kLogId, Lsn{6}}));
  std::filesystem::copy(backup_path, path_, std::filesystem::copy_options::overwrite_existing);
  EXPECT_FALSE(instance.write_checkpoint({}, {kLogId, Lsn{7}}));
}

TEST_F(DatabaseTest, InstanceDoesNotModifyBackupThatOverwritesItsFile) {
  const std::string backup_path = directory_ + "/backup.db";
  ASSERT_TRUE(Database::open_for_reading(path_).value().copy_checkpoint(backup_path));
  write_transactions({{5, 7, TransactionKind::kPayout, 1}}, Lsn{6});
  for (const bool writes_checkpoint : {true, false}) {
    {
      Database instance = Database::open_for_writing(path_).value();
      ASSERT_TRUE(instance.write_checkpoint({}, {kLogId, Lsn{7}}));
      std::filesystem::copy(backup_path, path_, std::filesystem::copy_options::overwrite_existing);
      EXPECT_FALSE(writes_checkpoint && instance.write_checkpoint({}, {kLogId, Lsn{8}}));
    }
    loaded_ = {};
    EXPECT_EQ(Database::open_for_writing(path_).value().load_checkpoint(loaded_), (Position{kLogId, Lsn{5}}));
  }
}

TEST_F(DatabaseTest, CheckpointFailsAfterOverwriteThatKeepsModificationTime) {
  const std::string backup_path = directory_ + "/backup.db";
  ASSERT_TRUE(Database::open_for_reading(path_).value().copy_checkpoint(backup_path));
  Database instance = Database::open_for_writing(path_).value();
  ASSERT_TRUE(instance.write_checkpoint({}, {kLogId, Lsn{6}}));
  const auto modification_time = std::filesystem::last_write_time(path_);
  std::filesystem::copy(backup_path, path_, std::filesystem::copy_options::overwrite_existing);
  std::filesystem::last_write_time(path_, modification_time);
  EXPECT_FALSE(instance.write_checkpoint({}, {kLogId, Lsn{7}}));
}

TEST_F(DatabaseTest, CheckpointFailsAfterItsWriteAheadLogIsOverwritten) {
  using std::filesystem::copy_options;
  // With the shared memory file, SQLite returns to the earlier checkpoint. Without it, the log gets a gap.
  for (const bool restores_shared_memory : {true, false}) {
    const std::string path = directory_ + (restores_shared_memory ? "/first.db" : "/second.db");
    Database instance = Database::open_for_writing(path).value();
    ASSERT_TRUE(instance.write_checkpoint({}, {kLogId, Lsn{1}}));
    for (const char* suffix : {"-wal", "-shm"})
      std::filesystem::copy(path + suffix, path + suffix + "-backup");
    const LedgerEntry entry{{5, 7, TransactionKind::kPayout, 1}, 1};
    ASSERT_TRUE(instance.write_checkpoint({&entry, 1}, {kLogId, Lsn{2}}));
    const auto modification_time = std::filesystem::last_write_time(path + "-wal");
    std::filesystem::copy(path + "-wal-backup", path + "-wal", copy_options::overwrite_existing);
    if (restores_shared_memory)
      std::filesystem::copy(path + "-shm-backup", path + "-shm", copy_options::overwrite_existing);
    // Each case leaves only one sign of the overwrite.
    std::filesystem::last_write_time(path + "-wal",
                                     modification_time - std::chrono::hours(restores_shared_memory ? 0 : 1));
    EXPECT_FALSE(instance.write_checkpoint({}, {kLogId, Lsn{3}})) << path;
  }
}

TEST_F(DatabaseTest, ExpiresOldestReceiptsWhateverTheirIds) {
  write_transactions({{100 * kIdWindowSize, 7, TransactionKind::kPayout, 1}}, Lsn{6});
  write_transactions({{5, 7, TransactionKind::kPayout, 1}}, Lsn{7}, /*window_size=*/1);
  modify_database(
      "CREATE TEMP TABLE remaining (receipt_count CHECK (receipt_count = 1)); "
      "INSERT INTO remaining SELECT sum(length(array)) / 16 FROM receipts");
  write_transactions({}, Lsn{8});
  ASSERT_TRUE(load_ledger(path_));
  EXPECT_TRUE(loaded_.is_expired(1) && loaded_.is_expired(4) && loaded_.is_expired(100 * kIdWindowSize));
  EXPECT_EQ(loaded_.find_receipt(5), (Receipt{5, 72}));
  EXPECT_TRUE(loaded_.execute_transaction({6, 7, TransactionKind::kPayout, 1}));
}

TEST_F(DatabaseTest, ExpiresAllIdsBelowWindowIfSetOfExpiredIdsIsDamaged) {
  write_transactions({{10, 7, TransactionKind::kPayout, 1}}, Lsn{6});
  write_transactions({{20, 7, TransactionKind::kPayout, 1}}, Lsn{7}, /*window_size=*/1);
  modify_database("UPDATE expired_ids SET array = substr(array, 1, 16)");
  ASSERT_TRUE(load_ledger(path_));
  EXPECT_TRUE(loaded_.is_expired(9) && loaded_.is_expired(10));
  EXPECT_FALSE(loaded_.is_expired(11));
}

TEST_F(DatabaseTest, ExpiresReceiptsOfFileWithoutTheirOrder) {
  modify_database("DROP TABLE receipt_order; DROP TABLE expired_ids");
  ASSERT_TRUE(load_ledger(path_));
  write_transactions({{5, 7, TransactionKind::kPayout, 1}}, Lsn{6}, /*window_size=*/3);
  loaded_ = {};
  ASSERT_TRUE(load_ledger(path_));
  EXPECT_TRUE(loaded_.is_expired(2));
  EXPECT_EQ(loaded_.find_receipt(4), (Receipt{4, 70}));
}

TEST_F(DatabaseTest, RefusesSecondWriterAfterItsFileIsReplaced) {
  const Database instance = Database::open_for_writing(path_).value();
  std::filesystem::remove(path_);
  const Result<Database> second = Database::open_for_writing(path_);
  ASSERT_FALSE(second);
  EXPECT_EQ(second.error().code, ErrorCode::kAlreadyExists);
}

TEST_F(DatabaseTest, RestoresFingerprintsAndReceiptsBelowDistantId) {
  write_transactions({{100 * kIdWindowSize, 7, TransactionKind::kPayout, 1}}, Lsn{6});
  ASSERT_TRUE(load_ledger(path_));
  EXPECT_FALSE(loaded_.has_id_conflict({2, 3, TransactionKind::kPayout, 5}));
  EXPECT_TRUE(loaded_.has_id_conflict({2, 4, TransactionKind::kPayout, 5}));
  EXPECT_TRUE(loaded_.has_id_conflict({2, 3, TransactionKind::kDeposit, 5}));
  EXPECT_TRUE(loaded_.has_id_conflict({2, 3, TransactionKind::kPayout, 6}));
}

TEST_F(DatabaseTest, RestoredBackupIgnoresWriteAheadLogOfKilledInstance) {
  const std::string backup_path = directory_ + "/backup.db";
  ASSERT_TRUE(Database::open_for_reading(path_).value().copy_checkpoint(backup_path));
  {
    Database instance = Database::open_for_writing(path_).value();
    const LedgerEntry entry{{5, 7, TransactionKind::kPayout, 1}, 71};
    ASSERT_TRUE(instance.write_checkpoint({&entry, 1}, {kLogId, Lsn{6}}));
    std::filesystem::copy(path_ + "-wal", directory_ + "/wal");
  }
  std::filesystem::rename(directory_ + "/wal", path_ + "-wal");
  std::filesystem::rename(backup_path, path_);
  EXPECT_FALSE(Database::open_for_reading(path_));
  EXPECT_EQ(Database::open_for_writing(path_).value().load_checkpoint(loaded_).value().lsn, Lsn{5});
  EXPECT_EQ(loaded_.get_balance(7), 70);
}

TEST_F(DatabaseTest, RefusesSecondWriterThroughLink) {
  const Database instance = Database::open_for_writing(path_).value();
  std::filesystem::create_symlink(path_, directory_ + "/symbolic.db");
  std::filesystem::create_hard_link(path_, directory_ + "/hard.db");
  EXPECT_FALSE(Database::open_for_writing(directory_ + "/symbolic.db"));
  EXPECT_FALSE(Database::open_for_writing(directory_ + "/hard.db"));
}

TEST_F(DatabaseTest, CheckpointFailsAfterItsFileIsDeleted) {
  for (const char* suffix : {"-wal", ""}) {
    Database instance = Database::open_for_writing(path_).value();
    ASSERT_TRUE(std::filesystem::remove(path_ + suffix));
    EXPECT_FALSE(instance.write_checkpoint({}, {kLogId, Lsn{6}})) << suffix;
  }
}

TEST_F(DatabaseTest, CreatesFilesForOwnerOnly) {
  using std::filesystem::perms;
  Database instance = Database::open_for_writing(path_).value();
  ASSERT_TRUE(instance.copy_checkpoint(directory_ + "/copy.db"));
  for (const auto& file : std::filesystem::directory_iterator(directory_))
    EXPECT_EQ(file.status().permissions(), perms::owner_read | perms::owner_write) << file;
}

TEST_F(DatabaseTest, DeletesOnlyReceiptsBelowWindow) {
  write_transactions({{kIdWindowSize + 4, 7, TransactionKind::kPayout, 1}}, Lsn{6}, 3);
  ASSERT_TRUE(load_ledger(path_));
  EXPECT_EQ(loaded_.find_receipt(2), std::nullopt);
  EXPECT_EQ(loaded_.find_receipt(4), (Receipt{4, 70}));
}

TEST_F(DatabaseTest, KeepsPreviousCheckpointAfterFailedWrite) {
  modify_database("CREATE TRIGGER fault BEFORE UPDATE ON checkpoint BEGIN SELECT RAISE(FAIL, 'fault'); END");
  const LedgerEntry entry{{5, 7, TransactionKind::kPayout, 1}, 71};
  EXPECT_FALSE(Database::open_for_writing(path_).value().write_checkpoint({&entry, 1}, {kLogId, Lsn{6}}));
  EXPECT_EQ(load_ledger(path_).value(), (Position{kLogId, Lsn{5}}));
  EXPECT_EQ(loaded_.get_balance(7), 70);
}

TEST_F(DatabaseTest, CheckpointHasNoPartOfCommitThatFailedToApply) {
  WalletEngine engine(Database::open_for_writing(path_).value());
  const Position position = engine.load_checkpoint().value();
  const EntryRecord record = encode_entry({{5, 7, TransactionKind::kPayout, 5000}, /*balance=*/1});
  ASSERT_FALSE(engine.apply_commit({kLogId, Lsn{6}}, std::array{Record(record.data(), record.size())}));
  ASSERT_TRUE(engine.save_checkpoint(position));
  EXPECT_EQ(load_ledger(path_).value(), position);
  EXPECT_EQ(loaded_.get_balance(7), 70);
  EXPECT_FALSE(loaded_.find_receipt(5));
}

TEST_F(DatabaseTest, RefusesSecondWriterButAllowsCopy) {
  const auto instance = Database::open_for_writing(path_);
  ASSERT_TRUE(instance);
  EXPECT_FALSE(Database::open_for_writing(path_));
  const std::string copy_path = directory_ + "/it's a copy.db";
  ASSERT_TRUE(Database::open_for_reading(path_).value().copy_checkpoint(copy_path));
  EXPECT_EQ(load_ledger(copy_path).value(), (Position{kLogId, Lsn{5}}));
  const Result<void> copied = Database::open_for_reading(copy_path).value().copy_checkpoint(path_);
  ASSERT_FALSE(copied);
  EXPECT_NE(copied.error().message.find(path_), std::string::npos);
}

TEST_F(DatabaseTest, RefusesToCopyDatabaseWithoutCheckpoint) {
  const std::string empty_path = directory_ + "/empty.db";
  const std::string copy_path = directory_ + "/copy.db";
  ASSERT_TRUE(std::ofstream(empty_path));
  for (const bool has_schema : {false, true}) {
    ASSERT_TRUE(!has_schema || Database::open_for_writing(empty_path));
    const Result<void> copied = Database::open_for_reading(empty_path).value().copy_checkpoint(copy_path);
    ASSERT_FALSE(copied) << "has_schema=" << has_schema;
    EXPECT_NE(copied.error().message.find(empty_path), std::string::npos);
    EXPECT_FALSE(std::filesystem::exists(copy_path));
  }
}

TEST_F(DatabaseTest, InterruptedCopyLeavesNoDatabaseAndCanBeRepeated) {
  const std::string copy_path = directory_ + "/copy.db";
  const auto copy_until_file_size_limit = [&] {
    Database source = Database::open_for_reading(path_).value();
    ASSERT_TRUE(source.load_checkpoint(loaded_));
    std::ignore = std::signal(SIGXFSZ, std::_Exit);
    const rlimit limit{8192, 8192};
    setrlimit(RLIMIT_FSIZE, &limit);
    std::ignore = source.copy_checkpoint(copy_path);
  };
  EXPECT_EXIT(copy_until_file_size_limit(), testing::ExitedWithCode(SIGXFSZ), "");
  EXPECT_FALSE(std::filesystem::exists(copy_path));
  ASSERT_TRUE(Database::open_for_reading(path_).value().copy_checkpoint(copy_path));
  EXPECT_EQ(load_ledger(copy_path), (Position{kLogId, Lsn{5}}));
}

TEST_F(DatabaseTest, CopyReplacesEmptyFileAndFilesOfDeletedDatabase) {
  const std::string copy_path = directory_ + "/copy.db";
  ASSERT_TRUE(std::ofstream(copy_path));
  for (const char* suffix : {"-journal", "-wal"}) ASSERT_TRUE(std::ofstream(copy_path + suffix) << "stale");
  ASSERT_TRUE(Database::open_for_reading(path_).value().copy_checkpoint(copy_path));
  EXPECT_EQ(load_ledger(copy_path), (Position{kLogId, Lsn{5}}));
}

TEST_F(DatabaseTest, CopyRefusesSourceThatItWouldOverwrite) {
  const std::string copy_path = directory_ + "/copy.db";
  const std::string link_path = directory_ + "/link.db";
  for (const char* suffix : {"-wal", "-partial-journal", "-partial"}) {
    const std::string source_path = copy_path + suffix;
    ASSERT_TRUE(Database::open_for_reading(path_).value().copy_checkpoint(source_path));
    std::filesystem::create_symlink(source_path, link_path);
    for (const std::string& path : {source_path, link_path}) {
      const Result<void> copied = Database::open_for_reading(path).value().copy_checkpoint(copy_path);
      ASSERT_FALSE(copied) << path;
      EXPECT_EQ(copied.error().code, ErrorCode::kInvalidArgument);
    }
    loaded_ = {};
    EXPECT_EQ(load_ledger(source_path), (Position{kLogId, Lsn{5}}));
    for (const std::string& path : {source_path, link_path}) std::filesystem::remove(path);
  }
}

TEST_F(DatabaseTest, CopyCreatesTargetOfSymbolicLink) {
  std::filesystem::create_symlink("copy.db", directory_ + "/link.db");
  ASSERT_TRUE(Database::open_for_reading(path_).value().copy_checkpoint(directory_ + "/link.db"));
  EXPECT_EQ(load_ledger(directory_ + "/copy.db"), (Position{kLogId, Lsn{5}}));
}

class DamagedDatabaseTest : public DatabaseTest, public testing::WithParamInterface<std::string> {};

TEST_P(DamagedDatabaseTest, ReportsCorruption) {
  modify_database(GetParam().c_str());
  const auto lsn = load_ledger(path_);
  ASSERT_FALSE(lsn);
  EXPECT_EQ(lsn.error().code, ErrorCode::kCorruption);
  EXPECT_FALSE(Database::open_for_reading(path_).value().copy_checkpoint(directory_ + "/copy.db"));
}

TEST_P(DamagedDatabaseTest, LaterCheckpointDoesNotHideDamage) {
  modify_database(GetParam().c_str());
  write_transactions({}, Lsn{9});
  EXPECT_FALSE(load_ledger(path_));
}

INSTANTIATE_TEST_SUITE_P(
    Modifications, DamagedDatabaseTest,
    testing::Values("UPDATE accounts SET balance = 75 - balance", "UPDATE accounts SET player = -player",
                    "DELETE FROM accounts WHERE player = 3",
                    "UPDATE accounts SET player = 2 WHERE player = 3", "UPDATE checkpoint SET lsn = 7",
                    "UPDATE checkpoint SET log_id = 0", "UPDATE checkpoint SET window_start_id = 1",
                    "UPDATE checkpoint SET checksum = NULL", "DELETE FROM receipts WHERE highest_id = 2",
                    "UPDATE receipts SET array = substr(array, 1, 16)",
                    "UPDATE fingerprints SET array = NULL",
                    "INSERT INTO receipts SELECT highest_id + 10, array FROM receipts"));

}  // namespace
}  // namespace rwal::wallet
