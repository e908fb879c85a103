#include "node/replica_summarizer.h"

namespace rwal {
namespace {

constexpr size_t kSummariesPerRound = 8;

NodeMeasurements collect_measurements(const NodeHealth& health) {
  const DiskHealth disk = health.disk.get_health();
  NodeMeasurements measurements{disk.flush_latency, std::max(disk.recurring_stall, disk.time_without_flush),
                                health.network.scheduling_delay, health.network.is_overloaded};
  for (const auto& [peer, link] : health.network.links)
    measurements.links[peer] = {link.round_trip, link.stream_delay, link.loss.fraction};
  return measurements;
}

}  // namespace

void ReplicaSummarizer::advance() {
  if (jobs_.empty()) return;
  Job& job = jobs_.front();
  const auto& replicas = context_.replicas.get_replicas();
  size_t summary_count = 0;
  for (auto entry = replicas.lower_bound(job.next_id); entry != replicas.end(); ++entry) {
    if (!entry->second->is_started() || !job.filter(*entry->second)) continue;
    if (summary_count++ == kSummariesPerRound) {
      job.next_id = entry->first;
      return;
    }
    const ReplicaSummary& replica = job.summary.replicas.emplace_back(summarize_replica(*entry->second));
    if (!replica.is_initial_log) job.summary.used_bytes += replica.used_bytes;
  }
  job.summary.node = context_.options.node;
  job.summary.rack = context_.options.rack;
  job.summary.catalog_generation = context_.catalog->generation;
  job.summary.node_budget = options_.node_budget;
  job.summary.measurements = collect_measurements(context_.replicas.get_health());
  job.callback(std::move(job.summary));
  jobs_.pop_front();
}

ReplicaSummary ReplicaSummarizer::summarize_replica(HostedReplica& hosted) {
  NodeStatus status = context_.replicas.wake_replica(hosted).get_status();
  const LogTraffic::Summary traffic = hosted.get_traffic().summarize_traffic(context_.now);
  return {.log_name = hosted.get_log_name(),
          .log_id = hosted.get_log_id(),
          .role = status.role,
          .active = std::move(status.active),
          .commit_lsn = status.commit_lsn,
          .is_synchronized = status.is_synchronized,
          .is_writable = status.is_writable,
          .can_fail_over = status.can_fail_over,
          .used_bytes = status.used_bytes,
          .held_bytes = status.held_bytes,
          .confirmed_count = status.confirmed_count,
          .commits_per_second = traffic.commits_per_second,
          .bytes_per_second = traffic.bytes_per_second,
          .p99_latency = traffic.p99_latency,
          .problems = std::move(status.problems),
          .is_initial_log = hosted.get_id() == kInitialReplicaId,
          .log_budget = status.log_budget,
          .fence_epoch = status.fence_epoch,
          .last_stored_epoch = std::move(status.last_stored_epoch),
          .intake_bytes = status.intake_bytes};
}

}  // namespace rwal
