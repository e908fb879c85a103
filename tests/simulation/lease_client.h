#pragma once

#include <set>

#include "client/core/lease_session.h"
#include "client/core/writer_session.h"
#include "simulation/client_process.h"

namespace rwal::simulation {

inline constexpr Duration kLeaseTimeout = 350ms;
inline constexpr const char* kLeasedName = "leased";

/// Checks that takeovers form one chain of holders.
class TakeoverChecker {
 public:
  /// Throws `Violation` if another writer has replaced `expected_holder`.
  void record_takeover(uint64_t expected_holder, TimePoint time);

  [[nodiscard]] size_t get_takeover_count() const { return replaced_holders_.size(); }
  [[nodiscard]] TimePoint get_takeover_time() const { return takeover_time_; }

 private:
  std::set<uint64_t> replaced_holders_;
  TimePoint takeover_time_;
};

/// An engine instance that watches a lease, takes the name over, renews, and watches again when fenced.
class LeaseClient final : public ClientProcess {
 public:
  LeaseClient(World& world, const std::string& host_name, TakeoverChecker& checker,
              SimulatedLog* log = nullptr)
      : ClientProcess(world, host_name, log), checker_(checker) {}

  /// A stalled instance keeps its connections, but neither renews nor takes over.
  void set_stalled(bool is_stalled) { is_stalled_ = is_stalled; }
  [[nodiscard]] bool is_active() const { return is_active_ && is_running(); }
  /// Requires `is_active`.
  [[nodiscard]] uint64_t get_writer_id() const { return writer_->get_writer_id(); }

 private:
  Duration run_step() override;
  void take_over(uint64_t expected_holder);

  TakeoverChecker& checker_;
  BufferBudget budget_{kMiB};
  WriterChannel channel_{get_core()};
  std::optional<LeaseSession> lease_;
  std::optional<WriterSession> writer_;
  bool is_opening_ = false;
  bool is_active_ = false;
  bool is_stalled_ = false;
};

}  // namespace rwal::simulation
