#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace rwal {

std::string encode_base64(std::string_view bytes);
/// Accepts only the padded standard alphabet of RFC 4648, without whitespace.
std::optional<std::string> decode_base64(std::string_view text);

}  // namespace rwal
