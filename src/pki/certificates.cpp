#include "pki/certificates.h"

#include <fcntl.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <random>

#include "pki/tls_context.h"
#include "platform/file_descriptor.h"

namespace rwal {
namespace {

using Bio = OpenSslPointer<BIO, BIO_free>;
using Key = OpenSslPointer<EVP_PKEY, EVP_PKEY_free>;
using Certificate = OpenSslPointer<X509, X509_free>;
/// OpenSSL object identifiers with their values.
using Fields = std::vector<std::pair<int, std::string>>;

constexpr const char* kAuthorityName = "ca";
constexpr std::chrono::days kAuthorityValidity{3650};
constexpr std::chrono::seconds kMaxClockSkew = std::chrono::hours(1);

struct Credentials {
  Key key;
  Certificate certificate;
};

uint64_t generate_serial_number() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1)(device);
}

bool is_ip_address(const std::string& host) {
  return OpenSslPointer<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free>(a2i_IPADDRESS(host.c_str())) != nullptr;
}

/// OpenSSL would parse a comma as the start of another name.
Result<void> validate_host(const std::string& host) {
  constexpr size_t kMaxHostLength = 253;
  if (host.find_first_not_of("0123456789abcdefABCDEF.:") == std::string::npos && is_ip_address(host))
    return {};
  const bool has_valid_characters = std::ranges::all_of(host, [](char character) {
    return std::isalnum(static_cast<unsigned char>(character)) != 0 ||
           std::string_view("-_.*").find(character) != std::string_view::npos;
  });
  if (has_valid_characters && !host.empty() && host.size() <= kMaxHostLength) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "host={:?} is not a DNS name of at most {} characters or an IP address, without a port",
                    host, kMaxHostLength);
}

std::string format_alternative_names(const CertificateRequest& request) {
  std::vector<std::string> names;
  names.reserve(request.hosts.size() + request.log_patterns.size());
  for (const std::string& host : request.hosts)
    names.push_back((is_ip_address(host) ? "IP:" : "DNS:") + host);
  for (const std::string& pattern : request.log_patterns)
    names.push_back(fmt::format("URI:{}{}", kLogPatternUriPrefix, pattern));
  return fmt::format("{}", fmt::join(names, ","));
}

/// The certificate is self-signed if `authority` is null.
Result<Credentials> generate_credentials(const Fields& subject, const Fields& extensions,
                                         std::chrono::seconds validity, const Credentials* authority) {
  Credentials credentials{Key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256")), Certificate(X509_new())};
  if (!credentials.key)
    return make_error(
        ErrorCode::kInvalidArgument,
        "cannot generate a P-256 key: {}; check the providers and default_properties in openssl.cnf",
        take_openssl_error());
  const Credentials& issuer = authority != nullptr ? *authority : credentials;
  X509* certificate = credentials.certificate.get();
  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), generate_serial_number());
  X509_gmtime_adj(X509_getm_notBefore(certificate), -kMaxClockSkew.count());
  X509_gmtime_adj(X509_getm_notAfter(certificate), validity.count());
  X509_set_pubkey(certificate, credentials.key.get());
  const auto reject_field = [](int id, const std::string& value) {
    return make_error(ErrorCode::kInvalidArgument, "invalid certificate field {}={:?}: {}", OBJ_nid2sn(id),
                      value, take_openssl_error());
  };
  for (const auto& [id, value] : subject) {
    const auto* bytes = reinterpret_cast<const unsigned char*>(value.c_str());
    if (X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), id, MBSTRING_UTF8, bytes, -1, -1, 0) !=
        1) {
      return reject_field(id, value);
    }
  }
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get()));
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer.certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()));
    if (!extension || X509_add_ext(certificate, extension.get(), -1) != 1) return reject_field(id, value);
  }
  if (X509_sign(certificate, issuer.key.get(), EVP_sha256()) <= 0) {
    return make_error(ErrorCode::kInvalidArgument, "cannot sign the certificate: {}", take_openssl_error());
  }
  return credentials;
}

Result<Credentials> read_credentials(const TlsOptions& paths) {
  const Bio key_file(BIO_new_file(paths.key_file.c_str(), "r"));
  const Bio certificate_file(BIO_new_file(paths.certificate_file.c_str(), "r"));
  if (key_file && certificate_file) {
    Credentials credentials{
        Key(PEM_read_bio_PrivateKey(key_file.get(), nullptr, nullptr, nullptr)),
        Certificate(PEM_read_bio_X509(certificate_file.get(), nullptr, nullptr, nullptr))};
    if (credentials.key && credentials.certificate) return credentials;
  }
  return make_error(ErrorCode::kInvalidArgument, "cannot read {} and {}: {}", paths.certificate_file,
                    paths.key_file, take_openssl_error());
}

/// Replaces `path` atomically. The temporary file has mode 0600 from its creation.
Result<void> replace_pem_file(const std::string& path, mode_t mode, const auto& write_pem) {
  std::string temporary_path = path + ".XXXXXX";
  if (const int descriptor = mkstemp(temporary_path.data()); descriptor >= 0) {
    const Bio file(BIO_new_fd(descriptor, BIO_CLOSE));
    if (write_pem(file.get()) == 1 && fchmod(descriptor, mode) == 0 && fsync(descriptor) == 0 &&
        rename(temporary_path.c_str(), path.c_str()) == 0) {
      return {};
    }
  }
  return make_error(ErrorCode::kIoError, "cannot write {}: {}", path, std::generic_category().message(errno));
}

Result<void> write_credentials(const Credentials& credentials, const TlsOptions& paths) {
  RWAL_RETURN_IF_ERROR(replace_pem_file(paths.key_file, 0600, [&](BIO* file) {
    return PEM_write_bio_PrivateKey(file, credentials.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  }));
  return replace_pem_file(paths.certificate_file, 0644,
                          [&](BIO* file) { return PEM_write_bio_X509(file, credentials.certificate.get()); });
}

/// Serializes the commands that check and then write the files of `directory`, until the result is destroyed.
Result<FileDescriptor> lock_directory(const std::filesystem::path& directory) {
  FileDescriptor descriptor(open((directory / ".").c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!descriptor.is_open()) {
    return make_error(ErrorCode::kInvalidArgument, "cannot open directory={}: {}", directory.string(),
                      std::generic_category().message(errno));
  }
  // NFS cannot lock a directory exclusively. Commands that run one after another need no lock.
  std::ignore = flock(descriptor.get(), LOCK_EX);
  return descriptor;
}

/// Also true for a dangling symbolic link, and if the status of `path` cannot be read.
bool may_exist(const std::string& path) {
  std::error_code ignored_error;
  return std::filesystem::symlink_status(path, ignored_error).type() != std::filesystem::file_type::not_found;
}

/// `X509_NAME_cmp` ignores letter case, which distinguishes logs and clients.
std::string format_subject(const Certificate& certificate) {
  const Bio text(BIO_new(BIO_s_mem()));
  X509_NAME_print_ex(text.get(), X509_get_subject_name(certificate.get()), 0,
                     ASN1_STRFLGS_RFC2253 | XN_FLAG_SEP_CPLUS_SPC);
  char* bytes = nullptr;
  const auto size = BIO_get_mem_data(text.get(), &bytes);
  std::string subject(bytes, bytes + size);
  for (const std::string& pattern : read_log_patterns(certificate.get())) subject += ", log=" + pattern;
  return subject;
}

/// Fails with kAlreadyExists unless `paths` are unused, or hold a certificate with the subject of `renewed`.
Result<void> check_replaceable(const TlsOptions& paths, const Certificate& renewed) {
  if (!may_exist(paths.key_file) && !may_exist(paths.certificate_file)) return {};
  const Bio file(BIO_new_file(paths.certificate_file.c_str(), "r"));
  const Certificate previous(file ? PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr) : nullptr);
  if (previous && format_subject(previous) == format_subject(renewed)) return {};
  const std::string owner = previous ? fmt::format("subject={:?}", format_subject(previous))
                                     : fmt::format("an unknown subject ({})", take_openssl_error());
  return make_error(ErrorCode::kAlreadyExists,
                    "{} and {} belong to {}, not to subject={:?}; renew them with their original options, "
                    "use another name or directory, or move both files away",
                    paths.certificate_file, paths.key_file, owner, format_subject(renewed));
}

}  // namespace

TlsOptions get_certificate_paths(const std::filesystem::path& directory, const std::string& name) {
  return {directory / fmt::format("{}.crt", kAuthorityName), directory / (name + ".crt"),
          directory / (name + ".key")};
}

Result<void> create_authority(const std::filesystem::path& directory) {
  const TlsOptions paths = get_certificate_paths(directory, kAuthorityName);
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error)
    return make_error(ErrorCode::kIoError, "cannot create {}: {}", directory.string(), error.message());
  RWAL_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_directory(directory));
  if (may_exist(paths.key_file) || may_exist(paths.certificate_file)) {
    return make_error(ErrorCode::kAlreadyExists, "directory={} already has a certificate authority",
                      directory.string());
  }
  const Fields subject = {{NID_commonName, fmt::format("rwal authority {:016x}", generate_serial_number())}};
  const Fields extensions = {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                             {NID_key_usage, "critical,keyCertSign"},
                             {NID_subject_key_identifier, "hash"}};
  RWAL_ASSIGN_OR_RETURN(const auto credentials,
                        generate_credentials(subject, extensions, kAuthorityValidity, nullptr));
  return write_credentials(credentials, paths);
}

Result<TlsOptions> issue_certificate(const std::filesystem::path& directory,
                                     const CertificateRequest& request) {
  for (const std::string& host : request.hosts) RWAL_RETURN_IF_ERROR(validate_host(host));
  if (request.name == kAuthorityName) {
    return make_error(ErrorCode::kInvalidArgument, "name={} is reserved for the authority", request.name);
  }
  RWAL_ASSIGN_OR_RETURN(const auto authority,
                        read_credentials(get_certificate_paths(directory, kAuthorityName)));
  const std::string unit = request.role + std::string(request.log_patterns.empty() ? "" : kListedRoleSuffix);
  Fields subject = {{NID_organizationName, request.log_name}, {NID_organizationalUnitName, unit}};
  // With authentication enabled, etcd's gateway rejects a client certificate that has a common name.
  if (request.role != "etcd" || !request.hosts.empty()) subject.emplace_back(NID_commonName, request.name);
  Fields extensions = {{NID_basic_constraints, "critical,CA:FALSE"},
                       {NID_key_usage, "critical,digitalSignature"},
                       {NID_ext_key_usage, "serverAuth,clientAuth"},
                       {NID_authority_key_identifier, "keyid"}};
  if (std::string names = format_alternative_names(request); !names.empty())
    extensions.emplace_back(NID_subject_alt_name, std::move(names));
  RWAL_ASSIGN_OR_RETURN(const auto credentials,
                        generate_credentials(subject, extensions, request.validity, &authority));
  TlsOptions paths = get_certificate_paths(directory, request.name);
  RWAL_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_directory(directory));
  RWAL_RETURN_IF_ERROR(check_replaceable(paths, credentials.certificate));
  RWAL_RETURN_IF_ERROR(write_credentials(credentials, paths));
  return paths;
}

}  // namespace rwal
