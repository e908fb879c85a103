#include "simulation/node_process.h"

#include "archive/format/supersession_mark.h"

namespace rwal::simulation {

NodeProcess::NodeProcess(World& world, size_t host_index, const ReplicaOptions& options, SimulatedDisk& disk,
                         const Action& handle_exit)
    : Process(world, world.network, host_index),
      world_(world),
      name_(options.node),
      handle_exit_(handle_exit),
      storage_({world, *this, node_}, name_, disk, handle_exit),
      archive_({world, *this, node_}, storage_),
      node_(options, {.network = *this,
                      .observer = *this,
                      .read_unix_time_offset = [this] { return world_.clocks.draw_offset(name_); },
                      .records = *this,
                      .initial_storage = storage_,
                      .initial_archive = world.has_archive_url && name_ != world.scenario.node_without_archive
                                             ? &archive_
                                             : nullptr}) {}

void NodeProcess::start() {
  storage_.start_node();
  world_.network.listen(*this);
  schedule_wakeup();
}

void NodeProcess::kill() {
  terminate();
  storage_.interrupt_commands();
}

void NodeProcess::request_shutdown() {
  post_event([this] { node_.handle_shutdown_request(); });
}

void NodeProcess::send_with_priority(ConnectionId connection, const Message& message, SendPriority priority) {
  world_.log_checker.record_sent_message(name_, message);
  if (const auto* stream = std::get_if<StreamBatches>(&message);
      stream != nullptr && !stream->batches.empty() && priority == SendPriority::kBackground) {
    world_.count_event(node_.get_initial_replica().get_role() == Role::kStandby ? "feed.relayed"
                                                                                : "feed.direct");
  }
  // Only the announcement of a parallel connection has no `send_time`.
  if (const auto* stream = std::get_if<StreamBatches>(&message);
      stream != nullptr && stream->send_time == Duration{})
    world_.count_event("stream.parallel_connection");
  Process::send_with_priority(connection, message, priority);
}

void NodeProcess::handle_message(ConnectionId connection, Message message) {
  node_.handle_message(connection, std::move(message));
}

void NodeProcess::finish_events() {
  node_.finish_events();
  schedule_wakeup();
  if (node_.can_exit()) handle_exit_();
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
