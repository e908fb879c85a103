#include "rwal/outcome.h"

#include <gtest/gtest.h>

namespace rwal {
namespace {

TEST(CommitIdTest, ParsesItsTextForm) {
  const CommitId commit_id{UINT64_MAX, 2, 3};
  EXPECT_EQ(parse_commit_id(format_commit_id(commit_id)).value(), commit_id);
}

TEST(CommitIdTest, RejectsMalformedText) {
  for (const char* text : {"", "1-2", "1-2-3-4", "1:2:3", "1-2-x", "18446744073709551616-2-3"}) {
    EXPECT_FALSE(parse_commit_id(text)) << text;
  }
}

}  // namespace
}  // namespace rwal
