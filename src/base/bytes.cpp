#include "base/bytes.h"

#include <isa-l/crc.h>

namespace rwal {

uint32_t compute_crc32c(std::string_view bytes, uint32_t prefix_checksum) {
  // ISA-L applies neither the initial nor the final inversion, and does not modify the buffer.
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~prefix_checksum);
}

}  // namespace rwal
