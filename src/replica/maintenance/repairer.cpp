#include "replica/maintenance/repairer.h"

#include <algorithm>
#include <utility>

namespace rwal {

void Repairer::advance() {
  answer_fetches();
  const std::optional<DamagedRange>& range = log_.get_storage().damaged_range;
  if (is_writing_) return;
  if (!range) return repair_.reset();
  if (!repair_ || repair_->range != *range) {
    observer_.log(Severity::kError, "batch_index={} to {} is damaged; repairing it",
                  range->start.batch_index + 1, range->end.batch_index);
    repair_ = {*range, range->start};
  }
  if (const auto read = repair_->archive_read; read && read->has_value()) {
    repair_->archive_read.reset();
    handle_batches(std::move(**read).value_or(std::vector<Batch>{}));
  } else if (!repair_->fetch_deadline || now_ >= *repair_->fetch_deadline) {
    if (repair_->fetch_deadline) ++source_index_;
    constexpr int kMaxFetchTimeoutFactor = 256;
    if (std::exchange(repair_->is_awaiting_peer, false))
      repair_->fetch_timeout_factor = std::min(2 * repair_->fetch_timeout_factor, kMaxFetchTimeoutFactor);
    fetch_batches();
  }
}

void Repairer::handle_fetch(ConnectionId connection, const FetchBatches& fetch) {
  peer_fetches_.insert_or_assign(connection, BatchCursor(log_, loader_, fetch.first_batch_index));
}

void Repairer::handle_batches(std::vector<Batch> batches) {
  if (!repair_ || is_writing_) return;
  // A second reply to a repeated fetch.
  if (!batches.empty() && batches.front().get_index() != repair_->supplied_end.batch_index + 1) return;
  repair_->is_awaiting_peer = false;
  std::erase_if(batches,
                [&](const Batch& batch) { return batch.get_index() > repair_->range.end.batch_index; });
  if (batches.empty() || !batches.front().is_successor_of(repair_->supplied_end)) {
    // The batches supplied so far may be a peer's uncommitted tail, which no other log continues.
    if (!batches.empty()) repair_->supplied_end = repair_->range.start;
    repair_->fetch_deadline = now_ + options_.get_tick_interval();
    return;
  }
  repair_->supplied_end = batches.back().get_end();
  repair_->fetch_deadline.reset();
  repair_->archive_read.reset();
  is_writing_ = true;
  storage_.repair_range(repair_->range, std::move(batches));
}

void Repairer::handle_repair_result(const Result<void>& result) {
  is_writing_ = false;
  const DamagedRange range = repair_->range;
  if (!result) {
    observer_.log(Severity::kWarning, "repair failed and will be retried: {}", result.error().message);
  } else if (repair_->supplied_end.batch_index < range.end.batch_index) {
    return;
  } else {
    observer_.log(Severity::kInfo, "repaired batch_index={} to {}", range.start.batch_index + 1,
                  range.end.batch_index);
    ++repair_count_;
  }
  // The repair starts again if the store still reports this range after the delay.
  repair_ = {range, range.start, now_ + options_.failure_timeout};
}

void Repairer::answer_fetches() {
  for (auto fetch = peer_fetches_.begin(); fetch != peer_fetches_.end();) {
    auto batches = fetch->second.take_transfer(log_.get_end()).value_or(std::vector<Batch>{});
    if (batches.empty() && fetch->second.is_reading()) {
      ++fetch;
      continue;
    }
    // Not kBackground, because the peer's heartbeats and fences arrive on this connection.
    network_.send(fetch->first, FetchedBatches{std::move(batches)});
    fetch = peer_fetches_.erase(fetch);
  }
}

void Repairer::fetch_batches() {
  const BatchIndex index = repair_->supplied_end.batch_index + 1;
  if (log_.find_cached_batch(index) != nullptr) {
    return handle_batches(BatchCursor(log_, loader_, index).take_transfer(log_.get_end()).value());
  }
  std::vector<ConnectionId> connections;
  for (const auto& [node, peer] : peers_.get_peers()) {
    if (peer.is_connected && peer.control_connection != 0) connections.push_back(peer.control_connection);
  }
  repair_->fetch_deadline = now_ + repair_->fetch_timeout_factor * options_.failure_timeout;
  // Commits may wait for this repair, and a deleted file is still readable through its descriptor.
  const size_t source_count = connections.size() + (log_.get_storage().replay_gap ? 2 : 1);
  if (const size_t source = source_index_ % source_count; source < connections.size()) {
    network_.send(connections[source], FetchBatches{index});
    repair_->is_awaiting_peer = true;
  } else if (!repair_->archive_read) {
    repair_->archive_read =
        source > connections.size()
            ? loader_.read_store({index, kTransferBytes, ReadPriority::kCommitPath})
            : loader_.read_archive({index, kTransferBytes}, log_.get_state().get_archive_view());
    if (!repair_->archive_read) handle_batches({});
  }
}

}  // namespace rwal
