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
      ports_(std::move(ports)),
      replica_(std::move(options),
               {network_, *ports_.storage, *ports_.metadata, *this, ports_.archive, &table.get_health()}) {}

void HostedReplica::handle_message(ConnectionId connection, Message message) {
  table_.wake_replica(*this).handle_message(connection, std::move(message));
}

void HostedReplica::preload_message(Preloader& preloader, ConnectionId connection, const Message& message) {
  Preloader::load_members(is_started_, network_);
  Preloader::load_objects(replica_);
  preloader.defer_step([this, connection, &message](Preloader& next) {
    preload_state(next);
    replica_.preload_message(next, connection, message);
  });
}

void HostedReplica::preload_state(Preloader& preloader) {
  if (!is_started_ || is_ready_ || std::exchange(preload_time_, table_.get_time()) == table_.get_time())
    return;
  replica_.preload_state(preloader);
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
