#include "unit/volume/volume_model.h"

#include <gtest/gtest.h>

#include "storage/log/metadata_files.h"

namespace rwal {

Result<void> ModelLog::restore_snapshot(const Snapshot& snapshot) {
  recovered = {snapshot.applied, snapshot.applied, snapshot.trimmed, std::string(snapshot.state.view())};
  return {};
}

void ModelLog::replay_batch(const Batch& batch) {
  EXPECT_TRUE(batch.is_successor_of(recovered.end));
  recovered.end = batch.get_end();
}

LogPosition ModelLog::get_position(uint64_t index) const {
  if (index == 0) return {};
  LogPosition position = select_later(get_submitted().end, get_submitted().applied);
  while (position.batch_index.value > index) {
    const BatchHeader& header = batches.at({position.batch_index, position.checksum}).get_header();
    position = batches.at({header.batch_index - 1, header.previous_checksum}).get_end();
  }
  return position;
}

std::vector<Batch> ModelLog::list_batches(const LogPosition& start, const LogPosition& end) const {
  std::vector<Batch> result;
  for (std::pair key(end.batch_index, end.checksum); key.first > start.batch_index;) {
    const BatchHeader& header = result.emplace_back(batches.at(key)).get_header();
    key = {header.batch_index - 1, header.previous_checksum};
  }
  std::ranges::reverse(result);
  return result;
}

Result<void> VolumeModel::open_volume() {
  volume.reset();
  for (auto& [id, log] : logs) log.handle = 0;
  ++options.random_seed;
  RWAL_ASSIGN_OR_RETURN(volume, Volume::open(files, options));
  return {};
}

bool VolumeModel::open_log(uint64_t id, uint64_t log_budget) {
  ModelLog& log = logs[id];
  if (log.log_budget == 0) log.log_budget = log_budget;
  log.handle = ++last_handle_;
  log.recovered = {};
  EXPECT_TRUE(
      volume->open_store(log.handle, {LogId{id}, fmt::format("log-{}", id), "entry"}, log.log_budget));
  EXPECT_TRUE(volume->replay_store(log.handle, log));
  auto [state, tail_damage] = volume->start_store(log.handle);
  log.state = std::move(state);
  log.tail_damage = tail_damage;
  EXPECT_EQ(select_later(log.state.durable_end, log.recovered.applied), log.recovered.end);
  log.recovered.end = log.state.durable_end;
  const bool is_expected = std::ranges::count(log.versions, log.recovered) > 0;
  log.versions = {log.recovered};
  return is_expected;
}

void VolumeModel::close_log(uint64_t id) { volume->close_store(std::exchange(logs.at(id).handle, 0)); }

void VolumeModel::expect_recovery() {
  const Result<void> result = open_volume();
  ASSERT_TRUE(result) << result.error().message;
  for (const auto& [id, log] : logs) {
    const BatchIndex durable_index = log.get_durable().end.batch_index;
    ASSERT_TRUE(open_log(id)) << "log " << id << " ends at " << log.state.durable_end.batch_index.value
                              << ", and was durable through " << durable_index.value;
    ASSERT_FALSE(log.tail_damage || log.state.damaged_range || log.state.needs_snapshot) << "log " << id;
    ASSERT_NO_FATAL_FAILURE(expect_batches(id));
  }
}

void VolumeModel::expect_power_loss_recovery() {
  files.lose_power();
  expect_recovery();
}

void VolumeModel::expect_batches(uint64_t id) {
  const ModelLog& log = logs.at(id);
  LogPosition end = log.get_durable().trimmed;
  while (end != log.get_durable().end) {
    const auto batches = volume->read_batches(log.handle, {end.batch_index + 1, end.offset % 100'000});
    ASSERT_TRUE(batches) << "log " << id << ": " << batches.error().message;
    for (const Batch& batch : *batches) {
      ASSERT_TRUE(batch.is_successor_of(end));
      end = batch.get_end();
    }
  }
  EXPECT_EQ(volume->read_batches(log.handle, {end.batch_index + 1}).error().code, ErrorCode::kNotFound);
}

Batch VolumeModel::create_next_batch(ModelLog& log, const LogPosition& previous, size_t record_bytes) {
  std::string record = fmt::format("record {}", ++generated_count_);
  record.resize(std::max(record.size(), record_bytes), static_cast<char>('a' + generated_count_ % 26));
  const Batch batch = create_batch(previous, record, log.get_submitted().applied.batch_index);
  return log.batches[{batch.get_index(), batch.get_end().checksum}] = batch;
}

void VolumeModel::append_batch(uint64_t id, size_t record_bytes, bool is_background) {
  ModelLog& log = logs.at(id);
  ModelLog::Version version = log.get_submitted();
  // A log that is behind its snapshot continues with the batches that lead there.
  const Batch batch = version.end.batch_index < version.applied.batch_index
                          ? log.list_batches(version.end, version.applied).front()
                          : create_next_batch(log, version.end, record_bytes);
  version.end = batch.get_end();
  submit_command(log, AppendBatch{batch, is_background}, version);
}

void VolumeModel::truncate_log(uint64_t id, uint64_t end_index) {
  ModelLog& log = logs.at(id);
  ModelLog::Version version = log.get_submitted();
  version.end = log.get_position(end_index);
  submit_command(log, TruncateLog{version.end}, version);
}

void VolumeModel::save_snapshot(uint64_t id, uint64_t applied_index, uint64_t trimmed_index,
                                size_t state_bytes) {
  ModelLog& log = logs.at(id);
  ModelLog::Version version = log.get_submitted();
  LogPosition last = select_later(version.end, version.applied);
  while (last.batch_index.value < applied_index) last = create_next_batch(log, last, 100).get_end();
  const auto find_position = [&](uint64_t index) {
    return index == 0 ? LogPosition{}
                      : log.list_batches({.batch_index = BatchIndex{index - 1}}, last).front().get_end();
  };
  version.applied = find_position(applied_index);
  version.trimmed = find_position(trimmed_index);
  version.end = select_later(version.end, version.trimmed);
  version.snapshot_state = fmt::format("state {}", ++generated_count_);
  version.snapshot_state.resize(state_bytes, 's');
  submit_command(log, SaveSnapshot{{version.applied, version.trimmed, SharedBytes(version.snapshot_state)}},
                 version);
}

void VolumeModel::probe_disk(uint64_t id) {
  submit_command(logs.at(id), ProbeDisk{}, logs.at(id).get_submitted());
}

void VolumeModel::submit_command(ModelLog& log, StorageCommand command, ModelLog::Version result) {
  log.versions.push_back(std::move(result));
  StoreCommand submitted{log.handle, std::move(command)};
  volume->submit_commands({&submitted, 1});
}

ModelLog& VolumeModel::complete_commands(StoreHandle handle, uint64_t count, const LogPosition& durable_end) {
  ModelLog& log =
      std::ranges::find(logs, handle, [](const auto& entry) { return entry.second.handle; })->second;
  log.versions.erase(log.versions.begin(), log.versions.begin() + static_cast<ptrdiff_t>(count));
  EXPECT_EQ(durable_end, log.get_durable().end);
  return log;
}

bool VolumeModel::flush_once(uint64_t max_bytes, uint64_t share_bytes) {
  return handle_flush_result(volume->flush({max_bytes, share_bytes}));
}

bool VolumeModel::overlap_flush(uint64_t max_bytes) {
  const bool is_started =
      volume->prepare_flush({max_bytes}) && finish_flush() && volume->start_flush(/*is_asynchronous=*/true);
  EXPECT_TRUE(is_started || files.has_failed());
  return is_started;
}

bool VolumeModel::finish_flush() { return handle_flush_result(volume->finish_flush()); }

bool VolumeModel::handle_flush_result(Result<FlushResult> result) {
  if (!result) {
    EXPECT_TRUE(files.has_failed()) << result.error().message;
    return false;
  }
  last_flush = std::move(*result);
  for (const auto& [handle, command_count, progress] : last_flush.advances)
    complete_commands(handle, command_count, progress.durable_end).state.durable_end = progress.durable_end;
  for (const StoreProgress& progress : last_flush.stores) {
    ModelLog& log = complete_commands(progress.handle, progress.command_count, progress.state.durable_end);
    log.state = progress.state;
    if (progress.repair_result) log.repair_result = progress.repair_result;
  }
  return true;
}

bool VolumeModel::flush_all() {
  for (bool has_grown = true; (has_grown && volume->needs_growth()) || volume->has_pending_work();) {
    if (has_grown) {
      const Result<bool> result = volume->grow_file();
      if (!result) return false;
      has_grown = *result;
    }
    if (!flush_once()) return false;
  }
  return true;
}

size_t VolumeModel::repair_log(uint64_t id) {
  ModelLog& log = logs.at(id);
  size_t range_count = 0;
  for (flush_all(); log.state.damaged_range && range_count < 100; ++range_count) {
    const DamagedRange range = *log.state.damaged_range;
    volume->repair_range(log.handle, range, log.list_batches(range.start, range.end));
    if (!flush_all()) break;
    EXPECT_TRUE(std::exchange(log.repair_result, std::nullopt).value());
  }
  return range_count;
}

void VolumeModel::scrub_volume() {
  const uint64_t step_count = 2 * logs.size() + files.get_bytes(kVolumeName).size() / options.extent_bytes;
  for (uint64_t count = 0; count < step_count; ++count) ASSERT_TRUE(volume->scrub_step());
  flush_all();
}

std::vector<size_t> VolumeModel::find_copies(std::string_view bytes) {
  std::vector<size_t> offsets;
  const std::string& content = files.get_bytes(kVolumeName);
  for (size_t offset = content.find(bytes); offset != std::string::npos;
       offset = content.find(bytes, offset + 1))
    offsets.push_back(offset);
  return offsets;
}

std::vector<size_t> VolumeModel::find_batch(uint64_t id, uint64_t index) {
  const ModelLog& log = logs.at(id);
  const Batch& batch = log.batches.at({BatchIndex{index}, log.get_position(index).checksum});
  return find_copies(batch.get_bytes().view().substr(0, 32));
}

void VolumeModel::flip_byte(size_t offset) {
  char& byte = files.get_bytes(kVolumeName).at(offset);
  byte = static_cast<char>(~byte);
}

RecoveredVolume VolumeModel::read_stored_volume() {
  return recover_volume(*files.open_file(kVolumeName).value()).value();
}

}  // namespace rwal
