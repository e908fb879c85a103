#pragma once

#include "client/core/client_core.h"

namespace rwal {

/// Sends requests over one connection. Callbacks may call `send_request`.
class RequestSession final : public Session {
 public:
  using ResponseCallback = rwal::ResponseCallback;

  /// Without `address`, each request goes to the primary and is repeated across failovers. With it, each
  /// request is sent to that node once.
  explicit RequestSession(ClientCore& core, std::string address = {});

  /// The primary applies a request that changes state at most once. The error is kOutcomeUnknown if it may
  /// have been applied. It is never applied after a request that is sent after its callback.
  void send_request(RequestBody body, TimePoint deadline, ResponseCallback callback);

 private:
  struct Call {
    RequestBody body;
    TimePoint deadline;
    ResponseCallback callback;
    uint64_t min_result_index = 0;
    uint64_t sent_count = 0;
    uint64_t unanswered_count = 0;
    std::optional<Error> held_error;  ///< Reported at `deadline`, when no copy can be applied any more.
  };

  void handle_message(Message& message) override;
  void handle_connection_failure(const Error& cause) override;
  TimePoint advance() override;

  void expire_calls();
  void send_calls();
  void send_call(uint64_t request_id, Call& call);
  void finish_call(uint64_t request_id, Result<ResponseBody> result);
  [[nodiscard]] bool is_for_primary() const { return address_.empty(); }

  std::string address_;
  uint64_t token_base_;
  std::map<uint64_t, Call> calls_;
  uint64_t next_request_id_ = 1;
  /// The calls below this id are sent one at a time, to find the one for which a node closed the connection.
  uint64_t serial_end_id_ = 0;
  uint64_t first_unsent_id_ = 0;  ///< On the current connection.
  uint64_t pending_count_ = 0;    ///< Unanswered copies on the current connection, also of expired calls.
};

}  // namespace rwal
