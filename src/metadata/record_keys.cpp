#include "metadata/record_keys.h"

#include <nlohmann/json.hpp>
#include <random>

#include "metadata/record_codec.h"
#include "net/base64.h"

namespace rwal {

std::string encode_record_key(std::string_view record_name) {
  return encode_base64(fmt::format("{}{}", kRecordKeyPrefix, record_name));
}

uint64_t generate_identifier() {
  thread_local std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1)(device);
}

int64_t decode_integer(const nlohmann::json& object, const char* field_name) {
  return std::stoll(object.value(field_name, "0"));
}

std::string decode_record_name(const nlohmann::json& entry) {
  return decode_base64(entry.at("key").get<std::string>()).value_or("").substr(kRecordKeyPrefix.size());
}

Result<MetadataReply> decode_record_entry(const nlohmann::json& entry, std::optional<uint64_t> write_id) {
  Result<StoredRecord> stored = decode_stored_record(decode_base64(entry.value("value", "")).value_or(""));
  if (!stored) {
    return make_error(stored.error().code, "etcd key {}{}: {}", kRecordKeyPrefix, decode_record_name(entry),
                      stored.error().message);
  }
  return MetadataReply{std::move(stored->record), std::stoll(entry.at("mod_revision").get<std::string>()),
                       stored->write_id == write_id};
}

Error describe_invalid_response(const std::exception& exception) {
  return format_error(ErrorCode::kUnavailable, "etcd sent an invalid response: {}", exception.what());
}

}  // namespace rwal
