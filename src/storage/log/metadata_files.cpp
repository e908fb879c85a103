#include "storage/log/metadata_files.h"

#include <algorithm>

#include "format/fixed_codec.h"
#include "format/tagged_codec.h"
#include "storage/log/file_access.h"

namespace rwal {

RWAL_DEFINE_FIELDS(StoreIdentity, (1, log_id), (2, segment_bytes), (3, source_log_id));
RWAL_DEFINE_FIELDS(Snapshot, (1, applied), (2, trimmed), (3, state));
RWAL_DEFINE_FIELDS(SegmentId, (1, sequence), (2, nonce));
RWAL_DEFINE_FIELDS(IndexEntry, (1, file_offset), (2, start), (3, starts_flush));
RWAL_DEFINE_FIELDS(SegmentRecord, (1, file_number), (2, id), (3, start), (4, index));
RWAL_DEFINE_FIELDS(StoredSnapshot, (1, save_count), (2, snapshot), (3, last_segment_sequence), (4, segments),
                   (5, durable_end));

// Format 1.
RWAL_DEFINE_LAYOUT(StoreIdentity, log_id, segment_bytes);
RWAL_DEFINE_LAYOUT(Snapshot, applied, trimmed, state);
RWAL_DEFINE_LAYOUT(IndexEntry, file_offset, start, starts_flush);
RWAL_DEFINE_LAYOUT(SegmentRecord, file_number, id, start, index);
RWAL_DEFINE_LAYOUT(StoredSnapshot, save_count, snapshot, last_segment_sequence, segments, durable_end);

namespace {

constexpr const char* kNewIdentityName = "identity.new";
constexpr const char* kLostIdentityRemedy =
    "; the directory's log is unknown: if the other nodes run, move the directory away and start this node, "
    "which then copies the log from them";
constexpr std::array kSnapshotNames{"snapshot-0", "snapshot-1"};

bool has_name(const std::vector<std::string>& names, std::string_view name) {
  return std::find(names.begin(), names.end(), name) != names.end();
}

tl::unexpected<Error> make_read_error(std::string_view name, const Error& cause) {
  return make_error(cause.code, "cannot read the {} file: {}", name, cause.message);
}

/// Returns: u32 CRC32C of the body, u32 body size, body. The body is the u32 format version and `value`.
template <typename Value>
std::string encode_envelope(const Value& value, uint32_t version = kStorageFormatVersion) {
  const std::string body = encode_value(version) + encode_tagged(value);
  return encode_value(compute_crc32c(body)) + encode_value(body);
}

template <typename Value>
struct Envelope {
  uint32_t version = 0;
  Value value;
  SharedBytes padding;
};

/// Fails with kCorruption only if the checksum is wrong.
template <typename Value>
Result<Envelope<Value>> read_envelope(File& file, uint64_t offset, uint64_t size) {
  RWAL_ASSIGN_OR_RETURN(const SharedBytes bytes, read_range(file, offset, size));
  Decoder decoder(bytes);
  const auto checksum = decoder.read<uint32_t>();
  const auto body = decoder.read<SharedBytes>();
  if (body.size() < sizeof kStorageFormatVersion || compute_crc32c(body.view()) != checksum) {
    return make_error(ErrorCode::kCorruption, "checksum mismatch at byte_offset={}", offset);
  }
  const auto version = Decoder(body).read<uint32_t>();
  if (!std::is_same_v<Value, StoreIdentity> || version != kVolumeDirectoryVersion)
    RWAL_RETURN_IF_ERROR(check_storage_version(version));
  const SharedBytes content = body.slice(sizeof version);
  Result<Value> value = version == 1 ? decode_value<Value>(content) : decode_tagged<Value>(content);
  if (!value) return make_error(ErrorCode::kUnsupportedVersion, "{}", value.error().message);
  return Envelope<Value>{version, std::move(*value), bytes.slice(2 * sizeof(uint32_t) + body.size())};
}

struct IdentityCopy {
  uint64_t offset = 0;
  Result<Envelope<StoreIdentity>> envelope;
};

/// Returns both copies, an intact one first. Fails if either has an unsupported version.
Result<std::array<IdentityCopy, 2>> read_identity_copies(File& file) {
  std::array<IdentityCopy, 2> copies{{{0}, {kBlockBytes}}};
  for (auto& [offset, envelope] : copies) {
    envelope = read_envelope<StoreIdentity>(file, offset, kBlockBytes);
    if (is_unsupported(envelope)) return make_read_error(kIdentityName, envelope.error());
  }
  if (!copies[0].envelope) std::swap(copies[0], copies[1]);
  return copies;
}

Result<Envelope<StoreIdentity>> read_intact_identity(FileSystem& files) {
  RWAL_ASSIGN_OR_RETURN(const auto file, files.open_file(kIdentityName));
  RWAL_ASSIGN_OR_RETURN(const auto copies, read_identity_copies(*file));
  if (copies[0].envelope) return copies[0].envelope;
  Error cause = copies[0].envelope.error();
  // The read of a truncated file fails with kIoError.
  if (const auto size = file->get_size(); size && *size < 2 * kBlockBytes)
    cause.code = ErrorCode::kCorruption;
  cause.message += kLostIdentityRemedy;
  return make_read_error(kIdentityName, cause);
}

std::string encode_identity_block(const StoreIdentity& identity, uint32_t version) {
  std::string block = encode_envelope(identity, version);
  block.resize(kBlockBytes);
  return block;
}

/// The threads of the initial log and those of the volume both write the identity.
std::mutex& get_identity_mutex() {
  static std::mutex mutex;
  return mutex;
}

/// Returns the version with which the identity is written. The volume shows it if the identity is lost.
Result<uint32_t> select_identity_version(FileSystem& files) {
  RWAL_ASSIGN_OR_RETURN(const bool has_volume, files.has_file(kVolumeName));
  return has_volume ? kVolumeDirectoryVersion : kStorageFormatVersion;
}

Result<void> replace_identity(FileSystem& files, const StoreIdentity& identity, uint32_t version) {
  const std::string block = encode_identity_block(identity, version);
  RWAL_ASSIGN_OR_RETURN(const auto file, create_empty_file(files, kNewIdentityName));
  // No other node can repair this file, so it holds two copies.
  RWAL_RETURN_IF_ERROR(write_padded(*file, 0, block + block, 2 * kBlockBytes));
  return rename_durably(files, kNewIdentityName, kIdentityName);
}

/// Without `identity`, the stored one stays.
Result<void> overwrite_identity(FileSystem& files, std::optional<StoreIdentity> identity,
                                uint32_t min_version) {
  RWAL_ASSIGN_OR_RETURN(const auto file, files.open_file(kIdentityName));
  RWAL_ASSIGN_OR_RETURN(const auto copies, read_identity_copies(*file));
  RWAL_ASSIGN_OR_RETURN(uint32_t version,
                        copies[0].envelope ? copies[0].envelope->version : select_identity_version(files));
  version = std::max({version, min_version, copies[1].envelope ? copies[1].envelope->version : 0});
  if (!identity && !copies[0].envelope) return make_read_error(kIdentityName, copies[0].envelope.error());
  if (!identity) identity = copies[0].envelope->value;
  const std::string block = encode_identity_block(*identity, version);
  // The first copy may be the only intact one, so it is overwritten last.
  for (const auto& [offset, envelope] : {copies[1], copies[0]}) {
    if (!envelope || envelope->version != version || envelope->value != *identity ||
        envelope->padding.view().find_first_not_of('\0') != std::string_view::npos) {
      RWAL_RETURN_IF_ERROR(write_padded(*file, offset, block, kBlockBytes));
    }
  }
  return {};
}

/// Returns the checksum field in the lower half, and the size field in the upper half.
Result<uint64_t> read_envelope_header(File& file) {
  RWAL_ASSIGN_OR_RETURN(const SharedBytes header, read_range(file, 0, sizeof(uint64_t)));
  return Decoder(header).read<uint64_t>();
}

uint64_t get_envelope_bytes(uint64_t header) { return sizeof(header) + (header >> 32U); }

}  // namespace

Result<std::optional<StoreIdentity>> read_identity(FileSystem& files) {
  RWAL_ASSIGN_OR_RETURN(const auto names, files.list_files());
  if (!has_name(names, kIdentityName)) {
    if (std::none_of(names.begin(), names.end(), parse_segment_name)) return std::nullopt;
    return make_error(ErrorCode::kCorruption, "the data directory has segments but no identity file{}",
                      kLostIdentityRemedy);
  }
  RWAL_ASSIGN_OR_RETURN(const auto envelope, read_intact_identity(files));
  if (envelope.version == kVolumeDirectoryVersion && envelope.value == StoreIdentity{}) return std::nullopt;
  return envelope.value;
}

Result<uint32_t> read_directory_version(FileSystem& files) {
  RWAL_ASSIGN_OR_RETURN(const auto envelope, read_intact_identity(files));
  return envelope.version;
}

Result<void> write_identity(FileSystem& files, const StoreIdentity& identity) {
  const std::lock_guard lock(get_identity_mutex());
  RWAL_ASSIGN_OR_RETURN(const uint32_t version, select_identity_version(files));
  return replace_identity(files, identity, version);
}

Result<void> repair_identity(FileSystem& files, const StoreIdentity& identity) {
  const std::lock_guard lock(get_identity_mutex());
  return overwrite_identity(files, identity, kStorageFormatVersion);
}

Result<void> raise_directory_version(FileSystem& files) {
  const std::lock_guard lock(get_identity_mutex());
  RWAL_ASSIGN_OR_RETURN(const bool has_identity, files.has_file(kIdentityName));
  if (has_identity) return overwrite_identity(files, std::nullopt, kVolumeDirectoryVersion);
  RWAL_RETURN_IF_ERROR(read_identity(files));
  return replace_identity(files, {}, kVolumeDirectoryVersion);
}

Result<StoredSnapshot> read_newest_snapshot(FileSystem& files) {
  RWAL_ASSIGN_OR_RETURN(const auto names, files.list_files());
  StoredSnapshot newest;
  for (const char* name : kSnapshotNames) {
    if (!has_name(names, name)) continue;
    RWAL_ASSIGN_OR_RETURN(const auto file, files.open_file(name));
    RWAL_ASSIGN_OR_RETURN(const uint64_t size, file->get_size());
    auto stored = read_envelope<StoredSnapshot>(*file, 0, round_down_to_block(size));
    if (!stored && stored.error().code != ErrorCode::kCorruption)
      return make_read_error(name, stored.error());
    if (stored && stored->value.save_count > newest.save_count) newest = std::move(stored->value);
  }
  return newest;
}

Result<void> remove_log_files(FileSystem& files) {
  RWAL_ASSIGN_OR_RETURN(const auto names, files.list_files());
  for (const std::string& name : names) {
    if (parse_segment_name(name)) RWAL_RETURN_IF_ERROR(files.remove_file(name));
  }
  for (const char* name : kSnapshotNames) RWAL_RETURN_IF_ERROR(files.remove_file(name));
  RWAL_RETURN_IF_ERROR(files.sync_directory());
  if (has_name(names, kVolumeName)) return write_identity(files, {});
  RWAL_RETURN_IF_ERROR(files.remove_file(kIdentityName));
  return files.sync_directory();
}

Result<void> SnapshotFiles::open(FileSystem& files, uint64_t save_count) {
  save_count_ = save_count;
  decltype(files_) opened;
  for (size_t index = 0; index < files_.size(); ++index) {
    RWAL_ASSIGN_OR_RETURN(const auto file, files.open_file(kSnapshotNames[index]));
    opened[index] = file;
    RWAL_ASSIGN_OR_RETURN(const uint64_t size, file->get_size());
    const uint64_t offset = round_down_to_block(size);
    if (offset >= file_bytes_) continue;
    const Result<void> written = write_padded(*file, offset, {}, file_bytes_ - offset);
    // A full file system must not keep an existing log from starting.
    if (!written && (written.error().code != ErrorCode::kNoSpace || save_count == 0))
      return make_error(written.error());
  }
  RWAL_RETURN_IF_ERROR(files.sync_directory());
  const std::lock_guard lock(mutex_);
  files_.swap(opened);
  return {};
}

std::shared_ptr<File> SnapshotFiles::get_file(uint64_t save_count) const {
  const std::lock_guard lock(mutex_);
  return files_[save_count % files_.size()];
}

Result<bool> SnapshotFiles::are_linked() const {
  RWAL_ASSIGN_OR_RETURN(const bool is_linked, get_file(0)->is_linked_as(kSnapshotNames[0]));
  if (!is_linked) return false;
  return get_file(1)->is_linked_as(kSnapshotNames[1]);
}

Result<void> SnapshotFiles::verify_newest() {
  const uint64_t save_count = save_count_;
  if (save_count == 0) return {};
  const std::shared_ptr<File> file = get_file(save_count);
  RWAL_ASSIGN_OR_RETURN(const uint64_t file_bytes, file->get_size());
  RWAL_ASSIGN_OR_RETURN(const uint64_t header, read_envelope_header(*file));
  RWAL_ASSIGN_OR_RETURN(const auto stored, read_envelope<StoredSnapshot>(
                                               *file, 0, std::min(get_envelope_bytes(header), file_bytes)));
  if (stored.value.save_count != save_count) {
    return make_error(ErrorCode::kCorruption, "the snapshot has save_count={}, expected {}",
                      stored.value.save_count, save_count);
  }
  newest_header_ = header;
  return {};
}

bool SnapshotFiles::is_newest_unchanged() const {
  if (save_count_ == 0) return true;
  const std::shared_ptr<File> file = get_file(save_count_);
  const Result<uint64_t> header = read_envelope_header(*file);
  return header && *header == newest_header_ && *header != 0 &&
         file->get_size().value_or(0) >= get_envelope_bytes(*header);
}

Result<void> SnapshotFiles::save(FileSystem& files, StoredSnapshot stored) {
  stored.save_count = save_count_ + 1;
  const std::string bytes = encode_envelope(stored);
  for (bool is_linked = false; !is_linked;) {
    RWAL_RETURN_IF_ERROR(
        write_padded(*get_file(stored.save_count), 0, bytes, round_up_to_block(bytes.size())));
    RWAL_ASSIGN_OR_RETURN(is_linked, are_linked());
    if (!is_linked) RWAL_RETURN_IF_ERROR(open(files, save_count_));
  }
  newest_header_ = Decoder(SharedBytes(bytes.substr(0, sizeof(uint64_t)))).read<uint64_t>();
  ++save_count_;
  return {};
}

}  // namespace rwal
