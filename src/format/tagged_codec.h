#pragma once

#include <bit>
#include <boost/pfr/tuple_size.hpp>
#include <cstring>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>
#include <span>

#include "format/batch.h"
#include "format/schema.h"

// The Protocol Buffers encoding of structs with RWAL_DEFINE_FIELDS. A decoder skips unknown fields, and a
// member whose field is absent keeps its default value. A variant is a message with one field.

namespace rwal {

RWAL_DEFINE_FIELDS(LogPosition, (1, epoch), (2, batch_index), (3, lsn), (4, offset), (5, checksum));

template <typename Key, typename Value>
struct TaggedFields<std::pair<Key, Value>> {
  static constexpr std::tuple kFields{TaggedField{1, &std::pair<Key, Value>::first},
                                      TaggedField{2, &std::pair<Key, Value>::second}};
};

namespace codec_traits {

/// Types that are not messages. As an alternative of a variant, each is field 1 of a message.
template <typename Type>
concept Wrapped = Scalar<Type> || Container<Type>;

template <typename Type>
concept Bytes = std::is_same_v<Type, std::string> || std::is_same_v<Type, SharedBytes> || ByteArray<Type>;

/// Types whose field can be absent or repeated.
template <typename Type>
concept Repeated = kIsInstance<Type, std::optional> ||(Container<Type> && !Bytes<Type>);

/// Calls `visit(number, member)` for each encoded member of `value`.
template <typename Value>
void visit_fields(Value& value, const auto& visit) {
  using Type = std::remove_const_t<Value>;
  if constexpr (Wrapped<Type>) {
    visit(1, value);
  } else if constexpr (!std::is_empty_v<Type>) {
    constexpr size_t kCount = std::tuple_size_v<decltype(TaggedFields<Type>::kFields)>;
    if constexpr (std::is_aggregate_v<Type>)
      static_assert(boost::pfr::tuple_size_v<Type> == kCount, "RWAL_DEFINE_FIELDS lacks a member");
    const auto visit_field = [&](auto index) {
      constexpr auto kField = std::get<decltype(index)::value>(TaggedFields<Type>::kFields);
      if constexpr (kField.number != 0) visit(kField.number, value.*kField.pointer);
    };
    [&]<size_t... kIndexes>(std::index_sequence<kIndexes...>) {
      (visit_field(std::integral_constant<size_t, kIndexes>{}), ...);
    }
    (std::make_index_sequence<kCount>{});
  }
}

}  // namespace codec_traits

template <typename Variant>
uint32_t get_type_number(const Variant& variant) {
  return std::visit(
      []<typename Type>(const Type&) {
        return std::get<TaggedType<Type>>(TaggedTypes<Variant>::kTypes).number;
      },
      variant);
}

/// Sets `variant` to the default value of the alternative with `number`. Fails with kUnsupportedVersion if
/// there is none, unless the variant can hold `UnknownType`.
template <typename Variant>
Result<void> emplace_type(Variant& variant, uint32_t number) {
  const auto try_emplace = [&]<typename Type>(TaggedType<Type> type) {
    if (type.number == number) variant.template emplace<Type>();
    return type.number == number;
  };
  if (std::apply([&](auto... types) { return (try_emplace(types) || ...); }, TaggedTypes<Variant>::kTypes))
    return {};
  if constexpr (std::is_constructible_v<Variant, std::in_place_type_t<UnknownType>>) {
    variant = UnknownType{};
    return {};
  }
  return make_error(ErrorCode::kUnsupportedVersion, "type_number={} is unknown to this release", number);
}

class TaggedEncoder {
 public:
  explicit TaggedEncoder(std::string& output) : output_(output), writer_(output) {}

  template <typename Value>
  void write_message(const Value& value) {
    if constexpr (codec_traits::kIsInstance<Value, std::variant>) {
      std::visit([&](const auto& alternative) { this->write_nested(get_type_number(value), alternative); },
                 value);
    } else {
      codec_traits::visit_fields(
          value, [this](uint32_t number, const auto& member) { this->write_field(number, member); });
    }
  }

 private:
  void write_nested(uint32_t number, const auto& value) {
    // protozero's nested writer would omit an empty message.
    writer_.add_bytes(number, "", 0);
    const size_t start_offset = output_.size();
    write_message(value);
    set_nested_size(start_offset);
  }

  /// protozero's writer would append each byte by itself.
  void write_integer(uint32_t number, uint64_t value) {
    std::array<char, size_t{2} * protozero::max_varint_length> bytes;  // NOLINT(*-member-init)
    const int key_size = protozero::add_varint_to_buffer(bytes.data(), uint64_t{number} << 3U);
    output_.append(bytes.data(), key_size + protozero::add_varint_to_buffer(bytes.data() + key_size, value));
  }

  /// Replaces the size of zero that precedes `start_offset` with that of the rest of the output.
  void set_nested_size(size_t start_offset);

  template <typename Value>
  void write_field(uint32_t number, const Value& value) {
    if constexpr (codec_traits::Repeated<Value>)
      static_assert(!codec_traits::Repeated<typename Value::value_type>,
                    "the element needs an enclosing struct");
    if constexpr (std::is_same_v<Value, double>) {
      writer_.add_double(number, value);
    } else if constexpr (codec_traits::Scalar<Value>) {
      uint64_t bits = 0;
      std::memcpy(&bits, &value, sizeof value);
      write_integer(number, bits);
    } else if constexpr (codec_traits::Bytes<Value>) {
      writer_.add_bytes(number, reinterpret_cast<const char*>(value.data()), value.size());
    } else if constexpr (codec_traits::kIsInstance<Value, std::optional>) {
      if (value) write_field(number, *value);
    } else if constexpr (codec_traits::Container<Value>) {
      for (const auto& element : value) write_field(number, element);
    } else {
      write_nested(number, value);
    }
  }

  std::string& output_;
  protozero::pbf_writer writer_;
};

/// Reads untrusted bytes, and allocates at most a fixed multiple of their size.
class TaggedDecoder {
 public:
  explicit TaggedDecoder(SharedBytes input);

  template <typename Value>
  Result<void> decode(Value& value) {
    try {
      read_message(input_.view(), value);
    } catch (const protozero::exception& exception) {
      fail(exception.what());
    }
    return result_;
  }

 private:
  template <typename... Types>
  void read_message(std::string_view bytes, std::variant<Types...>& value) {
    protozero::pbf_reader reader(bytes.data(), bytes.size());
    if (!result_ || !reader.next()) return fail("a variant has no alternative");
    result_ = emplace_type(value, reader.tag());
    if (!result_) return;
    std::visit([&](auto& alternative) { this->read_message(read_bytes(reader), alternative); }, value);
    if (result_ && reader.next()) fail("a variant has more than one alternative");
  }

  template <typename Value>
  void read_message(std::string_view bytes, Value& value) {
    for (protozero::pbf_reader reader(bytes.data(), bytes.size()); result_ && reader.next();) {
      const uint32_t number = reader.tag();
      bool is_known = false;
      codec_traits::visit_fields(value, [&](uint32_t member_number, auto& member) {
        if (member_number != number) return;
        is_known = true;
        this->read_field(reader, member);
      });
      if (!is_known) reader.skip();
    }
  }

  template <typename Value>
  void read_field(protozero::pbf_reader& reader, Value& value) {
    if constexpr (std::is_same_v<Value, double>) {
      if (has_wire_type(reader, protozero::pbf_wire_type::fixed64)) value = reader.get_double();
    } else if constexpr (std::is_same_v<Value, bool>) {
      value = read_integer(reader, sizeof value) != 0;
    } else if constexpr (codec_traits::Scalar<Value>) {
      const uint64_t bits = read_integer(reader, sizeof value);
      std::memcpy(static_cast<void*>(&value), &bits, sizeof value);
    } else if constexpr (std::is_same_v<Value, std::string>) {
      value = read_bytes(reader);
    } else if constexpr (std::is_same_v<Value, SharedBytes>) {
      value = read_shared_bytes(reader);
    } else if constexpr (codec_traits::ByteArray<Value>) {
      read_array(reader, {reinterpret_cast<char*>(value.data()), value.size()});
    } else if constexpr (codec_traits::kIsInstance<Value, std::optional>) {
      read_field(reader, value.emplace());
    } else if constexpr (codec_traits::Container<Value>) {
      read_element(reader, value);
    } else {
      read_message(read_bytes(reader), value);
    }
  }

  template <typename Container>
  void read_element(protozero::pbf_reader& reader, Container& container) {
    charge_memory(sizeof(typename Container::value_type));
    const auto insert = [&](auto element) {
      this->read_field(reader, element);
      container.insert(container.end(), std::move(element));
    };
    if constexpr (codec_traits::Map<Container>) {
      insert(std::pair<typename Container::key_type, typename Container::mapped_type>{});
    } else {
      insert(typename Container::value_type{});
    }
  }

  bool has_wire_type(const protozero::pbf_reader& reader, protozero::pbf_wire_type expected_type);
  uint64_t read_integer(protozero::pbf_reader& reader, size_t byte_count);
  std::string_view read_bytes(protozero::pbf_reader& reader);
  SharedBytes read_shared_bytes(protozero::pbf_reader& reader);
  void read_array(protozero::pbf_reader& reader, std::span<char> array);
  void charge_memory(size_t byte_count);
  void fail(std::string_view cause);

  SharedBytes input_;
  size_t remaining_memory_bytes_;
  Result<void> result_;
};

template <typename Value>
std::string encode_tagged(const Value& value) {
  std::string bytes;
  TaggedEncoder(bytes).write_message(value);
  return bytes;
}

/// Fails with kUnsupportedVersion for an unknown alternative of a variant, and otherwise with kCorruption.
template <typename Value>
Result<Value> decode_tagged(SharedBytes bytes) {
  Value value{};
  RWAL_RETURN_IF_ERROR(TaggedDecoder(std::move(bytes)).decode(value));
  return value;
}

}  // namespace rwal
