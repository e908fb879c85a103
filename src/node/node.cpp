#include "node/node.h"

#include "node/node_components.h"

namespace rwal {

struct Node::Components : NodeComponents {
  using NodeComponents::NodeComponents;

  /// Everything that is not on the commit path.
  void advance_control_path() {
    replica.update_synchronization();
    policy.evaluate(publisher.create_view());
    epoch_change.advance(policy.get_plan());
    replica.update_streams(policy.get_spare_feeds());
    repairer.advance();
    archiver.advance(epoch_change.get_role(), replica.find_leader());
    retention.set_archive_health(archiver.get_coordinator().evaluate_health());
    if (replica.is_primary()) {
      Sequencer& sequencer = primary.find_services()->sequencer;
      archiver.request_recycling_check(sequencer.find_requested_trim().batch_index);
      // A refused record is selected again.
      if (const auto record = archiver.get_coordinator().select_record(sequencer.get_tail_state()))
        std::ignore = sequencer.append_record(*record, SpaceClass::kRelease);
    }
    retention.set_min_checkpoint_lsn(
        replica.is_primary() ? primary.find_services()->sequencer.find_min_checkpoint_lsn() : Lsn{});
    publisher.publish_changes();
  }

  /// False while the current group has had only commit path events, which are frequent.
  bool is_control_path_due = true;
};

Node::Node(NodeOptions options, NodeEnvironment environment)
    : components_(std::make_unique<Components>(std::move(options), environment)) {}

Node::~Node() = default;

RecoveryHandler& Node::get_recovery_handler() { return components_->log; }

void Node::add_problem_source(ProblemSource source) { components_->problems.add_source(std::move(source)); }

void Node::start(TimePoint now, const StorageState& storage, std::optional<TailDamage> tail_damage) {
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

void Node::begin_events(TimePoint now) { components_->now = now; }

void Node::finish_events() {
  Components& node = *components_;
  if (std::exchange(node.is_control_path_due, false) || node.epoch_change.is_candidate())
    node.advance_control_path();
  node.replica.advance_follower();
  node.request_router.serve_queries();
  if (Shipper* shipper = node.replica.find_shipper())
    node.primary.advance_commit_path(*shipper, node.replica.is_primary());
  node.readers.send_batches(node.replica.is_tail_current());
}

void Node::set_unix_time_offset(Duration offset) { components_->clock.set_unix_time_offset(offset); }

void Node::handle_tick() {
  Components& node = *components_;
  for (const ConnectionClosure& closure : node.access.take_revoked_connections()) {
    if (PrimaryServices* services = node.primary.find_services())
      services->engines.leases.detach_holder(closure.connection);
    node.router.close_connection(closure);
  }
  node.peers.handle_tick();
  node.handshake_priority.handle_tick();
  node.record_monitor.handle_tick();
  if (StreamSet* streams = node.replica.find_stream_set()) streams->report_delays(node.links);
  node.links.handle_tick(node.log.get_committed_end());
  node.disk.probe_if_idle();
  node.publisher.handle_tick();
  if (PrimaryServices* services = node.primary.find_services()) services->engines.handle_tick();
  if (node.replica.is_primary()) node.primary.record_skipped_ranges();
  node.commit_reporter.handle_tick();
  node.readers.handle_tick();
  node.scheduler.handle_tick(node.log.get_storage());

  node.is_control_path_due = true;
}

void Node::handle_message(ConnectionId connection, Message message) {
  components_->is_control_path_due |=
      !holds_any_of<SubmitCommits, StreamBatches, StreamAck, GrantReadCredit, OpenWriter, ReleaseWriter,
                    LeaseRequest, WatchEngine>(message);
  if (const auto* open = std::get_if<OpenWriter>(&message); open != nullptr && !open->name.empty())
    components_->handshake_priority.record_name_holder(connection);
  if (const auto result = components_->router.route_message(connection, std::move(message)); !result) {
    components_->router.close_connection({connection, result.error()});
  }
}

void Node::handle_disconnect(ConnectionId connection) {
  components_->request_router.handle_disconnect(connection);
  components_->is_control_path_due |= components_->router.handle_disconnect(connection);
}

void Node::handle_certificate_state(CertificateState state) {
  components_->access.set_certificate_state(std::move(state));
}

void Node::handle_storage_progress(uint64_t command_count, StorageState state, Duration flush_duration) {
  if (command_count > 0) {
    components_->scheduler.record_flush(components_->now - components_->disk.get_flush_start_time());
    components_->disk.record_flush_duration(flush_duration);
  }
  components_->log.handle_storage_progress(command_count, std::move(state));
  components_->replica.request_acks();
}

void Node::handle_read_result(uint64_t read_id, Result<std::vector<Batch>> batches) {
  components_->scheduler.record_read_result(read_id, batches);
  components_->readers.handle_read_completion(
      components_->loader.handle_read_result(read_id, std::move(batches)));
  components_->repairer.advance();
}

void Node::handle_maintenance_result(bool has_prewritten) {
  components_->scheduler.handle_maintenance_result(has_prewritten, components_->log.get_storage());
}

void Node::handle_repair_result(const Result<void>& result) {
  components_->repairer.handle_repair_result(result);
  components_->is_control_path_due = true;
}

void Node::handle_metadata_result(uint64_t request_id, const Result<MetadataReply>& reply) {
  components_->epoch_change.handle_metadata_result(request_id, reply);
  components_->is_control_path_due = true;
}

void Node::handle_record_check_result(const Result<MetadataReply>& reply) {
  components_->record_monitor.handle_check_result(reply);
  components_->is_control_path_due = true;
}

void Node::handle_archive_mark_result(const Result<std::optional<Supersession>>& mark) {
  components_->record_monitor.handle_archive_mark_result(mark);
  components_->is_control_path_due = true;
}

void Node::handle_archive_result(uint64_t job_id, const ArchiveJobResult& result) {
  components_->archiver.handle_job_result(job_id, result);
  components_->is_control_path_due = true;
}

void Node::handle_shutdown_request() {
  components_->policy.start_shutdown();
  components_->is_control_path_due = true;
}

Duration Node::get_tick_delay() const {
  const Components& node = *components_;
  return std::min({node.now + node.options.get_tick_interval(), node.peers.get_receive_deadline(),
                   node.disk.get_stall_deadline()}) -
         node.now;
}

TimePoint Node::get_next_deadline() const {
  if (components_->readers.has_ready_reader() || components_->request_router.has_ready_query())
    return components_->now;
  const PrimaryServices* services = components_->primary.find_services();
  return services != nullptr ? services->writers.get_refusal_time() : TimePoint::max();
}

bool Node::is_client(ConnectionId connection) const {
  return components_->clients.get_connections().contains(connection);
}

bool Node::can_exit() const { return components_->policy.can_exit(); }

Role Node::get_role() const { return components_->epoch_change.get_role(); }

NodeStatus Node::get_status() const { return components_->reporter.create_status(); }

}  // namespace rwal
