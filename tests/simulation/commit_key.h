#pragma once

#include <string>
#include <vector>

#include "format/batch.h"

namespace rwal::simulation {

/// The start of the first record of an engine's commit.
inline constexpr std::string_view kEngineTagPrefix = "engine/";

/// Identifies a commit of the workload. It is the commit's first record, or the one after an engine's tag.
struct CommitKey {
  uint32_t writer_index = 0;
  uint32_t commit_index = 0;
};

std::string encode_commit_key(CommitKey key);
std::vector<CommitKey> list_commit_keys(const Batch& batch);

}  // namespace rwal::simulation

template <>
struct fmt::formatter<rwal::simulation::CommitKey> : fmt::formatter<std::string_view> {
  template <typename Context>
  auto format(rwal::simulation::CommitKey key, Context& context) const {
    return fmt::format_to(context.out(), "writer_index={} commit_index={}", key.writer_index,
                          key.commit_index);
  }
};
