#pragma once

#include <memory>
#include <string>

#include "config/config.h"
#include "metadata/etcd_cluster_selector.h"
#include "metadata/etcd_grpc_client.h"

namespace rwal {

class CertificateStore;

struct EtcdRequestOptions {
  std::string token;  ///< Empty without authentication.
  Duration min_attempt_interval = std::chrono::milliseconds(50);
  /// A member that has lost its data can run as a cluster of its own. With this option, a response without a
  /// key counts only if a majority of the endpoints give it, or half of them while no other has the key.
  bool expects_key = false;
};

/// Sends hedged HTTP requests to the JSON gateway of an etcd cluster. Not thread-safe.
class EtcdTransport {
 public:
  /// With `inspects_certificates` it reconnects periodically, and so notices a renewed certificate.
  explicit EtcdTransport(EtcdConfig config, bool inspects_certificates = false);

  /// Returns the body of the first successful response. Starts at the endpoint that answered last. Without a
  /// response it periodically repeats the request at the next endpoint and keeps earlier attempts open, so
  /// the request must be idempotent. Fails with kUnavailable at `timeout`, or once every endpoint has failed.
  /// Fails at once with kPermissionDenied or kNoSpace if etcd rejects the request for that reason.
  /// A response counts only if it is of the selected cluster. Until one is selected, the request therefore
  /// goes to a majority of the endpoints.
  Result<std::string> post_request(std::string_view path, const std::string& body, Duration timeout,
                                   const EtcdRequestOptions& options = {});
  /// Makes one attempt by gRPC, at the endpoint that answered last. Returns etcd's revision if the
  /// transaction has succeeded in the selected cluster. Otherwise its outcome is unknown, and `post_request`
  /// must decide it.
  std::optional<int64_t> post_grpc_transaction(const std::string& message, Duration timeout,
                                               const EtcdRequestOptions& options);
  /// With `inspects_certificates`: the Unix time at which the chain of the last handshake expires.
  [[nodiscard]] std::optional<int64_t> get_certificate_expiry_time() const {
    return certificate_expiry_time_;
  }
  [[nodiscard]] const std::shared_ptr<EtcdClusterSelector>& get_selector() const { return selector_; }
  /// The endpoints of `selector` replace the configured ones.
  void set_selector(std::shared_ptr<EtcdClusterSelector> selector) { selector_ = std::move(selector); }
  /// Makes a transport for one of several endpoints identify its cluster as a transport for all does.
  void enable_member_lists() { lists_members_ = true; }

 private:
  [[nodiscard]] bool can_use_grpc() const;

  EtcdConfig config_;
  bool inspects_certificates_;
  std::optional<int64_t> certificate_expiry_time_;
  std::shared_ptr<CertificateStore> certificates_;  ///< The first request with TLS opens it.
  std::shared_ptr<void> multi_handle_;              ///< The CURLM, which owns the idle connections.
  size_t preferred_endpoint_index_ = 0;
  std::string accepted_term_;  ///< Empty unless that endpoint's response was the result of the last request.
  EtcdGrpcClient grpc_client_;
  bool lists_members_ = config_.endpoints.size() > 1;
  std::vector<std::string> checked_terms_ = std::vector<std::string>(config_.endpoints.size());
  std::shared_ptr<EtcdClusterSelector> selector_ = std::make_shared<EtcdClusterSelector>(config_.endpoints);
};

}  // namespace rwal
