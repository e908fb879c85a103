#include "replica/replica.h"

#include "replica/replica_components.h"

namespace rwal {

struct Replica::Components : ReplicaComponents {
  using ReplicaComponents::ReplicaComponents;

  /// Everything that is not on the commit path.
  void advance_control_path() {
    replicator.update_synchronization();
    policy.evaluate(publisher.create_view());
    epoch_change.advance(policy.get_plan());
    replicator.update_streams(policy.get_spare_feeds());
    repairer.advance();
    archiver.advance(epoch_change.get_role(), replicator.find_leader());
    retention.set_archive_health(archiver.get_coordinator().evaluate_health());
    if (replicator.is_primary()) {
      Sequencer& sequencer = primary.find_services()->sequencer;
      archiver.request_recycling_check(sequencer.find_requested_trim().batch_index);
      // A refused record is selected again.
      if (const auto record = archiver.get_coordinator().select_record(sequencer.get_tail_state()))
        std::ignore = sequencer.append_record(*record, SpaceClass::kRelease);
    }
    retention.set_min_checkpoint_lsn(
        replicator.is_primary() ? primary.find_services()->sequencer.find_min_checkpoint_lsn() : Lsn{});
    publisher.publish_changes();
  }

  /// False while the current group has had only commit path events, which are frequent.
  bool is_control_path_due = true;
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

void Replica::begin_events(TimePoint now) { components_->now = now; }

void Replica::finish_events() {
  Components& parts = *components_;
  if (std::exchange(parts.is_control_path_due, false) || parts.epoch_change.is_candidate())
    parts.advance_control_path();
  parts.replicator.advance_follower();
  parts.request_router.serve_queries();
  if (Shipper* shipper = parts.replicator.find_shipper())
    parts.primary.advance_commit_path(*shipper, parts.replicator.is_primary());
  parts.readers.send_batches(parts.replicator.is_tail_current());
}

void Replica::set_unix_time_offset(Duration offset) { components_->clock.set_unix_time_offset(offset); }

void Replica::handle_tick() {
  Components& parts = *components_;
  for (const ConnectionClosure& closure : parts.access.take_revoked_connections()) {
    if (PrimaryServices* services = parts.primary.find_services())
      services->engines.leases.detach_holder(closure.connection);
    parts.router.close_connection(closure);
  }
  parts.peers.handle_tick();
  parts.handshake_priority.handle_tick();
  parts.record_monitor.handle_tick();
  if (StreamSet* streams = parts.replicator.find_stream_set()) streams->report_delays(parts.links);
  parts.links.handle_tick(parts.log.get_committed_end());
  parts.disk.probe_if_idle();
  parts.publisher.handle_tick();
  if (PrimaryServices* services = parts.primary.find_services()) services->engines.handle_tick();
  if (parts.replicator.is_primary()) parts.primary.record_skipped_ranges();
  parts.commit_reporter.handle_tick();
  parts.readers.handle_tick();
  parts.scheduler.handle_tick(parts.log.get_storage());

  parts.is_control_path_due = true;
}

void Replica::handle_message(ConnectionId connection, Message message) {
  components_->is_control_path_due |=
      !holds_any_of<SubmitCommits, StreamBatches, StreamAck, GrantReadCredit, OpenWriter, ReleaseWriter,
                    LeaseRequest, WatchEngine>(message);
  if (const auto* open = std::get_if<OpenWriter>(&message); open != nullptr && !open->name.empty())
    components_->handshake_priority.record_name_holder(connection);
  if (const auto result = components_->router.route_message(connection, std::move(message)); !result) {
    components_->router.close_connection({connection, result.error()});
  }
}

void Replica::handle_disconnect(ConnectionId connection) {
  components_->request_router.handle_disconnect(connection);
  components_->is_control_path_due |= components_->router.handle_disconnect(connection);
}

void Replica::handle_certificate_state(CertificateState state) {
  components_->access.set_certificate_state(std::move(state));
}

void Replica::handle_storage_progress(uint64_t command_count, StorageState state, Duration flush_duration) {
  if (command_count > 0) {
    components_->scheduler.record_flush(components_->now - components_->disk.get_flush_start_time());
    components_->disk.record_flush_duration(flush_duration);
  }
  components_->log.handle_storage_progress(command_count, std::move(state));
  components_->replicator.request_acks();
}

void Replica::handle_read_result(uint64_t read_id, Result<std::vector<Batch>> batches) {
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
  components_->is_control_path_due = true;
}

void Replica::handle_metadata_result(uint64_t request_id, const Result<MetadataReply>& reply) {
  components_->epoch_change.handle_metadata_result(request_id, reply);
  components_->is_control_path_due = true;
}

void Replica::handle_record_change() { components_->record_monitor.check_record(); }

void Replica::handle_record_check_result(const Result<MetadataReply>& reply) {
  components_->record_monitor.handle_check_result(reply);
  components_->is_control_path_due = true;
}

void Replica::handle_archive_mark_result(const Result<std::optional<Supersession>>& mark) {
  components_->record_monitor.handle_archive_mark_result(mark);
  components_->is_control_path_due = true;
}

void Replica::handle_archive_result(uint64_t job_id, const ArchiveJobResult& result) {
  components_->archiver.handle_job_result(job_id, result);
  components_->is_control_path_due = true;
}

void Replica::handle_shutdown_request() {
  components_->policy.start_shutdown();
  components_->is_control_path_due = true;
}

Duration Replica::get_tick_delay() const {
  const Components& parts = *components_;
  return std::min({parts.now + parts.options.get_tick_interval(), parts.peers.get_receive_deadline(),
                   parts.disk.get_stall_deadline()}) -
         parts.now;
}

TimePoint Replica::get_next_deadline() const {
  if (components_->readers.has_ready_reader() || components_->request_router.has_ready_query())
    return components_->now;
  const PrimaryServices* services = components_->primary.find_services();
  return services != nullptr ? services->writers.get_refusal_time() : TimePoint::max();
}

bool Replica::is_client(ConnectionId connection) const {
  return components_->clients.get_connections().contains(connection);
}

Result<void> Replica::authorize_client(const ClientOrigin& origin) const {
  return components_->access.authorize_client(origin);
}

bool Replica::can_exit() const { return components_->policy.can_exit(); }

Role Replica::get_role() const { return components_->epoch_change.get_role(); }

NodeStatus Replica::get_status() const { return components_->reporter.create_status(); }

}  // namespace rwal
