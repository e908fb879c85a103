#include "server/metadata_service.h"

#include <fmt/ranges.h>

#include <ranges>

#include "archive/format/archive_marker.h"
#include "archive/format/supersession_mark.h"

namespace rwal {
namespace {

/// An empty mount point has no mark either.
Result<std::optional<Supersession>> read_mark_from_own_store(ObjectStore& archive, LogId log_id) {
  RWAL_RETURN_IF_ERROR(check_archive_marker(archive, log_id));
  return read_supersession(archive, log_id);
}

}  // namespace

MetadataService::MetadataService(EtcdStore etcd, ObjectStore* archive, NodeDriver& driver)
    : archive_(archive), driver_(driver), members_(etcd.create_member_monitor()) {
  // The first lane keeps the open connections of `etcd`.
  const EtcdStore& first_store = lanes_.emplace_back(std::move(etcd), "rwal-metadata").etcd;
  while (lanes_.size() < kRecordCheckLane)
    lanes_.emplace_back(first_store.open_log(first_store.get_record_name()), "rwal-metadata");
  // A failover then waits for no TLS handshake.
  for (Lane& lane : lanes_ | std::views::drop(1))
    lane.thread.submit_task([&lane] { std::ignore = lane.etcd.read_record(); });
  lanes_.emplace_back(first_store.open_for_checks(), "rwal-etcd-check");
}

void MetadataService::execute_operations(size_t lane, std::vector<RecordOperation> operations) {
  lanes_.at(lane).thread.submit_task([this, lane, operations = std::move(operations)] {
    driver_.post_event([lane, results = lanes_[lane].etcd.execute_operations(operations)](Node& node) {
      node.get_metadata_batcher().handle_results(lane, results);
    });
  });
}

void MetadataService::poll_records(RecordPoll poll) {
  // Only a node with several logs has a cursor. Each poll prepares one lane, which spreads the handshakes.
  if (poll.cursor && grpc_lane_count_ < kRecordCheckLane) {
    Lane& lane = lanes_[grpc_lane_count_++];
    lane.thread.submit_task([&lane] { lane.etcd.enable_grpc(); });
  }
  if (!is_member_check_running_.exchange(true)) {
    member_thread_.submit_task([this] {
      members_.check_next_member(kEtcdTimeout);
      is_member_check_running_ = false;
    });
  }
  lanes_[kRecordCheckLane].thread.submit_task([this, poll = std::move(poll)] {
    driver_.post_event([changes = lanes_[kRecordCheckLane].etcd.poll_records(poll)](Node& node) {
      node.get_metadata_batcher().handle_poll_result(changes);
    });
  });
}

void MetadataService::read_archive_mark(ReplicaId replica, LogId log_id) {
  mark_threads_.submit_task([this, replica, log_id] {
    driver_.post_event(replica, [mark = read_mark_from_own_store(*archive_, log_id)](Replica& recipient) {
      recipient.handle_archive_mark_result(mark);
    });
  });
}

bool MetadataService::update_endpoints(const std::vector<std::string>& endpoints) {
  if (endpoints.empty() || std::exchange(configured_endpoints_, endpoints) == endpoints) return false;
  members_.set_endpoints(endpoints);
  return true;
}

void MetadataService::add_endpoint_problem(std::vector<Problem>& problems) const {
  const size_t endpoint_count = members_.get_endpoints().size();
  const std::vector<std::string> endpoints = members_.list_failing_endpoints();
  const size_t working_count = subtract_saturating(endpoint_count, endpoints.size());
  // The check of the record reports a failure of all endpoints.
  if (endpoints.empty() || working_count == 0) return;
  // A node's machine can fail together with an etcd member.
  problems.push_back({fmt::format("requests to the etcd endpoints {} fail, or reach another etcd cluster",
                                  fmt::join(endpoints, ", ")),
                      "repair those members, or correct etcd.endpoints in the file of each node",
                      kEtcdEndpointProblem,
                      /*prevents_failover=*/working_count - 1 <= endpoint_count / 2});
}

}  // namespace rwal
