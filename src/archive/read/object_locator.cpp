#include "archive/read/object_locator.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "archive/format/fork_mark.h"
#include "archive/read/epoch_comparison.h"

namespace rwal {
namespace {

constexpr size_t kMaxKnownLinkCount = 512;
/// Only a search around lost objects takes more steps than an object number has bits.
constexpr size_t kMaxSearchStepCount = 128;

/// Returns nothing if the object is damaged.
Result<std::optional<LocatedObject>> open_intact_object(const ArchivedLog& log, const ObjectName& name,
                                                        DamagedObjects& damaged) {
  if (damaged.contains(name.format_data_key())) return std::nullopt;
  Result<StoredObject> object = StoredObject::open(*log.store, name);
  if (object) return LocatedObject{std::move(*object), std::min(name.last_batch_index, log.end.batch_index)};
  if (!is_damage(object)) return make_error(object.error());
  damaged.emplace(name.format_data_key(), object.error());
  return std::nullopt;
}

/// Adds the object to `objects` if its chain passes through `point`.
Result<void> add_matching_object(const ArchivedLog& log, const ObjectName& name, const ChainPoint& point,
                                 DamagedObjects& damaged, std::vector<LocatedObject>& objects) {
  RWAL_ASSIGN_OR_RETURN(auto object, open_intact_object(log, name, damaged));
  if (!object) return {};
  const Result<ChainPoint> actual = object->read_point(point.get_index());
  if (!actual && !is_damage(actual)) return make_error(actual.error());
  object->last_index = point.get_index();
  if (actual && *actual == point) objects.push_back(std::move(*object));
  return {};
}

/// Returns all objects that hold batch `index`, however many others end before them.
Result<std::vector<ObjectName>> list_covering_objects(const ArchivedLog& log, BatchIndex index) {
  constexpr uint64_t kMaxBatchesPerObject = 16 * kMiB / sizeof(BatchHeader);
  std::vector<ObjectName> names;
  RWAL_RETURN_IF_ERROR(visit_objects(*log.store, log.log_id, index, [&](const ObjectName& name) {
    if (!name.starts_after(index)) names.push_back(name);
    return name.last_batch_index - index < kMaxBatchesPerObject;
  }));
  return names;
}

Result<std::vector<LocatedObject>> list_log_objects_at(const ArchivedLog& log, const ChainPoint& point,
                                                       DamagedObjects& damaged, KeyScope scope) {
  const BatchIndex index = point.get_index();
  std::vector<LocatedObject> objects;
  RWAL_ASSIGN_OR_RETURN(const auto names, scope == KeyScope::kAllCovering
                                              ? list_covering_objects(log, index)
                                              : list_objects(*log.store, log.log_id, index));
  Result<void> readability;
  for (const ObjectName& name : names) {
    const bool may_pass_through =
        !name.is_format1() && name.first_batch_index <= index && index < name.last_batch_index;
    if (name.ends_at(point) || (may_pass_through && (objects.empty() || scope == KeyScope::kAllCovering))) {
      const Result<void> result = add_matching_object(log, name, point, damaged, objects);
      // A second upload may have replaced an unreadable object.
      if (!is_object_unreadable(result)) RWAL_RETURN_IF_ERROR(result);
      if (!result) readability = result;
    }
  }
  if (!objects.empty()) return objects;
  RWAL_RETURN_IF_ERROR(readability);
  // An uploader writes index entries concurrently, so after its crash an object can lack one although a later
  // one exists. A copy of the store can lack all of the last entries.
  RWAL_RETURN_IF_ERROR(
      visit_objects(*log.store, log.log_id, point.position.lsn, [&](const ObjectName& name) -> Result<bool> {
        if (name.ends_at(point))
          RWAL_RETURN_IF_ERROR(add_matching_object(log, name, point, damaged, objects));
        return name.last_lsn == point.position.lsn;
      }));
  return objects;
}

/// Returns the objects of `log` that a search by key may select, best first.
Result<std::vector<ObjectName>> list_candidates(const ArchivedLog& log, const ReadStart& target) {
  // A listing of a missing mount is empty.
  RWAL_RETURN_IF_ERROR(read_archive_marker(*log.store, log.log_id));
  RWAL_ASSIGN_OR_RETURN(auto names, list_objects(*log.store, log.log_id, target));
  RWAL_ASSIGN_OR_RETURN(const auto fork_index, read_fork_mark(*log.store, log.log_id));
  std::erase_if(names, [&](const ObjectName& name) {
    return name.first_batch_index > log.end.batch_index ||
           (!name.is_format1() && fork_index && name.last_batch_index >= *fork_index);
  });
  std::ranges::stable_sort(names, {}, [&](const ObjectName& name) {
    return std::pair(name.starts_after(target) ? name.first_batch_index.value : 0, !name.is_format1());
  });
  return names;
}

/// `epoch` is the entry of the epoch of `end`, or null.
bool is_in_same_epoch(const ChainPoint& point, const ChainPoint& end, const EpochHistoryEntry* epoch) {
  return point.position.epoch == end.position.epoch &&
         (epoch == nullptr || point.get_index() >= epoch->start_batch_index);
}

}  // namespace

std::string format_read_start(const ReadStart& start) {
  const auto* lsn = std::get_if<Lsn>(&start);
  return lsn != nullptr ? fmt::format("lsn={}", *lsn)
                        : fmt::format("batch_index={}", std::get<BatchIndex>(start));
}

Result<std::optional<LocatedObject>> ObjectLocator::find_object(const ArchiveView& view,
                                                                const ReadStart& target,
                                                                DamagedObjects& damaged) {
  const LogPosition& legacy_end = view.extent.legacy_end;
  const bool is_legacy = is_within(target, legacy_end);
  if (is_legacy) {
    RWAL_ASSIGN_OR_RETURN(auto object, find_legacy_object(legacy_end, target, damaged));
    if (object || view.head.get_index() <= legacy_end.batch_index) return object;
  }
  RWAL_ASSIGN_OR_RETURN(LocatedObject object,
                        find_chained_object(view, is_legacy ? legacy_end.batch_index + 1 : target, damaged));
  return object;
}

Result<std::optional<LocatedObject>> ObjectLocator::find_legacy_object(const LogPosition& legacy_end,
                                                                       const ReadStart& target,
                                                                       DamagedObjects& damaged) {
  RWAL_ASSIGN_OR_RETURN(auto object, search_keys(target, damaged));
  // A gap is a final answer, so it must not result from a mount that was missing during one listing.
  if (!object || object->name.starts_after(target)) {
    RWAL_ASSIGN_OR_RETURN(object, search_keys(target, damaged));
  }
  // Format 1 did not record its gaps. Each of them is followed by an object of that format.
  if (!object || (object->name.starts_after(target) && (!damaged.empty() || !object->name.is_format1())))
    return make_error(describe_loss(target, damaged));
  if (object->name.first_batch_index > legacy_end.batch_index) return std::nullopt;
  object->last_index = std::min(object->last_index, legacy_end.batch_index);
  return object;
}

Result<LocatedObject> ObjectLocator::find_chained_object(const ArchiveView& view, const ReadStart& target,
                                                         DamagedObjects& damaged) {
  const auto is_reached = [&](const ChainPoint& point) { return is_within(target, point.position); };
  auto linked = search_chain(view.head, is_reached, damaged);
  if (is_in_cold_storage(linked)) return make_error(describe_cold_range(target, linked.error()));
  RWAL_ASSIGN_OR_RETURN(auto object, std::move(linked));
  if (object) return std::move(*object);
  if (accepts_unlinked_objects()) {
    RWAL_ASSIGN_OR_RETURN(object, find_unlinked_object(view, target, damaged));
    if (object) return std::move(*object);
  }
  return make_error(describe_loss(target, damaged));
}

Result<std::optional<LocatedObject>> ObjectLocator::find_unlinked_object(const ArchiveView& view,
                                                                         const ReadStart& target,
                                                                         DamagedObjects& damaged) {
  RWAL_ASSIGN_OR_RETURN(auto object, search_keys(target, damaged));
  if (!object || is_within(target, object->header.get_previous().position)) return std::nullopt;
  if (epoch_loader_) {
    RWAL_ASSIGN_OR_RETURN(ArchivedEpochs epochs, epoch_loader_(view));
    epochs_ = std::move(epochs.entries);
    last_known_index_ = epochs.last_index;
    epoch_loader_ = nullptr;
  }
  if (epochs_.empty() && last_known_index_ == BatchIndex{UINT64_MAX}) return object;
  RWAL_ASSIGN_OR_RETURN(const ChainPoint end, object->read_point(object->last_index));
  if (end.position.epoch > view.head.position.epoch) return std::nullopt;
  const EpochHistoryEntry* epoch = nullptr;
  if (!epochs_.empty() &&
      (end.get_index() <= last_known_index_ || end.position.epoch <= epochs_.back().epoch)) {
    epoch = find_epoch_of_batch(epochs_, end.get_index());
    if (epoch != nullptr ? end.position.epoch != epoch->epoch : end.position.epoch >= epochs_.front().epoch)
      return std::nullopt;
  }
  const bool continues_compared_chain =
      end == unlinked_end_ || object->header.get_previous() == unlinked_end_;
  if (!continues_compared_chain || !is_in_same_epoch(unlinked_end_, end, epoch)) {
    RWAL_ASSIGN_OR_RETURN(const bool is_of_branch, has_same_epoch_start(view, object->header, end, epoch));
    if (!is_of_branch) return std::nullopt;
  }
  unlinked_end_ = end;
  return object;
}

Result<bool> ObjectLocator::has_same_epoch_start(const ArchiveView& view, const ObjectHeader& header,
                                                 const ChainPoint& end, const EpochHistoryEntry* epoch) {
  // The digest of a point that both chains have covers the start of its epoch.
  for (const ObjectLink& link : header.links) {
    const auto known = failed_search_links_.find(link.end.get_index());
    if (is_in_same_epoch(link.end, end, epoch) && known != failed_search_links_.end() &&
        known->second.end == link.end)
      return true;
  }
  if (const ChainPoint& expired = view.extent.expired;
      expired != ChainPoint{} && is_in_same_epoch(expired, end, epoch)) {
    RWAL_ASSIGN_OR_RETURN(const bool continues_expiry, continues_point(end, expired));
    if (continues_expiry) return true;
  }
  if (epoch == nullptr) return false;
  RWAL_ASSIGN_OR_RETURN(const EpochStartMatch match, compare_epoch_start(store_, log_id_, end, *epoch));
  if (match != EpochStartMatch::kUnknown) return match == EpochStartMatch::kEqual;
  // A copied cluster starts a new epoch, so it shares the first one unless it was copied before any batch.
  // Its first batch then has another time, which each header repeats.
  if (first_time_run_ && !header.time_runs.empty() &&
      header.time_runs.front().batch_index == first_time_run_->batch_index &&
      header.time_runs.front().unix_time != first_time_run_->unix_time)
    return false;
  return epoch->start_batch_index == BatchIndex{1} && epoch->start.unix_time <= end.unix_time &&
         end.unix_time <= next_link_time_;
}

Result<bool> ObjectLocator::continues_point(const ChainPoint& end, const ChainPoint& point) {
  DamagedObjects damaged;
  const auto is_reached = [&](const ChainPoint& other) { return other.get_index() > point.get_index(); };
  RWAL_ASSIGN_OR_RETURN(const auto first,
                        ObjectLocator(store_, log_id_).search_chain(end, is_reached, damaged));
  return first && first->header.get_previous() == point;
}

Result<std::optional<LocatedObject>> ObjectLocator::find_object_after_loss(const ArchiveView& view,
                                                                           const ReadStart& lost) {
  RWAL_ASSIGN_OR_RETURN(const auto lineage, load_lineage(store_, log_id_));
  std::optional<LocatedObject> first;
  for (const ArchivedLog& log : lineage) {
    const LogPosition end =
        select_earlier(log.end, first ? first->header.start.position : view.head.position);
    RWAL_RETURN_IF_ERROR(
        visit_objects(*log.store, log.log_id, lost, [&](const ObjectName& name) -> Result<bool> {
          const auto start = std::holds_alternative<Lsn>(lost) ? ReadStart(name.first_lsn)
                                                               : ReadStart(name.first_batch_index);
          if (!is_within(start, end)) return false;
          if (!name.starts_after(lost)) return true;
          DamagedObjects damaged;
          auto object = find_object(view, start, damaged);
          if (is_damage(object)) return true;
          RWAL_RETURN_IF_ERROR(object);
          if (!*object || !(*object)->name.starts_after(lost)) return true;
          first = std::move(*object);
          return false;
        }));
  }
  return first;
}

Error ObjectLocator::describe_loss(const ReadStart& target, const DamagedObjects& damaged) {
  // The operator may have copied the markers of ancestors to the store since the lineage was loaded.
  if (const Result<void> result = extend_lineage(); !result) return result.error();
  for (const auto& [key, error] : damaged) {
    if (is_object_unreadable(error)) return error;
  }
  if (!damaged.empty()) return damaged.begin()->second;
  return format_error(
      ErrorCode::kCorruption,
      "loss: the archive object with {} of log_id={:016x} is missing, and no gap or expiry is "
      "recorded for it",
      format_read_start(target), log_id_);
}

Result<std::optional<LocatedObject>> ObjectLocator::search_chain(const ChainPoint& head,
                                                                 const PointPredicate& is_reached,
                                                                 DamagedObjects& damaged) {
  if (known_links_.size() > kMaxKnownLinkCount) known_links_.clear();
  if (linked_objects_.size() > kMaxKnownLinkCount) linked_objects_.clear();
  known_links_[head.get_index()].end = head;
  RWAL_ASSIGN_OR_RETURN(auto object, follow_links(is_reached, damaged));
  if (object) return object;
  // A second upload merges a lost object with its successors. Links can still lead to the first upload.
  const auto& links = failed_search_links_ = std::exchange(known_links_, {});
  const auto first =
      std::ranges::find_if(links, [&](const auto& entry) { return is_reached(entry.second.end); });
  if (first == links.end()) return std::nullopt;
  next_link_time_ = first->second.end.unix_time;
  RWAL_ASSIGN_OR_RETURN(auto objects, list_objects_at(first->second.end, damaged, KeyScope::kAllCovering));
  for (LocatedObject& merged : objects) {
    if (!is_reached(merged.header.get_previous())) return std::move(merged);
  }
  return std::nullopt;
}

Result<std::optional<LocatedObject>> ObjectLocator::follow_links(const PointPredicate& is_reached,
                                                                 DamagedObjects& damaged) {
  for (std::set<BatchIndex> visited; visited.size() < kMaxSearchStepCount;) {
    const auto next = std::ranges::find_if(known_links_, [&](const auto& entry) {
      return is_reached(entry.second.end) && !visited.contains(entry.first);
    });
    if (next == known_links_.end()) break;
    visited.insert(next->first);
    const ObjectLink link = next->second;
    RWAL_ASSIGN_OR_RETURN(auto objects, list_linked_objects(link.end, damaged));
    // No link passes the point before the first object of a store.
    if (objects.empty() && link.object_number == 0) break;
    for (LocatedObject& object : objects) {
      if (!object.header.time_runs.empty()) first_time_run_ = object.header.time_runs.front();
      for (const ObjectLink& earlier : object.header.links) known_links_[earlier.end.get_index()] = earlier;
      if (!is_reached(object.header.get_previous())) return std::move(object);
    }
  }
  return std::nullopt;
}

Result<std::vector<LocatedObject>> ObjectLocator::list_linked_objects(const ChainPoint& end,
                                                                      DamagedObjects& damaged) {
  if (!caches_objects_ || !damaged.empty()) return list_objects_at(end, damaged);
  std::vector<LocatedObject>& objects = linked_objects_[end.get_index()];
  if (objects.empty()) {
    RWAL_ASSIGN_OR_RETURN(objects, list_objects_at(end, damaged));
  }
  return objects;
}

Result<ChainBoundary> ObjectLocator::find_boundary(const ArchiveView& view, const PointPredicate& is_reached,
                                                   DamagedObjects& damaged) {
  RWAL_ASSIGN_OR_RETURN(auto object, search_chain(view.head, is_reached, damaged));
  if (object) return ChainBoundary{object->header.get_previous(), std::move(object)};
  return accepts_unlinked_objects() ? bisect_objects(view, is_reached, damaged) : ChainBoundary{};
}

Result<ChainBoundary> ObjectLocator::bisect_objects(const ArchiveView& view, const PointPredicate& is_reached,
                                                    DamagedObjects& damaged) {
  ChainBoundary boundary;
  BatchIndex low = std::max(view.extent.expired.get_index(), view.extent.legacy_end.batch_index) + 1;
  for (BatchIndex high = view.head.get_index(); low <= high;) {
    const BatchIndex middle{std::midpoint(low.value, high.value)};
    auto found = find_object(view, middle, damaged);
    if (is_damage(found)) found = find_object_after_loss(view, middle);
    RWAL_ASSIGN_OR_RETURN(std::optional<LocatedObject> object, std::move(found));
    if (!object || is_reached(object->header.get_previous())) {
      high = middle - 1;
      continue;
    }
    RWAL_ASSIGN_OR_RETURN(const ChainPoint end, object->read_point(object->last_index));
    if (is_reached(end)) return ChainBoundary{object->header.get_previous(), std::move(object)};
    boundary.previous = end;
    low = std::max(middle, end.get_index()) + 1;
  }
  return boundary;
}

Result<std::vector<LocatedObject>> ObjectLocator::list_objects_at(const ChainPoint& point,
                                                                  DamagedObjects& damaged, KeyScope scope) {
  if (lineage_.empty()) {
    RWAL_ASSIGN_OR_RETURN(lineage_, load_lineage(store_, log_id_, LineageScope::kReadableMarkers));
  }
  std::vector<LocatedObject> objects;
  for (size_t index = 0; objects.empty() && index < lineage_.size(); ++index) {
    if (point.get_index() > lineage_[index].end.batch_index) break;
    RWAL_ASSIGN_OR_RETURN(objects, list_log_objects_at(lineage_[index], point, damaged, scope));
    if (objects.empty() && lineage_.back().has_cold_marker && index + 1 == lineage_.size())
      RWAL_RETURN_IF_ERROR(extend_lineage());
  }
  return objects;
}

Result<void> ObjectLocator::extend_lineage() {
  RWAL_ASSIGN_OR_RETURN(const auto lineage, load_lineage(store_, log_id_));
  for (size_t index = lineage_.size(); index < lineage.size(); ++index) lineage_.push_back(lineage[index]);
  return {};
}

Error ObjectLocator::describe_cold_range(const ReadStart& target, Error error) const {
  std::string first_key;
  for (const ArchivedLog& log : lineage_) {
    if (!first_key.empty() || !is_within(target, log.end)) break;
    const auto names = list_objects(*log.store, log.log_id, target);
    if (names && !names->empty() && !names->front().starts_after(target))
      first_key = names->front().format_data_key();
  }
  if (!first_key.empty() && !error.message.ends_with(first_key)) {
    error.message += fmt::format(" and the data objects before it, back to key={} with {}", first_key,
                                 format_read_start(target));
  }
  return error;
}

Result<std::optional<LocatedObject>> ObjectLocator::search_keys(const ReadStart& target,
                                                                DamagedObjects& damaged) {
  if (lineage_.empty()) {
    RWAL_ASSIGN_OR_RETURN(lineage_, load_lineage(store_, log_id_));
  }
  std::optional<LocatedObject> first;
  for (const ArchivedLog& log : lineage_) {
    if (!is_within(target, log.end)) break;
    RWAL_ASSIGN_OR_RETURN(const auto names, list_candidates(log, target));
    for (const ObjectName& name : names) {
      if (first && name.first_batch_index >= first->name.first_batch_index) break;
      RWAL_ASSIGN_OR_RETURN(auto object, open_intact_object(log, name, damaged));
      if (object) first = std::move(object);
      if (first && !first->name.starts_after(target)) return first;
    }
  }
  return first;
}

}  // namespace rwal
