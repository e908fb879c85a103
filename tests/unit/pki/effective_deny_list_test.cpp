#include "pki/effective_deny_list.h"

#include <gtest/gtest.h>

namespace rwal {
namespace {

EffectiveDenyList::Time create_time(int seconds) {
  return EffectiveDenyList::Time(std::chrono::seconds(seconds));
}

TEST(EffectiveDenyListTest, AddsAtOnceAndRemovesAfterTheFileIsStable) {
  const DenyList first{{"a"}, {"07"}, {{"08", {1}}}};
  const DenyList second{{"b"}, {}, {{"08", {2}}}};
  EffectiveDenyList list;
  EXPECT_TRUE(list.update_entries(first, true, create_time(0)));
  EXPECT_FALSE(list.update_entries({}, true, create_time(100)));
  EXPECT_TRUE(list.update_entries(second, true, create_time(109)));
  EXPECT_FALSE(list.update_entries(second, true, create_time(118)));
  EXPECT_EQ(list.get_entries(), (DenyList{{"a", "b"}, {"07"}, {{"08", {1, 2}}}}));
  EXPECT_TRUE(list.update_entries(second, true, create_time(119)));
  EXPECT_EQ(list.get_entries(), second);
}

TEST(EffectiveDenyListTest, CountsOnlyConsecutiveReadsThatAllowARemoval) {
  EffectiveDenyList list;
  EXPECT_TRUE(list.update_entries({{"a"}, {}}, false, create_time(0)));
  EXPECT_FALSE(list.update_entries({}, false, create_time(1)));
  EXPECT_FALSE(list.update_entries({}, false, create_time(100)));
  EXPECT_FALSE(list.update_entries({}, true, create_time(200)));
  list.restart_removal_delay();
  EXPECT_FALSE(list.update_entries({}, true, create_time(300)));
  EXPECT_TRUE(list.update_entries({}, true, create_time(310)));
}

}  // namespace
}  // namespace rwal
