#include "cli/engine_output.h"

#include "cli/listing.h"

namespace rwal {
namespace {

nlohmann::ordered_json encode_instance(const InstanceStatus& status) {
  using Json = nlohmann::ordered_json;
  return {{"instance", encode_optional_text(status.instance)},
          {"state", get_instance_state_name(status.state)},
          {"address", encode_optional_text(status.address)},
          {"lsn", status.lsn ? Json(status.lsn->value) : Json()},
          {"lag_commits", status.lsn ? Json(status.lag_commit_count) : Json()},
          {"client_address", encode_optional_text(status.client_address)},
          {"process_id", status.state != InstanceState::kStopped ? Json(status.process_id) : Json()}};
}

}  // namespace

nlohmann::ordered_json encode_engines(const std::vector<EngineStatus>& engines) {
  auto values = nlohmann::ordered_json::array();
  for (const auto& [engine, instances] : engines) {
    nlohmann::ordered_json value = {
        {"engine", engine}, {"active_instance", nullptr}, {"instances", nlohmann::ordered_json::array()}};
    for (const InstanceStatus& status : instances) {
      if (status.state == InstanceState::kActive) value["active_instance"] = status.instance;
      value["instances"].emplace_back(encode_instance(status))["duplicate"] = status.is_duplicate;
    }
    values.push_back(std::move(value));
  }
  return values;
}

std::string format_engines_table(const std::vector<EngineStatus>& engines) {
  auto rows = nlohmann::ordered_json::array();
  for (auto [engine, instances] : engines) {
    if (instances.empty()) instances.emplace_back();
    for (const InstanceStatus& status : instances) {
      rows.push_back(nlohmann::ordered_json::object({{"engine", engine}}));
      rows.back().update(encode_instance(status));
    }
  }
  return format_listing(rows, /*is_json=*/false, "No engines.\n");
}

}  // namespace rwal
