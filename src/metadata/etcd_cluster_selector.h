#pragma once

#include <algorithm>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

namespace rwal {

/// The current endpoints of a process. Selects the etcd cluster of a majority of them, by the cluster_id that
/// each has reported last. A member that was restored alone has the records too, but another cluster_id.
/// Thread-safe.
class EtcdClusterSelector {
 public:
  explicit EtcdClusterSelector(std::vector<std::string> endpoints) : endpoints_(std::move(endpoints)) {}

  [[nodiscard]] std::vector<std::string> get_endpoints() const {
    const std::lock_guard lock(mutex_);
    return endpoints_;
  }

  /// Each transport uses them from its next request on.
  void set_endpoints(std::vector<std::string> endpoints) {
    const std::lock_guard lock(mutex_);
    endpoints_ = std::move(endpoints);
    std::erase_if(cluster_ids_,
                  [&](const auto& entry) { return std::ranges::count(endpoints_, entry.first) == 0; });
    if (selected_id_ && count_endpoints(*selected_id_) == 0) selected_id_.reset();
  }

  /// Has no effect unless `endpoint` is current and `replacement` is not.
  void replace_endpoint(const std::string& endpoint, const std::string& replacement) {
    const std::lock_guard lock(mutex_);
    if (std::ranges::count(endpoints_, replacement) > 0) return;
    std::ranges::replace(endpoints_, endpoint, replacement);
    // The replacement is a member of the same cluster.
    if (auto entry = cluster_ids_.extract(endpoint)) cluster_ids_[replacement] = std::move(entry.mapped());
  }

  /// `member_count` is zero unless the endpoint has just listed its members.
  void record_cluster_id(const std::string& endpoint, const std::string& cluster_id,
                         size_t member_count = 0) {
    const std::lock_guard lock(mutex_);
    if (std::ranges::count(endpoints_, endpoint) == 0) return;
    // The last of two members has every write, and the other cannot continue without it.
    if (selected_id_ && member_count_ == 2 && endpoints_.size() == 2 &&
        cluster_id.starts_with(*selected_id_ + "/")) {
      cluster_ids_.clear();
      selected_id_ = cluster_id;
    }
    cluster_ids_[endpoint] = cluster_id;
    if (2 * count_endpoints(cluster_id) > endpoints_.size()) {
      selected_id_ = cluster_id;
    } else if (selected_id_ && 2 * count_endpoints(*selected_id_) < endpoints_.size()) {
      selected_id_.reset();
    }
    if (member_count > 0 && selected_id_.value_or(cluster_id) == cluster_id) member_count_ = member_count;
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
    return !selected_id_ && 2 * count_endpoints(cluster_id) >= endpoints_.size();
  }

  [[nodiscard]] size_t count_endpoints(const std::string& cluster_id) const {
    return static_cast<size_t>(
        std::ranges::count_if(cluster_ids_, [&](const auto& entry) { return entry.second == cluster_id; }));
  }

  mutable std::mutex mutex_;
  std::vector<std::string> endpoints_;
  std::map<std::string, std::string> cluster_ids_;  ///< By endpoint. A failure keeps the entry.
  std::optional<std::string> selected_id_;
  size_t member_count_ = 0;  ///< In the last list of the selected cluster.
};

}  // namespace rwal
