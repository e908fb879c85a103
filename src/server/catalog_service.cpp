#include "server/catalog_service.h"

#include "archive/format/archive_marker.h"
#include "archive/format/deletion_mark.h"
#include "recovery/operations/log_setup.h"
#include "recovery/stored_catalog.h"

namespace rwal {
namespace {

constexpr Duration kCatalogChangeTimeout = std::chrono::seconds(20);

}  // namespace

void CatalogService::submit_request(CatalogRequest request) {
  thread_.submit_task([this, request = std::move(request)] {
    driver_.post_event(
        [result = execute_request(request)](Node& node) { node.handle_catalog_result(result); });
  });
}

CatalogResult CatalogService::execute_request(const CatalogRequest& request) {
  if (!catalog_) load_stored_catalog();
  // Epoch changes wait for etcd's generation. With other nodes, they also wait for the new quorum.
  const auto report_generation = [this](const CatalogHead& head) {
    if (reported_catalog_ == nullptr || head.nodes != reported_catalog_->nodes) return;
    driver_.post_event(
        [generation = head.generation](Node& node) { node.handle_etcd_generation(generation); });
  };
  CatalogResult result{.read_status = store_.refresh_catalog(report_generation)};
  const bool has_answer = result.read_status.has_value();
  if (has_answer) {
    result.read_status = check_generation(request.min_generation);
    result.is_etcd_stale = !result.read_status && result.read_status.error().code == ErrorCode::kLogMismatch;
  }
  result.change_status = result.read_status;
  if (result.read_status && request.change)
    result.change_status = apply_change(request.change, request.min_generation);
  if (result.read_status && check_generation(request.min_generation)) catalog_ = store_.get_catalog();
  if (catalog_->generation > stored_generation_) store_catalog();
  if (result.read_status && !request.record_names.empty())
    result.records = store_.read_records(request.record_names);
  if (has_answer) result.etcd_generation = store_.get_catalog()->generation;
  if (settings_archiver_) settings_archiver_->handle_catalog(catalog_);
  result.catalog = catalog_;
  result.is_stored = catalog_->generation == stored_generation_;
  add_changed_logs(result);
  return result;
}

void CatalogService::add_changed_logs(CatalogResult& result) {
  std::erase_if(replaced_catalogs_, [](const auto& catalog) { return catalog.use_count() == 1; });
  std::shared_ptr<const Catalog> previous = std::exchange(reported_catalog_, result.catalog);
  if (previous == nullptr || previous == result.catalog) return;
  result.changed_logs = list_changed_logs(*previous, *result.catalog);
  result.previous_catalog = replaced_catalogs_.emplace_back(std::move(previous));
}

Result<void> CatalogService::apply_change(const CatalogChange& change, uint64_t min_generation) {
  const TimePoint deadline = TimePoint::clock::now() + kCatalogChangeTimeout;
  std::set<LogId> marked_ids;
  // A large change takes several swaps.
  while (TimePoint::clock::now() < deadline) {
    RWAL_RETURN_IF_ERROR(check_generation(min_generation));
    const std::shared_ptr<const Catalog> current = store_.get_catalog();
    Catalog target = *current;
    RWAL_RETURN_IF_ERROR(change(target));
    if (target == *current) return {};
    RWAL_RETURN_IF_ERROR(write_archive_marks(target, marked_ids));
    RWAL_RETURN_IF_ERROR(store_.swap_catalog(target));
  }
  return make_error(ErrorCode::kUnavailable, "the change of the catalog has not finished within {}s",
                    to_seconds(kCatalogChangeTimeout));
}

Result<void> CatalogService::check_generation(uint64_t min_generation) const {
  const uint64_t known_generation = std::max(min_generation, catalog_->generation);
  if (store_.get_catalog()->generation >= known_generation) return store_.check_integrity();
  return make_error(
      ErrorCode::kLogMismatch,
      "etcd has catalog_generation={}, but the nodes have had catalog_generation={}, so etcd has "
      "lost changes",
      store_.get_catalog()->generation, known_generation);
}

Result<void> CatalogService::write_archive_marks(const Catalog& target, std::set<LogId>& marked_ids) {
  if (archive_ == nullptr) return {};
  const auto& existing_logs = store_.get_catalog()->logs;
  for (const auto& [log_name, log] : existing_logs) {
    if (target.tombstones.contains(log.log_id))
      RWAL_RETURN_IF_ERROR(write_deletion_mark(*archive_, log.log_id));
  }
  std::vector<CatalogLog> new_logs;
  for (const auto& [log_name, log] : target.logs) {
    const auto existing = existing_logs.find(log_name);
    if ((existing == existing_logs.end() || existing->second.log_id != log.log_id) &&
        marked_ids.insert(log.log_id).second)
      new_logs.push_back(log);
  }
  if (new_logs.empty()) return {};
  // An empty mount point must not become an archive.
  RWAL_RETURN_IF_ERROR(check_archive_marker(*archive_, initial_log_id_));
  return write_catalog_markers(*archive_, target.cluster_name, new_logs);
}

void CatalogService::load_stored_catalog() {
  catalog_ = store_.get_catalog();
  const Result<Catalog> stored = read_stored_catalog(files_);
  if (!stored)
    return logger_.log_event(Severity::kWarning, "ignoring the stored catalog: " + stored.error().message);
  if (stored->generation == 0) return;
  catalog_ = std::make_shared<Catalog>(*stored);
  stored_generation_ = stored->generation;
}

void CatalogService::store_catalog() {
  if (const Result<void> result = write_stored_catalog(files_, *catalog_); !result)
    return logger_.log_rate_limited_warning("cannot store the catalog: " + result.error().message);
  stored_generation_ = catalog_->generation;
}

}  // namespace rwal
