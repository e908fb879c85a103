#pragma once

#include <algorithm>
#include <vector>

#include "net/transport_options.h"
#include "protocol/identity.h"

namespace rwal {

/// Assigns each new connection to its *home* loop. Loop 0 is the handler's. The socket loops follow, and then
/// the background loops.
class LoopSelector {
 public:
  explicit LoopSelector(const TransportOptions& options)
      : handler_connection_count_(options.handler_connection_count),
        first_background_index_(1 + options.socket_loop_count),
        counts_(first_background_index_ + options.background_loop_count) {}

  /// Returns the index of the loop. `is_shared` is true for a socket that carries channels.
  size_t add_connection(ConnectionPurpose purpose, bool is_shared = false) {
    const size_t index = select_loop(purpose, is_shared);
    count_connection(index, purpose, 1);
    return index;
  }

  void remove_connection(size_t index, ConnectionPurpose purpose) { count_connection(index, purpose, -1); }

  [[nodiscard]] size_t get_loop_count() const { return counts_.size(); }
  [[nodiscard]] bool is_background(size_t index) const { return index >= first_background_index_; }
  [[nodiscard]] size_t get_reader_count() const { return reader_count_; }

 private:
  /// The shared sockets of a node are fed together, so one thread serves this many with one wake-up.
  static constexpr size_t kSharedSocketsPerWakeup = 32;

  [[nodiscard]] size_t select_loop(ConnectionPurpose purpose, bool is_shared) const {
    switch (purpose) {
      case ConnectionPurpose::kCommits:
        return counts_.front() < handler_connection_count_ ? 0
                                                           : find_least_loaded(1, first_background_index_);
      case ConnectionPurpose::kReads:
      case ConnectionPurpose::kSpareStream:
        if (is_shared && first_background_index_ < counts_.size() &&
            counts_[first_background_index_] < kSharedSocketsPerWakeup)
          return first_background_index_;
        return find_least_loaded(first_background_index_, counts_.size());
      default:
        return 0;
    }
  }

  /// Returns 0 if the range is empty.
  [[nodiscard]] size_t find_least_loaded(size_t first_index, size_t end_index) const {
    if (first_index == end_index) return 0;
    return std::min_element(counts_.begin() + first_index, counts_.begin() + end_index) - counts_.begin();
  }

  void count_connection(size_t index, ConnectionPurpose purpose, int difference) {
    if (purpose == ConnectionPurpose::kReads) reader_count_ += difference;
    if (purpose == ConnectionPurpose::kReads || purpose == ConnectionPurpose::kCommits)
      counts_[index] += difference;
  }

  const size_t handler_connection_count_;
  const size_t first_background_index_;
  std::vector<size_t> counts_;  ///< The connections of writers and readers in each loop.
  size_t reader_count_ = 0;
};

}  // namespace rwal
