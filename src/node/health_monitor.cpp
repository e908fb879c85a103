#include "node/health_monitor.h"

#include <algorithm>

namespace rwal {
namespace {

/// While a node is busy, its peers should notice a silence soon. The heartbeats of idle nodes are most of
/// their CPU time.
constexpr int kBusyHeartbeatsPerTimeout = 25;
/// A node is busy while it stores one batch of commits per tick, on average over about this many ticks.
constexpr double kAveragingTickCount = 10;
/// The links of 12 nodes take most of a heartbeat, and their measurements span 30 ticks.
constexpr uint64_t kTicksPerNetworkReport = 4;
constexpr uint64_t kIdleTicksPerNetworkReport = 20;

}  // namespace

HealthMonitor::HealthMonitor(const NodeContext& context, CatalogTracker& catalog_tracker)
    : context_(context),
      options_(context.options),
      now_(context.now),
      health_(context.replicas.get_health()),
      catalog_tracker_(catalog_tracker) {
  health_.incarnation = options_.get_self().incarnation;
}

bool HealthMonitor::accepts_hello(const Message& hello) const {
  const auto* peer = std::get_if<PeerHello>(&hello);
  return peer != nullptr && peer->is_node_scope;
}

void HealthMonitor::handle_message(ConnectionId connection, Message message) {
  if (const Result<void> result = route_message(connection, std::move(message)); !result) {
    if (hellos_.contains(connection)) network_.send(connection, ConnectionRejected{result.error()});
    network_.close(connection);
    handle_disconnect(connection);
  }
}

Result<void> HealthMonitor::route_message(ConnectionId connection, Message message) {
  const auto sender = hellos_.find(connection);
  if (auto* heartbeat = std::get_if<NodeHeartbeat>(&message);
      heartbeat != nullptr && sender != hellos_.end()) {
    handle_heartbeat(connection, sender->second, std::move(*heartbeat));
    return {};
  }
  // Only an accepted connection has its sender's certificate attached to a hello.
  const bool is_outbound =
      std::ranges::any_of(links_, [&](const auto& entry) { return entry.second.outbound == connection; });
  if (auto* hello = std::get_if<PeerHello>(&message);
      hello != nullptr && sender == hellos_.end() && !is_outbound)
    return check_hello(hellos_[connection] = std::move(*hello));
  return make_error(ErrorCode::kProtocolViolation,
                    "node={} expected a heartbeat, but received message_index={}", options_.node,
                    message.index());
}

Result<void> HealthMonitor::check_hello(const PeerHello& hello) const {
  if (hello.receiver != options_.node || hello.log_name != options_.log_name) {
    return make_error(ErrorCode::kInvalidArgument,
                      "node={} expected node={} with log_name={} at the address of node={} with log_name={}",
                      hello.sender.node, hello.receiver, hello.log_name, options_.node, options_.log_name);
  }
  return context_.certificates.check_deny_list(hello.origin);
}

void HealthMonitor::handle_heartbeat(ConnectionId connection, const PeerHello& hello,
                                     NodeHeartbeat heartbeat) {
  // This node may learn of the sender later. With another address, it belongs to a copy of the cluster.
  const std::string& node = hello.sender.node;
  const auto entry = links_.find(node);
  if (entry == links_.end() || entry->second.address != hello.address) return;
  catalog_tracker_.handle_peer_generation(heartbeat.catalog_generation);
  Link& link = entry->second;
  PeerNode& peer = health_.peers.at(node);
  if (link.inbound == connection) {
    detector_.record_heartbeat_delay(now_ - peer.heartbeat_time - peer.heartbeat.interval);
  } else {
    // A connection that the sender has replaced can still deliver older heartbeats.
    if (link.inbound != 0 && hello.node_incarnation == peer.incarnation &&
        heartbeat.send_time < peer.heartbeat.send_time)
      return;
    close_inbound(node, link);
    link.inbound = connection;
    open_connection(node, link);
    link.schedule.request_heartbeat();
    heartbeat_time_ = now_;
  }
  link.transit = now_.time_since_epoch() - heartbeat.send_time;
  // The offset between the two clocks cancels out in the sum.
  if (heartbeat.transit)
    link.min_round_trip =
        std::min(link.min_round_trip.value_or(Duration::max()), link.transit + *heartbeat.transit);
  const bool is_new_process =
      std::exchange(peer.incarnation, hello.node_incarnation) != hello.node_incarnation;
  const Duration own_pause = get_pause_total() - std::exchange(link.pause_total, get_pause_total());
  if (!is_new_process) record_silence(node, now_ - peer.heartbeat_time - peer.heartbeat.interval - own_pause);
  peer.monotonic_offset = estimate_monotonic_offset(
      is_new_process ? std::nullopt : std::optional(peer.monotonic_offset), link.transit, heartbeat.transit);
  if (!heartbeat.network) heartbeat.network = std::move(peer.heartbeat.network);
  heartbeat.interval = std::clamp(heartbeat.interval, Duration{}, options_.failure_timeout);
  peer.heartbeat = std::move(heartbeat);
  peer.heartbeat_time = peer.receive_time = now_;
  link.expiry_time = now_ + get_session_timeout(peer);
  // The sender has already waited for this long.
  const TimePoint isolation_time = now_ - peer.heartbeat.interval - detector_.get_min_timeout() / 2;
  peer.isolation_time =
      peer.heartbeat.is_isolated ? std::min(peer.isolation_time, isolation_time) : TimePoint::max();
  if (!peer.heartbeat.transit) {
    peer.session_id = 0;
    peer.is_suspected = false;
  } else if (peer.session_id == 0) {
    peer.session_id = ++last_session_id_;
    link.backoff.reset_delays();
  }
  is_probe_requested_ |= peer.heartbeat.is_flush_late;
  has_event_ = true;
}

void HealthMonitor::record_silence(const std::string& node, Duration duration) {
  // With one log, a needless failover costs only one epoch change.
  if (has_started_reports_) detector_.record_silence(node, duration);
}

void HealthMonitor::handle_disconnect(ConnectionId connection) {
  for (auto& [node, link] : links_) {
    if (link.inbound == connection) {
      context_.environment.observer.log(Severity::kInfo, "node={} closed the connection of its heartbeats",
                                        node);
      // During a pause of this node, the peer may have closed it for that reason.
      if (health_.peers.at(node).is_connected() && get_timer_delay() < detector_.get_min_timeout())
        link.exit_time = now_;
      close_inbound(node, link);
    } else if (link.outbound == connection) {
      link.outbound = 0;
      link.backoff.record_failure(options_, now_, random_());
    }
  }
  hellos_.erase(connection);
}

void HealthMonitor::handle_catalog() {
  tick_time_ = std::min(tick_time_, now_);
  partners_.clear();
  for (const auto& [log_name, log] : context_.catalog->logs) {
    if (log.has_replica(options_.node)) partners_.insert(log.replicas.begin(), log.replicas.end());
  }
}

Duration HealthMonitor::get_session_timeout(const PeerNode& peer) const {
  return detector_.get_session_timeout() +
         std::max(Duration{}, peer.heartbeat.interval - options_.get_tick_interval());
}

void HealthMonitor::handle_certificate_state() {
  std::vector<ConnectionId> connections;
  for (const auto& [connection, hello] : hellos_) {
    if (!check_hello(hello)) connections.push_back(connection);
  }
  for (const ConnectionId connection : connections) {
    network_.close(connection);
    handle_disconnect(connection);
  }
}

void HealthMonitor::handle_shutdown_request() {
  if (std::exchange(is_shutting_down_, true)) return;
  for (const auto& [id, hosted] : context_.replicas.get_replicas()) {
    if (hosted->is_started()) handovers_.add_replica(id);
  }
}

void HealthMonitor::advance() {
  wake_paced_replicas();
  if (now_ < deadline_ && now_ < tick_time_ && !has_event_ && !detector_.has_suspect() &&
      !disk_condition_.is_stalled && (had_traffic_ || !detector_.has_traffic()))
    return;
  const Duration delay = get_timer_delay();
  pause_total_ += delay;
  detector_.record_timer_delay(delay);
  record_silence(options_.node, delay);
  // While this node itself was paused, its peers were not silent.
  for (auto& [node, link] : links_)
    link.expiry_time = std::min(link.expiry_time + delay, now_ + get_session_timeout(health_.peers.at(node)));
  const bool is_tick = now_ >= tick_time_;
  if (is_tick) handle_tick(delay);
  const TimePoint expiry_time = expire_silent_links();
  detector_.evaluate();
  if (std::exchange(is_probe_requested_, false)) probe_disk_if_idle({});
  if (is_tick) probe_disk_if_idle(health_.disk.get_probe_interval());
  had_traffic_ = detector_.has_traffic();
  if (const bool is_urgent = has_urgent_change(); is_urgent || now_ >= heartbeat_time_)
    send_heartbeats(is_urgent);
  wake_affected_replicas();
  has_event_ = false;
  deadline_ = std::min({tick_time_, heartbeat_time_, expiry_time, detector_.get_deadline()});
  health_.disk.restart_timer(deadline_);
}

void HealthMonitor::handle_tick(Duration pause) {
  // The heartbeats of all nodes then arrive together, and wake an idle node fewer times.
  const Duration interval = options_.get_tick_interval();
  const Duration unix_time = now_.time_since_epoch() + context_.environment.read_unix_time_offset();
  tick_time_ = now_ + interval - std::chrono::abs(unix_time % interval);
  heartbeat_time_ = now_;
  detector_.update_timeouts(context_.replicas.get_replicas().size());
  // The limit ends the busy state within about a second after any load.
  const double batch_count =
      std::min(static_cast<double>(health_.disk.take_batch_count()), kAveragingTickCount);
  batches_per_tick_ += (batch_count - batches_per_tick_) / kAveragingTickCount;
  update_peer_list();
  is_network_due_ |= tick_count_++ % (is_busy() ? kTicksPerNetworkReport : kIdleTicksPerNetworkReport) == 0;
  // A catalog requires format 4, which ends the rollback to release 0.4.
  if (HostedReplica* initial = context_.replicas.find_replica(kInitialReplicaId);
      !has_started_reports_ && !context_.catalog->logs.empty() && initial != nullptr &&
      initial->is_started()) {
    context_.replicas.wake_replica(*initial).start_reports();
    has_started_reports_ = true;
  }
  for (auto& [node, link] : links_) {
    const bool is_connected = health_.peers.at(node).session_id != 0;
    if (link.backoff.check_reconnection(options_, now_, pause, is_connected, network_, link.outbound,
                                        random_))
      close_if_idle(options_, network_, link.outbound);
    if (is_connected) link.backoff.reset_delays();
    if (link.backoff.allows_retry(now_)) open_connection(node, link);
  }
  measure_links(ticks_.record_tick(now_, options_.get_tick_interval()));
}

AddressMap HealthMonitor::list_peer_addresses() const {
  AddressMap addresses;
  // A node of release 0.4 shares only the initial log, and has no such heartbeats.
  if (const HostedReplica* initial = context_.replicas.find_replica(kInitialReplicaId);
      initial != nullptr && initial->is_started()) {
    addresses = initial->get_replica().list_monitored_nodes();
    // A peer that already has the catalog connects its initial log only within a session.
    for (const auto& [connection, hello] : hellos_) {
      const std::string* address = initial->get_replica().find_peer_address(hello.sender.node);
      if (address != nullptr && *address == hello.address) addresses[hello.sender.node] = hello.address;
    }
  }
  for (const auto& [node, entry] : context_.catalog->nodes) {
    if (node != options_.node) addresses[node] = entry.address;
  }
  return addresses;
}

void HealthMonitor::update_peer_list() {
  const AddressMap addresses = list_peer_addresses();
  for (auto entry = links_.begin(); entry != links_.end();) {
    auto& [node, link] = *entry;
    if (const auto address = addresses.find(node);
        address != addresses.end() && address->second == link.address) {
      ++entry;
      continue;
    }
    close_inbound(node, link);
    if (link.outbound != 0) network_.close(link.outbound);
    wake_replicas(node);
    health_.peers.erase(node);
    health_.network.links.erase(node);
    entry = links_.erase(entry);
  }
  for (const auto& [node, address] : addresses) {
    if (!health_.peers.try_emplace(node).second) continue;
    links_[node].address = address;
    links_[node].schedule = HeartbeatSchedule(
        static_cast<int>((links_.size() + options_.random_seed) % HeartbeatSchedule::kSparseFactor));
  }
}

void HealthMonitor::measure_links(size_t interval_count) {
  // Many epoch changes also overload a node that has no commits.
  if (is_network_due_ || tick_count_ % kTicksPerNetworkReport == 1) {
    const bool is_overloaded = overload_.record_busy_time(now_, context_.environment.take_busy_time()) ||
                               detector_.get_session_timeout() > options_.failure_timeout;
    is_network_due_ |= std::exchange(health_.network.is_overloaded, is_overloaded) != is_overloaded;
  }
  for (auto& [node, peer] : health_.peers) {
    Link& link = links_.at(node);
    std::map<ConnectionId, SegmentCounts> totals;
    for (const ConnectionId connection : {link.outbound, peer.stream_connection}) {
      // Each count takes a system call, and the loss of an idle link affects no commit.
      if (connection != 0 && had_traffic_) totals[connection] = network_.get_segment_counts(connection);
    }
    if (const auto counts = totals.find(peer.stream_connection);
        counts == totals.end() || counts->second.sent_count == 0)
      peer.stream_connection = 0;
    peer.link.advance(interval_count, std::move(totals));
    if (const auto round_trip = std::exchange(link.min_round_trip, std::nullopt))
      peer.link.record_round_trip(*round_trip);
  }
  if (!std::exchange(is_network_due_, false)) return;
  for (auto& [node, link] : links_) link.is_network_due = true;
  NetworkHealth& network = health_.network;
  network.scheduling_delay = ticks_.get_scheduling_delay();
  network.recurring_pause = pauses_.record_delay(now_, network, health_.common_delay);
  network.min_round_trip = {};
  for (const auto& [node, peer] : health_.peers) {
    const Duration round_trip = (network.links[node] = peer.link.compute_health()).round_trip;
    if (round_trip > Duration{} &&
        (network.min_round_trip == Duration{} || round_trip < network.min_round_trip))
      network.min_round_trip = round_trip;
  }
}

void HealthMonitor::open_connection(const std::string& node, Link& link) {
  if (link.outbound != 0) return;
  link.outbound = network_.open_channel(link.address, ConnectionPurpose::kControl);
  network_.send(link.outbound, PeerHello{.sender = options_.get_self(),
                                         .address = options_.get_address(),
                                         .rack = options_.rack,
                                         .receiver = node,
                                         .log_name = options_.log_name,
                                         .max_format_version = kMaxFormatVersion,
                                         .node_incarnation = health_.incarnation,
                                         .is_node_scope = true});
}

void HealthMonitor::close_inbound(const std::string& node, Link& link) {
  if (link.inbound == 0) return;
  PeerNode& peer = health_.peers.at(node);
  peer.session_id = 0;
  peer.is_suspected = false;
  // Seconds after a partition, it could deliver stale heartbeats.
  network_.close(link.inbound);
  hellos_.erase(std::exchange(link.inbound, 0));
  link.schedule.request_heartbeat();
  heartbeat_time_ = now_;
  has_event_ = true;
}

TimePoint HealthMonitor::expire_silent_links() {
  TimePoint next_time = TimePoint::max();
  for (auto& [node, link] : links_) {
    if (link.inbound == 0) continue;
    if (now_ < link.expiry_time) {
      next_time = std::min(next_time, link.expiry_time);
      continue;
    }
    context_.environment.observer.log(Severity::kWarning, "node={} is lost after failure_timeout={:.3g}s",
                                      node, to_seconds(detector_.get_session_timeout()));
    close_inbound(node, link);
  }
  return next_time;
}

void HealthMonitor::probe_disk_if_idle(Duration interval) {
  if (!health_.disk.is_idle_for(interval)) return;
  // The first is the initial log, which has periodic ticks anyway.
  for (const auto& [id, hosted] : context_.replicas.get_replicas()) {
    if (hosted->is_started()) return context_.replicas.wake_replica(*hosted).probe_disk();
  }
}

bool HealthMonitor::has_urgent_change() const {
  return sent_heartbeat_.disk.is_stalled != health_.disk.is_stalled() ||
         (detector_.is_flush_late() && !sent_heartbeat_.is_flush_late) ||
         !std::ranges::includes(sent_heartbeat_.silent_nodes, detector_.get_silent_nodes()) ||
         sent_heartbeat_.suspected_nodes != detector_.list_suspected_nodes() ||
         sent_heartbeat_.is_isolated != detector_.is_isolated();
}

bool HealthMonitor::needs_all_heartbeats(const std::string& node) const {
  const PeerNode& peer = health_.peers.at(node);
  if (!has_started_reports_ || partners_.contains(node) || peer.session_id == 0 ||
      peer.heartbeat.is_flush_late || health_.disk.has_traffic(FlushGroup::kInitialLog))
    return true;
  // Even sparse heartbeats of a busy node are as frequent as an idle initial log needs them.
  const HostedReplica* initial = context_.replicas.find_replica(kInitialReplicaId);
  return !is_busy() && initial != nullptr && initial->is_started() &&
         (initial->get_replica().is_member(node) || initial->get_replica().is_member(options_.node));
}

void HealthMonitor::send_heartbeats(bool is_urgent) {
  Duration period = std::min(options_.get_tick_interval(), CatalogLease::kMaxHeartbeatInterval);
  if (is_busy()) period = std::min(period, options_.failure_timeout / kBusyHeartbeatsPerTimeout);
  heartbeat_time_ = std::min(tick_time_, now_ + period);
  const bool allows_sparse =
      (HeartbeatSchedule::kSparseFactor + 1) * period <= CatalogLease::kMaxHeartbeatInterval;
  is_urgent |= sent_heartbeat_.is_shutting_down != is_shutting_down_ ||
               sent_heartbeat_.catalog_generation != catalog_tracker_.get_highest_generation() ||
               sent_heartbeat_.stored_generation != catalog_tracker_.get_stored_generation();
  sent_heartbeat_ = {.send_time = now_.time_since_epoch(),
                     .unix_time = now_.time_since_epoch() + context_.environment.read_unix_time_offset(),
                     .disk = health_.disk.get_health(),
                     .completion_age = now_ - health_.disk.get_completion_time(),
                     .is_flush_late = detector_.is_flush_late(),
                     .silent_nodes = detector_.get_silent_nodes(),
                     .suspected_nodes = detector_.list_suspected_nodes(),
                     .is_isolated = detector_.is_isolated(),
                     .is_shutting_down = is_shutting_down_,
                     .catalog_generation = catalog_tracker_.get_highest_generation(),
                     .stored_generation = catalog_tracker_.get_stored_generation()};
  Message message = sent_heartbeat_;
  auto& heartbeat = std::get<NodeHeartbeat>(message);
  for (auto& [node, link] : links_) {
    if (is_urgent) link.schedule.request_heartbeat();
    const std::optional<Duration> interval = link.schedule.select_interval(
        now_, heartbeat_time_, period, allows_sparse && !needs_all_heartbeats(node));
    if (link.outbound == 0 || !interval) continue;
    heartbeat.interval = *interval;
    if (!std::exchange(link.is_network_due, false)) {
      heartbeat.network.reset();
    } else if (!heartbeat.network) {
      heartbeat.network = health_.network;
    }
    heartbeat.transit = link.inbound != 0 ? std::optional(link.transit) : std::nullopt;
    heartbeat.echoed_send_time = health_.peers.at(node).heartbeat.send_time;
    heartbeat.padding.resize(link.padding.select_size(network_, link.outbound, now_));
    network_.send(link.outbound, message);
  }
}

void HealthMonitor::wake_affected_replicas() {
  if (const DiskCondition disk(health_.disk.get_health()); std::exchange(disk_condition_, disk) != disk)
    wake_replicas({});
  for (auto& [node, link] : links_) {
    PeerNode& peer = health_.peers.at(node);
    const bool may_have_roles = !peer.fault_time || now_ - *peer.fault_time >= kRecoveryDuration;
    if (peer.is_suspected || peer.heartbeat.disk.is_stalled) peer.fault_time = now_;
    peer.has_exited = link.exit_time && now_ - *link.exit_time < options_.get_tick_interval();
    const Condition condition{peer.session_id, peer.is_suspected, DiskCondition(peer.heartbeat.disk)};
    const Condition previous = std::exchange(link.condition, condition);
    if (may_have_roles && previous.can_commit() && !condition.can_commit()) detector_.record_failover();
    // A replica whose commits wait for the returning node has frequent ticks anyway. After a suspicion, the
    // end of the session only closes connections.
    const bool is_urgent = previous.session_id != 0 && (!previous.is_suspected || condition.session_id != 0);
    if (previous != condition) wake_replicas(node, is_urgent);
  }
}

void HealthMonitor::wake_replicas(const std::string& node, bool is_urgent) {
  for (const auto& [id, hosted] : context_.replicas.get_replicas()) {
    if (!hosted->is_started() || (!node.empty() && hosted->get_replica().find_peer_address(node) == nullptr))
      continue;
    // No commit waits for a spare.
    if (id == kInitialReplicaId ||
        (is_urgent && hosted->get_replica().is_member(node.empty() ? options_.node : node))) {
      context_.replicas.request_tick(*hosted).handle_health_change();
    } else {
      reconnections_.add_replica(id);
    }
  }
}

void HealthMonitor::wake_paced_replicas() {
  ReplicaTable& replicas = context_.replicas;
  for (const ReplicaId id : reconnections_.take_due_replicas()) {
    if (HostedReplica* hosted = replicas.find_replica(id))
      replicas.request_tick(*hosted).handle_health_change();
  }
  for (const ReplicaId id : handovers_.take_due_replicas()) {
    if (HostedReplica* hosted = replicas.find_replica(id))
      replicas.wake_replica(*hosted).handle_shutdown_request();
  }
}

}  // namespace rwal
