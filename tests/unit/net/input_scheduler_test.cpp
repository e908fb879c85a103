#include "net/input_scheduler.h"

#include <gtest/gtest.h>

namespace rwal {
namespace {

class InputSchedulerTest : public testing::Test {
 protected:
  static constexpr std::string_view kLetters = "abcg";  ///< In the order of `InputClass`.

  /// Returns the letter of each turn's class.
  std::string run_turns(std::string_view ready_letters, int turn_count) {
    InputClasses ready;
    for (const char letter : ready_letters) ready.add_class(static_cast<InputClass>(kLetters.find(letter)));
    std::string letters;
    for (; turn_count > 0; --turn_count)
      letters += kLetters[static_cast<size_t>(scheduler_.select_class(ready))];
    return letters;
  }

  InputScheduler scheduler_;
};

TEST_F(InputSchedulerTest, AcknowledgmentsAndBatchesGoFirstButStarveNoClass) {
  EXPECT_EQ(run_turns("abcg", 12), "ababcabgabca");
}

TEST_F(InputSchedulerTest, NewBatchesOvertakeWaitingCommits) {
  EXPECT_EQ(run_turns("ac", 1), "a");
  EXPECT_EQ(run_turns("bc", 1), "b");
  EXPECT_EQ(run_turns("c", 1), "c");
}

TEST_F(InputSchedulerTest, SelectsBackgroundWithoutOtherInput) {
  EXPECT_EQ(run_turns("g", 2), "gg");
  EXPECT_EQ(run_turns("", 1), "g");
}

}  // namespace
}  // namespace rwal
