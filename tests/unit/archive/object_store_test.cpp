#include "archive/store/object_store.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <random>

#include "archive/store/file_object_store.h"
#include "support/error_code.h"
#include "unit/archive/memory_object_store.h"

namespace rwal {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

/// Every store must pass these tests. tests/cluster/test_archive.py starts an S3 server, and adds it to
/// the parameters through RWAL_TEST_S3_BUCKET.
class ObjectStoreTest : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    std::filesystem::create_directory(root_);
    if (GetParam() == "file") store_ = open_object_store("file://" + root_.string(), false).value();
    if (GetParam() == "s3") {
      store_ = open_object_store(fmt::format("s3://{}/{}", secure_getenv("RWAL_TEST_S3_BUCKET"), name_), true)
                   .value();
    }
  }
  void TearDown() override { std::filesystem::remove_all(root_); }

  void put_object(const std::string& key, std::string_view bytes) {
    const auto result = store_->put_object(key, bytes);
    ASSERT_TRUE(result) << result.error().message;
  }

  std::string name_ = fmt::format("rwal-archive-test-{:08x}", std::random_device()());
  std::filesystem::path root_ = std::filesystem::temp_directory_path() / name_;
  std::unique_ptr<ObjectStore> store_ = std::make_unique<MemoryObjectStore>();
};

TEST_P(ObjectStoreTest, ReadsRangesUpToTheEndOfTheObject) {
  put_object("a/b/c", "0123456789");
  EXPECT_EQ(store_->read_object("a/b/c", 2, 3).value(), "234");
  EXPECT_EQ(store_->read_object("a/b/c", 9, 2).value(), "9");
  EXPECT_EQ(store_->read_object("a/b/c", 0, 99).value(), "0123456789");
  EXPECT_EQ(store_->read_object("a/b/c", 10, 2).value(), "");
  EXPECT_EQ(store_->read_object("a/b/c", 20, 2).value(), "");
  EXPECT_EQ(store_->read_object("a/b/d", 0, 1).error().code, ErrorCode::kNotFound);
}

TEST_P(ObjectStoreTest, RepeatsAPutButNeverReplacesDifferentBytes) {
  for (const std::string& bytes : {std::string(), std::string("abc"), std::string(2 * kMiB, 'x')}) {
    const std::string key = fmt::format("a/{}", bytes.size());
    put_object(key, bytes);
    put_object(key, bytes);
    for (const std::string& different : {bytes + "x", std::string("abd"), std::string("x")}) {
      const auto result = store_->put_object(key, different);
      ASSERT_FALSE(result);
      EXPECT_EQ(result.error().code, ErrorCode::kAlreadyExists) << result.error().message;
    }
    EXPECT_TRUE(store_->read_object(key, 0, 4 * kMiB).value() == bytes);
  }
}

TEST_P(ObjectStoreTest, StreamsAnObjectThatWasStoredInParts) {
  const std::string large_part(3 * kMiB, 'x');
  const std::vector<std::string_view> parts{"first", "", large_part, "last"};
  ASSERT_TRUE(store_->put_object_parts("a/b", parts, ignore_progress));
  ASSERT_TRUE(store_->put_object_parts("a/b", parts, ignore_progress));
  EXPECT_FALSE(store_->put_object_parts("a/b", std::span(parts).first(3), ignore_progress));
  std::string bytes;
  ASSERT_TRUE(store_->stream_object("a/b", [&](std::string_view part) {
    bytes += part;
    return Result<void>();
  }));
  EXPECT_TRUE(bytes == "first" + large_part + "last");
  const auto reject_part = [](std::string_view) -> Result<void> {
    return make_error(ErrorCode::kCorruption, "rejected");
  };
  EXPECT_EQ(get_error_code(store_->stream_object("a/b", reject_part)), ErrorCode::kCorruption);
  EXPECT_EQ(get_error_code(store_->stream_object("a/c", reject_part)), ErrorCode::kNotFound);
}

TEST_P(ObjectStoreTest, DeletesOnlyTheGivenKeyAndRepeatsADeletion) {
  for (const char* key : {"a/1/1", "a/2/1", "a/2/2"}) put_object(key, "bytes");
  for (const char* key : {"a/1/1", "a/1/1", "a/2/1"}) EXPECT_TRUE(store_->delete_object(key));
  EXPECT_THAT(store_->list_keys("a/", "", 9).value(), ElementsAre("a/2/2"));
}

TEST_P(ObjectStoreTest, ListsKeysInOrderFromAnyStart) {
  const std::vector<std::string> keys{"p/1/1/1.a", "p/1/1/3.a", "p/1/3/1.a",
                                      "p/3/1/1.a", "p/3/3/1.a", "p/3/3/3.a"};
  for (const std::string& key : keys) put_object(key, "");
  put_object("o/1", "");
  put_object("q/1", "");
  for (int number = 0; number < 125; ++number) {
    const std::string start_after = fmt::format("p/{}/{}/{}.", number / 25, number / 5 % 5, number % 5);
    std::vector<std::string> expected(std::ranges::upper_bound(keys, start_after), keys.end());
    expected.resize(std::min<size_t>(expected.size(), 3));
    EXPECT_EQ(store_->list_keys("p/", start_after, 3).value(), expected) << "start_after=" << start_after;
  }
  EXPECT_EQ(store_->list_keys("p/", "", 99).value(), keys);
  EXPECT_THAT(store_->list_keys("r/", "", 99).value(), IsEmpty());
}

TEST_P(ObjectStoreTest, ListsMoreKeysThanOneS3ResponseHolds) {
  std::vector<std::string> expected;
  for (int index = 0; index < 1002; ++index)
    put_object(expected.emplace_back(fmt::format("p/{:04}", index)), "");
  EXPECT_EQ(store_->list_keys("p/", "", 9999).value(), expected);
}

std::vector<std::string> get_store_kinds() {
  std::vector<std::string> kinds{"memory", "file"};
  if (secure_getenv("RWAL_TEST_S3_BUCKET") != nullptr) kinds.emplace_back("s3");
  return kinds;
}

INSTANTIATE_TEST_SUITE_P(All, ObjectStoreTest, testing::ValuesIn(get_store_kinds()),
                         [](const auto& parameter) { return parameter.param; });

using FileObjectStoreTest = ObjectStoreTest;

TEST_P(FileObjectStoreTest, DoesNotCreateTheRoot) {
  std::filesystem::remove(root_);
  EXPECT_FALSE(store_->put_object("a/b", "bytes"));
  EXPECT_FALSE(std::filesystem::exists(root_));
}

TEST_P(FileObjectStoreTest, DoesNotListTheTemporaryFileOfACrashedUpload) {
  put_object("a/b", "bytes");
  std::ofstream(root_ / "a/.upload-123456") << "partial";
  EXPECT_THAT(store_->list_keys("a/", "", 9).value(), ElementsAre("a/b"));
}

TEST_P(FileObjectStoreTest, RemovesOnlyOldTemporaryFiles) {
  for (const char* name : {".upload-old", ".upload-recent", ".other"})
    std::ofstream(root_ / name) << "partial";
  for (const char* name : {".upload-old", ".other"})
    std::filesystem::last_write_time(root_ / name,
                                     std::filesystem::last_write_time(root_) - std::chrono::hours(2));
  put_object("a/b", "bytes");
  EXPECT_FALSE(std::filesystem::exists(root_ / ".upload-old"));
  EXPECT_TRUE(std::filesystem::exists(root_ / ".upload-recent") && std::filesystem::exists(root_ / ".other"));
}

TEST_P(FileObjectStoreTest, ServesLaterCallsAfterACallThatNeverReturns) {
  put_object("a/b", "bytes");
  ASSERT_EQ(mkfifo((root_ / "a/blocked").c_str(), S_IRWXU), 0);
  const auto store = make_file_object_store(root_, std::chrono::seconds(2));
  EXPECT_EQ(get_error_code(store->read_object("a/blocked", 0, 1)), ErrorCode::kUnavailable);
  for (int count = 0; count < 2; ++count) EXPECT_EQ(store->read_object("a/b", 0, 9).value(), "bytes");
  std::ofstream(root_ / "a/blocked").close();
}

TEST_P(FileObjectStoreTest, KeepsObjectsPrivateToTheirOwner) {
  using std::filesystem::perms;
  put_object("a/b", "bytes");
  EXPECT_EQ(std::filesystem::status(root_ / "a/b").permissions(), perms::owner_read | perms::owner_write);
}

INSTANTIATE_TEST_SUITE_P(All, FileObjectStoreTest, testing::Values("file"));

TEST(ArchiveUrlTest, RejectsAnInvalidUrlWithoutRepeatingItsSecrets) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"", "must be file:///"},
      {"file://relative", "must be file:///"},
      {"s3://", "must be file:///"},
      {"s3://bucket/../other", "PREFIX"},
      {"s3://user:hunter2@bucket", "BUCKET"},
      {"s3://bucket?secret=hunter2", "parameter \"secret\""},
      {"s3://bucket?region=a:b", "region=\"a:b\""},
      {"s3://bucket?endpoint=https://user:hunter2@127.0.0.1", "https://HOST[:PORT]"},
      {"s3://bucket?endpoint=http://127.0.0.1:1", "allow_insecure_network"},
      {"s3://" + std::string(100000, 'a'), "the limit is 2048"}};
  for (const auto& [url, expected_text] : cases) {
    const auto store = open_object_store(url, false);
    ASSERT_FALSE(store) << url;
    EXPECT_EQ(store.error().code, ErrorCode::kInvalidArgument);
    EXPECT_THAT(store.error().message,
                testing::AllOf(HasSubstr(expected_text), testing::Not(HasSubstr("hunter2"))));
  }
}

TEST(ObjectStoreUrlTest, DoubledAmpersandIsPartOfValue) {
  // The request fails at the missing file, before it connects.
  const auto store =
      open_object_store("s3://bucket?credentials_file=/missing/r&&d&endpoint=https://store.invalid", false);
  ASSERT_TRUE(store) << store.error().message;
  const Result<void> result = (*store)->put_object("key", "");
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("credentials_file=/missing/r&d:"));
}

}  // namespace
}  // namespace rwal
