#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"

namespace rwal {

/// The most bytes that one step of a transfer reads, writes or hashes.
inline constexpr size_t kTransferStepBytes = 128 * kKiB;

/// The consecutive parts of an object.
using ObjectParts = std::span<const std::string_view>;
/// Receives the number of bytes that a call has transferred so far. A retry starts again at 0.
using ProgressHandler = std::function<void(uint64_t byte_count)>;
/// Receives the consecutive parts of a download. An error ends the download.
using ByteSink = std::function<Result<void>(std::string_view bytes)>;

inline void ignore_progress(uint64_t /*byte_count*/) {}

/// Immutable objects under keys of the characters [0-9a-z._/-]. All methods block and are thread-safe.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  /// Creates an object atomically, and returns once it is durable. Succeeds if `key` already holds `bytes`.
  /// Fails with kAlreadyExists, and changes nothing, if it holds different bytes.
  virtual Result<void> put_object(const std::string& key, std::string_view bytes) = 0;

  /// Like `put_object`, for a large object that the caller verifies by a download. The production stores
  /// neither copy nor hash `parts`, so only a CRC protects them in transit.
  virtual Result<void> put_object_parts(const std::string& key, ObjectParts parts,
                                        const ProgressHandler& report_progress);

  /// Passes a whole object to `sink`, each byte once. Fails like `read_object`, or with the error of `sink`.
  virtual Result<void> stream_object(const std::string& key, const ByteSink& sink);

  /// Returns `size` bytes from `offset`, or fewer if the object ends first. Fails with kNotFound, or with
  /// `make_cold_storage_error`.
  virtual Result<std::string> read_object(const std::string& key, uint64_t offset, uint64_t size) = 0;

  /// Returns, in ascending order, the first `max_count` keys that start with `prefix` and exceed
  /// `start_after`. `prefix` is empty or ends with a slash.
  virtual Result<std::vector<std::string>> list_keys(const std::string& prefix,
                                                     const std::string& start_after, size_t max_count) = 0;

  /// Like `list_keys`, but includes the keys that a delete marker hides.
  virtual Result<std::vector<std::string>> list_versioned_keys(const std::string& prefix,
                                                               const std::string& start_after,
                                                               size_t max_count) {
    return list_keys(prefix, start_after, max_count);
  }

  /// Returns, in ascending order, each name below `end_name` that precedes the first slash of a key. May also
  /// return names of empty directories.
  virtual Result<std::vector<std::string>> list_directories(const std::string& end_name);

  /// Deletes every version of `key`, or fails and leaves it readable. Succeeds if `key` does not exist. Only
  /// commands of an operator call it; a node never does.
  virtual Result<void> delete_object(const std::string& key) = 0;

  /// Returns the description of a retention period or a legal hold that forbids the deletion of `key`, if
  /// any.
  virtual Result<std::optional<std::string>> find_object_lock(const std::string& /*key*/) {
    return std::nullopt;
  }

  /// Returns the size of an object in cold storage, or nothing if the store does not report it.
  virtual Result<std::optional<uint64_t>> find_cold_object_size(const std::string& /*key*/) {
    return std::nullopt;
  }

  /// Returns true if an empty directory can replace the store at any time.
  [[nodiscard]] virtual bool can_be_unmounted() const { return false; }

  /// Opens `url` with the network policy of this store.
  [[nodiscard]] Result<std::unique_ptr<ObjectStore>> open_other_store(const std::string& url) const;
  void set_allows_insecure_network(bool is_allowed) { allows_insecure_network_ = is_allowed; }

 protected:
  /// Returns the result of `put_object` for a `key` that exists.
  Result<void> compare_existing_object(const std::string& key, ObjectParts parts,
                                       const ProgressHandler& report_progress);

 private:
  bool allows_insecure_network_ = false;
};

/// The object exists, but cannot be read until an operator restores it.
tl::unexpected<Error> make_cold_storage_error(const std::string& key);
bool is_in_cold_storage(const Error& error);
template <typename Value>
bool is_in_cold_storage(const Result<Value>& result) {
  return !result && is_in_cold_storage(result.error());
}

/// The store reports an internal error for the download of one object: HTTP status 500, or EIO. That is a
/// fault of either the object or the whole store. The code is that of `cause`.
tl::unexpected<Error> make_unreadable_object_error(const Error& cause);
bool is_object_unreadable(const Error& error);
template <typename Value>
bool is_object_unreadable(const Result<Value>& result) {
  return !result && is_object_unreadable(result.error());
}

/// For a call that only needs the object to exist.
template <typename Value>
Result<void> ignore_cold_storage(const Result<Value>& result) {
  if (result || is_in_cold_storage(result)) return {};
  return make_error(result.error());
}

/// Performs no I/O. `url` has one of these forms:
///   file:///DIRECTORY
///   s3://BUCKET[/PREFIX][?endpoint=URL&region=NAME&ca_file=PATH&credentials_file=PATH&profile=NAME]
/// docs/archive.md lists the environment variables that supply the S3 defaults and credentials.
/// Fails with kInvalidArgument, also for an http:// endpoint without `allow_insecure_network`.
Result<std::unique_ptr<ObjectStore>> open_object_store(const std::string& url, bool allow_insecure_network);

}  // namespace rwal
