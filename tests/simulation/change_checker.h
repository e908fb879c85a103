#pragma once

#include <map>
#include <set>

#include "protocol/client_messages.h"

namespace rwal::simulation {

/// Checks that each request is applied at most once, as its response says, and before each request that
/// started after that response. Each method throws `Violation`. `key` identifies a request by its content,
/// independently of the token that the nodes use.
class ChangeChecker {
 public:
  void record_request(const std::string& key) { start_indexes_[key] = response_indexes_.size(); }
  void record_committed_change(const std::string& key);
  void record_response(const std::string& key, const Result<ResponseBody>& response);
  [[nodiscard]] bool are_successful_changes_committed() const;

 private:
  std::set<std::string> committed_;
  std::set<std::string> successful_;
  std::set<std::string> refused_;
  /// The number of responses that preceded each request, and each response.
  std::map<std::string, size_t> start_indexes_;
  std::map<std::string, size_t> response_indexes_;
  size_t max_committed_start_index_ = 0;
};

}  // namespace rwal::simulation
