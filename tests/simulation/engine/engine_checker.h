#pragma once

#include <array>

#include "simulation/history_checker.h"

namespace rwal::simulation {

inline constexpr size_t kAccountCount = 4;

/// The last record of an engine's commit. Other writers send one that changes no balance.
struct BalanceChange {
  uint64_t account = 0;
  uint64_t read_balance = 0;
  uint64_t amount = 0;  ///< Unless it is zero, the commit sets the balance to `read_balance + amount`.
};

struct EngineState {
  std::array<uint64_t, kAccountCount> balances{};
  uint64_t digest = 0;  ///< Of the lsns of the applied commits, in their order.

  void apply_change(Lsn lsn, const BalanceChange& change);
  friend bool operator==(const EngineState&, const EngineState&) = default;
};

struct BalanceRead {
  uint64_t account = 0;
  uint64_t balance = 0;
  // At the time of the read.
  uint64_t acknowledged_balance = 0;
  Lsn commit_lsn;
  bool is_fenced = false;  ///< Another instance had taken over.
};

/// Computes one engine's state at each lsn from the committed history, without the host's code.
class EngineChecker {
 public:
  /// With `applies_all_commits` the engine has an empty `commit_prefix`.
  EngineChecker(const HistoryChecker& history, bool applies_all_commits)
      : history_(history), applies_all_commits_(applies_all_commits) {}

  /// Call it for each submitted commit that has the engine's tag.
  void record_submission(CommitKey key, const BalanceChange& change);
  /// Throws `Violation` unless `state` is the log's at `lsn`, or if a commit through `lsn` overwrites a
  /// change.
  void check_state(Lsn lsn, const EngineState& state);

  /// Reports that a transaction or a read has revealed `balance` to its caller.
  void record_acknowledgment(uint64_t account, uint64_t balance);
  [[nodiscard]] BalanceRead start_read(uint64_t account, uint64_t balance) const;
  /// Throws `Violation` unless the confirmed `read` is linearizable. A balance only increases, so that holds
  /// if the log has its value, and no higher one was acknowledged before it. `lsn` is the instance's
  /// position, which must have passed `check_state`.
  void check_read(const BalanceRead& read, Lsn lsn);

 private:
  const HistoryChecker& history_;
  const bool applies_all_commits_;
  std::map<std::pair<uint32_t, uint32_t>, BalanceChange> changes_;  ///< By `CommitKey`.
  std::vector<EngineState> states_{1};                              ///< By lsn.
  std::array<uint64_t, kAccountCount> acknowledged_balances_{};
};

}  // namespace rwal::simulation
