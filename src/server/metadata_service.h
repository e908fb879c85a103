#pragma once

#include <fmt/ranges.h>

#include <atomic>

#include "archive/format/archive_marker.h"
#include "archive/format/supersession_mark.h"
#include "metadata/etcd_member_monitor.h"
#include "metadata/etcd_store.h"
#include "platform/worker_pool.h"
#include "server/node_driver.h"

namespace rwal {

/// Runs the etcd requests of a node. An epoch change has its own thread and connections.
class MetadataService final : public MetadataPort {
 public:
  /// `archive` is null without `archive_url`.
  MetadataService(EtcdStore etcd, ObjectStore* archive, const ReplicaOptions& options, NodeDriver& driver)
      : etcd_(std::move(etcd)),
        check_etcd_(etcd_.open_for_checks()),
        archive_(archive),
        log_id_(options.log_id),
        driver_(driver) {}

  void read_record(uint64_t request_id) override {
    thread_.submit_task([=, this] { deliver_reply(request_id, etcd_.read_record()); });
  }

  void swap_record(uint64_t request_id, int64_t expected_revision, const EpochRecord& record) override {
    thread_.submit_task(
        [=, this] { deliver_reply(request_id, etcd_.swap_record(expected_revision, record)); });
  }

  void check_record(bool probes_write) override {
    if (!is_member_check_running_.exchange(true)) {
      member_thread_.submit_task([this] {
        members_.check_next_member(kEtcdTimeout);
        is_member_check_running_ = false;
      });
    }
    check_thread_.submit_task([=, this] {
      const auto reply = probes_write ? check_etcd_.probe_write() : check_etcd_.read_record();
      driver_.post_event(kInitialReplicaId,
                         [reply](Replica& node) { node.handle_record_check_result(reply); });
    });
  }

  void read_archive_mark() override {
    mark_thread_.submit_task([this] {
      const auto mark = read_mark_from_own_store();
      driver_.post_event(kInitialReplicaId, [mark](Replica& node) { node.handle_archive_mark_result(mark); });
    });
  }

  [[nodiscard]] const EtcdMemberMonitor& get_member_monitor() const { return members_; }

  void add_endpoint_problem(size_t endpoint_count, std::vector<Problem>& problems) const {
    const std::vector<std::string> endpoints = members_.list_failing_endpoints();
    const size_t working_count = endpoint_count - endpoints.size();
    // The check of the record reports a failure of all endpoints.
    if (endpoints.empty() || working_count == 0) return;
    // A node's machine can fail together with an etcd member.
    problems.push_back({fmt::format("requests to the etcd endpoints {} fail, or reach another etcd cluster",
                                    fmt::join(endpoints, ", ")),
                        "repair those members, or correct etcd.endpoints and restart each node",
                        kEtcdEndpointProblem,
                        /*prevents_failover=*/working_count - 1 <= endpoint_count / 2});
  }

 private:
  /// An empty mount point has no mark either.
  [[nodiscard]] Result<std::optional<Supersession>> read_mark_from_own_store() const {
    RWAL_RETURN_IF_ERROR(check_archive_marker(*archive_, log_id_));
    return read_supersession(*archive_, log_id_);
  }

  void deliver_reply(uint64_t request_id, const Result<MetadataReply>& reply) {
    driver_.post_event(kInitialReplicaId,
                       [=](Replica& node) { node.handle_metadata_result(request_id, reply); });
  }

  EtcdStore etcd_;
  EtcdStore check_etcd_;
  EtcdMemberMonitor members_ = etcd_.create_member_monitor();
  std::atomic<bool> is_member_check_running_ = false;
  ObjectStore* archive_;
  LogId log_id_;
  NodeDriver& driver_;
  PrestartedWorkerPool thread_{"rwal-metadata"};
  PrestartedWorkerPool check_thread_{"rwal-etcd-check"};
  PrestartedWorkerPool member_thread_{"rwal-etcd-probe"};
  PrestartedWorkerPool mark_thread_{"rwal-mark-check"};
};

}  // namespace rwal
