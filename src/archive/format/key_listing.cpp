#include "archive/format/key_listing.h"

#include <algorithm>

namespace rwal {
namespace {

bool matches_pattern(std::string_view text, std::string_view pattern) {
  if (pattern.ends_with('*')) {
    pattern.remove_suffix(1);
    if (text.find_first_not_of("0123456789", pattern.size()) != std::string_view::npos) return false;
    text = text.substr(0, pattern.size());
  }
  return std::ranges::equal(text, pattern, [](char actual, char expected) {
    if (expected != '#') return actual == expected;
    return (actual >= '0' && actual <= '9') || (actual >= 'a' && actual <= 'f');
  });
}

}  // namespace

Result<std::vector<std::string>> list_matching_keys(ObjectStore& store, const std::string& prefix,
                                                    std::initializer_list<std::string_view> patterns,
                                                    std::string start_after, size_t max_count) {
  std::vector<std::string> matches;
  while (matches.size() < max_count) {
    const size_t page_size = max_count - matches.size();
    RWAL_ASSIGN_OR_RETURN(const auto keys, store.list_keys(prefix, start_after, page_size));
    for (const std::string& key : keys) {
      const std::string_view name = std::string_view(key).substr(std::min(prefix.size(), key.size()));
      if (std::ranges::any_of(patterns, std::bind_front(matches_pattern, name))) matches.push_back(key);
    }
    if (keys.size() < page_size) break;
    start_after = keys.back();
  }
  return matches;
}

}  // namespace rwal
