#include "server/metrics.h"

#include <prometheus/client_metric.h>
#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <bit>
#include <ctime>
#include <limits>

#include "base/names.h"

namespace rwal {
namespace {

using prometheus::ClientMetric;
using prometheus::MetricFamily;
using prometheus::MetricType;
using Families = std::vector<MetricFamily>;
using Labels = std::vector<ClientMetric::Label>;

constexpr double kInfinity = std::numeric_limits<double>::infinity();

/// Returns a sample for either a gauge or a counter.
ClientMetric make_sample(auto value, Labels labels = {}) {
  ClientMetric sample;
  sample.label = std::move(labels);
  sample.gauge.value = sample.counter.value = static_cast<double>(value);
  return sample;
}

MetricFamily make_gauge(const char* name, const char* help, auto value) {
  return {name, help, MetricType::Gauge, {make_sample(value)}};
}

MetricFamily make_counter(const char* name, const char* help, uint64_t value) {
  return {name, help, MetricType::Counter, {make_sample(value)}};
}

Families collect_unlabeled_metrics(const NodeStatus& status) {
  return {
      make_gauge("rwal_epoch", "The active epoch.", status.active ? status.active->epoch.value : 0),
      make_gauge("rwal_writable", "1 on a primary that would confirm a commit now.", status.is_writable),
      make_gauge("rwal_can_fail_over", "1 on a primary whose log survives the loss of any node.",
                 status.can_fail_over),
      make_gauge("rwal_synchronized", "1 if this node keeps up with the primary.", status.is_synchronized),
      make_gauge("rwal_problems", "Problems that `rwal status` describes.", status.problems.size()),
      make_gauge("rwal_first_lsn", "The first lsn of the live log.", status.first_lsn.value),
      make_gauge("rwal_durable_lsn", "The last lsn that this node has flushed.", status.durable_lsn.value),
      make_gauge("rwal_commit_lsn", "The last lsn that is known to be committed.", status.commit_lsn.value),
      make_gauge("rwal_archived_lsn", "The last lsn that two nodes have seen in the archive.",
                 status.archived_lsn.value),
      make_gauge("rwal_archive_configured", "1 if this node has an archive_url.", status.has_archive),
      make_gauge("rwal_archive_overridden", "1 while commits may be discarded unarchived.",
                 status.is_archive_overridden),
      make_gauge("rwal_checkpoint_requested", "1 while consumers are asked to checkpoint.",
                 status.is_checkpoint_requested),
      make_gauge("rwal_log_budget_bytes", "The log_budget setting.", status.log_budget),
      make_gauge("rwal_log_used_bytes", "The size of the live log.", status.used_bytes),
      make_gauge("rwal_log_held_bytes", "The part of the live log that may not be recycled.",
                 status.held_bytes),
      make_gauge("rwal_log_until_full_seconds", "Estimated time until commits are refused with log_full.",
                 status.seconds_until_full.value_or(kInfinity)),
      make_gauge("rwal_lag_bytes", "Committed on the primary, but not durable on this node.",
                 status.lag_bytes),
      make_gauge("rwal_suspicion_timeout_seconds", "The silence after which another node is replaced.",
                 to_seconds(status.suspicion_timeout)),
      make_gauge("rwal_intake_queue_bytes", "Received commits that have no lsn yet.", status.intake_bytes),
      make_gauge("rwal_uncommitted_bytes", "Batches that wait for the flushes of both members.",
                 status.uncommitted_bytes),
      make_gauge("rwal_writers", "Connected writers.", status.writer_count),
      make_gauge("rwal_readers", "Connected readers.", status.reader_count),
      make_counter("rwal_confirmed_commits_total", "Commits that this node confirmed.",
                   status.confirmed_count),
      make_counter("rwal_truncations_total", "Truncations of an uncommitted tail.", status.truncation_count),
      make_counter("rwal_reseeds_total", "Replacements of the whole local log.", status.reseed_count),
      make_counter("rwal_repairs_total", "Repairs of a damaged range.", status.repair_count),
  };
}

MetricFamily collect_node_info(const NodeStatus& status) {
  Labels labels{{"node", status.node},
                {"rack", status.rack},
                {"role", std::string(get_role_name(status.role))},
                {"log_id", fmt::format("{:016x}", status.log_id)}};
  return {"rwal_node_info",
          "The identity and the role of this node.",
          MetricType::Gauge,
          {make_sample(1, std::move(labels))}};
}

MetricFamily collect_consumers(const NodeStatus& status) {
  MetricFamily family{"rwal_consumer_lsn", "The checkpoint of each consumer.", MetricType::Gauge};
  for (const Consumer& consumer : status.consumers) {
    // Release 0.1 accepted names that are not UTF-8, for which Prometheus rejects the whole response.
    Labels labels{{"consumer", consumer.name}};
    if (!is_printable_utf8(consumer.name))
      labels = {{"consumer", escape_bytes(consumer.name)}, {"escaped", "true"}};
    family.metric.push_back(make_sample(consumer.lsn.value, std::move(labels)));
  }
  return family;
}

Families collect_engines(const NodeStatus& status) {
  MetricFamily active{"rwal_engine_active", "1 if the engine has an active instance.", MetricType::Gauge};
  MetricFamily followers{"rwal_engine_current_followers", "Instances that could take over now.",
                         MetricType::Gauge};
  MetricFamily duplicates{"rwal_engine_duplicate_instances", "Instance names that several processes use.",
                          MetricType::Gauge};
  MetricFamily lags{"rwal_engine_lag_commits", "Commits that an instance has not applied.",
                    MetricType::Gauge};
  for (const EngineStatus& engine : status.engines) {
    const Labels labels{{"engine", engine.engine}};
    active.metric.push_back(make_sample(engine.count_instances(InstanceState::kActive), labels));
    followers.metric.push_back(make_sample(engine.count_instances(InstanceState::kFollowing), labels));
    duplicates.metric.push_back(make_sample(engine.list_duplicate_names().size(), labels));
    // Two processes with one name must not produce the same series twice.
    std::map<std::string, uint64_t> max_lags;
    for (const InstanceStatus& instance : engine.instances) {
      if (!instance.lsn || !is_printable_utf8(instance.instance)) continue;
      uint64_t& max_lag = max_lags[instance.instance];
      max_lag = std::max(max_lag, instance.lag_commit_count);
    }
    // Prometheus itself sets the label `instance`.
    for (const auto& [name, lag] : max_lags)
      lags.metric.push_back(make_sample(lag, {labels.front(), {"engine_instance", name}}));
  }
  return {active, followers, duplicates, lags};
}

MetricFamily collect_problems(const NodeStatus& status) {
  // A healthy node has a series too, so that a query can tell it from one that is not scraped.
  std::map<std::string, uint64_t> counts{{"cannot_fail_over", 0}};
  for (const Problem& problem : status.problems) ++counts[problem.kind];
  MetricFamily family{"rwal_problem", "The problems of each kind that `rwal status` describes.",
                      MetricType::Gauge};
  for (const auto& [kind, count] : counts) family.metric.push_back(make_sample(count, {{"kind", kind}}));
  return family;
}

MetricFamily collect_certificates(const NodeStatus& status) {
  MetricFamily family{"rwal_certificate_expiry_timestamp_seconds",
                      "The Unix time at which a certificate that this node uses or has accepted expires.",
                      MetricType::Gauge};
  for (const auto& [name, time] : status.certificate_expiry_times)
    family.metric.push_back(make_sample(time, {{"certificate", name}}));
  return family;
}

MetricFamily collect_refusals(std::map<ErrorCode, uint64_t> counts) {
  // rate() misses the first increase of a series that did not exist before.
  for (const ErrorCode reason : {ErrorCode::kOverloaded, ErrorCode::kLogFull, ErrorCode::kTooLarge,
                                 ErrorCode::kUnavailable, ErrorCode::kGenerationClosed}) {
    counts.try_emplace(reason, 0);
  }
  MetricFamily family{"rwal_refused_commits_total", "Commits that this node refused.", MetricType::Counter};
  for (const auto& [reason, count] : counts) {
    family.metric.push_back(make_sample(count, {{"reason", std::string(get_error_name(reason))}}));
  }
  return family;
}

Families collect_measurements(const NodeMeasurements& node) {
  MetricFamily round_trips{"rwal_link_round_trip_seconds", "Of the heartbeats to a peer.", MetricType::Gauge};
  MetricFamily delays{"rwal_link_stream_delay_seconds", "The round trip of batches.", MetricType::Gauge};
  MetricFamily losses{"rwal_link_loss_ratio", "Of the TCP segments to a peer.", MetricType::Gauge};
  for (const auto& [peer, link] : node.links) {
    const Labels labels{{"peer", peer}};
    round_trips.metric.push_back(make_sample(to_seconds(link.round_trip), labels));
    delays.metric.push_back(make_sample(to_seconds(link.stream_delay), labels));
    losses.metric.push_back(make_sample(link.loss_fraction, labels));
  }
  return {round_trips,
          delays,
          losses,
          make_gauge("rwal_disk_stall_seconds", "Of the pending flush, or of recurring stalls.",
                     to_seconds(node.stall_duration)),
          make_gauge("rwal_scheduling_delay_seconds", "The longest recent wait for a CPU.",
                     to_seconds(node.scheduling_delay)),
          make_gauge("rwal_thread_overloaded", "1 if a thread of the commit path is over two thirds busy.",
                     node.is_overloaded),
          {"rwal_cpu_seconds_total",
           "The CPU time of this process.",
           MetricType::Counter,
           {make_sample(static_cast<double>(std::clock()) / CLOCKS_PER_SEC)}}};
}

/// A log has one series on each replica, and six more on its primary.
Families collect_replicas(const NodeSummary& summary) {
  Families families{
      {"rwal_replica_synchronized", "1 if the replica keeps up with its primary.", MetricType::Gauge},
      {"rwal_primary_writable", "1 if the log would confirm a commit now.", MetricType::Gauge},
      {"rwal_primary_can_fail_over", "1 if the log survives the loss of any node.", MetricType::Gauge},
      {"rwal_primary_commit_lsn", "The last lsn that the log has confirmed.", MetricType::Gauge},
      {"rwal_primary_held_bytes", "The part of the log that may not be recycled.", MetricType::Gauge},
      {"rwal_primary_budget_bytes", "The log's log_budget.", MetricType::Gauge},
      {"rwal_primary_p99_latency_seconds", "Of the log's commits in the last 5 to 10 s.", MetricType::Gauge}};
  for (const ReplicaSummary& replica : summary.replicas) {
    Labels labels{{"log", replica.log_name}};
    if (replica.is_initial_log) labels.push_back({"initial", "true"});
    auto family = families.begin();
    const auto add_samples = [&](auto... values) {
      (family++->metric.push_back(make_sample(values, labels)), ...);
    };
    add_samples(replica.is_synchronized);
    if (replica.role != Role::kPrimary) continue;
    add_samples(replica.is_writable, replica.can_fail_over, replica.commit_lsn.value, replica.held_bytes,
                replica.log_budget, to_seconds(replica.p99_latency));
  }
  return families;
}

}  // namespace

std::string format_replica_metrics(const NodeSummary& summary) {
  return prometheus::TextSerializer().Serialize(collect_replicas(summary));
}

void LockFreeHistogram::record_value(uint64_t value) {
  const size_t index = value == 0 ? 0 : std::bit_width((value - 1) / first_bound_);
  counts_.at(std::min(index, kBoundCount)).fetch_add(1, std::memory_order_relaxed);
  sum_.fetch_add(value, std::memory_order_relaxed);
}

ClientMetric LockFreeHistogram::collect_metric(double divisor) const {
  ClientMetric metric;
  metric.histogram.sample_sum = static_cast<double>(sum_) / divisor;
  for (size_t index = 0; index <= kBoundCount; ++index) {
    metric.histogram.sample_count += counts_.at(index);
    const double bound =
        index < kBoundCount ? static_cast<double>(first_bound_ << index) / divisor : kInfinity;
    metric.histogram.bucket.push_back({metric.histogram.sample_count, bound});
  }
  return metric;
}

void NodeMetrics::record_committed_batch(uint64_t byte_count, uint64_t commit_count, Duration latency) {
  batch_bytes_.record_value(byte_count);
  batch_commits_.record_value(commit_count);
  commit_latency_.record_value(latency.count());
}

void NodeMetrics::record_flush(Duration latency) { flush_latency_.record_value(latency.count()); }

void NodeMetrics::record_stage(CommitStage stage, Duration latency) {
  stages_.at(static_cast<size_t>(stage)).latency.record_value(latency.count());
}

void NodeMetrics::record_volume_flush(uint64_t written_bytes, uint64_t growth_bytes, uint64_t batch_bytes) {
  volume_written_bytes_.fetch_add(written_bytes, std::memory_order_relaxed);
  volume_growth_bytes_.fetch_add(growth_bytes, std::memory_order_relaxed);
  volume_batch_bytes_.fetch_add(batch_bytes, std::memory_order_relaxed);
}

std::string NodeMetrics::format_metrics(NodeStatus status, const NodeSummary& summary) const {
  for (const ReplicaSummary& replica : summary.replicas) {
    if (!replica.is_initial_log) std::ranges::copy(replica.problems, std::back_inserter(status.problems));
  }
  Families families = collect_unlabeled_metrics(status);
  families.insert(
      families.end(),
      {make_gauge("rwal_catalog_generation", "The generation of this node's catalog.",
                  summary.catalog_generation),
       make_gauge("rwal_node_budget_bytes", "The node_budget setting.", summary.node_budget),
       make_gauge("rwal_node_used_bytes", "The part of node_budget that replicas use.", summary.used_bytes),
       make_counter("rwal_volume_written_bytes_total", "All writes to the volume.",
                    volume_written_bytes_.load()),
       make_counter("rwal_volume_prewritten_bytes_total", "The part of those writes that grew the volume.",
                    volume_growth_bytes_.load()),
       make_counter("rwal_volume_appended_bytes_total", "The size of the batches that the volume has stored.",
                    volume_batch_bytes_.load())});
  families.insert(families.end(),
                  {collect_node_info(status), collect_consumers(status), collect_problems(status),
                   collect_certificates(status), collect_refusals(status.refusal_counts)});
  std::ranges::move(collect_engines(status), std::back_inserter(families));
  std::ranges::move(collect_measurements(summary.measurements), std::back_inserter(families));
  const auto add_histogram = [&](const char* name, const char* help, const LockFreeHistogram& histogram,
                                 double divisor) {
    families.push_back({name, help, MetricType::Histogram, {histogram.collect_metric(divisor)}});
  };
  add_histogram("rwal_commit_latency_seconds",
                "From the arrival of a batch's oldest commit to its confirmation.", commit_latency_,
                Duration::period::den);
  add_histogram("rwal_flush_latency_seconds", "The duration of a flush.", flush_latency_,
                Duration::period::den);
  add_histogram("rwal_batch_bytes", "The size of a committed batch.", batch_bytes_, 1);
  add_histogram("rwal_batch_commits", "The number of commits in a committed batch.", batch_commits_, 1);
  MetricFamily& stages = families.emplace_back(MetricFamily{
      "rwal_stage_latency_seconds", "The duration of a stage of the commit path.", MetricType::Histogram});
  for (const auto& [name, latency] : stages_)
    stages.metric.emplace_back(latency.collect_metric(Duration::period::den)).label = {{"stage", name}};
  return prometheus::TextSerializer().Serialize(families) + format_replica_metrics(summary);
}

}  // namespace rwal
