#include "pki/tls_context.h"

#include <fmt/chrono.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <sstream>

namespace rwal {
namespace {

constexpr uint64_t kMaxFileBytes = 16 * kMiB;

/// Returns the field in UTF-8, whichever string type the certificate uses.
std::string read_subject_field(const X509* certificate, int field_id) {
  const X509_NAME* subject = X509_get_subject_name(certificate);
  const int index = X509_NAME_get_index_by_NID(subject, field_id, -1);
  if (index < 0) return {};
  unsigned char* bytes = nullptr;
  const int size = ASN1_STRING_to_UTF8(&bytes, X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index)));
  std::string text(bytes, bytes + std::max(size, 0));
  OPENSSL_free(bytes);
  return text;
}

Result<void> check_loaded(int status, std::string_view key, const std::string& path,
                          std::string_view expected_content) {
  if (status == 1) return {};
  return make_error(ErrorCode::kInvalidArgument, "cannot load {}={}: {}; expected {}", key, path,
                    take_openssl_error(), expected_content);
}

/// OpenSSL otherwise fills this cache during the first handshakes, and publishes it with atomic operations
/// that ThreadSanitizer cannot see in an uninstrumented library.
void cache_authority_extensions(const SSL_CTX* context) {
  const auto* objects = X509_STORE_get0_objects(SSL_CTX_get_cert_store(context));
  for (int index = 0; index < sk_X509_OBJECT_num(objects); ++index) {
    if (X509* certificate = X509_OBJECT_get0_X509(sk_X509_OBJECT_value(objects, index)))
      X509_get_extension_flags(certificate);
  }
}

std::string read_serial_number(const X509* certificate) {
  const ASN1_INTEGER* number = X509_get0_serialNumber(certificate);
  const unsigned char* bytes = ASN1_STRING_get0_data(number);
  return normalize_serial_number(
      fmt::format("{:02X}", fmt::join(bytes, bytes + ASN1_STRING_length(number), "")));
}

int64_t convert_time(const ASN1_TIME* time) {
  std::tm fields{};
  ASN1_TIME_to_tm(time, &fields);
  return timegm(&fields);
}

/// Sets the validity period, and `verification_error` if the chain is invalid for the X509_PURPOSE `purpose`.
void verify_own_chain(TlsContext& context, int purpose) {
  SSL_CTX* handle = context.handle.get();
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(handle, static_cast<void*>(&intermediates));
  const OpenSslPointer<X509_STORE_CTX, X509_STORE_CTX_free> verifier(X509_STORE_CTX_new());
  X509_STORE_CTX_init(verifier.get(), SSL_CTX_get_cert_store(handle), SSL_CTX_get0_certificate(handle),
                      intermediates);
  X509_STORE_CTX_set_flags(verifier.get(), X509_V_FLAG_PARTIAL_CHAIN);
  X509_STORE_CTX_set_purpose(verifier.get(), purpose);
  // A failed verification also builds the chain, as far as the files have the issuers.
  if (X509_verify_cert(verifier.get()) != 1)
    context.verification_error = X509_verify_cert_error_string(X509_STORE_CTX_get_error(verifier.get()));
  ERR_clear_error();
  const auto* chain = X509_STORE_CTX_get0_chain(verifier.get());
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    const X509* certificate = sk_X509_value(chain, index);
    context.start_time = std::max(context.start_time, convert_time(X509_get0_notBefore(certificate)));
    context.expiry_time = std::min(context.expiry_time, convert_time(X509_get0_notAfter(certificate)));
  }
}

/// Keeps the cipher suites of the system's policy. AES-128-GCM, the fastest, is first if it is among them.
Result<void> order_cipher_suites(SSL_CTX* context) {
  std::vector<std::string_view> names;
  const auto* ciphers = SSL_CTX_get_ciphers(context);
  for (int index = 0; index < sk_SSL_CIPHER_num(ciphers); ++index) {
    const SSL_CIPHER* cipher = sk_SSL_CIPHER_value(ciphers, index);
    if (SSL_CIPHER_get_kx_nid(cipher) != NID_kx_any) continue;  // Not TLS 1.3.
    const bool is_preferred = SSL_CIPHER_get_id(cipher) == TLS1_3_CK_AES_128_GCM_SHA256;
    names.insert(is_preferred ? names.begin() : names.end(), SSL_CIPHER_get_name(cipher));
  }
  const auto max_version = SSL_CTX_get_max_proto_version(context);
  if (names.empty() || (max_version != 0 && max_version < TLS1_3_VERSION) ||
      (SSL_CTX_get_options(context) & SSL_OP_NO_TLSv1_3) != 0) {
    return make_error({ErrorCode::kInvalidArgument,
                       "the OpenSSL policy does not permit TLS 1.3: check MaxProtocol, Protocol and "
                       "Ciphersuites in openssl.cnf"});
  }
  SSL_CTX_set_ciphersuites(context, fmt::format("{}", fmt::join(names, ":")).c_str());
  return {};
}

Result<std::shared_ptr<SSL_CTX>> create_handle(const TlsOptions& options) {
  ERR_clear_error();
  std::shared_ptr<SSL_CTX> handle(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* context = handle.get();
  if (context == nullptr) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "cannot create a TLS context: {}; check the providers and default_properties in openssl.cnf",
        take_openssl_error());
  }
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // Without session resumption, each connection verifies a certificate against the current authority.
  // Release 0.2 also closes a connection on which it receives a ticket.
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  // Each certificate of ca_file is a trust anchor, also an intermediate authority.
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context), X509_V_FLAG_PARTIAL_CHAIN);
  // An encrypted key must fail instead of prompting on the terminal.
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return 0; });

  const auto& [ca_file, certificate_file, key_file] = options;
  ERR_clear_error();
  RWAL_RETURN_IF_ERROR(check_loaded(SSL_CTX_load_verify_file(context, ca_file.c_str()), "ca_file", ca_file,
                                    "PEM certificates"));
  cache_authority_extensions(context);
  RWAL_RETURN_IF_ERROR(check_loaded(SSL_CTX_use_certificate_chain_file(context, certificate_file.c_str()),
                                    "certificate_file", certificate_file, "a PEM certificate"));
  const std::string expected_key = "the unencrypted PEM key of certificate_file=" + certificate_file;
  RWAL_RETURN_IF_ERROR(check_loaded(SSL_CTX_use_PrivateKey_file(context, key_file.c_str(), SSL_FILETYPE_PEM),
                                    "key_file", key_file, expected_key));
  RWAL_RETURN_IF_ERROR(check_loaded(SSL_CTX_check_private_key(context), "key_file", key_file, expected_key));
  return handle;
}

}  // namespace

Result<std::string> read_credential_file(std::string_view key, const std::string& path) {
  std::error_code error;
  if (const uint64_t size = std::filesystem::file_size(path, error); !error) {
    const std::ifstream file(path);
    if (file && size <= kMaxFileBytes) return (std::ostringstream() << file.rdbuf()).str();
    error.assign(file ? EFBIG : errno, std::generic_category());
  }
  return make_error(ErrorCode::kInvalidArgument, "cannot load {}={}: {}", key, path, error.message());
}

Result<PemFiles> read_pem_files(const TlsOptions& options) {
  PemFiles files;
  RWAL_ASSIGN_OR_RETURN(files.authorities, read_credential_file("ca_file", options.ca_file));
  RWAL_ASSIGN_OR_RETURN(files.certificate,
                        read_credential_file("certificate_file", options.certificate_file));
  RWAL_ASSIGN_OR_RETURN(files.key, read_credential_file("key_file", options.key_file));
  return files;
}

Result<TlsContext> load_certificates(const TlsOptions& options) {
  RWAL_ASSIGN_OR_RETURN(const PemFiles previous_files, read_pem_files(options));
  RWAL_ASSIGN_OR_RETURN(auto handle, create_handle(options));
  RWAL_ASSIGN_OR_RETURN(PemFiles files, read_pem_files(options));
  if (files != previous_files) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the files of certificate_file={} changed while they were loaded",
                      options.certificate_file);
  }
  TlsContext context{.handle = std::move(handle), .files = std::make_shared<PemFiles>(std::move(files))};
  verify_own_chain(context, X509_PURPOSE_SSL_CLIENT);
  return context;
}

Result<TlsContext> load_tls_context(const TlsOptions& options,
                                    const std::optional<Identity>& expected_identity) {
  RWAL_ASSIGN_OR_RETURN(TlsContext context, load_certificates(options));
  RWAL_RETURN_IF_ERROR(order_cipher_suites(context.handle.get()));
  RWAL_ASSIGN_OR_RETURN(context.identity, read_identity(SSL_CTX_get0_certificate(context.handle.get()),
                                                        ErrorCode::kInvalidArgument));
  if (context.identity.role == AccessRole::kNode) verify_own_chain(context, X509_PURPOSE_SSL_SERVER);
  if (expected_identity && context.identity != *expected_identity) {
    return make_error(ErrorCode::kInvalidArgument, "certificate_file={} has {}, expected {}",
                      options.certificate_file, format_identity(context.identity),
                      format_identity(*expected_identity));
  }
  return context;
}

Result<Identity> read_identity(const X509* certificate, ErrorCode error_code) {
  std::string role_name = read_subject_field(certificate, NID_organizationalUnitName);
  const bool lists_logs = role_name.ends_with(kListedRoleSuffix);
  if (lists_logs) role_name.resize(role_name.size() - kListedRoleSuffix.size());
  const auto role = parse_access_role(role_name);
  std::string name = read_subject_field(certificate, NID_commonName);
  if (!role)
    return make_error(error_code, "invalid OU field in the certificate of name={}: {}", name,
                      role.error().message);
  std::vector<std::string> log_patterns = read_log_patterns(certificate);
  if (lists_logs == log_patterns.empty() || (lists_logs && *role == AccessRole::kNode)) {
    return make_error(
        error_code,
        "the certificate of name={} must have both an OU that ends with {} and a URI that starts "
        "with {}, or neither; that of a node has neither",
        name, kListedRoleSuffix, kLogPatternUriPrefix);
  }
  return Identity{read_subject_field(certificate, NID_organizationName),
                  *role,
                  std::move(name),
                  read_serial_number(certificate),
                  convert_time(X509_get0_notAfter(certificate)),
                  std::move(log_patterns)};
}

std::vector<std::string> read_log_patterns(const X509* certificate) {
  const OpenSslPointer<GENERAL_NAMES, GENERAL_NAMES_free> names(
      static_cast<GENERAL_NAMES*>(X509_get_ext_d2i(certificate, NID_subject_alt_name, nullptr, nullptr)));
  std::vector<std::string> patterns;
  for (int index = 0; index < sk_GENERAL_NAME_num(names.get()); ++index) {
    int type = 0;
    const auto* text = static_cast<const ASN1_STRING*>(
        GENERAL_NAME_get0_value(sk_GENERAL_NAME_value(names.get(), index), &type));
    if (type != GEN_URI) continue;
    const std::string uri(ASN1_STRING_get0_data(text),
                          ASN1_STRING_get0_data(text) + ASN1_STRING_length(text));
    if (uri.starts_with(kLogPatternUriPrefix)) patterns.push_back(uri.substr(kLogPatternUriPrefix.size()));
  }
  std::ranges::sort(patterns);
  return patterns;
}

std::set<std::string> list_authority_keys(const TlsContext& context) {
  STACK_OF(X509)* stack = X509_STORE_get1_all_certs(SSL_CTX_get_cert_store(context.handle.get()));
  std::vector<OpenSslPointer<X509, X509_free>> authorities;
  while (X509* authority = sk_X509_pop(stack)) authorities.emplace_back(authority);
  sk_X509_free(stack);
  std::set<std::string> keys;
  for (const auto& authority : authorities) {
    const auto is_subordinate = [&](const auto& other) {
      return (X509_get_extension_flags(other.get()) & EXFLAG_SI) == 0 &&
             X509_check_issued(authority.get(), other.get()) == X509_V_OK;
    };
    if (std::ranges::any_of(authorities, is_subordinate)) continue;
    const ASN1_BIT_STRING* key = X509_get0_pubkey_bitstr(authority.get());
    keys.emplace(ASN1_STRING_get0_data(key), ASN1_STRING_get0_data(key) + ASN1_STRING_length(key));
  }
  return keys;
}

std::string format_certificate_time(int64_t unix_time) {
  return fmt::format("{:%FT%T}Z", fmt::gmtime(unix_time));
}

}  // namespace rwal
