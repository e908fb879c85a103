#include "archive/format/copy_mark.h"

#include <charconv>

#include "archive/format/key_listing.h"

namespace rwal {
namespace {

std::string format_copy_prefix(LogId log_id) { return fmt::format("{:016x}/copied/", log_id); }

/// Later marks sort first, because a listing only moves forward.
std::string format_copy_key(LogId log_id, const CopyMark& mark) {
  return fmt::format("{}{:020}.lsn-{}", format_copy_prefix(log_id), UINT64_MAX - mark.batch_index.value,
                     mark.lsn);
}

}  // namespace

Result<CopyMark> read_copy_mark(ObjectStore& store, LogId log_id) {
  const std::string prefix = format_copy_prefix(log_id);
  RWAL_ASSIGN_OR_RETURN(const auto keys,
                        list_matching_keys(store, prefix, {std::string(20, '#') + ".lsn-#*"}, "", 1));
  CopyMark mark;
  if (keys.empty()) return mark;
  const std::string_view key = keys.front();
  uint64_t complement = 0;
  std::from_chars(key.begin() + prefix.size(), key.end(), complement);
  mark.batch_index = {UINT64_MAX - complement};
  std::from_chars(key.begin() + (key.rfind('-') + 1), key.end(), mark.lsn.value);
  if (key == format_copy_key(log_id, mark)) return mark;
  return make_error(ErrorCode::kCorruption, "archive key={:?} is not the name of a copy mark", key);
}

Result<void> write_copy_mark(ObjectStore& store, LogId log_id, const CopyMark& mark) {
  return store.put_object(format_copy_key(log_id, mark), "");
}

}  // namespace rwal
