#include "replica/failover/disk_queue.h"

namespace rwal {

DiskQueue::~DiskQueue() {
  const uint64_t command_count = pending_sizes_.size();
  monitor_.discard_commands(group_, command_count, remove_commands(command_count));
}

void DiskQueue::submit_command(StorageCommand command) {
  const auto* append = std::get_if<AppendBatch>(&command);
  const auto* save = std::get_if<SaveSnapshot>(&command);
  uint64_t byte_count = append != nullptr ? append->batch.size() : 0;
  if (save != nullptr) byte_count = save->snapshot.state.size();
  if (pending_sizes_.empty()) flush_start_time_ = now_;
  pending_sizes_.push_back(byte_count);
  monitor_.record_submission(
      group_, byte_count,
      /*has_commits=*/append != nullptr && append->batch.get_header().commit_count > 0);
  storage_.submit_command(std::move(command));
}

void DiskQueue::record_completions(uint64_t command_count) {
  if (command_count == 0) return;
  RWAL_ASSERT(command_count <= pending_sizes_.size(), "command_count={} exceeds pending_count={}",
              command_count, pending_sizes_.size());
  flush_start_time_ = now_;
  monitor_.record_completions(group_, command_count, remove_commands(command_count));
}

uint64_t DiskQueue::remove_commands(uint64_t command_count) {
  uint64_t byte_count = 0;
  for (; command_count > 0; --command_count, pending_sizes_.pop_front()) byte_count += pending_sizes_.front();
  return byte_count;
}

}  // namespace rwal
