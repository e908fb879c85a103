#include "server/storage_service.h"

namespace rwal {
namespace {

using Clock = std::chrono::steady_clock;

constexpr uint64_t kIdlePrewriteBytes = 4 * kMiB;
/// Under load a flush can wait behind one step. Smaller steps could not keep up with peak traffic.
constexpr uint64_t kLoadedPrewriteBytes = 512 * kKiB;
/// Each attempt to prewrite on a full file system can write most of a segment before it fails.
constexpr Duration kNoSpaceRetryInterval = std::chrono::milliseconds(500);

/// Commits use only prewritten space, so this exceeds the reserved space plus the batches in flight.
uint64_t get_prewrite_target_bytes(const StorageState& state) {
  return std::min(state.capacity_bytes / 8, 256 * kMiB) + 2 * state.segment_bytes;
}

}  // namespace

Result<void> StorageService::recover_log(FileSystem& files, const LogStoreOptions& options) {
  RWAL_ASSIGN_OR_RETURN(store_, LogStore::open(files, options, driver_.get_recovery_handler()));
  return {};
}

void StorageService::start_node() {
  driver_.access_node(
      [&](Node& node) { node.start(Clock::now(), store_->get_state(), store_->get_tail_damage()); });
}

void StorageService::schedule_maintenance(Role role) {
  pacer_.update_load(Clock::now(), /*is_member=*/role == Role::kPrimary || role == Role::kStandby);
  if (!is_maintenance_pending_.exchange(true))
    maintenance_thread_.submit_item([this] { run_maintenance_step(); });
}

Result<std::vector<Batch>> StorageService::read_paced(const ReadRequest& request) {
  // The wait precedes the next read, so it overlaps the delivery of this one.
  thread_local TimePoint next_read_time;
  std::this_thread::sleep_until(next_read_time);
  const TimePoint start_time = Clock::now();
  RWAL_ASSIGN_OR_RETURN(std::vector<Batch> batches, store_->read_batches(request));
  uint64_t byte_count = 0;
  for (const Batch& batch : batches) byte_count += batch.size();
  next_read_time = start_time + pacer_.get_transfer_time(byte_count);
  return batches;
}

void StorageService::submit_command(StorageCommand command) {
  if (const auto* append = std::get_if<AppendBatch>(&command)) pacer_.record_append(append->batch.size());
  flush_thread_.submit_item(std::move(command));
}

void StorageService::read_batches(uint64_t read_id, const ReadRequest& request) {
  read_thread_.submit_item([=, this] {
    auto batches = read_paced(request);
    driver_.deliver_events([&](Node& node) { node.handle_read_result(read_id, std::move(batches)); });
  });
}

void StorageService::repair_range(const DamagedRange& range, std::vector<Batch> batches) {
  maintenance_thread_.submit_item([this, range, batches = std::move(batches)] {
    const Result<void> result = store_->repair_range(range, batches);
    report_progress(0);
    driver_.deliver_events([&](Node& node) { node.handle_repair_result(result); });
  });
}

size_t StorageService::execute_commands(std::span<const StorageCommand> commands) {
  const TimePoint start_time = Clock::now();
  const Result<size_t> command_count = store_->execute_commands(commands);
  if (!command_count && command_count.error().code == ErrorCode::kNoSpace) {
    logger_.log_rate_limited_warning("waiting for disk space: " + command_count.error().message);
    std::this_thread::sleep_for(kNoSpaceRetryInterval);
    return 0;
  }
  if (!command_count)
    logger_.exit_process(EXIT_FAILURE, "cannot write the log: " + command_count.error().message);
  record_flush_(Clock::now() - start_time);
  // The next flush must not wait for confirmations to be sent.
  driver_.post_task([this, count = *command_count] { report_progress(count); });
  return *command_count;
}

void StorageService::run_maintenance_step() {
  if (prewrite_if_due()) {
    maintenance_thread_.submit_item([this] { run_maintenance_step(); });
  } else {
    scrub_if_due();
    is_maintenance_pending_ = false;
  }
  report_progress(0);
}

void StorageService::scrub_if_due() {
  const TimePoint start_time = Clock::now();
  if (start_time < scrub_time_) return;
  if (const auto result = store_->scrub_step(); !result)
    logger_.log_rate_limited_warning("cannot scrub the log: " + result.error().message);
  scrub_time_ = start_time + pacer_.get_scrub_interval(Clock::now() - start_time);
}

bool StorageService::prewrite_if_due() {
  const bool is_under_load = pacer_.is_under_load();
  const StorageState state = store_->get_state();
  if (Clock::now() < prewrite_retry_time_ ||
      (is_under_load && state.get_writable_bytes() >= get_prewrite_target_bytes(state)))
    return false;
  const Result<bool> has_written =
      store_->prepare_step(is_under_load ? kLoadedPrewriteBytes : kIdlePrewriteBytes);
  if (!has_written)
    logger_.exit_process(EXIT_FAILURE, "cannot prewrite a segment: " + has_written.error().message);
  if (!*has_written && state.is_file_system_full) prewrite_retry_time_ = Clock::now() + kNoSpaceRetryInterval;
  return *has_written;
}

void StorageService::report_progress(uint64_t command_count) {
  // Taking the state under the node's mutex keeps the states of different threads in order.
  driver_.deliver_events(
      [&](Node& node) { node.handle_storage_progress(command_count, store_->get_state()); });
}

}  // namespace rwal
