#include "format/fixed_codec.h"

namespace rwal {

void Encoder::add_reference(const SharedBytes& bytes) {
  referenced_bytes_ += bytes.size();
  references_.emplace_back(buffer_.size(), bytes);
}

void Encoder::append(Encoder& other) {
  for (auto& [offset, bytes] : other.references_)
    references_.emplace_back(buffer_.size() + offset, std::move(bytes));
  buffer_ += other.buffer_;
  referenced_bytes_ += other.referenced_bytes_;
  other.clear();
}

void Encoder::clear() {
  buffer_.clear();
  references_.clear();
  referenced_bytes_ = 0;
}

void Encoder::list_parts(std::vector<std::string_view>& parts) const {
  const auto add_part = [&](std::string_view part) {
    if (!part.empty()) parts.push_back(part);
  };
  const std::string_view buffer = buffer_;
  size_t start_offset = 0;
  for (const auto& [offset, bytes] : references_) {
    add_part(buffer.substr(start_offset, offset - start_offset));
    add_part(bytes.view());
    start_offset = offset;
  }
  add_part(buffer.substr(start_offset));
}

std::string Encoder::move_to_string() && {
  if (references_.empty()) return std::move(buffer_);
  std::vector<std::string_view> parts;
  list_parts(parts);
  std::string bytes;
  bytes.reserve(get_size());
  for (const std::string_view part : parts) bytes += part;
  return bytes;
}

Result<void> Decoder::finish() const {
  if (error_) return make_error(*error_);
  if (offset_ != input_.size()) {
    return make_error(ErrorCode::kCorruption, "value ends at byte_offset={} but input_bytes={}", offset_,
                      input_.size());
  }
  return {};
}

std::string_view Decoder::report_overrun(size_t size) {
  if (!error_) {
    error_ = format_error(ErrorCode::kCorruption, "field_bytes={} at byte_offset={} exceeds input_bytes={}",
                          size, offset_, input_.size());
  }
  return {};
}

size_t Decoder::read_variant_index(size_t alternative_count) {
  const size_t index = read<uint8_t>();
  if (index < alternative_count) return index;
  error_ = format_error(ErrorCode::kCorruption, "type_tag={} at byte_offset={} is not below type_count={}",
                        index, offset_ - 1, alternative_count);
  return 0;
}

void Decoder::read_batch(Batch& batch) {
  auto bytes = read<SharedBytes>();
  if (error_) return;
  if (auto parsed = Batch::parse(std::move(bytes))) {
    batch = std::move(*parsed);
  } else {
    error_ = std::move(parsed.error());
  }
}

}  // namespace rwal
