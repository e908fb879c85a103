#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"

namespace rwal {

/// Immutable objects under keys of the characters [0-9a-z._/-]. All methods block and are thread-safe.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  /// Creates an object atomically, and returns once it is durable. Succeeds if `key` already holds `bytes`.
  /// Fails with kAlreadyExists, and changes nothing, if it holds different bytes.
  virtual Result<void> put_object(const std::string& key, std::string_view bytes) = 0;

  /// Returns `size` bytes from `offset`, or fewer if the object ends first. Fails with kNotFound.
  virtual Result<std::string> read_object(const std::string& key, uint64_t offset, uint64_t size) = 0;

  /// Returns, in ascending order, the first `max_count` keys that start with `prefix` and exceed
  /// `start_after`. `prefix` ends with a slash.
  virtual Result<std::vector<std::string>> list_keys(const std::string& prefix,
                                                     const std::string& start_after, size_t max_count) = 0;

  /// Succeeds if `key` does not exist. Only commands of an operator call it; a node never does.
  virtual Result<void> delete_object(const std::string& key) = 0;

  /// Opens `url` with the network policy of this store.
  [[nodiscard]] Result<std::unique_ptr<ObjectStore>> open_other_store(const std::string& url) const;
  void set_allows_insecure_network(bool is_allowed) { allows_insecure_network_ = is_allowed; }

 protected:
  /// Returns the result of `put_object` for a `key` that exists.
  Result<void> compare_existing_object(const std::string& key, std::string_view bytes);

 private:
  bool allows_insecure_network_ = false;
};

/// Performs no I/O. `url` has one of these forms:
///   file:///DIRECTORY
///   s3://BUCKET[/PREFIX][?endpoint=URL&region=NAME&ca_file=PATH&credentials_file=PATH&profile=NAME]
/// docs/archive.md lists the environment variables that supply the S3 defaults and credentials.
/// Fails with kInvalidArgument, also for an http:// endpoint without `allow_insecure_network`.
Result<std::unique_ptr<ObjectStore>> open_object_store(const std::string& url, bool allow_insecure_network);

}  // namespace rwal
