#include "format/tagged_codec.h"

namespace rwal {

void TaggedEncoder::set_nested_size(size_t start_offset) {
  std::array<char, protozero::max_varint_length> varint{};
  const int byte_count = protozero::add_varint_to_buffer(varint.data(), output_.size() - start_offset);
  if (byte_count == 1) {
    output_[start_offset - 1] = varint.front();
  } else {
    output_.replace(start_offset - 1, 1, varint.data(), byte_count);
  }
}

TaggedDecoder::TaggedDecoder(SharedBytes input)
    : input_(std::move(input)), remaining_memory_bytes_(64 * kKiB + 16 * input_.size()) {}

bool TaggedDecoder::has_wire_type(const protozero::pbf_reader& reader,
                                  protozero::pbf_wire_type expected_type) {
  if (reader.wire_type() == expected_type) return true;
  fail(fmt::format("field_number={} has wire_type={}, expected {}", reader.tag(),
                   static_cast<int>(reader.wire_type()), static_cast<int>(expected_type)));
  return false;
}

uint64_t TaggedDecoder::read_integer(protozero::pbf_reader& reader, size_t byte_count) {
  const uint64_t value = has_wire_type(reader, protozero::pbf_wire_type::varint) ? reader.get_uint64() : 0;
  if (std::cmp_greater(std::bit_width(value), 8 * byte_count))
    fail(fmt::format("value={} does not fit in byte_count={}", value, byte_count));
  return value;
}

std::string_view TaggedDecoder::read_bytes(protozero::pbf_reader& reader) {
  if (!has_wire_type(reader, protozero::pbf_wire_type::length_delimited)) return input_.view().substr(0, 0);
  const protozero::data_view bytes = reader.get_view();
  return {bytes.data(), bytes.size()};
}

SharedBytes TaggedDecoder::read_shared_bytes(protozero::pbf_reader& reader) {
  const std::string_view bytes = read_bytes(reader);
  return input_.slice(bytes.data() - input_.data(), bytes.size());
}

void TaggedDecoder::read_array(protozero::pbf_reader& reader, std::span<char> array) {
  const std::string_view bytes = read_bytes(reader);
  if (bytes.size() != array.size())
    fail(fmt::format("field_bytes={}, expected {}", bytes.size(), array.size()));
  bytes.copy(array.data(), array.size());
}

void TaggedDecoder::charge_memory(size_t byte_count) {
  if (byte_count > remaining_memory_bytes_) return fail("its elements exceed the memory limit for that size");
  remaining_memory_bytes_ -= byte_count;
}

void TaggedDecoder::fail(std::string_view cause) {
  if (result_)
    result_ = make_error(ErrorCode::kCorruption, "cannot decode input_bytes={}: {}", input_.size(), cause);
}

}  // namespace rwal
