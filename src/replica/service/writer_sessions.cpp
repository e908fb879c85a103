#include "replica/service/writer_sessions.h"

#include "replica/service/shared_limit.h"

namespace rwal {

Result<WriterSessions::Session*> WriterSessions::select_eviction(ConnectionId connection,
                                                                 const ClientHello& hello) {
  if (size() < max_count_) return nullptr;
  const uint64_t client = find_client(connection, hello);
  const size_t writer_count = client == 0 ? 0 : clients_.at(client).candidates.size();
  const auto [largest_count, largest_client] = *clients_by_count_.rbegin();
  // A difference of 1 would let two clients evict each other alternately.
  if (largest_count > writer_count + 1) return &select_idle_session(clients_.at(largest_client));
  // Each client can have one writer, but only while the writer table has space for it to reopen. A writer
  // keeps its generation until it has the next, so a table that is full of them would never change.
  if (writer_count == 0 && size() < max_count_ + max_count_ / 8) return nullptr;
  return make_error(ErrorCode::kOverloaded,
                    "the primary serves max_writer_count={}, and this process has writer_count={}",
                    max_count_, writer_count);
}

WriterSessions::Session& WriterSessions::add_session(ConnectionId connection, const ClientHello& hello,
                                                     uint64_t open_token) {
  SessionId id{find_client(connection, hello), ++last_id_};
  if (id.client == 0) {
    id.client = clients_by_path_[get_process_path(hello)] = id.writer;
    clients_[id.client].hello = hello;
  }
  Session& session = sessions_[{connection, open_token}] = {id, connection, open_token};
  auto& candidates = clients_.at(id.client).candidates;
  clients_by_count_.erase({candidates.size(), id.client});
  candidates[id.writer].session = &session;
  clients_by_count_.emplace(candidates.size(), id.client);
  return session;
}

void WriterSessions::remove_session(Session& session) {
  const SessionId id = session.id;
  set_generation(session, 0);
  sessions_.erase({session.connection, session.open_token});
  ClientWriters& client = clients_.at(id.client);
  clients_by_count_.erase({client.candidates.size(), id.client});
  client.candidates.erase(id.writer);
  if (client.candidates.empty()) {
    clients_by_path_.erase(get_process_path(client.hello));
    clients_.erase(id.client);
  } else {
    clients_by_count_.emplace(client.candidates.size(), id.client);
  }
}

void WriterSessions::set_generation(Session& session, uint64_t generation) {
  sessions_by_generation_.erase(std::exchange(session.generation, generation));
  session.next_sequence = 1;
  if (generation != 0) sessions_by_generation_[generation] = &session;
}

WriterSessions::Session* WriterSessions::find_by_token(ConnectionId connection, uint64_t open_token) {
  const auto entry = sessions_.find({connection, open_token});
  return entry == sessions_.end() ? nullptr : &entry->second;
}

void WriterSessions::preload_session(Preloader& preloader, uint64_t generation) const {
  Preloader::load_objects(sessions_by_generation_);
  preloader.defer_step([this, generation](Preloader& next) {
    sessions_by_generation_.preload_entry(generation);
    next.defer_step([this, generation](Preloader& /*third*/) {
      if (const Session* session = find_by_generation(generation)) Preloader::load_objects(*session);
    });
  });
}

WriterSessions::Session* WriterSessions::find_by_connection(ConnectionId connection) {
  const auto entry = sessions_.lower_bound({connection, 0});
  return entry == sessions_.end() || entry->second.connection != connection ? nullptr : &entry->second;
}

std::vector<ConnectionId> WriterSessions::list_connections() const {
  std::vector<ConnectionId> connections;
  for (const auto& [key, session] : sessions_) {
    if (connections.empty() || connections.back() != session.connection)
      connections.push_back(session.connection);
  }
  return connections;
}

std::vector<uint64_t> WriterSessions::list_open_tokens(ConnectionId connection) const {
  std::vector<uint64_t> open_tokens;
  for (auto entry = sessions_.lower_bound({connection, 0});
       entry != sessions_.end() && entry->second.connection == connection; ++entry) {
    open_tokens.push_back(entry->second.open_token);
  }
  return open_tokens;
}

void WriterSessions::add_problems(std::vector<Problem>& problems) const {
  // Evicted writers reopen only when they commit, so a leak can stay slightly below the limit.
  if (size() < max_count_ - max_count_ / 8) return;
  const auto [writer_count, client] = *clients_by_count_.rbegin();
  problems.push_back(
      {fmt::format("the primary has {} of max_writer_count={}, and {} has writer_count={}", size(),
                   max_count_, describe_process(clients_.at(client).hello), writer_count),
       "close the writers that this client does not need; `rwal client list` shows all clients",
       "writer_limit"});
}

uint64_t WriterSessions::find_client(ConnectionId connection, const ClientHello& hello) {
  if (const Session* session = find_by_connection(connection)) return session->id.client;
  const auto entry = clients_by_path_.find(get_process_path(hello));
  return entry == clients_by_path_.end() ? 0 : entry->second;
}

WriterSessions::Session& WriterSessions::select_idle_session(ClientWriters& client) {
  // The clock algorithm. The sequence number serves as the reference bit, so a commit updates nothing here.
  for (;;) {
    auto entry = client.candidates.upper_bound(client.last_visited_writer);
    if (entry == client.candidates.end()) entry = client.candidates.begin();
    client.last_visited_writer = entry->first;
    Session& session = *entry->second.session;
    const std::pair position(session.generation, session.next_sequence);
    if (session.next_sequence == 1 || std::exchange(entry->second.visited_position, position) == position)
      return session;
  }
}

}  // namespace rwal
