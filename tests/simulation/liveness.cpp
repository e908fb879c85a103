#include "simulation/liveness.h"

#include <algorithm>

namespace rwal::simulation {

void require_progress(Cluster& cluster) {
  const TimePoint start_time = cluster.world.get_time();
  cluster.wait_until("progress: a writer gets no confirmation", [&] {
    return std::all_of(cluster.writers.begin(), cluster.writers.end(),
                       [&](const WriterClient& writer) { return writer.get_progress_time() > start_time; });
  });
}

void require_convergence(Cluster& cluster) {
  const HistoryChecker& history = cluster.world.history;
  for (WriterClient& writer : cluster.writers) writer.set_load_enabled(false);
  for (const WriterClient& writer : cluster.writers) {
    cluster.wait_until("convergence: a commit stays unresolved", [&] { return writer.is_idle(); });
  }
  history.check_all_commits_ended();
  cluster.wait_until("at_most_once: a successful request is not in the log", [&] {
    return cluster.world.log_checker.get_changes().are_successful_changes_committed();
  });
  cluster.wait_until("convergence: the reader does not reach the tail",
                     [&] { return cluster.consumer.get_read_lsn() == history.get_commit_lsn(); });
  cluster.wait_until("convergence: a node stays unsynchronized or damaged", [&] {
    return std::all_of(cluster.hosts.begin(), cluster.hosts.end(), [&](NodeHost& host) {
      const NodeStatus status = host.get_status();
      return status.is_synchronized && status.commit_lsn == history.get_commit_lsn() &&
             status.durable_lsn == status.commit_lsn &&
             status.format_version == std::max(cluster.world.log_checker.get_format_version(),
                                               cluster.world.scenario.initial_format_version) &&
             host.is_log_intact();
    });
  });
  for (WriterClient& writer : cluster.writers) writer.set_load_enabled(true);
}

}  // namespace rwal::simulation
