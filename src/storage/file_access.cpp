#include "storage/file_access.h"

#include <algorithm>

namespace rwal {

Result<SharedBytes> read_range(File& file, uint64_t offset, uint64_t size) {
  // A busy device serves one read per flush, so a catch-up gains only if a read is larger than a flush.
  constexpr uint64_t kReadBytes = 512 * kKiB;
  const uint64_t start_offset = round_down_to_block(offset);
  const uint64_t buffer_size = round_up_to_block(offset + size) - start_offset;
  const auto buffer = allocate_blocks(buffer_size);
  for (uint64_t done = 0; done < buffer_size; done += kReadBytes) {
    RWAL_RETURN_IF_ERROR(
        file.read(start_offset + done, {buffer.get() + done, std::min(kReadBytes, buffer_size - done)}));
  }
  return SharedBytes(buffer, {buffer.get() + (offset - start_offset), size});
}

Result<void> write_padded(File& file, uint64_t offset, std::string_view bytes, uint64_t size) {
  const auto buffer = allocate_blocks(size);
  std::fill(std::copy(bytes.begin(), bytes.end(), buffer.get()), buffer.get() + size, 0);
  return file.write_durably(offset, {buffer.get(), size});
}

Result<std::shared_ptr<File>> create_empty_file(FileSystem& files, const std::string& name) {
  RWAL_RETURN_IF_ERROR(files.remove_file(name));
  return files.open_file(name);
}

Result<void> rename_durably(FileSystem& files, const std::string& old_name, const std::string& new_name) {
  RWAL_RETURN_IF_ERROR(files.rename_file(old_name, new_name));
  return files.sync_directory();
}

}  // namespace rwal
