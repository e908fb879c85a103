#pragma once

#include "cli/json_line.h"
#include "protocol/engine_status.h"

namespace rwal {

nlohmann::ordered_json encode_engines(const std::vector<EngineStatus>& engines);
/// Has one row for each instance, and one for each engine without any.
std::string format_engines_table(const std::vector<EngineStatus>& engines);

}  // namespace rwal
