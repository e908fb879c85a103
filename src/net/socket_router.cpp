#include "net/socket_router.h"

#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <random>

#include "pki/certificate_store.h"

namespace rwal {
namespace {

constexpr uint64_t kListenerKey = UINT64_MAX;
/// Unidentified connections that are allowed beyond `max_connections`, so that a peer can always connect.
constexpr uint64_t kReservedConnectionCount = 64;
/// With fewer active logs, input arrives in few large messages anyway.
constexpr int64_t kMinPacedLogCount = 16;
constexpr Duration kFullHandlerDelay = std::chrono::microseconds(50);
/// A background loop that has not drained its sockets by then gets its normal priority back.
constexpr Duration kMaxIdlePriorityDelay = std::chrono::milliseconds(20);
constexpr int64_t kMinOutputSpaceBytes = 256 * kKiB;
/// Another thread writes a bulk socket, and must have output until the handler's next round.
constexpr int64_t kBulkOutputSpaceBytes = 2 * kMiB;

}  // namespace

void SocketRouter::start_loops() {
  for (size_t index = 0; index < loops_.size(); ++index) {
    if (index == 0 || selector_.is_background(index) || options_.handler_connection_count == 0)
      create_loop(index);
  }
}

bool SocketRouter::start_loop(size_t index) {
  try {
    if (!loops_[index].loop) create_loop(index);
  } catch (const std::system_error& error) {
    loops_[index].loop.reset();
    options_.log_warning(fmt::format("cannot start the thread of loop_index={}: {}", index, error.what()));
  }
  return loops_[index].loop != nullptr;
}

void SocketRouter::create_loop(size_t index) {
  const size_t loop_count = selector_.get_loop_count();
  ClientLimits limits = options_.client_limits;
  limits.max_partial_frame_bytes =
      std::max(limits.max_partial_frame_bytes / loop_count,
               std::min(limits.max_partial_frame_bytes, 4 * kMaxClientFrameBytes));
  // A loop must hold more than the output space of a single reader, which is an eighth of the limit.
  limits.max_unsent_bytes /= std::min<size_t>(1 + options_.background_loop_count, 5);
  const SocketSet::Callbacks callbacks{
      [this](std::shared_ptr<Socket> socket, std::vector<NetworkEvent> events) {
        post_task([this, socket = std::move(socket), events = std::move(events)]() mutable {
          admit_socket(socket, events);
        });
      },
      [this](ConnectionId id) {
        post_task([this, id] {
          callbacks_.on_output_space(id);
          request_wakeup({});
        });
      }};
  const bool is_background = selector_.is_background(index);
  auto& loop = loops_[index].loop;
  loop = std::make_unique<Loop>(is_background ? Duration{} : options_.poll_duration, options_, limits,
                                callbacks);
  loop->thread.start(fmt::format("rwal-loop-{}", index),
                     std::bind_front(&SocketRouter::run_round, this, index),
                     select_loop_urgency(is_background || is_background_, options_.poll_duration));
}

ConnectionId SocketRouter::connect(const std::string& address) {
  const ConnectionId id = allocate_id();
  new_sockets_[id] = std::make_shared<Socket>(Socket{{id, ConnectionKind::kOutgoing, address}});
  return id;
}

ConnectionId SocketRouter::allocate_id() {
  static std::atomic<ConnectionId> last_id = 0;
  return ++last_id;
}

uint64_t SocketRouter::generate_token() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

std::string SocketRouter::get_certificate_serial() {
  return options_.certificates ? options_.certificates->get_context().identity.serial_number : "";
}

SocketRouter::Route* SocketRouter::find_route(ConnectionId id) {
  const auto route = routes_.find(id);
  return route == routes_.end() ? nullptr : &route->second;
}

Encoder* SocketRouter::start_output(ConnectionId id, const Route& route, SendPriority priority) {
  if (const auto transfer = transfers_.find(id); transfer != transfers_.end()) {
    transfer->second.output.priority = priority;
    return &transfer->second.output.frames;
  }
  Loop& loop = *loops_[route.loop_index].loop;
  if (route.loop_index == 0) return loop.sockets.start_output(id, priority);
  loop.has_dedicated_output |= route.role.value_or(SocketRole::kDedicated) == SocketRole::kDedicated;
  if (loop.staged_output.empty() || loop.staged_output.back().connection != id)
    loop.staged_output.push_back({id, priority});
  loop.staged_output.back().priority = priority;
  return &loop.staged_output.back().frames;
}

void SocketRouter::send_with_priority(ConnectionId id, const Message& message, SendPriority priority) {
  if (const auto entry = new_sockets_.extract(id)) assign_socket(entry.mapped(), message);
  Route* route = find_route(id);
  Encoder* encoder = route != nullptr ? start_output(id, *route, priority) : nullptr;
  if (encoder == nullptr) return;
  const size_t previous_size = encoder->get_size();
  encode_frame(message, *encoder);
  route->gauge->unsent_bytes += static_cast<int64_t>(encoder->get_size() - previous_size);
  record_frames(id, *route, encoder->get_size() - previous_size);
}

void SocketRouter::send_frames(ConnectionId id, Encoder& frames, SendPriority priority) {
  Route* route = find_route(id);
  Encoder* encoder = route != nullptr ? start_output(id, *route, priority) : nullptr;
  if (encoder == nullptr) return frames.clear();
  route->gauge->unsent_bytes += static_cast<int64_t>(frames.get_size());
  record_frames(id, *route, frames.get_size());
  encoder->append(frames);
}

bool SocketRouter::is_receiving_frame(ConnectionId id) {
  const Route* route = find_route(id);
  return route != nullptr && route->gauge->has_partial_frame;
}

bool SocketRouter::has_output_space(ConnectionId id) {
  const auto route = routes_.find(id);
  if (route == routes_.end()) return true;
  const std::optional<SocketRole> role = route->second.role;
  int64_t limit = role == SocketRole::kBulk ? kBulkOutputSpaceBytes : kMinOutputSpaceBytes;
  if (route->second.is_client) {
    // Readers share an eighth of the limit. That leaves room for the message with which each exceeds its
    // share.
    const auto share = static_cast<int64_t>(options_.client_limits.max_unsent_bytes / 8 /
                                            std::max<size_t>(1, selector_.get_reader_count()));
    limit = role ? std::min(limit, share) : share;
  }
  ConnectionGauge& gauge = *route->second.gauge;
  if (gauge.unsent_bytes < limit) return true;
  gauge.wakeup_bytes = limit;
  return gauge.unsent_bytes < limit;
}

uint64_t SocketRouter::get_unacknowledged_bytes(ConnectionId id) {
  const auto route = routes_.find(id);
  if (route == routes_.end()) return 0;
  const ConnectionGauge& gauge = *route->second.gauge;
  return std::max<int64_t>(gauge.unsent_bytes, 0) + read_send_queue_bytes(gauge.descriptor);
}

SegmentCounts SocketRouter::get_segment_counts(ConnectionId id) {
  const auto route = routes_.find(id);
  return route == routes_.end() ? SegmentCounts{} : read_segment_counts(route->second.gauge->descriptor);
}

Duration SocketRouter::get_min_round_trip(ConnectionId id) {
  const Route* route = find_route(id);
  return route == nullptr ? Duration{} : read_min_round_trip(route->gauge->descriptor);
}

Duration SocketRouter::get_idle_time(ConnectionId id) {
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

Duration SocketRouter::get_send_idle_time(ConnectionId id) {
  const auto route = routes_.find(id);
  if (route == routes_.end()) return Duration::max();
  return route->second.send_progress.measure_idle_time(route->second.gauge->descriptor);
}

bool SocketRouter::is_host_responsive(ConnectionId id, Duration duration) {
  const auto route = routes_.find(id);
  return route != routes_.end() && has_recent_acknowledgment(route->second.gauge->descriptor, duration);
}

void SocketRouter::set_preferred_sources(const std::vector<std::string>& addresses) {
  if (!options_.certificates) return;
  run_on_loop(get_acceptor_index(),
              [addresses](SocketSet& sockets) { sockets.set_preferred_sources(addresses); });
}

void SocketRouter::close(ConnectionId id) {
  new_sockets_.erase(id);
  const std::optional<size_t> loop_index = remove_route(id);
  if (const auto transfer = transfers_.find(id); transfer != transfers_.end()) {
    transfer->second.is_closed = true;
    return;
  }
  if (loop_index)
    run_on_loop(*loop_index, [id](SocketSet& sockets) {
      sockets.close_socket(id, {ErrorCode::kClosed, "closed locally"});
    });
}

Result<uint16_t> SocketRouter::listen(const std::string& address) {
  RWAL_ASSIGN_OR_RETURN(listener_, open_listener(address));
  return listener_.port;
}

void SocketRouter::start_accepting() {
  loops_[get_acceptor_index()].loop->thread.post_task([this] { accept_time_ = {}; });
}

bool SocketRouter::try_run_task(const std::function<void()>& task) {
  return get_handler_loop().thread.try_run_task([&] {
    task();
    route_output();
    return std::min(get_handler_loop().sockets.write_sockets(), wakeup_time_);
  });
}

void SocketRouter::set_active_log_count(int64_t count) {
  // The initial log may be active beside a created one.
  has_one_active_log_ = count <= 2;
  is_pacing_ = count >= kMinPacedLogCount;
  pacer_.set_active_log_count(count);
  for (size_t index = 0; index < loops_.size(); ++index) {
    if (selector_.is_background(index)) loops_[index].loop->pacer.set_active_log_count(count);
  }
}

void SocketRouter::stop() {
  std::call_once(stop_flag_, [this] {
    // The handler's loop starts the others, so it stops first.
    for (const LoopSlot& slot : loops_) {
      if (!slot.loop) continue;
      slot.loop->thread.stop();
      slot.loop->priority.stop_watchdog();
    }
    for (const LoopSlot& slot : loops_) {
      if (slot.loop) slot.loop->sockets.write_remaining_output();
    }
  });
}

TimePoint SocketRouter::run_round(size_t index, std::span<const EventLoop::ReadyDescriptor> ready) {
  const TimePoint accept_deadline = index == get_acceptor_index() ? accept_sockets(ready) : TimePoint::max();
  if (index == 0) return std::min(run_handler_round(ready), accept_deadline);
  Loop& loop = *loops_[index].loop;
  const TimePoint start_time = TimePoint::clock::now();
  if (loop.forwarding_window.is_full()) {
    std::this_thread::sleep_for(kFullHandlerDelay);
  } else {
    loop.sockets.read_sockets(ready, /*has_completion=*/false);
  }
  if (!loop.sockets.get_events().empty()) loop.pacer.record_activity(start_time);
  forward_events(index);
  const TimePoint deadline = loop.sockets.write_sockets();
  pace_loop(loop, start_time, /*has_backlog=*/loop.sockets.take_backlog_flag() || deadline == TimePoint{});
  return std::min(deadline, accept_deadline);
}

void SocketRouter::pace_loop(Loop& loop, TimePoint start_time, bool has_backlog) {
  const TimePoint round_time = loop.pacer.compute_next_round_time(start_time);
  if (round_time == TimePoint{}) return loop.priority.restore_priority();
  // A round for tasks must not extend the current pause, or they could postpone the input forever.
  if (has_backlog || loop.thread.is_input_deferred()) return;
  loop.thread.defer_input(round_time);
  loop.priority.lower_until(round_time + kMaxIdlePriorityDelay);
}

TimePoint SocketRouter::run_handler_round(std::span<const EventLoop::ReadyDescriptor> ready) {
  Loop& loop = get_handler_loop();
  const TimePoint start_time = TimePoint::clock::now();
  const RoundInput input = collect_events(ready);
  run_handler();
  const TimePoint deadline = std::min(loop.sockets.write_sockets(), wakeup_time_);
  const Duration duration = get_time() - start_time;
  busy_time_ += duration;
  // A commit waits for several turns, as it does for one round without turns.
  cycle_time_ += duration;
  if (cycle_time_ >= LoopBalancer::kLongRoundDuration) long_round_time_ += std::exchange(cycle_time_, {});
  if (input != RoundInput::kCommitsWait) cycle_time_ = {};
  pacer_.record_round(duration);
  if (input == RoundInput::kCommitsRead) loop.thread.defer_input(pacer_.compute_next_read_time(start_time));
  return background_events_.empty() ? deadline : TimePoint{};
}

SocketRouter::RoundInput SocketRouter::collect_events(std::span<const EventLoop::ReadyDescriptor> ready) {
  using enum InputClass;
  SocketSet& sockets = get_handler_loop().sockets;
  const bool has_completion = wakeup_time_ == TimePoint{};
  if (!is_pacing_) {
    sockets.read_sockets(ready, has_completion);
    background_events_.take_all(sockets.get_events());
    return RoundInput::kOther;
  }
  InputClasses classes = sockets.list_ready_classes(ready);
  // The end of a flush causes confirmations too.
  if (has_completion) classes.add_class(kAcknowledgments);
  if (!background_events_.empty()) classes.add_class(kBackground);
  const InputClass selected = scheduler_.select_class(classes);
  const bool is_drained = sockets.read_turn(ready, selected);
  if (selected == kBackground) background_events_.take_slice(sockets.get_events());
  if (selected == kCommits && is_drained) return RoundInput::kCommitsRead;
  return classes.contains(kCommits) ? RoundInput::kCommitsWait : RoundInput::kOther;
}

void SocketRouter::run_handler() {
  std::vector<NetworkEvent>& events = get_handler_loop().sockets.get_events();
  const TimePoint now = TimePoint::clock::now();
  if (!events.empty() || wakeup_time_ <= now) {
    handler_time_ = now;
    wakeup_time_ = TimePoint::max();
    group_.swap(events);
    callbacks_.run_handler();
    handler_time_.reset();
    group_.clear();
    next_event_index_ = 0;
  }
  balance_loops(now);
  route_output();
}

void SocketRouter::route_output() {
  for (const auto& [id, socket] : std::exchange(new_sockets_, {})) assign_socket(socket, {});
  for (const LoopSlot& slot : loops_) {
    if (slot.loop) post_output(*slot.loop);
  }
}

NetworkEvent* SocketRouter::take_event() {
  while (next_event_index_ < group_.size()) {
    NetworkEvent& event = group_[next_event_index_++];
    const bool is_disconnect = !event.message && event.header.kind == FrameKind::kPlain;
    Route* route = find_route(event.connection);
    if (route == nullptr) continue;
    if (is_disconnect) {
      remove_route(event.connection);
      return &event;
    }
    route->is_established = true;
    if (!route->role && event.message && holds_any_of<SocketHello>(*event.message))
      route->role = SocketRole::kDedicated;
    record_frames(event.connection, *route, event.frame_bytes);
    return &event;
  }
  return nullptr;
}

void SocketRouter::forward_events(size_t index) {
  Loop& loop = *loops_[index].loop;
  std::vector<NetworkEvent>& events = loop.sockets.get_events();
  if (events.empty()) return;
  ForwardedRound round{&loop.forwarding_window, 0, std::exchange(events, {})};
  events.reserve(round.events.size());
  for (const NetworkEvent& event : round.events) round.work_bytes += estimate_work_bytes(event);
  round.window->add_round(round.work_bytes);
  EventLoop& handler = get_handler_loop().thread;
  if (selector_.is_background(index)) {
    return handler.post_input_task(
        [this, round = std::move(round)]() mutable { background_events_.add_round(std::move(round)); });
  }
  handler.post_task([this, round = std::move(round)]() mutable {
    round.window->remove_round(round.work_bytes);
    add_events(round.events);
  });
}

void SocketRouter::add_events(std::vector<NetworkEvent>& events) {
  std::ranges::move(events, std::back_inserter(get_handler_loop().sockets.get_events()));
}

void SocketRouter::post_output(Loop& loop) {
  if (loop.staged_output.empty()) return;
  auto append_output = [&loop, output = std::exchange(loop.staged_output, {})]() mutable {
    loop.pacer.record_activity(TimePoint::clock::now());
    for (auto& [id, priority, frames] : output) {
      if (Encoder* encoder = loop.sockets.start_output(id, priority)) encoder->append(frames);
    }
  };
  if (!std::exchange(loop.has_dedicated_output, false))
    return loop.thread.post_input_task(std::move(append_output));
  loop.thread.post_task([&loop, append_output = std::move(append_output)]() mutable {
    loop.pacer.suspend_pacing(TimePoint::clock::now());
    loop.thread.defer_input({});
    append_output();
  });
}

void SocketRouter::run_on_loop(size_t index, std::function<void(SocketSet&)> function) {
  Loop& loop = *loops_[index].loop;
  if (index == 0) return function(loop.sockets);
  post_output(loop);
  loop.thread.post_task([&loop, function = std::move(function)] { function(loop.sockets); });
}

TimePoint SocketRouter::accept_sockets(std::span<const EventLoop::ReadyDescriptor> ready) {
  Loop& loop = *loops_[get_acceptor_index()].loop;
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

void SocketRouter::admit_socket(const std::shared_ptr<Socket>& socket,
                                std::vector<NetworkEvent>& first_events) {
  const ConnectionId id = socket->connection.get_id();
  const bool is_client = socket->connection.get_kind() == ConnectionKind::kClient;
  if (const uint64_t max_connections = options_.client_limits.max_connections;
      is_client && client_count_ >= max_connections) {
    SocketSet& sockets = get_handler_loop().sockets;
    sockets.add_socket(socket);
    return sockets.reject_socket(
        id, format_error(ErrorCode::kOverloaded, "the node is at max_connections={}", max_connections));
  }
  const Message first_message = *first_events.front().message;
  add_events(first_events);
  assign_socket(socket, first_message);
}

void SocketRouter::assign_socket(const std::shared_ptr<Socket>& socket, const Message& first_message) {
  const HelloSummary hello = summarize_hello(first_message);
  ConnectionPurpose purpose = hello.purpose;
  const auto* socket_hello = std::get_if<SocketHello>(&first_message);
  const bool is_outgoing = socket->connection.get_kind() == ConnectionKind::kOutgoing;
  // The receiver has more urgent work only if it hosts other logs.
  if (purpose == ConnectionPurpose::kSpareStream && !is_outgoing && socket_hello == nullptr)
    purpose = ConnectionPurpose::kStream;
  const bool is_client = socket->connection.get_kind() == ConnectionKind::kClient;
  const size_t home_index = selector_.add_connection(purpose, /*is_shared=*/socket_hello != nullptr);
  // The handler is busy, so another loop runs the handshake of a bulk socket.
  const bool is_bulk = socket_hello != nullptr && socket_hello->role == SocketRole::kBulk;
  size_t loop_index = home_index == 0 && is_bulk && is_outgoing && purpose != ConnectionPurpose::kControl
                          ? std::min<size_t>(options_.socket_loop_count, 1)
                          : home_index;
  if (!start_loop(loop_index)) loop_index = 0;
  client_count_ += is_client ? 1 : 0;
  socket->purpose = purpose;
  socket->is_urgent = socket_hello != nullptr && purpose == ConnectionPurpose::kStream;
  socket->is_between_nodes = hello.is_from_node;
  if (hello.is_from_node && is_outgoing) socket->connection.set_expected_name(hello.receiver);
  socket->is_connect_limited = options_.certificates && (purpose == ConnectionPurpose::kCommits ||
                                                         purpose == ConnectionPurpose::kReads);
  Route& route = routes_[socket->connection.get_id()];
  route = {home_index, loop_index, purpose, is_client, std::nullopt, socket->gauge};
  if (socket_hello != nullptr) {
    route.role = socket_hello->role;
  } else if (is_outgoing) {
    route.destination = std::make_unique<std::pair<std::string, HelloSummary>>(
        socket->connection.get_remote_address(), hello);
    route.light_time = get_time();
  }
  run_on_loop(loop_index, [socket](SocketSet& sockets) { sockets.add_socket(socket); });
}

std::optional<size_t> SocketRouter::remove_route(ConnectionId id) {
  const auto entry = routes_.extract(id);
  if (!entry) return std::nullopt;
  const Route& route = entry.mapped();
  client_count_ -= route.is_client ? 1 : 0;
  selector_.remove_connection(route.home_index, route.purpose);
  return route.loop_index;
}

}  // namespace rwal
