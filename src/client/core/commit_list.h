#pragma once

#include <boost/container/deque.hpp>

#include "client/core/commit_chunk.h"
#include "client/core/prefetch.h"

namespace rwal {

/// A deque of commits. While it holds one at a time, it keeps reusing the same cache lines instead of
/// advancing through memory and allocating.
class CommitList
    : public boost::container::deque<PendingCommit, void,
                                     boost::container::deque_options_t<boost::container::block_size<32>>> {
 public:
  void remove_first() {
    if (&front() != &back()) return pop_front();
    free_entry_ = &front();
    pop_back();
  }

  /// Precedes a `push_back`.
  void prefetch_end() const { prefetch_bytes(empty() ? free_entry_ : &back() + 1, sizeof(PendingCommit)); }

 private:
  const void* free_entry_ = this;  ///< Only a hint, which may dangle.
};

}  // namespace rwal
