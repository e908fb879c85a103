#include "config/config.h"

#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <regex>
#include <sstream>

#include "config/settings.h"
#include "config/units.h"

namespace rwal {
namespace {

constexpr size_t kMaxIdentifierLength = 64;
constexpr size_t kMaxConfigBytes = kMiB;
/// toml++ recurses for each part of a dotted key, without a limit.
constexpr ptrdiff_t kMaxDotCount = 4096;
constexpr size_t kMaxKeyLength = 256;

bool is_alphanumeric_or(std::string_view text, std::string_view other_characters) {
  return !text.empty() && std::ranges::all_of(text, [&](char character) {
    return std::isalnum(static_cast<unsigned char>(character)) != 0 ||
           other_characters.find(character) != std::string_view::npos;
  });
}

tl::unexpected<Error> make_config_error(std::string_view location, const Error& cause) {
  return make_error(ErrorCode::kInvalidArgument, "{}: {}", location, cause.message);
}

Result<toml::table> parse_document(std::string_view text) {
  if (const ptrdiff_t dot_count = std::ranges::count(text, '.'); dot_count > kMaxDotCount) {
    return make_error(ErrorCode::kInvalidArgument, "the file has {} '.' characters, expected at most {}",
                      dot_count, kMaxDotCount);
  }
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "invalid TOML at line {}, column {}: {}",
                      error.source().begin.line, error.source().begin.column, error.description());
  }
}

Result<void> assign_scalar(const Setting& setting, const toml::node& value) {
  if (const auto* text = value.as_string()) return setting.assign(text->get());
  if (const auto* integer = value.as_integer()) return setting.assign(fmt::to_string(integer->get()));
  if (const auto* boolean = value.as_boolean()) return setting.assign(boolean->get() ? "true" : "false");
  return make_error(ErrorCode::kInvalidArgument, "the value is not a string, an integer or a boolean");
}

Result<void> assign_value(const Setting& setting, const toml::node& value) {
  if (setting.type != SettingType::kStringList || !value.is_array()) return assign_scalar(setting, value);
  for (const toml::node& element : *value.as_array()) RWAL_RETURN_IF_ERROR(assign_scalar(setting, element));
  return {};
}

bool resembles_deny_list_key(std::string_view key) {
  std::string letters;
  for (const unsigned char character : key) {
    if (std::isalpha(character) != 0) letters += static_cast<char>(std::tolower(character));
  }
  return std::ranges::any_of(std::array{"deny", "denied", "listfile"},
                             [&](const char* part) { return letters.find(part) != std::string::npos; });
}

/// A client skips the tables of nodes, to which TOML assigns a key that is appended to the file.
/// `writer_certificates` accepts any key, so nodes need this check too; only a list there is surely a
/// writer's.
Result<void> check_top_level_keys(const toml::table& document, ConfigScope scope) {
  const toml::table* writers = document["writer_certificates"].as_table();
  for (std::vector tables{std::pair(&document, false)}; !tables.empty();) {
    const auto [table, has_writer_names] = tables.back();
    tables.pop_back();
    for (const auto& [name, value] : *table) {
      if (value.is_table()) {
        tables.emplace_back(value.as_table(), has_writer_names || value.as_table() == writers);
      } else if (has_writer_names ? value.is_array() : scope != ConfigScope::kClient) {
        continue;
      } else if (table != &document && (name.str() == "deny_list_file" || name.str() == "log_name")) {
        return make_error(ErrorCode::kInvalidArgument,
                          "{} at line {} is inside a table; put it before the first table", name.str(),
                          name.source().begin.line);
      } else if (!has_writer_names && !document.contains("deny_list_file") &&
                 resembles_deny_list_key(name.str())) {
        // A client ignores the keys of later releases, and would accept revoked nodes after a misspelling.
        return make_error(ErrorCode::kInvalidArgument, "unknown key {:?} at line {}, expected deny_list_file",
                          name.str().substr(0, kMaxKeyLength), name.source().begin.line);
      }
    }
  }
  return {};
}

Result<ClusterConfig> convert_document(const toml::table& document,
                                       const std::filesystem::path& base_directory, ConfigScope scope) {
  RWAL_RETURN_IF_ERROR(check_top_level_keys(document, scope));
  ClusterConfig config{.base_directory = base_directory};
  std::vector<std::pair<std::string, const toml::table*>> tables = {{"", &document}};
  for (size_t index = 0; index < tables.size(); ++index) {
    for (const auto& [name, value] : *tables[index].second) {
      const std::string key = tables[index].first + std::string(name.str());
      if (scope == ConfigScope::kClient && !is_client_key(key)) continue;
      if (key.size() > kMaxKeyLength) {
        return make_error(ErrorCode::kInvalidArgument, "the key at line {} has more than {} bytes",
                          name.source().begin.line, kMaxKeyLength);
      }
      if (value.is_table()) {
        if (key.starts_with("nodes.") && value.as_table()->empty())
          return make_error(ErrorCode::kInvalidArgument, "{} is an empty table", key);
        tables.emplace_back(key + ".", value.as_table());
        continue;
      }
      RWAL_ASSIGN_OR_RETURN(const Setting setting, bind_setting(key, config, base_directory));
      if (auto result = assign_value(setting, value); !result) return make_config_error(key, result.error());
    }
  }
  RWAL_RETURN_IF_ERROR(finalize_config(config, scope));
  return config;
}

Result<void> apply_override(toml::table& document, std::string_view assignment) {
  const size_t separator = assignment.find('=');
  if (separator == std::string_view::npos)
    return make_error(ErrorCode::kInvalidArgument, "expected KEY=VALUE");
  std::string_view key = assignment.substr(0, separator);
  const std::string value(assignment.substr(separator + 1));
  ClusterConfig discarded_config;
  RWAL_ASSIGN_OR_RETURN(const Setting setting, bind_setting(key, discarded_config, {}));

  toml::table* table = &document;
  for (size_t dot = 0; (dot = key.find('.')) != std::string_view::npos; key.remove_prefix(dot + 1)) {
    table = table->emplace<toml::table>(key.substr(0, dot)).first->second.as_table();
    if (table == nullptr)
      return make_error(ErrorCode::kInvalidArgument, "{} is not a table", key.substr(0, dot));
  }
  if (setting.type == SettingType::kStringList) {
    toml::array elements;
    for (const std::string& element : split_list(value)) {
      RWAL_RETURN_IF_ERROR(setting.assign(element));
      elements.push_back(element);
    }
    table->insert_or_assign(key, std::move(elements));
    return {};
  }
  RWAL_RETURN_IF_ERROR(setting.assign(value));
  if (setting.type == SettingType::kInteger) {
    table->insert_or_assign(key, std::stol(value));
  } else if (setting.type == SettingType::kBoolean) {
    table->insert_or_assign(key, value == "true");
  } else {
    table->insert_or_assign(key, value);
  }
  return {};
}

Result<void> apply_overrides(toml::table& document, const std::vector<std::string>& overrides) {
  for (const std::string& assignment : overrides) {
    if (auto result = apply_override(document, assignment); !result) {
      return make_config_error("--set " + assignment, result.error());
    }
  }
  return {};
}

Result<ClusterConfig> parse_scope(std::string_view text, const std::filesystem::path& path,
                                  const std::vector<std::string>& overrides, ConfigScope scope) {
  auto document = parse_document(text);
  if (!document) return make_config_error(path.string(), document.error());
  RWAL_RETURN_IF_ERROR(apply_overrides(*document, overrides));
  auto config = convert_document(*document, std::filesystem::absolute(path).parent_path(), scope);
  if (!config) return make_config_error(path.string(), config.error());
  return config;
}

}  // namespace

Result<std::string> read_config_text(const std::filesystem::path& path) {
  std::ifstream file(path);
  if (!file || std::filesystem::is_directory(path)) {
    return make_error(ErrorCode::kInvalidArgument, "cannot read configuration file {}: {}", path.string(),
                      std::generic_category().message(file ? EISDIR : errno));
  }
  std::string text(kMaxConfigBytes + 1, '\0');
  text.resize(static_cast<size_t>(file.read(text.data(), std::ssize(text)).gcount()));
  if (file.bad())
    return make_error(ErrorCode::kIoError, "cannot read configuration file {} to its end", path.string());
  if (text.size() <= kMaxConfigBytes) return text;
  return make_error(ErrorCode::kInvalidArgument, "configuration file {} has more than {} bytes",
                    path.string(), kMaxConfigBytes);
}

Result<ClusterConfig> load_config(const std::filesystem::path& path,
                                  const std::vector<std::string>& overrides) {
  RWAL_ASSIGN_OR_RETURN(const std::string text, read_config_text(path));
  return parse_config(text, path, overrides);
}

Result<ClusterConfig> parse_config(std::string_view text, const std::filesystem::path& path,
                                   const std::vector<std::string>& overrides) {
  return parse_scope(text, path, overrides, ConfigScope::kAll);
}

Result<ClusterConfig> load_client_config(const std::filesystem::path& path) {
  RWAL_ASSIGN_OR_RETURN(const std::string text, read_config_text(path));
  return parse_scope(text, path, {}, ConfigScope::kClient);
}

Result<std::string> edit_config(std::string_view text, const std::vector<std::string>& overrides) {
  RWAL_ASSIGN_OR_RETURN(toml::table document, parse_document(text));
  RWAL_RETURN_IF_ERROR(apply_overrides(document, overrides));
  std::ostringstream output;
  output << toml::toml_formatter(document, toml::format_flags::allow_unicode_strings) << '\n';
  return output.str();
}

Result<NodeConfig> find_node(const ClusterConfig& config, std::string_view name) {
  std::vector<std::string_view> names;
  for (const NodeConfig& node : config.nodes) {
    if (node.name == name) return node;
    names.emplace_back(node.name);
  }
  return make_error(ErrorCode::kInvalidArgument, "node {:?} is not in the configuration; the nodes are {}",
                    name, fmt::join(names, ", "));
}

std::vector<std::string> split_list(const std::string& text) {
  std::vector<std::string> elements;
  std::istringstream stream(text);
  for (std::string element; std::getline(stream >> std::ws, element, ',');) elements.push_back(element);
  return elements;
}

Result<void> validate_identifier(std::string_view name) {
  if (name.size() <= kMaxIdentifierLength && is_alphanumeric_or(name, "-_")) return {};
  return make_error(ErrorCode::kInvalidArgument, "name {:?} must have 1 to {} letters, digits, '-' or '_'",
                    name, kMaxIdentifierLength);
}

Result<void> validate_address(std::string_view address) {
  if (const size_t separator = address.rfind(':'); separator != std::string_view::npos) {
    const std::string_view host = address.substr(0, separator);
    const uint64_t port = parse_unsigned(address.substr(separator + 1)).value_or(0);
    const bool is_host_valid = host.starts_with('[') && host.ends_with(']')
                                   ? is_alphanumeric_or(host.substr(1, host.size() - 2), ":.%")
                                   : is_alphanumeric_or(host, "-_.");
    if (is_host_valid && port >= 1 && port <= UINT16_MAX) return {};
  }
  return make_error(ErrorCode::kInvalidArgument, "{:?} is not HOST:PORT with a port from 1 to 65535",
                    address);
}

std::string resolve_url_paths(std::string url, const std::filesystem::path& directory) {
  if (!url.starts_with("s3://")) return url;
  // A single '&' would end the parameter.
  const std::string prefix = std::regex_replace((directory / "").string(), std::regex("&"), "&&");
  for (const std::string_view name : {"?ca_file=", "&ca_file=", "?credentials_file=", "&credentials_file="}) {
    const size_t offset = url.rfind(name);
    if (offset == std::string::npos) continue;
    const std::string_view value = std::string_view(url).substr(offset + name.size());
    if (!value.empty() && !value.starts_with('/') && !value.starts_with('&'))
      url.insert(offset + name.size(), prefix);
  }
  return url;
}

}  // namespace rwal
