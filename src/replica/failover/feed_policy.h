#pragma once

#include <map>
#include <string>

#include "replica/failover/throughput_monitor.h"

namespace rwal {

/// What the primary does with the stream to a spare.
enum class SpareFeed : uint8_t {
  kDirect,    ///< It sends every committed batch.
  kRelayed,   ///< The standby sends them instead.
  kWithheld,  ///< It sends nothing, because its link is full.
};

using SpareFeeds = std::map<std::string, SpareFeed>;

/// On the primary, selects who feeds each spare. Any selection is safe. See journal/spare-feed.md.
class FeedPolicy {
 public:
  FeedPolicy(const ReplicaOptions& options, const TimePoint& now, ReplicaObserver& observer)
      : options_(options), now_(now), observer_(observer) {}

  void evaluate(const ClusterView& view, LinkLoad link_load);

  /// A node without an entry has `kDirect`.
  [[nodiscard]] const SpareFeeds& get_feeds() const { return feeds_; }
  [[nodiscard]] std::vector<std::string> list_relayed_spares() const;
  /// Returns true while the measured delay of the primary's link includes the effect of feeding a spare.
  [[nodiscard]] bool has_recently_shed_load() const;
  /// Returns true if the primary does not feed `node`, because that filled its link.
  [[nodiscard]] bool is_shedding(const std::string& node) const;

 private:
  /// A period that doubles when it has to be repeated soon after its end.
  struct Backoff {
    TimePoint end_time;
    Duration duration{};

    void start_period(TimePoint now);
  };

  struct Spare {
    Backoff relay_suspension;
    Backoff shedding;
    BatchIndex committed_index;
    TimePoint progress_time;
    TimePoint evaluation_time;
    TimePoint disturbance_time;
  };

  SpareFeed select_feed(const ClusterView& view, const NodeView& standby, const NodeView& node);
  /// Returns why the primary should take the feed of `node` back, or an empty string.
  [[nodiscard]] std::string_view find_relay_fault(const NodeView& primary, const NodeView& standby,
                                                  const NodeView& node) const;

  const ReplicaOptions& options_;
  const TimePoint& now_;
  ReplicaObserver& observer_;
  Epoch epoch_;
  std::map<std::string, Spare> spares_;
  SpareFeeds feeds_;
  std::optional<TimePoint> shed_time_;
  LinkLoad link_load_ = LinkLoad::kLight;
};

}  // namespace rwal
