#include "node/hosted_replica.h"

#include "node/replica_table.h"

namespace rwal {

HostedReplica::HostedReplica(ReplicaId id, ReplicaOptions options, ReplicaPorts ports, ReplicaTable& table,
                             ConnectionTable& connections, ReplicaObserver& observer)
    : table_(table),
      observer_(observer),
      network_(connections, *this, /*sets_preferred_sources=*/id == kInitialReplicaId),
      id_(id),
      log_name_(options.log_name),
      log_id_(options.log_id),
      ports_(std::move(ports)) {
  replica_.emplace(std::move(options), ReplicaEnvironment{network_, *ports_.storage, *ports_.metadata, *this,
                                                          ports_.archive, &table.get_health()});
}

void HostedReplica::handle_message(ConnectionId connection, Message message) {
  const auto deliver = [&](Replica& replica) { replica.handle_message(connection, std::move(message)); };
  if (holds_any_of<StreamAck, LogProgress>(message)) return table_.deliver_progress(*this, deliver);
  deliver(holds_any_of<SubmitCommits, StreamBatches>(message) ? table_.wake_commit_path(*this)
                                                              : table_.wake_replica(*this));
}

void HostedReplica::preload_message(Preloader& preloader, ConnectionId connection, const Message& message) {
  preload_core(preloader);
  replica_->preload_message(preloader, connection, message);
}

void HostedReplica::preload_core(Preloader& preloader) const {
  if (is_ready_) return;
  Preloader::load_members(wakeup_time_, network_);
  replica_->preload_core(preloader);
}

void HostedReplica::handle_disconnect(ConnectionId connection) {
  table_.wake_replica(*this).handle_disconnect(connection);
}

void HostedReplica::handle_output_space() { table_.wake_replica(*this); }

void HostedReplica::record_committed_batch(uint64_t byte_count, uint64_t commit_count, Duration latency) {
  traffic_.record_batch(table_.get_time(), byte_count, commit_count, latency);
  observer_.record_committed_batch(byte_count, commit_count, latency);
}

void HostedReplica::log_event(Severity severity, std::string_view message) {
  if (id_ == kInitialReplicaId) return observer_.log_event(severity, message);
  observer_.log(severity, "log_name={}: {}", log_name_, message);
}

}  // namespace rwal
