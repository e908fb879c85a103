#pragma once

#include <memory>
#include <string>

#include "config/config.h"

namespace rwal {

struct PemFiles;

/// Builds the `TxnRequest` of etcd's rpc.proto. All puts succeed, or none does.
class GrpcTransactionBuilder {
 public:
  void add_value_comparison(std::string_view key, std::string_view value);
  void add_revision_comparison(std::string_view key, int64_t mod_revision);
  void add_put(std::string_view key, std::string_view value);
  [[nodiscard]] const std::string& get_message() const { return message_; }

 private:
  std::string message_;
};

struct GrpcTransactionResponse {
  uint64_t cluster_id = 0;
  uint64_t raft_term = 0;
  int64_t revision = 0;
  bool has_succeeded = false;  ///< False if a comparison has failed, or etcd has rejected the request.
  bool has_new_connection = false;
};

/// Sends transactions to etcd's gRPC service, without retries. The JSON gateway takes twice as long for the
/// epoch changes of many logs. See journal/failover-phases.md. Not thread-safe.
class EtcdGrpcClient {
 public:
  /// Fails with kUnavailable if the endpoint does not answer, and with kProtocolViolation if it lacks gRPC.
  Result<GrpcTransactionResponse> execute_transaction(const EtcdConfig& config, const PemFiles& certificates,
                                                      size_t endpoint_index, const std::string& message,
                                                      const std::string& token, Duration timeout);
  /// Returns false for a while after a failure.
  [[nodiscard]] bool is_available() const { return TimePoint::clock::now() >= retry_time_; }

 private:
  std::shared_ptr<void> multi_handle_;  ///< Null after a failure, whose connection may be broken.
  TimePoint retry_time_;
};

}  // namespace rwal
