#include "simulation/simulated_disk.h"

#include <algorithm>

#include "storage/log/segment.h"

namespace rwal::simulation {

SimulatedDisk::SimulatedDisk(World& world)
    : world_(world),
      files_(world.random.draw_seed()),
      volume_files_(world.scenario.volume_options.node_budget > 0 ? world.random.draw_seed() : 0) {
  if (world.scenario.max_flush_latency > flush_latency_)
    flush_latency_ = world.random.draw_duration(flush_latency_, world.scenario.max_flush_latency);
}

Duration SimulatedDisk::draw_latency() {
  const TimePoint now = world_.get_time();
  const Duration latency = std::max<Duration>(now < slowdown_end_ ? 20ms : 0ms, flush_latency_);
  return std::max(Duration{}, stall_end_ - now) + world_.random.draw_duration(latency, 3 * latency);
}

void SimulatedDisk::fill_for(Duration duration) {
  files_.set_capacity(files_.get_total_bytes() + world_.random.draw_index(2 * world_.scenario.segment_bytes));
  world_.scheduler.schedule(duration, [this] { files_.set_capacity(UINT64_MAX); });
}

void SimulatedDisk::heal() {
  stall_end_ = slowdown_end_ = {};
  files_.set_capacity(UINT64_MAX);
}

void SimulatedDisk::flip_volume_bit() {
  if (!Volume::exists(volume_files_).value_or(false)) return;
  std::string& bytes = volume_files_.get_bytes(kVolumeName);
  // Most of the file is prewritten space that nothing reads.
  uint64_t offset = world_.random.draw_index(bytes.size());
  for (int count = 0; count < 1000 && bytes[offset] == 0; ++count)
    offset = world_.random.draw_index(bytes.size());
  bytes[offset] =
      static_cast<char>(static_cast<uint8_t>(bytes[offset]) ^ (1U << world_.random.draw_index(8)));
  world_.trace("flipped a bit of the volume at byte_offset={}", offset);
  world_.count_event("fault.volume_bit_flip");
  was_volume_damaged_ = has_flipped_volume_bit_ = true;
}

void SimulatedDisk::replace_volume(const MemoryFileSystem::Image& image) {
  volume_files_.restore_image(image);
  was_volume_damaged_ = true;
}

void SimulatedDisk::flip_bit() {
  if (draw_volume()) return flip_volume_bit();
  const std::optional<std::string> name = draw_file_name(world_.random.draw_bool(0.15) ? "snapshot" : "");
  if (!name || files_.get_bytes(*name).empty()) return;
  std::string& bytes = files_.get_bytes(*name);
  // Headers and small batches are at the start of a block.
  const uint64_t block_offset = round_down_to_block(world_.random.draw_index(bytes.size()));
  const uint64_t offset = block_offset + world_.random.draw_magnitude(1, kBlockBytes) - 1;
  bytes[offset] =
      static_cast<char>(static_cast<uint8_t>(bytes[offset]) ^ (1U << world_.random.draw_index(8)));
  world_.trace("flipped a bit of file={} at byte_offset={}", *name, offset);
  condition_ = Condition::kDamaged;
}

void SimulatedDisk::delete_segment() {
  if (const auto name = draw_file_name("segment-")) delete_file(*name);
}

void SimulatedDisk::delete_all_segments() {
  for (const std::string& name : list_files("segment-")) delete_file(name);
}

bool SimulatedDisk::has_deleted_file() {
  for (const std::string& name : list_files("")) deleted_names_.erase(name);
  return !deleted_names_.empty();
}

bool SimulatedDisk::is_extra_segment(const std::string& name) const {
  // Two segments of the budget are left for a repair and the snapshots.
  return parse_segment_name(name).value_or(0) + 2 >=
         world_.scenario.node_options.log_budget / world_.scenario.segment_bytes;
}

void SimulatedDisk::check_budget(const std::string& node, bool is_reserve_exhausted) {
  const auto names = list_files("segment-");
  const bool has_extra_segment =
      std::ranges::any_of(names, [&](const std::string& name) { return is_extra_segment(name); });
  // A deleted segment is still in the log, so its allowance returns when a repair recreates its file.
  for (const std::string& name : names) was_reserve_exhausted_ |= deleted_extra_names_.erase(name) > 0;
  was_reserve_exhausted_ = is_reserve_exhausted || (was_reserve_exhausted_ && has_extra_segment);
  // The figures are those of docs/deployment.md and docs/reference.md, and independent of the node's code.
  // The documented 20 MiB would exceed a simulated budget. They stand for the reserve in whole segments.
  const uint64_t log_budget = world_.scenario.node_options.log_budget;
  const uint64_t segment_bytes = world_.scenario.segment_bytes;
  const uint64_t reserve_bytes = std::max(log_budget, 4 * kMiB) * 5 / 128;
  uint64_t max_bytes = log_budget;
  if (has_extra_segment && was_reserve_exhausted_)
    max_bytes += std::min(20 * kMiB, (reserve_bytes + segment_bytes - 1) / segment_bytes * segment_bytes);
  // The two snapshot files have the documented 5%. The limits of their tables are not scaled to the budget,
  // so they can also outgrow their prewritten size, up to a limit that a table that grows with the log
  // exceeds.
  constexpr uint64_t kMaxSnapshotBytes = 256 * kKiB;
  const uint64_t prewritten_bytes = round_down_to_block(log_budget / 25 - 2 * kBlockBytes);
  uint64_t snapshot_bytes = 0;
  uint64_t growth_bytes = 0;
  for (const std::string& name : list_files("snapshot")) {
    if (name != "snapshot-0" && name != "snapshot-1") continue;
    const uint64_t file_bytes = std::min<uint64_t>(files_.get_bytes(name).size(), kMaxSnapshotBytes);
    snapshot_bytes += file_bytes;
    growth_bytes += subtract_saturating(file_bytes, prewritten_bytes);
  }
  max_bytes += std::min(snapshot_bytes, log_budget / 20 + growth_bytes);
  const uint64_t total_bytes = files_.get_total_bytes();
  if (total_bytes <= max_bytes) return;
  std::string sizes;
  for (const std::string& name : list_files(""))
    sizes += fmt::format(" {}={}", name, files_.get_bytes(name).size());
  throw Violation(fmt::format("budget: node={} uses total_bytes={}, expected at most {}:{}", node,
                              total_bytes, max_bytes, sizes));
}

void SimulatedDisk::delete_file(const std::string& name) {
  files_.delete_file(name);
  if (!is_extra_segment(name)) deleted_names_.insert(name);  // A node does not recreate the others.
  if (is_extra_segment(name) && was_reserve_exhausted_) deleted_extra_names_.insert(name);
  world_.trace("deleted file={}", name);
  condition_ = Condition::kDamaged;
}

void SimulatedDisk::replace_files(const Image& image) {
  was_reserve_exhausted_ = image.was_reserve_exhausted;
  files_.restore_image(image.files);
  condition_ = Condition::kDamaged;
}

std::vector<std::string> SimulatedDisk::list_files(std::string_view prefix) {
  std::vector<std::string> names = files_.list_files().value();
  std::erase_if(names, [&](const std::string& name) { return !name.starts_with(prefix); });
  return names;
}

std::optional<std::string> SimulatedDisk::draw_file_name(std::string_view prefix) {
  const std::vector<std::string> names = list_files(prefix);
  if (names.empty()) return std::nullopt;
  return names[world_.random.draw_index(names.size())];
}

}  // namespace rwal::simulation
