#include "rwal/revocation.h"

#include "config/config.h"
#include "pki/tls_context.h"

namespace rwal {

Result<RevocationCheck> load_deny_list(const std::string& path) {
  RWAL_ASSIGN_OR_RETURN(const std::string text, read_credential_file("deny_list_file", path));
  Result<DenyList> list = parse_deny_list(text);
  if (!list) return make_error(list.error().code, "deny_list_file={}: {}", path, list.error().message);
  return [entries = std::move(*list)](const std::string& name, const std::string& serial_number) {
    return entries.contains({.name = name, .serial_number = normalize_serial_number(serial_number)});
  };
}

Result<std::string> load_deny_list_path(const std::string& config_path) {
  RWAL_ASSIGN_OR_RETURN(const ClusterConfig config, load_client_config(config_path));
  return config.deny_list_file.string();
}

}  // namespace rwal
