#include "storage/log/file_access.h"

#include <algorithm>

namespace rwal {

Result<SharedBytes> read_range(File& file, uint64_t offset, uint64_t size, uint64_t max_io_bytes) {
  const uint64_t start_offset = round_down_to_block(offset);
  const uint64_t buffer_size = round_up_to_block(offset + size) - start_offset;
  const auto buffer = allocate_blocks(buffer_size);
  // A busy device serves one I/O per flush whatever its size, so all have the same size.
  const uint64_t io_count = std::max<uint64_t>(1, (buffer_size + max_io_bytes - 1) / max_io_bytes);
  const uint64_t io_bytes = round_up_to_block((buffer_size + io_count - 1) / io_count);
  for (uint64_t done = 0; done < buffer_size; done += io_bytes) {
    RWAL_RETURN_IF_ERROR(
        file.read(start_offset + done, {buffer.get() + done, std::min(io_bytes, buffer_size - done)}));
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
