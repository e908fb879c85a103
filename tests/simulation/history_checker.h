#pragma once

#include <optional>
#include <string>
#include <vector>

#include "rwal/outcome.h"
#include "simulation/commit_key.h"
#include "simulation/context.h"

namespace rwal::simulation {

/// Compares what clients submit and receive with the committed log. Each method throws `Violation`.
class HistoryChecker {
 public:
  /// Appends `key` to the committed log.
  void record_commit(CommitKey key);

  /// Called when a writer starts to open. Returns its index. `name` is empty for an anonymous writer.
  uint32_t add_writer(std::string name);
  /// Called when a named writer's open or reset returns.
  void record_open(uint32_t writer_index, Lsn start_lsn);
  /// The writer can no longer take its name from another: it has opened, or is destroyed.
  void end_name_acquisition(uint32_t writer_index);
  /// Requires another writer that could take the name after this one started.
  void record_fence(uint32_t writer_index) const;
  CommitKey record_submission(uint32_t writer_index);
  void record_outcome(CommitKey key, const Outcome& outcome);
  void record_resolution(CommitKey key, const Outcome& outcome);
  void record_read(Lsn lsn, CommitKey key);
  /// `observed_lsn` is the result of `get_observed_lsn` at the start of the `get_commit_lsn` call.
  void record_commit_lsn(Lsn observed_lsn, Lsn commit_lsn);
  void check_all_commits_ended() const;

  [[nodiscard]] CommitKey get_commit_key(Lsn lsn) const { return log_.at(lsn.value - 1); }
  [[nodiscard]] Lsn get_commit_lsn() const { return {log_.size()}; }
  /// Returns the highest lsn that any client has received.
  [[nodiscard]] Lsn get_observed_lsn() const { return observed_lsn_; }

 private:
  struct CommitState {
    Lsn lsn;  ///< Zero while the commit is not in the log.
    bool depends_on_predecessor = false;
    bool has_outcome = false;
    bool is_refused = false;
  };

  struct WriterState {
    std::string name;
    std::vector<uint32_t> earlier_holders;  ///< Writers of `name` that had opened before this one started.
    std::vector<CommitState> commits;
    size_t first_index_since_open = 0;
    size_t next_index_in_log = 0;
    Lsn last_lsn;
    size_t max_fenced_index =
        SIZE_MAX;  ///< Of the last writer that started before this one opened or closed.
    bool is_open = false;
    bool is_fenced = false;
  };

  CommitState& get_commit(CommitKey key);

  std::vector<CommitKey> log_;
  std::vector<WriterState> writers_;
  std::map<std::string, uint32_t> last_writer_by_name_;
  Lsn observed_lsn_;
};

}  // namespace rwal::simulation
