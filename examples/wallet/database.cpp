#include "database.h"

#include <sqlite3.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <filesystem>

#include "database_files.h"
#include "hash.h"

namespace rwal::wallet {
namespace {

constexpr int kBusyTimeoutMs = 10'000;

// A row of `receipts` holds many receipts of one checkpoint, so that a transaction needs no statement of its
// own.
constexpr std::array kSetupStatements = {
    "PRAGMA journal_mode = WAL", "PRAGMA synchronous = FULL", "PRAGMA cache_size = -131072", "BEGIN",
    "CREATE TABLE IF NOT EXISTS checkpoint (id INTEGER PRIMARY KEY, lsn, total_balance)",
    "CREATE TABLE IF NOT EXISTS accounts (player INTEGER PRIMARY KEY, balance, credits, debits)",
    "CREATE TABLE IF NOT EXISTS receipts (highest_id INTEGER PRIMARY KEY, array BLOB)",
    // `end_count` is the number of receipts that were written through that row of `receipts`.
    "CREATE TABLE IF NOT EXISTS receipt_order (end_count INTEGER PRIMARY KEY, highest_id)",
    ("INSERT INTO receipt_order SELECT (SELECT coalesce(max(end_count), 0) FROM receipt_order) + "
     "sum(max(coalesce(length(array), 0) / 16, 1)) OVER (ORDER BY highest_id), highest_id FROM receipts "
     "WHERE highest_id NOT IN (SELECT highest_id FROM receipt_order)"),
    "CREATE TABLE IF NOT EXISTS expired_ids (id INTEGER PRIMARY KEY, array BLOB, checksum)",
    "INSERT OR IGNORE INTO checkpoint (id, lsn, total_balance) VALUES (1, 0, 0)", "COMMIT"};

// After a rollback, release 0.3 writes the upgraded file. It requires that `accounts` and `receipts` keep
// their columns. It does not maintain the checksum, so a trigger replaces that with kOutdatedChecksum.
constexpr std::string_view kOutdatedChecksum = "outdated";
constexpr std::array kUpgradeStatements = {
    "ALTER TABLE checkpoint ADD COLUMN window_start_id", "ALTER TABLE checkpoint ADD COLUMN checksum",
    "CREATE TABLE fingerprints (highest_id INTEGER PRIMARY KEY, array BLOB)",
    ("CREATE TRIGGER invalidate_checksum AFTER UPDATE OF total_balance ON checkpoint "
     "BEGIN UPDATE checkpoint SET checksum = 'outdated'; END")};

/// SQLite gives special meanings to names such as ":memory:", which is not durable.
std::string get_file_name(const std::string& path) { return path.starts_with('/') ? path : "./" + path; }

int bind_parameter(sqlite3_stmt* statement, int index, int64_t value) {
  return sqlite3_bind_int64(statement, index, value);
}

int bind_parameter(sqlite3_stmt* statement, int index, std::string_view text) {
  return sqlite3_bind_text64(statement, index, text.data(), text.size(), nullptr, SQLITE_UTF8);
}

int bind_parameter(sqlite3_stmt* statement, int index, std::span<const std::byte> blob) {
  return sqlite3_bind_blob64(statement, index, blob.data(), blob.size(), nullptr);
}

template <typename Element>
std::vector<Element> read_array(sqlite3_stmt* row, int column) {
  if (column >= sqlite3_column_count(row)) return {};
  const void* const bytes = sqlite3_column_blob(row, column);
  std::vector<Element> elements(sqlite3_column_bytes(row, column) / sizeof(Element));
  if (!elements.empty()) std::memcpy(elements.data(), bytes, elements.size() * sizeof(Element));
  return elements;
}

struct ReceiptRow {
  uint64_t highest_id = 0;
  std::vector<Receipt> receipts;
  std::vector<uint32_t> fingerprints;  ///< One for each receipt.

  [[nodiscard]] uint64_t compute_hash() const {
    uint64_t hash = hash_values({highest_id});
    for (size_t index = 0; index < receipts.size(); ++index)
      hash += hash_values(
          {receipts[index].id, static_cast<uint64_t>(receipts[index].balance), fingerprints[index]});
    return hash;
  }
};

ReceiptRow read_receipt_row(sqlite3_stmt* statement) {
  ReceiptRow row{static_cast<uint64_t>(sqlite3_column_int64(statement, 0)), read_array<Receipt>(statement, 1),
                 read_array<uint32_t>(statement, 2)};
  row.fingerprints.resize(row.receipts.size());
  return row;
}

uint64_t hash_ranges(uint64_t hash, std::span<const IdRange> ranges) {
  for (const IdRange& range : ranges) hash = hash_values({hash, range.start_id, range.end_id});
  return hash;
}

/// Linear in the amounts, so the hash of an account is the sum of the hashes of its changes.
uint64_t hash_account(uint64_t player, uint64_t credits, uint64_t debits) {
  return (hash_values({player, 0}) | 1U) * credits + (hash_values({player, 1}) | 1U) * debits;
}

}  // namespace

uint64_t Database::CheckpointRow::compute_hash() const {
  return hash_values(
      {position.log_id.value, position.lsn.value, static_cast<uint64_t>(total_balance), window_start_id});
}

Result<Database> Database::open_for_writing(const std::string& path) {
  Database database;
  RWAL_ASSIGN_OR_RETURN(database.database_file_, lock_private_file(path));
  const std::string resolved_path = std::filesystem::canonical(path);
  RWAL_ASSIGN_OR_RETURN(database.lock_file_, lock_private_file(resolved_path + "-lock"));
  if (has_foreign_wal(resolved_path)) {
    for (const char* suffix : {"-shm", "-wal"}) std::filesystem::remove(resolved_path + suffix);
    RWAL_RETURN_IF_ERROR(sync_file_and_directory(resolved_path));
  }
  RWAL_RETURN_IF_ERROR(database.connect(path, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE));
  for (const char* sql : kSetupStatements) RWAL_RETURN_IF_ERROR(database.execute_sql(sql));
  RWAL_RETURN_IF_ERROR(database.upgrade_schema());
  RWAL_ASSIGN_OR_RETURN(const CheckpointRow row, database.read_checkpoint_row());
  database.stored_position_ = row.position;
  database.inode_numbers_ = read_inode_numbers(path);
  database.modification_times_ = read_modification_times(path);
  return database;
}

Result<Database> Database::open_for_reading(const std::string& path) {
  if (const std::string resolved_path = std::filesystem::weakly_canonical(path);
      has_foreign_wal(resolved_path)) {
    return format_failure(ErrorCode::kCorruption, "{:?} belongs to a database that was replaced; delete it",
                          resolved_path + "-wal");
  }
  Database database;
  RWAL_RETURN_IF_ERROR(database.connect(path, SQLITE_OPEN_READONLY));
  return database;
}

Result<Position> Database::load_checkpoint(Ledger& ledger) {
  RWAL_RETURN_IF_ERROR(execute_sql("BEGIN"));
  RWAL_ASSIGN_OR_RETURN(const CheckpointRow row, read_checkpoint_row());
  RWAL_ASSIGN_OR_RETURN(const uint64_t content_hash, load_content(row, ledger));
  if (const uint64_t checksum = row.compute_hash() + content_hash;
      row.checksum && checksum != *row.checksum) {
    return format_failure(ErrorCode::kCorruption,
                          "database={:?} has checksum={:016x}, expected {:016x}; delete it and its -wal "
                          "file, and create it with `rwal-wallet seed`",
                          path_, checksum, *row.checksum);
  }
  RWAL_RETURN_IF_ERROR(execute_sql("COMMIT"));
  return row.position;
}

Result<void> Database::write_checkpoint(std::span<const LedgerEntry> entries, const Position& position,
                                        uint64_t window_size) {
  if (read_modification_times(path_) != modification_times_) return report_replacement();
  RWAL_RETURN_IF_ERROR(execute_sql("BEGIN IMMEDIATE"));
  RWAL_ASSIGN_OR_RETURN(CheckpointRow row, read_checkpoint_row());
  // `entries` continue only that position.
  if (row.position != stored_position_) return report_replacement();
  uint64_t content_hash = row.checksum.value_or(0) - row.compute_hash();
  RWAL_ASSIGN_OR_RETURN(IdSet expired_ids, read_expired_ids(row));
  row.position = position;
  for (const LedgerEntry& entry : entries) row.total_balance += entry.get_balance_change();
  RWAL_RETURN_IF_ERROR(write_accounts(entries, content_hash));
  RWAL_RETURN_IF_ERROR(write_receipts(entries, content_hash));
  RWAL_RETURN_IF_ERROR(delete_receipts(window_size, expired_ids, content_hash));
  if (const auto ranges = expired_ids.list_ranges(); !ranges.empty())
    row.window_start_id = ranges.back().end_id;
  row.checksum = row.compute_hash() + content_hash;
  RWAL_RETURN_IF_ERROR(write_expired_ids(row, expired_ids));
  RWAL_RETURN_IF_ERROR(write_checkpoint_row(row, content_hash));
  RWAL_RETURN_IF_ERROR(execute_sql("COMMIT"));
  stored_position_ = position;
  modification_times_ = read_modification_times(path_);
  if (read_inode_numbers(path_) == inode_numbers_ && is_in_wal_mode(database_file_.get())) return {};
  return report_replacement();
}

Result<void> Database::copy_checkpoint(const std::string& path) {
  Ledger ledger;
  const Result<Position> position = load_checkpoint(ledger);
  if (!position) {
    return format_failure(position.error().code, "{:?} is not a valid wallet database: {}", path_,
                          position.error().message);
  }
  if (position->lsn == Lsn{})
    return format_failure(ErrorCode::kNotFound, "database={:?} has no checkpoint yet", path_);
  return create_database_atomically(path, path_, [&](const std::string& partial_path) -> Result<void> {
    if (execute_sql("VACUUM INTO ?", {get_file_name(partial_path)})) return {};
    return format_failure(ErrorCode::kIoError, "cannot create database={:?}: {}", path,
                          sqlite3_errmsg(connection_.get()));
  });
}

tl::unexpected<Error> Database::report_replacement() {
  sqlite3_db_config(connection_.get(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
  return format_failure(ErrorCode::kIoError,
                        "database={:?} or its -wal file was deleted or replaced while the instance ran",
                        path_);
}

Result<void> Database::upgrade_schema() {
  RWAL_ASSIGN_OR_RETURN(CheckpointRow row, read_checkpoint_row());
  if (row.checksum) return {};
  Ledger ledger;
  RWAL_ASSIGN_OR_RETURN(const uint64_t content_hash, load_content(row, ledger));
  RWAL_ASSIGN_OR_RETURN(row.window_start_id, read_window_start_id(row));
  RWAL_RETURN_IF_ERROR(execute_sql("BEGIN IMMEDIATE"));
  // kSetupStatements give the schema of release 0.1.
  if (!execute_sql("SELECT log_id FROM checkpoint"))
    RWAL_RETURN_IF_ERROR(execute_sql("ALTER TABLE checkpoint ADD COLUMN log_id DEFAULT 0"));
  if (!row.has_current_schema) {
    for (const char* sql : kUpgradeStatements) RWAL_RETURN_IF_ERROR(execute_sql(sql));
  }
  RWAL_RETURN_IF_ERROR(write_checkpoint_row(row, content_hash));
  return execute_sql("COMMIT");
}

Result<Database::CheckpointRow> Database::read_checkpoint_row() {
  std::vector<CheckpointRow> rows;
  RWAL_RETURN_IF_ERROR(execute_sql("SELECT * FROM checkpoint", {}, [&](sqlite3_stmt* statement) {
    CheckpointRow& row = rows.emplace_back();
    row.position.lsn.value = sqlite3_column_int64(statement, 1);
    row.total_balance = sqlite3_column_int64(statement, 2);
    if (sqlite3_column_count(statement) > 3) row.position.log_id.value = sqlite3_column_int64(statement, 3);
    row.has_current_schema = sqlite3_column_count(statement) > 4;
    if (row.has_current_schema) {
      row.window_start_id = sqlite3_column_int64(statement, 4);
      row.checksum = sqlite3_column_int64(statement, 5);
      if (std::ranges::equal(read_array<char>(statement, 5), kOutdatedChecksum)) row.checksum.reset();
    }
    return Result<void>();
  }));
  if (rows.size() == 1) return rows.front();
  return format_failure(ErrorCode::kCorruption, "database={:?} has {} checkpoint rows, expected 1", path_,
                        rows.size());
}

Result<void> Database::write_checkpoint_row(const CheckpointRow& row, uint64_t content_hash) {
  RWAL_RETURN_IF_ERROR(execute_sql(
      "UPDATE checkpoint SET log_id = ?, lsn = ?, total_balance = ?, window_start_id = ?",
      {static_cast<int64_t>(row.position.log_id.value), static_cast<int64_t>(row.position.lsn.value),
       row.total_balance, static_cast<int64_t>(row.window_start_id)}));
  // That statement has run the trigger `invalidate_checksum`.
  return execute_sql("UPDATE checkpoint SET checksum = ?",
                     {static_cast<int64_t>(row.compute_hash() + content_hash)});
}

Result<bool> Database::has_table(std::string_view name) {
  bool is_found = false;
  RWAL_RETURN_IF_ERROR(execute_sql("SELECT 1 FROM sqlite_schema WHERE name = ?", {name}, [&](sqlite3_stmt*) {
    is_found = true;
    return Result<void>();
  }));
  return is_found;
}

Result<uint64_t> Database::read_window_start_id(const CheckpointRow& row) {
  uint64_t start_id = row.window_start_id;
  if (row.checksum) return start_id;
  // Until release 0.3, a checkpoint deletes the receipts that are over kIdWindowSize below its own highest
  // id. The rows of those checkpoints have no fingerprints.
  const char* const sql = row.has_current_schema ? "SELECT max(highest_id) FROM receipts WHERE highest_id "
                                                   "NOT IN (SELECT highest_id FROM fingerprints)"
                                                 : "SELECT max(highest_id) FROM receipts";
  RWAL_RETURN_IF_ERROR(execute_sql(sql, {}, [&](sqlite3_stmt* statement) {
    const uint64_t highest_id = sqlite3_column_int64(statement, 0);
    start_id = std::max(start_id, highest_id - std::min(highest_id, kIdWindowSize));
    return Result<void>();
  }));
  return start_id;
}

Result<IdSet> Database::read_expired_ids(const CheckpointRow& row) {
  RWAL_ASSIGN_OR_RETURN(const uint64_t window_start_id, read_window_start_id(row));
  std::vector<IdRange> ranges = {{0, window_start_id}};
  RWAL_ASSIGN_OR_RETURN(const bool has_ranges, has_table("expired_ids"));
  if (has_ranges && row.checksum) {
    RWAL_RETURN_IF_ERROR(
        execute_sql("SELECT array, checksum FROM expired_ids", {}, [&](sqlite3_stmt* statement) {
          // The checksum differs after damage, and after a checkpoint of release 0.4.
          auto stored = read_array<IdRange>(statement, 0);
          if (static_cast<int64_t>(hash_ranges(*row.checksum, stored)) == sqlite3_column_int64(statement, 1))
            ranges = std::move(stored);
          return Result<void>();
        }));
  }
  IdSet ids;
  for (const IdRange& range : ranges) ids.add_range(range);
  return ids;
}

Result<void> Database::write_expired_ids(const CheckpointRow& row, const IdSet& ids) {
  const std::vector<IdRange> ranges = ids.list_ranges();
  return execute_sql(
      "REPLACE INTO expired_ids VALUES (1, ?, ?)",
      {std::as_bytes(std::span(ranges)), static_cast<int64_t>(hash_ranges(*row.checksum, ranges))});
}

Result<uint64_t> Database::load_content(const CheckpointRow& row, Ledger& ledger) {
  RWAL_ASSIGN_OR_RETURN(IdSet expired_ids, read_expired_ids(row));
  ledger.restore_expired_ids(std::move(expired_ids));
  uint64_t hash = 0;
  RWAL_ASSIGN_OR_RETURN(const int64_t total_balance, load_balances(ledger, hash));
  if (total_balance != row.total_balance) {
    return format_failure(ErrorCode::kCorruption, "the balances sum to {}, expected total_balance={}",
                          total_balance, row.total_balance);
  }
  RWAL_RETURN_IF_ERROR(load_receipts(row.has_current_schema, ledger, hash));
  return hash;
}

Result<int64_t> Database::load_balances(Ledger& ledger, uint64_t& hash) {
  int64_t total_balance = 0;
  const auto load_account = [&](sqlite3_stmt* row) -> Result<void> {
    const uint64_t player = sqlite3_column_int64(row, 0);
    const int64_t balance = sqlite3_column_int64(row, 1);
    const int64_t computed_balance = sqlite3_column_int64(row, 2);
    if (player >= kPlayerCount || balance < 0 || balance != computed_balance) {
      return format_failure(ErrorCode::kCorruption,
                            "invalid account: player={} stored_balance={} computed_balance={}", player,
                            balance, computed_balance);
    }
    ledger.restore_balance(player, balance);
    total_balance += balance;
    hash += hash_account(player, sqlite3_column_int64(row, 3), sqlite3_column_int64(row, 4));
    return {};
  };
  RWAL_RETURN_IF_ERROR(execute_sql("SELECT player, balance, credits - debits, credits, debits FROM accounts",
                                   {}, load_account));
  return total_balance;
}

Result<void> Database::load_receipts(bool has_fingerprints, Ledger& ledger, uint64_t& hash) {
  const auto load_row = [&](sqlite3_stmt* statement) -> Result<void> {
    const ReceiptRow row = read_receipt_row(statement);
    hash += row.compute_hash();
    for (size_t index = 0; index < row.receipts.size(); ++index)
      RWAL_RETURN_IF_ERROR(ledger.restore_receipt(row.receipts[index], row.fingerprints[index]));
    return {};
  };
  if (!has_fingerprints) return execute_sql("SELECT * FROM receipts", {}, load_row);
  RWAL_ASSIGN_OR_RETURN(const bool has_order, has_table("receipt_order"));
  if (!has_order)
    return execute_sql("SELECT * FROM receipts LEFT JOIN fingerprints USING (highest_id)", {}, load_row);
  // The ledger keeps the receipts that it gets last. Release 0.4 adds rows without an order.
  RWAL_RETURN_IF_ERROR(execute_sql(
      "SELECT highest_id, receipts.array, fingerprints.array FROM receipt_order "
      "CROSS JOIN receipts USING (highest_id) LEFT JOIN fingerprints USING (highest_id) ORDER BY end_count",
      {}, load_row));
  return execute_sql(
      "SELECT * FROM receipts LEFT JOIN fingerprints USING (highest_id) "
      "WHERE highest_id NOT IN (SELECT highest_id FROM receipt_order)",
      {}, load_row);
}

Result<void> Database::write_accounts(std::span<const LedgerEntry> entries, uint64_t& hash) {
  // Sorting gives one update for each player, in the order of the table.
  std::vector<LedgerEntry> sorted(entries.begin(), entries.end());
  std::erase_if(sorted, [](const LedgerEntry& entry) { return entry.balance == Receipt::kDeclined; });
  std::ranges::stable_sort(sorted, {}, [](const LedgerEntry& entry) { return entry.transaction.player; });
  for (auto entry = sorted.begin(); entry != sorted.end();) {
    const int64_t player = entry->transaction.player;
    int64_t credits = 0;
    int64_t debits = 0;
    for (; entry != sorted.end() && entry->transaction.player == player; ++entry) {
      (entry->transaction.kind == TransactionKind::kBet ? debits : credits) += entry->transaction.amount;
    }
    hash += hash_account(player, credits, debits);
    RWAL_RETURN_IF_ERROR(
        execute_sql("INSERT INTO accounts VALUES (?1, ?2, ?3, ?4) "
                    "ON CONFLICT DO UPDATE SET balance = ?2, credits = credits + ?3, debits = debits + ?4",
                    {player, std::prev(entry)->balance, credits, debits}));
  }
  return {};
}

Result<void> Database::write_receipts(std::span<const LedgerEntry> entries, uint64_t& hash) {
  if (entries.empty()) return {};
  ReceiptRow row;
  for (const LedgerEntry& entry : entries) {
    row.highest_id = std::max(row.highest_id, entry.transaction.id);
    row.receipts.push_back(entry.get_receipt());
    row.fingerprints.push_back(entry.transaction.compute_fingerprint());
  }
  hash += row.compute_hash();
  const auto highest_id = static_cast<int64_t>(row.highest_id);
  RWAL_RETURN_IF_ERROR(execute_sql("INSERT INTO receipts VALUES (?, ?)",
                                   {highest_id, std::as_bytes(std::span(row.receipts))}));
  RWAL_RETURN_IF_ERROR(execute_sql("INSERT INTO fingerprints VALUES (?, ?)",
                                   {highest_id, std::as_bytes(std::span(row.fingerprints))}));
  return execute_sql("INSERT INTO receipt_order SELECT coalesce(max(end_count), 0) + ?, ? FROM receipt_order",
                     {std::ssize(entries), highest_id});
}

Result<void> Database::delete_receipts(uint64_t window_size, IdSet& expired_ids, uint64_t& hash) {
  std::vector<int64_t> highest_ids;
  RWAL_RETURN_IF_ERROR(
      execute_sql("DELETE FROM receipt_order WHERE end_count <= (SELECT max(end_count) FROM receipt_order) - "
                  "? RETURNING highest_id",
                  {static_cast<int64_t>(window_size)}, [&](sqlite3_stmt* statement) {
                    highest_ids.push_back(sqlite3_column_int64(statement, 0));
                    return Result<void>();
                  }));
  for (const int64_t highest_id : highest_ids) {
    RWAL_RETURN_IF_ERROR(
        execute_sql("SELECT * FROM receipts LEFT JOIN fingerprints USING (highest_id) WHERE highest_id = ?",
                    {highest_id}, [&](sqlite3_stmt* statement) {
                      ReceiptRow row = read_receipt_row(statement);
                      // The checksum remains wrong if the row is damaged.
                      hash -= row.compute_hash();
                      // In the order of arrival, consecutive ids could leave too many gaps for `expired_ids`.
                      std::ranges::sort(row.receipts, {}, &Receipt::id);
                      for (const Receipt& receipt : row.receipts)
                        expired_ids.add_range({receipt.id, receipt.id + 1});
                      return Result<void>();
                    }));
    RWAL_RETURN_IF_ERROR(execute_sql("DELETE FROM fingerprints WHERE highest_id = ?", {highest_id}));
    RWAL_RETURN_IF_ERROR(execute_sql("DELETE FROM receipts WHERE highest_id = ?", {highest_id}));
  }
  return {};
}

Result<void> Database::connect(const std::string& path, int flags) {
  path_ = path;
  sqlite3* connection = nullptr;
  const int status = sqlite3_open_v2(get_file_name(path).c_str(), &connection, flags, nullptr);
  connection_.reset(connection, [file = database_file_](sqlite3* closed_connection) {
    // SQLite would merge its log into a backup that has overwritten the file.
    if (closed_connection != nullptr && file && !is_in_wal_mode(file.get()))
      sqlite3_db_config(closed_connection, SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
    sqlite3_close_v2(closed_connection);
  });
  RWAL_RETURN_IF_ERROR(check_status(status));
  return check_status(sqlite3_busy_timeout(connection, kBusyTimeoutMs));
}

Result<void> Database::execute_sql(const char* sql, std::initializer_list<Parameter> parameters,
                                   const RowHandler& handle_row) {
  sqlite3_stmt* statement = statements_[sql].get();
  if (statement == nullptr) {
    RWAL_RETURN_IF_ERROR(check_status(sqlite3_prepare_v2(connection_.get(), sql, -1, &statement, nullptr)));
    statements_[sql].reset(statement, sqlite3_finalize);
  }
  int index = 0;
  for (const Parameter& parameter : parameters) {
    RWAL_RETURN_IF_ERROR(check_status(
        std::visit([&](auto value) { return bind_parameter(statement, ++index, value); }, parameter)));
  }
  while (sqlite3_step(statement) == SQLITE_ROW) {
    if (handle_row) RWAL_RETURN_IF_ERROR(handle_row(statement));
  }
  // This returns the error of the last step.
  return check_status(sqlite3_reset(statement));
}

Result<void> Database::check_status(int status) const {
  if (status == SQLITE_OK) return {};
  return format_failure(ErrorCode::kIoError, "database={:?}: {}", path_, sqlite3_errmsg(connection_.get()));
}

}  // namespace rwal::wallet
