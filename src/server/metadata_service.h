#pragma once

#include "metadata/etcd_store.h"
#include "server/node_driver.h"
#include "server/worker_thread.h"

namespace rwal {

/// Runs the etcd requests of a node on one thread.
class MetadataService final : public MetadataPort {
 public:
  MetadataService(EtcdStore etcd, NodeDriver& driver) : etcd_(std::move(etcd)), driver_(driver) {}

  void read_record(uint64_t request_id) override {
    thread_.submit_item([=, this] { deliver_reply(request_id, etcd_.read_record()); });
  }

  void swap_record(uint64_t request_id, int64_t expected_revision, const EpochRecord& record) override {
    thread_.submit_item(
        [=, this] { deliver_reply(request_id, etcd_.swap_record(expected_revision, record)); });
  }

 private:
  void deliver_reply(uint64_t request_id, const Result<MetadataReply>& reply) {
    driver_.deliver_events([&](Node& node) { node.handle_metadata_result(request_id, reply); });
  }

  EtcdStore etcd_;
  NodeDriver& driver_;
  TaskThread thread_{"rwal-metadata"};
};

}  // namespace rwal
