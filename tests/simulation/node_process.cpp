#include "simulation/node_process.h"

#include "archive/format/supersession_mark.h"
#include "simulation/describe.h"

namespace rwal::simulation {
namespace {

ClusterOptions create_cluster_options(const Scenario& scenario) {
  ClusterOptions options{.replacement_delay = scenario.replacement_delay.value_or(Duration{})};
  if (scenario.catch_up_rate) {
    options.catch_up_rate = *scenario.catch_up_rate;
    options.min_paced_log_count = 0;
  }
  return options;
}

}  // namespace
namespace {

bool is_idle(const HostedReplica& hosted) {
  return hosted.is_started() && hosted.get_replica().get_tick_delay() == Duration::max();
}

}  // namespace

NodeProcess::NodeProcess(World& world, size_t host_index, const ReplicaOptions& options, SimulatedDisk& disk,
                         const Action& handle_exit)
    : Process(world, world.network, host_index),
      world_(world),
      name_(options.node),
      handle_exit_(handle_exit),
      storage_({world, *this, node_}, name_, disk, handle_exit),
      archive_({world, *this, node_}, options, std::bind_front(&StorageDriver::read_store, &storage_)),
      volume_(world, *this, node_, name_, disk, handle_exit),
      catalog_(world, *this, node_, name_),
      node_(options, create_environment(), create_cluster_options(world.scenario)) {}

NodeEnvironment NodeProcess::create_environment() {
  const bool has_archive = world_.has_archive_url && name_ != world_.scenario.node_without_archive;
  return {.network = *this,
          .observer = *this,
          .read_unix_time_offset = [this] { return world_.clocks.draw_offset(name_); },
          .records = *this,
          .initial_storage = storage_,
          .initial_archive = has_archive ? &archive_ : nullptr,
          .volume = has_volume_ ? &volume_ : nullptr,
          .archive = has_archive ? static_cast<ArchiveProvider*>(this) : nullptr,
          .catalog = world_.scenario.replacement_delay ? &catalog_ : nullptr};
}

void NodeProcess::start() {
  if (has_volume_ && !volume_.recover_volume()) return;
  storage_.start_node();
  world_.network.listen(*this);
  schedule_wakeup();
  if (has_volume_ && !world_.scenario.replacement_delay) schedule_catalog_poll();
}

void NodeProcess::kill() {
  terminate();
  storage_.interrupt_commands();
  volume_.interrupt_flush();
}

NodeStatus NodeProcess::get_status(const SimulatedLog& log) const {
  if (!log.is_catalog_log()) return node_.get_initial_replica().get_status();
  const HostedReplica* hosted = node_.get_replica_table().find_by_name(log.entry.log_name);
  return hosted != nullptr && hosted->is_started() ? hosted->get_replica().get_status()
                                                   : NodeStatus{.node = name_};
}

bool NodeProcess::are_catalog_replicas_idle() const {
  return std::ranges::all_of(node_.get_replica_table().get_replicas(), [](const auto& entry) {
    return entry.first == kInitialReplicaId || is_idle(*entry.second);
  });
}

void NodeProcess::request_shutdown() {
  post_event([this] { node_.handle_shutdown_request(); });
}

void NodeProcess::send_with_priority(ConnectionId connection, const Message& message, SendPriority priority) {
  record_hello(connection, message);
  const auto log = connection_logs_.find(connection);
  // Otherwise no checker would see the message.
  if (log == connection_logs_.end())
    throw Violation(
        fmt::format("hello: node={} sends {} on a connection without a hello", name_, describe(message)));
  if (log->second != nullptr) {
    log->second->checker.record_sent_message(name_, message);
    ++log->second->message_count;
    if (is_in_extra_tick_)
      throw Violation(fmt::format("lost_wakeup: an extra tick of the idle log_name={} on node={} sends {}",
                                  log->second->entry.log_name, name_, describe(message)));
  }
  if (const auto* stream = std::get_if<StreamBatches>(&message);
      stream != nullptr && !stream->batches.empty() && priority == SendPriority::kBackground) {
    world_.count_event(node_.get_initial_replica().get_role() == Role::kStandby ? "feed.relayed"
                                                                                : "feed.direct");
  }
  // Only the announcement of a parallel connection has neither a `send_time` nor a commit index.
  if (const auto* stream = std::get_if<StreamBatches>(&message);
      stream != nullptr && stream->send_time == Duration{} && stream->commit_batch_index == BatchIndex{})
    world_.count_event("stream.parallel_connection");
  Process::send_with_priority(connection, message, priority);
}

void NodeProcess::handle_message(ConnectionId connection, Message message) {
  record_hello(connection, message);
  node_.handle_message(connection, std::move(message));
}

void NodeProcess::finish_events() {
  node_.finish_events();
  count_ticks();
  if (has_volume_ && world_.random.draw_bool(0.02)) check_idle_replica();
  schedule_wakeup();
  if (node_.can_exit()) handle_exit_();
}

void NodeProcess::count_ticks() {
  const NodeLoad::TickCounts& counts = node_.get_replica_table().get_load().get_tick_counts();
  for (; tick_counts_.control_count < counts.control_count; ++tick_counts_.control_count)
    world_.count_event("catalog_log.control_tick");
  for (; tick_counts_.progress_count < counts.progress_count; ++tick_counts_.progress_count)
    world_.count_event("catalog_log.progress_tick");
}

void NodeProcess::execute_operations(size_t lane, std::vector<RecordOperation> operations) {
  world_.etcd.execute_operations(*this, std::move(operations), [this, lane](const RecordResults& results) {
    node_.get_metadata_batcher().handle_results(lane, results);
  });
}

void NodeProcess::poll_records(RecordPoll poll) {
  world_.etcd.poll_records(*this, std::move(poll), [this](const Result<RecordChanges>& changes) {
    node_.get_metadata_batcher().handle_poll_result(changes);
  });
}

void NodeProcess::read_archive_mark(ReplicaId replica, LogId log_id) {
  post_event_after(world_.object_store.draw_latency(), [this, replica, log_id] {
    const auto mark = read_supersession(world_.object_store, log_id);
    if (mark && replica == kInitialReplicaId && !std::exchange(has_read_mark_, true))
      has_started_before_mark_read_ = node_.get_initial_replica().get_role() != Role::kStarting;
    if (Replica* recipient = node_.wake_replica(replica)) recipient->handle_archive_mark_result(mark);
  });
}

std::unique_ptr<ArchivePort> NodeProcess::open_port(ReplicaId replica, const ReplicaOptions& options) {
  return std::make_unique<ArchiveDriver>(PortOwner{world_, *this, node_, replica}, options,
                                         std::bind_front(&VolumeDriver::read_store, &volume_, replica));
}

void NodeProcess::schedule_catalog_poll() {
  post_event_after(world_.random.draw_duration(1ms, 300ms), [this] {
    if (std::exchange(catalog_generation_, world_.catalog->generation) != world_.catalog->generation)
      node_.handle_catalog(world_.catalog);
    schedule_catalog_poll();
  });
}

void NodeProcess::record_hello(ConnectionId connection, const Message& message) {
  if (const auto* peer = std::get_if<PeerHello>(&message))
    connection_logs_[connection] = peer->is_node_scope ? nullptr : world_.find_log(peer->log_name);
  if (const auto* client = std::get_if<ClientHello>(&message))
    connection_logs_[connection] = client->is_cluster_scope ? nullptr : world_.find_log(client->log_name);
}

void NodeProcess::check_idle_replica() {
  const auto& replicas = node_.get_replica_table().get_replicas();
  const HostedReplica& hosted =
      *std::next(replicas.begin(), static_cast<ptrdiff_t>(world_.random.draw_index(replicas.size())))->second;
  if (!is_idle(hosted) || node_.is_tick_queued(hosted.get_id()) ||
      node_.get_next_deadline() <= world_.get_time())
    return;
  const SimulatedLog& log = *world_.find_log(hosted.get_log_name());
  const uint64_t disk_operation_count = log.disk_operation_count;
  world_.trace("{} gives an extra tick to {}", name_, hosted.get_log_name());
  node_.begin_events(world_.get_time());
  node_.request_tick(hosted.get_id());
  is_in_extra_tick_ = true;
  node_.finish_events();
  is_in_extra_tick_ = false;
  require(log.disk_operation_count == disk_operation_count,
          "lost_wakeup: an extra tick of the idle log_name={} on node={} uses the disk",
          hosted.get_log_name(), name_);
  world_.count_event("catalog_log.idle_tick");
}

void NodeProcess::log_event(Severity /*severity*/, std::string_view message) {
  world_.trace("{} logs: {}", name_, message);
  if (message.starts_with("reserving") && message.find("no standby acknowledges") != std::string_view::npos)
    world_.count_event("epoch.acknowledgment_timeout");
}

void NodeProcess::schedule_wakeup() {
  const TimePoint deadline = node_.get_next_deadline();
  if (deadline <= world_.get_time()) return post_event([] {});
  if (wakeup_time_ > world_.get_time() && wakeup_time_ <= deadline) return;
  wakeup_time_ = deadline;
  if (deadline != TimePoint::max()) post_event_after(deadline - world_.get_time(), [] {});
}

}  // namespace rwal::simulation
