#include "rwal/revocation.h"

#include "config/config.h"
#include "pki/effective_deny_list.h"
#include "pki/tls_context.h"

namespace rwal {
namespace {

Result<DenyList> parse_file_text(const std::string& path, const std::string& text) {
  Result<DenyList> list = parse_deny_list(text);
  if (!list) return make_error(list.error().code, "deny_list_file={}: {}", path, list.error().message);
  return list;
}

Result<DenyList> read_deny_list(const std::string& path) {
  RWAL_ASSIGN_OR_RETURN(const std::string text, read_credential_file("deny_list_file", path));
  return parse_file_text(path, text);
}

ExactRevocationCheck create_exact_check(DenyList list) {
  return [entries = std::move(list)](const std::string& name, const std::string& serial_number,
                                     int64_t expiry_time) {
    return entries.contains(
        {.name = name, .serial_number = normalize_serial_number(serial_number), .expiry_time = expiry_time});
  };
}

Result<ExactRevocationCheck> reload_entries(const std::string& path, EffectiveDenyList& list) {
  RWAL_ASSIGN_OR_RETURN(const std::string text, read_credential_file("deny_list_file", path));
  RWAL_ASSIGN_OR_RETURN(const DenyList file_entries, parse_file_text(path, text));
  list.update_entries(file_entries, /*allows_removal=*/!text.empty(), std::chrono::steady_clock::now());
  return create_exact_check(list.get_entries());
}

}  // namespace

Result<std::string> get_certificate_role(const x509_st* certificate, const std::string& log_name,
                                         bool is_initial_log) {
  RWAL_ASSIGN_OR_RETURN(const Identity identity, read_identity(certificate, ErrorCode::kPermissionDenied));
  if (identity.covers_log(log_name, is_initial_log)) return std::string(get_access_role_name(identity.role));
  return make_error(ErrorCode::kPermissionDenied, "the certificate with {} does not cover log={:?}",
                    format_identity(identity), log_name);
}

Result<RevocationCheck> load_deny_list(const std::string& path) {
  RWAL_ASSIGN_OR_RETURN(DenyList list, read_deny_list(path));
  for (const auto& entry : list.expiry_times_by_serial_number) list.serial_numbers.insert(entry.first);
  return [entries = std::move(list)](const std::string& name, const std::string& serial_number) {
    return entries.contains({.name = name, .serial_number = normalize_serial_number(serial_number)});
  };
}

Result<ExactRevocationCheck> load_deny_list_with_expiry(const std::string& path) {
  RWAL_ASSIGN_OR_RETURN(DenyList list, read_deny_list(path));
  return create_exact_check(std::move(list));
}

DenyListLoader create_deny_list_loader(std::string path) {
  return [file_path = std::move(path), list = EffectiveDenyList()]() mutable {
    Result<ExactRevocationCheck> check = reload_entries(file_path, list);
    if (!check) list.restart_removal_delay();
    return check;
  };
}

Result<std::string> load_deny_list_path(const std::string& config_path) {
  RWAL_ASSIGN_OR_RETURN(const ClusterConfig config, load_client_config(config_path));
  return config.deny_list_file.string();
}

}  // namespace rwal
