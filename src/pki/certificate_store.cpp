#include "pki/certificate_store.h"

#include "pki/openssl_guard.h"

namespace rwal {
namespace {

constexpr Duration kMinReloadInterval = std::chrono::milliseconds(100);
constexpr Duration kMaxReloadWait = std::chrono::milliseconds(20);

}  // namespace

/// Each SSL_CTX of the store holds a reference, because a connection can outlive the store.
struct CertificateStore::SharedDenyList {
  using Reference = std::shared_ptr<SharedDenyList>;

  static int get_data_index() {
    static const int kIndex = SSL_CTX_get_ex_new_index(
        0, nullptr, nullptr, nullptr, [](void*, void* reference, CRYPTO_EX_DATA*, int, int64_t, void*) {
          delete static_cast<Reference*>(reference);
        });
    return kIndex;
  }

  static int verify_certificate(X509_STORE_CTX* verifier, void* argument) {
    if (X509_verify_cert(verifier) != 1) return 0;
    const auto identity = read_identity(X509_STORE_CTX_get0_cert(verifier), ErrorCode::kPermissionDenied);
    auto& self = *static_cast<SharedDenyList*>(argument);
    const std::lock_guard lock(self.mutex);
    if (!identity || !self.list.contains(*identity)) return 1;
    X509_STORE_CTX_set_error(verifier, X509_V_ERR_CERT_REVOKED);
    return 0;
  }

  std::mutex mutex;
  DenyList list;
};

CertificateStore::CertificateStore(Options options)
    : options_(std::move(options)), deny_list_(std::make_shared<SharedDenyList>()) {}

Result<std::shared_ptr<CertificateStore>> CertificateStore::open(Options options) {
  std::shared_ptr<CertificateStore> store(new CertificateStore(std::move(options)));
  store->reload_time_ = TimePoint::clock::now() + kMinReloadInterval;
  RWAL_ASSIGN_OR_RETURN(store->context_, store->load_context());
  return store;
}

TlsContext CertificateStore::get_context() {
  if (options_.reloads_on_demand) reload_if_due();
  return copy_context();
}

Result<bool> CertificateStore::reload_files() {
  RWAL_ASSIGN_OR_RETURN(const PemFiles files, read_pem_files(options_.files));
  if (files == *copy_context().files) return false;
  RWAL_ASSIGN_OR_RETURN(TlsContext context, load_context());
  if (const int64_t now = std::time(nullptr); now < context.start_time || now >= context.expiry_time) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "certificate_file={} or its authority {}: the validity period is {} to {}",
        options_.files.certificate_file, now < context.start_time ? "is not valid yet" : "has expired",
        format_certificate_time(context.start_time), format_certificate_time(context.expiry_time));
  }
  if (const std::string log_name = copy_context().identity.log_name; context.identity.log_name != log_name) {
    return make_error(ErrorCode::kInvalidArgument, "certificate_file={} has log_name={}, expected {}",
                      options_.files.certificate_file, context.identity.log_name, log_name);
  }
  // If the previous certificate fails too, `ca_file` may have only the authority of the remote side.
  if (const TlsContext previous = copy_context(); !context.verification_error.empty() &&
                                                  previous.verification_error.empty() &&
                                                  std::time(nullptr) < previous.expiry_time) {
    return make_error(ErrorCode::kInvalidArgument,
                      "certificate_file={} fails verification against ca_file={}: {}",
                      options_.files.certificate_file, options_.files.ca_file, context.verification_error);
  }
  const std::lock_guard lock(context_mutex_);
  std::swap(context_, context);
  return true;
}

void CertificateStore::set_deny_list(DenyList deny_list) {
  const std::lock_guard lock(deny_list_->mutex);
  deny_list_->list = std::move(deny_list);
  ++deny_list_version_;
}

bool CertificateStore::is_revoked(const Identity& identity) const {
  const std::lock_guard lock(deny_list_->mutex);
  return deny_list_->list.contains(identity);
}

Result<TlsContext> CertificateStore::load_context() const {
  const OpenSslGuard guard;
  RWAL_RETURN_IF_ERROR(guard.check_usable());
  if (!options_.requires_role) return load_certificates(options_.files);
  RWAL_ASSIGN_OR_RETURN(TlsContext context, load_tls_context(options_.files, options_.expected_identity));
  SSL_CTX_set_ex_data(context.handle.get(), SharedDenyList::get_data_index(),
                      new SharedDenyList::Reference(deny_list_));
  SSL_CTX_set_cert_verify_callback(context.handle.get(), SharedDenyList::verify_certificate,
                                   deny_list_.get());
  return context;
}

void CertificateStore::reload_if_due() {
  const std::lock_guard lock(reload_mutex_);
  // Files that are being replaced are invalid for a moment, so an error only keeps the previous context.
  const auto finish_reload = [this](Duration timeout) {
    if (pending_reload_.valid() && pending_reload_.wait_for(timeout) != std::future_status::timeout)
      std::ignore = pending_reload_.get();
  };
  finish_reload({});
  const TimePoint now = TimePoint::clock::now();
  if (now < reload_time_ || pending_reload_.valid()) return;
  reload_time_ = now + kMinReloadInterval;
  // If no thread can be created, the reload runs on this one.
  pending_reload_ = std::async(std::launch::async | std::launch::deferred, [this] { return reload_files(); });
  finish_reload(kMaxReloadWait);
}

TlsContext CertificateStore::copy_context() {
  const std::lock_guard lock(context_mutex_);
  return context_;
}

}  // namespace rwal
