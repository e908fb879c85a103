#include "server/descriptor_budget.h"

#include <algorithm>

#include "net/socket.h"
#include "platform/posix_file_system.h"
#include "replica/log/retention.h"
#include "storage/log/log_store.h"

namespace rwal {
namespace {

/// 192 for the connections that the transport accepts beyond `max_connections`, and 128 for peers, etcd, the
/// archive, event loops and metadata files.
constexpr uint64_t kMinReservedDescriptorCount = 320;
/// This also covers the metrics endpoint at its connection limit.
constexpr uint64_t kReservedDescriptorCount = 1024;
constexpr uint64_t kMinClientDescriptorCount = 16;

/// A data directory keeps its segment size when `log_budget` changes. Returns 0 for a new or unreadable one.
uint64_t read_stored_segment_bytes(const NodeConfig& node) {
  const auto files = open_data_directory(node.data_directory, AccessMode::kReadOnly);
  if (!files) return 0;
  const auto identity = read_identity(**files);
  return identity && *identity ? (*identity)->segment_bytes : 0;
}

}  // namespace

Result<uint64_t> reserve_client_descriptors(const ClusterConfig& config, const NodeConfig& node,
                                            Logger& logger) {
  const uint64_t limit = raise_file_descriptor_limit();
  const uint64_t segment_count = derive_max_segment_count(
      {.log_budget = config.log_budget,
       .segment_bytes = read_stored_segment_bytes(node),
       .reserve = derive_space_reserve(
           {.log_budget = config.log_budget, .max_commit_bytes = config.max_commit_bytes})});
  if (const uint64_t min_limit = segment_count + kMinReservedDescriptorCount + kMinClientDescriptorCount;
      limit < min_limit) {
    return make_error(ErrorCode::kInvalidArgument,
                      "RLIMIT_NOFILE={} is below the {} descriptors that a node with segment_count={} needs",
                      limit, min_limit, segment_count);
  }
  const uint64_t reserved_count =
      segment_count +
      std::clamp((limit - segment_count) * 2 / 3, kMinReservedDescriptorCount, kReservedDescriptorCount);
  const uint64_t max_connections = std::min(config.max_connections, limit - reserved_count);
  if (max_connections < config.max_connections) {
    logger.log_event(Severity::kWarning,
                     fmt::format("RLIMIT_NOFILE={} reduces max_connections to {}", limit, max_connections));
  }
  reserve_descriptor_table(max_connections + reserved_count);
  return max_connections;
}

}  // namespace rwal
