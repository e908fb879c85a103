#include "platform/polling_writer.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <future>

#include "platform/file_descriptor.h"
#include "platform/posix_file_system.h"
#include "support/temporary_directory.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;

/// The parameter is `poll_duration`. With 1h, each write after the first polls.
class PollingWriterTest : public testing::TestWithParam<Duration> {
 protected:
  void SetUp() override {
    if (GetParam() == 0s) return;
    io_uring ring{};
    if (const int result = io_uring_queue_init(1, &ring, 0); result != 0)
      GTEST_SKIP() << "io_uring_queue_init returned result=" << result;
    io_uring_queue_exit(&ring);
  }

  ssize_t write_byte(const FileDescriptor& file, off_t offset, int flags) {
    char byte = 'a';
    return writer_.write_vectors(file.get(), std::array{iovec{&byte, 1}}, offset, flags, /*may_poll=*/true);
  }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "file";
  PollingWriter writer_{GetParam()};
};

TEST_P(PollingWriterTest, PassesOffsetAndFlagsToTheKernel) {
  const FileDescriptor file(creat(path_.c_str(), S_IRUSR));
  for (const off_t offset : {10, 20}) {
    EXPECT_EQ(write_byte(file, offset, RWF_DSYNC), 1);
    // Unlike RWF_DSYNC, this flag has a visible effect.
    EXPECT_EQ(write_byte(file, 0, RWF_APPEND), 1);
    EXPECT_EQ(std::filesystem::file_size(path_), offset + 2);
  }
}

TEST_P(PollingWriterTest, ReportsErrorsOfSubmissionAndCompletion) {
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_EQ(write_byte({}, 0, 0), -1);
    EXPECT_EQ(errno, EBADF);
    const FileDescriptor sealed_file(memfd_create("sealed", MFD_ALLOW_SEALING));
    ASSERT_EQ(fcntl(sealed_file.get(), F_ADD_SEALS, F_SEAL_WRITE), 0);
    EXPECT_EQ(write_byte(sealed_file, 0, 0), -1);
    EXPECT_EQ(errno, EPERM);
  }
}

TEST_P(PollingWriterTest, StoresConcurrentFlushesOfDataDirectory) {
  const auto files = open_data_directory(directory_.get_path(), AccessMode::kReadWrite, GetParam()).value();
  const auto file = files->open_file("file").value();
  const auto write_and_verify = [&](uint64_t offset) {
    for (char value = 'a'; value <= 'z'; ++value) {
      const std::string part(kBlockBytes / 2, value);
      ASSERT_TRUE(file->write_parts_durably(offset, std::array<std::string_view, 2>{part, part}));
      const auto block = allocate_blocks(kBlockBytes);
      ASSERT_TRUE(file->read(offset, {block.get(), kBlockBytes}));
      ASSERT_EQ(std::string_view(block.get(), kBlockBytes), part + part);
    }
  };
  auto other_writer = std::async(std::launch::async, write_and_verify, kBlockBytes);
  write_and_verify(0);
  other_writer.get();
}

INSTANTIATE_TEST_SUITE_P(PollDurations, PollingWriterTest, testing::Values(0s, 1h));

TEST_P(PollingWriterTest, WritesWithoutRingAfterFailedSubmission) {
  const int descriptor = memfd_create("segment", MFD_CLOEXEC);
  // The ring gets the lowest unused descriptor.
  const int ring_descriptor = fcntl(descriptor, F_DUPFD_CLOEXEC, 0);
  close(ring_descriptor);
  PollingWriter writer(1h);
  ASSERT_EQ(dup2(descriptor, ring_descriptor), ring_descriptor);
  char byte = 'x';
  const iovec vector{&byte, 1};
  for (off_t offset = 0; offset < 4; ++offset)
    EXPECT_EQ(writer.write_vectors(descriptor, {&vector, 1}, offset, 0, /*may_poll=*/true), 1);
  EXPECT_EQ(lseek(descriptor, 0, SEEK_END), 4);
  close(descriptor);
}

}  // namespace
}  // namespace rwal
