// The members of `SocketRouter` that measure the load of sockets, and move them between loops.

#include "net/socket_router.h"

namespace rwal {
namespace {

constexpr Duration kBalancingInterval = std::chrono::milliseconds(4);
/// The system call for a frame of a dedicated socket costs as much as this many bytes.
constexpr uint64_t kDedicatedFrameBytes = 6 * kKiB;
/// A stream gets bulk sockets early, which keeps its acknowledgments on the handlers of both nodes.
constexpr double kStreamConversionFactor = 1.0 / 3;
/// A shorter transfer does not repay the handshakes.
constexpr Duration kMinConversionDuration = std::chrono::milliseconds(50);

Duration read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

void SocketRouter::record_frames(ConnectionId id, Route& route, uint64_t byte_count) {
  if (route.home_index == 0 && byte_count >= LoopBalancer::kMinLargeFrameBytes)
    large_frame_bytes_ += byte_count;
  if (!route.role) byte_count += kDedicatedFrameBytes;
  loops_[route.loop_index].interval_bytes += byte_count;
  // The selector spreads such connections by their number, which can be in the thousands.
  if (route.home_index != 0 && !selector_.is_background(route.home_index) && !route.role) return;
  route.interval_bytes += byte_count;
  track_socket(id, route);
}

Duration SocketRouter::take_max_busy_time() {
  Duration max_time{};
  for (LoopSlot& slot : std::span(loops_).first(1 + options_.socket_loop_count)) {
    if (!slot.loop) continue;
    const Duration busy_time = slot.loop->thread.get_busy_time();
    max_time = std::max(max_time, busy_time - std::exchange(slot.busy_time, busy_time));
  }
  return max_time;
}

void SocketRouter::track_socket(ConnectionId id, Route& route) {
  if (route.purpose != ConnectionPurpose::kControl && !std::exchange(route.is_tracked, true))
    tracked_ids_.push_back(id);
}

double SocketRouter::update_load(double& load, uint64_t& byte_count, Duration duration) const {
  const double sample = static_cast<double>(std::exchange(byte_count, 0)) / to_seconds(duration);
  const double weight = std::min(1.0, to_seconds(duration) / to_seconds(kBalancingInterval) / 8);
  // An average reacts too late to a rise. With many logs, most rises are the bursts of light ones.
  load = sample > 2 * load && !is_pacing_ ? sample : load + weight * (sample - load);
  return sample;
}

void SocketRouter::measure_sockets(LoopBalancer::HandlerLoad& handler) {
  double stream_load = 0;
  std::erase_if(tracked_ids_, [&](ConnectionId id) {
    Route* route = find_route(id);
    if (route == nullptr) return true;
    const double sample = update_load(route->load, route->interval_bytes, handler.duration);
    if (route->home_index == 0) handler.load += sample;
    if (route->home_index == 0 && sample >= LoopBalancer::kMinSocketLoad)
      (route->purpose == ConnectionPurpose::kStream ? stream_load : handler.heavy_load) += sample;
    if (route->home_index == 0 && route->loop_index != 0) handler.offloaded_load += sample;
    route->is_tracked = sample > 0 || (route->home_index == 0 && route->loop_index != 0);
    return !route->is_tracked;
  });
  if (stream_load > 0) handler.heavy_load = stream_load;
}

void SocketRouter::balance_loops(TimePoint now) {
  uint64_t input_bytes = 0;
  for (size_t index = 0; index <= options_.socket_loop_count; ++index)
    input_bytes += loops_[index].loop ? loops_[index].loop->sockets.get_input_bytes() : 0;
  const bool is_saturated =
      options_.detect_saturation(now, get_handler_loop().sockets.get_input_backlog(), input_bytes);
  const Duration duration = now - interval_start_time_;
  const bool is_urgent = is_saturated && !balancer_.is_offloading() && options_.socket_loop_count > 0;
  if (duration < (is_urgent ? kBalancingInterval / 16 : kBalancingInterval)) return;
  interval_start_time_ = now;
  const double seconds = to_seconds(duration);
  // A wait for a core is no load, and more threads would only lengthen it.
  const Duration cpu_time = read_thread_cpu_time();
  const Duration busy_time = std::max(std::exchange(busy_time_, {}), Duration(1));
  const double utilization =
      to_seconds(std::min(busy_time, cpu_time - std::exchange(start_cpu_time_, cpu_time))) / seconds;
  LoopBalancer::HandlerLoad handler{
      .duration = duration,
      .utilization = utilization,
      .long_round_share =
          utilization * to_seconds(std::exchange(long_round_time_, {})) / to_seconds(busy_time),
      .is_saturated = is_saturated,
      .may_poll = options_.has_spare_cores && has_one_active_log_ && !is_background_thread(),
      .is_paced = is_pacing_,
      .large_frame_load = static_cast<double>(std::exchange(large_frame_bytes_, 0)) / seconds};
  measure_sockets(handler);
  std::vector<double> loop_loads;
  loop_loads.reserve(loops_.size());
  for (LoopSlot& slot : loops_) {
    update_load(slot.load, slot.interval_bytes, duration);
    loop_loads.push_back(slot.load);
  }
  if (balancer_.record_interval(handler)) {
    for (auto& [id, route] : routes_) {
      if (route.loop_index == 0 && route.is_client) track_socket(id, route);
    }
  }
  place_sockets(now, std::move(loop_loads));
  for (const LoopSlot& slot : std::span(loops_).first(1 + options_.socket_loop_count)) {
    if (slot.loop) slot.loop->thread.set_polling(balancer_.get_poll_duration());
  }
}

void SocketRouter::place_sockets(TimePoint now, std::vector<double> loop_loads) {
  std::vector<LoopBalancer::SocketLoad> sockets;
  std::vector<ConnectionId> busy_ids;
  for (const ConnectionId id : tracked_ids_) {
    Route& route = routes_.at(id);
    if (!route.is_established || transfers_.contains(id)) continue;
    sockets.push_back({id, route.home_index, route.loop_index, route.load,
                       route.is_client && !route.role && route.purpose == ConnectionPurpose::kCommits,
                       route.role == SocketRole::kBulk, route.purpose == ConnectionPurpose::kStream});
    if (route.destination && !needs_bulk_sockets(id, route)) route.light_time = now;
    if (route.destination && now - route.light_time >= kMinConversionDuration &&
        route.gauge->protocol_version >= kChannelProtocolVersion)
      busy_ids.push_back(id);
  }
  balancer_.place_sockets(sockets, std::move(loop_loads));
  for (const LoopBalancer::SocketLoad& socket : sockets) move_socket(socket.id, socket.loop_index);
  for (const ConnectionId id : busy_ids) {
    Route& route = routes_.at(id);
    route.role = SocketRole::kDedicated;
    const auto destination = std::move(route.destination);
    callbacks_.on_busy_connection(id, destination->first, destination->second);
  }
}

bool SocketRouter::needs_bulk_sockets(ConnectionId id, const Route& route) {
  const bool is_stream = route.purpose == ConnectionPurpose::kStream;
  const bool is_busy =
      route.load >= (is_stream ? kStreamConversionFactor : 1) * options_.min_bulk_connection_load;
  if (!is_busy && route.load < LoopBalancer::kMinSocketLoad) return false;
  if (!is_window_limited(route.load, get_min_round_trip(id))) return is_busy;
  // Such a stream opens further connections by itself, which nodes of release 0.4 accept too.
  return !is_stream && route.purpose != ConnectionPurpose::kSpareStream;
}

void SocketRouter::move_socket(ConnectionId id, size_t target_index) {
  Route& route = routes_.at(id);
  if (route.loop_index == target_index || !start_loop(target_index)) return;
  const size_t source_index = std::exchange(route.loop_index, target_index);
  loops_[source_index].load -= route.load;
  loops_[target_index].load += route.load;
  transfers_[id] = {target_index, {id}};
  run_on_loop(source_index, [this, id, source_index](SocketSet& sockets) {
    const std::shared_ptr<Socket> socket = sockets.take_socket(id);
    if (source_index == 0) return finish_transfer(id, socket);
    // The handler must have the socket's earlier events before the target reads the next ones.
    forward_events(source_index);
    post_task([this, id, socket] { finish_transfer(id, socket); });
  });
}

void SocketRouter::finish_transfer(ConnectionId id, const std::shared_ptr<Socket>& socket) {
  Transfer transfer = std::move(transfers_.extract(id).mapped());
  if (!socket) return;
  const size_t target_index = transfer.target_index;
  // The events of the other loops do not wait in `background_events_`, so they would overtake those.
  if (!selector_.is_background(target_index))
    background_events_.take_all(get_handler_loop().sockets.get_events());
  run_on_loop(target_index, [socket, transfer = std::move(transfer)](SocketSet& sockets) mutable {
    const ConnectionId id = transfer.output.connection;
    sockets.add_established_socket(socket);
    Encoder* encoder =
        transfer.output.frames.get_size() > 0 ? sockets.start_output(id, transfer.output.priority) : nullptr;
    if (encoder != nullptr) encoder->append(transfer.output.frames);
    if (transfer.is_closed) sockets.close_socket(id, {ErrorCode::kClosed, "closed locally"});
  });
}

}  // namespace rwal
