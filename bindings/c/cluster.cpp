#include "conversion.h"
#include "named_options.h"

using rwal::Result;
using rwal::run_reentrant;
using rwal::Timeout;

struct rwal_cluster {
  rwal::Cluster cluster;
};

namespace {

/// Owns the memory to which its base points.
struct OwnedLogList : rwal_log_list {
  explicit OwnedLogList(std::vector<rwal::LogInfo> source) : rwal_log_list{}, infos(std::move(source)) {
    replica_names.reserve(infos.size());
    for (const rwal::LogInfo& info : infos) {
      std::vector<const char*>& names = replica_names.emplace_back();
      for (const std::string& replica : info.replicas) names.push_back(replica.c_str());
      entries.push_back({info.log_name.c_str(), info.log_id.value, names.data(), names.size()});
    }
    logs = entries.data();
    log_count = entries.size();
  }

  std::vector<rwal::LogInfo> infos;
  std::vector<std::vector<const char*>> replica_names;
  std::vector<rwal_log_info> entries;
};

}  // namespace

rwal_error* rwal_connect_cluster(const rwal_client_options* options, const rwal_option* named_options,
                                 size_t option_count, int64_t timeout_ns, rwal_cluster** cluster) {
  return run_reentrant([&]() -> Result<void> {
    RWAL_ASSIGN_OR_RETURN(const auto converted,
                          rwal::convert_client_options(options, {named_options, option_count}));
    return store_handle(rwal::Cluster::connect(converted, Timeout(timeout_ns)), cluster);
  });
}

void rwal_close_cluster(rwal_cluster* cluster) { rwal::close_handle(cluster); }

rwal_error* rwal_open_log(rwal_cluster* cluster, const char* log_name, int64_t timeout_ns,
                          rwal_client** client) {
  return run_reentrant(
      [&] { return store_handle(cluster->cluster.open_log(log_name, Timeout(timeout_ns)), client); });
}

rwal_error* rwal_create_log(rwal_cluster* cluster, const char* log_name, const rwal_option* options,
                            size_t option_count, int64_t timeout_ns, rwal_client** client) {
  return run_reentrant([&]() -> Result<void> {
    rwal::LogOptions converted;
    RWAL_RETURN_IF_ERROR(apply_options({options, option_count}, converted));
    return store_handle(cluster->cluster.create_log(log_name, converted, Timeout(timeout_ns)), client);
  });
}

rwal_error* rwal_list_logs(rwal_cluster* cluster, int64_t timeout_ns, rwal_log_list** list) {
  return run_reentrant([&]() -> Result<void> {
    RWAL_ASSIGN_OR_RETURN(auto logs, cluster->cluster.list_logs(Timeout(timeout_ns)));
    *list = new OwnedLogList(std::move(logs));
    return {};
  });
}

void rwal_free_log_list(rwal_log_list* list) { delete static_cast<OwnedLogList*>(list); }
