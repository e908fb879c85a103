#include "archive/object_catalog.h"

#include <charconv>

namespace rwal {
namespace {

/// The first listed object holds the start, unless uploaders with different object sizes overlap.
constexpr size_t kMaxCandidateCount = 8;

std::string format_key_prefix(LogId log_id, const ReadStart& sort_key) {
  return fmt::format("{:016x}/{}/", log_id, std::holds_alternative<Lsn>(sort_key) ? "data" : "index");
}

/// Returns the text that precedes RANGE in each key with `sort_key`.
std::string format_key_stem(LogId log_id, const ReadStart& sort_key) {
  const uint64_t number = std::visit([](auto ordinal) { return ordinal.value; }, sort_key);
  return fmt::format("{}{:08}/{:03}/{:03}/{:03}/{:03}.", format_key_prefix(log_id, sort_key),
                     number / 1'000'000'000'000, number / 1'000'000'000 % 1000, number / 1'000'000 % 1000,
                     number / 1000 % 1000, number % 1000);
}

std::string format_key(const ObjectName& name, const ReadStart& sort_key) {
  return fmt::format("{}lsn-{:020}-{:020}.batch-{:020}-{:020}", format_key_stem(name.log_id, sort_key),
                     name.first_lsn, name.last_lsn, name.first_batch_index, name.last_batch_index);
}

std::string format_data_key(const ObjectName& name) { return format_key(name, name.last_lsn); }
std::string format_index_key(const ObjectName& name) { return format_key(name, name.last_batch_index); }

Result<ObjectName> parse_key(LogId log_id, std::string_view key) {
  ObjectName name{.log_id = log_id};
  std::string_view rest = key;
  for (uint64_t* number : {&name.first_lsn.value, &name.last_lsn.value, &name.first_batch_index.value,
                           &name.last_batch_index.value}) {
    rest.remove_prefix(rest.find('-') + 1);
    std::from_chars(rest.begin(), rest.end(), *number);
  }
  if (key != format_data_key(name) && key != format_index_key(name)) {
    return make_error(ErrorCode::kCorruption, "archive key={:?} is not the name of an object", key);
  }
  return name;
}

ObjectName get_object_name(const ObjectHeader& header) {
  return {.log_id = header.log_id,
          .first_lsn = header.start.lsn + 1,
          .last_lsn = header.get_end().lsn,
          .first_batch_index = header.start.batch_index + 1,
          .last_batch_index = header.get_end().batch_index};
}

/// Reads a range of an object that a listing has named, and adds the key to each error of `decode`.
template <typename Decode>
std::invoke_result_t<Decode, std::string> read_and_decode(ObjectStore& store, const ObjectName& name,
                                                          uint64_t offset, uint64_t size, Decode decode) {
  const std::string key = format_data_key(name);
  auto bytes = store.read_object(key, offset, size);
  if (!bytes && bytes.error().code == ErrorCode::kNotFound) {
    return make_error(ErrorCode::kCorruption, "archive object key={} is in the index, but missing", key);
  }
  RWAL_RETURN_IF_ERROR(bytes);
  auto value = decode(std::move(*bytes));
  if (!value) return make_error(value.error().code, "archive object key={}: {}", key, value.error().message);
  return value;
}

}  // namespace

bool is_before_object(const ReadStart& start, const ObjectName& name) {
  return is_within(start, {.batch_index = name.first_batch_index - 1, .lsn = name.first_lsn - 1});
}

Result<void> store_object(ObjectStore& store, const ObjectHeader& header, std::string_view bytes) {
  return store.put_object(format_data_key(get_object_name(header)), bytes);
}

Result<void> store_index_entry(ObjectStore& store, const ObjectHeader& header) {
  return store.put_object(format_index_key(get_object_name(header)), "");
}

Result<std::optional<ObjectName>> find_object(ObjectStore& store, LogId log_id, const ReadStart& start) {
  RWAL_ASSIGN_OR_RETURN(const auto keys, store.list_keys(format_key_prefix(log_id, start),
                                                         format_key_stem(log_id, start), kMaxCandidateCount));
  std::optional<ObjectName> first;
  for (const std::string& key : keys) {
    RWAL_ASSIGN_OR_RETURN(const ObjectName name, parse_key(log_id, key));
    if (!is_before_object(start, name)) return name;
    if (!first || name.first_batch_index < first->first_batch_index) first = name;
  }
  return first;
}

Result<ObjectHeader> read_object_header(ObjectStore& store, const ObjectName& name) {
  return read_and_decode(store, name, 0, kObjectHeaderBytes,
                         [&](std::string_view bytes) -> Result<ObjectHeader> {
                           RWAL_ASSIGN_OR_RETURN(ObjectHeader header, decode_object_header(bytes));
                           if (get_object_name(header) == name) return header;
                           return make_error(ErrorCode::kCorruption, "header belongs to key={}",
                                             format_data_key(get_object_name(header)));
                         });
}

Result<void> check_object_size(ObjectStore& store, const ObjectHeader& header) {
  const uint64_t size = header.get_object_offset(header.get_end());
  return read_and_decode(
      store, get_object_name(header), size - 1, 2, [&](std::string_view bytes) -> Result<void> {
        if (bytes.size() == 1) return {};
        return make_error(ErrorCode::kCorruption, "size differs from expected_bytes={}", size);
      });
}

Result<std::vector<Batch>> read_object_chunk(ObjectStore& store, const ObjectHeader& header,
                                             size_t chunk_index) {
  const LogPosition& start = chunk_index == 0 ? header.start : header.chunk_ends.at(chunk_index - 1);
  const LogPosition& end = header.chunk_ends.at(chunk_index);
  return read_and_decode(
      store, get_object_name(header), header.get_object_offset(start), end.offset - start.offset,
      [&](std::string bytes) { return decode_chunk(SharedBytes(std::move(bytes)), start, end); });
}

}  // namespace rwal
