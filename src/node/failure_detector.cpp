#include "node/failure_detector.h"

#include <algorithm>

namespace rwal {
namespace {

/// The epoch changes of a failed node and their backlog delay the survivors for up to this long.
constexpr Duration kFailoverDuration = std::chrono::seconds(1);
/// A stall that is shorter than the epoch changes delays commits less than they would.
constexpr Duration kFailoverTimePerReplica = std::chrono::microseconds(128);
/// Of `failure_timeout`. The rest is for the epoch change, so that a commit waits for less than the whole.
constexpr int kLateTimeoutPercent = 72;
/// The delays of a single link are less predictable than those of a node.
constexpr double kMarginWithoutWitness = 1.5;

}  // namespace

void FailureDetector::update_timeouts(size_t replica_count) {
  replica_count_ = static_cast<int64_t>(replica_count);
  timeout_.update_timeout();
  extension_.update_timeout();
  health_.suspicion_timeout = get_timeout();
  health_.disk.set_extended_timeout(extension_.get_timeout());
  health_.disk.get_stall_timeout().update_timeout();
  std::vector<Duration> delays{health_.network.scheduling_delay};
  for (const auto& [node, peer] : health_.peers) {
    if (peer.is_connected() && peer.heartbeat.network)
      delays.push_back(peer.heartbeat.network->scheduling_delay);
  }
  const auto median = delays.begin() + (std::ssize(delays) - 1) / 2;
  std::ranges::nth_element(delays, median);
  health_.disk.set_common_delay(health_.common_delay = *median);
}

void FailureDetector::record_heartbeat_delay(Duration delay) {
  // Whatever delays one node, such as a busy host, can delay the others and their flush threads too.
  timeout_.record_delay(delay);
  health_.disk.get_stall_timeout().record_delay(delay);
}

void FailureDetector::record_timer_delay(Duration delay) {
  record_heartbeat_delay(delay);
  // The messages and completions of that time may still wait to be read.
  if (delay < timeout_.get_min_timeout() / 2) return;
  restart_time_ = now_;
  health_.disk.record_pause(delay);
}

void FailureDetector::evaluate() {
  deadline_ = TimePoint::max();
  clear_suspicions();
  evaluate_peers();
  evaluate_disk();
}

bool FailureDetector::has_traffic() const {
  return health_.disk.has_traffic(FlushGroup::kVolume) || health_.disk.has_traffic(FlushGroup::kInitialLog);
}

void FailureDetector::clear_suspicions() {
  std::erase_if(suspicion_times_, [&](const auto& entry) {
    PeerNode* peer = health_.find_peer(entry.first);
    if (peer == nullptr || !peer->is_suspected) return true;
    if (peer->get_contact_time() <= entry.second) return false;
    observer_.log(Severity::kInfo, "node={} is no longer silent", entry.first);
    peer->is_suspected = false;
    timeout_.record_false_alarm();
    return true;
  });
}

void FailureDetector::evaluate_peers() {
  const Duration timeout = get_timeout();
  size_t session_count = 0;
  size_t unheard_count = 0;
  silent_nodes_.clear();
  for (const auto& [node, peer] : health_.peers) {
    if (peer.session_id == 0) continue;
    ++session_count;
    if (now_ >= peer.receive_time + peer.heartbeat.interval + timeout / 2) ++unheard_count;
    const TimePoint due_time = peer.get_contact_time() + peer.heartbeat.interval;
    if (check_deadline(due_time + timeout / 2) ||
        (now_ >= due_time + timeout_.get_min_timeout() / 2 && is_suspected_by_peers(node)))
      silent_nodes_.push_back(node);
  }
  // The cause is more likely this node, or one that all nodes share. No pair of nodes would be better.
  if (2 * silent_nodes_.size() > session_count) restart_time_ = now_;
  // Not `silent_nodes_`, because nodes that report their isolation would keep each other isolated.
  is_isolated_ = 2 * unheard_count > session_count;
  for (const std::string& node : silent_nodes_) {
    PeerNode& peer = health_.peers.at(node);
    const TimePoint due_time = peer.get_contact_time() + peer.heartbeat.interval;
    const Duration max_silence = select_timeout(node, peer.get_contact_time());
    if (peer.is_suspected || !check_deadline(std::max(due_time, restart_time_) + max_silence)) continue;
    observer_.log(Severity::kWarning,
                  "node={} is suspected: silence={:.3f}s exceeds suspicion_timeout={:.3f}s", node,
                  to_seconds(now_ - peer.get_contact_time()), to_seconds(max_silence));
    peer.is_suspected = true;
    suspicion_times_[node] = now_;
  }
}

void FailureDetector::evaluate_disk() {
  DiskMonitor& disk = health_.disk;
  const Duration min_timeout = timeout_.get_min_timeout();
  const std::optional<TimePoint> due_time = disk.find_flush_due_time();
  deadline_ = std::min(deadline_, disk.get_stall_deadline());
  is_flush_late_ =
      due_time && has_traffic() && !disk.is_stalled() && check_deadline(*due_time + min_timeout / 4);
  if (!is_flush_late_ || !have_peers_flushed_since(*due_time + min_timeout / 4)) return;
  if (std::exchange(witnessed_due_time_, *due_time) != *due_time) witness_time_ = now_;
  // Disks that have stalled together do not resume at exactly the same time.
  const Duration timeout = std::max({disk.get_stall_timeout().get_timeout(), get_timeout_floor(*due_time),
                                     std::min(min_timeout, replica_count_ * kFailoverTimePerReplica)});
  if (!check_deadline(std::max(std::max(*due_time, restart_time_) + timeout, witness_time_ + timeout / 2)))
    return;
  observer_.log(Severity::kWarning,
                "the disk is stalled: a flush is late by {:.3f}s, with stall_timeout={:.3f}s",
                to_seconds(now_ - *due_time), to_seconds(timeout));
  disk.declare_stall();
}

Duration FailureDetector::select_timeout(const std::string& node, TimePoint start_time) const {
  // This node's own timeout is long after its start or its pause, and every failover needs two survivors.
  if (is_suspected_by_peers(node)) return timeout_.get_min_timeout();
  const bool has_witness = std::ranges::any_of(health_.peers, [&](const auto& entry) {
    const auto& [name, peer] = entry;
    return peer.session_id != 0 && std::ranges::count(silent_nodes_, name) == 0 &&
           std::ranges::count(peer.heartbeat.silent_nodes, node) > 0;
  });
  const double margin = has_witness ? 1 : kMarginWithoutWitness;
  return std::max(timeout_.get_timeout(margin),
                  std::chrono::duration_cast<Duration>(margin * get_timeout_floor(start_time)));
}

Duration FailureDetector::get_timeout_floor(TimePoint start_time) const {
  const bool follows_failover =
      failover_time_ && start_time >= *failover_time_ && start_time < *failover_time_ + kFailoverDuration;
  // Even without traffic, the suspect may have received a commit that no other node knows of.
  const bool is_early = has_traffic() && !follows_failover;
  return std::max(extension_.get_timeout(),
                  is_early ? Duration{} : options_.failure_timeout * kLateTimeoutPercent / 100);
}

bool FailureDetector::is_suspected_by_peers(const std::string& node) const {
  size_t connected_count = 0;
  size_t suspecting_count = 0;
  for (const auto& [name, peer] : health_.peers) {
    if (name == node || !peer.is_connected()) continue;
    ++connected_count;
    suspecting_count += std::ranges::count(peer.heartbeat.suspected_nodes, node);
  }
  return suspecting_count > 0 && 2 * suspecting_count >= connected_count;
}

std::vector<std::string> FailureDetector::list_suspected_nodes() const {
  std::vector<std::string> nodes;
  nodes.reserve(suspicion_times_.size());
  for (const auto& [node, time] : suspicion_times_) nodes.push_back(node);
  return nodes;
}

bool FailureDetector::have_peers_flushed_since(TimePoint time) const {
  size_t connected_count = 0;
  size_t flushed_count = 0;
  for (const auto& [node, peer] : health_.peers) {
    if (!peer.is_connected()) continue;
    ++connected_count;
    // Not the arrival time, because a heartbeat may have waited in the network.
    const TimePoint send_time(peer.heartbeat.send_time - peer.monotonic_offset);
    if (!peer.heartbeat.is_flush_late && send_time - peer.heartbeat.completion_age >= time) ++flushed_count;
  }
  return flushed_count > 0 && 2 * flushed_count >= connected_count;
}

bool FailureDetector::check_deadline(TimePoint time) {
  if (now_ >= time) return true;
  deadline_ = std::min(deadline_, time);
  return false;
}

}  // namespace rwal
