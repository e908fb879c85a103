#pragma once

#include <algorithm>
#include <utility>

#include "base/types.h"

namespace rwal {

/// How much a flush writes of the work that no commit waits for: write-backs, tables and background batches.
/// That work fills the smaller flushes, so that all have about the same size. See journal/volume-overlap.md.
class DeferralBudget {
 public:
  struct Demand {
    uint64_t urgent_bytes = 0;      ///< Pending batches that commits wait for.
    uint64_t background_bytes = 0;  ///< The other pending batches.
    double journal_fraction = 0;    ///< The used part of the journal.
    bool has_recent_commits = false;
  };

  void start_flush(const Demand& demand, uint64_t max_flush_bytes) {
    const auto max_bytes = static_cast<double>(max_flush_bytes);
    const double urgent_bytes = std::min(static_cast<double>(demand.urgent_bytes), max_bytes);
    mean_urgent_bytes_ += kWeight * (urgent_bytes - mean_urgent_bytes_);
    mean_journaled_bytes_ +=
        kWeight * (static_cast<double>(std::exchange(journaled_bytes_, 0)) - mean_journaled_bytes_);
    // Write-backs must overtake the journal before a blocking checkpoint is due.
    const double write_back_ratio = std::max(1.25, 16 * demand.journal_fraction - 6);
    // Spares get their batches in bursts. Their upper bound exceeds a member's share, so that they keep up.
    const double rate_bytes = max_bytes / (demand.has_recent_commits ? 128 : 2) +
                              write_back_ratio * mean_journaled_bytes_ +
                              std::min(static_cast<double>(demand.background_bytes) / 8, max_bytes / 4);
    const double deviation_bytes = std::clamp(mean_urgent_bytes_ - urgent_bytes, -rate_bytes, rate_bytes);
    balance_bytes_ = std::clamp(balance_bytes_, -max_bytes / 8, 0.0) + rate_bytes + deviation_bytes;
  }

  /// The last item of a flush may exceed this, which the next flushes repay.
  [[nodiscard]] uint64_t get_remaining_bytes() const {
    return static_cast<uint64_t>(std::max(balance_bytes_, 0.0));
  }
  void charge_bytes(uint64_t byte_count) { balance_bytes_ -= static_cast<double>(byte_count); }
  /// Call for the batches that will need a write-back.
  void record_journaled_bytes(uint64_t byte_count) { journaled_bytes_ += byte_count; }

 private:
  static constexpr double kWeight = 1.0 / 16;

  double balance_bytes_ = 0;
  double mean_urgent_bytes_ = 0;
  double mean_journaled_bytes_ = 0;
  uint64_t journaled_bytes_ = 0;  ///< In this flush.
};

}  // namespace rwal
