#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <vector>

#include "error.h"

namespace rwal::wallet {

/// The ledger has receipts for this many ids: 134 s at 250,000 per second.
inline constexpr uint64_t kIdWindowSize = uint64_t{1} << 25U;
/// Receipts expire in pages of consecutive ids. A page without a confirmed receipt takes no part of the
/// window.
inline constexpr uint64_t kIdsPerPage = 4096;
/// A page with this many receipts is dense, and one with fewer is sparse.
inline constexpr size_t kDenseReceiptCount = kIdsPerPage / 8;

/// Refuses stray ids before their pages move the window above the counter. It does not affect deduplication,
/// so instances need not agree on its state. It refuses nothing unless kMaxSparsePageCount sparse pages
/// lie above ids that are in use. Not thread-safe.
class IdAdmission {
 public:
  static constexpr int64_t kMaxSparsePageCount = 2048;

  struct Request {
    uint64_t id = 0;
    uint64_t highest_id = 0;  ///< Of the ledger.
    bool needs_page = false;
    bool continues_dense_page = false;  ///< The page of `id` or the preceding one is dense.
  };

  IdAdmission() { recent_ids_.fill(std::numeric_limits<uint64_t>::max()); }

  /// Records the request. Fails with kInvalidArgument if its id is stray.
  Result<void> admit_request(const Request& request);
  /// `is_sparse` is false for a page that has become dense or was removed.
  void update_page(uint64_t page_index, bool is_sparse);

 private:
  /// Returns true if sparse pages have reached their limit, and few recent requests are near the id.
  [[nodiscard]] bool is_scattered_id(const Request& request) const;
  /// Returns true if `high_id` is at least kMaxSparsePageCount sparse pages above `low_id`.
  [[nodiscard]] bool exceeds_page_limit(uint64_t low_id, uint64_t high_id) const;
  /// Returns the number of sparse pages below the page of `id`.
  [[nodiscard]] int64_t compute_rank(uint64_t id) const;

  std::vector<uint64_t> sparse_page_indexes_;  ///< Sorted.
  std::array<uint64_t, 64> recent_ids_{};      ///< A ring buffer of the latest requests, also refused ones.
  uint64_t request_count_ = 0;

  /// The latest id that continued a dense page far below the highest id.
  uint64_t overtaken_id_ = 0;
  /// A leaky bucket. Each such id adds to it, and each request subtracts one.
  int overtaken_score_ = 0;
};

}  // namespace rwal::wallet
