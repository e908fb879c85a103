#pragma once

#include <mutex>

#include "channel/socket_network.h"
#include "net/background_pacer.h"
#include "net/forwarded_events.h"
#include "net/loop_balancer.h"
#include "net/loop_selector.h"
#include "net/round_pacer.h"
#include "net/segment_counts.h"
#include "net/socket_set.h"
#include "platform/idle_priority.h"

namespace rwal {

/// The sockets of a `Transport`, and the event loops that serve them. The first loop runs the handler. Unless
/// `Transport` says otherwise, only that loop may call a method.
class SocketRouter final : public SocketNetwork {
 public:
  struct Callbacks {
    /// Must call `take_event` until it returns null.
    std::function<void()> run_handler;
    std::function<void(ConnectionId)> on_output_space;
    /// Called once for an outgoing connection that should get bulk sockets, with its address and hello.
    std::function<void(ConnectionId, const std::string&, const HelloSummary&)> on_busy_connection;
  };

  /// `options` must outlive the router.
  SocketRouter(const TransportOptions& options, Callbacks callbacks)
      : options_(options),
        callbacks_(std::move(callbacks)),
        selector_(options),
        balancer_(options.socket_loop_count, options.background_loop_count),
        loops_(selector_.get_loop_count()) {}
  ~SocketRouter() override { stop(); }

  /// Throws std::system_error without a thread or a descriptor.
  void start_loops();
  /// Returns the next event of an open socket. It is valid until the handler returns.
  NetworkEvent* take_event();
  /// Returns all events of the running handler.
  [[nodiscard]] std::span<const NetworkEvent> get_events() const { return group_; }

  // See `Transport`.
  Result<uint16_t> listen(const std::string& address);
  void start_accepting();
  void post_task(std::function<void()> task) { get_handler_loop().thread.post_task(std::move(task)); }
  bool try_run_task(const std::function<void()>& task);
  void request_wakeup(TimePoint deadline) { wakeup_time_ = std::min(wakeup_time_, deadline); }
  void expect_event(const DueEvent& event) { get_handler_loop().thread.expect_event(event); }
  void set_active_log_count(int64_t count);
  Duration take_max_busy_time();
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
  Duration get_min_round_trip(ConnectionId id) override;
  std::string get_certificate_serial() override;
  ConnectionId allocate_id() override;
  uint64_t generate_token() override;
  /// Is constant during a call of the handler, which saves a read of the clock for each frame.
  TimePoint get_time() override { return handler_time_ ? *handler_time_ : TimePoint::clock::now(); }

 private:
  /// What a paced round has done with the writers' sockets.
  enum class RoundInput : uint8_t { kCommitsRead, kCommitsWait, kOther };

  struct Output {
    ConnectionId connection;
    SendPriority priority = SendPriority::kCommitPath;
    Encoder frames{};
  };

  struct Loop {
    Loop(Duration poll_duration, const TransportOptions& options, const ClientLimits& limits,
         SocketSet::Callbacks callbacks)
        : thread(poll_duration), sockets(thread, options, limits, std::move(callbacks)) {}

    EventLoop thread;
    SocketSet sockets;
    ForwardingWindow forwarding_window;
    BackgroundPacer pacer;  ///< Has no active logs unless this is a background loop.
    IdlePriority priority;  ///< Lowered while the loop is paced.

    // Used only on the handler's loop.
    std::vector<Output> staged_output;
    bool has_dedicated_output = false;  ///< Some of it is for a socket that logs do not share.
  };

  struct LoopSlot {
    std::unique_ptr<Loop> loop;  ///< Null until it has started.
    uint64_t interval_bytes = 0;
    double load = 0;
    Duration busy_time{};  ///< At the last `take_max_busy_time`.
  };

  /// A socket between two loops.
  struct Transfer {
    size_t target_index = 0;
    Output output;
    bool is_closed = false;
  };

  /// What the handler's loop knows about an open socket.
  struct Route {
    size_t home_index = 0;
    size_t loop_index = 0;
    ConnectionPurpose purpose = ConnectionPurpose::kControl;
    bool is_client = false;
    std::optional<SocketRole> role;  ///< Present if the socket carries channels.
    std::shared_ptr<ConnectionGauge> gauge;
    SendProgress send_progress{};
    /// Of an outgoing connection without channels: the address and the hello.
    std::unique_ptr<std::pair<std::string, HelloSummary>> destination{};

    bool is_established = false;  ///< A frame has arrived.
    bool is_tracked = false;      ///< It is in `tracked_ids_`.
    uint64_t interval_bytes = 0;
    double load = 0;
    TimePoint light_time{};  ///< When `load` was last too low for bulk sockets.
  };

  /// Does nothing if it runs. Returns false without a thread or a descriptor.
  bool start_loop(size_t index);
  void create_loop(size_t index);
  [[nodiscard]] Loop& get_handler_loop() const { return *loops_.front().loop; }
  [[nodiscard]] size_t get_acceptor_index() const {
    return options_.background_loop_count > 0 ? loops_.size() - 1 : 0;
  }
  [[nodiscard]] Route* find_route(ConnectionId id);
  /// Returns the encoder for the next frames of `id`, or null if it is closed.
  Encoder* start_output(ConnectionId id, const Route& route, SendPriority priority);
  TimePoint run_round(size_t index, std::span<const EventLoop::ReadyDescriptor> ready);
  static void pace_loop(Loop& loop, TimePoint start_time, bool has_backlog);
  TimePoint run_handler_round(std::span<const EventLoop::ReadyDescriptor> ready);
  /// Adds the input of this round to the handler's events.
  RoundInput collect_events(std::span<const EventLoop::ReadyDescriptor> ready);
  void run_handler();
  void route_output();
  void forward_events(size_t index);
  void add_events(std::vector<NetworkEvent>& events);
  static void post_output(Loop& loop);
  void run_on_loop(size_t index, std::function<void(SocketSet&)> function);
  /// Runs on the acceptor's loop. Returns when it must run again.
  TimePoint accept_sockets(std::span<const EventLoop::ReadyDescriptor> ready);
  void admit_socket(const std::shared_ptr<Socket>& socket, std::vector<NetworkEvent>& first_events);
  void assign_socket(const std::shared_ptr<Socket>& socket, const Message& first_message);
  /// Returns the socket's loop index, if it was open.
  std::optional<size_t> remove_route(ConnectionId id);

  void record_frames(ConnectionId id, Route& route, uint64_t byte_count);
  void track_socket(ConnectionId id, Route& route);
  /// Updates the average `load` with the `byte_count` of `duration`, and resets that. Returns the sample.
  double update_load(double& load, uint64_t& byte_count, Duration duration) const;
  /// Adds the loads of the tracked sockets to `handler`.
  void measure_sockets(LoopBalancer::HandlerLoad& handler);
  void balance_loops(TimePoint now);
  void place_sockets(TimePoint now, std::vector<double> loop_loads);
  [[nodiscard]] bool needs_bulk_sockets(ConnectionId id, const Route& route);
  void move_socket(ConnectionId id, size_t target_index);
  /// `socket` is null if its loop had closed it.
  void finish_transfer(ConnectionId id, const std::shared_ptr<Socket>& socket);

  const TransportOptions& options_;
  const Callbacks callbacks_;
  const bool is_background_ = is_background_thread();
  std::once_flag stop_flag_;
  std::atomic<uint64_t> client_count_ = 0;
  ListeningSocket listener_;
  TimePoint accept_time_ = TimePoint::max();  ///< When to start watching the listener.

  // Used only on the handler's loop.
  LoopSelector selector_;
  LoopBalancer balancer_;
  std::vector<LoopSlot> loops_;  ///< Other threads use only the `loop` of the handler and their own.
  std::vector<ConnectionId> tracked_ids_;  ///< Recently active, or away from the handler.
  std::unordered_map<ConnectionId, Transfer> transfers_;
  TimePoint interval_start_time_;
  Duration busy_time_{};            ///< Of the handler, in this interval.
  uint64_t large_frame_bytes_ = 0;  ///< In this interval.
  Duration cycle_time_{};
  Duration long_round_time_{};
  Duration start_cpu_time_{};
  std::unordered_map<ConnectionId, Route> routes_;
  std::map<ConnectionId, std::shared_ptr<Socket>> new_sockets_;  ///< Outgoing, and without a message so far.
  bool is_pacing_ = false;
  bool has_one_active_log_ = true;
  RoundPacer pacer_;
  InputScheduler scheduler_;
  BackgroundEventQueue background_events_;
  std::vector<NetworkEvent> group_;
  size_t next_event_index_ = 0;
  std::optional<TimePoint> handler_time_;
  TimePoint wakeup_time_ = TimePoint::max();
};

}  // namespace rwal
