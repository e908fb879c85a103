#include "replica/service/intake_queue.h"

#include <algorithm>
#include <queue>

namespace rwal {
namespace {

/// The memory that a queued frame uses beyond its commits.
constexpr uint64_t kOverheadBytes = 320;

/// Pairs of a byte count and an id, the largest first.
using BacklogHeap = std::priority_queue<std::pair<uint64_t, uint64_t>>;

uint64_t get_memory_bytes(const QueuedCommits& queued) {
  return queued.commits.commits.size() + kOverheadBytes;
}

BacklogHeap create_backlog_heap(const auto& backlogs) {
  BacklogHeap heap;
  for (const auto& [id, backlog] : backlogs) {
    if (backlog.bytes > 0) heap.emplace(backlog.bytes, id);
  }
  return heap;
}

}  // namespace

void IntakeQueue::push(QueuedCommits queued) {
  const SessionId session = queued.session;
  ClientBacklog& client = clients_[session.client];
  WriterBacklog& writer = client.writers[session.writer];
  if (client.bytes == 0) schedule_.start_waiting(session.client);
  if (writer.bytes == 0) client.schedule.start_waiting(session.writer);
  for (uint64_t* bytes : {&writer.bytes, &client.bytes, &bytes_}) *bytes += get_memory_bytes(queued);
  node_usage_.set_bytes(bytes_);
  refusal_times_.emplace_hint(refusal_times_.end(), queued.refusal_time, session);
  writer.queue.push_back(std::move(queued));
}

QueuedCommits IntakeQueue::pop() {
  ClientBacklog& client = clients_.at(schedule_.get_next_flow());
  WriterBacklog& writer = client.writers.at(client.schedule.get_next_flow());
  QueuedCommits queued = std::move(writer.queue.front());
  writer.queue.pop_front();
  release_run(client, writer, queued);
  schedule_.charge_next_flow(queued.commits.commits.size(), client.bytes > 0);
  client.schedule.charge_next_flow(queued.commits.commits.size(), writer.bytes > 0);
  return queued;
}

QueuedCommits IntakeQueue::pop_earliest() {
  const SessionId session = get_earliest_session();
  ClientBacklog& client = clients_.at(session.client);
  WriterBacklog& writer = client.writers.at(session.writer);
  QueuedCommits queued = std::move(writer.queue.front());
  writer.queue.pop_front();
  release_run(client, writer, queued);
  if (writer.bytes == 0) client.schedule.stop_waiting(session.writer);
  if (client.bytes == 0) schedule_.stop_waiting(session.client);
  return queued;
}

std::list<QueuedCommits> IntakeQueue::take_commits(SessionId session) {
  const auto entry = clients_.find(session.client);
  if (entry == clients_.end() || !entry->second.writers.contains(session.writer)) return {};
  ClientBacklog& client = entry->second;
  WriterBacklog& writer = client.writers.at(session.writer);
  for (const QueuedCommits& queued : writer.queue) release_run(client, writer, queued);
  client.schedule.stop_waiting(session.writer);
  if (client.bytes == 0) schedule_.stop_waiting(session.client);
  return std::exchange(writer.queue, {});
}

void IntakeQueue::remove_session(SessionId session) {
  take_commits(session);
  const auto entry = clients_.find(session.client);
  if (entry == clients_.end()) return;
  entry->second.writers.erase(session.writer);
  entry->second.schedule.remove_flow(session.writer);
  if (!entry->second.writers.empty()) return;
  clients_.erase(entry);
  schedule_.remove_flow(session.client);
}

std::vector<SessionId> IntakeQueue::list_excess_sessions() const {
  if (bytes_ <= max_bytes_) return {};
  std::vector<SessionId> sessions;
  BacklogHeap clients = create_backlog_heap(clients_);
  std::unordered_map<uint64_t, BacklogHeap> writers_by_client;
  // Freeing an eighth of the space at a time amortizes the cost of the heaps.
  for (uint64_t remaining_bytes = bytes_; remaining_bytes > max_bytes_ - max_bytes_ / 8;) {
    const auto [client_bytes, client] = clients.top();
    clients.pop();
    BacklogHeap& writers = writers_by_client[client];
    if (writers.empty()) writers = create_backlog_heap(clients_.at(client).writers);
    const auto [writer_bytes, writer] = writers.top();
    writers.pop();
    sessions.push_back({client, writer});
    clients.emplace(client_bytes - writer_bytes, client);
    remaining_bytes -= writer_bytes;
  }
  return sessions;
}

std::vector<IntakeBacklog> IntakeQueue::list_backlogs() const {
  std::vector<IntakeBacklog> backlogs;
  for (const auto& [client, client_backlog] : clients_) {
    for (const auto& [writer, backlog] : client_backlog.writers) {
      if (backlog.bytes > 0)
        backlogs.push_back({.client = client, .writer = writer, .byte_count = backlog.bytes});
    }
  }
  return backlogs;
}

uint64_t IntakeQueue::compute_writer_share(uint64_t client, uint64_t total_bytes) const {
  const auto entry = clients_.find(client);
  if (entry == clients_.end() || entry->second.bytes == 0)
    return total_bytes / std::max<uint64_t>(1, schedule_.get_waiting_count());
  return total_bytes / schedule_.get_waiting_count() / entry->second.schedule.get_waiting_count();
}

bool IntakeQueue::has_light_writer() const {
  return schedule_.has_light_flow() || (schedule_.get_waiting_count() == 1 &&
                                        clients_.at(schedule_.get_next_flow()).schedule.has_light_flow());
}

void IntakeQueue::release_run(ClientBacklog& client, WriterBacklog& writer, const QueuedCommits& queued) {
  for (uint64_t* bytes : {&writer.bytes, &client.bytes, &bytes_}) *bytes -= get_memory_bytes(queued);
  node_usage_.set_bytes(bytes_);
  refusal_times_.erase(refusal_times_.find({queued.refusal_time, queued.session}));
}

}  // namespace rwal
