#include "simulation/liveness.h"

#include <algorithm>

namespace rwal::simulation {
namespace {

void require_catalog_log_convergence(Cluster& cluster) {
  for (LogClients& clients : cluster.catalog_clients) clients.writer.set_load_enabled(false);
  for (const LogClients& clients : cluster.catalog_clients) {
    const std::string& log_name = clients.log.entry.log_name;
    cluster.wait_until("convergence: a commit stays unresolved in " + log_name,
                       [&] { return clients.writer.is_idle(); });
    clients.log.history.check_all_commits_ended();
    cluster.wait_until("convergence: the reader does not reach the tail of " + log_name, [&] {
      return clients.consumer.get_read_lsn() == clients.log.history.get_commit_lsn();
    });
  }
  for (const SimulatedLog& log : cluster.world.logs) {
    if (log.is_deleted) continue;
    cluster.wait_until("convergence: a replica stays unsynchronized in " + log.entry.log_name, [&] {
      return std::ranges::all_of(log.entry.replicas, [&](const std::string& node) {
        const NodeStatus status = cluster.get_host(node).get_status(log);
        return status.is_synchronized && status.commit_lsn == log.history.get_commit_lsn() &&
               status.durable_lsn == status.commit_lsn;
      });
    });
  }
  for (LogClients& clients : cluster.catalog_clients) clients.writer.set_load_enabled(true);
}

}  // namespace

void require_progress(Cluster& cluster) {
  const TimePoint start_time = cluster.world.get_time();
  cluster.wait_until("progress: a writer gets no confirmation", [&] {
    return std::all_of(cluster.writers.begin(), cluster.writers.end(),
                       [&](const WriterClient& writer) { return writer.get_progress_time() > start_time; });
  });
  for (const LogClients& clients : cluster.catalog_clients) {
    cluster.wait_until("progress: no confirmation in " + clients.log.entry.log_name,
                       [&] { return clients.writer.get_progress_time() > start_time; });
  }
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
  require_catalog_log_convergence(cluster);
  for (WriterClient& writer : cluster.writers) writer.set_load_enabled(true);
}

}  // namespace rwal::simulation
