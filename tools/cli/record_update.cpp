#include "cli/record_update.h"

#include "metadata/etcd_store.h"

namespace rwal {

Result<void> update_etcd_record(
    const ConnectionOptions& connection, LogId log_id,
    const std::function<Result<void>(const ClusterConfig&, EpochRecord&)>& change_record) {
  if (connection.get_config_path().empty())
    return make_error(ErrorCode::kInvalidArgument, "--config is required");
  RWAL_ASSIGN_OR_RETURN(const ClusterConfig config, load_config(connection.get_config_path()));
  RWAL_ASSIGN_OR_RETURN(EtcdStore etcd, EtcdStore::open(config));
  RWAL_ASSIGN_OR_RETURN(MetadataReply reply, etcd.read_record());
  while (!reply.is_swapped) {
    if (log_id != LogId{} && reply.record.log_id != log_id) {
      return make_error(ErrorCode::kLogMismatch, "etcd has log_id={:016x}, but the nodes have log_id={:016x}",
                        reply.record.log_id, log_id);
    }
    const EpochRecord previous = reply.record;
    RWAL_RETURN_IF_ERROR(change_record(config, reply.record));
    if (reply.record == previous) break;
    RWAL_ASSIGN_OR_RETURN(reply, etcd.swap_record(reply.revision, reply.record));
  }
  return {};
}

}  // namespace rwal
