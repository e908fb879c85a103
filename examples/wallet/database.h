#pragma once

#include <rwal/engine_host.h>

#include <array>
#include <cstdio>
#include <filesystem>
#include <functional>
#include <memory>
#include <span>
#include <variant>

#include "ledger.h"

struct sqlite3;
struct sqlite3_stmt;

namespace rwal::wallet {

/// One instance's SQLite file: the ledger as of one position. Not thread-safe. After an error, only destroy
/// it.
class Database {
 public:
  /// Creates the file if necessary, and locks it against a second instance.
  static Result<Database> open_for_writing(const std::string& path);
  /// Works while an instance writes the file.
  static Result<Database> open_for_reading(const std::string& path);

  /// Fills the empty `ledger` and returns its position, which has no `log_id` in a file of release 0.1. Fails
  /// with kCorruption if a balance differs from the sum of its player's amounts, or the content from its
  /// checksum. A file that release 0.3 or earlier wrote last has no checksum until it is opened for writing.
  Result<Position> load_checkpoint(Ledger& ledger);
  /// Atomically adds `entries`, which are all entries after the stored position through `position`, and syncs
  /// the file. The receipts of all but about the last `window_size` transactions expire.
  Result<void> write_checkpoint(std::span<const LedgerEntry> entries, const Position& position,
                                uint64_t window_size = kIdWindowSize);
  /// Writes a consistent, durable copy to `path`, which must not exist. Fails like `load_checkpoint`, and
  /// with kNotFound if no checkpoint has been written.
  Result<void> copy_checkpoint(const std::string& path);

 private:
  using Parameter = std::variant<int64_t, std::string_view, std::span<const std::byte>>;
  using Statement = std::shared_ptr<sqlite3_stmt>;
  using RowHandler = std::function<Result<void>(sqlite3_stmt*)>;

  /// The only row of the table `checkpoint`.
  struct CheckpointRow {
    Position position;
    int64_t total_balance = 0;
    uint64_t window_start_id = 0;  ///< Above each id whose receipt was deleted.
    /// The sum of the hashes of all rows of the file. A checkpoint adds only the hashes of its changes.
    std::optional<uint64_t> checksum;
    bool has_current_schema = false;

    [[nodiscard]] uint64_t compute_hash() const;
  };

  /// Also keeps SQLite from merging its log into the replaced files when the connection closes.
  tl::unexpected<Error> report_replacement();
  Result<void> upgrade_schema();
  Result<CheckpointRow> read_checkpoint_row();
  /// `content_hash` is the sum of the hashes of all other rows.
  Result<void> write_checkpoint_row(const CheckpointRow& row, uint64_t content_hash);
  Result<bool> has_table(std::string_view name);
  Result<uint64_t> read_window_start_id(const CheckpointRow& row);
  /// Returns all ids below the window, unless the file has a more exact set for this very `row`.
  Result<IdSet> read_expired_ids(const CheckpointRow& row);
  Result<void> write_expired_ids(const CheckpointRow& row, const IdSet& ids);
  /// Fills `ledger`, and returns the sum of the hashes of the accounts and receipts.
  Result<uint64_t> load_content(const CheckpointRow& row, Ledger& ledger);
  Result<void> connect(const std::string& path, int flags);
  /// Statements are cached by the address of `sql`, so it must be a literal.
  Result<void> execute_sql(const char* sql, std::initializer_list<Parameter> parameters = {},
                           const RowHandler& handle_row = {});
  [[nodiscard]] Result<void> check_status(int status) const;
  // Each adds the hashes of the rows or changes to `hash`.
  Result<int64_t> load_balances(Ledger& ledger, uint64_t& hash);
  Result<void> load_receipts(bool has_fingerprints, Ledger& ledger, uint64_t& hash);
  Result<void> write_accounts(std::span<const LedgerEntry> entries, uint64_t& hash);
  Result<void> write_receipts(std::span<const LedgerEntry> entries, uint64_t& hash);
  Result<void> delete_receipts(uint64_t window_size, IdSet& expired_ids, uint64_t& hash);

  std::string path_;
  std::array<uint64_t, 2> inode_numbers_{};  ///< Of the files that `connection_` writes.
  std::array<std::filesystem::file_time_type, 2> modification_times_;  ///< After the last own write.
  Position stored_position_;  ///< At the opening or the last own write.
  std::shared_ptr<std::FILE>
      database_file_;                     ///< Its lock excludes an instance with another path to the file.
  std::shared_ptr<std::FILE> lock_file_;  ///< Its lock excludes an instance with another file at the path.
  std::shared_ptr<sqlite3> connection_;
  std::map<const char*, Statement> statements_;
};

}  // namespace rwal::wallet
