#include "replica/log/memory_budget.h"

#include <gmock/gmock.h>

#include "replica/replica_components.h"
#include "support/sample_batches.h"
#include "unit/replica/null_environment.h"

namespace rwal {
namespace {

using testing::ElementsAre;

/// A log whose batches are all durable.
struct BudgetedLog {
  explicit BudgetedLog(MemoryBudget& budget)
      : replica({.node = "n1", .memory_budget = &budget},
                {environment, environment, environment, environment}) {
    replica.log.finish_recovery({}, std::nullopt);
  }

  void append_sample_log() {
    const std::vector<Batch> batches = create_sample_log();
    for (const Batch& batch : batches) replica.log.append_batch(batch);
    replica.log.handle_storage_progress(batches.size(), {.durable_end = replica.log.get_end()});
  }
  [[nodiscard]] bool caches_first_batch() const {
    return replica.log.find_cached_batch(BatchIndex{1}) != nullptr;
  }

  NullEnvironment environment;
  ReplicaComponents replica;
};

TEST(MemoryBudgetTest, EvictsTheCommittedBatchesOfAnIdleLogForThoseOfOtherLogs) {
  MemoryBudget budget({.cache_bytes = kMiB});
  BudgetedLog committed(budget);
  BudgetedLog uncommitted(budget);
  committed.append_sample_log();
  committed.replica.log.commit_through(committed.replica.log.get_end().batch_index);
  uncommitted.append_sample_log();
  budget.enforce_limits();
  EXPECT_TRUE(committed.caches_first_batch());

  budget.allocate_cache_position(kMiB);
  budget.enforce_limits();
  EXPECT_FALSE(committed.caches_first_batch());
  EXPECT_TRUE(uncommitted.caches_first_batch());
}

/// The intake of one log.
class FakeIntake final : public MemoryBudget::Intake {
 public:
  FakeIntake(MemoryBudget& budget, std::vector<IntakeBacklog> backlogs)
      : usage_(&budget.get_intake_pool()), backlogs_(std::move(backlogs)) {
    budget.add_intake(*this);
    update_usage();
  }

  [[nodiscard]] std::vector<IntakeBacklog> list_backlogs() const override { return backlogs_; }
  void refuse_backlog(const IntakeBacklog& backlog) override {
    refused_writers.push_back(backlog.writer);
    std::erase_if(backlogs_, [&](const IntakeBacklog& other) { return other.writer == backlog.writer; });
    update_usage();
  }

  std::vector<uint64_t> refused_writers;

 private:
  void update_usage() {
    uint64_t byte_count = 0;
    for (const IntakeBacklog& backlog : backlogs_) byte_count += backlog.byte_count;
    usage_.set_bytes(byte_count);
  }

  PoolUsage usage_;
  std::vector<IntakeBacklog> backlogs_;
};

TEST(MemoryBudgetTest, RefusesByClientThenByLogThenByWriter) {
  MemoryBudget budget({.intake_bytes = 1000});
  // The largest writer and the largest log belong to the smaller client.
  const FakeIntake first(budget, {{{"small"}, 1, 1, 450}});
  const FakeIntake second(budget, {{{"large"}, 1, 2, 250}});
  const FakeIntake third(budget, {{{"large"}, 1, 3, 140}, {{"large"}, 1, 4, 160}});
  budget.enforce_limits();
  EXPECT_EQ(budget.get_intake_pool().used_bytes, 1000);

  const FakeIntake fourth(budget, {{{"other"}, 1, 5, 10}});
  budget.enforce_limits();
  EXPECT_THAT(third.refused_writers, ElementsAre(4));
  EXPECT_EQ(budget.get_intake_pool().used_bytes, 850);
}

TEST(MemoryBudgetTest, GivesEachUserOfAFullPoolAnEqualShare) {
  BytePool pool{.max_bytes = 900};
  PoolUsage first(&pool);
  PoolUsage second(&pool);
  EXPECT_EQ(first.compute_limit(), 900);
  first.set_bytes(900);
  EXPECT_EQ(second.compute_limit(), 450);
  second.set_bytes(450);
  EXPECT_EQ(first.compute_limit(), 450);
  EXPECT_EQ(PoolUsage(&pool).compute_limit(), 300);
  second.set_bytes(0);
  EXPECT_EQ(first.compute_limit(), 900);
}

}  // namespace
}  // namespace rwal
