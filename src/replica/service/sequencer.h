#pragma once

#include <functional>
#include <list>

#include "base/compact_queue.h"
#include "replica/log/batch_cursor.h"
#include "replica/replication/batch_clock.h"
#include "replica/replication/shipper.h"
#include "replica/service/admission_window.h"
#include "replica/service/uncertain_period_recorder.h"

namespace rwal {

struct AdmissionLimits {
  uint64_t max_bytes = 0;
  /// Light writers may exceed the window, so that they do not first wait for it to drain.
  uint64_t max_light_bytes = 0;
};

/// Orders the primary's commits and control records into batches. Decisions use the tail state, which
/// includes uncommitted entries, so their answers are deferred until those entries are committed.
class Sequencer {
 public:
  /// `shipper` is that of the current epoch. It changes when the primary replaces its standby.
  Sequencer(const ReplicaOptions& options, const TimePoint& now, const BatchClock& clock,
            ReplicaObserver& observer, const Retention& retention, LocalLog& log, BatchLoader& loader,
            const std::optional<Shipper>& shipper);

  /// Returns the lsn of the first of `commits`.
  Lsn append_commits(CommitRun commits, TimePoint arrival_time);
  /// Fails with kLogFull or kOverloaded.
  Result<void> append_record(const ControlRecord& record, SpaceClass space_class);
  /// Call after `append_record`. Adds a small record to the same batch, in the space that was checked for it.
  void attach_record(const ControlRecord& record);
  /// Lets the open batch have a lower time than the last one. Fails without a majority of clocks.
  Result<void> reset_time(const TimeResetRecord& record);
  /// Appends the open batch, if it has an entry, to the log.
  void seal_batch();
  /// Returns true if the open batch should collect commits until the previous ones are committed. An
  /// overloaded node thus has fewer batches, instead of ever longer queues. See journal/progress-ticks.md.
  [[nodiscard]] bool should_hold_batch() const;
  /// Returns the last released position through which some node needs a trim, or else the last trim.
  [[nodiscard]] LogPosition find_requested_trim() const;
  /// Appends the trim record that the nodes need, if consumers and archive allow it.
  void trim_if_requested();

  /// Runs `action` when all entries appended so far are committed and a standby has shown that this node was
  /// still the primary after this call. Drops it if the node stops being primary first.
  void defer_action(std::function<void()> action);
  /// Fails with kOverloaded while too many actions are deferred.
  [[nodiscard]] Result<void> check_deferral_limit() const;
  /// Call in an active epoch after the log's commit position may have advanced. Resizes the window.
  void handle_commit_progress();
  /// Call in an active epoch after the log's commit position or the echoed barrier may have advanced.
  void run_deferred_actions();

  /// Returns the bytes of commits that the admission window and the members' free space allow now.
  [[nodiscard]] AdmissionLimits get_admission_limits() const;
  /// Fails with kLogFull if entries of `space_class` do not fit until a consumer or the archive advances.
  [[nodiscard]] Result<void> check_log_space(SpaceClass space_class) const;
  /// Returns true if a member's full file system has neither space for a commit nor a segment to recycle.
  [[nodiscard]] bool is_file_system_too_small() const;
  /// Returns true if a consumer that moves from `old_lsn` to `new_lsn` passes some node's oldest segment.
  [[nodiscard]] bool is_segment_passed(Lsn old_lsn, Lsn new_lsn) const;
  /// Returns the lsn below which a consumer holds more than half of any node's space, or keeps the log full.
  [[nodiscard]] Lsn find_min_checkpoint_lsn() const;

  void preload_state(Preloader& preloader) const;
  /// Loads what `append_commits` and `seal_batch` use in addition.
  void preload_commits(Preloader& preloader, uint64_t generation) const;

  [[nodiscard]] const BatchClock& get_clock() const { return clock_; }
  [[nodiscard]] const LogState& get_tail_state() const { return tail_; }
  [[nodiscard]] Lsn get_end_lsn() const { return log_.get_end().lsn + builder_.get_commit_count(); }
  /// Returns the number of control records that this sequencer has appended.
  [[nodiscard]] uint64_t get_record_count() const { return record_count_; }
  [[nodiscard]] uint64_t get_barrier() const { return barrier_; }
  /// Returns the expected time until a commit that is appended now is committed.
  [[nodiscard]] Duration estimate_commit_time() const {
    return window_.estimate_drain_time(log_.get_uncommitted_bytes() + builder_.size());
  }
  /// Returns for how long the oldest uncommitted batch has been in the log.
  [[nodiscard]] Duration get_commit_wait() const {
    return uncommitted_.empty() ? Duration{} : now_ - uncommitted_.front().append_time;
  }
  void set_pair_latency(Duration latency) {
    window_.set_pair_latency(latency);
    pair_latency_ = latency;
  }
  /// `is_draining_backlog` means that the queued commits are those of a recent epoch change.
  void set_recent_load(double bytes_per_second, bool is_draining_backlog, bool has_many_writers) {
    is_draining_backlog_ = is_draining_backlog;
    // Other logs or thousands of writers cause delays that a smaller window would not shorten. Without them
    // the oldest commits would only wait for a larger flush.
    window_.set_recent_rate(options_.shares_connections || has_many_writers ? bytes_per_second : 0);
  }
  [[nodiscard]] bool is_draining_backlog() const { return is_draining_backlog_; }
  [[nodiscard]] uint64_t get_window_bytes() const { return window_.get_bytes(); }

 private:
  struct UncommittedBatch {
    BatchIndex index;
    uint64_t byte_count;
    uint64_t commit_count;
    uint64_t uncommitted_bytes;
    TimePoint arrival_time;
    TimePoint append_time;
    TimePoint drain_start_time;
  };
  struct DeferredAction {
    BatchIndex batch_index;
    uint64_t barrier;
    std::function<void()> action;
  };
  struct TrimTimeRead {
    LogPosition end;
    BatchCursor cursor;
    TimePoint deadline;
  };

  /// Sets `record.unix_time` unless its batch is unreadable. Returns false while the read is pending.
  bool read_trim_time(TrimRecord& record);
  void prepare_batch(size_t body_bytes, TimePoint arrival_time);
  /// Calls `visit(node, report)` for this node and each follower.
  template <typename Visitor>
  void visit_space_reports(Visitor visit) const;
  /// Returns the least free space that a member will have after all appended entries.
  [[nodiscard]] uint64_t estimate_member_space() const;

  const ReplicaOptions& options_;
  const TimePoint& now_;
  const BatchClock& clock_;
  ReplicaObserver& observer_;
  const Retention& retention_;
  LocalLog& log_;
  BatchLoader& loader_;
  const std::optional<Shipper>& shipper_;

  BatchBuilder builder_;
  bool has_time_reset_ = false;  ///< In `builder_`.
  bool has_record_ = false;      ///< Likewise.
  TimePoint arrival_time_;       ///< Of the oldest entry in `builder_`.
  AdmissionWindow window_;
  bool is_draining_backlog_ = false;
  bool is_first_round_ = false;  ///< Of `active_epoch_`.
  Epoch active_epoch_;
  PoolUsage node_usage_;  ///< The uncommitted bytes.
  CompactQueue<UncommittedBatch> uncommitted_;
  /// When the disks began to work on `uncommitted_`. A batch's own latency would overstate their rate,
  /// because the flush before it can be almost complete.
  TimePoint drain_start_time_;
  Duration replication_latency_{};  ///< Of the last committed batch.
  Duration pair_latency_{};
  uint64_t barrier_ = 0;
  uint64_t record_count_ = 0;
  /// The log's revision and `record_count_` when `trim_if_requested` last found that no trim is due.
  std::pair<uint64_t, uint64_t> trim_check_state_;
  std::list<DeferredAction> deferred_;
  LogState tail_;
  UncertainPeriodRecorder uncertain_periods_{now_, clock_, tail_.requests};
  std::optional<TrimTimeRead> trim_time_read_;
};

}  // namespace rwal
