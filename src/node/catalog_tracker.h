#pragma once

#include <deque>

#include "node/node_service.h"

namespace rwal {

/// Keeps a node's catalog current. It polls etcd, and reads at once when anything indicates a change.
class CatalogTracker {
 public:
  using Callback = std::function<void(const Result<void>&)>;
  /// Makes the catalog that of `NodeContext`.
  using CatalogHandler = std::function<void(std::shared_ptr<const Catalog>)>;

  CatalogTracker(const NodeContext& context, CatalogHandler handle_catalog)
      : context_(context), handle_catalog_(std::move(handle_catalog)) {}

  /// Calls `callback`, if any, once `NodeContext::catalog` has each change that preceded this call.
  /// Concurrent calls share a read.
  void read_catalog(Callback callback = {});
  /// Calls `callback` once etcd and `NodeContext::catalog` have the change.
  void change_catalog(CatalogChange change, Callback callback);
  /// Another node has the catalog of `generation`.
  void handle_peer_generation(uint64_t generation);
  void handle_result(const CatalogResult& result);

  void advance();
  [[nodiscard]] TimePoint get_next_deadline() const;
  [[nodiscard]] uint64_t get_highest_generation() const { return highest_generation_; }
  /// Returns true while etcd has an earlier generation than some node. Its epoch records may then name
  /// members that have long been replaced, without any remaining node that knows.
  [[nodiscard]] bool is_etcd_stale() const { return is_etcd_stale_; }
  /// Returns true if the last read has succeeded, and the data directory has its result.
  [[nodiscard]] bool is_catalog_verified() const { return is_catalog_verified_; }
  void add_problems(std::vector<Problem>& problems) const;

 private:
  struct PendingRequest {
    bool is_read = false;
    std::vector<Callback> callbacks;
  };

  void update_problem(const CatalogResult& result);

  const NodeContext& context_;
  const CatalogHandler handle_catalog_;
  std::deque<PendingRequest> requests_;
  std::vector<Callback> read_callbacks_;  ///< For the next read.
  bool is_read_requested_ = false;
  bool is_read_pending_ = false;
  TimePoint min_read_time_;
  TimePoint poll_time_;
  uint64_t highest_generation_ = 0;
  bool is_etcd_stale_ = false;
  bool is_catalog_verified_ = false;
  std::optional<Problem> problem_;
};

}  // namespace rwal
