#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "replica/log/names.h"
#include "server/metrics.h"

namespace rwal {
namespace {

using testing::HasSubstr;

TEST(LegacyNameTest, HasDistinctUtf8Labels) {
  NodeStatus status;
  status.consumers = {{"caf\xe9", Lsn{1}}, {"caf\\xe9", Lsn{2}}, {"café", Lsn{3}}};
  const std::string text = NodeMetrics().format_metrics(status, {});
  EXPECT_THAT(text, HasSubstr(R"(rwal_consumer_lsn{consumer="caf\\xe9",escaped="true"} 1)"));
  EXPECT_THAT(text, HasSubstr(R"(rwal_consumer_lsn{consumer="caf\\xe9"} 2)"));
  EXPECT_THAT(text, HasSubstr(R"(rwal_consumer_lsn{consumer="café"} 3)"));
}

TEST(LegacyNameTest, CanBeUsedAndRemovedButNotCreated) {
  const std::map<std::string, Lsn> consumers{{"caf\xe9", Lsn{1}}};
  EXPECT_TRUE(validate_table_key("consumer", "caf\xe9", consumers));
  EXPECT_TRUE(check_key_exists("consumer", "caf\xe9", consumers));
  EXPECT_FALSE(validate_table_key("consumer", "caf\xe8", consumers));
}

}  // namespace
}  // namespace rwal
