#pragma once

#include "node/catalog_tracker.h"
#include "node/node_caller.h"
#include "node/replica_launcher.h"

namespace rwal {

/// Deletes the replicas that the catalog has moved away from this node.
///
/// It asks each to hand its role over, and then makes a *check*: it reads the log's record, and asks both
/// members whether they have the replica's commits. After a successful check it stops the replica, and checks
/// again. Only that second check permits the deletion. If it fails, the replica starts again.
class ReplicaRemover final : public NodeService {
 public:
  ReplicaRemover(const NodeContext& context, CatalogTracker& tracker, ReplicaLauncher& launcher)
      : context_(context), tracker_(tracker), launcher_(launcher) {}

  [[nodiscard]] bool accepts_hello(const Message& /*hello*/) const override { return false; }
  void handle_message(ConnectionId /*connection*/, Message /*message*/) override {}
  void handle_disconnect(ConnectionId /*connection*/) override {}
  void handle_catalog() override;
  void advance() override;
  [[nodiscard]] TimePoint get_next_deadline() const override;
  void add_problems(std::vector<Problem>& problems) const;

 private:
  enum class Step : uint8_t { kIdle, kReadRecords, kAskMembers };

  /// One replica in the current check.
  struct Candidate {
    std::string log_name;
    RemovalState state;
    bool is_stopped = false;
    std::set<std::string> unconfirmed_members;
    Result<void> status;
  };

  struct Failure {
    std::string log_name;
    TimePoint start_time;
    std::string cause;
    bool is_reported = false;
  };

  void start_check();
  void add_running_candidates();
  void handle_records(const CatalogResult& result);
  [[nodiscard]] bool is_reservation_abandoned(LogId log_id, const Result<MetadataReply>& reply) const;
  void handle_answer(const std::string& node, const ResponseBody& body);
  void finish_check();
  /// Returns true if `candidate` has passed its first check, and is now stopped.
  bool conclude_candidate(LogId log_id, Candidate& candidate);
  void record_failure(LogId log_id, const Candidate& candidate);

  const NodeContext& context_;
  CatalogTracker& tracker_;
  ReplicaLauncher& launcher_;
  NodeCaller caller_{context_, std::bind_front(&ReplicaRemover::handle_answer, this)};
  Step step_ = Step::kIdle;
  TimePoint step_deadline_ = TimePoint::max();  ///< The start of the next check, or the end of the queries.
  Duration retry_delay_{};
  LogId last_checked_id_;
  std::map<LogId, Candidate> candidates_;
  std::map<LogId, Failure> failures_;
  std::map<LogId, TimePoint> unlisting_times_;  ///< When a check first found each replica unlisted.
};

}  // namespace rwal
