#pragma once

#include <map>
#include <string>

#include "format/format_version.h"
#include "replica/log/replica_options.h"
#include "simulation/context.h"
#include "storage/volume/volume.h"

namespace rwal::simulation {

/// When and how far the consumer checkpoints.
enum class CheckpointMode : uint8_t { kPeriodic, kOnRequest, kSmallSteps };

/// The cluster and the load of one seed.
struct Scenario {
  ReplicaOptions node_options;               ///< Without the fields that differ between nodes.
  std::map<std::string, std::string> racks;  ///< By node.
  uint64_t segment_bytes = 0;
  uint32_t initial_format_version = kMaxFormatVersion;
  bool has_archive = false;
  std::string node_without_archive;  ///< Lacks `archive_url`, unless it is empty.

  VolumeOptions volume_options;  ///< Without a `node_budget`, the nodes host only the initial log.
  /// If it is set, the nodes read and change the catalog, so that their controller moves replicas.
  std::optional<Duration> replacement_delay;
  /// If it is set, it limits the catch-ups of catalog logs, however few logs are active.
  std::optional<uint64_t> catch_up_rate;

  Duration network_latency{};
  Duration flush_latency{};
  /// If it is not zero, each disk has its own latency between `flush_latency` and this one.
  Duration max_flush_latency{};
  Duration etcd_latency{};

  size_t writer_count = 0;
  uint64_t max_record_bytes = 0;
  Duration max_burst_interval{};  ///< Of each writer.
  CheckpointMode checkpoint_mode = CheckpointMode::kPeriodic;
  double reread_probability = 0.03;  ///< Of each step of the consumer.
};

/// Adds the nodes n1, n2, ..., and assigns the racks in turn.
void add_nodes(Scenario& scenario, uint64_t node_count, uint64_t rack_count);
Scenario draw_scenario(Random& random, uint64_t min_generation_count = 0);

}  // namespace rwal::simulation
