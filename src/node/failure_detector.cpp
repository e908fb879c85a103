#include "node/failure_detector.h"

#include <algorithm>

namespace rwal {
namespace {

constexpr Duration kTrafficLifetime = std::chrono::seconds(1);
/// Of `failure_timeout`. The rest is for the epoch change, so that a commit waits for less than the whole.
constexpr int kIdleTimeoutPercent = 72;

}  // namespace

void FailureDetector::update_timeouts() {
  timeout_.update_timeout();
  health_.suspicion_timeout = timeout_.get_timeout();
  health_.disk.get_stall_timeout().update_timeout();
}

void FailureDetector::record_timer_delay(Duration delay) {
  // Whatever delays this node, such as a busy host, can delay its flush threads and the other nodes too.
  timeout_.record_delay(delay);
  health_.disk.get_stall_timeout().record_delay(delay);
  // The messages and completions of that time may still wait to be read.
  if (delay >= timeout_.get_min_timeout() / 2) restart_time_ = now_;
}

void FailureDetector::evaluate() {
  deadline_ = TimePoint::max();
  clear_suspicions();
  evaluate_peers();
  evaluate_disk();
}

bool FailureDetector::has_traffic() const {
  const std::optional<TimePoint> time = health_.disk.find_commit_time();
  return time && now_ - *time < kTrafficLifetime;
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
  const Duration timeout = timeout_.get_timeout();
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
    const TimePoint start_time = std::max(peer.get_contact_time() + peer.heartbeat.interval, restart_time_);
    if (peer.is_suspected || !check_deadline(start_time + select_timeout(node))) continue;
    observer_.log(Severity::kWarning,
                  "node={} is suspected: silence={:.3f}s exceeds suspicion_timeout={:.3f}s", node,
                  to_seconds(now_ - peer.get_contact_time()), to_seconds(select_timeout(node)));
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
  const Duration timeout = disk.get_stall_timeout().get_timeout();
  if (!check_deadline(std::max(std::max(*due_time, restart_time_) + timeout, witness_time_ + timeout / 2)))
    return;
  observer_.log(Severity::kWarning,
                "the disk is stalled: a flush is late by {:.3f}s, with stall_timeout={:.3f}s",
                to_seconds(now_ - *due_time), to_seconds(timeout));
  disk.declare_stall();
}

Duration FailureDetector::select_timeout(const std::string& node) const {
  // This node's own timeout is long after its start or its pause, and every failover needs two survivors.
  if (is_suspected_by_peers(node)) return timeout_.get_min_timeout();
  const bool has_witness = std::ranges::any_of(health_.peers, [&](const auto& entry) {
    const auto& [name, peer] = entry;
    return peer.session_id != 0 && std::ranges::count(silent_nodes_, name) == 0 &&
           std::ranges::count(peer.heartbeat.silent_nodes, node) > 0;
  });
  // The suspect may have received a commit that no other node knows of.
  const Duration idle_timeout =
      has_traffic() ? Duration{} : options_.failure_timeout * kIdleTimeoutPercent / 100;
  return std::max(timeout_.get_timeout(), idle_timeout) * (has_witness ? 2 : 3) / 2;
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
