#pragma once

#include <algorithm>
#include <map>
#include <mutex>
#include <optional>
#include <string>

namespace rwal {

/// Selects the etcd cluster of a majority of the endpoints, by the cluster_id that each has reported last. A
/// member that was restored alone has the records too, but another cluster_id. Thread-safe.
class EtcdClusterSelector {
 public:
  explicit EtcdClusterSelector(size_t endpoint_count) : endpoint_count_(endpoint_count) {}

  void record_cluster_id(const std::string& endpoint, const std::string& cluster_id) {
    const std::lock_guard lock(mutex_);
    cluster_ids_[endpoint] = cluster_id;
    if (2 * count_endpoints(cluster_id) > endpoint_count_) {
      selected_id_ = cluster_id;
    } else if (selected_id_ && 2 * count_endpoints(*selected_id_) < endpoint_count_) {
      selected_id_.reset();
    }
  }

  /// Returns true if no cluster is selected, and half of the endpoints have reported `cluster_id`.
  [[nodiscard]] bool can_select_without_majority(const std::string& cluster_id) const {
    const std::lock_guard lock(mutex_);
    return is_selectable(cluster_id);
  }

  /// Has an effect only if `can_select_without_majority`.
  void select_without_majority(const std::string& cluster_id) {
    const std::lock_guard lock(mutex_);
    if (is_selectable(cluster_id)) selected_id_ = cluster_id;
  }

  [[nodiscard]] std::optional<std::string> get_cluster_id() const {
    const std::lock_guard lock(mutex_);
    return selected_id_;
  }

  /// Returns true if a cluster is selected, and `endpoint` has reported another.
  [[nodiscard]] bool is_foreign_endpoint(const std::string& endpoint) const {
    const std::lock_guard lock(mutex_);
    return selected_id_ && cluster_ids_.contains(endpoint) && cluster_ids_.at(endpoint) != *selected_id_;
  }

 private:
  [[nodiscard]] bool is_selectable(const std::string& cluster_id) const {
    return !selected_id_ && 2 * count_endpoints(cluster_id) >= endpoint_count_;
  }

  [[nodiscard]] size_t count_endpoints(const std::string& cluster_id) const {
    return static_cast<size_t>(
        std::ranges::count_if(cluster_ids_, [&](const auto& entry) { return entry.second == cluster_id; }));
  }

  size_t endpoint_count_;
  mutable std::mutex mutex_;
  std::map<std::string, std::string> cluster_ids_;  ///< By endpoint. A failure keeps the entry.
  std::optional<std::string> selected_id_;
};

}  // namespace rwal
