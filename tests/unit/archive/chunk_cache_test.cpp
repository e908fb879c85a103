#include <thread>

#include "unit/archive/archive_fixture.h"

namespace rwal {
namespace {

class ChunkCacheTest : public ArchiveTest {
 protected:
  void expect_batches(ArchiveReader reader, size_t start_count) {
    for (const Batch& batch : std::span(log_).subspan(start_count))
      ASSERT_EQ(reader.read_batches({batch.get_index()}).value().front().get_end(), batch.get_end());
  }
};

TEST_F(ChunkCacheTest, SequentialReaderLocatesEachObjectOnce) {
  upload_range(0, 300);
  const std::vector<ObjectName> names = list_names();
  size_t chunk_count = 0;
  for (const ObjectName& name : names)
    chunk_count += StoredObject::open(store_, name).value().header.chunks.size();
  ArchiveReader reader(store_, log_id_, kMiB, /*max_scan_count=*/1);
  ASSERT_TRUE(reader.read_batches({BatchIndex{1}}));
  store_.request_count = 0;
  expect_batches(reader, 0);
  EXPECT_LE(store_.request_count, chunk_count + 2 * names.size());
}

TEST_F(ChunkCacheTest, ServesMoreConcurrentReadersThanScans) {
  upload_range(0, 300);
  const ArchiveReader reader(store_, log_id_, kObjectBytes, /*max_scan_count=*/2);
  std::vector<std::jthread> threads;
  for (const size_t start_count : {0, 0, 100, 200})
    threads.emplace_back([&, start_count] { expect_batches(reader, start_count); });
}

}  // namespace
}  // namespace rwal
