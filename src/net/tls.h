#pragma once

#include <openssl/ssl.h>

#include <optional>
#include <span>

#include "pki/tls_context.h"
#include "protocol/authorization.h"

namespace rwal {

/// One side of a mutual TLS 1.3 connection, run by libssl. It transforms bytes in memory and performs no I/O,
/// so one system call can carry many TLS records. Not thread-safe.
class TlsSession {
 public:
  enum class Side : uint8_t { kClient, kServer };

  /// RFC 8446 section 5.5 allows 2^24.5 records for each AES-GCM key.
  static constexpr uint64_t kRecordsPerKey = uint64_t{1} << 23U;

  TlsSession(const TlsContext& context, Side side, uint64_t records_per_key = kRecordsPerKey);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  /// The handshake fails unless the server's certificate has the CN `name`. An empty one accepts any node.
  void set_expected_name(std::string name) { expected_name_ = std::move(name); }

  /// Consumes `ciphertext` until it has filled a prefix of `plaintext`, whose size it returns. Returns 0 once
  /// it needs more input. Fails with kPermissionDenied if either side rejects a certificate.
  Result<size_t> decrypt(std::string_view& ciphertext, std::span<char> plaintext);
  /// Returns the next bytes for the socket: handshake messages, alerts, and the encryption of `plaintext`,
  /// which must be empty unless `can_encrypt`. The result replaces the content of `buffer`. If the
  /// encryption fails, `can_encrypt` becomes false and the caller must close the connection.
  std::string_view encrypt(std::span<const std::string_view> plaintext, std::string& buffer);

  [[nodiscard]] bool has_output() const { return !output_.empty(); }
  [[nodiscard]] bool can_encrypt() const { return remote_identity_ && !has_failed_ && !has_partial_message_; }
  /// Returns true if the remote side has sent the preamble without TLS.
  [[nodiscard]] bool is_remote_plaintext() const { return first_byte_ == kConnectionPreamble.front(); }
  /// Present once the handshake has succeeded, and constant from then on.
  [[nodiscard]] const std::optional<Identity>& get_remote_identity() const { return remote_identity_; }

 private:
  static const BIO_METHOD* get_bio_method();
  Result<size_t> read_plaintext(std::span<char> plaintext);
  void write_record(std::string_view content);
  /// Takes the result of a libssl call that reads `input_`. A lack of input is no error.
  Result<void> check_status(int status);
  Result<void> verify_remote_identity();
  [[nodiscard]] Error describe_failure(int ssl_error) const;

  OpenSslPointer<SSL, SSL_free> ssl_;
  Side side_;
  std::string log_name_;
  std::string expected_name_;
  uint64_t records_per_key_;
  uint64_t record_count_ = 0;  ///< Sent with the current key.
  std::optional<Identity> remote_identity_;
  std::optional<char> first_byte_;
  bool has_failed_ = false;
  /// libssl writes nothing while it has received only a part of a handshake message, such as a session
  /// ticket.
  bool has_partial_message_ = false;
  bool has_unread_plaintext_ = false;
  std::string_view input_;
  std::string output_;
  std::string* output_target_ = &output_;  ///< The caller's buffer during `encrypt`.
};

}  // namespace rwal
