#pragma once

#include <deque>

#include "replica/service/lease_service.h"

namespace rwal {

/// What the primary knows about the running instances of engines, from their lease requests. In memory only:
/// each instance repeats its report to the next primary.
class InstanceTable {
 public:
  /// The time within which running instances reach a new primary.
  static constexpr Duration kReconnectionPeriod = std::chrono::seconds(1);

  struct Instance {
    LeaseRequest request;  ///< The last one.
    std::string client_address;
    uint64_t process_id = 0;
    uint64_t process_token = 0;
    uint64_t client_index = 0;
    uint64_t admission_index = 0;  ///< Zero until `admit_instance` has returned true.
    std::optional<TimePoint>
        conflict_time;  ///< Since when it waits for another process with its name to end.
    TimePoint request_time;
    TimePoint progress_time;  ///< Of the last request without `is_stalled`.
    uint64_t lag_commit_count = 0;
    bool is_lagging = false;
    std::shared_ptr<const LeaseLink> link;  ///< Repeats `request`, if that is standing.

    [[nodiscard]] TimePoint get_request_time() const {
      return link ? std::max(request_time, link->renewal_time) : request_time;
    }
  };
  using Instances = std::map<ConnectionId, Instance>;

  InstanceTable(const TimePoint& now, const LocalLog& log, LeaseService& leases)
      : now_(now), log_(log), leases_(leases), start_time_(now) {}

  /// Requires that `LeaseService` has accepted `request`.
  void record_request(ConnectionId connection, const ClientHello& client, const LeaseRequest& request);
  /// Decides whether the instance on `connection` may use its name, which also names its consumer. Of several
  /// processes, the holder of the lease may, or else the one admitted last. Returns false while that other
  /// process may be dead, and fails with kInvalidArgument once it has sent a further request.
  Result<bool> admit_instance(ConnectionId connection);
  /// Returns the `lease_timeout` with which `client` watches or renews the lease of `name`.
  [[nodiscard]] std::optional<Duration> find_lease_timeout(const std::string& name,
                                                           const ClientHello& client) const;
  /// `link` repeats the last request of `connection` from now on. It may be null.
  void set_link(ConnectionId connection, std::shared_ptr<const LeaseLink> link);
  /// Returns the engine of `connection`, if it has one.
  std::optional<std::string> remove_connection(ConnectionId connection);
  void handle_tick();

  /// Returns false during the first kReconnectionPeriod of this primary.
  [[nodiscard]] bool is_complete() const { return now_ - start_time_ >= kReconnectionPeriod; }
  /// By writer name, which need not be that of an engine. No entry is empty.
  [[nodiscard]] const std::map<std::string, Instances>& get_instances() const { return instances_; }
  [[nodiscard]] size_t get_connection_count() const { return engines_by_connection_.size(); }
  [[nodiscard]] std::optional<ActiveInstance> find_active_instance(const std::string& engine) const;
  [[nodiscard]] std::vector<InstanceStatus> list_instances(const std::string& engine) const;

 private:
  [[nodiscard]] InstanceState evaluate_state(ConnectionId connection, const Instance& instance) const;
  /// Returns true if `instance` would have sent several requests since `time`.
  [[nodiscard]] bool is_overdue(const Instance& instance, TimePoint time) const;

  const TimePoint& now_;
  const LocalLog& log_;
  LeaseService& leases_;
  const TimePoint start_time_;

  std::map<std::string, Instances> instances_;
  std::map<ConnectionId, std::string> engines_by_connection_;
  uint64_t admission_count_ = 0;
  /// `commit_lsn` at each tick. The first entry is the last one that is older than kMaxFollowerDelay.
  std::deque<std::pair<TimePoint, Lsn>> commit_history_;
};

}  // namespace rwal
