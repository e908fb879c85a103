#include "net/segment_counts.h"

// The tcp_info of <netinet/tcp.h> lacks the newer fields.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <utility>

namespace rwal {
namespace {

/// Returns zeros if `descriptor` is not a TCP socket.
tcp_info read_tcp_info(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

/// A retransmission restarts only the first time, and a probe of a full receive window only the second.
Duration get_send_idle_time(const tcp_info& info) {
  return std::chrono::milliseconds(std::max(info.tcpi_last_data_sent, info.tcpi_last_ack_recv));
}

}  // namespace

bool has_recent_acknowledgment(int descriptor, Duration duration) {
  const tcp_info info = read_tcp_info(descriptor);
  return info.tcpi_data_segs_out > 0 && get_send_idle_time(info) <= duration;
}

uint64_t read_send_queue_bytes(int descriptor) {
  int byte_count = 0;
  ioctl(descriptor, TIOCOUTQ, &byte_count);
  return byte_count;
}

Duration read_min_round_trip(int descriptor) {
  const uint32_t microseconds = read_tcp_info(descriptor).tcpi_min_rtt;
  return std::chrono::microseconds(microseconds == UINT32_MAX ? 0 : microseconds);
}

bool is_retransmitting(int descriptor) { return read_tcp_info(descriptor).tcpi_retransmits > 0; }

Duration SendProgress::measure_idle_time(int descriptor) {
  const tcp_info info = read_tcp_info(descriptor);
  const bool has_backlog = info.tcpi_notsent_bytes > 0;
  if (!std::exchange(had_backlog_, has_backlog) && !has_backlog) return Duration::max();
  return get_send_idle_time(info);
}

SegmentCounts read_segment_counts(int descriptor) {
  const tcp_info info = read_tcp_info(descriptor);
  // The receiver reports a needless retransmission, such as a tail loss probe, as a duplicate.
  return {info.tcpi_data_segs_out, info.tcpi_total_retrans - info.tcpi_dsack_dups, info.tcpi_snd_mss,
          std::chrono::microseconds(info.tcpi_rtt - std::min(info.tcpi_rtt, info.tcpi_min_rtt))};
}

}  // namespace rwal
