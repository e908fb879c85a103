#include "replica/service/commit_reporter.h"

namespace rwal {

void CommitReporter::handle_tick() {
  const PrimaryServices* services = primary_.find_services();
  progress_.handle_tick(
      replicator_.is_synchronized(),
      services != nullptr && (log_.get_uncommitted_bytes() > 0 || services->writers.get_intake_bytes() > 0 ||
                              !list_stalled_members().empty()));
}

void CommitReporter::add_status(NodeStatus& status) const {
  status.is_ready = replicator_.is_synchronized() && !disk_.get_health().is_stalled && !are_commits_stalled();
  status.confirmed_count = primary_.get_counters().confirmed_count;
  status.refusal_counts = primary_.get_counters().refusal_counts;
}

void CommitReporter::add_primary_status(NodeStatus& status) const {
  const PrimaryServices& services = *primary_.find_services();
  const bool has_standby = replicator_.find_shipper()->has_standby_stream();
  const Result<void> space = services.sequencer.check_log_space(SpaceClass::kCommit);
  const bool is_sealed = log_.get_state().sealed_log_id == options_.log_id;
  if (is_sealed)
    status.problems.push_back(
        {"the log is sealed, and accepts no writer", "repeat `rwal log delete`", "log_sealed"});
  status.is_writable = !is_sealed && has_standby && space && !are_commits_stalled();
  status.intake_bytes = services.writers.get_intake_bytes();
  status.writer_count = services.writers.get_writer_count();
  if (!has_standby) {
    status.problems.push_back(
        {fmt::format("commits are refused: no standby is reachable outside rack={}", options_.rack),
         "start or reconnect a node in another rack", "no_standby"});
  } else if (are_commits_stalled()) {
    status.problems.push_back(describe_commit_stall());
  }
}

bool CommitReporter::are_commits_stalled() const {
  if (!replicator_.is_primary()) return progress_.are_commits_stalled({});
  const Peer* standby = peers_.find_connected_peer(membership_.active->get_standby().node);
  return progress_.are_commits_stalled(
      std::max(disk_.get_health().time_without_flush,
               standby != nullptr ? standby->state.disk.time_without_flush : Duration{}));
}

std::vector<std::string> CommitReporter::list_stalled_members() const {
  std::vector<std::string> nodes;
  if (disk_.get_health().is_stalled) nodes.push_back(options_.node);
  const Peer* standby = peers_.find_connected_peer(membership_.active->get_standby().node);
  if (standby != nullptr && standby->state.disk.is_stalled) nodes.push_back(standby->member.node);
  return nodes;
}

Problem CommitReporter::describe_commit_stall() const {
  if (const auto nodes = list_stalled_members(); !nodes.empty()) {
    return {fmt::format("commits are not confirmed: the disk of {} is stalled", fmt::join(nodes, " and of ")),
            "repair the storage; commits resume once nodes in two racks can flush", "commits_stalled"};
  }
  return {
      fmt::format("commits are not confirmed: uncommitted_bytes={} wait for this node and for the standby {}",
                  log_.get_uncommitted_bytes(), membership_.active->get_standby().node),
      "check the disks of both, and the network between them", "commits_stalled"};
}

}  // namespace rwal
