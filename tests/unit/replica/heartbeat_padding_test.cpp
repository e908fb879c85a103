#include <gmock/gmock.h>

#include "replica/replica_components.h"
#include "unit/replica/null_environment.h"

namespace rwal {
namespace {

class HeartbeatPaddingTest : public testing::Test, public NullEnvironment {
 protected:
  SegmentCounts get_segment_counts(ConnectionId /*connection*/) override { return counts_; }
  void send_with_priority(ConnectionId /*connection*/, const Message& message,
                          SendPriority /*priority*/) override {
    if (const auto* heartbeat = std::get_if<Heartbeat>(&message)) sizes_.push_back(heartbeat->padding.size());
  }

  SegmentCounts counts_;
  std::vector<size_t> sizes_;
  ReplicaComponents node_{{.node = "n1", .nodes = {{"n1", "a:1"}, {"n2", "b:1"}}},
                          {*this, *this, *this, *this}};
};

TEST_F(HeartbeatPaddingTest, FillsTheLargestSegmentOfThePathPeriodically) {
  node_.peers.handle_tick();
  for (const uint32_t segment_bytes : {536, 8948, 536, 65483}) {
    counts_.max_segment_bytes = segment_bytes;
    for (int second = 0; second < 2; ++second) {
      node_.peers.broadcast_heartbeat({});
      node_.now += std::chrono::seconds(1);
    }
  }
  EXPECT_THAT(sizes_, testing::ElementsAre(1500, 0, 8948, 0, 8948, 0, 9000, 0));
}

}  // namespace
}  // namespace rwal
