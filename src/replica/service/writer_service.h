#pragma once

#include <random>
#include <unordered_map>
#include <vector>

#include "replica/service/arrival_buffer.h"
#include "replica/service/generation_expiry.h"
#include "replica/service/intake_queue.h"
#include "replica/service/prefix_reservations.h"
#include "replica/service/sequencer.h"
#include "replica/service/writer_sessions.h"

namespace rwal {

/// Counts since the process started.
struct CommitCounters {
  uint64_t confirmed_count = 0;
  std::map<ErrorCode, uint64_t> refusal_counts;
};

/// The primary's side of the writer protocol: opens generations, queues and sequences commits, and confirms
/// or refuses them.
class WriterService final : private MemoryBudget::Intake {
 public:
  WriterService(const ReplicaOptions& options, const TimePoint& now, Network& network,
                CommitCounters& counters, const LocalLog& log, Sequencer& sequencer)
      : options_(options),
        now_(now),
        network_(network),
        counters_(counters),
        log_(log),
        sequencer_(sequencer),
        buffer_(options.max_intake_bytes / 2),
        reservations_(options.max_intake_bytes / 4),
        intake_(options.max_intake_bytes,
                options.memory_budget != nullptr ? &options.memory_budget->get_intake_pool() : nullptr),
        expiry_(now, sequencer.get_tail_state().writers, options.max_generation_count),
        random_(options.random_seed + log.get_end().epoch.value) {
    if (options_.memory_budget != nullptr) options_.memory_budget->add_intake(*this);
  }
  ~WriterService() override {
    if (options_.memory_budget != nullptr) options_.memory_budget->remove_intake(*this);
  }

  void handle_open(ConnectionId connection, const ClientHello& client, const OpenWriter& open,
                   std::optional<Duration> lease_timeout = {});
  Result<void> handle_commits(ConnectionId connection, SubmitCommits commits);
  void handle_release(ConnectionId connection, const ReleaseWriter& release);
  void handle_disconnect(ConnectionId connection);

  /// Precedes `sequence_commits` and `queue_arrivals` in each round.
  void apply_reservations() { reservations_.delay_runs(arrivals_, now_); }
  /// Gives lsns to as many queued commits as the sequencer admits.
  void sequence_commits();
  /// Replaces `sequence_commits` while no epoch is active.
  void queue_arrivals();
  /// Confirms the commits through the log's commit position.
  void confirm_commits();
  /// Refuses the commits that have waited too long.
  void refuse_overdue_commits(bool has_standby);
  /// Tells every writer that this node is no longer the primary.
  void end_writers(const Error& reason);

  /// Loads what `handle_commits` uses.
  void preload_commits(Preloader& preloader, const SubmitCommits& commits) const;
  /// Loads what `sequence_commits` uses.
  void preload_state(Preloader& preloader) const;
  /// Follows `preload_state`, and loads what `confirm_commits` uses.
  void preload_confirmations(Preloader& preloader) const;

  [[nodiscard]] bool has_arrivals() const { return !arrivals_.empty(); }
  /// Returns when `refuse_overdue_commits`, `queue_arrivals` or `apply_reservations` may next have work.
  [[nodiscard]] TimePoint get_refusal_time() const {
    return std::min({intake_.get_refusal_time(), reservations_.get_release_time(), buffer_.get_due_time()});
  }
  /// Fails while a writer is open, or unless the log ends at `seal.last_lsn`. No writer opens afterwards, so
  /// no commit can follow.
  Result<void> seal_log(const SealRecord& seal);
  [[nodiscard]] uint64_t get_writer_count() const { return sessions_.size(); }
  /// Returns the token of each writer of `connection`.
  [[nodiscard]] std::vector<uint64_t> list_open_tokens(ConnectionId connection) const {
    return sessions_.list_open_tokens(connection);
  }
  [[nodiscard]] uint64_t get_intake_bytes() const { return intake_.get_bytes() + buffer_.get_bytes(); }
  void add_problems(std::vector<Problem>& problems) const { sessions_.add_problems(problems); }

 private:
  using Session = WriterSessions::Session;
  struct UnconfirmedRun {
    ConnectionId connection;
    ConfirmedRun confirmed;
  };

  [[nodiscard]] std::vector<IntakeBacklog> list_backlogs() const override;
  void refuse_backlog(const IntakeBacklog& backlog) override;

  /// Returns the existing session, or a new one. Fails with kOverloaded.
  Result<Session*> admit_session(ConnectionId connection, const ClientHello& client, uint64_t open_token);
  void evict_session(Session& session);
  void remove_session(Session& session);
  /// Removes a session whose writer receives no further message.
  void close_session(Session& session);
  void set_awaited_generation(Session& session, uint64_t generation);
  Result<void> forget_generation(uint64_t generation, SpaceClass space_class);
  /// Makes space for one more generation in the writer table.
  Result<void> expire_generations(const OpenWriter& open);
  Result<WriterOpenRecord> append_open_record(const OpenWriter& open, const ClientHello& client,
                                              std::optional<Duration> lease_timeout);
  void send_opened(ConnectionId connection, const WriterOpenRecord& record, Lsn end_lsn);
  /// Moves `buffer_` and `arrivals_` to `intake_`, which then has every waiting run of a writer.
  void queue_all_runs();
  /// Does nothing if the generation of `queued` has ended.
  void queue_run(QueuedCommits queued);
  /// Returns the bytes that it has appended, which are 0 if it has refused the run.
  uint64_t sequence_run(QueuedCommits queued);
  [[nodiscard]] Result<void> check_run(const QueuedCommits& queued) const;
  /// Ends the generation of `refused`, which are all unsequenced commits of one writer.
  void refuse_commits(const std::list<QueuedCommits>& refused, const Error& reason);
  [[nodiscard]] uint64_t get_writer_window_bytes(ConnectionId connection);

  const ReplicaOptions& options_;
  const TimePoint& now_;
  Network& network_;
  CommitCounters& counters_;
  const LocalLog& log_;
  Sequencer& sequencer_;
  /// The runs of the current round. They enter `intake_` only if they have to wait.
  std::vector<QueuedCommits> arrivals_;
  CompactQueue<UnconfirmedRun> unconfirmed_;
  ArrivalBuffer buffer_;  ///< Its runs follow those of `intake_`, and precede `arrivals_`.
  PrefixReservations reservations_;
  IntakeQueue intake_;
  WriterSessions sessions_;
  GenerationExpiry expiry_;
  std::mt19937_64 random_;
};

}  // namespace rwal
