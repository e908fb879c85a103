#pragma once

#include <map>

#include "archive/format/archive_lineage.h"
#include "archive/format/object_catalog.h"
#include "format/control_record.h"

namespace rwal {

struct LocatedObject : StoredObject {
  BatchIndex last_index;  ///< Later batches of the object are not known to be part of the history.
};

/// The errors of objects that a search must not return, by data key. Another object may hold the same
/// batches.
using DamagedObjects = std::map<std::string, Error>;

/// The result of a search for the first object whose end satisfies a predicate.
struct ChainBoundary {
  std::optional<ChainPoint> previous;   ///< The last known end of an object that does not satisfy it.
  std::optional<LocatedObject> object;  ///< Follows `previous`. Empty if it is lost.
};

/// The epochs of a branch, as far as the store shows them.
struct ArchivedEpochs {
  std::vector<EpochHistoryEntry> entries;
  BatchIndex last_index;  ///< Further epochs can start after this batch.
};

/// The keys among which a search looks for the objects with a batch.
enum class KeyScope : uint8_t { kOneListing, kAllCovering };

/// Finds the objects of one branch among those of a log and its ancestors. It follows the links from the head
/// of the branch, which takes a logarithmic number of requests and never leads to another branch. Legacy
/// history has no links, and is found by its keys.
class ObjectLocator {
 public:
  /// Monotonic along the chain: true from the point after the searched batch on.
  using PointPredicate = std::function<bool(const ChainPoint&)>;

  using EpochLoader = std::function<Result<ArchivedEpochs>(const ArchiveView&)>;

  ObjectLocator(ObjectStore& store, LogId log_id) : store_(store), log_id_(log_id) {}

  /// Also accepts objects whose links are lost, if the store is not known to hold another branch.
  void allow_unlinked_objects() { allows_unlinked_objects_ = true; }
  /// Like `allow_unlinked_objects`, but accepts only objects that agree with `epochs`, the branch's last
  /// epochs.
  void set_epoch_history(std::vector<EpochHistoryEntry> epochs) { epochs_ = std::move(epochs); }
  /// With `allow_unlinked_objects`: compares such objects with the epochs that `loader` returns when the
  /// first one is found. An object of a later epoch must share a link within that epoch.
  void set_epoch_loader(EpochLoader loader) { epoch_loader_ = std::move(loader); }
  /// For a scan: keeps the headers that a search passes, so that each is read once.
  void enable_object_cache() { caches_objects_ = true; }

  /// Returns the object that holds `target` or, if that is in a gap, the object after the gap, if any.
  /// `target` must be after the expired history and within `view`. Fails with kCorruption for a loss.
  Result<std::optional<LocatedObject>> find_object(const ArchiveView& view, const ReadStart& target,
                                                   DamagedObjects& damaged);
  /// Returns the first object of `view` that starts after `lost`, or nothing if all of them are lost.
  Result<std::optional<LocatedObject>> find_object_after_loss(const ArchiveView& view, const ReadStart& lost);
  /// Returns the first object of the chain whose end satisfies `is_reached`, or nothing if that is lost.
  Result<std::optional<LocatedObject>> search_chain(const ChainPoint& head, const PointPredicate& is_reached,
                                                    DamagedObjects& damaged);
  /// Like `search_chain`, but also searches the unlinked objects of `view` that are allowed.
  Result<ChainBoundary> find_boundary(const ArchiveView& view, const PointPredicate& is_reached,
                                      DamagedObjects& damaged);
  /// Returns the objects that end at `point`, or else those that pass through it.
  Result<std::vector<LocatedObject>> list_objects_at(const ChainPoint& point, DamagedObjects& damaged,
                                                     KeyScope scope = KeyScope::kOneListing);

 private:
  [[nodiscard]] bool accepts_unlinked_objects() const { return allows_unlinked_objects_ || !epochs_.empty(); }
  /// Starts at the first of `known_links_` that satisfies `is_reached`, and takes a bounded number of steps.
  Result<std::optional<LocatedObject>> follow_links(const PointPredicate& is_reached,
                                                    DamagedObjects& damaged);
  Result<std::vector<LocatedObject>> list_linked_objects(const ChainPoint& end, DamagedObjects& damaged);
  /// Needs no links: bisects the batch indexes, and skips lost objects.
  Result<ChainBoundary> bisect_objects(const ArchiveView& view, const PointPredicate& is_reached,
                                       DamagedObjects& damaged);
  /// Returns an object that holds `target`, or else the first one after it.
  Result<std::optional<LocatedObject>> search_keys(const ReadStart& target, DamagedObjects& damaged);
  Result<std::optional<LocatedObject>> find_legacy_object(const LogPosition& legacy_end,
                                                          const ReadStart& target, DamagedObjects& damaged);
  Result<LocatedObject> find_chained_object(const ArchiveView& view, const ReadStart& target,
                                            DamagedObjects& damaged);
  Result<std::optional<LocatedObject>> find_unlinked_object(const ArchiveView& view, const ReadStart& target,
                                                            DamagedObjects& damaged);
  /// Returns true if the epoch of `end`, in the object of `header`, is known to start as in this branch.
  /// `epoch` is null if `epochs_` lacks it.
  Result<bool> has_same_epoch_start(const ArchiveView& view, const ObjectHeader& header,
                                    const ChainPoint& end, const EpochHistoryEntry* epoch);
  /// Returns true if the chain that ends at `end` has an object that directly follows `point`.
  Result<bool> continues_point(const ChainPoint& end, const ChainPoint& point);
  /// Adds the ancestors whose markers were unavailable when the lineage was loaded.
  Result<void> extend_lineage();
  /// Adds to `error` the other objects that the search for `target` may read.
  [[nodiscard]] Error describe_cold_range(const ReadStart& target, Error error) const;
  Error describe_loss(const ReadStart& target, const DamagedObjects& damaged);

  ObjectStore& store_;
  LogId log_id_;
  bool allows_unlinked_objects_ = false;
  bool caches_objects_ = false;
  std::map<BatchIndex, std::vector<LocatedObject>> linked_objects_;  ///< At some of `known_links_`.
  std::vector<EpochHistoryEntry> epochs_;
  BatchIndex last_known_index_{UINT64_MAX};     ///< `epochs_` lacks the epochs that start after this batch.
  EpochLoader epoch_loader_;                    ///< Empty once it has succeeded.
  std::optional<TimeRunStart> first_time_run_;  ///< In the header of a linked object.
  ChainPoint unlinked_end_;                     ///< Of the last unlinked object that agreed with `epochs_`.
  Duration next_link_time_{};  ///< Of the first link after the target of the last failed search.
  std::vector<ArchivedLog> lineage_;
  /// Links that earlier searches passed, so that a sequential reader takes few steps for each object.
  std::map<BatchIndex, ObjectLink> known_links_;
  std::map<BatchIndex, ObjectLink> failed_search_links_;  ///< `known_links_` of the last failed search.
};

std::string format_read_start(const ReadStart& start);

}  // namespace rwal
