#include "simulation/change_checker.h"

#include <algorithm>

#include "simulation/context.h"

namespace rwal::simulation {

void ChangeChecker::record_committed_change(const std::string& key) {
  require(committed_.insert(key).second, "at_most_once: request={} is applied twice", key);
  require(!refused_.contains(key), "at_most_once: request={} is applied after its refusal", key);
  require(!response_indexes_.contains(key) || response_indexes_.at(key) >= max_committed_start_index_,
          "request_order: request={} is applied after a request that followed its response", key);
  max_committed_start_index_ = std::max(max_committed_start_index_, start_indexes_[key]);
}

void ChangeChecker::record_response(const std::string& key, const Result<ResponseBody>& response) {
  response_indexes_.emplace(key, response_indexes_.size());
  if (response) {
    successful_.insert(key);
  } else if (response.error().code != ErrorCode::kOutcomeUnknown) {
    require(!committed_.contains(key), "at_most_once: request={} is applied, but refused: {}", key,
            response.error().message);
    refused_.insert(key);
  }
}

bool ChangeChecker::are_successful_changes_committed() const {
  return std::ranges::includes(committed_, successful_);
}

}  // namespace rwal::simulation
