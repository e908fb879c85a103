#pragma once

#include "client/core/client_task.h"
#include "protocol/client_messages.h"

namespace rwal {

/// Looks up the locations of all logs that need one in a single request, one request at a time.
class LogLocator final : public ClientTask {
 public:
  /// Receives the log's location and the nodes of the cluster. The error is kNotFound for an unknown name.
  using Callback = std::function<void(const Result<LogLocation>&, const std::vector<NodeAddress>&)>;

  explicit LogLocator(ClientLoop& loop) : ClientTask(loop) {}

  /// `callback` runs once, unless it has expired by then.
  void locate_log(std::string log_name, std::weak_ptr<Callback> callback);

 private:
  using Lookups = std::vector<std::pair<std::string, std::weak_ptr<Callback>>>;

  TimePoint advance() override;
  void handle_response(const Lookups& lookups, const Result<ResponseBody>& response);

  Lookups waiting_lookups_;
  bool is_request_pending_ = false;
};

}  // namespace rwal
