#include "node/catalog_tracker.h"

#include <algorithm>

#include "placement/quorum.h"
#include "replica/failover/cluster_problems.h"

namespace rwal {
namespace {

constexpr Duration kCatalogPollInterval = std::chrono::seconds(1);
/// The etcd user of a cluster with one log may be limited to that log's key, and each denial costs etcd a
/// password check.
constexpr Duration kDeniedCatalogPollInterval = std::chrono::minutes(5);
/// Bounds the reads that requests for unknown logs can cause.
constexpr Duration kMinCatalogReadInterval = std::chrono::milliseconds(20);
/// Epoch changes wait for a successful read.
constexpr Duration kCatalogRetryInterval = std::chrono::milliseconds(200);
/// While the node has a quorum. Otherwise each round checks it.
constexpr Duration kQuorumCheckInterval = std::chrono::milliseconds(10);
constexpr Duration kQuorumWarningDelay = std::chrono::seconds(3);

Duration select_poll_interval(const Result<void>& read_status, bool has_catalog) {
  if (read_status) return kCatalogPollInterval;
  const ErrorCode code = read_status.error().code;
  if (has_catalog) return code == ErrorCode::kUnavailable ? kCatalogRetryInterval : kCatalogPollInterval;
  return code == ErrorCode::kPermissionDenied ? kDeniedCatalogPollInterval : kCatalogPollInterval;
}

}  // namespace

void CatalogTracker::read_catalog(Callback callback) {
  if (context_.environment.catalog == nullptr) return callback ? callback({}) : void();
  is_read_requested_ = true;
  if (callback) read_callbacks_.push_back(std::move(callback));
}

void CatalogTracker::change_catalog(CatalogChange change, Callback callback) {
  if (context_.environment.catalog == nullptr)
    return callback(make_error(ErrorCode::kUnavailable, "node={} has no catalog", context_.options.node));
  submit_request(
      {.change = std::move(change)},
      [callback = std::move(callback)](const CatalogResult& result) { callback(result.change_status); });
}

void CatalogTracker::submit_request(CatalogRequest request, ResultHandler handle_result) {
  request.min_generation = highest_generation_;
  requests_.push_back({context_.now, std::move(handle_result)});
  context_.environment.catalog->submit_request(std::move(request));
}

void CatalogTracker::handle_peer_generation(uint64_t generation) {
  if (generation <= highest_generation_) return;
  highest_generation_ = generation;
  min_read_time_ = context_.now;
  read_catalog();
}

void CatalogTracker::handle_result(const CatalogResult& result) {
  const PendingRequest request = std::move(requests_.front());
  requests_.pop_front();
  const uint64_t generation = result.catalog->generation;
  highest_generation_ = std::max(highest_generation_, generation);
  if (result.is_stored) stored_generation_ = generation;
  etcd_generation_ = result.etcd_generation;
  poll_time_ = context_.now + select_poll_interval(result.read_status, highest_generation_ > 0);
  if (result.read_status) lease_.record_read(request.start_time);
  if (generation > 0 && result.catalog != context_.catalog) {
    // Each node does this, because any node may be asked to create the name again.
    const bool has_deletion = std::ranges::any_of(result.catalog->tombstones, [&](const auto& tombstone) {
      return !context_.catalog->tombstones.contains(tombstone.first);
    });
    handle_catalog_(result.catalog, result.previous_catalog == context_.catalog
                                        ? result.changed_logs
                                        : list_changed_logs(*context_.catalog, *result.catalog));
    if (has_deletion) lease_.start_revocation();
  }
  update_problem(result);
  request.handle_result(result);
}

bool CatalogTracker::has_quorum(uint64_t generation) const {
  return is_quorum(context_.catalog->nodes, [&](const std::string& node) {
    // This node's own file matters only to others, and a full file system must not keep it from leading.
    if (node == context_.options.node) return generation == 1 || stored_generation_ >= generation;
    const PeerNode* peer = context_.replicas.get_health().find_peer(node);
    return peer != nullptr && peer->session_id != 0 && peer->heartbeat.stored_generation >= generation;
  });
}

Result<void> CatalogTracker::check_catalog_current() const {
  if (context_.environment.catalog == nullptr ||
      (context_.catalog->generation >= highest_generation_ && lease_.is_held()))
    return {};
  return make_error(ErrorCode::kUnavailable,
                    "node={} has catalog_generation={}, which may be stale: neither etcd nor a quorum of the "
                    "nodes confirms it",
                    context_.options.node, context_.catalog->generation);
}

void CatalogTracker::update_reservation_gate() {
  if (context_.environment.catalog == nullptr || context_.catalog->generation == 0) return;
  if (quorum_loss_time_ || context_.now >= quorum_check_time_) {
    quorum_check_time_ = context_.now + kQuorumCheckInterval;
    quorum_loss_time_ = has_quorum() ? std::nullopt : std::optional(quorum_loss_time_.value_or(context_.now));
  }
  context_.metadata.hold_catalog_swaps(quorum_loss_time_ || etcd_generation_ < highest_generation_);
}

void CatalogTracker::update_problem(const CatalogResult& result) {
  std::optional<Problem> problem;
  if (result.is_etcd_stale) {
    problem = {result.read_status.error().message,
               "run `rwal etcd rebuild`; until then no created log can fail over", kStaleCatalogProblem};
  } else if (!result.read_status && result.read_status.error().code != ErrorCode::kUnavailable &&
             highest_generation_ > 0) {
    problem = {"the catalog cannot be read: " + result.read_status.error().message,
               "correct etcd's permissions or keys", kUnreadableCatalogProblem};
  }
  if (problem && !problem_) context_.environment.observer.log_event(Severity::kWarning, problem->description);
  problem_ = std::move(problem);
}

void CatalogTracker::advance() {
  update_reservation_gate();
  lease_.advance(/*has_quorum=*/!quorum_loss_time_);
  if (context_.now < get_read_time()) return;
  is_read_requested_ = false;
  is_read_pending_ = true;
  min_read_time_ = context_.now + kMinCatalogReadInterval;
  submit_request({}, [this, callbacks = std::exchange(read_callbacks_, {})](const CatalogResult& result) {
    is_read_pending_ = false;
    for (const Callback& callback : callbacks) callback(result.read_status);
  });
}

TimePoint CatalogTracker::get_next_deadline() const {
  return std::min(get_read_time(), lease_.get_next_deadline());
}

TimePoint CatalogTracker::get_read_time() const {
  if (context_.environment.catalog == nullptr || is_read_pending_) return TimePoint::max();
  return is_read_requested_ ? min_read_time_ : poll_time_;
}

void CatalogTracker::add_problems(std::vector<Problem>& problems) const {
  if (problem_) problems.push_back(*problem_);
  if (!quorum_loss_time_ || context_.now - *quorum_loss_time_ < kQuorumWarningDelay) return;
  problems.push_back({"this node reaches no quorum of the nodes, so it starts no epoch of a created log",
                      "start the other nodes or repair the network; run `rwal node drain` for a lost node",
                      kNoQuorumProblem});
}

}  // namespace rwal
