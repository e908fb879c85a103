#pragma once

#include <deque>

#include "node/catalog_lease.h"

namespace rwal {

/// Keeps a node's catalog current. It polls etcd, and reads at once when anything indicates a change.
///
/// An etcd from an old backup may name members that moves have replaced, and only the generations of other
/// nodes can show that. Two rules make one of them known (spec/catalog_generation.pml). A move starts only
/// when a quorum has stored its generation. A catalog log changes its record only while this node has
/// sessions with a quorum, and etcd's last answer had the highest generation that any node has reported.
class CatalogTracker {
 public:
  using Callback = std::function<void(const Result<void>&)>;
  using ResultHandler = std::function<void(const CatalogResult&)>;
  /// Makes the catalog that of `NodeContext`. Also gets the result of `list_changed_logs`.
  using CatalogHandler = std::function<void(std::shared_ptr<const Catalog>, std::span<const std::string>)>;

  CatalogTracker(const NodeContext& context, CatalogHandler handle_catalog)
      : context_(context), handle_catalog_(std::move(handle_catalog)) {}

  /// Calls `callback`, if any, once `NodeContext::catalog` has each change that preceded this call.
  /// Concurrent calls share a read.
  void read_catalog(Callback callback = {});
  /// Calls `callback` once etcd and `NodeContext::catalog` have the change.
  void change_catalog(CatalogChange change, Callback callback);
  /// Requires a `CatalogPort`. Sets `request.min_generation`.
  void submit_request(CatalogRequest request, ResultHandler handle_result);
  /// Another node has the catalog of `generation`.
  void handle_peer_generation(uint64_t generation);
  /// etcd has answered the current request with `generation`, and with the nodes of this node's catalog.
  void handle_etcd_generation(uint64_t generation) { etcd_generation_ = generation; }
  void handle_result(const CatalogResult& result);

  void advance();
  [[nodiscard]] TimePoint get_next_deadline() const;
  [[nodiscard]] uint64_t get_highest_generation() const { return highest_generation_; }
  /// Zero until this node has read the catalog of its data directory, or has stored one.
  [[nodiscard]] uint64_t get_stored_generation() const { return stored_generation_; }
  /// Returns true if this node and the peers of its sessions that have stored `generation` are a quorum.
  [[nodiscard]] bool has_quorum(uint64_t generation = 1) const;
  /// Fails with kUnavailable if a name in this node's catalog may stand for another log by now.
  [[nodiscard]] Result<void> check_catalog_current() const;
  [[nodiscard]] bool is_first_read_pending() const { return is_read_pending_ && poll_time_ == TimePoint{}; }
  [[nodiscard]] CatalogLease& get_lease() { return lease_; }
  void add_problems(std::vector<Problem>& problems) const;

 private:
  struct PendingRequest {
    TimePoint start_time;
    ResultHandler handle_result;
  };

  [[nodiscard]] TimePoint get_read_time() const;
  void update_reservation_gate();
  void update_problem(const CatalogResult& result);

  const NodeContext& context_;
  const CatalogHandler handle_catalog_;
  CatalogLease lease_{context_};
  std::deque<PendingRequest> requests_;
  std::vector<Callback> read_callbacks_;  ///< For the next read.
  bool is_read_requested_ = false;
  bool is_read_pending_ = false;
  TimePoint min_read_time_;
  TimePoint poll_time_;
  uint64_t highest_generation_ = 0;
  uint64_t stored_generation_ = 0;
  uint64_t etcd_generation_ = 0;  ///< Of the last request. Zero if that failed.
  /// Since when this node has had no quorum. Absent while it has one.
  std::optional<TimePoint> quorum_loss_time_;
  TimePoint quorum_check_time_;
  std::optional<Problem> problem_;
};

}  // namespace rwal
