#include "metadata/etcd_store.h"

#include <nlohmann/json.hpp>
#include <random>

#include "metadata/base64.h"
#include "metadata/etcd_transport.h"

namespace rwal {
namespace {

using nlohmann::json;

constexpr int kRecordFormatVersion = 1;

uint64_t generate_identifier() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1)(device);
}

// Random identifiers are hexadecimal strings, because many JSON tools round integers above 2^53.
std::string encode_identifier(uint64_t identifier) { return fmt::format("{:016x}", identifier); }
uint64_t decode_identifier(const json& value) { return std::stoull(value.get<std::string>(), nullptr, 16); }

json encode_member(const Member& member) {
  return {{"node", member.node}, {"incarnation", encode_identifier(member.incarnation)}};
}

Member decode_member(const json& value) {
  return {value.at("node"), decode_identifier(value.at("incarnation"))};
}

json encode_active_epoch(const ActiveEpoch& active) {
  json standbys = json::array();
  for (const Member& standby : active.standbys) standbys.push_back(encode_member(standby));
  return {{"epoch", active.epoch.value},
          {"start_batch_index", active.start_batch_index.value},
          {"primary", encode_member(active.primary)},
          {"standbys", standbys}};
}

ActiveEpoch decode_active_epoch(const json& value) {
  ActiveEpoch active{.epoch = {value.at("epoch").get<uint64_t>()},
                     .start_batch_index = {value.at("start_batch_index").get<uint64_t>()},
                     .primary = decode_member(value.at("primary"))};
  for (const json& standby : value.at("standbys")) active.standbys.push_back(decode_member(standby));
  if (active.standbys.size() > 1) {
    throw std::length_error(
        fmt::format("standbys has {} members, expected at most 1", active.standbys.size()));
  }
  return active;
}

json encode_record(const EpochRecord& record, uint64_t write_id) {
  return {{"version", kRecordFormatVersion},
          {"write_id", encode_identifier(write_id)},
          {"log_id", encode_identifier(record.log_id.value)},
          {"reserved_epoch", record.reserved_epoch.value},
          {"active", record.active ? encode_active_epoch(*record.active) : json()}};
}

EpochRecord decode_record(const json& value) {
  EpochRecord record{.log_id = {decode_identifier(value.at("log_id"))},
                     .reserved_epoch = {value.at("reserved_epoch").get<uint64_t>()}};
  if (!value.at("active").is_null()) record.active = decode_active_epoch(value.at("active"));
  return record;
}

/// Decodes the response to a range request, or to a transaction that ends with one.
Result<MetadataReply> decode_reply(const std::string& key, const std::string& response,
                                   std::optional<uint64_t> write_id) {
  try {
    const json document = json::parse(response);
    const json& range = write_id ? document.at("responses").back().at("response_range") : document;
    if (!range.contains("kvs")) {
      return make_error(ErrorCode::kNotFound, "etcd has no key {}; `rwal init` creates a new log", key);
    }
    const json& entry = range.at("kvs").at(0);
    const json value = json::parse(decode_base64(entry.at("value").get<std::string>()).value_or(""));
    if (value.at("version") != kRecordFormatVersion) {
      return make_error(ErrorCode::kUnsupportedVersion, "etcd key {} has version={}, expected {}", key,
                        value.at("version").dump(), kRecordFormatVersion);
    }
    return MetadataReply{.record = decode_record(value),
                         .revision = std::stoll(entry.at("mod_revision").get<std::string>()),
                         .is_swapped = decode_identifier(value.at("write_id")) == write_id};
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::kCorruption, "etcd key {} is not an epoch record: {}", key,
                      exception.what());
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
  return EtcdStore(config);
}

EtcdStore::EtcdStore(const ClusterConfig& config)
    : key_("/rwal/logs/" + config.log_name), transport_(std::make_unique<EtcdTransport>(config.etcd)) {}
EtcdStore::EtcdStore(EtcdStore&&) noexcept = default;
EtcdStore& EtcdStore::operator=(EtcdStore&&) noexcept = default;
EtcdStore::~EtcdStore() = default;

Result<MetadataReply> EtcdStore::read_record(Duration timeout) {
  const json request = {{"key", encode_base64(key_)}};
  RWAL_ASSIGN_OR_RETURN(const auto response,
                        transport_->post_request("/v3/kv/range", request.dump(), timeout));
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
      {"request_put", {{"key", key}, {"value", encode_base64(encode_record(record, write_id).dump())}}}};
  const json range = {{"request_range", {{"key", key}}}};
  const json request = {{"compare", json::array({comparison})},
                        {"success", json::array({put, range})},
                        {"failure", json::array({range})}};
  RWAL_ASSIGN_OR_RETURN(const auto response, transport_->post_request("/v3/kv/txn", request.dump(), timeout));
  return decode_reply(key_, response, write_id);
}

Result<MetadataReply> EtcdStore::create_record(const EpochRecord& record, Duration timeout) {
  return swap_record(0, record, timeout);  // An absent key has revision 0.
}

LogId generate_log_id() { return {generate_identifier()}; }

}  // namespace rwal
