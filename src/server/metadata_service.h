#pragma once

#include <atomic>
#include <deque>

#include "archive/store/object_store.h"
#include "metadata/etcd_member_monitor.h"
#include "metadata/etcd_store.h"
#include "platform/worker_pool.h"
#include "server/node_driver.h"

namespace rwal {

/// Runs the etcd requests of all logs of a node. Each lane has its own thread and connections.
class MetadataService final : public RecordStorePort {
 public:
  /// `archive` is null without `archive_url`.
  MetadataService(EtcdStore etcd, ObjectStore* archive, NodeDriver& driver);

  void execute_operations(size_t lane, std::vector<RecordOperation> operations) override;
  void poll_records(RecordPoll poll) override;
  void read_archive_mark(ReplicaId replica, LogId log_id) override;

  [[nodiscard]] const EtcdMemberMonitor& get_member_monitor() const { return members_; }
  /// Applies the `etcd.endpoints` of a reloaded configuration. Returns true if they have changed. For one
  /// thread.
  bool update_endpoints(const std::vector<std::string>& endpoints);
  void add_endpoint_problem(std::vector<Problem>& problems) const;

 private:
  struct Lane {
    Lane(EtcdStore store, std::string thread_name) : etcd(std::move(store)), thread(std::move(thread_name)) {}

    EtcdStore etcd;
    PrestartedWorkerPool thread;
  };

  ObjectStore* archive_;
  NodeDriver& driver_;
  EtcdMemberMonitor members_;
  std::vector<std::string> configured_endpoints_ = members_.get_endpoints();
  std::atomic<bool> is_member_check_running_ = false;
  std::deque<Lane> lanes_;
  size_t grpc_lane_count_ = 0;
  PrestartedWorkerPool member_thread_{"rwal-etcd-probe"};
  PrestartedWorkerPool mark_threads_{"rwal-mark-check", /*max_thread_count=*/4};
};

}  // namespace rwal
