#pragma once

#include "replica/service/sequencer.h"

namespace rwal {

/// Validates a request against the sequencer's tail state, and appends its records.
using RequestExecutor = std::function<Result<ResponseBody>()>;

/// Applies each request at most once, also across failovers, and records who made each administrative change.
class RequestRecorder {
 public:
  RequestRecorder(const LocalLog& log, Sequencer& sequencer) : log_(log), sequencer_(sequencer) {}

  /// Returns the recorded response if another copy of `request` was applied, and otherwise calls `execute`.
  /// The caller may send the result once the tail is committed.
  Result<ResponseBody> apply_once(const Request& request, const ClientHello& client,
                                  const RequestExecutor& execute);

 private:
  Result<ResponseBody> execute_and_record(const Request& request, const ClientHello& client,
                                          const RequestExecutor& execute);
  [[nodiscard]] std::optional<AdminChange> create_change(const RequestBody& body,
                                                         const ClientHello& client) const;

  const LocalLog& log_;
  Sequencer& sequencer_;
};

}  // namespace rwal
