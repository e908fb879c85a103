#include "replica/service/status_reporter.h"

namespace rwal {

NodeStatus StatusReporter::create_status() const {
  NodeStatus status{.node = options_.node,
                    .rack = options_.rack,
                    .log_id = options_.log_id,
                    .problems = problems_.list_problems(),
                    .allows_benchmark = options_.allows_benchmark,
                    .has_archive = options_.has_archive,
                    .log_budget = options_.log_budget,
                    .reader_count = readers_.get_reader_count(),
                    .min_archive_retention = options_.min_archive_retention,
                    .certificate_expiry_times = access_.get_expiry_times(),
                    .max_format_version = kMaxFormatVersion};
  cluster_.add_status(status);
  commits_.add_status(status);
  storage_.add_status(status);
  if (status.role == Role::kPrimary) {
    const PrimaryServices& services = *primary_.find_services();
    status.engines = services.engines.monitor.list_engines();
    commits_.add_primary_status(status);
    cluster_.add_failover_status(status);
    storage_.add_retention_problems(services.sequencer, status);
  } else {
    cluster_.add_follower_status(status);
  }
  storage_.add_disk_problems(status.problems);
  cluster_.add_peer_problems(status.problems);
  return status;
}

}  // namespace rwal
