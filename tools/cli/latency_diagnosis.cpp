#include "cli/latency_diagnosis.h"

#include <algorithm>

#include "cli/text_output.h"
#include "config/units.h"

namespace rwal {
namespace {

constexpr Duration kMinSlowLatency = std::chrono::milliseconds(5);
constexpr Duration kMaxNormalLatency = std::chrono::milliseconds(10);
/// A measured delay explains a p99 of up to this multiple.
constexpr int kMaxLatencyPerDelay = 5;
/// A flush is bounded in size, so no traffic makes it last this long on a working disk.
constexpr Duration kMinFaultyFlushLatency = std::chrono::milliseconds(10);
constexpr double kMinHotLogBytesPerSecond = 50e6;
constexpr double kMinLossFraction = 0.005;
constexpr Duration kRetransmissionDelay = std::chrono::milliseconds(200);

struct NodeEvidence {
  const NodeMeasurements* measurements = nullptr;
  double bytes_per_second = 0;
  const SurveyedLog* busiest_log = nullptr;
};

/// A cause, and the delay of a commit that it accounts for.
struct Explanation {
  Duration delay{};
  LatencyCause cause;
};

class LatencyAnalyzer {
 public:
  explicit LatencyAnalyzer(const ClusterSurvey& survey) {
    for (const SurveyedNode& node : survey.nodes) {
      if (node.summary) nodes_[node.identity.node].measurements = &node.summary->measurements;
    }
    for (const SurveyedLog& log : survey.logs) {
      for (const auto& [name, replica] : log.replicas) {
        NodeEvidence& node = nodes_.at(name);
        node.bytes_per_second += log.summary.bytes_per_second;
        if (node.busiest_log == nullptr ||
            node.busiest_log->summary.bytes_per_second < log.summary.bytes_per_second)
          node.busiest_log = &log;
      }
    }
  }

  [[nodiscard]] LatencyCause explain_log(const SurveyedLog& log) const {
    std::vector<std::string> members{log.primary};
    std::vector<std::string> spares;
    for (const auto& [node, replica] : log.replicas) {
      if (node != log.primary) (replica.role == Role::kStandby ? members : spares).push_back(node);
    }
    if (const Explanation best = find_longest_delay(log.primary, members);
        kMaxLatencyPerDelay * best.delay >= log.summary.p99_latency)
      return attribute_to_traffic(best.cause);
    const auto rank_member = [&](const std::string& node) {
      return std::pair(nodes_.at(node).measurements->is_overloaded, nodes_.at(node).bytes_per_second);
    };
    const std::string busiest = std::ranges::max(members, {}, rank_member);
    if (log.summary.intake_bytes > 0) {
      return attribute_to_traffic({"overload", log.primary, "it receives more commits than it can confirm",
                                   "lower the load, or add nodes"});
    }
    if (rank_member(busiest).first) {
      return attribute_to_traffic({"cpu", busiest, "a thread of its commit path has little idle CPU time",
                                   "add nodes, or use faster cores"});
    }
    // The p99 still has the commits that a failed member has delayed before it was replaced.
    if (Explanation best = find_longest_delay(log.primary, spares);
        kMaxLatencyPerDelay * best.delay >= log.summary.p99_latency) {
      best.cause.description += "; it is now a spare of such logs, and delays them only while it has a role";
      return best.cause;
    }
    return {"unknown", "", "no disk, link or CPU is slow now, so the cause may have ended",
            "repeat this command, and read `rwal history` of such a log"};
  }

 private:
  [[nodiscard]] Explanation find_longest_delay(const std::string& primary,
                                               const std::vector<std::string>& nodes) const {
    Explanation best;
    const auto consider = [&](Explanation other) {
      if (other.delay > best.delay) best = std::move(other);
    };
    for (const std::string& node : nodes) {
      const NodeMeasurements& measured = *nodes_.at(node).measurements;
      const Duration flush_latency = std::max(measured.flush_latency, measured.stall_duration);
      consider(
          {flush_latency + measured.flush_latency,
           {"disk", node, "its disk needs " + format_optional_milliseconds(flush_latency) + " for a flush",
            "check that disk and its other users, or drain the node"}});
      consider({measured.scheduling_delay,
                {"cpu", node,
                 "its process waits up to " + format_optional_milliseconds(measured.scheduling_delay) +
                     " for a CPU",
                 "check its machine for other processes, a CPU quota and a lack of memory"}});
      if (node != primary) consider(explain_link(primary, node));
    }
    return best;
  }

  [[nodiscard]] Explanation explain_link(const std::string& primary, const std::string& peer) const {
    const NodeMeasurements& sender = *nodes_.at(primary).measurements;
    const auto link = sender.links.find(peer);
    if (link == sender.links.end()) return {};
    const auto& [round_trip, stream_delay, loss_fraction] = link->second;
    // Batches also queue for a busy thread.
    const bool has_queue = sender.is_overloaded || nodes_.at(peer).measurements->is_overloaded;
    const Duration delay = has_queue ? round_trip : std::max(round_trip, stream_delay);
    // Each end of a slow link measures it. The faulty node has no fast link.
    const std::string& node =
        find_shortest_round_trip(primary) > find_shortest_round_trip(peer) ? primary : peer;
    return {
        loss_fraction >= kMinLossFraction ? delay + kRetransmissionDelay : delay,
        {"link", node,
         fmt::format("its link to {} has a round trip of {}, and loses {:.1f}% of the packets",
                     node == peer ? primary : peer, format_optional_milliseconds(delay), 100 * loss_fraction),
         "check the network between these nodes"}};
  }

  [[nodiscard]] Duration find_shortest_round_trip(const std::string& node) const {
    Duration shortest = Duration::max();
    for (const auto& [peer, link] : nodes_.at(node).measurements->links) {
      if (link.round_trip > Duration{}) shortest = std::min(shortest, link.round_trip);
    }
    return shortest;
  }

  /// Replaces `cause` if one log's traffic accounts for it.
  [[nodiscard]] LatencyCause attribute_to_traffic(LatencyCause cause) const {
    const NodeEvidence& node = nodes_.at(cause.node);
    const NodeMeasurements& measured = *node.measurements;
    const double rate = node.busiest_log->summary.bytes_per_second;
    const bool is_fault =
        cause.cause == "link" || (cause.cause == "cpu" && !measured.is_overloaded) ||
        (cause.cause == "disk" &&
         std::max(measured.flush_latency, measured.stall_duration) >= kMinFaultyFlushLatency);
    if (is_fault || rate < kMinHotLogBytesPerSecond || 2 * rate < node.bytes_per_second) return cause;
    return {"log_traffic", cause.node,
            fmt::format("the traffic of log {} is {}/s, or {:.0f}% of this node's, and {}",
                        node.busiest_log->location.log_name, format_rounded_size(static_cast<uint64_t>(rate)),
                        100 * rate / node.bytes_per_second, cause.description),
            "other logs leave the node if that helps them; if this log is too slow, shard it"};
  }

  std::map<std::string, NodeEvidence> nodes_;
};

Duration select_slow_latency(const ClusterSurvey& survey) {
  std::vector<Duration> latencies;
  for (const SurveyedLog& log : survey.logs) {
    if (log.summary.p99_latency > Duration{}) latencies.push_back(log.summary.p99_latency);
  }
  if (latencies.empty()) return kMaxNormalLatency;
  std::ranges::sort(latencies);
  return std::clamp(2 * latencies[latencies.size() / 2], kMinSlowLatency, kMaxNormalLatency);
}

}  // namespace

std::vector<LatencyCause> diagnose_latency(const ClusterSurvey& survey) {
  const Duration slow_latency = select_slow_latency(survey);
  const LatencyAnalyzer analyzer(survey);
  std::vector<LatencyCause> causes;
  for (const SurveyedLog& log : survey.logs) {
    if (log.primary.empty() || log.summary.p99_latency <= slow_latency) continue;
    const LatencyCause cause = analyzer.explain_log(log);
    auto group = std::ranges::find_if(causes, [&](const LatencyCause& other) {
      return other.cause == cause.cause && other.node == cause.node;
    });
    if (group == causes.end()) group = causes.insert(group, cause);
    group->p99_latency = std::max(group->p99_latency, log.summary.p99_latency);
    group->log_names.push_back(log.location.log_name);
  }
  std::ranges::stable_sort(causes, std::greater(),
                           [](const LatencyCause& cause) { return cause.log_names.size(); });
  return causes;
}

}  // namespace rwal
