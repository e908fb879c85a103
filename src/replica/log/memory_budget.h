#pragma once

#include <string>
#include <vector>

#include "base/types.h"

namespace rwal {

/// Bytes that the replicas of a node share. It counts them, and leaves the decisions to its users.
struct BytePool {
  uint64_t max_bytes = UINT64_MAX;
  uint64_t used_bytes = 0;
  uint64_t user_count = 0;  ///< Those that have a byte.
};

/// One replica's part of a `BytePool`.
class PoolUsage {
 public:
  /// Without a `pool`, there is no limit.
  explicit PoolUsage(BytePool* pool) : pool_(pool) {}
  PoolUsage(const PoolUsage&) = delete;
  PoolUsage& operator=(const PoolUsage&) = delete;
  ~PoolUsage() { set_bytes(0); }

  void set_bytes(uint64_t byte_count) {
    if (pool_ == nullptr) return;
    pool_->user_count = pool_->user_count + (byte_count > 0 ? 1 : 0) - (bytes_ > 0 ? 1 : 0);
    pool_->used_bytes = pool_->used_bytes + byte_count - bytes_;
    bytes_ = byte_count;
  }
  /// Returns what the others leave, or an equal share if that is more. Users above their share must drain, so
  /// the pool exceeds its limit only for that long.
  [[nodiscard]] uint64_t compute_limit() const {
    if (pool_ == nullptr) return UINT64_MAX;
    const uint64_t free_bytes = subtract_saturating(pool_->max_bytes, pool_->used_bytes - bytes_);
    return std::max(free_bytes, pool_->max_bytes / (pool_->user_count + (bytes_ > 0 ? 0 : 1)));
  }

 private:
  BytePool* pool_;
  uint64_t bytes_ = 0;
};

/// The queued commits of one writer.
struct IntakeBacklog {
  std::vector<std::string> process_path;  ///< Identifies its client in all logs.
  uint64_t client = 0;                    ///< With `writer`, identifies it in its log.
  uint64_t writer = 0;
  uint64_t byte_count = 0;
};

/// The memory that all replicas of a node share. A single log has smaller limits of its own, so only several
/// together reach these. See journal/memory-budget.md.
class MemoryBudget {
 public:
  struct Limits {
    uint64_t cache_bytes = 0;        ///< Recent batches.
    uint64_t intake_bytes = 0;       ///< Commits without an lsn.
    uint64_t uncommitted_bytes = 0;  ///< Batches that primaries are replicating.
  };

  class Cache {
   public:
    virtual ~Cache() = default;
    /// Drops the batches for which `is_cache_position_expired` is true, as far as it may.
    virtual void evict_expired_batches() = 0;
  };

  class Intake {
   public:
    virtual ~Intake() = default;
    [[nodiscard]] virtual std::vector<IntakeBacklog> list_backlogs() const = 0;
    virtual void refuse_backlog(const IntakeBacklog& backlog) = 0;
  };

  explicit MemoryBudget(const Limits& limits)
      : max_cache_bytes_(limits.cache_bytes),
        intake_pool_{limits.intake_bytes},
        uncommitted_pool_{limits.uncommitted_bytes} {}

  void add_cache(Cache& cache) { caches_.push_back(&cache); }
  void remove_cache(Cache& cache) { std::erase(caches_, &cache); }
  void add_intake(Intake& intake) { intakes_.push_back(&intake); }
  void remove_intake(Intake& intake) { std::erase(intakes_, &intake); }

  /// The caches of all logs form one queue, so each holds the same period of its log. Returns the position of
  /// a new entry in it.
  uint64_t allocate_cache_position(uint64_t byte_count) {
    cache_end_ += byte_count;
    return cache_end_ - byte_count;
  }
  [[nodiscard]] bool is_cache_position_expired(uint64_t position) const {
    return cache_end_ - position > max_cache_bytes_;
  }

  [[nodiscard]] BytePool& get_intake_pool() { return intake_pool_; }
  [[nodiscard]] BytePool& get_uncommitted_pool() { return uncommitted_pool_; }

  /// Call it after each round. Evicts from the caches in turn. Above the limit of the intake, refuses
  /// the largest writer, of the largest log, of the largest client, and so on.
  void enforce_limits();

 private:
  void refuse_largest_backlogs();

  const uint64_t max_cache_bytes_;
  uint64_t cache_end_ = 0;
  uint64_t swept_cache_end_ = 0;  ///< The part of `cache_end_` for which caches have been visited.
  size_t next_cache_index_ = 0;
  std::vector<Cache*> caches_;
  BytePool intake_pool_;
  std::vector<Intake*> intakes_;
  BytePool uncommitted_pool_;
};

}  // namespace rwal
