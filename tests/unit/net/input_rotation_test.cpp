#include "net/input_rotation.h"

#include <gtest/gtest.h>

namespace rwal {
namespace {

class InputRotationTest : public testing::Test {
 protected:
  static constexpr std::string_view kLetters = "abcg";  ///< In the order of `InputClass`.

  /// Returns the letter of each turn, followed by a period if it ends a cycle.
  std::string run_turns(std::string_view ready_letters, int turn_count, bool has_completion = false) {
    InputClasses ready;
    for (const char letter : ready_letters) ready.add_class(static_cast<InputClass>(kLetters.find(letter)));
    std::string letters;
    for (; turn_count > 0; --turn_count) {
      const InputRotation::Turn turn = rotation_.select_turn(ready, has_completion);
      letters += kLetters[static_cast<size_t>(turn.input_class)];
      if (turn.ends_cycle) letters += '.';
    }
    return letters;
  }

  InputRotation rotation_;
};

TEST_F(InputRotationTest, EachReadyClassHasOneTurnInEachCycle) {
  EXPECT_EQ(run_turns("abcg", 8), "abc.gabc.g");
  EXPECT_EQ(run_turns("bc", 4), "bc.bc.");
  EXPECT_EQ(run_turns("g", 2), "gg");
}

TEST_F(InputRotationTest, CompletionsGoFirstButStarveNoClass) {
  EXPECT_EQ(run_turns("abcg", 7, /*has_completion=*/true), "abac.aga");
}

TEST_F(InputRotationTest, ContinuesWhenDueSocketsHaveClosed) {
  EXPECT_EQ(run_turns("ac", 1), "a");
  EXPECT_EQ(run_turns("a", 2), "a.a.");
}

}  // namespace
}  // namespace rwal
