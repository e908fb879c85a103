#include "rwal/utc_time.h"

#include <gtest/gtest.h>

#include "rwal/types.h"

namespace rwal {
namespace {

TEST(UtcTimeTest, ParsesEachFormOfRfc3339) {
  EXPECT_EQ(parse_utc_time("2001-09-09T01:46:40.5Z").value().time_since_epoch().count(),
            1'000'000'000'500'000'000);
  for (const auto& [text, expected] : {
           std::pair("2024-02-29t23:59:59z", "2024-02-29T23:59:59.000000000Z"),
           {"2027-01-01 00:30:00.000000001+01:00", "2026-12-31T23:30:00.000000001Z"},
           {"2016-12-31T23:59:60.5Z", "2016-12-31T23:59:59.999999999Z"},
           {"1970-01-01T00:00:00.25+00:01", "1969-12-31T23:59:00.250000000Z"},
           {"2261-12-31T23:59:59-23:59", "2262-01-01T23:58:59.000000000Z"},
       }) {
    EXPECT_EQ(format_utc_time(parse_utc_time(text).value()), expected);
  }
}

TEST(UtcTimeTest, ParsesTheOutputOfDateAndPostgreSql) {
  for (const char* text :
       {"2027-01-08T18:30:00.5+0100", "2027-01-08 18:30:00.5+01", "2027-01-08 12:00:00.5 -0530",
        "2027-01-08T18:30:00,500000000+01:00", "2027-01-08 17:30:00.500 UTC"})
    EXPECT_EQ(format_utc_time(parse_utc_time(text).value()), "2027-01-08T17:30:00.500000000Z") << text;
  for (const std::string offset : {"+1", "+010", "+01:", "+01000", "+0160", "+01:00:00", " CET", " ", "+"})
    EXPECT_FALSE(parse_utc_time("2027-01-08 18:30:00" + offset)) << offset;
}

TEST(UtcTimeTest, RejectsMalformedAndNonexistentTimes) {
  for (const char* text :
       {"", "yesterday", "1700000000", "2027-01-08", "2027-01-08T17:30Z", "2027-01-08T17:30:00",
        "2027-1-8T17:30:00Z", "2027-02-29T00:00:00Z", "2027-13-01T00:00:00Z", "2027-01-08T24:00:00Z",
        "2027-01-08T17:30:00.Z", "2027-01-08T17:30:00.0123456789Z", "2027-01-08T17:30:00+24:00",
        "2027-01-08T17:30:00Z1", "1969-01-01T00:00:00Z", "9999-12-31T23:59:59Z"}) {
    EXPECT_FALSE(parse_utc_time(text)) << text;
  }
}

TEST(LogIdTest, ParsesExactlySixteenHexadecimalDigits) {
  EXPECT_EQ(format_log_id(parse_log_id("00000000000000AB").value()), "00000000000000ab");
  for (const char* text : {"", "ab", "0000000000000000", "0x000000000000ab", "000000000000000ab"})
    EXPECT_FALSE(parse_log_id(text)) << text;
}

}  // namespace
}  // namespace rwal
