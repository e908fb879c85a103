#include "client/core/commit_chunk.h"

#include <algorithm>

#include "client/core/prefetch.h"
#include "protocol/client_messages.h"

namespace rwal {
namespace {

constexpr size_t kMinBlockBytes = 4 * kKiB;
/// Below the size at which malloc maps new pages for each allocation.
constexpr size_t kMaxBlockBytes = 120 * kKiB;
static_assert(kMaxBlockBytes <= kMaxSubmitBytes, "a frame may hold all commits of a block");

}  // namespace

void CommitChunk::add_commit(std::span<const Record> records, size_t encoded_size, size_t buffered_bytes,
                             TimePoint submit_time, TimePoint deadline, OutcomeCallback&& callback) {
  if (free_space_.size() < encoded_size) {
    const size_t size = std::max(encoded_size, std::clamp(buffered_bytes, kMinBlockBytes, kMaxBlockBytes));
    auto block = std::make_shared_for_overwrite<char[]>(size);  // NOLINT(*-avoid-c-arrays)
    free_space_ = {block.get(), size};
    block_ = std::move(block);
  }
  // The network thread has used this memory last. A busy writer will soon need the following bytes too.
  prefetch_bytes(commits_.data() + commits_.size(),
                 commits_.size() < commits_.capacity() ? sizeof(PendingCommit) : 0);
  prefetch_bytes(free_space_.data(),
                 std::min({free_space_.size(), (commits_.empty() ? 1 : 2) * encoded_size, 2 * kKiB}));
  encode_commit(records, free_space_.data());
  PendingCommit& commit = commits_.emplace_back();  // If this throws, the caller keeps `callback`.
  commit = {block_, {free_space_.data(), encoded_size}, std::move(callback), submit_time, deadline};
  for (const Record record : records) commits_.back().record_bytes += record.size();
  free_space_ = free_space_.subspan(encoded_size);
  if (free_space_.empty()) block_.reset();
}

void CommitChunk::take_commits(std::vector<PendingCommit>& commits) {
  commits.clear();
  commits.swap(commits_);
}

}  // namespace rwal
