#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "archive/store/s3_credentials.h"
#include "archive/store/stall_estimator.h"
#include "support/temporary_directory.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

Result<S3Credentials> read_credentials_text(const std::string& text) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() / "credentials";
  std::ofstream(path) << text;
  return read_credentials_file(path, "log.archive");
}

TEST(S3CredentialsTest, ReadsProfileWithByteOrderMarkCrlfCommentsAndUppercaseKeys) {
  const auto credentials = read_credentials_text(
      "\xEF\xBB\xBF[default]\r\naws_access_key_id=other\r\n\r\n# comment\r\n[log.archive]\r\n"
      "AWS_ACCESS_KEY_ID = id \r\naws_secret_access_key=a/b+c\r\naws_session_token = token==");
  EXPECT_EQ(credentials.value(), (S3Credentials{"id", "a/b+c", "token=="}));
}

TEST(S3CredentialsTest, NamesCauseWithoutRepeatingSecret) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"", "no section [log.archive]"},
      {"[log.archive]\nhunter2", "line 2"},
      {"[log.archive]\naws_secret_access_key=hunter2", "needs aws_access_key_id"},
      {"[log.archive]\naws_access_key_id=a\rb\naws_secret_access_key=hunter2", "printable ASCII"},
      {std::string(kMiB, '\n'), "more than 262144 bytes"}};
  for (const auto& [text, expected_text] : cases) {
    const auto credentials = read_credentials_text(text);
    ASSERT_FALSE(credentials) << expected_text;
    EXPECT_THAT(credentials.error().message,
                testing::AllOf(HasSubstr(expected_text), testing::Not(HasSubstr("hunter2"))));
  }
}

TEST(StallEstimatorTest, FollowsRecentLatencyButNotOutliers) {
  StallEstimator estimator;
  EXPECT_EQ(estimator.get_threshold(), StallEstimator::kInitialThreshold);
  for (int index = 0; index < 100; ++index) estimator.add_sample(index % 20 == 0 ? 13'000ms : 30ms);
  EXPECT_EQ(estimator.get_threshold(), 60ms);
  for (int index = 0; index < 10; ++index) estimator.add_sample(400ms);
  EXPECT_EQ(estimator.get_threshold(), 800ms);
  for (int index = 0; index < 100; ++index) estimator.add_sample(1ms);
  EXPECT_EQ(estimator.get_threshold(), StallEstimator::kMinThreshold);
}

}  // namespace
}  // namespace rwal
