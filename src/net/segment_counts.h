#pragma once

#include "protocol/network.h"

namespace rwal {

/// Returns the counters of the TCP socket `descriptor`, or zeros if it is not one.
SegmentCounts read_segment_counts(int descriptor);
/// Returns true if the retransmission timer of the TCP socket `descriptor` has expired since its last
/// acknowledgment.
bool is_retransmitting(int descriptor);

}  // namespace rwal
