#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "error.h"

namespace rwal::wallet {

inline constexpr uint32_t kPlayerCount = 1'000'000;
inline constexpr int64_t kMaxAmount = 100'000'000;
/// The ledger remembers the ids within this distance of the highest one: 134 s at 250,000 per second.
inline constexpr uint64_t kIdWindowSize = uint64_t{1} << 25U;

enum class TransactionKind : uint32_t { kDeposit, kBet, kPayout };

struct Transaction {
  uint64_t id = 0;  ///< From the business's counter. Transactions may arrive out of order.
  uint32_t player = 0;
  TransactionKind kind = TransactionKind::kDeposit;
  int64_t amount = 0;  ///< In cents.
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
  ///   kInvalidArgument  A field is out of range.
  ///   kAlreadyExists    The id has a receipt.
  ///   kExpired          The id is below the window, so it may have been executed.
  Result<LedgerEntry> execute_transaction(const Transaction& transaction);
  /// Reverts the latest entry that is not reverted yet. The window does not move back.
  void revert_entry(const LedgerEntry& entry);
  /// Executes the transaction again. Fails with kCorruption unless that gives the recorded balance.
  Result<void> replay_entry(const LedgerEntry& entry);

  void restore_balance(uint32_t player, int64_t balance) { balances_.at(player) = balance; }
  /// Fails with kCorruption if the id has a receipt.
  Result<void> restore_receipt(const Receipt& receipt);

  [[nodiscard]] int64_t get_balance(uint32_t player) const { return balances_.at(player); }
  [[nodiscard]] std::optional<Receipt> find_receipt(uint64_t id) const;
  [[nodiscard]] uint64_t get_highest_id() const { return highest_id_; }
  [[nodiscard]] uint64_t get_window_start_id() const {
    return std::max(highest_id_, kIdWindowSize) - kIdWindowSize;
  }

 private:
  Result<LedgerEntry> apply_transaction(const Transaction& transaction);
  void store_receipt(const Receipt& receipt);

  std::vector<int64_t> balances_ = std::vector<int64_t>(kPlayerCount);
  /// The balances of the receipts, in pages of consecutive ids: 8 bytes for each id, and no rehashing.
  std::map<uint64_t, std::vector<int64_t>> receipt_pages_;
  uint64_t highest_id_ = 0;
};

}  // namespace rwal::wallet
