#include "database.h"

#include <sqlite3.h>
#include <sys/file.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <system_error>

namespace rwal::wallet {
namespace {

constexpr int kBusyTimeoutMs = 10'000;

// A row of `receipts` holds all receipts of one checkpoint, so that a transaction needs no statement of its
// own.
constexpr std::array kSetupStatements = {
    "PRAGMA journal_mode = WAL",
    "PRAGMA synchronous = FULL",
    "PRAGMA cache_size = -131072",
    "BEGIN",
    "CREATE TABLE IF NOT EXISTS checkpoint (id INTEGER PRIMARY KEY, lsn, total_balance)",
    "CREATE TABLE IF NOT EXISTS accounts (player INTEGER PRIMARY KEY, balance, credits, debits)",
    "CREATE TABLE IF NOT EXISTS receipts (highest_id INTEGER PRIMARY KEY, array BLOB)",
    "INSERT OR IGNORE INTO checkpoint (id, lsn, total_balance) VALUES (1, 0, 0)",
    "COMMIT"};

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

}  // namespace

Result<Database> Database::open_for_writing(const std::string& path) {
  const std::string lock_path = path + "-lock";
  std::FILE* const file = std::fopen(lock_path.c_str(), "ae");
  if (file == nullptr) {
    return format_failure(ErrorCode::kIoError, "cannot open {:?}: {}", lock_path,
                          std::generic_category().message(errno));
  }
  Database database;
  database.lock_file_.reset(file, std::fclose);
  if (flock(fileno(file), LOCK_EX | LOCK_NB) != 0) {
    return format_failure(ErrorCode::kAlreadyExists, "database={:?} is locked by another instance", path);
  }
  RWAL_RETURN_IF_ERROR(database.connect(path, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE));
  for (const char* sql : kSetupStatements) RWAL_RETURN_IF_ERROR(database.execute_sql(sql));
  // The statements above give the schema of release 0.1.
  if (!database.execute_sql("SELECT log_id FROM checkpoint")) {
    RWAL_RETURN_IF_ERROR(database.execute_sql("ALTER TABLE checkpoint ADD COLUMN log_id DEFAULT 0"));
  }
  return database;
}

Result<Database> Database::open_for_reading(const std::string& path) {
  Database database;
  RWAL_RETURN_IF_ERROR(database.connect(path, SQLITE_OPEN_READONLY));
  return database;
}

Result<Position> Database::load_checkpoint(Ledger& ledger) {
  RWAL_RETURN_IF_ERROR(execute_sql("BEGIN"));
  Position position;
  int64_t expected_total = 0;
  RWAL_RETURN_IF_ERROR(execute_sql("SELECT * FROM checkpoint", {}, [&](sqlite3_stmt* row) {
    position.lsn.value = sqlite3_column_int64(row, 1);
    expected_total = sqlite3_column_int64(row, 2);
    if (sqlite3_column_count(row) > 3) position.log_id.value = sqlite3_column_int64(row, 3);
    return Result<void>();
  }));
  RWAL_ASSIGN_OR_RETURN(const int64_t total_balance, load_balances(ledger));
  if (total_balance != expected_total) {
    return format_failure(ErrorCode::kCorruption, "the balances sum to {}, expected total_balance={}",
                          total_balance, expected_total);
  }
  RWAL_RETURN_IF_ERROR(load_receipts(ledger));
  RWAL_RETURN_IF_ERROR(execute_sql("COMMIT"));
  return position;
}

Result<void> Database::write_checkpoint(std::span<const LedgerEntry> entries, const Position& position) {
  int64_t total_change = 0;
  for (const LedgerEntry& entry : entries) total_change += entry.get_balance_change();
  RWAL_RETURN_IF_ERROR(execute_sql("BEGIN IMMEDIATE"));
  RWAL_RETURN_IF_ERROR(write_accounts(entries));
  RWAL_RETURN_IF_ERROR(write_receipts(entries));
  RWAL_RETURN_IF_ERROR(execute_sql(
      "UPDATE checkpoint SET log_id = ?, lsn = ?, total_balance = total_balance + ?",
      {static_cast<int64_t>(position.log_id.value), static_cast<int64_t>(position.lsn.value), total_change}));
  return execute_sql("COMMIT");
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
  if (execute_sql("VACUUM INTO ?", {get_file_name(path)})) return {};
  return format_failure(ErrorCode::kIoError, "cannot create database={:?}: {}", path,
                        sqlite3_errmsg(connection_.get()));
}

Result<int64_t> Database::load_balances(Ledger& ledger) {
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
    return {};
  };
  RWAL_RETURN_IF_ERROR(
      execute_sql("SELECT player, balance, credits - debits FROM accounts", {}, load_account));
  return total_balance;
}

Result<void> Database::load_receipts(Ledger& ledger) {
  return execute_sql("SELECT array FROM receipts", {}, [&](sqlite3_stmt* row) -> Result<void> {
    const auto* const bytes = static_cast<const char*>(sqlite3_column_blob(row, 0));
    const size_t receipt_count = sqlite3_column_bytes(row, 0) / sizeof(Receipt);
    for (size_t index = 0; index < receipt_count; ++index) {
      Receipt receipt;
      std::memcpy(&receipt, bytes + index * sizeof(receipt), sizeof(receipt));
      RWAL_RETURN_IF_ERROR(ledger.restore_receipt(receipt));
    }
    return {};
  });
}

Result<void> Database::write_accounts(std::span<const LedgerEntry> entries) {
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
    RWAL_RETURN_IF_ERROR(
        execute_sql("INSERT INTO accounts VALUES (?1, ?2, ?3, ?4) "
                    "ON CONFLICT DO UPDATE SET balance = ?2, credits = credits + ?3, debits = debits + ?4",
                    {player, std::prev(entry)->balance, credits, debits}));
  }
  return {};
}

Result<void> Database::write_receipts(std::span<const LedgerEntry> entries) {
  if (entries.empty()) return {};
  std::vector<Receipt> receipts(entries.size());
  std::ranges::transform(entries, receipts.begin(), &LedgerEntry::get_receipt);
  const auto highest_id = static_cast<int64_t>(std::ranges::max(receipts, {}, &Receipt::id).id);
  RWAL_RETURN_IF_ERROR(
      execute_sql("DELETE FROM receipts WHERE highest_id < ?", {highest_id - int64_t{kIdWindowSize}}));
  return execute_sql("INSERT INTO receipts VALUES (?, ?)", {highest_id, std::as_bytes(std::span(receipts))});
}

Result<void> Database::connect(const std::string& path, int flags) {
  path_ = path;
  sqlite3* connection = nullptr;
  const int status = sqlite3_open_v2(get_file_name(path).c_str(), &connection, flags, nullptr);
  connection_.reset(connection, sqlite3_close_v2);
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
