#include "node/node.h"

#include <algorithm>

namespace rwal {
namespace {

/// Twice the largest admission window.
constexpr uint64_t kMaxUncommittedBytes = 64 * kMiB;

ReplicaOptions attach_budget(ReplicaOptions options, MemoryBudget& budget) {
  options.memory_budget = &budget;
  return options;
}

}  // namespace

Node::Node(ReplicaOptions options, NodeEnvironment environment, ClusterOptions cluster_options)
    : memory_({options.max_cache_bytes, 2 * options.max_intake_bytes, kMaxUncommittedBytes}),
      options_(attach_budget(std::move(options), memory_)),
      environment_(std::move(environment)),
      cluster_options_(std::move(cluster_options)),
      initial_replica_(replicas_.add_replica(
          replicas_.allocate_id(), options_,
          {&environment_.initial_storage, metadata_.open_port(kInitialReplicaId, options_),
           environment_.initial_archive})) {}

Node::~Node() = default;

void Node::finish_events() {
  inbox_.deliver_messages();
  connections_.notify_output_space();
  if (launcher_.advance()) hello_router_.request_retry();
  hello_router_.advance();
  for (NodeService* service : services_) service->advance();
  replicas_.finish_events();
  memory_.enforce_limits();
  if (environment_.volume != nullptr) environment_.volume->dispatch_commands();
  metadata_.dispatch_requests();
  for (NodeService* service : services_) service->finish_events();
}

Replica* Node::wake_replica(ReplicaId id) {
  HostedReplica* hosted = replicas_.find_replica(id);
  return hosted != nullptr && hosted->is_started() ? &replicas_.wake_replica(*hosted) : nullptr;
}

bool Node::handle_durable_progress(ReplicaId id, uint64_t command_count, const DurableProgress& progress,
                                   Duration flush_duration) {
  HostedReplica* hosted = replicas_.find_replica(id);
  if (hosted == nullptr || !hosted->is_started()) return false;
  replicas_.deliver_progress(*hosted, [&](Replica& replica) {
    replica.handle_durable_progress(command_count, progress, flush_duration);
  });
  return true;
}

void Node::handle_message(ConnectionId connection, Message&& message) {
  inbox_.add_message(connection, std::move(message), /*may_wait=*/replicas_.needs_preloading());
}

void Node::handle_hello(ConnectionId connection, Message&& message) {
  if (const auto* hello = std::get_if<PeerHello>(&message)) launcher_.handle_peer_hello(*hello);
  hello_router_.route_hello(connection, std::move(message));
}

void Node::handle_disconnect(ConnectionId connection) {
  inbox_.deliver_messages();
  connections_.handle_disconnect(connection);
}

void Node::handle_store_opened(ReplicaId id, const Result<OpenedStore>& store) {
  RWAL_ASSERT(store || id != kInitialReplicaId, "the initial log cannot be opened: {}",
              store.error().message);
  if (stopped_stores_.handle_store_opened(id, store)) return;
  HostedReplica* hosted = launcher_.handle_store_opened(id, store);
  if (hosted == nullptr) return;
  Replica& replica = replicas_.wake_replica(*hosted);
  replica.add_problem_source(std::bind_front(&CatalogTracker::add_problems, &catalog_tracker_));
  if (id == kInitialReplicaId) {
    replica.add_problem_source(std::bind_front(&ReplicaLauncher::add_problems, &launcher_));
    replica.add_problem_source(std::bind_front(&ReplicaRemover::add_problems, &remover_));
  } else {
    replica.handle_certificate_state({.deny_list = certificates_.deny_list});
  }
  if (launcher_.is_shutting_down()) replica.handle_shutdown_request();
  hello_router_.request_retry();
}

void Node::apply_catalog(std::shared_ptr<const Catalog> catalog, std::span<const std::string> changed_logs) {
  const std::shared_ptr<const Catalog> previous = std::exchange(catalog_, std::move(catalog));
  launcher_.handle_catalog(*previous, changed_logs);
  placement_.handle_changed_logs(*previous, changed_logs);
  for (NodeService* service : services_) service->handle_catalog();
  hello_router_.request_retry();
}

void Node::handle_certificate_state(CertificateState state) {
  // The initial log reports the node's certificates. The other replicas need only the deny list.
  if (state.deny_list != certificates_.deny_list) {
    for (const auto& [id, hosted] : replicas_.get_replicas()) {
      if (id != kInitialReplicaId && hosted->is_started())
        replicas_.request_tick(*hosted).handle_certificate_state({.deny_list = state.deny_list});
    }
  }
  certificates_ = std::move(state);
  if (Replica* replica = wake_replica(kInitialReplicaId)) replica->handle_certificate_state(certificates_);
  for (NodeService* service : services_) service->handle_certificate_state();
}

void Node::handle_shutdown_request() {
  launcher_.handle_shutdown_request();
  health_monitor_.handle_shutdown_request();
}

TimePoint Node::get_next_deadline() const {
  TimePoint deadline = std::min({replicas_.get_next_deadline(), metadata_.get_next_deadline(),
                                 launcher_.get_next_deadline(), hello_router_.get_next_deadline()});
  for (const NodeService* service : services_) deadline = std::min(deadline, service->get_next_deadline());
  return deadline;
}

bool Node::is_client(ConnectionId connection) const {
  const ConnectionOwner* owner = connections_.find_owner(connection);
  return owner != nullptr && owner->is_client(connection);
}

bool Node::can_exit() const {
  return launcher_.is_shutting_down() && std::ranges::all_of(replicas_.get_replicas(), [](const auto& entry) {
           return !entry.second->is_started() || entry.second->get_replica().can_exit();
         });
}

}  // namespace rwal
