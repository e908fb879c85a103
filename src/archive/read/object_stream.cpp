#include "archive/read/object_stream.h"

#include "platform/core_yield.h"

namespace rwal {
namespace {

/// Splits the bytes of an object into its header and its chunks.
class ObjectDecoder {
 public:
  ObjectDecoder(ObjectStore& store, const ObjectName& name, const std::function<void(const Chunk&)>& visit)
      : object_{&store, name}, visit_(visit) {}

  Result<void> add_bytes(std::string_view bytes) {
    if (!has_header()) {
      if (!fill_buffer(bytes, kMaxHeaderBytes)) return {};
      RWAL_RETURN_IF_ERROR(decode_header());
    }
    return add_chunk_bytes(bytes);
  }

  Result<StoredObject> finish_object() {
    if (!has_header()) RWAL_RETURN_IF_ERROR(decode_header());
    if (chunk_index_ == object_.header.chunks.size()) return std::move(object_);
    return make_error(ErrorCode::kCorruption, "it ends within chunk_index={}", chunk_index_);
  }

 private:
  [[nodiscard]] bool has_header() const { return !object_.header.chunks.empty(); }

  /// Moves a prefix of `bytes` to `buffer_`, and returns true once that has `size` bytes.
  bool fill_buffer(std::string_view& bytes, size_t size) {
    const std::string_view prefix = bytes.substr(0, size - buffer_.size());
    buffer_.reserve(size);
    buffer_ += prefix;
    bytes.remove_prefix(prefix.size());
    return buffer_.size() == size;
  }

  Result<void> decode_header() {
    const std::string bytes = std::exchange(buffer_, {});
    RWAL_ASSIGN_OR_RETURN(object_, StoredObject::decode(*object_.store, object_.name, bytes));
    return add_chunk_bytes(std::string_view(bytes).substr(object_.header.encoded_bytes));
  }

  Result<void> add_chunk_bytes(std::string_view bytes) {
    const ObjectHeader& header = object_.header;
    while (chunk_index_ < header.chunks.size() &&
           fill_buffer(bytes, header.chunks[chunk_index_].stored_bytes)) {
      RWAL_ASSIGN_OR_RETURN(const Chunk chunk,
                            decode_chunk(header, chunk_index_++, std::exchange(buffer_, {})));
      visit_(chunk);
    }
    if (bytes.empty()) return {};
    return make_error(ErrorCode::kCorruption, "bytes follow the last of its {} chunks", header.chunks.size());
  }

  StoredObject object_;
  const std::function<void(const Chunk&)>& visit_;
  size_t chunk_index_ = 0;
  std::string buffer_;
};

}  // namespace

Result<StoredObject> stream_chunks(ObjectStore& store, const ObjectName& name,
                                   const std::function<void(const Chunk&)>& visit,
                                   const std::function<void(std::string_view)>& visit_bytes) {
  const std::string key = name.format_data_key();
  ObjectDecoder decoder(store, name, visit);
  const Result<void> streamed = store.stream_object(key, [&](std::string_view bytes) {
    yield_core_if_due();
    visit_bytes(bytes);
    return decoder.add_bytes(bytes);
  });
  Result<StoredObject> object = streamed ? decoder.finish_object() : make_error(streamed.error());
  if (object || (!is_damage(object) && object.error().code != ErrorCode::kNotFound)) return object;
  return make_error(ErrorCode::kCorruption, "archive object key={}: {}", key, object.error().message);
}

}  // namespace rwal
