#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <fstream>

#include "archive/store/s3_checksums.h"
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

TEST(S3CredentialsTest, AcceptsTheSyntaxOfTheAwsCliAndSdks) {
  const std::string keys =
      "aws_access_key_id = id\naws_secret_access_key = #a;b#c:d\naws_session_token = t=\n";
  for (const std::string& text : std::vector<std::string>{
           "[log.archive] # comment\n" + keys, "[ log.archive ];comment\n" + keys,
           "[log.archive]\naws_access_key_id = old\n[other]\nregion = a\nregion = b\n[log.archive]\n" + keys,
           "[LOG.ARCHIVE]\naws_access_key_id = other\n[log.archive]\n" + keys, "[Log.Archive]\n" + keys,
           "[log.archive]\n" + keys + "s3 =\n  aws_access_key_id = nested\nnote = first\n  second line\n",
           std::string("[log.archive]\n  aws_access_key_id: id ; comment\n  "
                       "aws_secret_access_key:#a;b#c:d\t# comment\n"
                       "  aws_security_token : t=")}) {
    EXPECT_EQ(read_credentials_text(text).value_or(S3Credentials{}), (S3Credentials{"id", "#a;b#c:d", "t="}))
        << text;
  }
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

TEST(S3ChecksumsTest, OmitsOnlyTheMd5HeaderIfThePolicyForbidsMd5) {
  const std::vector<std::string_view> body{"1234", "56789"};
  EXPECT_EQ(format_md5_header(body), "Content-MD5: JfnnlDI7RTiF9RgfG2JNCw==");
  EVP_default_properties_enable_fips(nullptr, 1);
  EXPECT_EQ(format_md5_header(body), std::nullopt);
  EXPECT_EQ(format_crc32c_header(body), "x-amz-checksum-crc32c: 4waSgw==");
  EVP_set_default_properties(nullptr, "");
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
