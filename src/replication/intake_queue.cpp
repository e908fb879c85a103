#include "replication/intake_queue.h"

#include <algorithm>

namespace rwal {
namespace {

constexpr uint64_t kQuantumBytes = 8 * kKiB;
/// The memory that a queued frame uses beyond its commits.
constexpr uint64_t kOverheadBytes = 256;

uint64_t get_memory_bytes(const QueuedCommits& queued) {
  return queued.commits.commits.size() + kOverheadBytes;
}

}  // namespace

bool IntakeQueue::has_space(ConnectionId connection, uint64_t byte_count, uint64_t writer_count) const {
  const uint64_t half_bytes = max_bytes_ / 2;
  if (bytes_ < half_bytes) return true;
  const auto backlog = backlogs_.find(connection);
  const uint64_t queued_bytes = backlog == backlogs_.end() ? 0 : backlog->second->bytes;
  return bytes_ + byte_count <= max_bytes_ && queued_bytes + byte_count <= half_bytes / writer_count;
}

void IntakeQueue::push(QueuedCommits queued) {
  const auto [entry, is_new] = backlogs_.try_emplace(queued.connection);
  if (is_new) entry->second = round_.insert(round_.end(), {.deficit_bytes = kQuantumBytes});
  entry->second->bytes += get_memory_bytes(queued);
  bytes_ += get_memory_bytes(queued);
  entry->second->queue.push_back(std::move(queued));
}

QueuedCommits IntakeQueue::pop() {
  while (round_.front().deficit_bytes < round_.front().queue.front().commits.commits.size()) {
    round_.front().deficit_bytes += kQuantumBytes;
    round_.splice(round_.end(), round_, round_.begin());
  }
  Backlog& backlog = round_.front();
  QueuedCommits queued = std::move(backlog.queue.front());
  backlog.queue.pop_front();
  backlog.deficit_bytes -= queued.commits.commits.size();
  backlog.bytes -= get_memory_bytes(queued);
  bytes_ -= get_memory_bytes(queued);
  if (backlog.queue.empty()) remove_connection(queued.connection);
  return queued;
}

std::list<QueuedCommits> IntakeQueue::remove_connection(ConnectionId connection) {
  const auto entry = backlogs_.extract(connection);
  if (!entry) return {};
  Backlog backlog = std::move(*entry.mapped());
  round_.erase(entry.mapped());
  bytes_ -= backlog.bytes;
  return std::move(backlog.queue);
}

std::vector<ConnectionId> IntakeQueue::list_connections_due_by(TimePoint time) const {
  std::vector<ConnectionId> connections;
  for (const Backlog& backlog : round_) {
    if (std::any_of(backlog.queue.begin(), backlog.queue.end(),
                    [&](const QueuedCommits& queued) { return queued.refusal_time <= time; })) {
      connections.push_back(backlog.queue.front().connection);
    }
  }
  return connections;
}

}  // namespace rwal
