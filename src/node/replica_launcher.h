#pragma once

#include <random>
#include <set>

#include "node/node_service.h"
#include "node/replica_pacer.h"

namespace rwal {

/// Creates, updates, stops and deletes the replicas of catalog logs.
class ReplicaLauncher {
 public:
  explicit ReplicaLauncher(const NodeContext& context)
      : context_(context), random_(context.options.random_seed) {}

  /// Creates each replica that the catalog places on this node, or whose data this node has, and passes
  /// changed entries to the existing ones. Stops those that the catalog stops or replaces, and deletes only
  /// those with a tombstone.
  void apply_catalog();
  /// Creates an empty replica if a peer expects one that the catalog has moved and this node has not deleted.
  /// This node has then lost its disk before it handed its role over, and the next epoch may need its reply.
  void handle_peer_hello(const PeerHello& hello);
  /// Returns the lowest generation that a move of a log of this node waits for.
  [[nodiscard]] std::optional<uint64_t> find_awaited_generation() const;
  /// A quorum has stored `generation`, so its moves can start.
  void handle_replicated_generation(uint64_t generation);
  /// Returns the replica if it has started. After an error it is destroyed, and created again later.
  HostedReplica* handle_store_opened(ReplicaId id, const Result<OpenedStore>& store);
  /// No replica is created afterwards.
  void handle_shutdown_request() { is_shutting_down_ = true; }
  [[nodiscard]] bool is_shutting_down() const { return is_shutting_down_; }

  /// Returns the replicas whose catalog entry does not list this node. They may still be members.
  [[nodiscard]] const std::map<LogId, ReplicaId>& get_unlisted_replicas() const { return unlisted_replicas_; }
  /// Destroys a started replica, and keeps its data. No other is created before one of the next two calls.
  void suspend_replica(LogId log_id);
  void resume_replica(LogId log_id);
  /// Deletes the data of a suspended replica. A later one refuses a record that precedes `active_epoch`.
  void delete_replica(const std::string& log_name, LogId log_id, Epoch active_epoch);
  /// Keeps replicas and deletions off the store until `resume_replica`. Returns false if it is in use.
  bool acquire_store(LogId log_id);
  /// Deletes a draft or an orphan. Returns false if it is in use.
  bool discard_store(LogId log_id);
  /// Deletes an *orphan*: a replica of a log that the catalog has neither as a current, a superseded nor a
  /// deleted one. Only an operator may request this. Fails with kNotFound for any other replica.
  Result<void> delete_orphan(const std::string& log_name, LogId log_id);
  [[nodiscard]] bool has_store(LogId log_id) const { return stored_ids_.contains(log_id); }
  /// Returns false once this node durably has nothing of `log_id`.
  [[nodiscard]] bool may_have_data(LogId log_id) const {
    return stored_ids_.contains(log_id) || suspended_ids_.contains(log_id) || find_foreign_address();
  }

  /// Opens the stores that wait for their turn, and retries those that could not be opened.
  void advance();
  [[nodiscard]] TimePoint get_next_deadline() const {
    return std::min(retry_time_, reopenings_.get_deadline());
  }
  void add_problems(std::vector<Problem>& problems) const;

 private:
  struct LaunchedReplica {
    ReplicaId id = 0;
    CatalogLog log;  ///< As the replica knows it.
    std::vector<NodeAddress> nodes;
  };

  void load_volume_contents();
  void apply_tombstones();
  void update_orphans();
  [[nodiscard]] bool is_orphaned(const std::string& log_name, LogId log_id) const;
  void stop_excluded_replicas();
  /// Returns true if the catalog has stopped `log` on this node, or has another log of its name.
  [[nodiscard]] bool is_excluded(const CatalogLog& log) const;
  void delete_store(const std::string& description, LogId log_id, const std::string& removed_epoch);
  void create_replica(const CatalogLog& log);
  void open_store(ReplicaId id);
  void update_replica(LaunchedReplica& replica, const CatalogLog& log, bool have_nodes_changed);
  void stop_replica(LogId log_id);
  [[nodiscard]] ReplicaOptions create_options(const CatalogLog& log);
  /// Includes this node, also if `log` does not list it.
  [[nodiscard]] std::vector<NodeAddress> list_nodes(const CatalogLog& log) const;
  /// Returns the address that the catalog has for this node, if that is not the configured one.
  [[nodiscard]] std::optional<std::string> find_foreign_address() const;

  const NodeContext& context_;
  std::mt19937_64 random_;
  std::map<LogId, LaunchedReplica> replicas_;
  std::map<LogId, ReplicaId> unlisted_replicas_;
  std::set<LogId> suspended_ids_;
  std::set<LogId> stored_ids_;                 ///< The logs whose data the volume may have.
  std::map<LogId, Epoch> removed_epochs_;      ///< Of the replicas that this node has deleted.
  std::map<LogId, std::string> stored_names_;  ///< Of those of `stored_ids_` that a replica has opened.
  std::set<LogId> orphaned_ids_;
  std::map<std::string, CatalogNode> known_nodes_;
  std::map<std::string, Error> open_errors_;  ///< By `log_name`, until the store opens.
  /// By log and target: the generation at which this node learned of that move.
  std::map<std::pair<LogId, std::string>, uint64_t> move_generations_;
  uint64_t replicated_generation_ = 0;
  std::set<LogId> unopened_ids_;  ///< Those of `stored_ids_` at the start that have had no replica since.
  ReplicaPacer reopenings_{context_.now, std::chrono::milliseconds(3)};
  TimePoint retry_time_ = TimePoint::max();
  bool has_volume_contents_ = false;
  bool is_shutting_down_ = false;
};

}  // namespace rwal
