#include "metadata/catalog_codec.h"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "base/bytes.h"

namespace rwal {
namespace {

using nlohmann::json;

constexpr int kCatalogFormatVersion = 1;

template <typename Value>
Result<Value> decode_catalog_value(std::string_view text, const auto& convert) {
  try {
    const json value = json::parse(text);
    if (value.at("version") == kCatalogFormatVersion) return convert(value);
    return make_error(ErrorCode::kUnsupportedVersion, "the value has version={}, expected {}",
                      value.at("version").dump(), kCatalogFormatVersion);
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::kCorruption, "the value is not part of a catalog: {}", exception.what());
  }
}

}  // namespace

std::string encode_catalog_head(const CatalogHead& head) {
  json nodes = json::object();
  for (const auto& [name, node] : head.nodes) {
    nodes[name] = {
        {"rack", node.rack}, {"address", node.address}, {"is_draining", node.state == NodeState::kDraining}};
  }
  json tombstones = json::object();
  for (const auto& [log_id, waiting_nodes] : head.tombstones)
    tombstones[format_log_id(log_id)] = waiting_nodes;
  return json{{"version", kCatalogFormatVersion}, {"generation", head.generation},
              {"checksum", head.checksum},        {"nodes", nodes},
              {"tombstones", tombstones},         {"previous_revision", head.previous_revision},
              {"changed_logs", head.changed_logs}}
      .dump();
}

Result<CatalogHead> decode_catalog_head(std::string_view text) {
  return decode_catalog_value<CatalogHead>(text, [](const json& value) {
    CatalogHead head{value.at("generation"), value.at("checksum")};
    for (const auto& [name, node] : value.at("nodes").items()) {
      head.nodes[name] = {node.at("rack"), node.at("address"),
                          node.at("is_draining") ? NodeState::kDraining : NodeState::kActive};
    }
    for (const auto& [log_id, waiting_nodes] : value.at("tombstones").items())
      head.tombstones[LogId{std::stoull(log_id, nullptr, 16)}] = waiting_nodes;
    head.previous_revision = value.value("previous_revision", int64_t{0});
    head.changed_logs = value.value("changed_logs", std::vector<std::string>{});
    return head;
  });
}

std::string encode_catalog_log(const CatalogLog& log) {
  json value{{"version", kCatalogFormatVersion},
             {"log_id", format_log_id(log.log_id)},
             {"log_budget", log.settings.log_budget},
             {"primary_rack", log.settings.primary_rack},
             {"replicas", log.replicas}};
  if (log.move)
    value["move"] = {
        {"source", log.move->source}, {"target", log.move->target}, {"reason", log.move->reason}};
  if (log.is_stopped()) value["run_state"] = log.run_state;
  if (!log.stopped_nodes.empty()) value["stopped_nodes"] = log.stopped_nodes;
  for (const auto& [log_id, replicas] : log.superseded_logs)
    value["superseded_logs"].push_back({{"log_id", format_log_id(log_id)}, {"replicas", replicas}});
  if (log.settings_version > 0) value["settings_version"] = log.settings_version;
  return value.dump();
}

Result<CatalogLog> decode_catalog_log(std::string log_name, std::string_view text) {
  return decode_catalog_value<CatalogLog>(text, [&](const json& value) {
    CatalogLog log{.log_name = std::move(log_name),
                   .log_id = {std::stoull(value.at("log_id").get<std::string>(), nullptr, 16)},
                   .settings = {value.at("log_budget"), value.at("primary_rack")},
                   .replicas = value.at("replicas")};
    if (const auto move = value.find("move"); move != value.end())
      log.move = {move->at("source"), move->at("target"), move->at("reason")};
    log.run_state = value.value("run_state", RunState::kRunning);
    log.stopped_nodes = value.value("stopped_nodes", std::vector<std::string>{});
    for (const json& old_log : value.value("superseded_logs", json::array())) {
      log.superseded_logs.push_back(
          {{std::stoull(old_log.at("log_id").get<std::string>(), nullptr, 16)}, old_log.at("replicas")});
    }
    log.settings_version = value.value("settings_version", uint64_t{0});
    return log;
  });
}

uint64_t compute_log_checksum(const CatalogLog& log) {
  const uint64_t checksum = compute_crc32c(
      fmt::format("{} {:016x} {} {} {} {}", log.log_name, log.log_id, log.settings.log_budget,
                  log.settings.primary_rack, fmt::join(log.replicas, ","), log.move ? log.move->source : ""));
  return checksum + static_cast<uint64_t>(log.run_state) + log.stopped_nodes.size() +
         log.superseded_logs.size();
}

uint64_t compute_logs_checksum(const std::map<std::string, CatalogLog>& logs) {
  uint64_t sum = 0;
  for (const auto& [log_name, log] : logs) sum += compute_log_checksum(log);
  return sum;
}

}  // namespace rwal
