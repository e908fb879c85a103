#pragma once

#include "protocol/network.h"

namespace rwal {

/// Returns the counters of the TCP socket `descriptor`, or zeros if it is not one.
SegmentCounts read_segment_counts(int descriptor);
/// Returns the unsent and unacknowledged bytes of the TCP socket `descriptor`, or zero if it is not one.
uint64_t read_send_queue_bytes(int descriptor);
/// Returns the lowest recent round trip of the TCP socket `descriptor`, or zero if it is unknown.
Duration read_min_round_trip(int descriptor);
/// Returns true if the retransmission timer of the TCP socket `descriptor` has expired since its last
/// acknowledgment.
bool is_retransmitting(int descriptor);
/// Returns true if the TCP socket `descriptor` has sent data and received an acknowledgment within
/// `duration`.
bool has_recent_acknowledgment(int descriptor, Duration duration);

/// Detects that a TCP socket is still sending output that had to wait for the link. Output that is sent at
/// once does not count, because the kernel of a stopped process acknowledges it too.
class SendProgress {
 public:
  /// Returns the time since that output last advanced. Returns `Duration::max()` if `descriptor` had no
  /// backlog at this call or the previous one.
  Duration measure_idle_time(int descriptor);

 private:
  bool had_backlog_ = false;
};

}  // namespace rwal
