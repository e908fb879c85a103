#pragma once

#include "storage/volume/extent_allocator.h"
#include "storage/volume/table.h"

namespace rwal {

/// The space that a volume needs for each replica, after `get_store_budget`.
inline constexpr uint64_t kMinStoreBytes = kMiB;

/// Returns the part of `node_budget` that is left for the stores.
constexpr uint64_t get_store_budget(uint64_t node_budget) { return node_budget - node_budget / 8; }
/// Returns a `node_budget` with which one log can use all of `log_budget`.
constexpr uint64_t derive_node_budget(uint64_t log_budget) { return log_budget + log_budget / 2; }

enum class GrowthPace : uint8_t {
  kNone,
  kSlow,  ///< A few steps each second. Released commits are trimmed in place of faster growth.
  kFast,  ///< One step for each flush.
};

struct GrowthStep {
  GrowthPace pace = GrowthPace::kNone;
  uint64_t byte_count = 0;
  /// Uses `File::allocate_range`. A fast step then writes no zeros, which would double the disk's load.
  bool allocates = false;
};

/// What one open store may use.
struct SpaceAccount {
  uint64_t log_budget = 0;
  uint64_t granted_count = 0;  ///< Free extents that no other store can take.
};

/// Divides the volume among its stores. See journal/volume-space.md.
///
/// The *pool* is the space that the budget leaves after all owned extents and the smallest grants. A store is
/// full when it holds four times as much as the pool has left, so the largest stores are refused first, and
/// leave room for the others.
class SpaceManager {
 public:
  SpaceManager(const VolumeLayout& layout, uint64_t node_budget, const ExtentAllocator& allocator);

  void set_extent_count(uint64_t count) { extent_count_ = count; }
  /// Returns true if that changes the limit.
  bool set_max_file_bytes(uint64_t byte_count);
  [[nodiscard]] uint64_t get_max_file_bytes() const { return layout_.get_extent_offset(max_extent_count_); }
  void set_file_system_full(bool is_full) { is_file_system_full_ = is_full; }
  /// Reserves the space of the next checkpoints, and the smallest grant of each store.
  void measure_table(const VolumeTable& table);
  /// Returns true if the space has changed enough since the last such result that idle stores need a review.
  bool take_change();

  /// Returns how many extents the batches of `account` can take now.
  [[nodiscard]] uint64_t get_available_count(const SpaceAccount& account) const;
  /// A snapshot releases space, so it may use a reserve.
  [[nodiscard]] uint64_t get_snapshot_available_count() const;
  void charge_extents(SpaceAccount& account, uint64_t count);
  /// Raises the grant for a store that has `demand_bytes` to write in one flush, as one of
  /// `busy_store_count`.
  void raise_grant(SpaceAccount& account, const StoreState& store, uint64_t demand_bytes = 0,
                   uint64_t busy_store_count = 1);
  /// Takes back what an idle store has beyond the base grant, if other stores may need it.
  void reduce_grant(SpaceAccount& account);
  void close_account(SpaceAccount& account) { charge_extents(account, account.granted_count); }
  /// Sets the fields of `state` that describe space.
  void describe_space(const SpaceAccount& account, const StoreState& store, StorageState& state) const;

  [[nodiscard]] bool has_base_grant(const SpaceAccount& account) const {
    return account.granted_count >= base_grant_count_;
  }

  /// `is_busy` is true if the recent flushes had commits.
  [[nodiscard]] GrowthStep select_growth_step(bool is_busy) const;
  [[nodiscard]] bool has_ungranted_extent() const { return get_ungranted_count() > base_grant_count_; }

 private:
  [[nodiscard]] uint64_t get_ungranted_count() const;
  /// Returns how many more extents may be granted beyond the base grants.
  [[nodiscard]] uint64_t get_free_burst_count() const;
  /// The file grows while fewer extents are ungranted.
  [[nodiscard]] uint64_t get_target_ungranted_count() const;
  /// Returns the missing fraction of that target, or 0 if the file has its largest size.
  [[nodiscard]] double get_growth_urgency() const;
  /// Returns the size of the pool if no store held anything.
  [[nodiscard]] uint64_t get_shared_bytes() const;
  [[nodiscard]] uint64_t get_pool_bytes() const;
  [[nodiscard]] uint64_t get_granted_bytes(const SpaceAccount& account, const StoreState& store) const;
  /// Returns how much more the store may take of batches that another node already has.
  [[nodiscard]] uint64_t get_max_catch_up_bytes(const SpaceAccount& account, const StoreState& store) const;

  const VolumeLayout& layout_;
  const ExtentAllocator& allocator_;
  const uint64_t node_budget_;
  uint64_t max_extent_count_;
  const uint64_t snapshot_reserve_count_;
  uint64_t extent_count_ = 0;
  bool is_file_system_full_ = false;
  uint64_t table_reserve_count_ = 0;
  uint64_t store_count_ = 0;
  uint64_t base_grant_count_ = 0;
  uint64_t granted_count_ = 0;

  // As of the last true result of `take_change`.
  uint64_t reviewed_pool_bytes_ = 0;
  uint64_t reviewed_ungranted_count_ = 0;
  uint64_t trim_threshold_bytes_ = UINT64_MAX;  ///< A larger store should be trimmed.
  bool needs_review_ = true;
};

/// Returns true if a replica that knows `reported` would act differently on the space in `current`.
bool is_space_change_relevant(const StorageState& reported, const StorageState& current);

}  // namespace rwal
