#include "node/catalog_tracker.h"

namespace rwal {
namespace {

constexpr Duration kCatalogPollInterval = std::chrono::seconds(1);
/// The etcd user of a cluster with one log may be limited to that log's key, and each denial costs etcd a
/// password check.
constexpr Duration kDeniedCatalogPollInterval = std::chrono::minutes(5);
/// Bounds the reads that requests for unknown logs can cause.
constexpr Duration kMinCatalogReadInterval = std::chrono::milliseconds(20);
/// Logs whose nodes are a minority of the cluster must still start.
constexpr Duration kMajorityTimeout = std::chrono::seconds(2);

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
  result_handlers_.push_back(std::move(handle_result));
  context_.environment.catalog->submit_request(std::move(request));
}

void CatalogTracker::handle_peer_generation(uint64_t generation) {
  if (generation <= highest_generation_) return;
  highest_generation_ = generation;
  read_catalog();
}

void CatalogTracker::handle_result(const CatalogResult& result) {
  const ResultHandler handler = std::move(result_handlers_.front());
  result_handlers_.pop_front();
  const uint64_t generation = result.catalog->generation;
  highest_generation_ = std::max(highest_generation_, generation);
  const bool is_denied =
      !result.read_status && result.read_status.error().code == ErrorCode::kPermissionDenied;
  poll_time_ = context_.now +
               (is_denied && highest_generation_ == 0 ? kDeniedCatalogPollInterval : kCatalogPollInterval);
  if (result.read_status || result.is_etcd_stale) is_etcd_stale_ = result.is_etcd_stale;
  if (generation > 0 && result.catalog != context_.catalog) handle_catalog_(result.catalog);
  update_problem(result);
  handler(result);
}

void CatalogTracker::update_reservation_gate() {
  const Catalog& catalog = *context_.catalog;
  if (context_.environment.catalog == nullptr || catalog.generation == 0) return;
  if (is_starting_) {
    majority_deadline_ = std::min(majority_deadline_, context_.now + kMajorityTimeout);
    const size_t heard_count = std::ranges::count_if(catalog.nodes, [&](const auto& entry) {
      const PeerNode* peer = context_.replicas.get_health().find_peer(entry.first);
      return entry.first == context_.options.node || (peer != nullptr && peer->incarnation != 0);
    });
    is_starting_ = highest_generation_ > catalog.generation ||
                   (2 * heard_count <= catalog.nodes.size() && context_.now < majority_deadline_);
  }
  context_.metadata.hold_catalog_swaps(is_starting_ || is_etcd_stale_);
}

void CatalogTracker::update_problem(const CatalogResult& result) {
  std::optional<Problem> problem;
  if (result.is_etcd_stale) {
    problem = {result.read_status.error().message,
               "run `rwal etcd rebuild`; until then no created log can fail over", "etcd_catalog_stale"};
  } else if (!result.read_status && result.read_status.error().code != ErrorCode::kUnavailable &&
             highest_generation_ > 0) {
    problem = {"the catalog cannot be read: " + result.read_status.error().message,
               "correct etcd's permissions or keys", "etcd_catalog_unreadable"};
  }
  if (problem && !problem_) context_.environment.observer.log_event(Severity::kWarning, problem->description);
  problem_ = std::move(problem);
}

void CatalogTracker::advance() {
  update_reservation_gate();
  if (context_.now < get_next_deadline()) return;
  is_read_requested_ = false;
  is_read_pending_ = true;
  min_read_time_ = context_.now + kMinCatalogReadInterval;
  submit_request({}, [this, callbacks = std::exchange(read_callbacks_, {})](const CatalogResult& result) {
    is_read_pending_ = false;
    for (const Callback& callback : callbacks) callback(result.read_status);
  });
}

TimePoint CatalogTracker::get_next_deadline() const {
  if (context_.environment.catalog == nullptr || is_read_pending_) return TimePoint::max();
  return is_read_requested_ ? min_read_time_ : poll_time_;
}

void CatalogTracker::add_problems(std::vector<Problem>& problems) const {
  if (problem_) problems.push_back(*problem_);
}

}  // namespace rwal
