#include "archive/upload/unreadable_object_store.h"

#include "archive/format/object_catalog.h"

namespace rwal {

bool UnreadableObjectStore::can_read_other_object(const std::string& key) {
  constexpr size_t kSampleCount = 2;
  const std::string prefix = format_key_prefix(log_id_, Lsn{});
  if (!key.starts_with(prefix)) return false;
  // The following objects, and then the first ones.
  for (const std::string& start_after : {key, std::string()}) {
    for (const std::string& other :
         list_keys(prefix, start_after, kSampleCount).value_or(std::vector<std::string>{})) {
      if (other != key && ForwardingStore::read_object(other, 0, 1)) return true;
    }
  }
  return false;
}

}  // namespace rwal
