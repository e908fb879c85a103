#pragma once

#include <memory>
#include <string>

#include "config/config.h"
#include "format/epoch_record.h"

namespace rwal {

class EtcdTransport;

inline constexpr Duration kEtcdTimeout = std::chrono::seconds(3);

/// The epoch record of one log in etcd. Each method blocks for at most `timeout`. Not thread-safe.
/// Connections stay open between calls, and a failed or silent endpoint is bypassed.
/// Errors:
///   kUnavailable         No endpoint answered. A write may have happened, or may still happen.
///   kNotFound            The log does not exist.
///   kCorruption          The stored value is not an epoch record.
///   kUnsupportedVersion  The stored value has another format version.
class EtcdStore {
 public:
  /// Does not connect. Fails with kInvalidArgument if `config` has no etcd endpoint, or has neither
  /// `etcd.tls` nor `allow_insecure_network`.
  static Result<EtcdStore> open(const ClusterConfig& config);

  EtcdStore(EtcdStore&&) noexcept;
  EtcdStore& operator=(EtcdStore&&) noexcept;
  ~EtcdStore();

  /// Linearizable.
  Result<MetadataReply> read_record(Duration timeout = kEtcdTimeout);
  /// Stores `record` if the stored one has `expected_revision`. Returns the stored record in both cases.
  /// If `is_swapped` is false, `record` may still have been stored and then replaced by another node.
  Result<MetadataReply> swap_record(int64_t expected_revision, const EpochRecord& record,
                                    Duration timeout = kEtcdTimeout);
  /// Like `swap_record`, on the condition that the log does not exist.
  Result<MetadataReply> create_record(const EpochRecord& record, Duration timeout = kEtcdTimeout);

 private:
  explicit EtcdStore(const ClusterConfig& config);

  std::string key_;
  std::unique_ptr<EtcdTransport> transport_;
};

/// Returns a random, nonzero identifier for a new log.
LogId generate_log_id();

}  // namespace rwal
