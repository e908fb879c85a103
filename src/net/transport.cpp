#include "net/transport.h"

#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <mutex>

#include "net/loop_selector.h"
#include "net/message_trace.h"
#include "net/segment_counts.h"
#include "net/socket_set.h"
#include "pki/deny_list_watcher.h"

namespace rwal {
namespace {

constexpr uint64_t kListenerKey = UINT64_MAX;
/// Unidentified connections that are allowed beyond `max_connections`, so that a peer can always connect.
constexpr uint64_t kReservedConnectionCount = 64;
/// A loop stops reading while this many of its rounds wait for the handler.
constexpr int kMaxForwardedRounds = 16;
constexpr Duration kFullHandlerDelay = std::chrono::microseconds(50);
constexpr int64_t kMinOutputSpaceBytes = 256 * kKiB;

ConnectionId allocate_id() {
  static std::atomic<ConnectionId> last_id = 0;
  return ++last_id;
}

ConnectionPurpose get_purpose(const Message& first_message) {
  if (const auto* hello = std::get_if<ClientHello>(&first_message))
    return hello->purpose >= ConnectionPurpose::kStream ? ConnectionPurpose::kControl : hello->purpose;
  const auto* hello = std::get_if<PeerHello>(&first_message);
  return hello != nullptr ? hello->purpose : ConnectionPurpose::kControl;
}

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

/// What the handler's loop knows about an open connection.
struct Route {
  size_t loop_index = 0;
  ConnectionPurpose purpose = ConnectionPurpose::kControl;
  bool is_client = false;
  std::shared_ptr<ConnectionGauge> gauge;
  SendProgress send_progress;
};

class TcpTransport final : public Transport, private EventGroup {
 public:
  TcpTransport(TransportOptions options, EventHandler handler)
      : options_(std::move(options)), handler_(std::move(handler)), selector_(options_) {}
  ~TcpTransport() override { TcpTransport::stop(); }

  void set_deny_list_watcher(std::unique_ptr<DenyListWatcher> watcher) {
    deny_list_watcher_ = std::move(watcher);
  }

  void start_loops() {
    const size_t loop_count = selector_.get_loop_count();
    ClientLimits limits = options_.client_limits;
    limits.max_partial_frame_bytes =
        std::max(limits.max_partial_frame_bytes / loop_count,
                 std::min(limits.max_partial_frame_bytes, 4 * kMaxClientFrameBytes));
    limits.max_unsent_bytes /= 1 + options_.background_loop_count;
    const SocketSet::Callbacks callbacks{
        [this](std::shared_ptr<Socket> socket, std::vector<NetworkEvent> events) {
          post_task([this, socket = std::move(socket), events = std::move(events)]() mutable {
            admit_socket(socket, events);
          });
        },
        [this] { post_task([this] { request_wakeup({}); }); }};
    for (size_t index = 0; index < loop_count; ++index)
      loops_.emplace_back(selector_.is_background(index) ? Duration{} : options_.poll_duration, options_,
                          limits, callbacks);
    for (size_t index = 0; index < loop_count; ++index)
      loops_[index].thread.start(fmt::format("rwal-loop-{}", index),
                                 std::bind_front(&TcpTransport::run_round, this, index),
                                 select_loop_urgency(selector_.is_background(index) || is_background_thread(),
                                                     options_.poll_duration));
  }

  ConnectionId connect(const std::string& address) override {
    const ConnectionId id = allocate_id();
    new_sockets_[id] = std::make_shared<Socket>(Socket{{id, ConnectionKind::kOutgoing, address}});
    return id;
  }

  void send_with_priority(ConnectionId id, const Message& message, SendPriority priority) override {
    if (const auto entry = new_sockets_.extract(id)) assign_socket(entry.mapped(), message);
    const auto route = routes_.find(id);
    if (route == routes_.end()) return;
    Loop& loop = loops_[route->second.loop_index];
    Encoder* encoder = route->second.loop_index == 0
                           ? loop.sockets.start_output(id, priority)
                           : &loop.staged_output.emplace_back(Output{id, priority}).frames;
    if (encoder == nullptr) return;
    const size_t previous_size = encoder->get_size();
    trace_message(message, MessageDirection::kSent);
    encode_frame(message, *encoder);
    route->second.gauge->unsent_bytes += encoder->get_size() - previous_size;
  }

  bool has_output_space(ConnectionId id) override {
    const auto route = routes_.find(id);
    if (route == routes_.end()) return true;
    int64_t limit = kMinOutputSpaceBytes;
    // Readers share an eighth of the limit. That leaves room for the message with which each exceeds its
    // share.
    if (route->second.is_client)
      limit = options_.client_limits.max_unsent_bytes / 8 / std::max<size_t>(1, selector_.get_reader_count());
    ConnectionGauge& gauge = *route->second.gauge;
    if (gauge.unsent_bytes < limit) return true;
    gauge.wakeup_bytes = limit;
    return gauge.unsent_bytes < limit;
  }

  uint64_t get_unacknowledged_bytes(ConnectionId id) override {
    const auto route = routes_.find(id);
    if (route == routes_.end()) return 0;
    const ConnectionGauge& gauge = *route->second.gauge;
    return std::max<int64_t>(gauge.unsent_bytes, 0) + read_send_queue_bytes(gauge.descriptor);
  }

  SegmentCounts get_segment_counts(ConnectionId id) override {
    const auto route = routes_.find(id);
    return route == routes_.end() ? SegmentCounts{} : read_segment_counts(route->second.gauge->descriptor);
  }

  Duration get_idle_time(ConnectionId id) override {
    const auto route = routes_.find(id);
    if (route == routes_.end()) return Duration::max();
    const ConnectionGauge& gauge = *route->second.gauge;
    if (gauge.is_handshake_pending && !is_retransmitting(gauge.descriptor)) return {};
    // The delay of a busy loop is not the remote side's, and a new connection would add a handshake to it.
    if (int unread_bytes = 0; ioctl(gauge.descriptor, FIONREAD, &unread_bytes) == 0 && unread_bytes > 0)
      return {};
    const TimePoint read_time = gauge.read_time;
    return std::min(read_time == TimePoint{} ? Duration::max() : TimePoint::clock::now() - read_time,
                    get_send_idle_time(id));
  }

  Duration get_send_idle_time(ConnectionId id) override {
    const auto route = routes_.find(id);
    if (route == routes_.end()) return Duration::max();
    return route->second.send_progress.measure_idle_time(route->second.gauge->descriptor);
  }

  bool is_host_responsive(ConnectionId id, Duration duration) override {
    const auto route = routes_.find(id);
    return route != routes_.end() && has_recent_acknowledgment(route->second.gauge->descriptor, duration);
  }

  void set_preferred_sources(const std::vector<std::string>& addresses) override {
    if (!options_.certificates) return;
    run_on_loop(loops_.size() - 1,
                [addresses](SocketSet& sockets) { sockets.set_preferred_sources(addresses); });
  }

  void close(ConnectionId id) override {
    new_sockets_.erase(id);
    if (const auto loop_index = remove_route(id))
      run_on_loop(*loop_index, [id](SocketSet& sockets) {
        sockets.close_socket(id, {ErrorCode::kClosed, "closed locally"});
      });
  }

  Result<uint16_t> listen(const std::string& address) override {
    RWAL_ASSIGN_OR_RETURN(listener_, open_listener(address));
    return listener_.port;
  }

  void start_accepting() override {
    loops_.back().thread.post_task([this] { accept_time_ = {}; });
  }

  void post_task(std::function<void()> task) override { loops_.front().thread.post_task(std::move(task)); }

  bool try_run_task(const std::function<void()>& task) override {
    return loops_.front().thread.try_run_task([&] {
      task();
      route_output();
      return std::min(loops_.front().sockets.write_sockets(), wakeup_time_);
    });
  }

  void request_wakeup(TimePoint deadline) override { wakeup_time_ = std::min(wakeup_time_, deadline); }

  void expect_event(const DueEvent& event) override { loops_.front().thread.expect_event(event); }

  void stop() override {
    std::call_once(stop_flag_, [this] {
      for (Loop& loop : loops_) loop.thread.stop();
      for (Loop& loop : loops_) loop.sockets.write_remaining_output();
    });
  }

 private:
  TimePoint run_round(size_t index, std::span<const EventLoop::ReadyDescriptor> ready) {
    Loop& loop = loops_[index];
    const TimePoint accept_deadline = &loop == &loops_.back() ? accept_sockets(ready) : TimePoint::max();
    if (loop.forwarded_round_count < kMaxForwardedRounds) {
      loop.sockets.read_sockets(ready, /*has_completion=*/index == 0 && wakeup_time_ == TimePoint{});
    } else {
      std::this_thread::sleep_for(kFullHandlerDelay);
    }
    if (index == 0) {
      run_handler();
    } else {
      forward_events(loop);
    }
    return std::min(
        {loop.sockets.write_sockets(), accept_deadline, index == 0 ? wakeup_time_ : TimePoint::max()});
  }

  void run_handler() {
    std::vector<NetworkEvent>& events = loops_.front().sockets.get_events();
    if (!events.empty() || wakeup_time_ <= TimePoint::clock::now()) {
      wakeup_time_ = TimePoint::max();
      group_.swap(events);
      handler_(*this);
      group_.clear();
      next_event_index_ = 0;
    }
    route_output();
    if (options_.handler_connection_count > 0 && options_.socket_loop_count > 0) balance_loops();
  }

  /// Moves the writers' connections of a saturated handler to the socket loops, and later back.
  void balance_loops() {
    uint64_t input_bytes = 0;
    for (size_t index = 0; index <= options_.socket_loop_count; ++index)
      input_bytes += loops_[index].sockets.get_input_bytes();
    const bool is_saturated = options_.detect_saturation(
        TimePoint::clock::now(), loops_.front().sockets.get_input_backlog(), input_bytes);
    const bool has_changed = selector_.set_handler_saturated(is_saturated);
    if (!is_saturated) {
      std::erase_if(moved_ids_, std::bind_front(&TcpTransport::try_reassign_socket, this));
    } else if (has_changed) {
      for (const auto& [id, route] : routes_) {
        if (route.loop_index == 0 && route.purpose == ConnectionPurpose::kCommits && try_reassign_socket(id))
          moved_ids_.push_back(id);
      }
    }
  }

  /// Returns false while the connection's loop is running, or a message is between it and the handler.
  bool try_reassign_socket(ConnectionId id) {
    Route& route = routes_.at(id);
    Loop& loop = loops_[route.loop_index];
    std::optional<std::shared_ptr<Socket>> socket;
    const auto take_socket = [&] {
      if (loop.forwarded_round_count == 0 && loop.sockets.get_events().empty())
        socket = loop.sockets.take_socket(id);
      return TimePoint::max();
    };
    if (route.loop_index == 0) {
      socket = loop.sockets.take_socket(id);
    } else {
      loop.thread.try_run_task(take_socket);
    }
    if (socket && *socket) {
      selector_.remove_connection(route.loop_index, route.purpose);
      route.loop_index = selector_.add_connection(route.purpose);
      run_on_loop(route.loop_index, [socket = *socket](SocketSet& sockets) { sockets.add_socket(socket); });
    }
    return socket.has_value();
  }

  void route_output() {
    for (const auto& [id, socket] : std::exchange(new_sockets_, {})) assign_socket(socket, {});
    for (Loop& loop : loops_) post_output(loop);
  }

  std::optional<NetworkEvent> take_event() override {
    while (next_event_index_ < group_.size()) {
      NetworkEvent& event = group_[next_event_index_++];
      if (event.message) trace_message(*event.message, MessageDirection::kReceived);
      if (event.message ? routes_.contains(event.connection) : remove_route(event.connection).has_value())
        return std::move(event);
    }
    return std::nullopt;
  }

  void forward_events(Loop& loop) {
    if (loop.sockets.get_events().empty()) return;
    ++loop.forwarded_round_count;
    post_task([this, &loop, events = std::exchange(loop.sockets.get_events(), {})]() mutable {
      --loop.forwarded_round_count;
      add_events(events);
    });
  }

  void add_events(std::vector<NetworkEvent>& events) {
    std::ranges::move(events, std::back_inserter(loops_.front().sockets.get_events()));
  }

  static void post_output(Loop& loop) {
    if (loop.staged_output.empty()) return;
    loop.thread.post_task([&loop, output = std::exchange(loop.staged_output, {})]() mutable {
      for (auto& [id, priority, frames] : output) {
        if (Encoder* encoder = loop.sockets.start_output(id, priority)) encoder->append(frames);
      }
    });
  }

  void run_on_loop(size_t index, std::function<void(SocketSet&)> function) {
    Loop& loop = loops_[index];
    if (index == 0) return function(loop.sockets);
    post_output(loop);
    loop.thread.post_task([&loop, function = std::move(function)] { function(loop.sockets); });
  }

  /// Runs on the last loop. Returns when it must run again.
  TimePoint accept_sockets(std::span<const EventLoop::ReadyDescriptor> ready) {
    Loop& loop = loops_.back();
    const auto retry_later = [&](const Error& error) {
      options_.log_warning(error.message);
      loop.thread.remove_descriptor(listener_.descriptor);
      return accept_time_ = TimePoint::clock::now() + kAcceptRetryDelay;
    };
    if (accept_time_ != TimePoint::max() && accept_time_ <= TimePoint::clock::now()) {
      if (const auto added = loop.thread.add_descriptor(listener_.descriptor, kListenerKey); !added)
        return retry_later(added.error());
      accept_time_ = TimePoint::max();
    }
    if (std::ranges::count(ready, kListenerKey, &EventLoop::ReadyDescriptor::key) == 0) return accept_time_;
    for (size_t count = 0; count < EventLoop::kMaxReadyCount; ++count) {
      const Result<AcceptedSocket> accepted = accept_socket(listener_.descriptor);
      if (!accepted) return retry_later(accepted.error());
      if (!accepted->descriptor.is_open()) break;
      loop.sockets.add_socket(std::make_shared<Socket>(Socket{
          {allocate_id(), ConnectionKind::kUnidentified, accepted->remote_address}, accepted->descriptor}));
      const auto& unidentified_ids = loop.sockets.get_unidentified_ids();
      const uint64_t max_connections = options_.client_limits.max_connections;
      if (client_count_ + unidentified_ids.size() <= max_connections + kReservedConnectionCount) continue;
      loop.sockets.reject_socket(
          *unidentified_ids.begin(),
          format_error(ErrorCode::kOverloaded, "no message arrived, and the node is at max_connections={}",
                       max_connections));
    }
    return accept_time_;
  }

  void admit_socket(const std::shared_ptr<Socket>& socket, std::vector<NetworkEvent>& first_events) {
    const ConnectionId id = socket->connection.get_id();
    const bool is_client = socket->connection.get_kind() == ConnectionKind::kClient;
    if (const uint64_t max_connections = options_.client_limits.max_connections;
        is_client && client_count_ >= max_connections) {
      SocketSet& sockets = loops_.front().sockets;
      sockets.add_socket(socket);
      return sockets.reject_socket(
          id, format_error(ErrorCode::kOverloaded, "the node is at max_connections={}", max_connections));
    }
    const Message first_message = *first_events.front().message;
    add_events(first_events);
    assign_socket(socket, first_message);
  }

  void assign_socket(const std::shared_ptr<Socket>& socket, const Message& first_message) {
    ConnectionPurpose purpose = get_purpose(first_message);
    // Only its sender has more urgent work.
    if (purpose == ConnectionPurpose::kSpareStream && socket->connection.get_kind() == ConnectionKind::kPeer)
      purpose = ConnectionPurpose::kStream;
    const bool is_client = socket->connection.get_kind() == ConnectionKind::kClient;
    const size_t loop_index = selector_.add_connection(purpose);
    if (purpose == ConnectionPurpose::kCommits && selector_.is_handler_saturated() &&
        moved_ids_.size() < options_.handler_connection_count)
      moved_ids_.push_back(socket->connection.get_id());
    client_count_ += is_client ? 1 : 0;
    socket->purpose = purpose;
    socket->is_between_nodes = std::holds_alternative<PeerHello>(first_message);
    if (socket->is_between_nodes && socket->connection.get_kind() == ConnectionKind::kOutgoing)
      socket->connection.set_expected_name(std::get<PeerHello>(first_message).receiver);
    socket->is_connect_limited = options_.certificates && (purpose == ConnectionPurpose::kCommits ||
                                                           purpose == ConnectionPurpose::kReads);
    routes_[socket->connection.get_id()] = {loop_index, purpose, is_client, socket->gauge};
    run_on_loop(loop_index, [socket](SocketSet& sockets) { sockets.add_socket(socket); });
  }

  /// Returns the connection's loop index, if it was open.
  std::optional<size_t> remove_route(ConnectionId id) {
    const auto entry = routes_.extract(id);
    if (!entry) return std::nullopt;
    const Route& route = entry.mapped();
    std::erase(moved_ids_, id);
    client_count_ -= route.is_client ? 1 : 0;
    selector_.remove_connection(route.loop_index, route.purpose);
    return route.loop_index;
  }

  const TransportOptions options_;
  const EventHandler handler_;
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
  std::unique_ptr<DenyListWatcher> deny_list_watcher_;
};

}  // namespace

Result<std::unique_ptr<Transport>> Transport::create(TransportOptions options, EventHandler handler) {
  std::unique_ptr<DenyListWatcher> deny_list_watcher;
  if (options.tls) {
    RWAL_ASSIGN_OR_RETURN(options.certificates, CertificateStore::open({*options.tls}));
    if (!options.deny_list_file.empty()) {
      RWAL_ASSIGN_OR_RETURN(deny_list_watcher,
                            DenyListWatcher::start(options.deny_list_file, options.certificates));
    }
  }
  try {
    auto transport = std::make_unique<TcpTransport>(std::move(options), std::move(handler));
    transport->set_deny_list_watcher(std::move(deny_list_watcher));
    transport->start_loops();
    return transport;
  } catch (const std::runtime_error& error) {
    return make_error(ErrorCode::kIoError, "cannot start the network threads: {}", error.what());
  }
}

}  // namespace rwal
