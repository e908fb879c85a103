#include "archive/format/object_catalog.h"

#include <charconv>

#include "archive/format/key_listing.h"

namespace rwal {
namespace {

/// Returns the text that precedes RANGE in each key with `sort_key`.
std::string format_key_stem(LogId log_id, const ReadStart& sort_key) {
  const uint64_t number = std::visit([](auto ordinal) { return ordinal.value; }, sort_key);
  return fmt::format("{}{:08}/{:03}/{:03}/{:03}/{:03}.", format_key_prefix(log_id, sort_key),
                     number / 1'000'000'000'000, number / 1'000'000'000 % 1000, number / 1'000'000 % 1000,
                     number / 1000 % 1000, number % 1000);
}

std::string format_key(const ObjectName& name, const ReadStart& sort_key) {
  return fmt::format("{}lsn-{:020}-{:020}.batch-{:020}-{:020}{}", format_key_stem(name.log_id, sort_key),
                     name.first_lsn, name.last_lsn, name.first_batch_index, name.last_batch_index,
                     name.suffix);
}

Result<ObjectName> parse_key(LogId log_id, std::string_view key) {
  ObjectName name{.log_id = log_id};
  std::string_view rest = key;
  for (uint64_t* number : {&name.first_lsn.value, &name.last_lsn.value, &name.first_batch_index.value,
                           &name.last_batch_index.value}) {
    rest.remove_prefix(rest.find('-') + 1);
    std::from_chars(rest.begin(), rest.end(), *number);
  }
  name.suffix = rest.substr(std::min(rest.find('.'), rest.size()));
  if (key != name.format_data_key() && key != name.format_index_key()) {
    return make_error(ErrorCode::kCorruption, "archive key={:?} is not the name of an object", key);
  }
  return name;
}

std::string format_digest_part(const ChainPoint& end) {
  return fmt::format(".{:.16}.", format_digest(end.digest));
}

ObjectName create_object_name(const ObjectHeader& header, std::string suffix) {
  return {.log_id = header.log_id,
          .first_lsn = header.start.position.lsn + 1,
          .last_lsn = header.get_end().position.lsn,
          .first_batch_index = header.start.get_index() + 1,
          .last_batch_index = header.get_end().get_index(),
          .suffix = std::move(suffix)};
}

/// Reads a range of an object that a listing has named, and adds the key to each error of `decode`.
template <typename Decode>
std::invoke_result_t<Decode, std::string> read_and_decode(ObjectStore& store, const ObjectName& name,
                                                          uint64_t offset, uint64_t size, Decode decode) {
  const std::string key = name.format_data_key();
  auto bytes = store.read_object(key, offset, size);
  if (!bytes && bytes.error().code == ErrorCode::kNotFound) {
    return make_error(ErrorCode::kCorruption, "loss of lsn={} to lsn={}: archive object key={} is missing",
                      name.first_lsn, name.last_lsn, key);
  }
  RWAL_RETURN_IF_ERROR(bytes);
  auto value = decode(std::move(*bytes));
  if (!value) return make_error(value.error().code, "archive object key={}: {}", key, value.error().message);
  return value;
}

}  // namespace

std::string format_key_prefix(LogId log_id, const ReadStart& sort_key) {
  return fmt::format("{:016x}/{}/", log_id, std::holds_alternative<Lsn>(sort_key) ? "data" : "index");
}

bool ObjectName::ends_at(const ChainPoint& point) const {
  return last_batch_index == point.get_index() && suffix.starts_with(format_digest_part(point));
}

bool ObjectName::starts_after(const ReadStart& target) const {
  return is_within(target, {.batch_index = first_batch_index - 1, .lsn = first_lsn - 1});
}

std::string ObjectName::format_data_key() const { return format_key(*this, last_lsn); }

std::string ObjectName::format_index_key() const { return format_key(*this, last_batch_index); }

Result<StoredObject> StoredObject::open(ObjectStore& store, const ObjectName& name) {
  return read_and_decode(store, name, 0, kMaxHeaderBytes,
                         [&](std::string_view bytes) { return decode(store, name, bytes); });
}

Result<StoredObject> StoredObject::decode(ObjectStore& store, const ObjectName& name,
                                          std::string_view bytes) {
  RWAL_ASSIGN_OR_RETURN(ObjectHeader header, decode_object_header(bytes));
  const bool is_suffix_valid = header.version == 1 ? name.is_format1() : name.ends_at(header.get_end());
  if (is_suffix_valid && create_object_name(header, name.suffix) == name)
    return StoredObject{&store, name, std::move(header)};
  return make_error(ErrorCode::kCorruption, "header belongs to key={}*",
                    create_object_name(header, format_digest_part(header.get_end())).format_data_key());
}

Result<Chunk> StoredObject::read_chunk(size_t chunk_index) const {
  return read_and_decode(
      *store, name, header.get_chunk_offset(chunk_index), header.chunks.at(chunk_index).stored_bytes,
      [&](std::string bytes) { return decode_chunk(header, chunk_index, std::move(bytes)); });
}

Result<ChainPoint> StoredObject::read_point(BatchIndex index) const {
  const size_t chunk_index = header.find_chunk(index);
  if (const ChainPoint& end = header.chunks.at(chunk_index).end; end.get_index() == index) return end;
  RWAL_ASSIGN_OR_RETURN(const Chunk chunk, read_chunk(chunk_index));
  ChainPoint point = header.get_chunk_start(chunk_index);
  for (const HashedBatch& batch : chunk) {
    if (point.get_index() < index) RWAL_RETURN_IF_ERROR(extend_chain(point, batch));
  }
  return point;
}

Result<ObjectName> store_object(ObjectStore& store, const ObjectHeader& header, std::string_view bytes) {
  return store_object(store, header, {&bytes, 1}, ignore_progress);
}

Result<ObjectName> store_object(ObjectStore& store, const ObjectHeader& header, ObjectParts parts,
                                const ProgressHandler& report_progress) {
  constexpr uint32_t kMaxAttemptCount = 16;
  // The header has the checksum of each chunk.
  const uint32_t checksum = compute_crc32c(parts.front().substr(0, kMaxHeaderBytes));
  for (uint32_t attempt = 1;; ++attempt) {
    ObjectName name = create_object_name(
        header, fmt::format("{}{:08x}", format_digest_part(header.get_end()), checksum + attempt));
    const Result<void> result = store.put_object_parts(name.format_data_key(), parts, report_progress);
    if (result) return name;
    const bool is_key_used = result.error().code == ErrorCode::kAlreadyExists || is_in_cold_storage(result);
    if (!is_key_used || attempt == kMaxAttemptCount) return make_error(result.error());
  }
}

Result<void> store_index_entry(ObjectStore& store, const ObjectName& name) {
  return ignore_cold_storage(store.put_object(name.format_index_key(), ""));
}

Result<void> delete_object_and_index_entry(ObjectStore& store, const ObjectName& name) {
  // A repeated deletion finds the name among the data keys.
  RWAL_RETURN_IF_ERROR(store.delete_object(name.format_index_key()));
  return store.delete_object(name.format_data_key());
}

Result<std::vector<ObjectName>> list_objects(ObjectStore& store, LogId log_id, const ReadStart& target) {
  std::vector<ObjectName> names;
  RWAL_RETURN_IF_ERROR(visit_objects(store, log_id, target, [&](const ObjectName& name) {
    names.push_back(name);
    return names.size() < kObjectsPerListing;
  }));
  return names;
}

Result<bool> has_archived_objects(ObjectStore& store, LogId log_id) {
  for (const ReadStart& start : {ReadStart(BatchIndex{1}), ReadStart(Lsn{})}) {
    RWAL_ASSIGN_OR_RETURN(const auto names, list_objects(store, log_id, start));
    if (!names.empty()) return true;
  }
  return false;
}

Result<void> visit_objects(ObjectStore& store, LogId log_id, const ReadStart& target,
                           const std::function<Result<bool>(const ObjectName&)>& visit) {
  constexpr size_t kLaterPageSize = 1000;
  static const std::string kFormat1Pattern =
      fmt::format("########/###/###/###/###.lsn-{0:#<20}-{0:#<20}.batch-{0:#<20}-{0:#<20}", "");
  static const std::string kPattern = fmt::format("{0}.{1:#<16}.{1:#<8}", kFormat1Pattern, "");
  std::string start_after = format_key_stem(log_id, target);
  for (size_t page_size = kObjectsPerListing;; page_size = kLaterPageSize) {
    RWAL_ASSIGN_OR_RETURN(const auto keys,
                          list_matching_keys(store, format_key_prefix(log_id, target),
                                             {kPattern, kFormat1Pattern}, start_after, page_size));
    for (const std::string& key : keys) {
      RWAL_ASSIGN_OR_RETURN(const ObjectName name, parse_key(log_id, key));
      RWAL_ASSIGN_OR_RETURN(const bool should_continue, visit(name));
      if (!should_continue) return {};
    }
    if (keys.size() < page_size) return {};
    start_after = keys.back();
  }
}

}  // namespace rwal
