#include "metadata/etcd_store.h"

#include <nlohmann/json.hpp>
#include <random>

#include "metadata/etcd_member_monitor.h"
#include "metadata/record_codec.h"
#include "net/base64.h"

namespace rwal {
namespace {

using nlohmann::json;

constexpr std::string_view kKeyPrefix = "/rwal/logs/";
/// The first key after all keys with `kKeyPrefix`.
constexpr std::string_view kKeyRangeEnd = "/rwal/logs0";

uint64_t generate_identifier() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1)(device);
}

/// Decodes the response to a range request, or to a transaction that ends with one.
Result<RecordMap> decode_records(const std::string& response, std::optional<uint64_t> write_id) {
  try {
    const json document = json::parse(response);
    const json& range = write_id ? document.at("responses").back().at("response_range") : document;
    RecordMap records;
    for (const json& entry : range.value("kvs", json::array())) {
      const std::string key = decode_base64(entry.at("key").get<std::string>()).value_or("");
      Result<MetadataReply>& reply = records[key.substr(kKeyPrefix.size())];
      if (const auto stored = decode_stored_record(decode_base64(entry.value("value", "")).value_or(""))) {
        reply = MetadataReply{stored->record, std::stoll(entry.at("mod_revision").get<std::string>()),
                              stored->write_id == write_id};
      } else {
        reply = make_error(stored.error().code, "etcd key {}: {}", key, stored.error().message);
      }
    }
    return records;
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::kUnavailable, "etcd sent an invalid response: {}", exception.what());
  }
}

Result<MetadataReply> decode_reply(const std::string& key, const std::string& response,
                                   std::optional<uint64_t> write_id) {
  RWAL_ASSIGN_OR_RETURN(const RecordMap records, decode_records(response, write_id));
  if (records.empty()) {
    return make_error(ErrorCode::kNotFound,
                      "etcd has no key {}; `rwal init` creates a new log, and `rwal etcd rebuild` restores "
                      "the record of an existing one",
                      key);
  }
  return records.begin()->second;
}

Result<int64_t> decode_store_revision(const std::string& response) {
  try {
    return std::stoll(json::parse(response).at("header").at("revision").get<std::string>());
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::kUnavailable, "etcd sent an invalid response: {}", exception.what());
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

EtcdStore EtcdStore::open_for_checks() const {
  return {key_.substr(kKeyPrefix.size()), session_->clone_for_checks()};
}

EtcdMemberMonitor EtcdStore::create_member_monitor() const { return {*session_, key_}; }

EtcdStore::EtcdStore(const std::string& log_name, EtcdSession session)
    : key_(std::string(kKeyPrefix) + log_name), session_(std::make_unique<EtcdSession>(std::move(session))) {}
EtcdStore::EtcdStore(EtcdStore&&) noexcept = default;
EtcdStore& EtcdStore::operator=(EtcdStore&&) noexcept = default;
EtcdStore::~EtcdStore() = default;

Result<MetadataReply> EtcdStore::read_record(Duration timeout) {
  const json request = {{"key", encode_base64(key_)}};
  RWAL_ASSIGN_OR_RETURN(const auto response, session_->post_request("/v3/kv/range", request.dump(), timeout,
                                                                    /*expects_key=*/true));
  return decode_reply(key_, response, std::nullopt);
}

Result<MetadataReply> EtcdStore::swap_record(int64_t expected_revision, const EpochRecord& record,
                                             Duration timeout) {
  // The transport may send the transaction several times, and the response may be that of a duplicate whose
  // comparison failed. The stored write_id shows whether any of them succeeded. The record itself cannot:
  // two candidates reserve an epoch with identical records.
  const uint64_t write_id = generate_identifier();
  const std::string key = encode_base64(key_);
  const json comparison = {{"key", key},
                           {"target", "MOD"},
                           {"result", "EQUAL"},
                           {"mod_revision", std::to_string(expected_revision)}};
  const json put = {
      {"request_put", {{"key", key}, {"value", encode_base64(encode_stored_record({record, write_id}))}}}};
  const json range = {{"request_range", {{"key", key}}}};
  const json request = {{"compare", json::array({comparison})},
                        {"success", json::array({put, range})},
                        {"failure", json::array({range})}};
  RWAL_ASSIGN_OR_RETURN(const auto response,
                        session_->post_request("/v3/kv/txn", request.dump(), timeout, /*expects_key=*/true));
  return decode_reply(key_, response, write_id);
}

Result<MetadataReply> EtcdStore::create_record(const EpochRecord& record, Duration timeout) {
  return swap_record(0, record, timeout);  // An absent key has revision 0.
}

Result<MetadataReply> EtcdStore::probe_write(Duration timeout) {
  // No key has this revision. etcd still replicates the transaction, and checks its quota and permissions.
  return swap_record(-1, {}, timeout);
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
    RWAL_ASSIGN_OR_RETURN(const RecordMap records, decode_records(*response, std::nullopt));
    for (const auto& [log_name, reply] : records) {
      if (reply && reply->record.active) return reply->record.log_id;
    }
  }
  return std::nullopt;
}

Result<RecordMap> EtcdStore::list_records(Duration timeout) {
  // A record has at most a few KiB, and the transport limits a response to 1 MiB.
  constexpr size_t kRecordsPerPage = 64;
  RecordMap records;
  for (std::string first_key(kKeyPrefix);;
       first_key = std::string(kKeyPrefix) + records.rbegin()->first + '\0') {
    const json request = {{"key", encode_base64(first_key)},
                          {"range_end", encode_base64(kKeyRangeEnd)},
                          {"limit", kRecordsPerPage}};
    RWAL_ASSIGN_OR_RETURN(const auto response, session_->post_request("/v3/kv/range", request.dump(), timeout,
                                                                      /*expects_key=*/true));
    RWAL_ASSIGN_OR_RETURN(RecordMap page, decode_records(response, std::nullopt));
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
