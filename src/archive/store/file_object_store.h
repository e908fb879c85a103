#pragma once

#include <filesystem>

#include "archive/store/object_store.h"
#include "base/types.h"

namespace rwal {

/// Stores each object as the file `root`/key. Never creates `root`. A call fails after `timeout` without
/// progress.
std::unique_ptr<ObjectStore> make_file_object_store(std::filesystem::path root,
                                                    Duration timeout = std::chrono::seconds(30));

}  // namespace rwal
