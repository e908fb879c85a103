#pragma once

#include <list>

#include "engine/core/checkpoint_policy.h"
#include "engine/core/commit_call.h"
#include "simulation/engine/engine_checker.h"
#include "simulation/engine/host_process.h"

namespace rwal::simulation {

struct EngineCheckpoint {
  Lsn lsn;
  EngineState state;
};

/// What the instances of one engine and the other writers of its commits share.
struct EngineContext {
  /// Submits `change` with the first record `tag`.
  void submit_change(WriterSession& writer, CommitKey key, const BalanceChange& change, TimePoint now,
                     OutcomeCallback callback);
  [[nodiscard]] EngineCheckpoint find_newest_checkpoint() const;

  std::string name;
  std::string tag;
  HostCore::Options core_options;
  std::optional<Duration> eviction_timeout;
  EngineChecker checker;
  std::map<std::string, EngineCheckpoint> checkpoints;  ///< By consumer.
  bool is_load_enabled = false;
  bool are_other_tagged_commits_enabled = true;   ///< Those of `OtherWriter` that have `tag`.
  bool are_other_similar_commits_enabled = true;  ///< Its remaining ones.
  TimePoint takeover_start_time;                  ///< The latest of the takeovers that have succeeded.
  TimePoint progress_time;                        ///< When the last acknowledged transaction started.
};

/// One run of an instance, whose transactions read, modify and write balances. Unless the engine is
/// pipelined, each transaction stands for a thread that holds the account's lock in `commit_records`.
class BalanceEngine final : public HostProcess {
 public:
  BalanceEngine(World& world, EngineContext& context, const Options& options);

  [[nodiscard]] bool has_consumer() const { return has_consumer_; }
  [[nodiscard]] const std::string& get_consumer() const { return get_options().consumer; }
  /// Returns true once the log has accepted, or has trimmed, the position at which the engine is deadlocked.
  [[nodiscard]] bool has_final_checkpoint() const { return has_final_checkpoint_; }

 private:
  struct Transaction {
    enum class Phase : uint8_t { kWaiting, kPending, kFinished };

    BalanceChange change;
    TimePoint start_time;
    uint64_t apply_count = 0;  ///< At `start_time`.
    CommitCall call;           ///< Unused in a pipelined engine.
    Phase phase = Phase::kWaiting;
    std::optional<CommitKey> key;  ///< Of the last submission.
  };

  Duration run_step() override;
  void apply_commit(Lsn lsn, std::span<const Record> records) override;
  void deliver_result(const HostCore::Delivery& delivery) override;
  void discard_unconfirmed() override { visible_balances_ = state_.balances; }
  void handle_takeover(TimePoint start_time) override;
  void check_position(Lsn lsn) override;

  void start_transaction();
  void advance_transaction(Transaction& transaction);
  void submit_transaction(Transaction& transaction);
  void resolve_transaction(Transaction& transaction);
  void finish_transaction(Transaction& transaction, const Result<Lsn>& result);
  void start_read();
  void send_barrier();
  void deliver_reads();
  void run_checkpointer();
  void advance_consumer(Lsn lsn);
  void register_existing_consumer(Lsn refused_lsn);
  std::vector<std::string> list_lagging_consumers();
  void evict_consumers(const EngineInfo& info);

  EngineContext& context_;
  EngineCheckpoint& checkpoint_;
  EngineState state_;
  Lsn state_lsn_;
  /// What a transaction reads. In a pipelined engine they include unconfirmed changes.
  std::array<uint64_t, kAccountCount> visible_balances_;
  uint64_t apply_count_ = 0;
  TimePoint takeover_end_time_;
  std::list<Transaction> transactions_;
  std::deque<BalanceRead> reads_;  ///< Those that wait for their confirmation.

  CheckpointPolicy checkpoint_policy_;
  TimePoint checkpointer_time_;
  bool is_advance_pending_ = false;
  bool has_consumer_ = false;
  bool has_final_checkpoint_ = false;
};

}  // namespace rwal::simulation
