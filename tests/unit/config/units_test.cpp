#include "config/units.h"

#include <gtest/gtest.h>

#include <random>

namespace rwal {
namespace {

using namespace std::chrono_literals;

TEST(UnitsTest, ParsesDurations) {
  EXPECT_EQ(parse_duration("500us").value(), 500us);
  EXPECT_EQ(parse_duration("250 ms").value(), 250ms);
  EXPECT_EQ(parse_duration("1.1s").value(), 1100ms);
  EXPECT_EQ(parse_duration("30m").value(), 30min);
  EXPECT_EQ(parse_duration("0").value(), 0s);
}

TEST(UnitsTest, DistinguishesDecimalAndBinarySizes) {
  EXPECT_EQ(parse_size("4GB").value(), 4'000'000'000U);
  EXPECT_EQ(parse_size("0.5GiB").value(), 512 * kMiB);
  EXPECT_EQ(parse_size("4096").value(), 4096U);
}

TEST(UnitsTest, RejectsMalformedAmbiguousAndOverflowingText) {
  for (const char* text :
       {"", "3", "s", "-1s", "1,5s", "1e3s", "nans", "infs", "3sec", "1s1s", "9999999999h"}) {
    EXPECT_FALSE(parse_duration(text)) << text;
  }
  for (const char* text : {"", "4G", "4Gb", "-1", "nan", "0x10", "99999999999TB"})
    EXPECT_FALSE(parse_size(text)) << text;
  for (const char* text : {"", "-1", "1.0", "1 ", "18446744073709551616"})
    EXPECT_FALSE(parse_unsigned(text)) << text;
}

// Under ASan, this fails for a read beyond the end of `bytes`.
TEST(UnitsTest, RejectsTextWithoutNullTerminator) {
  const std::vector<char> bytes{'n', 'o', 'n', 'e'};
  EXPECT_FALSE(parse_duration({bytes.data(), bytes.size()}));
}

TEST(UnitsTest, FormatsWithLargestUnit) {
  EXPECT_EQ(format_duration(1500ms), "1500ms");
  EXPECT_EQ(format_duration(-3s), "-3s");
  EXPECT_EQ(format_size(256 * kMiB), "256MiB");
  EXPECT_EQ(format_rounded_size(1'260'000'000), "1.3GB");
}

TEST(UnitsTest, ParsesEveryFormattedValue) {
  std::mt19937_64 random(1);
  for (int iteration = 0; iteration < 10000; ++iteration) {
    const uint64_t value = (random() >> (33 + random() % 31)) << (random() % 33);
    ASSERT_EQ(parse_size(format_size(value)).value(), value);
    ASSERT_EQ(parse_duration(format_duration(Duration(value))).value(), Duration(value));
  }
}

}  // namespace
}  // namespace rwal
