#include "id_admission.h"

#include <algorithm>
#include <cstdlib>

namespace rwal::wallet {
namespace {

/// Fewer requests are treated as outliers, not as a counter.
constexpr int kMinCounterRequestCount = 8;
/// Two ids are neighbors within this distance, or within kNeighborPageCount sparse pages.
constexpr uint64_t kNeighborDistance = uint64_t{1} << 19U;
constexpr int64_t kNeighborPageCount = 16;
/// So an overtaken counter is in use if it has over 1/256 of the requests, after at least 17 of them.
constexpr int kScoreIncrement = 256;
constexpr int kScoreThreshold = 16 * kScoreIncrement;
/// It has stopped after at most 65,536 other requests in a row.
constexpr int kMaxScore = kScoreThreshold + 65'536;

}  // namespace

Result<void> IdAdmission::admit_request(const Request& request) {
  const uint64_t id = request.id;
  recent_ids_[++request_count_ % recent_ids_.size()] = id;
  overtaken_score_ = std::max(overtaken_score_ - 1, 0);
  if (request.continues_dense_page && id + kIdWindowSize / 2 < request.highest_id &&
      exceeds_page_limit(id, request.highest_id)) {
    overtaken_id_ = id;
    overtaken_score_ = std::min(overtaken_score_ + kScoreIncrement, kMaxScore);
  }
  if (!request.needs_page || request.continues_dense_page) return {};
  if (overtaken_score_ > kScoreThreshold && exceeds_page_limit(overtaken_id_, id)) {
    return format_failure(
        ErrorCode::kInvalidArgument,
        "id={} is at least {} sparse pages above a counter that is in use at id={}; take ids "
        "from the shared counter",
        id, kMaxSparsePageCount, overtaken_id_);
  }
  if (!is_scattered_id(request)) return {};
  return format_failure(ErrorCode::kInvalidArgument,
                        "id={} is not near the ids in use, and scattered ids have reached their limit of {} "
                        "pages; take ids from the shared counter",
                        id, kMaxSparsePageCount);
}

void IdAdmission::update_page(uint64_t page_index, bool is_sparse) {
  const auto position = std::ranges::lower_bound(sparse_page_indexes_, page_index);
  const bool was_sparse = position != sparse_page_indexes_.end() && *position == page_index;
  if (is_sparse && !was_sparse) sparse_page_indexes_.insert(position, page_index);
  if (!is_sparse && was_sparse) sparse_page_indexes_.erase(position);
}

bool IdAdmission::is_scattered_id(const Request& request) const {
  const int64_t page_count = std::ssize(sparse_page_indexes_);
  const int64_t rank = compute_rank(request.id);
  // A counter with large gaps continues at the highest pages, whatever other ids arrive late.
  if (page_count < kMaxSparsePageCount || page_count - rank <= kNeighborPageCount) return false;

  auto ids = recent_ids_;
  std::ranges::nth_element(ids, ids.begin() + (kMinCounterRequestCount - 1));
  const uint64_t base_id = std::min(ids[kMinCounterRequestCount - 1], request.highest_id);
  // Release 0.3 accepts each id within kIdWindowSize of the highest one.
  if (request.highest_id - base_id <= kIdWindowSize ||
      page_count - compute_rank(base_id) < kMaxSparsePageCount)
    return false;

  return std::ranges::count_if(ids, [&](uint64_t other_id) {
           return other_id != request.id &&
                  (std::max(request.id, other_id) - std::min(request.id, other_id) <= kNeighborDistance ||
                   std::abs(compute_rank(other_id) - rank) <= kNeighborPageCount);
         }) < kMinCounterRequestCount;
}

bool IdAdmission::exceeds_page_limit(uint64_t low_id, uint64_t high_id) const {
  return compute_rank(high_id) - compute_rank(low_id) >= kMaxSparsePageCount;
}

int64_t IdAdmission::compute_rank(uint64_t id) const {
  return std::ranges::lower_bound(sparse_page_indexes_, id / kIdsPerPage) - sparse_page_indexes_.begin();
}

}  // namespace rwal::wallet
