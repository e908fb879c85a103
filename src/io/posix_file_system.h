#pragma once

#include <filesystem>

#include "io/file_system.h"

namespace rwal {

/// Creates `directory` if it is missing, and locks it against other processes while the result exists.
Result<std::unique_ptr<FileSystem>> open_data_directory(const std::filesystem::path& directory);

}  // namespace rwal
