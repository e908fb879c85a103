#include "client/core/generation_cache.h"

#include <gtest/gtest.h>

namespace rwal {
namespace {

TEST(GenerationCacheTest, DecidesOnlySequencesInRunsOrAboveLastSequence) {
  GenerationCache cache;
  cache.add_generation(7, 3, {.last_sequence = 9, .runs = {{5, 2, Lsn{20}}, {7, 3, Lsn{30}}}});
  EXPECT_FALSE(cache.find_outcome({7, 3, 4}));
  EXPECT_EQ(cache.find_outcome({7, 3, 6}).value_or(Outcome{}).lsn, Lsn{21});
  EXPECT_EQ(cache.find_outcome({7, 3, 9}).value_or(Outcome{}).lsn, Lsn{32});
  EXPECT_EQ(cache.find_outcome({7, 3, 10}).value_or(Outcome{}).kind, OutcomeKind::kRefused);
  EXPECT_FALSE(cache.find_outcome({8, 3, 10}));
  EXPECT_FALSE(cache.find_outcome({7, 4, 10}));
}

TEST(GenerationCacheTest, RemovesOldestGenerationBeyondLimit) {
  GenerationCache cache(/*max_entry_count=*/4);
  for (uint64_t generation = 1; generation <= 3; ++generation)
    cache.add_generation(7, generation, {.last_sequence = 1, .runs = {{1, 1, Lsn{generation}}}});
  EXPECT_FALSE(cache.find_outcome({7, 1, 1}));
  EXPECT_TRUE(cache.find_outcome({7, 2, 1}));
}

}  // namespace
}  // namespace rwal
