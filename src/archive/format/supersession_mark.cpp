#include "archive/format/supersession_mark.h"

#include <charconv>

#include "archive/format/archive_marker.h"
#include "archive/format/key_listing.h"
#include "format/tagged_codec.h"

namespace rwal {

RWAL_DEFINE_FIELDS(Supersession, (1, log_id), (2, successor_log_id), (3, successor_log_name));
RWAL_DEFINE_FIELDS(SupersessionMark, (1, supersession), (2, archived_index));

namespace {

constexpr uint64_t kMaxMarkBytes = 64 * kKiB;
/// Of an empty object that follows a cancellation. A listing shows it also in cold storage.
constexpr const char* kCancellationSuffix = ".cancelled";

std::string format_mark_prefix(LogId log_id) { return fmt::format("supersessions/{:016x}/", log_id); }

Result<std::vector<std::string>> list_mark_keys(ObjectStore& store, LogId log_id) {
  return list_matching_keys(store, format_mark_prefix(log_id), {std::string(10, '#')});
}

}  // namespace

Result<void> write_supersession_mark(ObjectStore& store, LogId log_id, const SupersessionMark& mark) {
  RWAL_RETURN_IF_ERROR(read_archive_marker(store, log_id));
  RWAL_ASSIGN_OR_RETURN(const uint64_t mark_number, find_next_mark_number(store, log_id));
  return write_numbered_mark(store, log_id, mark_number, mark);
}

Result<uint64_t> find_next_mark_number(ObjectStore& store, LogId log_id) {
  RWAL_ASSIGN_OR_RETURN(const auto keys, list_mark_keys(store, log_id));
  if (keys.empty()) return 0;
  const std::string_view digits = std::string_view(keys.back()).substr(format_mark_prefix(log_id).size());
  uint64_t last_number = 0;
  std::from_chars(digits.begin(), digits.end(), last_number);
  return last_number + 1;
}

Result<void> write_numbered_mark(ObjectStore& store, LogId log_id, uint64_t mark_number,
                                 const SupersessionMark& mark) {
  const std::string key = fmt::format("{}{:010}", format_mark_prefix(log_id), mark_number);
  const Result<void> result = store.put_object(key, encode_tagged(mark));
  if (!result && result.error().code == ErrorCode::kAlreadyExists) {
    return make_error(
        ErrorCode::kAlreadyExists,
        "an overlapping restore, recovery or reinstatement has written key={} of log_id={:016x}", key,
        log_id);
  }
  RWAL_RETURN_IF_ERROR(result);
  return mark.supersession ? Result<void>() : store.put_object(key + kCancellationSuffix, std::string());
}

Result<std::optional<SupersessionMark>> read_supersession_mark(ObjectStore& store, LogId log_id) {
  RWAL_ASSIGN_OR_RETURN(const auto keys, list_mark_keys(store, log_id));
  if (keys.empty()) return std::nullopt;
  Result<std::string> bytes = store.read_object(keys.back(), 0, kMaxMarkBytes);
  if (is_in_cold_storage(bytes)) {
    RWAL_ASSIGN_OR_RETURN(const auto cancellations,
                          list_matching_keys(store, format_mark_prefix(log_id),
                                             {std::string(10, '#') + kCancellationSuffix}, keys.back()));
    if (!cancellations.empty()) return SupersessionMark{};
    // Release 0.3 wrote no such object. Every supersession is longer than a cancellation.
    RWAL_ASSIGN_OR_RETURN(const auto byte_count, store.find_cold_object_size(keys.back()));
    if (byte_count == encode_tagged(SupersessionMark{}).size()) return SupersessionMark{};
  }
  RWAL_RETURN_IF_ERROR(bytes);
  const auto mark = decode_tagged<SupersessionMark>(SharedBytes(std::move(*bytes)));
  if (!mark) return make_error(mark.error().code, "archive key={:?}: {}", keys.back(), mark.error().message);
  return *mark;
}

Result<std::optional<Supersession>> read_supersession(ObjectStore& store, LogId log_id) {
  RWAL_ASSIGN_OR_RETURN(const auto mark, read_supersession_mark(store, log_id));
  return mark.value_or(SupersessionMark{}).supersession;
}

}  // namespace rwal
