#include "named_options.h"

#include <fmt/ranges.h>

#include <map>

#include "config/units.h"
#include "conversion.h"

namespace rwal {
namespace {

using Assigner = std::function<Result<void>(std::string_view)>;

Result<std::string> parse_text(std::string_view text) { return std::string(text); }

Result<Lsn> parse_lsn(std::string_view text) {
  RWAL_ASSIGN_OR_RETURN(const uint64_t value, parse_unsigned(text));
  return Lsn{value};
}

Assigner make_assigner(auto& field, auto parse) {
  return [&field, parse](std::string_view text) -> Result<void> {
    RWAL_ASSIGN_OR_RETURN(field, parse(text));
    return {};
  };
}

Result<void> assign_options(std::span<const rwal_option> options,
                            const std::map<std::string_view, Assigner>& assigners) {
  for (const auto& [name, value] : options) {
    const auto assigner = assigners.find(name);
    if (assigner == assigners.end()) {
      std::vector<std::string_view> names;
      names.reserve(assigners.size());
      for (const auto& entry : assigners) names.push_back(entry.first);
      return make_error(ErrorCode::kInvalidArgument, "unknown option {:?}; the options are {}",
                        std::string_view(name), fmt::join(names, ", "));
    }
    if (const auto assigned = assigner->second(value); !assigned) {
      return make_error(ErrorCode::kInvalidArgument, "{}: {}", name, assigned.error().message);
    }
  }
  return {};
}

}  // namespace

Result<ClientOptions> convert_client_options(const rwal_client_options* source,
                                             std::span<const rwal_option> named_options) {
  const rwal_client_options fields = source == nullptr ? rwal_client_options{} : *source;
  const char* config_path = fields.config_path;
  for (const rwal_option& option : named_options) {
    if (std::string_view(option.name) == "config_path") config_path = option.value;
  }
  ClientOptions options;
  if (config_path != nullptr) {
    RWAL_ASSIGN_OR_RETURN(options, load_client_options(config_path));
  }
  if (fields.thread_count > 0) options.thread_count = fields.thread_count;
  if (fields.max_buffered_bytes > 0) options.max_buffered_bytes = fields.max_buffered_bytes;
  std::vector<std::string> servers(fields.servers, fields.servers + fields.server_count);
  std::optional<TlsOptions> tls;
  if (fields.tls_ca_file != nullptr || fields.tls_certificate_file != nullptr ||
      fields.tls_key_file != nullptr) {
    tls = {copy_nullable(fields.tls_ca_file), copy_nullable(fields.tls_certificate_file),
           copy_nullable(fields.tls_key_file)};
  }
  const auto make_tls_assigner = [&tls](std::string TlsOptions::*field) {
    return [&tls, field](std::string_view path) {
      (tls ? *tls : tls.emplace()).*field = path;
      return Result<void>();
    };
  };
  const auto add_server = [&servers](std::string_view server) {
    servers.emplace_back(server);
    return Result<void>();
  };
  RWAL_RETURN_IF_ERROR(assign_options(
      named_options,
      {{"config_path", [](std::string_view) { return Result<void>(); }},
       {"server", add_server},
       {"tls_ca_file", make_tls_assigner(&TlsOptions::ca_file)},
       {"tls_certificate_file", make_tls_assigner(&TlsOptions::certificate_file)},
       {"tls_key_file", make_tls_assigner(&TlsOptions::key_file)},
       {"thread_count", make_assigner(options.thread_count, parse_unsigned)},
       {"max_buffered_bytes", make_assigner(options.max_buffered_bytes, parse_size)},
       {"log_name", make_assigner(options.log_name, parse_text)},
       {"log_id", make_assigner(options.log_id, parse_log_id)},
       {"deny_list_file", make_assigner(options.deny_list_file, parse_text)},
       {"is_operator", make_assigner(options.is_operator, parse_boolean)},
       {"connections_per_thread", make_assigner(options.connections_per_thread, parse_unsigned)},
       {"coalescing_interval", make_assigner(options.coalescing_interval, parse_duration)},
       {"poll_duration", make_assigner(options.poll_duration, parse_duration)}}));
  if (!servers.empty()) options.servers = std::move(servers);
  if (tls) options.tls = std::move(tls);
  return options;
}

Result<void> apply_options(std::span<const rwal_option> named_options, LogOptions& options) {
  return assign_options(named_options, {{"log_budget", make_assigner(options.log_budget, parse_size)},
                                        {"primary_rack", make_assigner(options.primary_rack, parse_text)}});
}

Result<void> apply_options(std::span<const rwal_option> named_options, EngineOptions& options) {
  return assign_options(
      named_options, {{"name", make_assigner(options.name, parse_text)},
                      {"instance", make_assigner(options.instance, parse_text)},
                      {"address", make_assigner(options.address, parse_text)},
                      {"timeout", make_assigner(options.timeout, parse_duration)},
                      {"lease_timeout", make_assigner(options.lease_timeout, parse_duration)},
                      {"checkpoint_interval", make_assigner(options.checkpoint_interval, parse_duration)},
                      {"eviction_timeout", make_assigner(options.eviction_timeout, parse_duration)},
                      {"is_new_engine", make_assigner(options.is_new_engine, parse_boolean)},
                      {"commit_prefix", make_assigner(options.commit_prefix, parse_text)},
                      {"previous_commit_prefix", make_assigner(options.previous_commit_prefix, parse_text)}});
}

Result<void> apply_options(std::span<const rwal_option> named_options, WriterOptions& options) {
  return assign_options(
      named_options,
      {{"name", make_assigner(options.name, parse_text)},
       {"refuses_when_buffer_full", make_assigner(options.refuses_when_buffer_full, parse_boolean)},
       {"progress_timeout", make_assigner(options.progress_timeout, parse_duration)}});
}

Result<void> apply_options(std::span<const rwal_option> named_options, ReaderOptions& options) {
  return assign_options(named_options, {{"from_lsn", make_assigner(options.from_lsn, parse_lsn)},
                                        {"from_time", make_assigner(options.from_time, parse_utc_time)},
                                        {"to_lsn", make_assigner(options.to_lsn, parse_lsn)},
                                        {"log_id", make_assigner(options.log_id, parse_log_id)},
                                        {"node", make_assigner(options.node, parse_text)}});
}

}  // namespace rwal
