#include "replica/failover/symptom.h"

#include "replica/failover/latency_window.h"

namespace rwal {

SymptomRule get_symptom_rule(SymptomKind kind, const ReplicaOptions& options) {
  using namespace std::chrono_literals;
  const Duration timeout = options.failure_timeout;
  // A slow disk differs from a stalled one only in that it reports no stall for longer than
  // `failure_timeout`.
  const Duration stall_delay = std::max(kSlowMemberDelay, 2 * timeout);
  // The measurements of a link already span time. This lets those of other nodes arrive.
  constexpr Duration kLinkDelay = 5 * LatencyWindow::kInterval;
  // Nothing is confirmed during a stall, so those delays have a limit of about 32 times `failure_timeout`.
  switch (kind) {
    case SymptomKind::kStalledDisk:
      return {0s, timeout, 32};
    case SymptomKind::kLastingStall:
      return {stall_delay, timeout, 32};
    case SymptomKind::kStallWithoutHandover:
    case SymptomKind::kNoSpaceWithoutHandover:
      return {stall_delay + timeout, timeout, 32};
    case SymptomKind::kNoAcknowledgment:
      return {0s, 4 * timeout, 8, 4, 3s + 4 * timeout};
    case SymptomKind::kRecurringStalls:
      // The stalls already span time. The delay lets the reports of other disks arrive.
      return {timeout, kSlowMemberDelay, 1024};
    case SymptomKind::kSlowDisk:
      return {kSlowMemberDelay, kSlowMemberDelay, 1024};
    case SymptomKind::kRecurringPauses:
      return {5s, 5s, 256};
    case SymptomKind::kSlowLink:
      // Congestion everywhere looks the same. The second change follows soon, because the first may have
      // replaced the wrong member. Any four changes span more than 10 minutes.
      return {kLinkDelay, kLinkDelay, 2000, 20, 10min, /*counts_from_change=*/true};
    default:
      return {};
  }
}

}  // namespace rwal
