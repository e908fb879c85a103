#include "replica/service/client_table.h"

namespace rwal {
namespace {

/// An active engine instance needs five connections, and one more for a reader. With fewer, an eviction would
/// leave two clients that cannot work.
constexpr uint64_t kMinConnectionShare = 6;

}  // namespace

ClientTable::ClientTable(const ReplicaOptions& options, const TimePoint& now, ProblemRegistry& problems)
    : options_(options),
      now_(now),
      general_limit_(options.max_connections, kMinConnectionShare),
      reserved_limit_(kOperatorConnectionCount, kMinConnectionShare) {
  problems.add_source([this](std::vector<Problem>& output) {
    if (!general_limit_.is_full()) return;
    output.push_back({describe_limit(),
                      "find their clients with `rwal client list`, or raise max_connections",
                      "connection_limit"});
  });
}

Result<std::optional<ConnectionClosure>> ClientTable::add_connection(ConnectionId connection,
                                                                     ClientHello hello) {
  // Excess operators may use free connections of applications, but never evict one.
  const bool is_reserved = hello.is_operator && (!reserved_limit_.is_full() || general_limit_.is_full());
  SharedLimit& limit = is_reserved ? reserved_limit_ : general_limit_;
  std::optional<ConnectionClosure> closure;
  if (limit.is_full()) {
    Error reason{ErrorCode::kOverloaded, describe_limit()};
    const std::optional<ConnectionId> evicted = select_eviction(limit, hello);
    if (!evicted) return make_error(std::move(reason));
    reason.message += ", and this client has the most connections or only watches the topology";
    closure = {*evicted, std::move(reason)};
    remove_connection(*evicted);
  }
  limit.add_connection(connection, hello);
  if (const auto& identity = hello.sender.identity)
    ++certificate_counts_[{identity->expiry_time, identity->name}];
  const RecentRate rate(now_);
  ClientConnection client{rate, rate, rate, /*is_in_use=*/false, hello.is_operator, std::move(hello)};
  index_[connection] = &connections_.emplace(connection, std::move(client)).first->second;
  return closure;
}

void ClientTable::remove_connection(ConnectionId connection) {
  const auto entry = connections_.extract(connection);
  if (!entry) return;
  index_.erase(connection);
  if (const auto& identity = entry.mapped().hello.sender.identity) {
    const auto count = certificate_counts_.find({identity->expiry_time, identity->name});
    if (--count->second == 0) certificate_counts_.erase(count);
  }
  general_limit_.remove_connection(connection);
  reserved_limit_.remove_connection(connection);
}

void ClientTable::record_message(ClientConnection& client, const Message& message) {
  if (holds_any_of<WatchTopology>(message)) return;
  client.is_in_use = true;
  const auto* open = std::get_if<OpenWriter>(&message);
  if (holds_any_of<LeaseRequest>(message) || (open != nullptr && !open->name.empty()))
    general_limit_.exempt_client(client.hello);
}

std::optional<ConnectionId> ClientTable::select_eviction(const SharedLimit& limit,
                                                         const ClientHello& hello) const {
  if (const auto connection = limit.find_eviction_candidate(hello)) return connection;
  if (const auto connection = limit.find_candidate_for_exempt(hello)) return connection;
  // Each client watches every node, so watchers can hold all connections of a node that becomes the primary.
  if (hello.purpose == ConnectionPurpose::kControl && !limit.has_client(hello)) return std::nullopt;
  if (hello.purpose == ConnectionPurpose::kReads) return std::nullopt;
  return limit.find_idle_candidate(hello, [this](ConnectionId connection) {
    const ClientConnection& other = connections_.at(connection);
    return other.hello.purpose == ConnectionPurpose::kControl && !other.is_in_use;
  });
}

void ClientTable::preload_connection(Preloader& preloader, ConnectionId connection) const {
  Preloader::load_objects(index_);
  preloader.defer_step([this, connection](Preloader& next) {
    index_.preload_entry(connection);
    next.defer_step([this, connection](Preloader& /*third*/) {
      if (const ClientConnection* client = index_.get_or_default(connection))
        Preloader::load_prefix(*client, client->is_operator);
    });
  });
}

std::string ClientTable::describe_limit() const {
  return fmt::format("node={} is at max_connections={}", options_.node, options_.max_connections);
}

}  // namespace rwal
