#pragma once

#include "archive/store/object_store.h"

namespace rwal {

/// Like `ObjectStore::list_keys`, but omits the files of other programs: the text after `prefix` must match
/// one of `patterns`, in which each `#` matches one lowercase hexadecimal digit, and a final `*` any decimal
/// digits.
Result<std::vector<std::string>> list_matching_keys(ObjectStore& store, const std::string& prefix,
                                                    std::initializer_list<std::string_view> patterns,
                                                    std::string start_after = "",
                                                    size_t max_count = SIZE_MAX);

}  // namespace rwal
