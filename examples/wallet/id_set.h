#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <vector>

namespace rwal::wallet {

/// The ids from `start_id` up to, but excluding, `end_id`.
struct IdRange {
  uint64_t start_id = 0;
  uint64_t end_id = 0;

  friend bool operator==(const IdRange&, const IdRange&) = default;
};

/// A set of ids in bounded memory. It never loses an id. Beyond twice kRetainedGapCount ranges, it adds the
/// ids of all but the kRetainedGapCount widest gaps.
class IdSet {
 public:
  static constexpr size_t kRetainedGapCount = 65'536;

  void add_range(IdRange range);
  [[nodiscard]] bool contains(uint64_t id) const;
  /// Ascending, and not adjacent.
  [[nodiscard]] std::vector<IdRange> list_ranges() const;

 private:
  void fill_narrow_gaps();

  std::map<uint64_t, uint64_t> end_ids_;  ///< By `start_id`.
};

}  // namespace rwal::wallet
