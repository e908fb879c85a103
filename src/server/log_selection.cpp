#include "server/log_selection.h"

#include "platform/posix_file_system.h"
#include "recovery/operations/previous_address.h"
#include "recovery/stored_log.h"
#include "replica/log/record_check.h"
#include "storage/log/metadata_files.h"

namespace rwal {
namespace {

Result<void> check_no_other_log_name(EtcdStore& etcd, LogId log_id, const NodeConfig& node) {
  const Result<RecordMap> records = etcd.list_records();
  if (!records) {
    return make_error(records.error().code, "cannot check that log_id={:016x} has no other log_name: {}",
                      log_id, records.error().message);
  }
  for (const auto& [log_name, reply] : *records) {
    if (!reply || reply->record.log_id != log_id) continue;
    // `rwal etcd rebuild` has run since the first read.
    if (const auto own = etcd.read_record(); own && own->record.log_id == log_id) break;
    return make_error(ErrorCode::kLogMismatch,
                      "data_directory={} with log_id={:016x} belongs to log_name={}; correct log_name",
                      node.data_directory.string(), log_id, log_name);
  }
  return {};
}

/// Returns nothing if the directory cannot be opened, or holds no log.
Result<std::optional<StoreIdentity>> read_directory_identity(const NodeConfig& node) {
  const auto files = open_data_directory(node.data_directory, AccessMode::kReadOnly);
  if (!files) return std::nullopt;
  return read_identity(**files);
}

Result<void> restore_directory_identity(const NodeConfig& node, LogId log_id) {
  if (read_directory_identity(node)) return {};
  RWAL_ASSIGN_OR_RETURN(const auto files, open_data_directory(node.data_directory, AccessMode::kReadWrite));
  return restore_lost_identity(*files, log_id);
}

}  // namespace

Result<LogId> select_log_id(EtcdStore& etcd, const Result<MetadataReply>& reply, const NodeConfig& node) {
  // `rwal etcd rebuild` replaces a record without an active epoch, and needs this node's answer.
  if (reply && !reply->record.active) {
    RWAL_ASSIGN_OR_RETURN(const auto identity, read_directory_identity(node));
    if (identity && identity->log_id != reply->record.log_id) {
      RWAL_RETURN_IF_ERROR(check_no_other_log_name(etcd, identity->log_id, node));
      return identity->log_id;
    }
  }
  if (reply) {
    const EpochRecord& record = reply->record;
    const auto exclusion = find_exclusion(record, record.log_id, {node.name}, node.address);
    if (exclusion) return make_error(convert_to_error(*exclusion));
    RWAL_RETURN_IF_ERROR(check_previous_member_stopped(record, {node.name, node.address}, node.tls));
    RWAL_RETURN_IF_ERROR(restore_directory_identity(node, record.log_id));
    return record.log_id;
  }
  if (reply.error().code != ErrorCode::kNotFound) return make_error(reply.error());
  RWAL_ASSIGN_OR_RETURN(const auto identity, read_directory_identity(node));
  if (!identity) return make_error(reply.error());
  RWAL_RETURN_IF_ERROR(check_no_other_log_name(etcd, identity->log_id, node));
  return identity->log_id;
}

}  // namespace rwal
