#pragma once

#include <random>

#include "node/placement_service.h"
#include "node/replica_summarizer.h"
#include "node/stopped_store_service.h"

namespace rwal {

/// Answers the requests of cluster_messages.h, on the connections whose hello has `is_cluster_scope`.
class ClusterService final : public NodeService {
 public:
  ClusterService(const NodeContext& context, const ClusterOptions& options, CatalogTracker& tracker,
                 ReplicaSummarizer& summarizer, PlacementService& placement, StoppedStoreService& stores)
      : context_(context),
        options_(options),
        tracker_(tracker),
        summarizer_(summarizer),
        placement_(placement),
        stores_(stores),
        random_(~context.options.random_seed) {}

  [[nodiscard]] bool accepts_hello(const Message& hello) const override;
  void handle_message(ConnectionId connection, Message message) override;
  void handle_disconnect(ConnectionId connection) override { clients_.erase(connection); }
  void handle_certificate_state() override;
  void handle_unknown_log() override { tracker_.read_catalog(); }
  void advance() override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

 private:
  /// A request that has no response yet.
  struct Call {
    ConnectionId connection = 0;
    uint64_t request_id = 0;
    ClientOrigin sender;
  };

  struct Listing {
    Call call;
    TimePoint deadline;
  };

  Result<void> route_message(ConnectionId connection, Message message);
  void reject_connection(ConnectionId connection, const Error& reason);
  void finish_call(const Call& call, ResponseBody body);
  /// Does nothing if the listing has been finished.
  void finish_listing(uint64_t listing_id);

  // Each fails, or calls `finish_call` exactly once.
  Result<void> start_call(const Call& call, const LocateLogs& request);
  Result<void> start_call(const Call& call, const ListLogs& request);
  Result<void> start_call(const Call& call, const CreateLogs& request);
  Result<void> start_call(const Call& call, const GetNodeSummary& request);
  Result<void> start_call(const Call& call, const SetLogSettings& request);
  Result<void> start_call(const Call& call, const DeleteLog& request);
  Result<void> start_call(const Call& call, const AddNode& request);
  Result<void> start_call(const Call& call, const SetNodeState& request);
  Result<void> start_call(const Call& call, const RemoveNode& request);
  Result<void> start_call(const Call& call, const CheckHistories& request);
  Result<void> start_call(const Call& call, const SetLogStopped& request);
  Result<void> start_call(const Call& call, const ListRunningReplicas& request);
  Result<void> start_call(const Call& call, const ReadStoppedReplica& request);
  Result<void> start_call(const Call& call, const WriteDraft& request);

  /// Applies `change` to etcd's catalog, and responds with the locations of `log_names`. With
  /// `requires_revocation` it fails unless no node trusts an earlier catalog any more.
  Result<void> submit_change(const Call& call, CatalogChange change, std::vector<std::string> log_names = {},
                             bool requires_revocation = false);
  [[nodiscard]] bool has_stopped_log(const std::vector<std::string>& log_names) const;
  /// Like `submit_change` for a request that needs all logs, but succeeds at once in a cluster without a
  /// catalog.
  Result<void> change_existing_catalog(const Call& call, CatalogChange change);
  [[nodiscard]] Result<void> check_log_access(const Call& call,
                                              const std::vector<std::string>& log_names) const;
  [[nodiscard]] LogLocations locate_logs(const std::vector<std::string>& log_names) const;
  [[nodiscard]] Replica& wake_initial_replica() const;

  const NodeContext& context_;
  const ClusterOptions& options_;
  CatalogTracker& tracker_;
  ReplicaSummarizer& summarizer_;
  PlacementService& placement_;
  StoppedStoreService& stores_;
  std::mt19937_64 random_;
  OwnerNetwork network_{context_.connections, *this};
  std::map<ConnectionId, ClientOrigin> clients_;
  size_t pending_call_count_ = 0;
  std::map<uint64_t, Listing> listings_;
  uint64_t last_listing_id_ = 0;
};

}  // namespace rwal
