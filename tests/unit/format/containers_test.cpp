#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>

#include "base/bytes.h"
#include "base/compact_queue.h"
#include "base/id_map.h"

namespace rwal {
namespace {

TEST(IdMapTest, MatchesOrderedMapUnderRandomChanges) {
  std::mt19937_64 random(1);  // NOLINT(*-msc32-c,*-msc51-cpp,*-random-generator-seed)
  for (const uint64_t key_count : {5, 40, 3000}) {
    IdMap<std::string> actual;
    std::map<uint64_t, std::string> expected;
    for (int step = 0; step < 20000; ++step) {
      const uint64_t key = random() % key_count;
      ASSERT_EQ(actual.get_or_default(key), expected.contains(key) ? expected[key] : "");
      actual.preload_entry(key);
      if (random() % 2 == 0) {
        actual[key] = expected[key] = std::to_string(step);
      } else {
        ASSERT_EQ(actual.erase(key), expected.erase(key));
      }
      ASSERT_EQ(actual.size(), expected.size());
    }
    const auto has_even_key = [](const auto& entry) { return entry.first % 2 == 0; };
    actual.erase_if(has_even_key);
    std::erase_if(expected, has_even_key);
    EXPECT_EQ((std::map<uint64_t, std::string>(actual.begin(), actual.end())), expected);
  }
}

TEST(CompactQueueTest, KeepsOrderWhileGrowingAndShrinking) {
  std::mt19937_64 random(1);  // NOLINT(*-msc32-c,*-msc51-cpp,*-random-generator-seed)
  CompactQueue<int> actual;
  std::deque<int> expected;
  for (int step = 0; step < 30000; ++step) {
    if (expected.empty() || random() % 4 < (step < 10000 ? 3U : 1U)) {
      actual.push_back(step);
      expected.push_back(step);
    } else {
      ASSERT_EQ(actual.front(), expected.front());
      actual.pop_front();
      expected.pop_front();
    }
    actual.preload_ends();
    ASSERT_EQ(actual.size(), expected.size());
    ASSERT_EQ(actual.empty(), expected.empty());
  }
}

TEST(PreloaderTest, RunsStepsBreadthFirst) {
  Preloader preloader;
  std::string order;
  for (const char name : {'a', 'b'}) {
    preloader.defer_step([&order, name](Preloader& next) {
      order += name;
      next.defer_step([&order, name](Preloader& /*third*/) { order += static_cast<char>(name + 2); });
    });
  }
  preloader.run_steps();
  preloader.run_steps();
  EXPECT_EQ(order, "abcd");
}

TEST(SharedBytesTest, SliceKeepsAllocatedBuffer) {
  SharedBytes slice;
  {
    const auto [bytes, buffer] = SharedBytes::allocate_buffer(6);
    std::string_view("abcdef").copy(buffer, bytes.size());
    slice = bytes.slice(2);
  }
  EXPECT_EQ(slice.view(), "cdef");
}

}  // namespace
}  // namespace rwal
