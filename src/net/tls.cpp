#include "net/tls.h"

#include <algorithm>
#include <array>

#include "pki/openssl_guard.h"

namespace rwal {
namespace {

constexpr size_t kMaxRecordContentBytes = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr std::array kCertificateAlerts{
    SSL_AD_BAD_CERTIFICATE,     SSL_AD_UNSUPPORTED_CERTIFICATE, SSL_AD_CERTIFICATE_REVOKED,
    SSL_AD_CERTIFICATE_EXPIRED, SSL_AD_CERTIFICATE_UNKNOWN,     SSL_AD_UNKNOWN_CA,
    SSL_AD_ACCESS_DENIED,       SSL_AD_DECRYPT_ERROR,           SSL_AD_CERTIFICATE_REQUIRED};

/// `SSL_get_error` needs an error queue that was empty before the call. Clearing costs more than this check.
void clear_error_queue() {
  if (ERR_peek_error() != 0) ERR_clear_error();
}

}  // namespace

TlsSession::TlsSession(const TlsContext& context, Side side, uint64_t records_per_key)
    : side_(side), log_name_(context.identity.log_name), records_per_key_(records_per_key) {
  const OpenSslGuard guard;
  if (!guard.check_usable()) return;
  OpenSslPointer<BIO, BIO_free> bio(BIO_new(get_bio_method()));
  if (bio) ssl_.reset(SSL_new(context.handle.get()));
  if (!ssl_) return;
  BIO_set_data(bio.get(), this);
  SSL_set_bio(ssl_.get(), bio.get(), bio.get());
  std::ignore = bio.release();
  if (side == Side::kServer) {
    SSL_set_accept_state(ssl_.get());
  } else {
    // Returns for lack of input, with the ClientHello in `output_`.
    std::ignore = SSL_connect(ssl_.get());
  }
}

TlsSession::~TlsSession() {
  const OpenSslGuard guard;
  if (SSL* ssl = ssl_.release(); guard.check_usable()) SSL_free(ssl);
}

Result<size_t> TlsSession::decrypt(std::string_view& ciphertext, std::span<char> plaintext) {
  if (ciphertext.empty() && !has_unread_plaintext_) return 0;
  if (!first_byte_) first_byte_ = ciphertext.front();
  if (is_remote_plaintext()) {
    return make_error({ErrorCode::kPermissionDenied,
                       side_ == Side::kServer
                           ? "the node requires TLS and a client certificate, but the connection has neither"
                           : "a TLS certificate is configured, but the node does not use TLS"});
  }
  const OpenSslGuard guard;
  RWAL_RETURN_IF_ERROR(guard.check_usable());
  if (!ssl_) return make_error({ErrorCode::kUnavailable, "TLS failed: cannot allocate a session"});
  clear_error_queue();
  input_ = ciphertext;
  const Result<size_t> size = read_plaintext(plaintext);
  ciphertext = std::exchange(input_, {});
  return size;
}

Result<size_t> TlsSession::read_plaintext(std::span<char> plaintext) {
  if (!remote_identity_) {
    const int status = SSL_do_handshake(ssl_.get());
    RWAL_RETURN_IF_ERROR(check_status(status));
    if (status != 1) return 0;
    record_count_ = 0;
    RWAL_RETURN_IF_ERROR(verify_remote_identity());
  }
  size_t size = 0;
  RWAL_RETURN_IF_ERROR(check_status(SSL_read_ex(ssl_.get(), plaintext.data(), plaintext.size(), &size)));
  has_unread_plaintext_ = SSL_pending(ssl_.get()) > 0;
  has_partial_message_ = SSL_in_init(ssl_.get()) != 0;
  return size;
}

Result<void> TlsSession::check_status(int status) {
  const int error = SSL_get_error(ssl_.get(), status);
  if (error == SSL_ERROR_NONE || error == SSL_ERROR_WANT_READ) return {};
  has_failed_ = true;
  return make_error(describe_failure(error));
}

std::string_view TlsSession::encrypt(std::span<const std::string_view> plaintext, std::string& buffer) {
  buffer.assign(output_);
  std::string().swap(output_);
  const OpenSslGuard guard;
  has_failed_ |= !guard.check_usable();
  output_target_ = &buffer;
  // libssl has no vectored write, so the parts of one record are concatenated.
  std::array<char, kMaxRecordContentBytes> content;  // NOLINT(*-member-init)
  size_t content_size = 0;
  for (const std::string_view& part : plaintext) {
    for (std::string_view bytes = part; !bytes.empty();) {
      const std::string_view prefix = bytes.substr(0, content.size() - content_size);
      bytes.remove_prefix(prefix.size());
      if (content_size == 0 && (prefix.size() == content.size() || &part == &plaintext.back())) {
        write_record(prefix);
        continue;
      }
      content_size += prefix.copy(content.data() + content_size, prefix.size());
      if (content_size == content.size()) write_record({content.data(), std::exchange(content_size, 0)});
    }
  }
  if (content_size > 0) write_record({content.data(), content_size});
  output_target_ = &output_;
  return buffer;
}

void TlsSession::write_record(std::string_view content) {
  size_t size = 0;
  has_failed_ = has_failed_ || SSL_write_ex(ssl_.get(), content.data(), content.size(), &size) != 1;
  if (has_failed_ || record_count_ + 1 < records_per_key_) return;
  has_failed_ =
      SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1 || SSL_do_handshake(ssl_.get()) != 1;
  record_count_ = 0;
}

// OpenSSL's memory BIO would add a copy in each direction, and keep its largest size for each connection.
const BIO_METHOD* TlsSession::get_bio_method() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "rwal");
    BIO_meth_set_read_ex(method, [](BIO* bio, char* buffer, size_t capacity, size_t* size) {
      std::string_view& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
      *size = input.copy(buffer, capacity);
      input.remove_prefix(*size);
      BIO_set_retry_read(bio);
      return *size > 0 ? 1 : 0;
    });
    BIO_meth_set_write_ex(method, [](BIO* bio, const char* bytes, size_t size, size_t* written_size) {
      auto& session = *static_cast<TlsSession*>(BIO_get_data(bio));
      session.output_target_->append(bytes, size);
      ++session.record_count_;  // After the handshake, libssl writes each record separately.
      *written_size = size;
      return 1;
    });
    BIO_meth_set_ctrl(method, [](BIO*, int command, int64_t, void*) -> int64_t {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return method;
  }();
  return kMethod;
}

Result<void> TlsSession::verify_remote_identity() {
  RWAL_ASSIGN_OR_RETURN(const Identity identity,
                        read_identity(SSL_get0_peer_certificate(ssl_.get()), ErrorCode::kPermissionDenied));
  const bool is_server = side_ == Side::kServer;
  const bool is_valid = identity.log_name == log_name_ && (is_server || identity.role == AccessRole::kNode);
  if (is_valid && !expected_name_.empty() && identity.name != expected_name_) {
    return make_error(ErrorCode::kPermissionDenied, "the server certificate has {}, expected name={}",
                      format_identity(identity), expected_name_);
  }
  // A server still encrypts the reason of its rejection. A client must not reveal its queued messages.
  if (is_valid || is_server) remote_identity_ = identity;
  if (is_valid) return {};
  return make_error(ErrorCode::kPermissionDenied, "the {} certificate has {}, expected {}log_name={}",
                    is_server ? "client" : "server", format_identity(identity), is_server ? "" : "role=node ",
                    log_name_);
}

Error TlsSession::describe_failure(int ssl_error) const {
  if (ssl_error == SSL_ERROR_ZERO_RETURN) return {ErrorCode::kUnavailable, "closed by the remote side"};
  const int alert = ERR_GET_REASON(ERR_peek_error()) - SSL_AD_REASON_OFFSET;
  const std::string reason = take_openssl_error();
  if (const auto result = SSL_get_verify_result(ssl_.get()); result != X509_V_OK) {
    return format_error(ErrorCode::kPermissionDenied,
                        "the remote certificate fails verification against {}: {}",
                        result == X509_V_ERR_CERT_REVOKED ? "deny_list_file" : "ca_file",
                        X509_verify_cert_error_string(result));
  }
  if (alert == SSL_AD_HANDSHAKE_FAILURE) {
    return format_error(ErrorCode::kPermissionDenied,
                        "the remote side accepts no cipher suite, group or signature algorithm of the local "
                        "OpenSSL policy: {}",
                        reason);
  }
  if (std::ranges::count(kCertificateAlerts, alert) > 0)
    return format_error(ErrorCode::kPermissionDenied, "the remote side rejected the local certificate: {}",
                        reason);
  return format_error(remote_identity_ ? ErrorCode::kUnavailable : ErrorCode::kPermissionDenied,
                      "TLS failed: {}", reason);
}

}  // namespace rwal
