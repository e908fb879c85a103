#pragma once

#include <array>
#include <deque>
#include <memory>
#include <mutex>
#include <unordered_map>

#include "archive/format/object_catalog.h"

struct evp_cipher_ctx_st;

namespace rwal {

/// The GMAC of an object's bytes. Its key is random and, like the result, never leaves the process, so nobody
/// can construct other bytes with the same one. It takes a fifth of the time of the object's digests.
class ObjectFingerprinter {
 public:
  using Fingerprint = std::array<unsigned char, 16>;

  ObjectFingerprinter();
  void add_bytes(std::string_view bytes);
  Fingerprint finish_fingerprint();

 private:
  std::unique_ptr<evp_cipher_ctx_st, void (*)(evp_cipher_ctx_st*)> context_;
};

/// The last objects whose checksums and digests this process has verified. A later download of the same bytes
/// need not compute those again. Thread-safe. See journal/many-log-archive.md.
class VerifiedObjects {
 public:
  struct Object {
    ObjectFingerprinter::Fingerprint fingerprint{};
    ChainPoint previous;  ///< From its header.
  };

  void add_object(const ObjectName& name, const Object& object);
  [[nodiscard]] std::optional<Object> find_object(const ObjectName& name) const;

 private:
  /// About 6 MB, or a quarter of an hour of 250 active logs.
  static constexpr size_t kMaxObjectCount = 16'384;

  mutable std::mutex mutex_;
  std::unordered_map<std::string, Object> objects_;  ///< By their data key.
  std::deque<const std::string*> keys_;              ///< The oldest first.
};

}  // namespace rwal
