#include "tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>

namespace rwal::wallet {
namespace {

bool has_certificate_alert() {
  const int alert = ERR_GET_REASON(ERR_peek_error()) - SSL_AD_REASON_OFFSET;
  return alert == SSL_AD_BAD_CERTIFICATE || alert == SSL_AD_CERTIFICATE_EXPIRED || alert == SSL_AD_UNKNOWN_CA;
}

}  // namespace

TlsSession::TlsSession(std::shared_ptr<const TlsCredentials> credentials, bool is_client)
    : credentials_(std::move(credentials)),
      session_(SSL_new(credentials_->get_context().get()), SSL_free),
      reload_count_(credentials_->get_reload_count()) {
  if (!session_) throw std::bad_alloc();
  SSL_set_verify(session_.get(), SSL_get_verify_mode(session_.get()), verify_certificate);
  SSL_set_bio(session_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  is_client ? SSL_set_connect_state(session_.get()) : SSL_set_accept_state(session_.get());
}

/// A refusal within the handshake sends the peer an alert.
int TlsSession::verify_certificate(int is_valid, X509_STORE_CTX* verifier) {
  if (is_valid == 0 || X509_STORE_CTX_get_error_depth(verifier) != 0) return is_valid;
  const auto* session =
      static_cast<SSL*>(X509_STORE_CTX_get_ex_data(verifier, SSL_get_ex_data_X509_STORE_CTX_idx()));
  auto& self = *static_cast<TlsSession*>(SSL_get_ex_data(session, 0));
  self.authorization_ =
      self.credentials_->authorize_peer(X509_STORE_CTX_get0_cert(verifier), SSL_get_certificate(session));
  if (!self.authorization_) X509_STORE_CTX_set_error(verifier, X509_V_ERR_CERT_REJECTED);
  return self.authorization_ ? 1 : 0;
}

Result<void> TlsSession::decrypt_bytes(std::string_view ciphertext, std::string& plaintext) {
  SSL* const session = session_.get();
  if (!ciphertext.empty() && BIO_write(SSL_get_rbio(session), ciphertext.data(), ciphertext.size()) <= 0)
    return format_failure(ErrorCode::kIoError, "cannot buffer TLS records: {}", take_error_text());
  if (!is_established_) SSL_set_ex_data(session, 0, this);  // This object may have moved.
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;
  for (size_t size = 0; SSL_read_ex(session, record.data(), record.size(), &size) == 1;)
    plaintext.append(record.data(), size);
  RWAL_RETURN_IF_ERROR(authorization_);
  if (SSL_get_error(session, 0) != SSL_ERROR_WANT_READ) {
    if (has_certificate_alert()) {
      return format_failure(ErrorCode::kPermissionDenied, "the peer refused the local certificate: {}",
                            take_error_text());
    }
    return format_failure(is_established_ ? ErrorCode::kUnavailable : ErrorCode::kPermissionDenied,
                          "TLS has ended: {}", take_error_text());
  }
  is_established_ = is_established_ || SSL_is_init_finished(session) != 0;
  const uint64_t reload_count = credentials_->get_reload_count();
  if (!is_established_ || reload_count == reload_count_) return {};
  reload_count_ = reload_count;
  return credentials_->authorize_peer(SSL_get0_peer_certificate(session), SSL_get_certificate(session));
}

Result<void> TlsSession::encrypt_bytes(std::string& bytes) {
  if (!bytes.empty() && SSL_write(session_.get(), bytes.data(), bytes.size()) <= 0)
    return format_failure(ErrorCode::kIoError, "cannot encrypt byte_count={}: {}", bytes.size(),
                          take_error_text());
  BIO* const output = SSL_get_wbio(session_.get());
  bytes.resize(BIO_ctrl_pending(output));
  BIO_read(output, bytes.data(), bytes.size());
  return {};
}

bool TlsSession::has_output() const { return BIO_ctrl_pending(SSL_get_wbio(session_.get())) != 0; }

}  // namespace rwal::wallet
