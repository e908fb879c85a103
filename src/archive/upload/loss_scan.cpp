#include "archive/upload/loss_scan.h"

#include <algorithm>
#include <boost/icl/interval_set.hpp>

#include "archive/read/object_locator.h"

namespace rwal {
namespace {

constexpr size_t kKeysPerScan = 4000;
/// A search for an object counts as this many keys.
constexpr size_t kKeysPerSearch = 100;

class LossScanner {
 public:
  LossScanner(ObjectStore& store, LogId log_id, const StoreCheckJob& job, std::vector<ArchivedLog> lineage)
      : locator_(store, log_id), job_(job), lineage_(std::move(lineage)) {
    locator_.set_epoch_history(job.epochs);
  }

  Result<LossScan> continue_scan() {
    const Lsn end_lsn = job_.live_start.lsn;
    const Lsn expired_lsn = job_.view.extent.expired.position.lsn;
    LsnSet lost;
    for (const auto& [first, last] : job_.loss_scan.lost_ranges) lost += create_interval(first, last);
    lost &= create_interval(expired_lsn + 1, end_lsn);
    Lsn scanned_lsn = std::max(job_.loss_scan.scanned_lsn, expired_lsn);
    while (scanned_lsn < end_lsn && key_count_ < kKeysPerScan) {
      const Lsn first = scanned_lsn + 1;
      if (const auto object = find_object(first); is_damage(object)) {
        RWAL_ASSIGN_OR_RETURN(const auto next, locator_.find_object_after_loss(job_.view, first));
        scanned_lsn = next ? std::clamp(next->header.get_previous().position.lsn, first, end_lsn) : end_lsn;
        lost += create_interval(first, scanned_lsn);
      } else if (is_in_cold_storage(object)) {
        RWAL_ASSIGN_OR_RETURN(scanned_lsn, scan_cold_keys(scanned_lsn, lost));
      } else {
        RWAL_RETURN_IF_ERROR(object);
        RWAL_ASSIGN_OR_RETURN(scanned_lsn, *object ? find_run_end(**object) : end_lsn);
        lost -= create_interval(first, scanned_lsn);
      }
    }
    LossScan scan{.scanned_lsn = scanned_lsn < end_lsn ? scanned_lsn : Lsn{}};
    for (const auto& range : lost)
      scan.lost_ranges[Lsn{boost::icl::first(range)}] = Lsn{boost::icl::last(range)};
    return scan;
  }

 private:
  using LsnSet = boost::icl::interval_set<uint64_t>;

  static LsnSet::interval_type create_interval(Lsn first, Lsn last) {
    return LsnSet::interval_type::closed(first.value, last.value);
  }

  Result<std::optional<LocatedObject>> find_object(Lsn lsn) {
    key_count_ += kKeysPerSearch;
    DamagedObjects damaged;
    return locator_.find_object(job_.view, lsn, damaged);
  }

  /// Headers in cold storage are unreadable, so this only compares the keys after `scanned_lsn`. A missing
  /// range before the last recorded gap may be another gap. Returns the last lsn that it has examined.
  Result<Lsn> scan_cold_keys(Lsn scanned_lsn, LsnSet& lost) {
    const auto log = std::find_if(lineage_.rbegin(), lineage_.rend(),
                                  [&](const ArchivedLog& entry) { return entry.end.lsn > scanned_lsn; });
    const Lsn end_lsn = std::min(job_.live_start.lsn, log->end.lsn);
    std::vector<ObjectName> names;
    RWAL_RETURN_IF_ERROR(
        visit_objects(*log->store, log->log_id, scanned_lsn + 1, [&](const ObjectName& name) {
          names.push_back(name);
          return names.size() < kKeysPerScan;
        }));
    key_count_ += names.size();
    // An object that ends after the listing may overlap its last objects.
    const Lsn last_lsn = names.size() < kKeysPerScan
                             ? end_lsn
                             : std::min(end_lsn, names[kKeysPerScan - kObjectsPerListing].last_lsn);
    const ArchiveExtent& extent = job_.view.extent;
    const Lsn gap_lsn =
        std::max(extent.gap_end.lsn, extent.is_legacy_digest_complete() ? Lsn{} : extent.legacy_end.lsn);
    lost += create_interval(std::max(scanned_lsn, gap_lsn) + 1, last_lsn);
    for (const ObjectName& name : names)
      lost -= create_interval(name.first_lsn, std::min(name.last_lsn, last_lsn));
    return last_lsn;
  }

  /// Returns the last lsns of `first` and of the objects that follow it without a missing lsn.
  Result<std::vector<Lsn>> list_consecutive_ends(const LocatedObject& first) {
    const auto log = std::ranges::find(lineage_, first.name.log_id, &ArchivedLog::log_id);
    const Lsn end_lsn =
        std::min(job_.live_start.lsn, log != lineage_.end() ? log->end.lsn : first.name.last_lsn);
    std::vector ends{std::min(first.name.last_lsn, end_lsn)};
    RWAL_RETURN_IF_ERROR(
        visit_objects(*first.store, first.name.log_id, ends.back() + 1, [&](const ObjectName& name) {
          if (ends.back() == end_lsn || name.first_lsn > ends.back() + 1) return false;
          ends.push_back(std::min(name.last_lsn, end_lsn));
          return ++key_count_ < kKeysPerScan;
        }));
    return ends;
  }

  /// Consecutive keys can lead into another branch. A bisection then finds the last object of this one.
  Result<Lsn> find_run_end(const LocatedObject& first) {
    RWAL_ASSIGN_OR_RETURN(const std::vector<Lsn> ends, list_consecutive_ends(first));
    size_t found_index = 0;
    for (size_t lost_index = ends.size(), index = lost_index - 1; index > found_index;
         index = (found_index + lost_index) / 2) {
      const auto object = find_object(ends[index]);
      if (!object && !is_damage(object)) return make_error(object.error());
      (object ? found_index : lost_index) = index;
    }
    return ends[found_index];
  }

  ObjectLocator locator_;
  const StoreCheckJob& job_;
  std::vector<ArchivedLog> lineage_;
  size_t key_count_ = 0;
};

}  // namespace

Result<LossScan> continue_loss_scan(ObjectStore& store, LogId log_id, const StoreCheckJob& job) {
  if (job.live_start.lsn <= job.view.extent.expired.position.lsn) return LossScan{};
  RWAL_ASSIGN_OR_RETURN(auto lineage, load_lineage(store, log_id));
  return LossScanner(store, log_id, job, std::move(lineage)).continue_scan();
}

}  // namespace rwal
