#pragma once

#include <memory>
#include <span>
#include <string>

#include "base/error.h"
#include "format/commit.h"
#include "rwal/client.h"

// The JSON Lines form of a commit: the input of `rwal append` and the output of `rwal read`.

namespace rwal {

/// Holds the largest commit even if each of its bytes is a six-character escape.
inline constexpr size_t kMaxLineBytes = 6 * kMaxCommitBytesLimit + kMiB;

class CommitLineParser {
 public:
  CommitLineParser();
  ~CommitLineParser();

  /// Parses an object with either "records" or "records_base64". Ignores "log_id", "lsn" and "time", and
  /// rejects other keys. The records are valid until the next call. Fails with kInvalidArgument or kTooLarge.
  Result<std::span<const Record>> parse_line(std::string_view line);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

/// Appends one line to `output`. It has "records" if all are UTF-8, and otherwise "records_base64".
/// With `shows_time` it has "time", which is null for a commit without one. `log_id_member` is from
/// `LogIdOutput`.
void append_commit_line(const Commit& commit, bool shows_time, std::string& output,
                        std::string_view log_id_member = {});

}  // namespace rwal
