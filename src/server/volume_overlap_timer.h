#pragma once

#include <algorithm>

#include "base/moving_average.h"

namespace rwal {

/// Decides when the flush thread prepares the next flush, so that it is ready when the current sync ends. An
/// earlier start would omit commands, and a later one would leave the disk idle. See
/// journal/volume-overlap.md.
class VolumeOverlapTimer {
 public:
  /// Returns true if the next sync should be asynchronous.
  [[nodiscard]] bool should_overlap() const {
    // On a disk without a volatile cache the writes take the time, so two groups of them take twice as long.
    return preparation_duration_ >= kMinPreparationDuration &&
           blocking_sync_duration_ >= preparation_duration_ * 3 / 2 &&
           asynchronous_count_ < kMaxAsynchronousCount;
  }

  /// Returns the time from the start of a sync of `byte_count` to that of the preparation.
  [[nodiscard]] Duration select_delay(uint64_t byte_count) const {
    return std::max(predict_sync_duration(byte_count) - preparation_duration_, Duration{});
  }

  void record_sync(uint64_t byte_count, Duration duration, bool is_asynchronous) {
    asynchronous_count_ = is_asynchronous ? asynchronous_count_ + 1 : 0;
    if (!is_asynchronous)
      update_moving_average(blocking_sync_duration_, limit_sample(duration, blocking_sync_duration_),
                            1.0 / 4);
    const double bytes_deviation = static_cast<double>(byte_count) - mean_bytes_;
    const Duration sample = limit_sample(duration, predict_sync_duration(byte_count));
    covariance_ += kWeight * (bytes_deviation * to_seconds(sample - mean_sync_duration_) - covariance_);
    bytes_variance_ += kWeight * (bytes_deviation * bytes_deviation - bytes_variance_);
    mean_bytes_ += kWeight * bytes_deviation;
    update_moving_average(mean_sync_duration_, sample, kWeight);
  }

  /// `duration` includes the wake-up, and the writes that may overlap a sync.
  void record_preparation(Duration duration) {
    update_moving_average(preparation_duration_, limit_sample(duration, preparation_duration_), kWeight);
  }

 private:
  static constexpr double kWeight = 1.0 / 32;
  /// A shorter one saves less than its wake-up costs.
  static constexpr Duration kMinPreparationDuration = std::chrono::microseconds(30);
  /// An asynchronous sync takes longer, so only a blocking one shows that the overlap no longer pays.
  static constexpr uint64_t kMaxAsynchronousCount = 1024;

  /// A stall says nothing about the next flush.
  static Duration limit_sample(Duration sample, Duration expected) {
    return std::min(sample, 2 * expected + std::chrono::microseconds(100));
  }

  /// A linear regression on the size.
  [[nodiscard]] Duration predict_sync_duration(uint64_t byte_count) const {
    const double seconds_per_byte = std::max(covariance_, 0.0) / (bytes_variance_ + 1);
    const std::chrono::duration<double> deviation(seconds_per_byte *
                                                  (static_cast<double>(byte_count) - mean_bytes_));
    return std::max(mean_sync_duration_ + std::chrono::duration_cast<Duration>(deviation), Duration{});
  }

  double mean_bytes_ = 0;
  double bytes_variance_ = 0;
  double covariance_ = 0;  ///< Of bytes and seconds.
  Duration mean_sync_duration_{};
  Duration blocking_sync_duration_{};
  Duration preparation_duration_{};
  uint64_t asynchronous_count_ = 0;  ///< Since the last blocking sync.
};

}  // namespace rwal
