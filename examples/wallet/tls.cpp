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

}  // namespace

Result<std::shared_ptr<SSL_CTX>> create_tls_context(const TlsOptions& files) {
  std::shared_ptr<SSL_CTX> owner(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* const context = owner.get();
  if (context == nullptr || SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) != 1 ||
      SSL_CTX_load_verify_file(context, files.ca_file.c_str()) != 1 ||
      SSL_CTX_use_certificate_chain_file(context, files.certificate_file.c_str()) != 1 ||
      SSL_CTX_use_PrivateKey_file(context, files.key_file.c_str(), SSL_FILETYPE_PEM) != 1) {
    std::array<char, 256> reason{};
    ERR_error_string_n(ERR_get_error(), reason.data(), reason.size());
    return format_failure(ErrorCode::kInvalidArgument,
                          "cannot load ca_file={:?} certificate_file={:?} key_file={:?}: {}", files.ca_file,
                          files.certificate_file, files.key_file, reason.data());
  }
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // As for rwal itself, `ca_file` may hold an intermediate authority without its root.
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context), X509_V_FLAG_PARTIAL_CHAIN);
  SSL_CTX_set_num_tickets(context, 0);
  return owner;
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

}  // namespace rwal::wallet
