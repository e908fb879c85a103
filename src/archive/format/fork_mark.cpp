#include "archive/format/fork_mark.h"

#include <charconv>

#include "archive/format/key_listing.h"

namespace rwal {
namespace {

std::string format_fork_prefix(LogId log_id) { return fmt::format("{:016x}/forks/", log_id); }

Result<std::vector<std::string>> list_fork_keys(ObjectStore& store, LogId log_id, size_t max_count) {
  return list_matching_keys(store, format_fork_prefix(log_id), {std::string(20, '#')}, "", max_count);
}

}  // namespace

Result<std::optional<BatchIndex>> read_fork_mark(ObjectStore& store, LogId log_id) {
  const std::string prefix = format_fork_prefix(log_id);
  RWAL_ASSIGN_OR_RETURN(const auto keys, list_fork_keys(store, log_id, 1));
  if (keys.empty()) return std::nullopt;
  const std::string_view digits = std::string_view(keys.front()).substr(prefix.size());
  BatchIndex index;
  std::from_chars(digits.begin(), digits.end(), index.value);
  return index;
}

Result<void> write_fork_mark(ObjectStore& store, LogId log_id, BatchIndex first_index) {
  return store.put_object(fmt::format("{}{:020}", format_fork_prefix(log_id), first_index), "");
}

Result<void> delete_fork_marks(ObjectStore& store, LogId log_id) {
  RWAL_ASSIGN_OR_RETURN(const auto keys, list_fork_keys(store, log_id, SIZE_MAX));
  for (const std::string& key : keys) RWAL_RETURN_IF_ERROR(store.delete_object(key));
  return {};
}

}  // namespace rwal
