#pragma once

#include <openssl/types.h>

#include <memory>

#include "credentials.h"

namespace rwal::wallet {

/// One side of a TLS connection, without I/O. Unlike `asio::ssl::stream` it handles any number of records in
/// one call, so a busy connection does not wait for all others after each 16 KiB. Not thread-safe.
class TlsSession {
 public:
  TlsSession(std::shared_ptr<const TlsCredentials> credentials, bool is_client);

  /// Continues the handshake, and appends the data of complete records to `plaintext`. A client begins the
  /// handshake with an empty `ciphertext`. A failed handshake or a revoked certificate gives
  /// kPermissionDenied. After an error, discard `plaintext`.
  Result<void> decrypt_bytes(std::string_view ciphertext, std::string& plaintext);
  /// Replaces `bytes`, which must be empty until `is_established`, by all records that are to be sent.
  Result<void> encrypt_bytes(std::string& bytes);

  [[nodiscard]] bool is_established() const { return is_established_; }
  [[nodiscard]] bool has_output() const;

 private:
  static int verify_certificate(int is_valid, X509_STORE_CTX* verifier);

  std::shared_ptr<const TlsCredentials> credentials_;
  std::shared_ptr<SSL> session_;
  uint64_t reload_count_;       ///< Of `credentials_`, before the last authorization.
  Result<void> authorization_;  ///< Of the handshake.
  bool is_established_ = false;
};

}  // namespace rwal::wallet
