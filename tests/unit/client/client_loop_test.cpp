#include "unit/client/session_fixture.h"

namespace rwal {
namespace {

using ClientLoopTest = SessionFixture;

TEST_F(ClientLoopTest, SpacesConnectionsThatNothingWaitsFor) {
  using std::chrono::milliseconds;
  ClientLoop loop({.servers = {"n1"}, .random_seed = 1}, *this, now);
  EXPECT_EQ(loop.reserve_connect_time(now), now);
  EXPECT_EQ(loop.reserve_connect_time(now), now + milliseconds(25));
  TimePoint time;
  for (int count = 0; count < 1000; ++count) time = loop.reserve_connect_time(now);
  EXPECT_EQ(loop.reserve_connect_time(now), time + milliseconds(10));
}

TEST_F(ClientLoopTest, SpacesThoseConnectionsFurtherInAClientWithManyThreads) {
  ClientLoop loop({.servers = {"n1"}, .random_seed = 1, .coalescer = {.thread_count = 16}}, *this, now);
  TimePoint time;
  for (int count = 0; count < 1000; ++count) time = loop.reserve_connect_time(now);
  EXPECT_EQ(loop.reserve_connect_time(now), time + std::chrono::milliseconds(40));
}

}  // namespace
}  // namespace rwal
