#include "simulation/scenario.h"

namespace rwal::simulation {

void add_nodes(Scenario& scenario, uint64_t node_count, uint64_t rack_count) {
  for (uint64_t index = 0; index < node_count; ++index) {
    const std::string node = fmt::format("n{}", index + 1);
    scenario.node_options.nodes.push_back({.node = node, .address = node});
    scenario.racks[node] = fmt::format("rack{}", index % rack_count + 1);
  }
}

Scenario draw_scenario(Random& random, uint64_t min_generation_count) {
  Scenario scenario;
  ReplicaOptions& options = scenario.node_options;
  const auto node_count = random.draw_element<uint64_t>({2, 3, 3, 3, 3, 3, 4, 5});
  const uint64_t rack_count = random.draw_bool(0.7) ? node_count : random.draw_integer(2, node_count);
  add_nodes(scenario, node_count, rack_count);
  options.log_id = LogId{random.draw_integer(1, UINT32_MAX)};
  scenario.segment_bytes = random.draw_element<uint64_t>({32, 32, 32, 64, 64, 128}) * kKiB;
  options.log_budget = std::max(kMiB, scenario.segment_bytes * random.draw_element<uint64_t>({16, 16, 32}));
  options.max_commit_bytes = 8 * kKiB;
  options.max_intake_bytes = random.draw_magnitude(16 * kKiB, kMiB);
  options.max_cache_bytes = random.draw_magnitude(16 * kKiB, kMiB);
  if (options.max_cache_bytes % 2 == 0) options.parallel_stream_bytes = 0;
  options.max_generation_count = std::max(min_generation_count, random.draw_magnitude(8, 64));
  options.archive_object_bytes = random.draw_magnitude(16 * kKiB, 128 * kKiB);
  options.archive_interval = random.draw_duration(100ms, 1s);
  scenario.has_archive = random.draw_bool(0.4);
  if (scenario.racks.size() > 2 && options.archive_object_bytes % 4 == 0)
    scenario.node_without_archive = scenario.racks.begin()->first;

  scenario.network_latency = random.draw_duration(20us, 3ms);
  scenario.flush_latency = random.draw_duration(100us, 4ms);
  scenario.etcd_latency = random.draw_duration(200us, 10ms);

  scenario.writer_count = random.draw_integer(1, 4);
  // In production the limit on writers ensures this: beside the generations of connected writers, of which
  // each client has two, and the three queues of `GenerationExpiry`, one entry is free for a reopening.
  while (options.max_generation_count <= 2 * scenario.writer_count + 3 * (options.max_generation_count / 8))
    ++options.max_generation_count;
  scenario.max_record_bytes = random.draw_magnitude(256, 8000);
  scenario.max_burst_interval = scenario.writer_count * random.draw_duration(40ms, 400ms);
  if (random.draw_bool(0.4)) scenario.initial_format_version = kMinFormatVersion;
  if (random.draw_bool(0.25)) scenario.max_flush_latency = 60ms;
  if (random.draw_bool(0.4))
    scenario.checkpoint_mode = random.draw_element({CheckpointMode::kOnRequest, CheckpointMode::kSmallSteps});
  if (random.draw_bool(0.25)) scenario.reread_probability = 0;
  return scenario;
}

}  // namespace rwal::simulation
