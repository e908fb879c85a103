#pragma once

#include <deque>

#include "node/node_service.h"

namespace rwal {

/// Keeps a node's catalog current. It polls etcd, and reads at once when anything indicates a change.
class CatalogTracker {
 public:
  using Callback = std::function<void(const Result<void>&)>;
  using ResultHandler = std::function<void(const CatalogResult&)>;
  /// Makes the catalog that of `NodeContext`.
  using CatalogHandler = std::function<void(std::shared_ptr<const Catalog>)>;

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
  void handle_result(const CatalogResult& result);

  void advance();
  [[nodiscard]] TimePoint get_next_deadline() const;
  [[nodiscard]] uint64_t get_highest_generation() const { return highest_generation_; }
  void add_problems(std::vector<Problem>& problems) const;

 private:
  /// An etcd from an old backup may name members that were replaced long ago, by moves that they missed. Only
  /// the generations of other nodes can show that. So catalog logs reserve no epoch while etcd's generation
  /// is lower, nor after a start until a majority of the nodes has been heard.
  void update_reservation_gate();
  void update_problem(const CatalogResult& result);

  const NodeContext& context_;
  const CatalogHandler handle_catalog_;
  std::deque<ResultHandler> result_handlers_;
  std::vector<Callback> read_callbacks_;  ///< For the next read.
  bool is_read_requested_ = false;
  bool is_read_pending_ = false;
  TimePoint min_read_time_;
  TimePoint poll_time_;
  uint64_t highest_generation_ = 0;
  bool is_etcd_stale_ = false;
  bool is_starting_ = true;
  TimePoint majority_deadline_ = TimePoint::max();
  std::optional<Problem> problem_;
};

}  // namespace rwal
