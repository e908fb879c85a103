#include "metadata/record_codec.h"

#include <nlohmann/json.hpp>

namespace rwal {
namespace {

using nlohmann::json;

constexpr int kRecordFormatVersion = 1;

// Random identifiers are hexadecimal strings, because many JSON tools round integers above 2^53.
std::string encode_identifier(uint64_t identifier) { return fmt::format("{:016x}", identifier); }
uint64_t decode_identifier(const json& value) { return std::stoull(value.get<std::string>(), nullptr, 16); }

/// `json::get` would convert a negative, fractional or too large number without an error.
template <typename Unsigned = uint64_t>
Unsigned decode_unsigned(const json& value) {
  constexpr Unsigned kMaxValue = std::numeric_limits<Unsigned>::max();
  if (value.is_number_unsigned() && value.get<uint64_t>() <= kMaxValue) return value.get<Unsigned>();
  throw std::out_of_range(fmt::format("{} is not an integer from 0 to {}", value.dump(), kMaxValue));
}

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
  ActiveEpoch active{.epoch = {decode_unsigned(value.at("epoch"))},
                     .start_batch_index = {decode_unsigned(value.at("start_batch_index"))},
                     .primary = decode_member(value.at("primary"))};
  for (const json& standby : value.at("standbys")) active.standbys.push_back(decode_member(standby));
  if (active.standbys.size() > 1) {
    throw std::length_error(
        fmt::format("standbys has {} members, expected at most 1", active.standbys.size()));
  }
  return active;
}

json encode_record(const EpochRecord& record) {
  json boundaries = json::array();
  for (const auto& [epoch, start_batch_index] : record.boundaries)
    boundaries.push_back({{"epoch", epoch.value}, {"start_batch_index", start_batch_index.value}});
  json supersessions = json::array();
  for (const Supersession& supersession : record.supersessions) {
    supersessions.push_back({{"log_id", encode_identifier(supersession.log_id.value)},
                             {"successor_log_id", encode_identifier(supersession.successor_log_id.value)},
                             {"successor_log_name", supersession.successor_log_name}});
  }
  json related_branches = json::array();
  for (const auto& [log_id, shared_lsn] : record.related_branches)
    related_branches.push_back(
        {{"log_id", encode_identifier(log_id.value)}, {"shared_lsn", shared_lsn.value}});
  return {{"version", kRecordFormatVersion},
          {"log_id", encode_identifier(record.log_id.value)},
          {"reserved_epoch", record.reserved_epoch.value},
          {"active", record.active ? encode_active_epoch(*record.active) : json()},
          {"member_addresses", record.member_addresses},
          {"assigned_addresses", record.assigned_addresses},
          {"removed_nodes", record.removed_nodes},
          {"boundaries", boundaries},
          {"supersessions", supersessions},
          {"related_branches", related_branches},
          {"initial_format_version", record.initial_format_version}};
}

/// A record of release 0.1 ends with `active`.
EpochRecord decode_record(const json& value) {
  EpochRecord record{.log_id = {decode_identifier(value.at("log_id"))},
                     .reserved_epoch = {decode_unsigned(value.at("reserved_epoch"))},
                     .member_addresses = value.value("member_addresses", AddressMap{}),
                     .assigned_addresses = value.value("assigned_addresses", AddressMap{}),
                     .initial_format_version = decode_unsigned<uint32_t>(
                         value.value("initial_format_version", json(kMinFormatVersion)))};
  if (!value.at("active").is_null()) record.active = decode_active_epoch(value.at("active"));
  for (const json& entry : value.value("boundaries", json::array())) {
    record.boundaries.push_back(
        {{decode_unsigned(entry.at("epoch"))}, {decode_unsigned(entry.at("start_batch_index"))}});
  }
  for (const json& entry : value.value("supersessions", json::array())) {
    record.supersessions.push_back({{decode_identifier(entry.at("log_id"))},
                                    {decode_identifier(entry.at("successor_log_id"))},
                                    entry.at("successor_log_name")});
  }
  record.removed_nodes = value.value("removed_nodes", record.removed_nodes);
  for (const json& entry : value.value("related_branches", json::array())) {
    record.related_branches.push_back(
        {{decode_identifier(entry.at("log_id"))}, {decode_unsigned(entry.at("shared_lsn"))}});
  }
  return record;
}

}  // namespace

std::string encode_stored_record(const StoredRecord& stored) {
  json value = encode_record(stored.record);
  if (!stored.record.stored_json.empty()) {
    const json previous = json::parse(stored.record.stored_json);
    const json known = encode_record(decode_record(previous));
    for (const auto& [name, field] : previous.items()) {
      if (!known.contains(name) || known.at(name) == value.at(name)) value[name] = field;
    }
  }
  value["write_id"] = encode_identifier(stored.write_id);
  return value.dump(-1, ' ', /*ensure_ascii=*/false, json::error_handler_t::replace);
}

Result<StoredRecord> decode_stored_record(std::string_view text) {
  try {
    const json value = json::parse(text);
    if (value.at("version") != kRecordFormatVersion) {
      return make_error(ErrorCode::kUnsupportedVersion, "the value has version={}, expected {}",
                        value.at("version").dump(), kRecordFormatVersion);
    }
    StoredRecord stored{decode_record(value), decode_identifier(value.at("write_id"))};
    stored.record.stored_json = text;
    return stored;
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::kCorruption, "the value is not an epoch record: {}", exception.what());
  }
}

}  // namespace rwal
