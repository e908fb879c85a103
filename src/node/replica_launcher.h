#pragma once

#include <random>
#include <set>

#include "node/node_service.h"
#include "node/replica_pacer.h"
#include "replica/log/catch_up_pacer.h"

namespace rwal {

/// Creates, updates, stops and deletes the replicas of catalog logs.
class ReplicaLauncher {
 public:
  ReplicaLauncher(const NodeContext& context, const ClusterOptions& options)
      : context_(context),
        random_(context.options.random_seed),
        catch_up_pacer_(options.catch_up_rate),
        min_paced_log_count_(options.min_paced_log_count) {}

  /// Stops the replicas that the catalog stops or replaces, and deletes only those with a tombstone.
  /// `advance` then creates each that the catalog places on this node, or whose data this node has, and
  /// passes changed entries to the existing ones, a few in each step. `changed_logs` is the result of
  /// `list_changed_logs`.
  void handle_catalog(const Catalog& previous, std::span<const std::string> changed_logs);
  /// Creates an empty replica if a peer expects one that the catalog has moved and this node has not deleted.
  /// This node has then lost its disk before it handed its role over, and the next epoch may need its reply.
  void handle_peer_hello(const PeerHello& hello);
  /// Returns true if `log` lists `node`, but this node's replica has not learned that yet.
  [[nodiscard]] bool is_peer_pending(const CatalogLog& log, const std::string& node) const;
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

  /// Also opens the stores and wakes the catch-ups whose turn has come, and retries what has failed. Returns
  /// true if a placement may have changed.
  bool advance();
  [[nodiscard]] TimePoint get_next_deadline() const;
  [[nodiscard]] bool has_pending_logs() const { return !pending_logs_.empty(); }
  [[nodiscard]] CatchUpPacer& get_catch_up_pacer() { return catch_up_pacer_; }
  void add_problems(std::vector<Problem>& problems) const;

 private:
  struct LaunchedReplica {
    ReplicaId id = 0;
    CatalogLog log;  ///< As the replica knows it.
    std::vector<NodeAddress> nodes;
  };

  void load_volume_contents();
  void apply_tombstones();
  void review_all_logs();
  /// `log_names` is sorted.
  void review_logs(std::span<const std::string> log_names);
  /// `log` is null if the catalog lacks it.
  void record_move(const std::string& log_name, const CatalogLog* log);
  void apply_pending_logs();
  /// Creates or updates the replica. Returns the cost of that, which is 1 for an update.
  size_t apply_log(const std::string& log_name);
  /// With another address, this process may belong to a copy of the cluster.
  [[nodiscard]] bool may_create_replicas() const { return !is_shutting_down_ && !find_foreign_address(); }
  void update_orphans(std::span<const std::string> log_names);
  [[nodiscard]] bool is_orphaned(const std::string& log_name, LogId log_id) const;
  /// Returns true if the catalog has stopped `log` on this node, or has another log of its name.
  [[nodiscard]] bool is_excluded(const CatalogLog& log) const;
  void delete_store(const std::string& description, LogId log_id, const std::string& removed_epoch);
  void create_replica(const CatalogLog& log);
  void open_store(ReplicaId id);
  /// Returns true if the running replica has changed.
  bool update_replica(LaunchedReplica& replica, const CatalogLog& log);
  void stop_replica(LogId log_id);
  [[nodiscard]] ReplicaOptions create_options(const CatalogLog& log);
  /// Includes this node, also if `log` does not list it.
  [[nodiscard]] std::vector<NodeAddress> list_nodes(const CatalogLog& log) const;
  /// Returns the address that the catalog has for this node, if that is not the configured one.
  [[nodiscard]] std::optional<std::string> find_foreign_address() const;

  const NodeContext& context_;
  std::mt19937_64 random_;
  CatchUpPacer catch_up_pacer_;
  const int64_t min_paced_log_count_;
  std::map<LogId, LaunchedReplica> replicas_;
  std::map<LogId, ReplicaId> unlisted_replicas_;
  std::set<LogId> suspended_ids_;
  std::set<LogId> stored_ids_;                 ///< The logs whose data the volume may have.
  std::map<LogId, Epoch> removed_epochs_;      ///< Of the replicas that this node has deleted.
  std::map<LogId, std::string> stored_names_;  ///< Of those of `stored_ids_` that a replica has opened.
  std::set<LogId> orphaned_ids_;
  std::map<std::string, Error> open_errors_;                    ///< By `log_name`, until the store opens.
  std::map<std::string, std::pair<LogId, std::string>> moves_;  ///< By `log_name`: its identity and target.
  /// By `log_name`: the generation at which this node learned of its move, until a quorum has stored that.
  std::map<std::string, uint64_t> awaited_generations_;
  std::set<std::string> pending_logs_;  ///< Those that wait for `apply_log`.
  size_t step_cost_ = 0;
  TimePoint step_time_;
  std::set<LogId> unopened_ids_;  ///< Those of `stored_ids_` at the start that have had no replica since.
  ReplicaPacer reopenings_{context_.now, std::chrono::milliseconds(3)};
  TimePoint retry_time_ = TimePoint::max();
  bool has_volume_contents_ = false;
  bool is_shutting_down_ = false;
};

}  // namespace rwal
