#pragma once

#include <openssl/types.h>
#include <rwal/types.h>

#include <memory>
#include <vector>

#include "error.h"

namespace rwal::wallet {

/// Returns a context for mutual TLS 1.3 with the certificates of the log.
Result<std::shared_ptr<SSL_CTX>> create_tls_context(const TlsOptions& files);

/// One side of a TLS connection, without I/O. Unlike `asio::ssl::stream` it handles any number of records in
/// one call, so a busy connection does not wait for all others after each 16 KiB. Not thread-safe.
class TlsSession {
 public:
  /// The peer's certificate must name the same log as the local one. It must also have one of
  /// `allowed_names`, or a role that may write to the log, and so could change any balance anyway.
  TlsSession(SSL_CTX& context, bool is_client, std::vector<std::string> allowed_names);

  /// Continues the handshake, and appends the data of complete records to `plaintext`. A client begins the
  /// handshake with an empty `ciphertext`. A failed handshake gives kPermissionDenied.
  Result<void> decrypt_bytes(std::string_view ciphertext, std::string& plaintext);
  /// Replaces `bytes`, which must be empty until `is_established`, by all records that are to be sent.
  Result<void> encrypt_bytes(std::string& bytes);

  [[nodiscard]] bool is_established() const { return is_established_; }
  [[nodiscard]] bool has_output() const;

 private:
  std::shared_ptr<SSL> session_;
  std::vector<std::string> allowed_names_;
  bool is_established_ = false;
};

}  // namespace rwal::wallet
