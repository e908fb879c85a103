#include "named_options.h"

#include <fmt/ranges.h>

#include <map>

#include "config/units.h"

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

Result<void> apply_options(std::span<const rwal_option> named_options, ClientOptions& options) {
  return assign_options(
      named_options,
      {{"log_name", make_assigner(options.log_name, parse_text)},
       {"log_id", make_assigner(options.log_id, parse_log_id)},
       {"deny_list_file", make_assigner(options.deny_list_file, parse_text)},
       {"is_operator", make_assigner(options.is_operator, parse_boolean)},
       {"connections_per_thread", make_assigner(options.connections_per_thread, parse_unsigned)},
       {"coalescing_interval", make_assigner(options.coalescing_interval, parse_duration)},
       {"poll_duration", make_assigner(options.poll_duration, parse_duration)}});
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
