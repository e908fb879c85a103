#include "storage/volume/space_manager.h"

#include <cmath>
#include <tuple>

namespace rwal {
namespace {

/// A store is full when it holds this many times the pool. Alone, it can take 80% of the volume.
constexpr uint64_t kMaxPoolMultiple = 4;
/// Control records of every class but commits fit in the first, and epoch starts and releases in the second.
constexpr uint64_t kControlReserveBytes = 9 * kSharedSpaceUnitBytes / 2 + 2 * kBlockBytes;
constexpr uint64_t kReleaseReserveBytes = 3 * kSharedSpaceUnitBytes / 2 + 2 * kBlockBytes;
constexpr uint64_t kMinBaseGrantBytes = 384 * kKiB;
constexpr uint64_t kMaxBaseGrantBytes = kMiB;
/// For all grants beyond the base grants. A sender's window is within the grant, so this bounds the memory
/// for batches that wait for a flush.
constexpr uint64_t kMaxBurstBytes = 256 * kMiB;
/// Below this, a volume with commits grows only slowly.
constexpr double kFastGrowthUrgency = 0.625;
/// A sender counts the bytes in flight twice.
constexpr uint64_t kLargestBatchSpace = 2 * kMaxBatchBytes + 2 * kMaxFlushOverheadBytes;

/// Returns how far a store of `used_bytes` grows until it holds `multiple` times the pool, which shrinks
/// meanwhile.
uint64_t compute_headroom(uint64_t used_bytes, uint64_t pool_bytes, uint64_t multiple) {
  return subtract_saturating(multiple * pool_bytes, used_bytes) / (multiple + 1);
}

uint64_t get_excess_limit(uint64_t log_budget) {
  return log_budget + log_budget / 20 + 2 * kLargestBatchSpace;
}

bool differs_noticeably(uint64_t old_value, uint64_t new_value) {
  return std::max(old_value, new_value) - std::min(old_value, new_value) > old_value / 32;
}

}  // namespace

SpaceManager::SpaceManager(const VolumeLayout& layout, uint64_t node_budget, const ExtentAllocator& allocator)
    : layout_(layout),
      allocator_(allocator),
      node_budget_(node_budget),
      max_extent_count_(layout.get_extent_count(node_budget)),
      snapshot_reserve_count_(layout.count_extents(std::min(20 * kMiB, node_budget / 64))) {}

bool SpaceManager::set_max_file_bytes(uint64_t byte_count) {
  const uint64_t count = layout_.get_extent_count(byte_count);
  return std::exchange(max_extent_count_, count) != count;
}

void SpaceManager::measure_table(const VolumeTable& table) {
  // A blocking checkpoint can replace one in progress, and the table grows between two calls.
  table_reserve_count_ =
      5 * layout_.count_extents(get_mirrored_bytes(table.estimate_encoded_bytes())) / 2 + 2;
  needs_review_ |= store_count_ != table.stores.size();
  store_count_ = table.stores.size();
  base_grant_count_ = layout_.count_extents(
      std::clamp(node_budget_ / 8 / (store_count_ + 1), kMinBaseGrantBytes, kMaxBaseGrantBytes));
}

bool SpaceManager::take_change() {
  const uint64_t pool_bytes = get_pool_bytes();
  if (!std::exchange(needs_review_, false) && !differs_noticeably(reviewed_pool_bytes_, pool_bytes) &&
      !differs_noticeably(reviewed_ungranted_count_, get_ungranted_count()))
    return false;
  reviewed_pool_bytes_ = pool_bytes;
  reviewed_ungranted_count_ = get_ungranted_count();
  // The threshold falls smoothly as the volume fills, so the stores trim one after another, the largest
  // first.
  const auto shared_bytes = static_cast<double>(std::max<uint64_t>(get_shared_bytes(), 1));
  const double used_fraction = 1 - static_cast<double>(pool_bytes) / shared_bytes;
  trim_threshold_bytes_ = static_cast<uint64_t>(shared_bytes * std::exp2(-24 * (used_fraction - 0.25)));
  // Growth delays the flushes, so released extents replace it. They need no write.
  if (const double urgency = get_growth_urgency(); urgency > 0.125) {
    const auto target_bytes = static_cast<double>(get_target_ungranted_count() * layout_.extent_bytes);
    const double exponent = -16 * std::min(urgency, kFastGrowthUrgency);
    trim_threshold_bytes_ =
        std::min(trim_threshold_bytes_, static_cast<uint64_t>(target_bytes * std::exp2(exponent)));
  }
  return true;
}

uint64_t SpaceManager::get_available_count(const SpaceAccount& account) const {
  return std::min(account.granted_count + get_ungranted_count(), get_snapshot_available_count());
}

uint64_t SpaceManager::get_snapshot_available_count() const {
  return subtract_saturating(allocator_.get_free_count(), table_reserve_count_);
}

void SpaceManager::charge_extents(SpaceAccount& account, uint64_t count) {
  count = std::min(count, account.granted_count);
  account.granted_count -= count;
  granted_count_ -= count;
}

void SpaceManager::raise_grant(SpaceAccount& account, const StoreState& store, uint64_t demand_bytes,
                               uint64_t busy_store_count) {
  // Enough for the flushes of some tens of milliseconds, so that the grant grows faster than any load.
  constexpr uint64_t kDemandMultiple = 32;
  if (account.granted_count >= base_grant_count_ && kDemandMultiple * demand_bytes < layout_.extent_bytes)
    return;
  const uint64_t max_count = layout_.count_extents(
      std::max(get_max_catch_up_bytes(account, store), kControlReserveBytes + kBlockBytes));
  const uint64_t base_count = std::min(base_grant_count_, max_count);
  const uint64_t ungranted_count = get_ungranted_count();
  const uint64_t max_burst_count =
      std::max(get_free_burst_count() + subtract_saturating(account.granted_count, base_grant_count_),
               kMaxBurstBytes / layout_.extent_bytes / busy_store_count);
  // When extents are scarce, the largest grants stop growing first.
  const uint64_t burst_count =
      std::min({std::min(kDemandMultiple * demand_bytes, 64 * kMiB) / layout_.extent_bytes, max_burst_count,
                max_count - base_count, ungranted_count});

  const uint64_t missing_count = subtract_saturating(base_count + burst_count, account.granted_count);
  // While the file grows too slowly for one store, the others must still find extents.
  const uint64_t urgent_count =
      subtract_saturating(layout_.count_extents(kMinBaseGrantBytes), account.granted_count);
  const uint64_t count = std::min({missing_count, urgent_count + ungranted_count / 4, ungranted_count});
  needs_review_ |= count < std::min(urgent_count, missing_count);
  account.granted_count += count;
  granted_count_ += count;
}

void SpaceManager::reduce_grant(SpaceAccount& account) {
  const bool can_grow = !is_file_system_full_ && extent_count_ < max_extent_count_;
  if ((!can_grow && get_ungranted_count() < granted_count_ / 4) || get_free_burst_count() == 0)
    charge_extents(account, subtract_saturating(account.granted_count, base_grant_count_));
}

void SpaceManager::describe_space(const SpaceAccount& account, const StoreState& store,
                                  StorageState& state) const {
  const uint64_t used_bytes = store.get_used_bytes();
  const uint64_t commit_bytes = std::min(subtract_saturating(account.log_budget, used_bytes),
                                         compute_headroom(used_bytes, get_pool_bytes(), kMaxPoolMultiple));
  const uint64_t reserve_bytes = used_bytes < get_excess_limit(account.log_budget) + kLargestBatchSpace
                                     ? kControlReserveBytes
                                     : kReleaseReserveBytes;
  const uint64_t granted_bytes = get_granted_bytes(account, store);
  state.is_shared = true;
  state.free_bytes = std::max(commit_bytes, reserve_bytes);
  state.extra_free_bytes = state.free_bytes - commit_bytes;
  state.capacity_bytes = used_bytes + state.free_bytes;
  state.unprepared_bytes = subtract_saturating(
      state.free_bytes,
      has_base_grant(account) ? account.granted_count * layout_.extent_bytes : granted_bytes);
  state.catch_up_bytes = std::min(get_max_catch_up_bytes(account, store),
                                  granted_bytes + get_ungranted_count() * layout_.extent_bytes / 2);
  state.is_file_system_full =
      is_file_system_full_ && state.extra_free_bytes > 0 && used_bytes < account.log_budget / 2;
  state.requested_trim_bytes =
      used_bytes > trim_threshold_bytes_ ? used_bytes - trim_threshold_bytes_ / 2 : 0;
}

GrowthStep SpaceManager::select_growth_step(bool is_busy) const {
  const double urgency = get_growth_urgency();
  // Growth beside commits delays them, so an idle volume prewrites for a few seconds of a high load.
  const bool prewrites =
      !is_busy &&
      extent_count_ < std::min(max_extent_count_, layout_.count_extents(std::min(node_budget_ / 4, kGiB)));
  // On a full file system, the attempt shows when it has space again.
  if (urgency == 0 && !prewrites && !is_file_system_full_) return {};
  if (!is_busy) return {GrowthPace::kFast, kMiB};
  // No trim can provide the target in a file that is still smaller.
  if (urgency < kFastGrowthUrgency && extent_count_ >= get_target_ungranted_count())
    return {GrowthPace::kSlow, 256 * kKiB, /*allocates=*/true};
  // Each step costs one flush a write of the file system's metadata.
  return {GrowthPace::kFast, std::clamp(round_down_to_block(node_budget_ / 256), 2 * kMiB, 16 * kMiB),
          /*allocates=*/true};
}

uint64_t SpaceManager::get_target_ungranted_count() const {
  // Many logs keep writing while one of them starts a burst, so they get up to twice the space of one.
  constexpr uint64_t kManyStoreCount = 256;
  const uint64_t byte_count = std::min(node_budget_ / 8, 512 * kMiB) *
                              (kManyStoreCount + std::min(store_count_, kManyStoreCount)) / kManyStoreCount;
  return std::max(layout_.count_extents(byte_count), 2 * base_grant_count_);
}

double SpaceManager::get_growth_urgency() const {
  if (extent_count_ >= max_extent_count_) return 0;
  const uint64_t target_count = get_target_ungranted_count();
  return static_cast<double>(
             subtract_saturating(target_count, get_ungranted_count() + allocator_.get_released_count())) /
         static_cast<double>(target_count);
}

uint64_t SpaceManager::get_ungranted_count() const {
  return subtract_saturating(get_snapshot_available_count(), snapshot_reserve_count_ + granted_count_);
}

uint64_t SpaceManager::get_free_burst_count() const {
  return subtract_saturating(kMaxBurstBytes / layout_.extent_bytes + store_count_ * base_grant_count_,
                             granted_count_);
}

uint64_t SpaceManager::get_shared_bytes() const {
  const uint64_t limit_count =
      is_file_system_full_ ? std::min(extent_count_, max_extent_count_) : max_extent_count_;
  return layout_.extent_bytes *
         subtract_saturating(
             limit_count, table_reserve_count_ + snapshot_reserve_count_ + store_count_ * base_grant_count_);
}

uint64_t SpaceManager::get_pool_bytes() const {
  const uint64_t owned_count = extent_count_ - allocator_.get_free_count() - allocator_.get_released_count();
  return subtract_saturating(get_shared_bytes(), owned_count * layout_.extent_bytes);
}

uint64_t SpaceManager::get_granted_bytes(const SpaceAccount& account, const StoreState& store) const {
  return store.get_unwritten_bytes(layout_) - store.journaled_bytes +
         account.granted_count * layout_.extent_bytes;
}

uint64_t SpaceManager::get_max_catch_up_bytes(const SpaceAccount& account, const StoreState& store) const {
  // The largest commit that a primary admits before the store is full must still fit.
  const uint64_t used_bytes = store.get_used_bytes();
  constexpr uint64_t kMultiple = 2 * kMaxPoolMultiple;
  const uint64_t pool_bytes = get_pool_bytes();
  const uint64_t slack_bytes = std::min(pool_bytes, kLargestBatchSpace);
  return std::min(subtract_saturating(get_excess_limit(account.log_budget), used_bytes),
                  compute_headroom(used_bytes, pool_bytes + slack_bytes, kMultiple));
}

bool is_space_change_relevant(const StorageState& reported, const StorageState& current) {
  const auto classify = [](const StorageState& state) {
    return std::tuple(state.requested_trim_bytes > 0, state.free_bytes < state.capacity_bytes / 2,
                      state.free_bytes < state.capacity_bytes / 8, state.is_file_system_full,
                      std::min(state.get_writable_bytes(), kMinBaseGrantBytes) / kBlockBytes);
  };
  // A sender may wait for room for one batch. It need not know of less room, which only delays this store.
  const uint64_t catch_up_bytes = std::min(current.catch_up_bytes, kLargestBatchSpace);
  return classify(reported) != classify(current) || catch_up_bytes > reported.catch_up_bytes ||
         current.get_writable_bytes() < reported.get_writable_bytes() / 2;
}

}  // namespace rwal
