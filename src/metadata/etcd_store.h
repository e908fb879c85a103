#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "config/config.h"
#include "format/record_requests.h"

namespace rwal {

class EtcdMemberMonitor;
class EtcdSession;

/// By log_name.
using RecordMap = std::map<std::string, Result<MetadataReply>>;

inline constexpr Duration kEtcdTimeout = std::chrono::seconds(3);

/// The epoch record of one log in etcd. Each method blocks for at most `timeout`. Not thread-safe.
/// Connections stay open between calls, and a failed or silent endpoint is bypassed.
/// Errors:
///   kUnavailable         No endpoint answered. A write may have happened, or may still happen.
///   kPermissionDenied    etcd rejects the credentials, or they do not permit the request.
///   kNoSpace             etcd has exceeded its quota, and refuses writes.
///   kNotFound            The log does not exist.
///   kCorruption          The stored value is not an epoch record.
///   kUnsupportedVersion  The stored value has another format version.
class EtcdStore {
 public:
  /// Does not connect. Fails with kInvalidArgument if `config` has no etcd endpoint, or has neither
  /// `etcd.tls` nor `allow_insecure_network`.
  static Result<EtcdStore> open(const ClusterConfig& config);
  /// Returns a store for `log_name` in the same etcd. It has its own connections, so another thread may use
  /// it.
  [[nodiscard]] EtcdStore open_log(const std::string& log_name) const;
  /// Like `open_log` for this log, but the store repeats a slow request later. See
  /// `EtcdSession::clone_for_checks`.
  [[nodiscard]] EtcdStore open_for_checks() const;
  [[nodiscard]] EtcdMemberMonitor create_member_monitor() const;
  [[nodiscard]] std::string get_record_name() const;
  [[nodiscard]] const EtcdSession& get_session() const { return *session_; }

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
  /// Like `read_record`, but also fails if a swap would. Does not change etcd's revision.
  Result<MetadataReply> probe_write(Duration timeout = kEtcdTimeout);
  /// Acts on the records of any logs. See `execute_record_operations`.
  RecordResults execute_operations(std::span<const RecordOperation> operations,
                                   Duration timeout = kEtcdTimeout);
  /// With TLS, later swaps try gRPC before the gateway. Opens the connection for that.
  void enable_grpc();
  /// `timeout` applies to each of its requests. See `execute_record_poll`.
  Result<RecordChanges> poll_records(const RecordPoll& poll, Duration timeout = kEtcdTimeout);
  /// Searches etcd's uncompacted revisions for the last record of this key that had an active epoch. It can
  /// miss one that existed for less than 1/16 of the revisions since. `timeout` applies to each request.
  Result<std::optional<LogId>> find_previous_log_id(Duration timeout = kEtcdTimeout);
  /// Returns the records of all logs. `timeout` applies to each page of them.
  Result<RecordMap> list_records(Duration timeout = kEtcdTimeout);

 private:
  EtcdStore(const std::string& log_name, EtcdSession session);

  std::string key_;
  std::unique_ptr<EtcdSession> session_;
};

/// An absent record is empty and has revision 0, so a swap creates it.
Result<MetadataReply> read_record_if_present(EtcdStore& etcd);

/// Like `EtcdStore::swap_record`, but fails with kAlreadyExists if the record has another revision.
Result<MetadataReply> replace_record(EtcdStore& etcd, int64_t expected_revision, const EpochRecord& record);

/// Returns a random, nonzero identifier for a new log.
LogId generate_log_id();

}  // namespace rwal
