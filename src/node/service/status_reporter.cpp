#include "node/service/status_reporter.h"

#include "node/failover/cluster_problems.h"

namespace rwal {

void StatusReporter::handle_tick() {
  const PrimaryServices* services = primary_.find_services();
  progress_.handle_tick(
      replica_.is_synchronized(),
      services != nullptr && (log_.get_uncommitted_bytes() > 0 || services->writers.get_intake_bytes() > 0 ||
                              !list_stalled_members().empty()));
}

NodeStatus StatusReporter::create_status() const {
  const LogState& state = log_.get_state();
  const StorageState& storage = log_.get_storage();
  NodeStatus status{.node = options_.node,
                    .rack = options_.rack,
                    .log_id = options_.log_id,
                    .role = epoch_change_.get_role(),
                    .fence_epoch = replica_.get_fence(),
                    .active = membership_.active,
                    .nodes = peers_.list_addresses(),
                    .problems = problems_.list_problems(),
                    .first_lsn = state.trimmed.lsn + 1,
                    .durable_lsn = log_.get_durable_end().lsn,
                    .commit_lsn = log_.get_committed_end().lsn,
                    .archived_lsn = state.archived.lsn,
                    .archive = state.get_archive_view(),
                    .is_synchronized = replica_.is_synchronized(),
                    .is_ready = replica_.is_synchronized() && !disk_.get_health().is_stalled &&
                                !progress_.are_commits_stalled(),
                    .is_checkpoint_requested = retention_.is_checkpoint_requested(),
                    .is_archive_overridden = state.is_archive_overridden,
                    .allows_benchmark = options_.allows_benchmark,
                    .has_archive = options_.has_archive,
                    .consumers = state.list_consumers(),
                    .log_budget = options_.log_budget,
                    .used_bytes = subtract_saturating(storage.capacity_bytes, storage.free_bytes),
                    .held_bytes = retention_.get_bytes_after(retention_.get_released_lsn(state)),
                    .unprepared_bytes = storage.unprepared_bytes,
                    .uncommitted_bytes = log_.get_uncommitted_bytes(),
                    .reader_count = readers_.get_reader_count(),
                    .flush_count = storage.flush_count,
                    .confirmed_count = counters_.confirmed_count,
                    .truncation_count = log_.get_truncation_count(),
                    .reseed_count = log_.get_reseed_count(),
                    .repair_count = repairer_.get_repair_count() + (log_.has_repaired_tail() ? 1 : 0),
                    .refusal_counts = counters_.refusal_counts};
  status.consumer_owners = state.consumer_owners;
  status.lagging_consumers = retention_.list_lagging_consumers();
  status.removed_nodes = state.list_removed_nodes();
  status.certificate_expiry_times = access_.get_expiry_times();
  status.last_stored_epoch = replica_.find_last_stored_epoch();
  if (const double bytes_per_second = progress_.get_bytes_per_second(); bytes_per_second > 0) {
    const uint64_t unavailable_bytes = status.held_bytes + retention_.get_required_space(SpaceClass::kCommit);
    status.seconds_until_full =
        static_cast<double>(subtract_saturating(storage.capacity_bytes, unavailable_bytes)) /
        bytes_per_second;
  }
  status.format_version = state.format_version;
  status.max_format_version = kMaxFormatVersion;
  if (status.role == Role::kPrimary) {
    add_primary_status(status);
  } else if (const Peer* leader = replica_.find_leader()) {
    status.lag_bytes = subtract_saturating(leader->state.log.end.offset, log_.get_durable_end().offset);
  } else if (replica_.is_running()) {
    add_missing_primary_problem(status);
  }
  add_local_problems(status);
  append_duplicate_problems(options_, peers_, status.problems);
  // The leader reports the differences of its followers.
  if (replica_.find_leader() == nullptr) append_setting_problems(options_, peers_, status.problems);
  status.time_runs = state.time_runs.runs;
  status.min_archive_retention = options_.min_archive_retention;
  return status;
}

std::vector<std::string> StatusReporter::list_stalled_members() const {
  std::vector<std::string> nodes;
  if (disk_.get_health().is_stalled) nodes.push_back(options_.node);
  const Peer* standby = peers_.find_connected_peer(membership_.active->get_standby().node);
  if (standby != nullptr && standby->state.disk.is_stalled) nodes.push_back(standby->member.node);
  return nodes;
}

Problem StatusReporter::describe_commit_stall() const {
  if (const auto nodes = list_stalled_members(); !nodes.empty()) {
    return {fmt::format("commits are not confirmed: the disk of {} is stalled", fmt::join(nodes, " and of ")),
            "repair the storage; commits resume once nodes in two racks can flush", "commits_stalled"};
  }
  return {
      fmt::format("commits are not confirmed: uncommitted_bytes={} wait for this node and for the standby {}",
                  log_.get_uncommitted_bytes(), membership_.active->get_standby().node),
      "check the disks of both, and the network between them", "commits_stalled"};
}

void StatusReporter::add_primary_status(NodeStatus& status) const {
  const PrimaryServices& services = *primary_.find_services();
  const bool has_standby = replica_.find_shipper()->has_standby_stream();
  const Result<void> space = services.sequencer.check_log_space(SpaceClass::kCommit);
  status.is_writable = has_standby && space && !progress_.are_commits_stalled();
  status.intake_bytes = services.writers.get_intake_bytes();
  status.writer_count = services.writers.get_writer_count();
  status.engines = services.engines.monitor.list_engines();
  if (!has_standby) {
    status.problems.push_back(
        {fmt::format("commits are refused: no standby is reachable outside rack={}", status.rack),
         "start or reconnect a node in another rack", "no_standby"});
  } else if (progress_.are_commits_stalled()) {
    status.problems.push_back(describe_commit_stall());
  }
  const ClusterView view = publisher_.create_view();
  const std::optional<Problem> failover_problem = find_failover_problem(view);
  status.can_fail_over = !failover_problem;
  if (failover_problem && has_standby) status.problems.push_back(*failover_problem);
  append_link_problems(view, status.problems);
  const Problem holder =
      retention_.describe_holder(services.sequencer.get_tail_state(), progress_.is_archive_stalled());
  if (!space) {
    status.seconds_until_full = 0;
    status.problems.push_back({fmt::format("commits are refused with log_full: {}", space.error().message),
                               holder.action, "log_full"});
  } else if (status.held_bytes > status.log_budget / 2) {
    status.problems.push_back({fmt::format("more than half of log_budget is in use: {}", holder.description),
                               holder.action, "log_half_full"});
  }
  if (progress_.is_archive_stalled()) {
    status.problems.push_back({fmt::format("archiving is stalled at archived_lsn={}, below commit_lsn={}",
                                           status.archived_lsn, status.commit_lsn),
                               "check that every node can read and write archive_url", "archive_stalled"});
  }
  if (status.is_archive_overridden && options_.has_archive) {
    status.problems.push_back({"the archive override lets commits be discarded before they are archived",
                               "turn it off with `rwal archive override --end` when the archive works again",
                               "archive_overridden"});
  }
}

void StatusReporter::add_missing_primary_problem(NodeStatus& status) const {
  const ClusterView view = publisher_.create_view();
  if (view.rank_candidates().empty() && membership_.active) {
    const ActiveEpoch& active = *membership_.active;
    status.problems.push_back(
        {fmt::format("no primary: waiting for the members of epoch={}, primary={} and standbys={}; a "
                     "restarted member "
                     "cannot continue alone",
                     active.epoch, active.primary.node, fmt::join(active.list_standby_names(), ",")),
         "start or reconnect them; if one is lost permanently, run `rwal recover`", "no_primary"});
  } else if (view.rank_partners(view.get_self(), StandbyRequirement::kRunning).empty()) {
    status.problems.push_back(
        {fmt::format("no primary: no standby is reachable outside rack={}", status.rack),
         "start or reconnect a node in another rack", "no_primary"});
  } else {
    status.problems.push_back({"no primary: an epoch change is pending",
                               "if this lasts, check etcd and the node logs", "no_primary"});
  }
}

void StatusReporter::add_local_problems(NodeStatus& status) const {
  const StorageState& storage = log_.get_storage();
  std::vector<Problem>& problems = status.problems;
  if (status.role == Role::kStopped) {
    Problem& cause = problems.emplace_back(replica_.get_stop_cause());
    cause.description.insert(0, "stopped: ");
  }
  if (disk_.get_health().is_stalled) {
    problems.push_back({"a flush has been pending for longer than failure_timeout", "check this node's disk",
                        "disk_stalled"});
  }
  if (storage.is_file_system_full) {
    problems.push_back({fmt::format("the file system is full: capacity_bytes={} is below log_budget={}",
                                    storage.capacity_bytes, status.log_budget),
                        "free space on it, or lower log_budget", "file_system_full"});
  }
  if (const auto& range = storage.damaged_range) {
    problems.push_back({fmt::format("lsn={} to {} is damaged on disk", range->start.lsn + 1, range->end.lsn),
                        "keep the other nodes running until it is repaired, and check the disk",
                        "log_damaged"});
  }
}

}  // namespace rwal
