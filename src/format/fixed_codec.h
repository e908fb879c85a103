#pragma once

#include <array>
#include <bit>
#include <boost/mp11/algorithm.hpp>
#include <cstring>
#include <optional>
#include <string>
#include <type_traits>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "format/batch.h"
#include "format/schema.h"

// The encoding without tags: a struct is the members of its RWAL_DEFINE_LAYOUT, in order. It serves the
// messages of the commit path, the framing of files, and all data of format 1.

namespace rwal {

static_assert(std::endian::native == std::endian::little, "integers are encoded in host byte order");

RWAL_DEFINE_LAYOUT(LogPosition, epoch, batch_index, lsn, offset, checksum);

namespace codec_traits {

/// Returns the largest size of the fixed layout of `Value`, or nothing if it has a list or a variant.
template <typename Value>
constexpr std::optional<size_t> find_max_fixed_size() {
  if constexpr (Scalar<Value>) {
    return sizeof(Value);
  } else if constexpr (kIsInstance<Value, std::optional>) {
    const std::optional<size_t> size = find_max_fixed_size<typename Value::value_type>();
    return size ? std::optional(*size + 1) : size;
  } else if constexpr (requires { FixedLayout<Value>::kMembers; }) {
    return std::apply(
        []<typename... Members, typename... Owners>(
            Members Owners::*... /*members*/) -> std::optional<size_t> {
          if (!(find_max_fixed_size<Members>() && ...)) return std::nullopt;
          return (find_max_fixed_size<Members>().value_or(0) + ...);
        },
        FixedLayout<Value>::kMembers);
  } else {
    return std::nullopt;
  }
}

}  // namespace codec_traits

class Encoder {
 public:
  template <typename Value>
  void write(const Value& value) {
    using codec_traits::kIsInstance;
    if constexpr (constexpr auto kMaxSize = codec_traits::find_max_fixed_size<Value>();
                  kMaxSize.has_value()) {
      // An append costs more than several members.
      std::array<char, *kMaxSize> bytes;  // NOLINT(*-member-init)
      buffer_.append(bytes.data(), write_bounded(value, bytes.data()) - bytes.data());
    } else if constexpr (std::is_same_v<Value, std::string>) {
      write(static_cast<uint32_t>(value.size()));
      buffer_.append(value);
    } else if constexpr (std::is_same_v<Value, SharedBytes>) {
      write(static_cast<uint32_t>(value.size()));
      add_reference(value);
    } else if constexpr (std::is_same_v<Value, Batch>) {
      write(value.get_bytes());
    } else if constexpr (kIsInstance<Value, std::optional>) {
      write(value.has_value());
      if (value) write(*value);
    } else if constexpr (kIsInstance<Value, std::variant>) {
      write(static_cast<uint8_t>(value.index()));
      std::visit([this](const auto& alternative) { this->write(alternative); }, value);
    } else if constexpr (kIsInstance<Value, std::pair>) {
      write(value.first);
      write(value.second);
    } else if constexpr (codec_traits::Container<Value>) {
      write(static_cast<uint32_t>(value.size()));
      for (const auto& element : value) write(element);
    } else if constexpr (!std::is_empty_v<Value>) {
      std::apply([&](auto... members) { (this->write(value.*members), ...); }, FixedLayout<Value>::kMembers);
    }
  }

  [[nodiscard]] size_t get_size() const { return buffer_.size() + referenced_bytes_; }
  /// Bytes that are appended to the result become part of the encoding.
  std::string& get_buffer() { return buffer_; }
  /// Moves the encoding of `other` to the end of this one.
  void append(Encoder& other);
  /// Keeps the capacity.
  void clear();
  /// Appends the encoding to `parts` without copying it. They are valid until the encoder changes.
  void list_parts(std::vector<std::string_view>& parts) const;
  std::string move_to_string() &&;

 private:
  /// Returns the end of the output.
  template <typename Value>
  static char* write_bounded(const Value& value, char* output) {
    if constexpr (codec_traits::Scalar<Value>) {
      std::memcpy(output, &value, sizeof value);
      output += sizeof value;
    } else if constexpr (codec_traits::kIsInstance<Value, std::optional>) {
      output = write_bounded(value.has_value(), output);
      if (value) output = write_bounded(*value, output);
    } else {
      std::apply([&](auto... members) { ((output = write_bounded(value.*members, output)), ...); },
                 FixedLayout<Value>::kMembers);
    }
    return output;
  }

  void add_reference(const SharedBytes& bytes);

  std::string buffer_;
  size_t referenced_bytes_ = 0;
  /// Each `SharedBytes` field, with the offset in `buffer_` at which it belongs.
  std::vector<std::pair<size_t, SharedBytes>> references_;
};

/// Reads untrusted bytes. After the first error, reads have no effect and `finish` returns that error.
class Decoder {
 public:
  explicit Decoder(SharedBytes input) : input_(std::move(input)) {}

  template <typename Value>
  void read(Value& value) {
    using codec_traits::kIsInstance;
    if constexpr (std::is_same_v<Value, bool>) {
      value = read<uint8_t>() != 0;
    } else if constexpr (codec_traits::Scalar<Value>) {
      if (const auto bytes = consume_bytes(sizeof value); !bytes.empty()) {
        std::memcpy(static_cast<void*>(&value), bytes.data(), sizeof value);
      }
    } else if constexpr (std::is_same_v<Value, std::string>) {
      value = consume_bytes(read<uint32_t>());
    } else if constexpr (std::is_same_v<Value, SharedBytes>) {
      const size_t size = consume_bytes(read<uint32_t>()).size();
      value = input_.slice(offset_ - size, size);
    } else if constexpr (std::is_same_v<Value, Batch>) {
      read_batch(value);
    } else if constexpr (kIsInstance<Value, std::optional>) {
      if (read<bool>()) read(value.emplace());
    } else if constexpr (kIsInstance<Value, std::variant>) {
      constexpr size_t kCount = std::variant_size_v<Value>;
      boost::mp11::mp_with_index<kCount>(read_variant_index(kCount),
                                         [&](auto index) { this->read(value.template emplace<index>()); });
    } else if constexpr (codec_traits::Container<Value>) {
      auto count = read<uint32_t>();
      // The count is not trusted.
      if constexpr (kIsInstance<Value, std::vector>) value.reserve(std::min<size_t>(count, 32));
      for (; count > 0 && !error_; --count) read_element(value);
    } else if constexpr (!std::is_empty_v<Value>) {
      std::apply([&](auto... members) { (this->read(value.*members), ...); }, FixedLayout<Value>::kMembers);
    }
  }

  template <typename Value>
  Value read() {
    Value value{};
    read(value);
    return value;
  }

  /// Fails with kCorruption if a read failed or input remains.
  Result<void> finish() const;

 private:
  template <typename Container>
  void read_element(Container& container) {
    if constexpr (codec_traits::Map<Container>) {
      read(container[read<typename Container::key_type>()]);
    } else {
      read(container.emplace_back());
    }
  }

  std::string_view consume_bytes(size_t size) {
    if (error_ || size > input_.size() - offset_) return report_overrun(size);
    offset_ += size;
    return {input_.data() + offset_ - size, size};
  }
  /// Returns no bytes.
  std::string_view report_overrun(size_t size);
  size_t read_variant_index(size_t alternative_count);
  void read_batch(Batch& batch);

  SharedBytes input_;
  size_t offset_ = 0;
  std::optional<Error> error_;
};

template <typename Value>
std::string encode_value(const Value& value) {
  Encoder encoder;
  encoder.write(value);
  return std::move(encoder).move_to_string();
}

template <typename Value>
Result<Value> decode_value(SharedBytes bytes) {
  Decoder decoder(std::move(bytes));
  auto value = decoder.read<Value>();
  RWAL_RETURN_IF_ERROR(decoder.finish());
  return value;
}

}  // namespace rwal
