#include "tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>

namespace rwal::wallet {
namespace {

std::string get_subject_field(const X509* certificate, int field_id) {
  std::array<char, 256> text{};
  const int size =
      X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), field_id, text.data(), text.size());
  return {text.data(), static_cast<size_t>(std::max(size, 0))};
}

/// Also clears the thread's error queue, as `SSL_get_error` requires for the next call.
std::string take_error_text() {
  std::array<char, 256> text{};
  ERR_error_string_n(ERR_get_error(), text.data(), text.size());
  ERR_clear_error();
  return text.data();
}

Result<void> authorize_peer(const SSL* session, const std::vector<std::string>& allowed_names) {
  const X509* const certificate = SSL_get0_peer_certificate(session);
  const std::string log_name = get_subject_field(certificate, NID_organizationName);
  const std::string expected_log_name = get_subject_field(SSL_get_certificate(session), NID_organizationName);
  if (log_name != expected_log_name) {
    return format_failure(ErrorCode::kPermissionDenied, "the certificate has log_name={:?}, expected {:?}",
                          log_name, expected_log_name);
  }
  const std::string role = get_subject_field(certificate, NID_organizationalUnitName);
  const std::string name = get_subject_field(certificate, NID_commonName);
  if (role == "write" || role == "admin" || role == "node" || std::ranges::count(allowed_names, name) != 0)
    return {};
  return format_failure(ErrorCode::kPermissionDenied,
                        "the certificate with name={:?} has role={:?}, expected write or an allowed name",
                        name, role);
}

}  // namespace

Result<std::shared_ptr<SSL_CTX>> create_tls_context(const TlsOptions& files) {
  std::shared_ptr<SSL_CTX> owner(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* const context = owner.get();
  if (context == nullptr || SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) != 1 ||
      SSL_CTX_load_verify_file(context, files.ca_file.c_str()) != 1 ||
      SSL_CTX_use_certificate_chain_file(context, files.certificate_file.c_str()) != 1 ||
      SSL_CTX_use_PrivateKey_file(context, files.key_file.c_str(), SSL_FILETYPE_PEM) != 1) {
    return format_failure(ErrorCode::kInvalidArgument,
                          "cannot load ca_file={:?} certificate_file={:?} key_file={:?}: {}", files.ca_file,
                          files.certificate_file, files.key_file, take_error_text());
  }
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // As for rwal itself, `ca_file` may hold an intermediate authority without its root.
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context), X509_V_FLAG_PARTIAL_CHAIN);
  // The peer has the authority already, so the handshake need not send and parse it.
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_num_tickets(context, 0);
  return owner;
}

TlsSession::TlsSession(SSL_CTX& context, bool is_client, std::vector<std::string> allowed_names)
    : session_(SSL_new(&context), SSL_free), allowed_names_(std::move(allowed_names)) {
  if (!session_) throw std::bad_alloc();
  SSL_set_bio(session_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  is_client ? SSL_set_connect_state(session_.get()) : SSL_set_accept_state(session_.get());
}

Result<void> TlsSession::decrypt_bytes(std::string_view ciphertext, std::string& plaintext) {
  SSL* const session = session_.get();
  if (!ciphertext.empty() && BIO_write(SSL_get_rbio(session), ciphertext.data(), ciphertext.size()) <= 0)
    return format_failure(ErrorCode::kIoError, "cannot buffer TLS records: {}", take_error_text());
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;
  for (size_t size = 0; SSL_read_ex(session, record.data(), record.size(), &size) == 1;)
    plaintext.append(record.data(), size);
  if (SSL_get_error(session, 0) != SSL_ERROR_WANT_READ) {
    return format_failure(is_established_ ? ErrorCode::kUnavailable : ErrorCode::kPermissionDenied,
                          "TLS has ended: {}", take_error_text());
  }
  if (is_established_ || SSL_is_init_finished(session) == 0) return {};
  RWAL_RETURN_IF_ERROR(authorize_peer(session, allowed_names_));
  is_established_ = true;
  return {};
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
