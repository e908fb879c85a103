#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "rwal/result.h"
#include "rwal/types.h"

namespace rwal {

/// Identifies one sent commit. Never reused.
struct CommitId {
  uint64_t writer_id = 0;
  uint64_t generation = 0;
  uint64_t sequence = 0;

  friend auto operator<=>(const CommitId&, const CommitId&) = default;
};

/// Returns the text form of `commit_id`, which `parse_commit_id` and `rwal resolve` accept.
std::string format_commit_id(const CommitId& commit_id);
Result<CommitId> parse_commit_id(std::string_view text);

enum class OutcomeKind : uint8_t {
  kConfirmed,  ///< Durable on the primary and on a standby.
  kRefused,    ///< Not in the log, and never will be.
  kUnknown,    ///< Sent, but not answered in time. `Client::resolve_commit` decides it.
};

/// The single result of a commit.
struct Outcome {
  OutcomeKind kind = OutcomeKind::kUnknown;
  Lsn lsn;             ///< Set if confirmed.
  CommitId commit_id;  ///< Set if unknown.
  Error reason;        ///< Set unless confirmed.

  [[nodiscard]] bool is_confirmed() const { return kind == OutcomeKind::kConfirmed; }
};

}  // namespace rwal
