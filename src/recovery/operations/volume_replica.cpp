#include "recovery/operations/volume_replica.h"

#include <algorithm>

#include "archive/format/object_catalog.h"

namespace rwal {
namespace {

/// The first request replays the store.
constexpr Duration kStoreRequestTimeout = std::chrono::seconds(60);

}  // namespace

Result<StoppedReplicaPart> VolumeReplica::read_part(BatchIndex start_index) const {
  return extract_response<StoppedReplicaPart>(cluster_.call_node(
      address_, ReadStoppedReplica{log_name_, log_id_, start_index}, kStoreRequestTimeout));
}

Result<Batch> VolumeReplica::read_batch(BatchIndex index) const {
  RWAL_ASSIGN_OR_RETURN(StoppedReplicaPart part, read_part(index));
  SharedBytes bytes(std::move(part.bytes));
  return Batch::consume(bytes);
}

Result<void> VolumeReplica::scan_batches(
    LogPosition& position, BatchIndex last_index,
    const std::function<Result<void>(std::span<const Batch>)>& visit) const {
  while (position.batch_index < last_index) {
    RWAL_ASSIGN_OR_RETURN(StoppedReplicaPart part, read_part(position.batch_index + 1));
    std::vector<Batch> batches;
    LogPosition end = position;
    for (SharedBytes bytes(std::move(part.bytes)); end.batch_index < last_index;) {
      RWAL_ASSIGN_OR_RETURN(batches.emplace_back(), Batch::consume(bytes));
      if (!batches.back().is_successor_of(end)) {
        return make_error(ErrorCode::kCorruption, "batch_index={} does not continue batch_index={}",
                          batches.back().get_index(), end.batch_index);
      }
      end = batches.back().get_end();
      if (bytes.empty()) break;
    }
    RWAL_RETURN_IF_ERROR(visit(batches));
    position = end;
  }
  return {};
}

Result<StoredLog> VolumeReplica::read_log(BatchIndex max_index) const {
  RWAL_ASSIGN_OR_RETURN(StoppedReplicaPart store, describe_store());
  StoredLog log{.identity = {log_id_}, .is_tail_damaged = store.is_tail_damaged};
  StoredLogBuilder builder(log, max_index);
  if (!store.bytes.empty())
    RWAL_RETURN_IF_ERROR(builder.restore_snapshot({.state = SharedBytes(std::move(store.bytes))}));
  LogPosition position = log.state.end;
  const Result<void> scan =
      scan_batches(position, std::min(max_index, store.end.batch_index), [&](std::span<const Batch> batches) {
        for (const Batch& batch : batches) builder.replay_batch(batch);
        return Result<void>();
      });
  if (!is_damage(scan)) RWAL_RETURN_IF_ERROR(scan);
  log.is_tail_damaged |= !scan;
  log.end = select_earlier(store.end, log.state.end);
  return log;
}

Result<std::vector<SegmentDamage>> VolumeReplica::find_damage(const StoredLog& log) const {
  RWAL_ASSIGN_OR_RETURN(const StoppedReplicaPart store, describe_store());
  std::vector<SegmentDamage> damages;
  for (LogPosition position = log.state.trimmed;;) {
    const Result<void> scan =
        scan_batches(position, log.end.batch_index, [](std::span<const Batch>) { return Result<void>(); });
    if (scan) return damages;
    if (!is_damage(scan)) return make_error(scan.error());
    // The next position that is known without a read.
    const auto segment_end =
        std::ranges::upper_bound(store.segment_ends, position.batch_index, {}, &LogPosition::batch_index);
    const LogPosition end =
        segment_end == store.segment_ends.end() ? log.end : select_earlier(*segment_end, log.end);
    damages.push_back({{std::exchange(position, end), end}, "the volume: " + scan.error().message});
  }
}

std::vector<Batch> VolumeReplica::read_intact_batches(const StoredLog& /*log*/, LogPosition start,
                                                      BatchIndex last_index) const {
  std::vector<Batch> intact_batches;
  // The caller fails if the result is incomplete.
  std::ignore = scan_batches(start, last_index, [&](std::span<const Batch> batches) {
    intact_batches.insert(intact_batches.end(), batches.begin(), batches.end());
    return Result<void>();
  });
  return intact_batches;
}

Result<void> DraftWriter::write_snapshot(const LogState& state) {
  return write_bytes(create_snapshot(state).state.view(), /*is_snapshot=*/true, state.trimmed);
}

Result<void> DraftWriter::write_batches(std::span<const Batch> batches) {
  std::string bytes;
  for (const Batch& batch : batches) bytes += batch.get_bytes().view();
  return write_bytes(bytes, /*is_snapshot=*/false, batches.back().get_end());
}

Result<void> DraftWriter::write_bytes(std::string_view bytes, bool is_snapshot,
                                      const LogPosition& expected_end) {
  constexpr size_t kMaxDraftPartBytes = 2 * kMiB;
  WriteDraft request = draft_;
  request.is_snapshot = is_snapshot;
  for (;; request.offset += request.bytes.size()) {
    request.bytes = bytes.substr(request.offset, kMaxDraftPartBytes);
    request.has_more = request.offset + request.bytes.size() < bytes.size();
    RWAL_ASSIGN_OR_RETURN(
        const StoppedReplicaPart part,
        extract_response<StoppedReplicaPart>(cluster_.call_node(address_, request, kStoreRequestTimeout)));
    if (request.has_more) continue;
    if (part.end == expected_end) return {};
    return make_error(ErrorCode::kCorruption,
                      "the new store ends at batch_index={}, expected {}; repeat this command",
                      part.end.batch_index, expected_end.batch_index);
  }
}

}  // namespace rwal
