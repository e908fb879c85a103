#include "archive/upload/unreadable_object_store.h"

#include "archive/format/object_catalog.h"

namespace rwal {

bool UnreadableObjectStore::can_read_other_object(const std::string& key) {
  constexpr size_t kSampleCount = 2;
  // The first live batches of a recovered log are in objects of its ancestors.
  const std::string own_prefix = format_key_prefix(log_id_, Lsn{});
  const std::string prefix = key.substr(0, own_prefix.size());
  if (!prefix.ends_with("/data/")) return false;
  // The following objects, and then the first ones.
  const std::vector<std::pair<std::string, std::string>> listings{
      {prefix, key}, {prefix, ""}, {own_prefix, ""}};
  for (const auto& [listed_prefix, start_after] : listings) {
    for (const std::string& other :
         list_keys(listed_prefix, start_after, kSampleCount).value_or(std::vector<std::string>{})) {
      if (other != key && ForwardingStore::read_object(other, 0, 1)) return true;
    }
  }
  return false;
}

}  // namespace rwal
