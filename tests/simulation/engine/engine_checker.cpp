#include "simulation/engine/engine_checker.h"

#include <algorithm>

namespace rwal::simulation {

void EngineState::apply_change(Lsn lsn, const BalanceChange& change) {
  constexpr uint64_t kDigestFactor = 1'000'003;
  digest = digest * kDigestFactor + lsn.value;
  if (change.amount != 0) balances.at(change.account) = change.read_balance + change.amount;
}

void EngineChecker::record_submission(CommitKey key, const BalanceChange& change) {
  changes_[{key.writer_index, key.commit_index}] = change;
}

void EngineChecker::check_state(Lsn lsn, const EngineState& state) {
  require(lsn <= history_.get_commit_lsn(), "engine_state: lsn={} is not committed", lsn);
  for (Lsn next_lsn{states_.size()}; next_lsn <= lsn; next_lsn = next_lsn + 1) {
    EngineState expected = states_.back();
    const CommitKey key = history_.get_commit_key(next_lsn);
    if (const auto entry = changes_.find({key.writer_index, key.commit_index}); entry != changes_.end()) {
      const BalanceChange& change = entry->second;
      require(change.amount == 0 || change.read_balance == expected.balances.at(change.account),
              "lost_update: lsn={} has read_balance={}, but the log has balance={}", next_lsn,
              change.read_balance, expected.balances.at(change.account));
      expected.apply_change(next_lsn, change);
    } else if (applies_all_commits_) {
      expected.apply_change(next_lsn, {});
    }
    states_.push_back(expected);
  }
  const EngineState& expected = states_[lsn.value];
  require(state == expected, "engine_state: lsn={} has balances={} digest={}, expected balances={} digest={}",
          lsn, fmt::join(state.balances, ","), state.digest, fmt::join(expected.balances, ","),
          expected.digest);
}

void EngineChecker::record_acknowledgment(uint64_t account, uint64_t balance) {
  acknowledged_balances_.at(account) = std::max(acknowledged_balances_.at(account), balance);
}

BalanceRead EngineChecker::start_read(uint64_t account, uint64_t balance) const {
  return {account, balance, acknowledged_balances_.at(account), history_.get_commit_lsn()};
}

void EngineChecker::check_read(const BalanceRead& read, Lsn lsn) {
  require(read.balance >= read.acknowledged_balance,
          "stale_read: account={} has balance={}, but balance={} was acknowledged before the read",
          read.account, read.balance, read.acknowledged_balance);
  const auto get_balance = [&](const EngineState& state) { return state.balances.at(read.account); };
  require(std::ranges::binary_search(states_, read.balance, {}, get_balance),
          "dirty_read: account={} has balance={}, which the log does not have", read.account, read.balance);
  require(!read.is_fenced, "fenced_read: account={} was read after another instance took over", read.account);
  require(lsn >= read.commit_lsn, "read_position: the state has lsn={}, but the log had commit_lsn={}", lsn,
          read.commit_lsn);
  record_acknowledgment(read.account, read.balance);
}

}  // namespace rwal::simulation
