#pragma once

#include <array>
#include <bitset>
#include <deque>
#include <functional>
#include <optional>
#include <unordered_map>
#include <vector>

#include "error.h"
#include "id_set.h"

namespace rwal::wallet {

inline constexpr uint32_t kPlayerCount = 1'000'000;
inline constexpr int64_t kMaxAmount = 100'000'000;
/// The wallet has the receipts of this many transactions with consecutive ids: 134 s at 250,000 per second.
inline constexpr uint64_t kIdWindowSize = uint64_t{1} << 25U;
/// In memory, receipts expire in pages of this many consecutive ids, the oldest page first.
inline constexpr uint64_t kIdsPerPage = 256;

enum class TransactionKind : uint32_t { kDeposit, kBet, kPayout };

struct Transaction {
  uint64_t id = 0;  ///< Unique. Ids may come from any number of counters, in any order.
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
  Ledger() : Ledger(kIdWindowSize) {}
  explicit Ledger(uint64_t window_size);

  /// Errors, which change nothing:
  ///   kInvalidArgument  A field is out of range.
  ///   kAlreadyExists    The id has a receipt.
  ///   kExpired          See `is_expired`.
  Result<LedgerEntry> execute_transaction(const Transaction& transaction);
  /// Reports that the log has the executed transaction `id`. Only this expires other receipts.
  void confirm_transaction(uint64_t id);
  /// Reverts the latest entry that is not reverted yet. The caller reverts all unconfirmed entries.
  void revert_entry(const LedgerEntry& entry);
  /// Executes the transaction again. Fails with kCorruption unless that gives the recorded balance.
  Result<void> replay_entry(const LedgerEntry& entry);

  void restore_balance(uint32_t player, int64_t balance) { balances_.at(player) = balance; }
  void restore_expired_ids(IdSet ids) { expired_ids_ = std::move(ids); }
  /// Fails with kCorruption if the id has a receipt. `fingerprint` is zero in a file of release 0.3 or
  /// earlier.
  Result<void> restore_receipt(const Receipt& receipt, uint32_t fingerprint);

  [[nodiscard]] int64_t get_balance(uint32_t player) const { return balances_.at(player); }
  [[nodiscard]] std::optional<Receipt> find_receipt(uint64_t id) const;
  /// Returns true if the id has the receipt of a transaction with other fields.
  [[nodiscard]] bool has_id_conflict(const Transaction& transaction) const;
  [[nodiscard]] uint64_t get_highest_id() const { return highest_id_; }
  /// Returns true if the id may have been executed, but has no receipt any more.
  [[nodiscard]] bool is_expired(uint64_t id) const { return expired_ids_.contains(id) && !find_receipt(id); }

 private:
  /// Takes 12 bytes for each id.
  struct ReceiptPage {
    std::array<int64_t, kIdsPerPage> balances{};
    std::array<uint32_t, kIdsPerPage> fingerprints{};
    std::bitset<kIdsPerPage> executed_ids;
    std::bitset<kIdsPerPage> confirmed_ids;
  };

  /// Keeps the unconfirmed receipts of the page.
  void expire_oldest_page();
  Result<LedgerEntry> apply_transaction(const Transaction& transaction);
  void store_receipt(const Receipt& receipt, uint32_t fingerprint);

  std::vector<int64_t> balances_ = std::vector<int64_t>(kPlayerCount);
  uint64_t max_page_count_;
  std::unordered_map<uint64_t, ReceiptPage> receipt_pages_;
  std::deque<uint64_t> confirmed_page_indexes_;  ///< In the order of their first confirmations.
  IdSet expired_ids_;
  uint64_t highest_id_ = 0;
  uint64_t highest_confirmed_id_ = 0;
};

}  // namespace rwal::wallet
