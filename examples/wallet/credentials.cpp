#include "credentials.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <condition_variable>
#include <ctime>
#include <fstream>
#include <sstream>
#include <utility>

namespace rwal::wallet {
namespace {

constexpr auto kReloadInterval = std::chrono::seconds(1);

/// Returns the field in UTF-8, whichever string type the certificate uses.
std::string get_subject_field(const X509* certificate, int field_id) {
  const X509_NAME* const subject = X509_get_subject_name(certificate);
  const int index = X509_NAME_get_index_by_NID(subject, field_id, -1);
  if (index < 0) return {};
  unsigned char* bytes = nullptr;
  const int size = ASN1_STRING_to_UTF8(&bytes, X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index)));
  std::string text(bytes, bytes + std::max(size, 0));
  OPENSSL_free(bytes);
  return text;
}

/// Returns an empty string for a missing file, which `create_tls_context` reports.
std::string read_pem_file(const std::string& path) {
  return (std::ostringstream() << std::ifstream(path).rdbuf()).str();
}

/// Returns true if a peer with the same `ca_file` accepts the certificate for the X509_PURPOSE `purpose`.
bool verify_own_certificate(SSL_CTX* context, int purpose) {
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(context, static_cast<void*>(&intermediates));
  const std::shared_ptr<X509_STORE_CTX> verifier(X509_STORE_CTX_new(), X509_STORE_CTX_free);
  if (!verifier || X509_STORE_CTX_init(verifier.get(), SSL_CTX_get_cert_store(context),
                                       SSL_CTX_get0_certificate(context), intermediates) != 1)
    return false;
  X509_STORE_CTX_set_flags(verifier.get(), X509_V_FLAG_PARTIAL_CHAIN);
  X509_STORE_CTX_set_purpose(verifier.get(), purpose);
  return X509_verify_cert(verifier.get()) == 1;
}

std::string format_serial_number(const X509* certificate) {
  const ASN1_INTEGER* const number = X509_get0_serialNumber(certificate);
  const unsigned char* const bytes = ASN1_STRING_get0_data(number);
  return fmt::format("{:02X}", fmt::join(bytes, bytes + ASN1_STRING_length(number), ""));
}

int64_t get_expiry_time(const X509* certificate) {
  std::tm fields{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &fields);
  return timegm(&fields);
}

bool is_within_validity_period(const X509* certificate) {
  return X509_cmp_current_time(X509_get0_notBefore(certificate)) < 0 &&
         X509_cmp_current_time(X509_get0_notAfter(certificate)) > 0;
}

/// Prints each failure once.
void report_reload(const Result<void>& result, std::string& last_message) {
  const std::string message = result ? "" : result.error().message;
  if (std::exchange(last_message, message) != message && !result)
    print_diagnostic("the previous contents stay in use: {}\n", message);
}

Result<std::shared_ptr<SSL_CTX>> create_tls_context(const TlsOptions& files) {
  ERR_clear_error();
  std::shared_ptr<SSL_CTX> owner(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* const context = owner.get();
  if (context == nullptr)
    return format_failure(ErrorCode::kInvalidArgument, "cannot create a TLS context: {}", take_error_text());
  // An encrypted key must fail instead of prompting on the terminal.
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return 0; });
  if (SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) != 1 ||
      SSL_CTX_load_verify_file(context, files.ca_file.c_str()) != 1 ||
      SSL_CTX_use_certificate_chain_file(context, files.certificate_file.c_str()) != 1 ||
      SSL_CTX_use_PrivateKey_file(context, files.key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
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

}  // namespace

Result<std::shared_ptr<TlsCredentials>> TlsCredentials::open(Options options) {
  std::shared_ptr<TlsCredentials> credentials(new TlsCredentials(std::move(options)));
  RWAL_RETURN_IF_ERROR(credentials->reload_certificates());
  RWAL_RETURN_IF_ERROR(credentials->reload_deny_list());
  credentials->thread_ = std::jthread(std::bind_front(&TlsCredentials::run_reloads, credentials.get()));
  return credentials;
}

std::shared_ptr<SSL_CTX> TlsCredentials::get_context() const {
  const std::scoped_lock lock(mutex_);
  return context_;
}

Result<void> TlsCredentials::authorize_peer(const X509* certificate, const X509* local_certificate) const {
  const std::string log_name = get_subject_field(certificate, NID_organizationName);
  const std::string expected_log_name = get_subject_field(local_certificate, NID_organizationName);
  if (log_name != expected_log_name) {
    return format_failure(ErrorCode::kPermissionDenied, "the certificate has log_name={:?}, expected {:?}",
                          log_name, expected_log_name);
  }
  RWAL_ASSIGN_OR_RETURN(
      const std::string role,
      get_certificate_role(certificate, options_.log_name.empty() ? log_name : options_.log_name,
                           options_.is_initial_log));
  const std::string name = get_subject_field(certificate, NID_commonName);
  const std::string serial_number = format_serial_number(certificate);
  if (const std::scoped_lock lock(mutex_);
      is_revoked_ && is_revoked_(name, serial_number, get_expiry_time(certificate))) {
    return format_failure(ErrorCode::kPermissionDenied,
                          "deny_list_file has revoked the certificate with name={:?} serial={}", name,
                          serial_number);
  }
  // Not the role `node`: only the log knows whether that node was removed.
  if (role == "write" || role == "admin" || std::ranges::count(options_.allowed_names, name) != 0) return {};
  return format_failure(ErrorCode::kPermissionDenied,
                        "the certificate with name={:?} has role={:?}, expected write or an allowed name",
                        name, role);
}

Result<void> TlsCredentials::reload_certificates() {
  const TlsOptions& files = options_.files;
  const std::array contents{read_pem_file(files.ca_file), read_pem_file(files.certificate_file),
                            read_pem_file(files.key_file)};
  const bool is_renewal = get_context() != nullptr;
  if (is_renewal && contents == file_contents_) return {};
  RWAL_ASSIGN_OR_RETURN(auto context, create_tls_context(files));
  if (is_renewal && !is_within_validity_period(SSL_CTX_get0_certificate(context.get()))) {
    return format_failure(ErrorCode::kInvalidArgument,
                          "certificate_file={:?} has expired or is not valid yet", files.certificate_file);
  }
  if (is_renewal) {
    const auto get_log_name = [](const std::shared_ptr<SSL_CTX>& source) {
      return get_subject_field(SSL_CTX_get0_certificate(source.get()), NID_organizationName);
    };
    if (get_log_name(context) != get_log_name(get_context())) {
      return format_failure(ErrorCode::kInvalidArgument,
                            "certificate_file={:?} has log_name={:?}, expected {:?}", files.certificate_file,
                            get_log_name(context), get_log_name(get_context()));
    }
  }
  for (const int purpose : {X509_PURPOSE_SSL_CLIENT, X509_PURPOSE_SSL_SERVER}) {
    if (is_renewal && verify_own_certificate(get_context().get(), purpose) &&
        !verify_own_certificate(context.get(), purpose)) {
      return format_failure(ErrorCode::kInvalidArgument,
                            "certificate_file={:?} fails verification against ca_file={:?}",
                            files.certificate_file, files.ca_file);
    }
  }
  file_contents_ = contents;
  const std::scoped_lock lock(mutex_);
  context_.swap(context);
  return {};
}

Result<void> TlsCredentials::reload_deny_list() {
  if (options_.deny_list_file.empty()) return {};
  RWAL_ASSIGN_OR_RETURN(ExactRevocationCheck is_revoked, load_deny_list_());
  const std::scoped_lock lock(mutex_);
  is_revoked_.swap(is_revoked);
  ++reload_count_;
  return {};
}

void TlsCredentials::run_reloads(const std::stop_token& stop_token) {
  std::mutex sleep_mutex;
  std::condition_variable_any stop_requested;
  std::string certificate_message;
  std::string deny_list_message;
  for (std::unique_lock lock(sleep_mutex); !stop_requested.wait_for(
           lock, stop_token, kReloadInterval, [&] { return stop_token.stop_requested(); });) {
    report_reload(reload_certificates(), certificate_message);
    report_reload(reload_deny_list(), deny_list_message);
  }
}

std::string take_error_text() {
  std::array<char, 256> text{};
  ERR_error_string_n(ERR_get_error(), text.data(), text.size());
  ERR_clear_error();
  return text.data();
}

}  // namespace rwal::wallet
