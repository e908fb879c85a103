#pragma once

#include <mutex>

#include "channel/socket_network.h"
#include "net/loop_selector.h"
#include "net/segment_counts.h"
#include "net/socket_set.h"

namespace rwal {

/// The sockets of a `Transport`, and the event loops that serve them. The first loop runs the handler. Unless
/// `Transport` says otherwise, only that loop may call a method.
class SocketRouter final : public SocketNetwork {
 public:
  struct Callbacks {
    /// Must call `take_event` until it returns null.
    std::function<void()> run_handler;
    std::function<void(ConnectionId)> on_output_space;
  };

  /// `options` must outlive the router.
  SocketRouter(const TransportOptions& options, Callbacks callbacks)
      : options_(options), callbacks_(std::move(callbacks)), selector_(options) {}
  ~SocketRouter() override { stop(); }

  /// Throws std::system_error without a thread or a descriptor.
  void start_loops();
  /// Returns the next event of an open socket. It is valid until the handler returns.
  NetworkEvent* take_event();

  // See `Transport`.
  Result<uint16_t> listen(const std::string& address);
  void start_accepting();
  void post_task(std::function<void()> task) { loops_.front().thread.post_task(std::move(task)); }
  bool try_run_task(const std::function<void()>& task);
  void request_wakeup(TimePoint deadline) { wakeup_time_ = std::min(wakeup_time_, deadline); }
  void expect_event(const DueEvent& event) { loops_.front().thread.expect_event(event); }
  void stop();

  ConnectionId connect(const std::string& address) override;
  void send_with_priority(ConnectionId id, const Message& message, SendPriority priority) override;
  void send_frames(ConnectionId id, Encoder& frames, SendPriority priority) override;
  void close(ConnectionId id) override;
  bool has_output_space(ConnectionId id) override;
  uint64_t get_unacknowledged_bytes(ConnectionId id) override;
  SegmentCounts get_segment_counts(ConnectionId id) override;
  Duration get_idle_time(ConnectionId id) override;
  Duration get_send_idle_time(ConnectionId id) override;
  bool is_host_responsive(ConnectionId id, Duration duration) override;
  void set_preferred_sources(const std::vector<std::string>& addresses) override;
  bool is_receiving_frame(ConnectionId id) override;
  std::string get_certificate_serial() override;
  ConnectionId allocate_id() override;
  uint64_t generate_token() override;
  TimePoint get_time() override { return TimePoint::clock::now(); }

 private:
  struct Output {
    ConnectionId connection;
    SendPriority priority;
    Encoder frames;
  };

  struct Loop {
    Loop(Duration poll_duration, const TransportOptions& options, const ClientLimits& limits,
         SocketSet::Callbacks callbacks)
        : thread(poll_duration), sockets(thread, options, limits, std::move(callbacks)) {}

    EventLoop thread;
    SocketSet sockets;
    std::atomic<int> forwarded_round_count = 0;
    std::vector<Output> staged_output;  ///< Used only on the handler's loop.
  };

  /// What the handler's loop knows about an open socket.
  struct Route {
    size_t loop_index = 0;
    ConnectionPurpose purpose = ConnectionPurpose::kControl;
    bool is_client = false;
    std::optional<SocketRole> role;  ///< Absent unless its first message was a `SocketHello`.
    std::shared_ptr<ConnectionGauge> gauge;
    SendProgress send_progress{};
  };

  [[nodiscard]] Route* find_route(ConnectionId id);
  /// Returns the encoder for the next frames of `id`, or null if it is closed.
  Encoder* start_output(ConnectionId id, const Route& route, SendPriority priority);
  TimePoint run_round(size_t index, std::span<const EventLoop::ReadyDescriptor> ready);
  void run_handler();
  /// Moves the writers' connections of a saturated handler to the socket loops, and later back.
  void balance_loops();
  /// Returns false while the connection's loop is running, or a message is between it and the handler.
  bool try_reassign_socket(ConnectionId id);
  void route_output();
  void forward_events(Loop& loop);
  void add_events(std::vector<NetworkEvent>& events);
  static void post_output(Loop& loop);
  void run_on_loop(size_t index, std::function<void(SocketSet&)> function);
  /// Runs on the last loop. Returns when it must run again.
  TimePoint accept_sockets(std::span<const EventLoop::ReadyDescriptor> ready);
  void admit_socket(const std::shared_ptr<Socket>& socket, std::vector<NetworkEvent>& first_events);
  void assign_socket(const std::shared_ptr<Socket>& socket, const Message& first_message);
  /// Returns the socket's loop index, if it was open.
  std::optional<size_t> remove_route(ConnectionId id);

  const TransportOptions& options_;
  const Callbacks callbacks_;
  std::deque<Loop> loops_;  ///< The handler's is the first. The last one accepts connections.
  std::once_flag stop_flag_;
  std::atomic<uint64_t> client_count_ = 0;
  ListeningSocket listener_;
  TimePoint accept_time_ = TimePoint::max();  ///< When to start watching the listener.

  // Used only on the handler's loop.
  LoopSelector selector_;
  std::vector<ConnectionId> moved_ids_;  ///< They return to the handler when it is no longer saturated.
  std::unordered_map<ConnectionId, Route> routes_;
  std::map<ConnectionId, std::shared_ptr<Socket>> new_sockets_;  ///< Outgoing, and without a message so far.
  std::vector<NetworkEvent> group_;
  size_t next_event_index_ = 0;
  TimePoint wakeup_time_ = TimePoint::max();
};

}  // namespace rwal
