#pragma once

#include "client/core/writer_session.h"
#include "simulation/client_process.h"

namespace rwal::simulation {

class WriterClient;

/// Submits bursts of commits through a succession of writers, and resolves every unknown outcome.
class WriterWorkload {
 public:
  /// With a `writer_name` it acts as an engine: it resets after a failure and takes its name back when
  /// fenced.
  WriterWorkload(WriterClient& client, std::string writer_name)
      : client_(client), writer_name_(std::move(writer_name)) {}

  void run_step();
  /// Returns true if every commit is confirmed, refused or expired.
  [[nodiscard]] bool is_idle() const { return unresolved_count_ == 0 && (!session_ || session_->is_idle()); }
  /// Returns when the last confirmed commit was submitted.
  [[nodiscard]] TimePoint get_progress_time() const { return progress_time_; }

 private:
  void open_writer();
  void submit_commit();
  void handle_outcome(CommitKey key, const Outcome& outcome);
  void resolve_commit(CommitKey key, const CommitId& commit_id);

  WriterClient& client_;
  std::string writer_name_;
  std::optional<WriterSession> session_;
  uint32_t writer_index_ = 0;
  bool is_open_due_ = false;
  bool is_opening_ = false;
  bool is_fenced_ = false;

  uint64_t buffered_bytes_ = 0;
  uint64_t unresolved_count_ = 0;
  TimePoint progress_time_;
};

/// Runs the workload of `writer_name`, and a lighter anonymous one, over one connection.
class WriterClient final : public ClientProcess {
 public:
  WriterClient(World& world, const std::string& host_name, std::string writer_name,
               SimulatedLog* log = nullptr)
      : ClientProcess(world, host_name, log),
        budget_(world.random.draw_magnitude(world.scenario.segment_bytes / 4, kMiB)),
        main_(*this, std::move(writer_name)) {}

  void set_load_enabled(bool is_enabled) { is_load_enabled_ = is_enabled; }
  [[nodiscard]] bool is_idle() const { return main_.is_idle() && light_.is_idle(); }
  [[nodiscard]] TimePoint get_progress_time() const {
    return std::min(main_.get_progress_time(), light_.get_progress_time());
  }

 private:
  friend class WriterWorkload;

  Duration run_step() override;
  bool has_output_space(ConnectionId connection) override;

  WriterChannel channel_{get_core()};
  BufferBudget budget_;
  WriterWorkload main_;
  WriterWorkload light_{*this, {}};
  bool is_load_enabled_ = true;
};

}  // namespace rwal::simulation
