#include "fuzz_target.h"
#include "storage/log/file_access.h"
#include "storage/log/log_store.h"
#include "support/memory_file_system.h"
#include "support/sample_batches.h"

// The input is the concatenated segment files of a data directory without a snapshot.

namespace rwal {
namespace {

constexpr uint64_t kSegmentBytes = 2 * kBlockBytes;

class ChainChecker : public RecoveryHandler {
 public:
  Result<void> restore_snapshot(const Snapshot& /*snapshot*/) override { return {}; }
  void replay_batch(const Batch& batch) override {
    RWAL_ASSERT(batch.is_successor_of(end_), "batch_index={} follows batch_index={}", batch.get_index(),
                end_.batch_index);
    end_ = batch.get_end();
  }
  [[nodiscard]] const LogPosition& get_end() const { return end_; }

 private:
  LogPosition end_;
};

void append_flush(std::string& input, const LogPosition& start, std::span<const Batch> batches) {
  const size_t offset = input.size();
  const auto flush = plan_flush({.sequence = 1 + offset / kSegmentBytes}, offset % kSegmentBytes, kBlockBytes,
                                start, batches);
  MemoryFileSystem files(1);
  RWAL_ASSERT(write_flush_part(*files.open_file("segment").value(), flush, 0, kBlockBytes),
              "cannot write the flush at input_offset={}", offset);
  input += files.get_bytes("segment").substr(offset % kSegmentBytes);
}

}  // namespace

std::vector<std::string> create_seed_inputs() {
  const std::vector<Batch> batches = create_sample_log();
  std::string input;
  append_flush(input, {}, batches);
  append_flush(input, batches.front().get_end(), {});
  append_flush(input, batches.front().get_end(), std::span(batches).last(1));
  return {input.substr(0, kFrameHeaderSize + batches.back().get_end().offset), input};
}

void check_input(std::string_view input) {
  const LogStoreOptions options{LogId{7}, 8 * kSegmentBytes, kSegmentBytes};
  MemoryFileSystem files(1);
  RWAL_ASSERT(write_identity(files, {options.log_id, kSegmentBytes}), "cannot write the identity");
  for (uint64_t offset = 0; offset < input.size(); offset += kSegmentBytes) {
    const auto file = files.open_file(format_segment_name(offset / kSegmentBytes)).value();
    RWAL_ASSERT(write_padded(*file, 0, input.substr(offset, kSegmentBytes), kSegmentBytes),
                "cannot write the segment at input_offset={}", offset);
  }
  ChainChecker replayed;
  const auto result = LogStore::open(files, options, replayed);
  // Every checksum is valid here, so unknown content counts as intact data of a later release.
  if (is_unsupported(result)) {
    for (uint64_t offset = 0; offset < input.size(); offset += kSegmentBytes) {
      const std::string name = format_segment_name(offset / kSegmentBytes);
      RWAL_ASSERT(files.get_bytes(name).starts_with(input.substr(offset, kSegmentBytes)),
                  "segment={} of a later release was modified", name);
    }
    return;
  }
  const auto& store = result.value();
  // Every replayed batch must be readable.
  for (ChainChecker read; read.get_end() != replayed.get_end();) {
    const std::vector<Batch> batches = store->read_batches({read.get_end().batch_index + 1}).value();
    for (const Batch& batch : batches) read.replay_batch(batch);
  }
}

}  // namespace rwal
