#include "cli/text_output.h"

#include <fmt/chrono.h>

#include "cli/engine_output.h"
#include "config/units.h"

namespace rwal {
namespace {

using Row = std::vector<std::string>;

const char* format_boolean(bool value) { return value ? "yes" : "no"; }

std::string format_names(const std::vector<std::string>& names) {
  return names.empty() ? "none" : fmt::format("{}", fmt::join(names, ","));
}

std::string format_summary(const ClusterStatus& cluster) {
  const NodeStatus& log = cluster.log;
  std::string space =
      fmt::format("{} held of {}", format_rounded_size(log.held_bytes), format_rounded_size(log.log_budget));
  if (log.seconds_until_full && *log.seconds_until_full < to_seconds(std::chrono::days(1))) {
    space += fmt::format(", full in {:.0f}s", *log.seconds_until_full);
  }
  if (log.is_checkpoint_requested) space += ", checkpoint requested";
  if (!log.lagging_consumers.empty())
    space += fmt::format(" from {:?}", fmt::join(log.lagging_consumers, ", "));
  std::vector<Row> rows = {{"log_id", fmt::format("{:016x}", log.log_id)},
                           {"format_version", fmt::to_string(log.format_version)},
                           {"epoch", fmt::to_string(cluster.epoch)},
                           {"primary", cluster.primary.empty() ? "none" : cluster.primary},
                           {"standbys", format_names(cluster.standbys)},
                           {"writable", format_boolean(log.is_writable)},
                           {"can_fail_over", format_boolean(log.can_fail_over)},
                           {"fast_failover", format_boolean(cluster.is_failover_fast())},
                           {"first_lsn", fmt::to_string(log.first_lsn)},
                           {"commit_lsn", fmt::to_string(log.commit_lsn)},
                           {"space", space}};
  if (log.archived_lsn != Lsn{}) rows.push_back({"archived_lsn", fmt::to_string(log.archived_lsn)});
  return format_table(rows);
}

std::string format_nodes(const std::vector<NodeReport>& nodes) {
  std::vector<Row> rows = {
      {"NODE", "ADDRESS", "RACK", "ROLE", "SYNCHRONIZED", "DURABLE_LSN", "LAG", "USED", "FLUSHES"}};
  for (const auto& [identity, status] : nodes) {
    if (!status) {
      rows.push_back({identity.node, identity.address, "-", "unreachable", "-", "-", "-", "-", "-"});
      continue;
    }
    rows.push_back({status->node, identity.address, status->rack, std::string(get_role_name(status->role)),
                    format_boolean(status->is_synchronized), fmt::to_string(status->durable_lsn),
                    format_rounded_size(status->lag_bytes), format_rounded_size(status->used_bytes),
                    fmt::to_string(status->flush_count)});
  }
  return format_table(rows);
}

}  // namespace

std::string format_utc_time(Duration unix_time) {
  const int64_t milliseconds = std::chrono::duration_cast<std::chrono::milliseconds>(unix_time).count();
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(milliseconds / 1000), milliseconds % 1000);
}

std::string format_table(const std::vector<Row>& rows) {
  std::vector<size_t> widths(rows.front().size() - 1);
  for (const Row& row : rows) {
    for (size_t column = 0; column < widths.size(); ++column)
      widths[column] = std::max(widths[column], row[column].size());
  }
  std::string text;
  for (const Row& row : rows) {
    for (size_t column = 0; column < widths.size(); ++column)
      text += fmt::format("{:{}}  ", row[column], widths[column]);
    text += row.back() + '\n';
  }
  return text;
}

std::string format_status_table(const ClusterStatus& cluster) {
  std::string text;
  if (!cluster.nodes.empty()) text += format_summary(cluster) + '\n' + format_nodes(cluster.nodes) + '\n';
  if (!cluster.log.consumers.empty())
    text += format_consumers_table(cluster.log.consumers, cluster.log.consumer_owners) + '\n';
  if (!cluster.log.engines.empty()) text += format_engines_table(cluster.log.engines) + '\n';
  if (cluster.problems.empty()) text += "No problems.\n";
  for (const Problem& problem : cluster.problems) {
    text += fmt::format("Problem: {}\n Action: {}\n", problem.description, problem.action);
  }
  return text;
}

std::string format_history_table(const std::vector<EpochHistoryEntry>& history) {
  std::vector<Row> rows = {{"EPOCH", "PRIMARY", "STANDBYS", "FIRST_LSN", "TIME", "CAUSE"}};
  for (const EpochHistoryEntry& entry : history) {
    rows.push_back({fmt::to_string(entry.epoch), entry.start.primary, format_names(entry.start.standbys),
                    fmt::to_string(entry.first_lsn), format_utc_time(entry.start.unix_time),
                    entry.start.cause});
  }
  return format_table(rows);
}

std::string format_consumers_table(const std::vector<Consumer>& consumers,
                                   std::map<std::string, ConsumerOwner> owners) {
  const auto format_name = [](const std::string& name) {
    return name.empty() ? "-" : fmt::format("{:?}", name);
  };
  std::vector<Row> rows = {Row{"CONSUMER", "LSN", "OWNER_CERTIFICATE", "OWNER_WRITER"}};
  const bool has_owners = !owners.empty();
  for (const Consumer& consumer : consumers) {
    const ConsumerOwner& owner = owners[consumer.name];
    rows.push_back({format_name(consumer.name), fmt::to_string(consumer.lsn),
                    format_name(owner.certificate_name), format_name(owner.writer_name)});
  }
  if (!has_owners) {
    for (Row& row : rows) row.resize(2);
  }
  return format_table(rows);
}

}  // namespace rwal
