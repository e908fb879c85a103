#pragma once

#include <functional>
#include <vector>

#include "protocol/node_status.h"

namespace rwal {

/// Appends the current problems of one component. It runs on the node's thread several times per second, so
/// it must not block.
using ProblemSource = std::function<void(std::vector<Problem>& problems)>;

/// Collects problems for the node's status, so that the status reporter need not know each component.
class ProblemRegistry {
 public:
  /// What `source` refers to must stay valid while `list_problems` can be called.
  void add_source(ProblemSource source) { sources_.push_back(std::move(source)); }

  [[nodiscard]] std::vector<Problem> list_problems() const {
    std::vector<Problem> problems;
    for (const ProblemSource& source : sources_) source(problems);
    return problems;
  }

 private:
  std::vector<ProblemSource> sources_;
};

}  // namespace rwal
