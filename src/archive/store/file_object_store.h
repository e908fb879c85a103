#pragma once

#include <filesystem>

#include "archive/store/object_store.h"

namespace rwal {

/// Stores each object as the file `root`/key. Never creates `root`.
std::unique_ptr<ObjectStore> make_file_object_store(std::filesystem::path root);

}  // namespace rwal
