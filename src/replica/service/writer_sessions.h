#pragma once

#include <list>
#include <map>
#include <unordered_map>

#include "base/id_map.h"
#include "replica/service/intake_queue.h"

namespace rwal {

inline constexpr size_t kMaxWriterCount = 16384;

/// The writers that have opened on the primary's connections. Client processes share the limit on their
/// count.
class WriterSessions {
 public:
  struct Session {
    SessionId id;
    ConnectionId connection = 0;
    uint64_t open_token = 0;
    uint64_t writer_id = 0;   ///< Zero until an open has succeeded.
    uint64_t generation = 0;  ///< Zero while no generation accepts commits.
    uint64_t next_sequence = 1;
    uint64_t awaited_generation = 0;   ///< The writer may lack outcomes of it.
    uint64_t opening_generation = 0;   ///< Its `WriterOpened` is not sent yet.
    uint64_t reported_generation = 0;  ///< The previous one of the last `WriterOpened`.
  };

  explicit WriterSessions(size_t max_count = kMaxWriterCount) : max_count_(max_count) {}

  /// Returns the session that must be removed before `connection` adds one, or null if there is space.
  /// It is a writer of the client that has the most, and an idle one if possible. Fails with kOverloaded if
  /// the client of `connection` has its share.
  Result<Session*> select_eviction(ConnectionId connection, const ClientHello& hello);
  Session& add_session(ConnectionId connection, const ClientHello& hello, uint64_t open_token);
  void remove_session(Session& session);
  /// Zero ends the current generation.
  void set_generation(Session& session, uint64_t generation);

  void preload_session(Preloader& preloader, uint64_t generation) const;

  [[nodiscard]] Session* find_by_token(ConnectionId connection, uint64_t open_token);
  [[nodiscard]] Session* find_by_generation(uint64_t generation) const {
    return sessions_by_generation_.get_or_default(generation);
  }
  /// Returns any session of `connection`, or null.
  [[nodiscard]] Session* find_by_connection(ConnectionId connection);
  [[nodiscard]] std::vector<ConnectionId> list_connections() const;
  [[nodiscard]] std::vector<uint64_t> list_open_tokens(ConnectionId connection) const;
  [[nodiscard]] const ClientHello& get_hello(uint64_t client) const { return clients_.at(client).hello; }
  [[nodiscard]] size_t size() const { return sessions_.size(); }
  void add_problems(std::vector<Problem>& problems) const;

 private:
  struct EvictionCandidate {
    Session* session = nullptr;
    /// The generation and the `next_sequence` when `select_eviction` last visited the session.
    std::pair<uint64_t, uint64_t> visited_position;
  };
  struct ClientWriters {
    ClientHello hello;
    std::map<uint64_t, EvictionCandidate> candidates;  ///< By `SessionId::writer`.
    uint64_t last_visited_writer = 0;
  };

  /// Returns zero if the process has no session.
  [[nodiscard]] uint64_t find_client(ConnectionId connection, const ClientHello& hello);
  static Session& select_idle_session(ClientWriters& client);

  const size_t max_count_;
  std::map<std::vector<std::string>, uint64_t> clients_by_path_;
  std::unordered_map<uint64_t, ClientWriters> clients_;
  std::set<std::pair<size_t, uint64_t>> clients_by_count_;  ///< The session count and the id of each client.
  std::map<std::pair<ConnectionId, uint64_t>, Session> sessions_;
  IdMap<Session*> sessions_by_generation_;
  uint64_t last_id_ = 0;
};

}  // namespace rwal
