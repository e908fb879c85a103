#include "recovery/catalog_rebuild.h"

#include <gmock/gmock.h>

#include "support/error_code.h"

namespace rwal {
namespace {

/// Rebuilds the lost record of a log on n1 to n3. The nodes n4 to n6 share their racks, in the same order.
Result<EpochRecord> rebuild_with_silent_nodes(const std::set<std::string>& silent_nodes) {
  const CatalogLog log{.log_name = "brand", .log_id = LogId{7}, .replicas = {"n1", "n2", "n3"}};
  ReplicaSummary replica{.log_id = log.log_id,
                         .role = Role::kSpare,
                         .active = ActiveEpoch{Epoch{3}, BatchIndex{30}, {"n1", 5}, {{"n2", 5}}}};
  replica.fence_epoch = Epoch{3};
  Catalog catalog{.generation = 1};
  std::vector<CatalogProbe> probes;
  for (int index = 0; index < 6; ++index) {
    const std::string node = fmt::format("n{}", index + 1);
    catalog.nodes[node].rack = fmt::format("rack{}", index % 3);
    NodeSummary summary{.node = node, .catalog_generation = catalog.generation};
    if (log.has_replica(node)) summary.replicas.push_back(replica);
    probes.push_back({{node}, summary});
    if (silent_nodes.contains(node)) probes.back().summary = make_error(Error{});
  }
  return rebuild_log_record(catalog, log, EpochRecord{}, probes);
}

TEST(CatalogRebuildTest, RebuildsRecordWhileOneRackIsSilent) {
  EXPECT_TRUE(rebuild_with_silent_nodes({}));
  EXPECT_TRUE(rebuild_with_silent_nodes({"n4"}));
  EXPECT_TRUE(rebuild_with_silent_nodes({"n1", "n4"}));
}

TEST(CatalogRebuildTest, RefusesIfSilentNodeWithMovedReplicaCouldBeInLaterPair) {
  EXPECT_EQ(get_error_code(rebuild_with_silent_nodes({"n1", "n5"})), ErrorCode::kUnavailable);
  EXPECT_EQ(get_error_code(rebuild_with_silent_nodes({"n4", "n5"})), ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace rwal
