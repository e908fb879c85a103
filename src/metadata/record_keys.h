#pragma once

#include <nlohmann/json_fwd.hpp>

#include "format/record_requests.h"

// The keys of the epoch records, and their form in the requests and responses of etcd's JSON gateway.

namespace rwal {

inline constexpr std::string_view kRecordKeyPrefix = "/rwal/logs/";
/// The first key after all keys with `kRecordKeyPrefix`.
inline constexpr std::string_view kRecordKeyRangeEnd = "/rwal/logs0";

/// Returns the key in base64.
std::string encode_record_key(std::string_view record_name);

/// Returns a random, nonzero number.
uint64_t generate_identifier();

// The following functions throw `std::exception` if their argument has another structure.

/// The gateway sends an int64 as a string, and omits zero.
int64_t decode_integer(const nlohmann::json& object, const char* field_name);
/// `entry` is an element of the `kvs` of a range response.
std::string decode_record_name(const nlohmann::json& entry);
/// `is_swapped` is true if the record has `write_id`.
Result<MetadataReply> decode_record_entry(const nlohmann::json& entry, std::optional<uint64_t> write_id);

Error describe_invalid_response(const std::exception& exception);

}  // namespace rwal
