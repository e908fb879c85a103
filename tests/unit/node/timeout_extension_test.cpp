#include "node/timeout_extension.h"

#include <gtest/gtest.h>

namespace rwal {
namespace {

using namespace std::chrono_literals;

class TimeoutExtensionTest : public testing::Test {
 protected:
  TimePoint now_{1h};
  TimeoutExtension extension_{now_, /*failure_timeout=*/250ms};
};

TEST_F(TimeoutExtensionTest, IsThreeTimesTheLongestSilenceOfASecondNode) {
  for (int count = 0; count < 3; ++count) extension_.record_silence("n1", 900ms);
  EXPECT_EQ(extension_.get_timeout(), 0ms);
  extension_.record_silence("n2", 300ms);
  EXPECT_EQ(extension_.get_timeout(), 900ms);
  extension_.record_silence("n3", 800ms);
  EXPECT_EQ(extension_.get_timeout(), 1s);
}

TEST_F(TimeoutExtensionTest, IgnoresShortSilencesAndFailures) {
  for (const Duration silence : {83ms, 1001ms}) {
    for (const char* node : {"n1", "n2"}) extension_.record_silence(node, silence);
    EXPECT_EQ(extension_.get_timeout(), 0ms);
  }
}

TEST_F(TimeoutExtensionTest, DecaysUntilItReachesFailureTimeout) {
  for (const char* node : {"n1", "n2"}) extension_.record_silence(node, 200ms);
  for (const Duration expected_timeout : {300ms, 0ms}) {
    now_ += 8s;
    extension_.update_timeout();
    EXPECT_EQ(extension_.get_timeout(), expected_timeout);
  }
}

}  // namespace
}  // namespace rwal
