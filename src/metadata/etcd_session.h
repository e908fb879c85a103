#pragma once

#include <mutex>

#include "metadata/etcd_transport.h"

namespace rwal {

/// Adds etcd's password authentication to an `EtcdTransport`. It authenticates when etcd denies a request, so
/// authentication can be enabled or disabled, and the password changed, while it is in use. Not thread-safe.
class EtcdSession {
 public:
  explicit EtcdSession(const EtcdConfig& config, bool inspects_certificates = false)
      : config_(config), transport_(config, inspects_certificates) {}

  /// Returns a session for another thread. Both use one token, so requests of either keep it valid. They
  /// also share the selection of the cluster.
  [[nodiscard]] EtcdSession clone() const;
  /// Like `clone`, for periodic checks. Each attempt can cost a TLS handshake, so this session starts about
  /// one for each endpoint within the timeout.
  [[nodiscard]] EtcdSession clone_for_checks() const;
  /// Like `clone_for_checks`, but the session uses only `endpoint`, and inspects its certificates.
  [[nodiscard]] EtcdSession clone_for_member(const std::string& endpoint) const;

  /// See `EtcdTransport::post_request`.
  Result<std::string> post_request(std::string_view path, const std::string& body, Duration timeout,
                                   EtcdRequestOptions options);
  Result<std::string> post_request(std::string_view path, const std::string& body, Duration timeout,
                                   bool expects_key = false) {
    return post_request(path, body, timeout, EtcdRequestOptions{.expects_key = expects_key});
  }

  /// Opens the connection of `post_grpc_transaction`, which makes no attempt before this call.
  void enable_grpc(Duration timeout);
  /// See `EtcdTransport::post_grpc_transaction`.
  std::optional<int64_t> post_grpc_transaction(const std::string& message, Duration timeout,
                                               EtcdRequestOptions options);

  [[nodiscard]] bool uses_grpc() const { return uses_grpc_; }
  [[nodiscard]] const EtcdConfig& get_config() const { return config_; }
  [[nodiscard]] const std::shared_ptr<EtcdClusterSelector>& get_selector() const {
    return transport_.get_selector();
  }
  [[nodiscard]] std::optional<int64_t> get_certificate_expiry_time() const {
    return transport_.get_certificate_expiry_time();
  }

 private:
  struct SharedToken {
    std::mutex mutex;
    std::string value;
  };

  /// The last authentication after which the request was still denied.
  struct Denial {
    std::string password;
    TimePoint retry_time;
    Error error;
  };

  [[nodiscard]] std::string get_token() const;
  void set_token(std::string token);
  Result<void> authenticate(const std::string& password, Duration timeout);

  EtcdConfig config_;
  EtcdTransport transport_;
  std::shared_ptr<SharedToken> token_ = std::make_shared<SharedToken>();
  bool is_for_checks_ = false;
  bool uses_grpc_ = false;
  Denial denial_;
  std::string unanswered_token_;  ///< That of the last request, if it timed out.
};

}  // namespace rwal
