#include "node/replica_pacer.h"

#include <gtest/gtest.h>

namespace rwal {
namespace {

using namespace std::chrono_literals;

TEST(ReplicaPacerTest, ReleasesAFewReplicasAtOnceAndAnyNumberWithinAboutASecond) {
  for (const auto& [count, expected_duration] : {std::pair(4, 0ms), {100, 192ms}, {10'000, 992ms}}) {
    TimePoint now{1h};
    ReplicaPacer pacer(now, /*interval=*/2ms);
    for (int id = 0; id < count; ++id) pacer.add_replica(id);
    ReplicaId expected_id = 0;
    while (pacer.get_deadline() != TimePoint::max()) {
      now = pacer.get_deadline();
      for (const ReplicaId id : pacer.take_due_replicas()) EXPECT_EQ(id, expected_id++);
      EXPECT_TRUE(pacer.take_due_replicas().empty());
    }
    EXPECT_EQ(expected_id, static_cast<ReplicaId>(count));
    EXPECT_EQ(now - TimePoint(1h), expected_duration);
  }
}

}  // namespace
}  // namespace rwal
