#include "archive/audit/archive_branches.h"

#include <algorithm>
#include <set>

#include "archive/format/archive_head.h"
#include "archive/format/fork_mark.h"

namespace rwal {
namespace {

struct Branch {
  ArchiveView view;
  ChainPoint previous;              ///< The end of the next object of its chain, going backward.
  std::vector<ObjectName> objects;  ///< An object that branches share is only in the first of them.
};

/// Returns nothing if the history of `view` does not hold that batch.
Result<std::optional<ChainPoint>> find_point(ObjectStore& store, LogId log_id, const ArchiveView& view,
                                             BatchIndex index) {
  ArchiveReader reader(store, log_id);
  reader.set_view(view);
  const Result<ArchiveView> prefix = reader.get_view_at(index);
  if (prefix) return prefix->head;
  if (prefix.error().code == ErrorCode::kTrimmed || is_damage(prefix)) return std::nullopt;
  return make_error(prefix.error());
}

/// Returns true if the history of `view` has another batch than the one that ends at `position`.
Result<bool> is_contradicted(ObjectStore& store, LogId log_id, const ArchiveView& view,
                             const LogPosition& position) {
  RWAL_ASSIGN_OR_RETURN(const auto point, find_point(store, log_id, view, position.batch_index));
  return point && point->position != position;
}

Result<void> add_to_branch(const StoredObject& object, std::vector<Branch>& branches) {
  const ObjectHeader& header = object.header;
  auto branch = std::ranges::find(branches, header.get_end(), &Branch::previous);
  if (branch != branches.end()) {
    branch->previous = header.get_previous();
  } else {
    for (branch = branches.begin(); branch != branches.end(); ++branch) {
      RWAL_ASSIGN_OR_RETURN(const bool is_other, is_contradicted(*object.store, header.log_id, branch->view,
                                                                 header.get_end().position));
      if (!is_other) break;
    }
    if (branch == branches.end())
      branch = branches.insert(branch, Branch{create_object_view(header), header.get_previous()});
  }
  branch->objects.push_back(object.name);
  return {};
}

/// Returns no branch if the log has no fork mark.
Result<std::vector<Branch>> group_objects(ObjectStore& store, LogId log_id) {
  std::vector<Branch> branches;
  RWAL_ASSIGN_OR_RETURN(const auto fork_index, read_fork_mark(store, log_id));
  if (!fork_index) return branches;
  std::vector<ObjectName> names;
  RWAL_RETURN_IF_ERROR(visit_objects(store, log_id, *fork_index, [&](const ObjectName& name) {
    names.push_back(name);
    return true;
  }));
  std::ranges::reverse(names);
  for (const ObjectName& name : names) {
    const Result<StoredObject> object = StoredObject::open(store, name);
    if (is_damage(object)) continue;
    RWAL_RETURN_IF_ERROR(object);
    RWAL_RETURN_IF_ERROR(add_to_branch(*object, branches));
  }
  return branches;
}

/// An uploader that is stopped after the upload of an object leaves it without an index entry.
Result<std::vector<ObjectName>> list_unindexed_objects(ObjectStore& store, LogId log_id) {
  std::set<std::pair<BatchIndex, std::string>> entries;
  RWAL_RETURN_IF_ERROR(visit_objects(store, log_id, BatchIndex{}, [&](const ObjectName& name) {
    entries.emplace(name.last_batch_index, name.suffix);
    return true;
  }));
  std::vector<ObjectName> names;
  RWAL_RETURN_IF_ERROR(visit_objects(store, log_id, Lsn{}, [&](const ObjectName& name) {
    if (!entries.contains({name.last_batch_index, name.suffix})) names.push_back(name);
    return true;
  }));
  return names;
}

Result<bool> is_of_other_branch(ObjectStore& store, const ObjectName& name, const ArchiveView& view,
                                const std::vector<ObjectName>& names) {
  RWAL_ASSIGN_OR_RETURN(const StoredObject object, StoredObject::open(store, name));
  const auto is_predecessor = [&](const ObjectName& other) {
    return other.ends_at(object.header.get_previous());
  };
  if (std::ranges::any_of(names, is_predecessor)) return true;
  if (name.starts_after(view.head.get_index())) return false;
  RWAL_ASSIGN_OR_RETURN(const ChainPoint point,
                        object.read_point(std::min(name.last_batch_index, view.head.get_index())));
  return is_contradicted(store, name.log_id, view, point.position);
}

/// Adds to `names` each object without an index entry that contradicts `view`, or continues one of `names`.
Result<void> add_unindexed_objects(ObjectStore& store, LogId log_id, const ArchiveView& view,
                                   std::vector<ObjectName>& names) {
  RWAL_ASSIGN_OR_RETURN(const auto unindexed, list_unindexed_objects(store, log_id));
  for (const ObjectName& name : unindexed) {
    const Result<bool> is_other = is_of_other_branch(store, name, view, names);
    if (!is_damage(is_other)) RWAL_RETURN_IF_ERROR(ignore_cold_storage(is_other));
    if (is_other.value_or(false)) names.push_back(name);
  }
  return {};
}

}  // namespace

Result<std::vector<ArchiveView>> list_archive_branches(ObjectStore& store, LogId log_id) {
  RWAL_ASSIGN_OR_RETURN(const auto branches, group_objects(store, log_id));
  std::vector<ArchiveView> views;
  std::ranges::transform(branches, std::back_inserter(views), &Branch::view);
  if (views.empty()) {
    RWAL_ASSIGN_OR_RETURN(views.emplace_back(), find_last_view(store, log_id));
  }
  return views;
}

Result<void> select_archive_branch(ArchiveReader& reader, const DigestToken& token) {
  RWAL_ASSIGN_OR_RETURN(const auto branches, group_objects(reader.get_store(), reader.get_log_id()));
  size_t match_count = 0;
  for (const Branch& branch : branches) {
    const ArchiveView& view = branch.view;
    RWAL_ASSIGN_OR_RETURN(const auto point,
                          find_point(reader.get_store(), reader.get_log_id(), view, token.batch_index));
    if (!point) continue;
    ArchiveReader prefix_reader(reader.get_store(), reader.get_log_id());
    prefix_reader.set_view({*point, view.extent});
    RWAL_ASSIGN_OR_RETURN(const DigestToken branch_token, create_digest_token(prefix_reader));
    if (branch_token.digest == token.digest && ++match_count == 1) reader.set_view(view);
  }
  if (branches.empty() || match_count == 1) return {};
  return make_error(ErrorCode::kLogMismatch,
                    "the token belongs to {} of the {} branches of log_id={:016x}, expected 1; `rwal "
                    "inspect` lists a token for each",
                    match_count, branches.size(), reader.get_log_id());
}

Result<void> select_branch_through(ArchiveReader& reader, const LogPosition& position) {
  RWAL_ASSIGN_OR_RETURN(const auto branches, group_objects(reader.get_store(), reader.get_log_id()));
  for (const Branch& branch : branches) {
    RWAL_ASSIGN_OR_RETURN(const bool is_other,
                          is_contradicted(reader.get_store(), reader.get_log_id(), branch.view, position));
    if (is_other) continue;
    reader.set_view(branch.view);
    break;
  }
  return {};
}

Result<void> check_current_store(ObjectStore& store, LogId log_id, const ArchiveView& view) {
  RWAL_RETURN_IF_ERROR(check_archive_marker(store, log_id));
  if (view.head.get_index() <= std::max(view.extent.expired.get_index(), view.extent.legacy_end.batch_index))
    return {};
  DamagedObjects damaged;
  const auto objects =
      ObjectLocator(store, log_id).list_objects_at(view.head, damaged, KeyScope::kAllCovering);
  if (!objects) return ignore_cold_storage(objects);
  if (!objects->empty() || !damaged.empty()) return {};
  return make_error(
      ErrorCode::kLogMismatch,
      "nothing was changed; this store lacks the last archived object, which ends at lsn={} "
      "batch_index={}. Use the archive_url of the nodes, or wait until they have uploaded it again",
      view.head.position.lsn, view.head.get_index());
}

Result<uint64_t> prune_other_branches(ObjectStore& store, LogId log_id, const ArchiveView& view) {
  RWAL_RETURN_IF_ERROR(check_current_store(store, log_id, view));
  RWAL_ASSIGN_OR_RETURN(const auto branches, group_objects(store, log_id));
  std::vector<ObjectName> names;
  for (const Branch& branch : branches) {
    for (const ObjectName& name : branch.objects) {
      const BatchIndex index = std::min(name.last_batch_index, view.head.get_index());
      RWAL_ASSIGN_OR_RETURN(const auto point, find_point(store, log_id, branch.view, index));
      if (!point) continue;
      RWAL_ASSIGN_OR_RETURN(const bool is_other, is_contradicted(store, log_id, view, point->position));
      if (!is_other) break;
      names.push_back(name);
    }
  }
  RWAL_RETURN_IF_ERROR(add_unindexed_objects(store, log_id, view, names));
  for (const ObjectName& name : names) RWAL_RETURN_IF_ERROR(delete_object_and_index_entry(store, name));
  RWAL_ASSIGN_OR_RETURN(const auto remaining, group_objects(store, log_id));
  if (remaining.size() > 1) {
    return make_error(ErrorCode::kLogMismatch,
                      "the archive still has branch_count={}; stop the copied cluster first",
                      remaining.size());
  }
  RWAL_RETURN_IF_ERROR(delete_fork_marks(store, log_id));
  return names.size();
}

}  // namespace rwal
