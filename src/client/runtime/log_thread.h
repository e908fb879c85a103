#pragma once

#include <deque>

#include "client/core/client_core.h"
#include "client/core/writer_channel.h"
#include "client/runtime/client_thread.h"

namespace rwal {

/// The `ClientCore` of one log on a network thread. Thread-safe.
class LogThread {
 public:
  /// Does not wait for `thread`, which must outlive this object. Writers share `connection_count`
  /// connections.
  LogThread(ClientThread& thread, const ClientCoreOptions& options, size_t connection_count);
  /// Requires that all sessions are destroyed.
  ~LogThread();

  // See `ClientThread` for these three.

  void post_task(std::function<void(ClientCore&)> task);
  void run_task(const std::function<void(ClientCore&)>& task);
  template <typename Value, typename Start>
  Value run_operation(const Start& start) {
    return thread_.run_operation<Value>([&](ClientLoop&, const auto& complete) { start(*core_, complete); });
  }

  /// Returns the connections for writers in rotation. Only for tasks.
  WriterChannel& select_channel();

 private:
  ClientThread& thread_;
  const size_t connection_count_;

  // Used only on the network thread.
  std::optional<ClientCore> core_;
  std::deque<WriterChannel> channels_;
  size_t writer_count_ = 0;
};

}  // namespace rwal
