#include "rwal/revocation.h"

#include "config/config.h"
#include "pki/tls_context.h"

namespace rwal {
namespace {

Result<DenyList> read_deny_list(const std::string& path) {
  RWAL_ASSIGN_OR_RETURN(const std::string text, read_credential_file("deny_list_file", path));
  Result<DenyList> list = parse_deny_list(text);
  if (!list) return make_error(list.error().code, "deny_list_file={}: {}", path, list.error().message);
  return list;
}

}  // namespace

Result<RevocationCheck> load_deny_list(const std::string& path) {
  RWAL_ASSIGN_OR_RETURN(DenyList list, read_deny_list(path));
  for (const auto& entry : list.expiry_times_by_serial_number) list.serial_numbers.insert(entry.first);
  return [entries = std::move(list)](const std::string& name, const std::string& serial_number) {
    return entries.contains({.name = name, .serial_number = normalize_serial_number(serial_number)});
  };
}

Result<ExactRevocationCheck> load_deny_list_with_expiry(const std::string& path) {
  RWAL_ASSIGN_OR_RETURN(DenyList list, read_deny_list(path));
  return [entries = std::move(list)](const std::string& name, const std::string& serial_number,
                                     int64_t expiry_time) {
    return entries.contains(
        {.name = name, .serial_number = normalize_serial_number(serial_number), .expiry_time = expiry_time});
  };
}

Result<std::string> load_deny_list_path(const std::string& config_path) {
  RWAL_ASSIGN_OR_RETURN(const ClusterConfig config, load_client_config(config_path));
  return config.deny_list_file.string();
}

}  // namespace rwal
