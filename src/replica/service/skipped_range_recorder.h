#pragma once

#include <set>

#include "replica/service/sequencer.h"

namespace rwal {

/// The snapshots of release 0.3 lack the skipped ranges, so a node that has just been upgraded may not know
/// them. The primary therefore appends them again for each new connection of a peer.
class SkippedRangeRecorder {
 public:
  explicit SkippedRangeRecorder(Sequencer& sequencer) : sequencer_(sequencer) {}

  /// Requires an active epoch. `connections` are those of the peers' heartbeats.
  void handle_tick(std::set<ConnectionId> connections);

 private:
  Sequencer& sequencer_;
  std::set<ConnectionId> connections_;
  std::set<std::string> pending_consumers_;
};

}  // namespace rwal
