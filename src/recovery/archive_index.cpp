#include "recovery/archive_index.h"

#include <algorithm>
#include <set>

#include "archive/format/archive_marker.h"
#include "archive/format/settings_mark.h"
#include "archive/store/forwarding_store.h"
#include "platform/worker_pool.h"

namespace rwal {
namespace {

std::optional<std::string> find_archived_log_name(ObjectStore& store, LogId log_id) {
  if (const Result<ArchiveMarker> marker = read_archive_marker(store, log_id))
    return std::string(parse_record_name(marker->log_name).value_or(""));
  // A lost or damaged marker then blocks only the commands for its own log.
  const std::optional<SettingsMark> mark = read_settings_mark(store, log_id).value_or(std::nullopt);
  return mark ? std::optional(mark->log_name) : std::nullopt;
}

}  // namespace

class ArchiveIndex::View final : public ForwardingStore {
 public:
  View(ArchiveIndex& index, std::string log_name)
      : ForwardingStore(index.store_), index_(index), log_name_(std::move(log_name)) {}

  Result<std::vector<std::string>> list_keys(const std::string& prefix, const std::string& start_after,
                                             size_t max_count) override {
    if (prefix != kMarkerPrefix) return ForwardingStore::list_keys(prefix, start_after, max_count);
    RWAL_ASSIGN_OR_RETURN(auto keys, list_visible_keys(&Keys::marker_keys));
    std::erase_if(keys, [&](const std::string& key) { return key <= start_after; });
    keys.resize(std::min(keys.size(), max_count));
    return keys;
  }

  Result<std::vector<std::string>> list_directories(const std::string& end_name) override {
    RWAL_ASSIGN_OR_RETURN(auto names, list_visible_keys(&Keys::directories));
    std::erase_if(names, [&](const std::string& name) { return name >= end_name; });
    return names;
  }

 private:
  Result<std::vector<std::string>> list_visible_keys(std::vector<std::string> Keys::*member) {
    const std::shared_ptr<const Result<Listing>> listing = index_.get_current_listing();
    if (!*listing) return make_error(listing->error());
    std::vector<std::string> keys;
    for (const std::optional<std::string>& log_name :
         {std::optional(log_name_), std::optional<std::string>()}) {
      if (const auto entry = (*listing)->find(log_name); entry != (*listing)->end())
        std::ranges::copy(entry->second.*member, std::back_inserter(keys));
    }
    std::ranges::sort(keys);
    return keys;
  }

  ArchiveIndex& index_;
  const std::string log_name_;
};

std::unique_ptr<ObjectStore> ArchiveIndex::open_view(std::string log_name) {
  return std::make_unique<View>(*this, std::move(log_name));
}

Result<std::vector<std::string>> ArchiveIndex::list_log_names() {
  const std::shared_ptr<const Result<Listing>> listing = get_current_listing();
  if (!*listing) return make_error(listing->error());
  std::vector<std::string> log_names;
  for (const auto& [log_name, keys] : **listing) {
    if (log_name && !log_name->empty()) log_names.push_back(*log_name);
  }
  return log_names;
}

std::shared_ptr<const Result<ArchiveIndex::Listing>> ArchiveIndex::get_current_listing() {
  return listings_.run_query([this] { return list_logs(); });
}

Result<ArchiveIndex::Listing> ArchiveIndex::list_logs() {
  // A marker precedes the objects of its log, so it is listed after them.
  RWAL_ASSIGN_OR_RETURN(auto directories, store_.list_directories(/*end_name=*/"g"));
  RWAL_ASSIGN_OR_RETURN(auto marker_keys, list_marker_keys(store_));
  std::vector<std::tuple<LogId, std::vector<std::string> Keys::*, std::string>> entries;
  for (std::string& name : directories) {
    if (const Result<LogId> log_id = parse_log_id(name))
      entries.emplace_back(*log_id, &Keys::directories, std::move(name));
  }
  for (std::string& key : marker_keys) {
    const LogId log_id = parse_log_id(key.substr(kMarkerPrefix.size())).value_or(LogId{});
    entries.emplace_back(log_id, &Keys::marker_keys, std::move(key));
  }
  std::set<LogId> new_ids;
  for (const auto& [log_id, member, key] : entries) {
    if (!log_names_.contains(log_id)) new_ids.insert(log_id);
  }
  read_log_names({new_ids.begin(), new_ids.end()});
  Listing listing;
  for (auto& [log_id, member, key] : entries) {
    const auto name = log_names_.find(log_id);
    (listing[name == log_names_.end() ? std::nullopt : std::optional(name->second)].*member)
        .push_back(std::move(key));
  }
  return listing;
}

void ArchiveIndex::read_log_names(const std::vector<LogId>& log_ids) {
  constexpr size_t kIndexThreadCount = 32;
  std::vector<std::future<std::optional<std::string>>> calls;
  WorkerPool pool("rwal-index", kIndexThreadCount);
  calls.reserve(log_ids.size());
  for (const LogId log_id : log_ids)
    calls.push_back(pool.submit_call([this, log_id] { return find_archived_log_name(store_, log_id); }));
  for (size_t index = 0; index < log_ids.size(); ++index) {
    if (std::optional<std::string> log_name = calls[index].get()) log_names_[log_ids[index]] = *log_name;
  }
}

}  // namespace rwal
