#include "replica/replica.h"

#include <ranges>

#include "replica/log/epoch_history.h"
#include "replica/replica_components.h"

namespace rwal {
namespace {

uint64_t count_missing_bytes(const PeerTable& peers, const LogPosition& end) {
  uint64_t max_offset = end.offset;
  for (const auto& [node, peer] : peers.get_peers())
    max_offset = std::max(max_offset, peer.state.log.end.offset);
  return max_offset - end.offset;
}

bool needs_control_path(const Message& message) {
  // A checkpoint takes effect when its record is committed.
  if (const auto* request = std::get_if<Request>(&message))
    return !holds_any_of<AdvanceCheckpoint>(request->body);
  return !holds_any_of<SubmitCommits, StreamBatches, StreamAck, LogProgress, OpenWriter, ReleaseWriter>(
      message);
}

}  // namespace

struct Replica::Components : ReplicaComponents {
  using ReplicaComponents::ReplicaComponents;

  /// Everything that is not on the commit path.
  void advance_control_path() {
    peers.refresh_node_times();
    clock.update_majority();
    replicator.update_synchronization();
    policy.evaluate(publisher.create_view());
    epoch_change.advance(policy.get_plan());
    replicator.update_streams(policy.get_spare_feeds());
    if (options.shares_connections && policy.get_recent_rate() >= kMinHeavyLogBytesPerSecond) {
      for (const auto& [node, peer] : peers.get_peers()) network.prepare_for_backlog(peer.stream_connection);
    }
    repairer.advance();
    if (replicator.is_primary()) {
      Sequencer& sequencer = primary.find_services()->sequencer;
      sequencer.set_pair_latency(policy.get_base_latency());
      sequencer.set_recent_load(
          policy.get_recent_rate(), policy.is_draining_backlog(),
          primary.find_services()->writers.get_writer_count() >= kMinWriterCountForBuffering);
    }
    advance_archive();
    update_checkpoint_request();
    log.advance_revision();
    publisher.publish_changes();
    if (!options.sends_reports) return;
    schedule.set_activity(evaluate_activity());
    if (policy.has_fault_symptom() && options.node_load != nullptr) options.node_load->record_symptom(now);
    if (!has_passive_control_path()) schedule.require_full_tick();
  }

  void advance_archive() {
    archiver.advance(epoch_change.get_role(), replicator.find_leader());
    retention.set_archive_health(archiver.get_coordinator().evaluate_health());
    if (!replicator.is_primary()) return;
    Sequencer& sequencer = primary.find_services()->sequencer;
    archiver.request_recycling_check(sequencer.find_requested_trim().batch_index);
    // A refused record is selected again.
    if (const auto record = archiver.get_coordinator().select_record(sequencer.get_tail_state()))
      std::ignore = sequencer.append_record(*record, SpaceClass::kRelease);
  }

  /// Runs the archive's timers. Returns true if the peers need the result.
  bool update_archive_report() {
    const std::string report = archiver.encode_report();
    advance_archive();
    log.advance_revision();
    return archiver.encode_report() != report;
  }

  /// Returns true if the request for a checkpoint has started or ended since the last call.
  bool update_checkpoint_request() {
    retention.set_min_checkpoint_lsn(
        replicator.is_primary() ? primary.find_services()->sequencer.find_min_checkpoint_lsn() : Lsn{});
    const bool is_requested = retention.is_checkpoint_requested();
    return std::exchange(was_checkpoint_requested, is_requested) != is_requested;
  }

  /// Returns false if the due tick must be a control tick.
  bool try_progress_tick() {
    if (group.is_control_path_due || !schedule.allows_progress_tick(log.get_end())) return false;
    replicator.update_synchronization();
    replicator.update_streams(policy.get_spare_feeds());
    if (!is_replicating_normally() || update_checkpoint_request()) return false;
    if (options.has_archive && update_archive_report()) return false;
    peers.publish_progress(log.get_report());
    schedule.record_progress_tick(log.get_end());
    schedule.set_activity(replicator.is_settled() ? Activity::kSteady : Activity::kChanging);
    return true;
  }

  [[nodiscard]] bool is_replicating_normally() const {
    return replicator.is_tail_current() && replicator.has_settled_streams() && has_healthy_storage() &&
           (replicator.find_shipper() == nullptr || is_untroubled_primary());
  }
  /// The primary detects slow disks and links. The control ticks of the other logs sample them meanwhile.
  [[nodiscard]] bool is_untroubled_primary() const {
    if (!replicator.is_primary() || options.node_load == nullptr) return false;
    const PrimaryServices& services = *primary.find_services();
    return !options.node_load->has_recent_symptom(now) && schedule.get_activity() == Activity::kSteady &&
           services.sequencer.get_commit_wait() < options.failure_timeout &&
           services.writers.get_intake_bytes() == 0;
  }
  [[nodiscard]] bool has_healthy_storage() const {
    const StorageState& state = log.get_storage();
    return !state.is_file_system_full && !state.damaged_range && !state.is_current_segment_damaged &&
           !state.replay_gap && retention.has_space_for(SpaceClass::kRelease, state.free_bytes);
  }
  /// Returns true if only an event can give the control path work.
  [[nodiscard]] bool has_passive_control_path() const {
    return is_replicating_normally() && peers.is_settled() && epoch_change.is_idle() && policy.is_idle() &&
           repairer.is_idle();
  }

  void handle_control_tick() {
    for (const ConnectionClosure& closure : access.take_revoked_connections()) {
      if (PrimaryServices* services = primary.find_services())
        services->engines.leases.detach_holder(closure.connection);
      router.close_connection(closure);
    }
    if (may_send_reports && !options.sends_reports) options.sends_reports = peers.has_all_sessions();
    // An idle replica was synchronized until the last heartbeat of a node that is lost now.
    if (options.sends_reports) replicator.update_synchronization();
    peers.handle_tick();
    if (!options.shares_connections) handshake_priority.handle_tick();
    if (peers.needs_periodic_heartbeats()) prove_disk_progress();
    record_monitor.handle_tick();
    if (StreamSet* streams = replicator.find_stream_set()) streams->report_delays(links);
    links.handle_tick(log.get_committed_end());
    publisher.handle_tick();
    if (replicator.is_primary()) primary.record_skipped_ranges();
    commit_reporter.handle_tick();
    schedule.record_control_tick(log.get_end());
    group.is_control_path_due = true;
  }

  /// With periodic heartbeats, the sender of an idle stream expects an acknowledgment for each probe.
  void prove_disk_progress() {
    const Duration interval = disk.get_probe_interval();
    if (disk.is_idle_for(interval)) {
      disk_queue.submit_command(ProbeDisk{});
    } else if (disk_queue.is_idle_for(interval) && !disk.is_stalled()) {
      replicator.request_acks();
    }
  }

  [[nodiscard]] Activity evaluate_activity() const {
    if (!replicator.has_started() || !record_monitor.is_idle()) return Activity::kChanging;
    if (!replicator.is_running()) return policy.is_shutting_down() ? Activity::kChanging : Activity::kIdle;
    if (!peers.is_settled() || !replicator.is_settled() || !epoch_change.is_idle() || !policy.is_idle() ||
        progress.has_commit_waited())
      return Activity::kChanging;
    // A socket of its own can fail while the node's works, so its peers expect `LogProgress` at each tick.
    if (!options.shares_connections) return Activity::kSteady;
    // No event reports that a disk has become responsive again.
    const bool is_idle = log.get_committed_end() == log.get_end() && disk_queue.get_pending_count() == 0 &&
                         disk.is_responsive() && peers.are_peers_idle(log.get_report()) &&
                         repairer.is_idle() &&
                         archiver.is_idle(retention.is_archive_required(log.get_state()));
    return is_idle ? Activity::kIdle : Activity::kSteady;
  }

  /// Returns true if a service needs ticks at the shortest interval, although the control path may not.
  [[nodiscard]] bool has_timed_service() const {
    return (group.may_have_readers() && readers.has_due_keepalives(replicator.is_tail_current())) ||
           (group.may_have_other_work() && has_timed_background_work());
  }
  [[nodiscard]] bool has_timed_background_work() const {
    const PrimaryServices* services = primary.find_services();
    const StorageState& state = log.get_storage();
    return state.has_unprepared_segment || state.needs_compaction ||
           (services != nullptr && services->engines.needs_ticks());
  }

  /// Returns true if a peer's message should count as a sign of life.
  bool select_message_sample() {
    return shared_health != nullptr &&
           (!options.shares_connections || shared_health->select_message_sample(now));
  }

  /// An event that is not on the commit path.
  void record_control_event() {
    group.is_control_path_due = true;
    schedule.record_event();
  }

  /// Loads what `LocalLog::append_batch` uses.
  void preload_append(Preloader& preloader) const {
    Preloader::load_objects(membership.spare_epoch);
    Preloader::load_bytes(&scheduler, 5 * sizeof(void*));  // The rest is for reads.
    preloader.defer_step([this](Preloader& /*next*/) { scheduler.preload_port(); });
    disk_queue.preload_state(preloader);
    log.preload_append(preloader);
  }

  bool may_send_reports = false;
  bool was_checkpoint_requested = false;
  TimePoint tick_time;  ///< Of the last tick.
};

Replica::Replica(ReplicaOptions options, ReplicaEnvironment environment)
    : components_(std::make_unique<Components>(std::move(options), environment)) {}

Replica::~Replica() = default;

RecoveryHandler& Replica::get_recovery_handler() { return components_->log; }

void Replica::add_problem_source(ProblemSource source) {
  components_->problems.add_source(std::move(source));
}

void Replica::start(TimePoint now, const StorageState& storage, std::optional<TailDamage> tail_damage) {
  begin_events(now);
  components_->log.finish_recovery(storage, tail_damage);
  if (tail_damage) {
    components_->observer.log(Severity::kError,
                              "the log is damaged after lsn={}; another node will supply the rest",
                              storage.durable_end.lsn);
  }
  handle_tick();
  finish_events();
}

void Replica::begin_events(TimePoint now) {
  components_->now = now;
  components_->group.has_other_event = true;
}

void Replica::begin_commit_events(TimePoint now) {
  components_->now = now;
  components_->group.has_other_event = false;
}

void Replica::finish_events() {
  Components& parts = *components_;
  if (std::exchange(parts.group.is_control_path_due, false)) {
    parts.group.has_other_event = true;
    parts.advance_control_path();
    parts.group.is_control_path_due = parts.epoch_change.is_candidate();
  }
  parts.replicator.advance_follower();
  if (parts.group.may_have_other_work()) parts.request_router.serve_queries();
  if (Shipper* shipper = parts.replicator.find_shipper())
    parts.primary.advance_commit_path(*shipper, parts.replicator.is_primary());
  if (parts.group.may_have_readers()) parts.readers.send_batches(parts.replicator.is_tail_current());
  if (parts.group.has_other_event) {
    parts.group.had_readers = parts.readers.get_reader_count() > 0;
    parts.group.had_other_work = parts.request_router.has_queries() || parts.has_timed_background_work();
  }
  parts.group.is_steady = parts.options.sends_reports && parts.schedule.get_activity() == Activity::kSteady &&
                          get_next_deadline() == TimePoint::max();
}

bool Replica::try_finish_progress() {
  Components& parts = *components_;
  if (!parts.group.is_steady || parts.group.is_control_path_due || parts.replicator.has_sender_work())
    return false;
  parts.replicator.send_acks();
  return true;
}

void Replica::set_unix_time_offset(Duration offset) { components_->clock.set_unix_time_offset(offset); }

void Replica::handle_tick() {
  Components& parts = *components_;
  parts.group.has_other_event = true;
  parts.tick_time = parts.now;
  parts.peers.refresh_node_times();
  if (!parts.options.sends_reports ||
      (parts.schedule.is_control_tick_due(parts.log.get_end()) && !parts.try_progress_tick()))
    parts.handle_control_tick();
  if (PrimaryServices* services = parts.primary.find_services()) services->engines.handle_tick();
  parts.readers.handle_tick();
  if (parts.log.get_storage().has_unprepared_segment)
    parts.scheduler.set_missing_bytes(count_missing_bytes(parts.peers, parts.log.get_end()));
  parts.scheduler.handle_tick(parts.log.get_storage());
}

void Replica::handle_health_change() { components_->schedule.record_change(); }

void Replica::start_reports() { components_->may_send_reports = true; }

void Replica::probe_disk() { components_->disk_queue.submit_command(ProbeDisk{}); }

void Replica::handle_message(ConnectionId connection, Message&& message) {
  if (!holds_any_of<GrantReadCredit, LeaseRequest, WatchEngine>(message)) {
    components_->schedule.record_event();
    components_->group.is_control_path_due |= needs_control_path(message);
  }
  if (holds_any_of<StreamBatches, StreamAck, Heartbeat, LogProgress>(message) &&
      components_->select_message_sample())
    components_->peers.record_message(connection, message);
  if (components_->replicator.handle_stream_message(connection, message)) return;
  if (const auto* open = std::get_if<OpenWriter>(&message);
      open != nullptr && !open->name.empty() && !components_->options.shares_connections)
    components_->handshake_priority.record_name_holder(connection);
  if (const auto result = components_->router.route_message(connection, std::move(message)); !result) {
    components_->router.close_connection({connection, result.error()});
    components_->group.is_control_path_due = true;
  }
}

void Replica::handle_disconnect(ConnectionId connection) {
  components_->schedule.record_event();
  components_->request_router.handle_disconnect(connection);
  components_->group.is_control_path_due |= components_->router.handle_disconnect(connection);
}

void Replica::handle_certificate_state(CertificateState state) {
  components_->schedule.record_change();
  components_->access.set_certificate_state(std::move(state));
}

void Replica::handle_storage_progress(uint64_t command_count, StorageState state, Duration flush_duration) {
  components_->schedule.record_event();
  if (command_count > 0) {
    components_->scheduler.record_flush(components_->now - components_->disk_queue.get_flush_start_time());
    components_->disk_queue.record_flush_duration(flush_duration);
  }
  LocalLog& log = components_->log;
  const LogPosition durable_end = log.get_durable_end();
  const bool is_changed = state != log.get_storage();
  log.handle_storage_progress(command_count, std::move(state));
  if (is_changed || log.get_durable_end() != durable_end || components_->peers.needs_periodic_heartbeats())
    components_->replicator.request_acks();
}

void Replica::handle_durable_progress(uint64_t command_count, const DurableProgress& progress,
                                      Duration flush_duration) {
  components_->schedule.record_event();
  components_->disk_queue.record_flush_duration(flush_duration);
  components_->log.handle_durable_progress(command_count, progress);
  components_->replicator.request_acks();
}

void Replica::handle_read_result(uint64_t read_id, Result<std::vector<Batch>> batches) {
  components_->schedule.record_event();
  components_->scheduler.record_read_result(read_id, batches);
  components_->readers.handle_read_completion(
      components_->loader.handle_read_result(read_id, std::move(batches)));
  components_->repairer.advance();
}

void Replica::handle_maintenance_result(bool has_prewritten) {
  components_->scheduler.handle_maintenance_result(has_prewritten, components_->log.get_storage());
}

void Replica::handle_repair_result(const Result<void>& result) {
  components_->repairer.handle_repair_result(result);
  components_->record_control_event();
}

void Replica::handle_metadata_result(uint64_t request_id, const Result<MetadataReply>& reply) {
  components_->epoch_change.handle_metadata_result(request_id, reply);
  components_->record_control_event();
}

void Replica::handle_record_change() { components_->record_monitor.check_record(); }

void Replica::handle_record_check_result(const Result<MetadataReply>& reply) {
  components_->record_monitor.handle_check_result(reply);
  components_->record_control_event();
}

void Replica::handle_archive_mark_result(const Result<std::optional<Supersession>>& mark) {
  components_->record_monitor.handle_archive_mark_result(mark);
  components_->record_control_event();
}

void Replica::request_archive_check() {
  components_->archiver.request_store_check();
  components_->record_control_event();
}

void Replica::handle_archive_result(uint64_t job_id, const ArchiveJobResult& result) {
  components_->group.is_control_path_due |= components_->archiver.handle_job_result(job_id, result);
  components_->schedule.record_event();
}

Result<void> Replica::restore_preferred_pair() {
  components_->record_control_event();
  components_->peers.refresh_node_times();
  return components_->policy.restore_preferred_pair(components_->publisher.create_view());
}

void Replica::handle_shutdown_request() {
  components_->policy.start_shutdown();
  components_->record_control_event();
}

void Replica::update_placement(std::vector<NodeAddress> nodes, uint64_t log_budget) {
  components_->options.nodes = std::move(nodes);
  components_->options.log_budget = log_budget;
  components_->schedule.record_change();
}

void Replica::raise_fence(Epoch epoch) {
  if (!components_->replicator.is_running()) return;
  components_->replicator.raise_fence(epoch);
  components_->record_control_event();
}

void Replica::set_departing(bool is_departing) {
  if (is_departing == components_->policy.is_shutting_down()) return;
  if (is_departing) return handle_shutdown_request();
  components_->policy.cancel_shutdown();
  components_->record_control_event();
}

void Replica::preload_core(Preloader& preloader) const {
  const Components& parts = *components_;
  Preloader::load_members(parts.options.failure_timeout, parts.group);
  parts.schedule.preload_state();
  parts.log.preload_positions();
  parts.replicator.preload_state(preloader);
}

void Replica::preload_message(Preloader& preloader, ConnectionId connection, const Message& message) const {
  const Components& parts = *components_;
  if (holds_any_of<LogProgress>(message)) {
    Preloader::load_objects(parts.router, parts.peer_router);
    parts.clients.preload_connection(preloader, connection);
    parts.peers.preload_progress(preloader);
  }
  if (const auto* ack = std::get_if<StreamAck>(&message))
    parts.replicator.preload_ack(preloader, ack->stream_id);
  if (const auto* stream = std::get_if<StreamBatches>(&message)) {
    const auto batches =
        std::span(stream->batches).first(std::min(stream->batches.size(), kMaxPreloadedBatchCount));
    Preloader::load_bytes(batches.data(), batches.size_bytes());
    if (!batches.empty()) parts.preload_append(preloader);
    preloader.defer_step([&parts, stream](Preloader& next) {
      for (const Batch& batch : stream->batches | std::views::take(kMaxPreloadedBatchCount))
        batch.preload_bytes();
      parts.log.preload_commit(next, stream->commit_batch_index);
    });
  } else if (holds_any_of<SubmitCommits, GrantReadCredit>(message)) {
    Preloader::load_objects(parts.client_router, parts.router);
    parts.clients.preload_connection(preloader, connection);
    parts.primary.preload_services();
  }
  if (const auto* commits = std::get_if<SubmitCommits>(&message)) {
    preloader.defer_step([&parts, commits](Preloader& next) {
      if (const PrimaryServices* services = parts.primary.find_services())
        services->writers.preload_commits(next, *commits);
    });
  }
}

void Replica::preload_flush_result(Preloader& preloader) const {
  const Components& parts = *components_;
  parts.disk_queue.preload_state(preloader);
  parts.log.preload_durable_progress();
  parts.replicator.preload_flush_result(preloader);
}

void Replica::preload_group_end(Preloader& preloader) const {
  const Components& parts = *components_;
  parts.primary.preload_services();
  if (parts.group.had_readers) parts.readers.preload_state(preloader);
  const Shipper* shipper = parts.replicator.find_shipper();
  const PrimaryServices* services = shipper != nullptr ? parts.primary.find_services() : nullptr;
  if (services == nullptr) return parts.replicator.preload_relay(preloader);
  parts.primary.preload_commit_path(preloader, *shipper);
  preloader.defer_step([&parts, services](Preloader& next) {
    if (!services->writers.has_arrivals()) return;
    Preloader::load_bytes(&parts.retention, 3 * sizeof(void*));
    parts.log.preload_space();
    parts.clock.preload_state();
    parts.preload_append(next);
  });
}

void Replica::preload_tick(Preloader& preloader) const {
  const Components& parts = *components_;
  preload_core(preloader);
  Preloader::load_objects(parts.membership, parts.clock, parts.retention, parts.replicator,
                          parts.log.get_storage(), parts.log.get_state().consumers,
                          parts.policy.get_spare_feeds(), parts.request_router, parts.tick_time);
  Preloader::load_bytes(&parts.scheduler, 24 * sizeof(void*));
  parts.readers.preload_state(preloader);
  parts.peers.preload_peers(preloader);
  preloader.defer_step<3>([this, &parts](Preloader& next) {
    if (const std::optional<ActiveEpoch>& active = parts.membership.active;
        active && !active->standbys.empty())
      Preloader::load_objects(active->standbys.front());
    if (const PrimaryServices* services = parts.primary.find_services())
      Preloader::load_objects(services->engines);
    parts.replicator.preload_tick();
    preload_group_end(next);
  });
}

Duration Replica::get_tick_delay() const {
  const Components& parts = *components_;
  const Duration interval = parts.options.get_tick_interval();
  if (!parts.options.sends_reports) {
    const TimePoint time =
        std::min({parts.now + interval, parts.peers.get_receive_deadline(), parts.disk.get_stall_deadline()});
    return std::max(time - parts.now, Duration{});
  }
  TimePoint time = parts.schedule.get_control_time(parts.log.get_end());
  // These ticks are short, so those of all replicas share one round of the node.
  if (parts.has_timed_service())
    time = std::min(time, parts.tick_time + interval - parts.tick_time.time_since_epoch() % interval);
  return time == TimePoint::max() ? Duration::max() : std::max(time - parts.now, Duration{});
}

bool Replica::is_tick_overdue() const {
  return components_->options.sends_reports && components_->schedule.is_overdue();
}

const std::string* Replica::find_peer_address(const std::string& node) const {
  const auto peer = components_->peers.get_peers().find(node);
  return peer != components_->peers.get_peers().end() ? &peer->second.address : nullptr;
}

AddressMap Replica::list_monitored_nodes() const { return components_->peers.list_monitored_nodes(); }

TimePoint Replica::get_next_deadline() const {
  const Components& parts = *components_;
  if ((parts.group.may_have_readers() && parts.readers.has_ready_reader()) ||
      (parts.group.may_have_other_work() && parts.request_router.has_ready_query()))
    return parts.now;
  const PrimaryServices* services = parts.primary.find_services();
  return services != nullptr ? services->writers.get_refusal_time() : TimePoint::max();
}

bool Replica::is_client(ConnectionId connection) const {
  return components_->clients.get_connections().contains(connection);
}

Result<void> Replica::authorize_client(const ClientOrigin& origin) const {
  return components_->access.authorize_client(origin);
}

bool Replica::can_exit() const { return components_->policy.can_exit(); }

bool Replica::is_member(const std::string& node) const {
  const std::optional<ActiveEpoch>& active = components_->membership.active;
  return active && active->find_member(node) != nullptr;
}

bool Replica::is_synchronized() const { return components_->replicator.is_synchronized(); }

uint64_t Replica::get_held_bytes() const {
  const Retention& retention = components_->retention;
  return retention.get_bytes_after(retention.get_released_lsn(components_->log.get_state()));
}

bool Replica::is_sealed() const {
  return components_->log.get_state().sealed_log_id == components_->options.log_id;
}

RemovalState Replica::get_removal_state() const {
  return {components_->replicator.get_known_epochs(), components_->log.get_committed_end()};
}

bool Replica::has_durable_position(const LogPosition& position) const {
  const LocalLog& log = components_->log;
  if (!components_->replicator.is_running() || log.get_durable_end().batch_index < position.batch_index)
    return false;
  const auto boundaries = log.list_epoch_boundaries();
  // The history lacks only epochs that end before the trimmed position.
  return is_in_history(position, boundaries) ||
         (!boundaries.empty() && position.batch_index < boundaries.front().start_batch_index);
}

Role Replica::get_role() const { return components_->epoch_change.get_role(); }

NodeStatus Replica::get_status() const { return components_->reporter.create_status(); }

}  // namespace rwal
