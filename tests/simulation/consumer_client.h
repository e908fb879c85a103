#pragma once

#include <deque>

#include "client/core/reader_session.h"
#include "simulation/client_process.h"

namespace rwal::simulation {

/// Follows the log, checkpoints what it has read, and sometimes reads again from an earlier lsn.
class ConsumerClient final : public ClientProcess {
 public:
  explicit ConsumerClient(World& world, const std::string& host_name = "consumer",
                          SimulatedLog* log = nullptr)
      : ClientProcess(world, host_name, log) {}

  /// A zero `duration` releases the checkpoint.
  void hold_checkpoint(Duration duration) { hold_end_ = get_world().get_time() + duration; }
  [[nodiscard]] Lsn get_read_lsn() const { return next_lsn_ - 1; }

 private:
  Duration run_step() override;
  [[nodiscard]] AdvanceCheckpoint create_checkpoint(std::string consumer, Lsn lsn) const;
  [[nodiscard]] Lsn select_checkpoint_lsn();
  void change_second_consumer();
  void open_reader(Lsn from_lsn);
  void read_commits();
  /// Requires that a reader at the tail has every commit that a client had received a bounded time ago.
  void check_tail();

  std::optional<ReaderSession> reader_;
  Lsn next_lsn_{1};
  Lsn checkpoint_lsn_;  ///< The highest one sent.
  std::optional<Lsn> confirmed_checkpoint_lsn_;
  TimePoint hold_end_;
  std::deque<std::pair<TimePoint, Lsn>> observed_lsns_;
  Lsn min_tail_lsn_;
  TimePoint read_time_;
};

}  // namespace rwal::simulation
