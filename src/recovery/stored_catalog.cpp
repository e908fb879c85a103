#include "recovery/stored_catalog.h"

#include <algorithm>

#include "format/fixed_codec.h"
#include "format/tagged_codec.h"
#include "placement/catalog_schema.h"
#include "storage/log/file_access.h"

namespace rwal {
namespace {

constexpr const char* kCatalogFileName = "catalog";
constexpr const char* kNewCatalogFileName = "catalog.new";

}  // namespace

Result<Catalog> read_stored_catalog(FileSystem& files) {
  RWAL_ASSIGN_OR_RETURN(const bool has_copy, files.has_file(kCatalogFileName));
  if (!has_copy) return {};
  RWAL_ASSIGN_OR_RETURN(const auto file, files.open_file(kCatalogFileName));
  RWAL_ASSIGN_OR_RETURN(const uint64_t size, file->get_size());
  RWAL_ASSIGN_OR_RETURN(const SharedBytes bytes, read_range(*file, 0, round_down_to_block(size)));
  Decoder decoder(bytes);
  const auto checksum = decoder.read<uint32_t>();
  const auto body = decoder.read<SharedBytes>();
  if (body.size() == 0 || compute_crc32c(body.view()) != checksum)
    return make_error(ErrorCode::kCorruption, "the file {} has a checksum mismatch", kCatalogFileName);
  return decode_tagged<Catalog>(body);
}

Result<void> write_stored_catalog(FileSystem& files, const Catalog& catalog) {
  const std::string body = encode_tagged(catalog);
  const std::string bytes = encode_value(compute_crc32c(body)) + encode_value(body);
  RWAL_ASSIGN_OR_RETURN(const auto file, create_empty_file(files, kNewCatalogFileName));
  RWAL_RETURN_IF_ERROR(write_padded(*file, 0, bytes, round_up_to_block(bytes.size())));
  return rename_durably(files, kNewCatalogFileName, kCatalogFileName);
}

}  // namespace rwal
