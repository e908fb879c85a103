#include "replica/service/reader_turns.h"

#include <algorithm>

namespace rwal {
namespace {

/// A full link shows a sign of congestion more often than this.
constexpr Duration kCongestionLifetime = std::chrono::seconds(2);
constexpr Duration kMinReaderQueueingDelay = std::chrono::milliseconds(2);
/// Above the minimum retransmission timeout. A dead connection delays the other readers by this much.
constexpr Duration kTurnStallTimeout = std::chrono::milliseconds(500);

}  // namespace

void ReaderTurns::handle_tick(TimePoint now, const LaggingReaders& readers) {
  std::erase_if(turns_, [&](const auto& entry) {
    const auto process = readers.find(entry.first);
    return process == readers.end() || process->second.size() < 2;
  });
  for (const auto& [process_hash, candidates] : readers) {
    if (candidates.size() < 2) continue;
    Turn& turn = turns_[process_hash];
    auto reader = std::ranges::lower_bound(candidates, turn.connection, {}, &LaggingReader::connection);
    if (reader != candidates.end() && reader->connection == turn.connection) {
      // Without congestion the turns restrict nobody, and only select the connection that is measured.
      turn.is_draining = !has_drained(now, turn, *reader);
      if (turn.is_draining && is_congested(*reader)) turn.congestion_time = now;
      if (turn.congestion_time < now - kCongestionLifetime) turn.congestion_time.reset();
      if (turn.is_draining) continue;
      ++reader;
    }
    if (reader == candidates.end()) reader = candidates.begin();
    turn.connection = reader->connection;
    turn.is_draining = false;
    turn.progress_time = now;
    turn.acknowledged_bytes =
        subtract_saturating(reader->sent_bytes, network_.get_unacknowledged_bytes(reader->connection));
  }
}

bool ReaderTurns::may_send(size_t process_hash, ConnectionId connection) const {
  const auto turn = turns_.find(process_hash);
  return turn == turns_.end() || !turn->second.congestion_time ||
         (turn->second.connection == connection && !turn->second.is_draining);
}

bool ReaderTurns::has_drained(TimePoint now, Turn& turn, const LaggingReader& reader) {
  const uint64_t remaining_bytes = network_.get_unacknowledged_bytes(reader.connection);
  const uint64_t acknowledged_bytes = subtract_saturating(reader.sent_bytes, remaining_bytes);
  const uint64_t tick_bytes =
      subtract_saturating(acknowledged_bytes, std::exchange(turn.acknowledged_bytes, acknowledged_bytes));
  if (tick_bytes > 0) turn.progress_time = now;
  return remaining_bytes <= tick_bytes || now - turn.progress_time >= kTurnStallTimeout;
}

bool ReaderTurns::is_congested(const LaggingReader& reader) {
  const SegmentCounts counts = network_.get_segment_counts(reader.connection);
  return counts.lost_count > std::exchange(*reader.lost_count, counts.lost_count) ||
         counts.queueing_delay >= kMinReaderQueueingDelay;
}

}  // namespace rwal
