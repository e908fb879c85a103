#include "simulation/catalog_driver.h"

#include "simulation/catalog_logs.h"

namespace rwal::simulation {

void CatalogDriver::submit_request(CatalogRequest request) {
  requests_.push_back(std::move(request));
  if (requests_.size() == 1) schedule_request();
}

void CatalogDriver::schedule_request() {
  if (world_.catalog_delay == Duration{}) return start_request();
  process_.post_event_after(world_.catalog_delay, [this] { start_request(); });
}

void CatalogDriver::start_request() {
  const CatalogChange& change = requests_.front().change;
  world_.etcd.submit_request(
      process_, /*is_write=*/change != nullptr,
      [this, change, min_generation = requests_.front().min_generation]() -> Action {
        const std::shared_ptr<const Catalog>& stored = world_.stored_catalogs[name_];
        if (world_.catalog->generation < std::max(min_generation, stored ? stored->generation : 0)) {
          const Result<void> error = make_error({ErrorCode::kLogMismatch, "etcd has lost changes"});
          return [this, error, generation = world_.catalog->generation] {
            finish_request({.etcd_generation = generation,
                            .is_etcd_stale = true,
                            .read_status = error,
                            .change_status = error});
          };
        }
        const Result<void> status = change ? change_catalog(world_, change) : Result<void>();
        return [this, result = CatalogResult{.catalog = world_.catalog,
                                             .etcd_generation = world_.catalog->generation,
                                             .change_status = status}] { read_records(result); };
      },
      [this](const Error& error) {
        finish_request({.read_status = make_error(error), .change_status = make_error(error)});
      });
}

void CatalogDriver::read_records(CatalogResult result) {
  std::vector<RecordOperation> reads;
  for (const std::string& record_name : requests_.front().record_names) reads.push_back({record_name});
  if (reads.empty()) return finish_request(std::move(result));
  world_.etcd.execute_operations(process_, std::move(reads),
                                 [this, result = std::move(result)](const RecordResults& records) mutable {
                                   result.records = records;
                                   finish_request(result);
                                 });
}

void CatalogDriver::finish_request(CatalogResult result) {
  std::shared_ptr<const Catalog>& stored = world_.stored_catalogs[name_];
  if (result.catalog) stored = result.catalog;
  result.catalog = stored ? stored : std::make_shared<Catalog>();
  result.is_stored = true;
  requests_.pop_front();
  if (!requests_.empty()) schedule_request();
  node_.handle_catalog_result(result);
}

}  // namespace rwal::simulation
