#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "error.h"
#include "id_admission.h"

namespace rwal::wallet {

inline constexpr uint32_t kPlayerCount = 1'000'000;
inline constexpr int64_t kMaxAmount = 100'000'000;
/// The counter advances less than this during an outage of 25 days at 250,000 per second.
inline constexpr uint64_t kMaxIdIncrease = uint64_t{1} << 39U;

enum class TransactionKind : uint32_t { kDeposit, kBet, kPayout };

struct Transaction {
  uint64_t id = 0;  ///< From the business's counter. Transactions may arrive out of order.
  uint32_t player = 0;
  TransactionKind kind = TransactionKind::kDeposit;
  int64_t amount = 0;  ///< In cents.

  /// Returns a hash of all fields, which is never zero.
  [[nodiscard]] uint32_t compute_fingerprint() const;
};

/// The result of a transaction.
struct Receipt {
  /// The `balance` of a bet that exceeded the player's funds and so changed nothing.
  static constexpr int64_t kDeclined = -1;

  uint64_t id = 0;
  int64_t balance = 0;  ///< After the transaction.

  friend bool operator==(const Receipt&, const Receipt&) = default;
};

/// May run on a network thread, and must not block.
using ReceiptCallback = std::function<void(const Result<Receipt>&)>;

/// An executed transaction, as the log stores it.
struct LedgerEntry {
  Transaction transaction;
  int64_t balance = 0;  ///< As in `Receipt`.

  [[nodiscard]] Receipt get_receipt() const { return {transaction.id, balance}; }
  [[nodiscard]] int64_t get_balance_change() const;
};

Result<void> validate_player(uint32_t player);

/// The balances and the recent receipts, in memory. Not thread-safe.
class Ledger {
 public:
  /// Errors, which change nothing:
  ///   kInvalidArgument  A field is out of range, or the id is over kMaxIdIncrease above the highest one.
  ///                     Or the id is apart from the counter, and such ids have used their share of the
  ///                     window.
  ///   kAlreadyExists    The id has a receipt.
  ///   kExpired          The id is below the window, so it may have been executed.
  Result<LedgerEntry> execute_transaction(const Transaction& transaction);
  /// Reports that the log has the executed transaction `id`. Only this moves the window.
  void confirm_transaction(uint64_t id);
  /// Reverts the latest entry that is not reverted yet. The caller reverts all unconfirmed entries.
  void revert_entry(const LedgerEntry& entry);
  /// Executes the transaction again. Fails with kCorruption unless that gives the recorded balance.
  Result<void> replay_entry(const LedgerEntry& entry);

  void restore_balance(uint32_t player, int64_t balance) { balances_.at(player) = balance; }
  /// Must precede `restore_receipt`.
  void restore_window(uint64_t start_id) { window_start_id_ = start_id; }
  /// Fails with kCorruption if the id has a receipt. `fingerprint` is zero in a file of release 0.3 or
  /// earlier.
  Result<void> restore_receipt(const Receipt& receipt, uint32_t fingerprint);

  [[nodiscard]] int64_t get_balance(uint32_t player) const { return balances_.at(player); }
  [[nodiscard]] std::optional<Receipt> find_receipt(uint64_t id) const;
  /// Returns true if the id has the receipt of a transaction with other fields.
  [[nodiscard]] bool has_id_conflict(const Transaction& transaction) const;
  [[nodiscard]] uint64_t get_highest_id() const { return highest_id_; }
  [[nodiscard]] uint64_t get_window_start_id() const { return window_start_id_; }

 private:
  static constexpr int64_t kNoReceipt = -2;

  /// Takes 12 bytes for each id, and needs no rehashing.
  struct ReceiptPage {
    ReceiptPage() : balances(kIdsPerPage, kNoReceipt), fingerprints(kIdsPerPage) {}

    std::vector<int64_t> balances;
    std::vector<uint32_t> fingerprints;
    size_t receipt_count = 0;
    bool has_confirmed_receipt = false;
  };

  /// Returns zero if the page does not exist.
  [[nodiscard]] size_t get_receipt_count(uint64_t page_index) const;
  Result<LedgerEntry> apply_transaction(const Transaction& transaction);
  void store_receipt(const Receipt& receipt, uint32_t fingerprint);

  std::vector<int64_t> balances_ = std::vector<int64_t>(kPlayerCount);
  std::map<uint64_t, ReceiptPage> receipt_pages_;
  uint64_t confirmed_page_count_ = 0;
  uint64_t window_start_id_ = 0;
  uint64_t highest_id_ = 0;
  uint64_t highest_confirmed_id_ = 0;
  IdAdmission admission_;
};

}  // namespace rwal::wallet
