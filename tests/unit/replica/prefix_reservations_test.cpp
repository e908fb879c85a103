#include "replica/service/prefix_reservations.h"

#include <gmock/gmock.h>

#include "format/commit.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t kEngineGeneration = 1;
constexpr uint64_t kMaxBytes = 4096;

/// The engine has reserved the prefix "wallet" for 400 ms. A run's `first_sequence` identifies it.
class PrefixReservationsTest : public testing::Test {
 protected:
  PrefixReservationsTest() { reserve_prefix("wallet", "wallet", kEngineGeneration, 400ms); }

  void reserve_prefix(const char* name, const char* prefix, uint64_t generation, Duration duration) {
    reservations_.reserve_prefix({.name = name, .commit_prefix = prefix, .reservation_duration = duration},
                                 generation, now_);
  }

  void add_run(uint64_t generation, std::initializer_list<Record> first_records, Duration timeout = 3s) {
    std::string commits;
    for (const Record& record : first_records) {
      const size_t offset = commits.size();
      commits.resize(offset + get_encoded_commit_size({&record, 1}));
      encode_commit({&record, 1}, commits.data() + offset);
    }
    const CommitRun run{.generation = generation,
                        .first_sequence = ++run_count_,
                        .timeout = timeout,
                        .commits = SharedBytes(std::move(commits))};
    arrivals_.push_back({.commits = run, .arrival_time = now_});
  }

  std::vector<uint64_t> take_runs_after(Duration duration) {
    now_ += duration;
    reservations_.delay_runs(arrivals_, now_);
    std::vector<uint64_t> runs;
    runs.reserve(arrivals_.size());
    for (const QueuedCommits& queued : arrivals_) runs.push_back(queued.commits.first_sequence);
    arrivals_.clear();
    return runs;
  }

  TimePoint now_{1h};
  uint64_t run_count_ = 0;
  std::vector<QueuedCommits> arrivals_;
  PrefixReservations reservations_{kMaxBytes};
};

TEST_F(PrefixReservationsTest, DelaysOnlyConflictingRunsAndTheirSuccessors) {
  add_run(2, {"other"});
  add_run(2, {"other", "wallet/1"});
  add_run(2, {"other"});
  add_run(3, {"walle"});
  add_run(kEngineGeneration, {"wallet/1"});
  EXPECT_THAT(take_runs_after(0ms), ElementsAre(1, 4, 5));
  EXPECT_EQ(reservations_.get_release_time(), now_ + 400ms);
  EXPECT_THAT(take_runs_after(399ms), IsEmpty());
  add_run(2, {"wallet/1"});
  EXPECT_THAT(take_runs_after(1ms), ElementsAre(2, 3, 6));
  EXPECT_EQ(reservations_.get_release_time(), TimePoint::max());
}

TEST_F(PrefixReservationsTest, DelaysNoRunForMoreThanHalfOfItsTimeout) {
  add_run(2, {"wallet"});
  add_run(2, {"other"}, 100ms);
  add_run(3, {"wallet"});
  EXPECT_THAT(take_runs_after(49ms), IsEmpty());
  EXPECT_THAT(take_runs_after(1ms), ElementsAre(1, 2));
  EXPECT_THAT(take_runs_after(350ms), ElementsAre(3));
}

TEST_F(PrefixReservationsTest, BoundsDurationAndMemory) {
  reserve_prefix("wallet", "wallet", kEngineGeneration, Duration::max());
  add_run(2, {"wallet"}, 1h);
  EXPECT_THAT(take_runs_after(0ms), IsEmpty());
  EXPECT_EQ(reservations_.get_release_time(), now_ + kMaxReservationDuration);
  add_run(3, {"wallet" + std::string(kMaxBytes, 'x')});
  EXPECT_THAT(take_runs_after(0ms), ElementsAre(1, 2));
}

TEST_F(PrefixReservationsTest, IgnoresOverlappingReservationOfAnotherEngine) {
  reserve_prefix("all", "", 2, 400ms);
  add_run(kEngineGeneration, {"wallet"});
  EXPECT_THAT(take_runs_after(0ms), ElementsAre(1));
}

TEST_F(PrefixReservationsTest, NextOpenOfEngineEndsItsReservation) {
  reservations_.reserve_prefix({.name = "wallet", .commit_prefix = "wallet"}, 2, now_);
  add_run(2, {"wallet"});
  EXPECT_THAT(take_runs_after(0ms), ElementsAre(1));
}

}  // namespace
}  // namespace rwal
