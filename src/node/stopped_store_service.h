#pragma once

#include <deque>

#include "node/catalog_tracker.h"
#include "node/replica_launcher.h"
#include "protocol/client_messages.h"

namespace rwal {

/// Gives `rwal recover` and `rwal restore` access to stores that no replica uses.
///
/// It reads the store of a stopped log, and writes *drafts*. A draft is the store of a new `log_id`, which
/// has no effect until the catalog names that `log_id`. Until a replica has opened it, it holds only copies,
/// so it is deleted when the next draft of its `log_name` starts, or when another log of that name runs.
class StoppedStoreService final : public NodeService {
 public:
  /// Is called exactly once.
  using Responder = std::function<void(ResponseBody)>;

  StoppedStoreService(const NodeContext& context, CatalogTracker& tracker, ReplicaLauncher& launcher)
      : context_(context), tracker_(tracker), launcher_(launcher) {}

  void start_call(const ListRunningReplicas& request, Responder respond);
  void start_call(const ReadStoppedReplica& request, Responder respond);
  void start_call(const WriteDraft& request, Responder respond);
  /// Responds when the deletion has started, which requires a successful read of the catalog.
  void delete_orphan(const DeleteLog& request, Responder respond);

  // The events of a store without a replica. They ignore a store that this service has not opened.
  /// Returns false in that case.
  bool handle_store_opened(ReplicaId id, const Result<OpenedStore>& store);
  void handle_store_progress(ReplicaId id, uint64_t command_count);
  void handle_read_result(ReplicaId id, const Result<std::vector<Batch>>& batches);

  [[nodiscard]] bool accepts_hello(const Message& /*hello*/) const override { return false; }
  void handle_message(ConnectionId /*connection*/, Message /*message*/) override {}
  void handle_disconnect(ConnectionId /*connection*/) override {}
  void handle_catalog() override;
  void advance() override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

 private:
  struct Call {
    std::variant<ReadStoppedReplica, WriteDraft> request;
    Responder respond;
  };

  /// An open store. It executes one call at a time.
  struct Session final : RecoveryHandler {
    Result<void> restore_snapshot(const Snapshot& snapshot) override {
      snapshot_state = snapshot.state;
      return {};
    }
    void replay_batch(const Batch& /*batch*/) override {}

    std::string log_name;
    LogId log_id;
    DiskPort* port = nullptr;
    std::optional<OpenedStore> store;
    SharedBytes snapshot_state;
    LogPosition end;  ///< Includes the pending commands.
    std::deque<Call> calls;
    uint64_t pending_operation_count = 0;  ///< Of the first call.
    std::string received_bytes;            ///< The parts of an incomplete `WriteDraft::bytes`.
    TimePoint expiry_time = TimePoint::max();
  };

  /// Opens the store after a read of the catalog, unless it is open.
  void submit_call(const CatalogLog& log, const Call& call);
  Result<void> open_store(const CatalogLog& log, bool is_draft);
  [[nodiscard]] Session* find_session(LogId log_id);
  /// Returns false if a replica or a tombstone needs the store.
  [[nodiscard]] bool is_store_stopped(const std::string& log_name, LogId log_id) const;
  void execute_calls(Session& session);
  /// Each returns the response, unless it has left an operation pending.
  static Result<StoppedReplicaPart> execute_call(Session& session, const ReadStoppedReplica& request);
  static Result<StoppedReplicaPart> execute_call(Session& session, const WriteDraft& request);
  void finish_call(Session& session, ResponseBody body);
  void close_store(ReplicaId id, const Error& reason);
  void delete_obsolete_drafts();

  const NodeContext& context_;
  CatalogTracker& tracker_;
  ReplicaLauncher& launcher_;
  std::map<ReplicaId, Session> sessions_;
  std::map<LogId, std::string> draft_names_;
  bool has_volume_contents_ = false;
};

}  // namespace rwal
