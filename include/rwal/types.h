#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

namespace rwal {

/// A 64-bit ordinal. Ordinals with different tags do not convert to each other.
template <typename Tag>
struct Ordinal {
  uint64_t value = 0;

  friend constexpr auto operator<=>(Ordinal, Ordinal) = default;
  friend constexpr Ordinal operator+(Ordinal ordinal, uint64_t count) { return {ordinal.value + count}; }
  friend constexpr Ordinal operator-(Ordinal ordinal, uint64_t count) { return {ordinal.value - count}; }
  friend constexpr uint64_t operator-(Ordinal left, Ordinal right) { return left.value - right.value; }
};

/// Log sequence number: the position of a commit. The first commit has lsn 1, and there are no gaps.
using Lsn = Ordinal<struct LsnTag>;

/// The opaque bytes of one record. Does not own them.
using Record = std::string_view;

/// Paths of the PEM files for mutual TLS.
struct TlsOptions {
  std::string ca_file;
  std::string certificate_file;
  std::string key_file;
};

/// A named checkpoint position. The log retains every commit above `lsn`.
struct Consumer {
  std::string name;
  Lsn lsn;
};

}  // namespace rwal
