#pragma once

#include "replica/service/status_reporter.h"

namespace rwal {

/// Answers the requests that any node can answer from its own state.
class QueryService {
 public:
  QueryService(const TimePoint& now, const LogState& state, const ClientTable& clients,
               const ReaderService& readers, const StatusReporter& reporter)
      : now_(now), state_(state), clients_(clients), readers_(readers), reporter_(reporter) {}

  /// Returns nothing if `body` is another request. `services` is null unless the node is the primary.
  [[nodiscard]] std::optional<ResponseBody> answer_query(const RequestBody& body,
                                                         const PrimaryServices* services) const;

 private:
  const TimePoint& now_;
  const LogState& state_;
  const ClientTable& clients_;
  const ReaderService& readers_;
  const StatusReporter& reporter_;
};

}  // namespace rwal
