#include "cli/json_output.h"

#include "cli/engine_output.h"
#include "cli/json_line.h"
#include "cli/text_output.h"

namespace rwal {
namespace {

using Json = nlohmann::ordered_json;

Json encode_consumers(const NodeStatus& status) {
  Json values = Json::array();
  for (const Consumer& consumer : status.consumers) {
    values.push_back({{"consumer", consumer.name}, {"lsn", consumer.lsn.value}});
    if (const auto owner = status.consumer_owners.find(consumer.name);
        owner != status.consumer_owners.end()) {
      values.back()["owner"] = {{"certificate_name", encode_optional_text(owner->second.certificate_name)},
                                {"writer", encode_optional_text(owner->second.writer_name)}};
    }
  }
  return values;
}

Json encode_node(const NodeReport& report) {
  if (!report.status) {
    return {{"node", report.identity.node},
            {"address", report.identity.address},
            {"role", "unreachable"},
            {"durable_lsn", nullptr},
            {"synchronized", false},
            {"flush_count", nullptr},
            {"error", report.status.error().message}};
  }
  const NodeStatus& status = *report.status;
  Json refusal_counts = Json::object();
  for (const auto& [code, count] : status.refusal_counts)
    refusal_counts[std::string(get_error_name(code))] = count;
  return {{"node", status.node},
          {"address", report.identity.address},
          {"role", get_role_name(status.role)},
          {"durable_lsn", status.durable_lsn.value},
          {"synchronized", status.is_synchronized},
          {"flush_count", status.flush_count},
          {"rack", status.rack},
          {"max_format_version", status.max_format_version},
          {"fence_epoch", status.fence_epoch.value},
          {"first_lsn", status.first_lsn.value},
          {"commit_lsn", status.commit_lsn.value},
          {"used_bytes", status.used_bytes},
          {"unprepared_bytes", status.unprepared_bytes},
          {"lag_bytes", status.lag_bytes},
          {"suspicion_timeout_seconds", to_seconds(status.suspicion_timeout)},
          {"intake_bytes", status.intake_bytes},
          {"uncommitted_bytes", status.uncommitted_bytes},
          {"writer_count", status.writer_count},
          {"reader_count", status.reader_count},
          {"confirmed_count", status.confirmed_count},
          {"truncation_count", status.truncation_count},
          {"reseed_count", status.reseed_count},
          {"repair_count", status.repair_count},
          {"refusal_counts", refusal_counts}};
}

}  // namespace

void append_outcome_line(const Outcome& outcome, std::string_view log_id_member, std::string& output) {
  if (outcome.is_confirmed()) {  // The frequent case allocates no JSON value.
    fmt::format_to(std::back_inserter(output), "{{\"outcome\":\"confirmed\",{}\"lsn\":{}}}\n", log_id_member,
                   outcome.lsn);
    return;
  }
  Json value = {{"outcome", outcome.kind == OutcomeKind::kRefused ? "refused" : "unknown"}};
  if (outcome.kind == OutcomeKind::kUnknown) value["commit_id"] = format_commit_id(outcome.commit_id);
  value["reason"] = get_error_name(outcome.reason.code);
  value["message"] = outcome.reason.message;
  output += format_line(value);
}

std::string format_status_json(const ClusterStatus& cluster) {
  Json nodes = Json::array();
  for (const NodeReport& report : cluster.nodes) nodes.push_back(encode_node(report));
  Json problems = Json::array();
  for (const Problem& problem : cluster.problems) {
    problems.push_back(
        {{"kind", problem.kind}, {"description", problem.description}, {"action", problem.action}});
  }
  const NodeStatus& log = cluster.log;
  return format_line({{"epoch", cluster.epoch.value},
                      {"primary", cluster.primary.empty() ? Json() : Json(cluster.primary)},
                      {"standbys", cluster.standbys},
                      {"commit_lsn", log.commit_lsn.value},
                      {"first_lsn", log.first_lsn.value},
                      {"writable", log.is_writable},
                      {"can_fail_over", log.can_fail_over},
                      {"fast_failover", cluster.is_failover_fast()},
                      {"nodes", nodes},
                      {"problems", problems},
                      {"log_id", fmt::format("{:016x}", log.log_id)},
                      {"format_version", log.format_version},
                      {"log_budget", log.log_budget},
                      {"held_bytes", log.held_bytes},
                      {"seconds_until_full", log.seconds_until_full ? Json(*log.seconds_until_full) : Json()},
                      {"checkpoint_requested", log.is_checkpoint_requested},
                      {"lagging_consumers", log.lagging_consumers},
                      {"consumers", encode_consumers(log)},
                      {"engines", encode_engines(log.engines)},
                      {"archived_lsn", log.archived_lsn.value},
                      {"archive_overridden", log.is_archive_overridden}});
}

std::string format_consumers_json(const NodeStatus& status, const LogIdOutput& log_id_output) {
  return log_id_output.format_rows(encode_consumers(status), status.log_id);
}

std::string format_checkpoint_json(const Consumer& consumer, const ReleasedRange& released) {
  const Json range = {{"first_lsn", released.first_lsn.value}, {"last_lsn", released.last_lsn.value}};
  return format_line({{"consumer", consumer.name},
                      {"lsn", consumer.lsn.value},
                      {"released", released.last_lsn < released.first_lsn ? Json() : range}});
}

}  // namespace rwal
