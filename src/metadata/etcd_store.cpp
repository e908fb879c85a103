#include "metadata/etcd_store.h"

#include <nlohmann/json.hpp>

#include "metadata/etcd_member_monitor.h"
#include "metadata/record_keys.h"
#include "metadata/record_transaction.h"
#include "net/base64.h"

namespace rwal {
namespace {

using nlohmann::json;

/// Decodes the response to a range request.
Result<RecordMap> decode_records(const std::string& response) {
  try {
    RecordMap records;
    for (const json& entry : json::parse(response).value("kvs", json::array()))
      records[decode_record_name(entry)] = decode_record_entry(entry, std::nullopt);
    return records;
  } catch (const std::exception& exception) {
    return make_error(describe_invalid_response(exception));
  }
}

Result<int64_t> decode_store_revision(const std::string& response) {
  try {
    return std::stoll(json::parse(response).at("header").at("revision").get<std::string>());
  } catch (const std::exception& exception) {
    return make_error(describe_invalid_response(exception));
  }
}

}  // namespace

Result<EtcdStore> EtcdStore::open(const ClusterConfig& config) {
  if (config.etcd.endpoints.empty())
    return make_error(ErrorCode::kInvalidArgument, "etcd.endpoints is required");
  if (!config.etcd.tls && !config.allow_insecure_network) {
    return make_error(ErrorCode::kInvalidArgument,
                      "etcd.tls is required unless allow_insecure_network is set");
  }
  return EtcdStore(config.log_name, EtcdSession(config.etcd));
}

EtcdStore EtcdStore::open_log(const std::string& log_name) const { return {log_name, session_->clone()}; }

EtcdStore EtcdStore::open_for_checks() const { return {get_record_name(), session_->clone_for_checks()}; }

EtcdMemberMonitor EtcdStore::create_member_monitor() const { return {*session_, key_}; }

EtcdStore::EtcdStore(const std::string& log_name, EtcdSession session)
    : key_(std::string(kRecordKeyPrefix) + log_name),
      session_(std::make_unique<EtcdSession>(std::move(session))) {}
EtcdStore::EtcdStore(EtcdStore&&) noexcept = default;
EtcdStore& EtcdStore::operator=(EtcdStore&&) noexcept = default;
EtcdStore::~EtcdStore() = default;

Result<MetadataReply> EtcdStore::read_record(Duration timeout) {
  return execute_operations(std::array{RecordOperation{get_record_name()}}, timeout).front();
}

Result<MetadataReply> EtcdStore::swap_record(int64_t expected_revision, const EpochRecord& record,
                                             Duration timeout) {
  const RecordOperation operation{get_record_name(), RecordSwap{expected_revision, record}};
  return execute_operations({&operation, 1}, timeout).front();
}

RecordResults EtcdStore::execute_operations(std::span<const RecordOperation> operations, Duration timeout) {
  return execute_record_operations(*session_, operations, timeout);
}

void EtcdStore::enable_grpc() { session_->enable_grpc(kEtcdTimeout); }

Result<RecordChanges> EtcdStore::poll_records(const RecordPoll& poll, Duration timeout) {
  return execute_record_poll(*session_, poll, timeout);
}

std::string EtcdStore::get_record_name() const { return key_.substr(kRecordKeyPrefix.size()); }

Result<MetadataReply> EtcdStore::create_record(const EpochRecord& record, Duration timeout) {
  return swap_record(0, record, timeout);  // An absent key has revision 0.
}

Result<MetadataReply> EtcdStore::probe_write(Duration timeout) {
  RWAL_ASSIGN_OR_RETURN(const RecordChanges changes, poll_records({get_record_name(), true}, timeout));
  return changes.reply;
}

Result<std::optional<LogId>> EtcdStore::find_previous_log_id(Duration timeout) {
  // A shared etcd can have millions of revisions, so the step grows with the distance.
  constexpr int64_t kDistancePerStep = 16;
  json request = {{"key", encode_base64(key_)}};
  RWAL_ASSIGN_OR_RETURN(const auto current, session_->post_request("/v3/kv/range", request.dump(), timeout));
  RWAL_ASSIGN_OR_RETURN(const int64_t last_revision, decode_store_revision(current));
  for (int64_t distance = 1; distance < last_revision; distance += 1 + distance / kDistancePerStep) {
    request["revision"] = std::to_string(last_revision - distance);
    const auto response = session_->post_request("/v3/kv/range", request.dump(), timeout);
    if (!response && response.error().message.find("has been compacted") != std::string::npos) break;
    RWAL_RETURN_IF_ERROR(response);
    RWAL_ASSIGN_OR_RETURN(const RecordMap records, decode_records(*response));
    for (const auto& [log_name, reply] : records) {
      if (reply && reply->record.active) return reply->record.log_id;
    }
  }
  return std::nullopt;
}

Result<RecordMap> EtcdStore::list_records(Duration timeout) {
  // A record has at most a few KiB, and the transport limits a response to 4 MiB.
  constexpr size_t kRecordsPerPage = 64;
  RecordMap records;
  for (std::string first_key(kRecordKeyPrefix);;
       first_key = std::string(kRecordKeyPrefix) + records.rbegin()->first + '\0') {
    const json request = {{"key", encode_base64(first_key)},
                          {"range_end", encode_base64(kRecordKeyRangeEnd)},
                          {"limit", kRecordsPerPage}};
    RWAL_ASSIGN_OR_RETURN(const auto response, session_->post_request("/v3/kv/range", request.dump(), timeout,
                                                                      /*expects_key=*/true));
    RWAL_ASSIGN_OR_RETURN(RecordMap page, decode_records(response));
    const size_t previous_count = records.size();
    records.merge(page);
    if (records.size() - previous_count < kRecordsPerPage) return records;
  }
}

Result<MetadataReply> read_record_if_present(EtcdStore& etcd) {
  Result<MetadataReply> reply = etcd.read_record();
  return !reply && reply.error().code == ErrorCode::kNotFound ? MetadataReply{} : reply;
}

Result<MetadataReply> replace_record(EtcdStore& etcd, int64_t expected_revision, const EpochRecord& record) {
  RWAL_ASSIGN_OR_RETURN(MetadataReply reply, etcd.swap_record(expected_revision, record));
  if (reply.is_swapped) return reply;
  return make_error(ErrorCode::kAlreadyExists,
                    "a node or another command changed etcd's record from revision={} to revision={}; repeat "
                    "this command",
                    expected_revision, reply.revision);
}

LogId generate_log_id() { return {generate_identifier()}; }

}  // namespace rwal
