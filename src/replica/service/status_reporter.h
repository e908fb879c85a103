#pragma once

#include "replica/log/problem_registry.h"
#include "replica/service/access_control.h"
#include "replica/service/cluster_reporter.h"
#include "replica/service/commit_reporter.h"
#include "replica/service/reader_service.h"
#include "replica/service/storage_reporter.h"

namespace rwal {

/// Combines the reports of the node's parts into its status, with the problems in a fixed order.
class StatusReporter {
 public:
  StatusReporter(const ReplicaOptions& options, const ClusterReporter& cluster, const CommitReporter& commits,
                 const StorageReporter& storage, const PrimaryRole& primary, const ReaderService& readers,
                 const AccessControl& access, const ProblemRegistry& problems)
      : options_(options),
        cluster_(cluster),
        commits_(commits),
        storage_(storage),
        primary_(primary),
        readers_(readers),
        access_(access),
        problems_(problems) {}

  [[nodiscard]] NodeStatus create_status() const;

 private:
  const ReplicaOptions& options_;
  const ClusterReporter& cluster_;
  const CommitReporter& commits_;
  const StorageReporter& storage_;
  const PrimaryRole& primary_;
  const ReaderService& readers_;
  const AccessControl& access_;
  const ProblemRegistry& problems_;
};

}  // namespace rwal
