#include "net/segment_counts.h"

// The tcp_info of <netinet/tcp.h> lacks the newer fields.
#include <linux/tcp.h>
#include <netinet/in.h>

namespace rwal {
namespace {

/// Returns zeros if `descriptor` is not a TCP socket.
tcp_info read_tcp_info(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

bool is_retransmitting(int descriptor) { return read_tcp_info(descriptor).tcpi_retransmits > 0; }

SegmentCounts read_segment_counts(int descriptor) {
  const tcp_info info = read_tcp_info(descriptor);
  // The receiver reports a needless retransmission, such as a tail loss probe, as a duplicate.
  return {info.tcpi_data_segs_out, info.tcpi_total_retrans - info.tcpi_dsack_dups};
}

}  // namespace rwal
