#pragma once

#include "net/connection.h"
#include "net/due_event.h"
#include "net/transport_options.h"

namespace rwal {

/// The events that have arrived since the handler last ran.
class EventGroup {
 public:
  virtual ~EventGroup() = default;
  /// Returns the next event, which is valid until the next call, or null. Skips the events of connections for
  /// which `Network::close` was called.
  virtual NetworkEvent* take_event() = 0;
};

/// Runs at most once in each round of the handler's loop. Must take all events.
using EventHandler = std::function<void(EventGroup&)>;

/// `Network` over TCP or mutual TLS. Only the handler and posted tasks may call the methods of `Network`.
///
/// A round of the handler's loop runs the posted tasks, reads what is ready, calls the handler, and makes one
/// write to each socket. A connection's first message selects the loop that serves it until it closes.
class Transport : public Network {
 public:
  /// Starts the loops, as background threads if the caller is one. The destructor calls `stop` and closes all
  /// connections.
  static Result<std::unique_ptr<Transport>> create(TransportOptions options, EventHandler handler);

  /// Binds HOST:PORT and returns the port. Connections wait in the backlog until `start_accepting`.
  virtual Result<uint16_t> listen(const std::string& address) = 0;
  virtual void start_accepting() = 0;

  /// Runs `task` on the handler's loop. Thread-safe.
  virtual void post_task(std::function<void()> task) = 0;
  /// If the handler's loop is blocked, runs `task` as that loop and writes its output, all on the calling
  /// thread. Never calls the handler. Not on the handler's loop.
  virtual bool try_run_task(const std::function<void()>& task) = 0;
  /// Only on the handler's loop. Calls the handler at `deadline`, even without events. Of several pending
  /// deadlines only the earliest is kept, so request the next one in each call of the handler.
  virtual void request_wakeup(TimePoint deadline) = 0;

  /// Only on the handler's loop. Replaces the previous event.
  virtual void expect_event(const DueEvent& event) = 0;

  /// Only on the handler's loop. With many active logs, a busy handler reads its sockets at intervals and
  /// gets the events of background loops in small groups, and background output waits longer.
  virtual void set_active_log_count(int64_t count) = 0;

  /// Only on the handler's loop. Returns for how long the busiest loop of the commit path has worked since
  /// the last call.
  virtual Duration take_max_busy_time() = 0;

  /// Joins the loops, so the caller must not be one. Then makes one attempt to send what is queued.
  virtual void stop() = 0;
};

}  // namespace rwal
