#include "archive/audit/conflict_finder.h"

#include <algorithm>

namespace rwal {

void ConflictFinder::add_verified_chunk(const StoredObject& object, const Chunk& chunk) {
  if (verified_.empty() || verified_.back().name != object.name)
    verified_.push_back({object.store, object.name, chunk.front().batch.get_index()});
  verified_.back().last_index = chunk.back().batch.get_index();
}

Result<std::optional<std::string>> ConflictFinder::find_conflict(ObjectStore& store, LogId log_id) {
  RWAL_ASSIGN_OR_RETURN(const auto lineage, load_lineage(store, log_id));
  std::optional<std::string> key;
  for (const ArchivedLog& log : lineage) {
    RWAL_RETURN_IF_ERROR(
        visit_objects(*log.store, log.log_id, Lsn{}, [&](const ObjectName& name) -> Result<bool> {
          RWAL_ASSIGN_OR_RETURN(const bool has_conflict, is_conflicting(log, name));
          if (has_conflict) key = name.format_data_key();
          return !key;
        }));
  }
  return key;
}

const ConflictFinder::VerifiedObject* ConflictFinder::find_verified_object(BatchIndex index) const {
  const auto object = std::ranges::lower_bound(verified_, index, {}, &VerifiedObject::last_index);
  return object != verified_.end() && object->first_index <= index ? &*object : nullptr;
}

Result<bool> ConflictFinder::is_conflicting(const ArchivedLog& log, const ObjectName& name) {
  const BatchIndex last_index = std::min(name.last_batch_index, log.end.batch_index);
  if (verified_.empty() || last_index < verified_.front().first_index ||
      name.first_batch_index > std::min(last_index, verified_.back().last_index)) {
    return false;
  }
  const VerifiedObject* verified = find_verified_object(name.first_batch_index);
  if (verified != nullptr && verified->name == name && verified->last_index == last_index) return false;
  const Result<StoredObject> object = StoredObject::open(*log.store, name);
  if (is_damage(object)) return false;
  RWAL_RETURN_IF_ERROR(object);
  for (size_t index = 0; index <= object->header.find_chunk(last_index); ++index) {
    const Result<Chunk> chunk = object->read_chunk(index);
    if (is_damage(chunk)) continue;
    RWAL_RETURN_IF_ERROR(chunk);
    for (const HashedBatch& other : *chunk) {
      if (other.batch.get_index() > last_index) break;
      RWAL_ASSIGN_OR_RETURN(const HashedBatch* expected, load_verified_batch(other.batch.get_index()));
      if (expected != nullptr && expected->hash != other.hash) return true;
    }
  }
  RWAL_RETURN_IF_ERROR(headers_.check_time_runs(*object, std::min(last_index, verified_.back().last_index)));
  // A competing uploader can have skipped batches that the chain holds.
  if (object->header.get_previous().get_index() != object->header.start.get_index()) return false;
  RWAL_ASSIGN_OR_RETURN(const HashedBatch* previous, load_verified_batch(name.first_batch_index - 1));
  if (previous != nullptr)
    RWAL_RETURN_IF_ERROR(headers_.check_previous_link(*object, get_end_point(previous->batch)));
  return false;
}

Result<const HashedBatch*> ConflictFinder::load_verified_batch(BatchIndex index) {
  const VerifiedObject* verified = find_verified_object(index);
  if (verified == nullptr) return nullptr;
  if (verified != reference_object_ || index < reference_.front().batch.get_index() ||
      index > reference_.back().batch.get_index()) {
    RWAL_ASSIGN_OR_RETURN(const StoredObject object, StoredObject::open(*verified->store, verified->name));
    RWAL_ASSIGN_OR_RETURN(reference_, object.read_chunk(object.header.find_chunk(index)));
    reference_object_ = verified;
  }
  return &reference_.at(index - reference_.front().batch.get_index());
}

}  // namespace rwal
