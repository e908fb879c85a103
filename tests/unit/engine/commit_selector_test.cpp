#include "engine/core/commit_selector.h"

#include <gtest/gtest.h>

#include <array>
#include <map>
#include <memory>
#include <random>

#include "engine/core/search_ranges.h"

namespace rwal {
namespace {

constexpr std::array<Record, 1> kVersion1Records{"counter/1"};
constexpr std::array<Record, 1> kVersion2Records{"counter/2"};

TEST(CommitSelectorTest, FailsForMatchingCommitThatActiveInstanceSkipped) {
  CommitSelector selector("counter/");
  ASSERT_TRUE(selector.update_info({Lsn{9}, {{Lsn{1}, "counter/1"}}}));
  EXPECT_EQ(selector.select_commit(Lsn{1}, kVersion1Records), CommitSelector::Selection::kApply);
  EXPECT_FALSE(selector.select_commit(Lsn{2}, kVersion2Records));
}

TEST(CommitSelectorTest, ChecksCommitsBeforeFirstTakeover) {
  CommitSelector selector("counter/1");
  ASSERT_TRUE(selector.update_info({Lsn{9}, {{Lsn{5}, "counter/"}}}));
  EXPECT_EQ(selector.select_commit(Lsn{1}, kVersion1Records), CommitSelector::Selection::kApply);
  EXPECT_FALSE(selector.select_commit(Lsn{2}, kVersion2Records));
}

TEST(CommitSelectorTest, FailsIfFirstTakeoverContradictsEarlierSelections) {
  for (const std::string prefix : {"counter/", "counter/1"}) {
    CommitSelector selector(prefix);
    ASSERT_TRUE(selector.update_info({Lsn{1}}));
    ASSERT_TRUE(selector.select_commit(Lsn{1}, kVersion2Records));
    EXPECT_EQ(selector.update_info({Lsn{1}, {{Lsn{2}, "counter/"}}}).has_value(), prefix == "counter/");
  }
}

TEST(CommitSelectorTest, SkipsMatchingCommitOnlyIfActiveInstanceWithWiderPrefixLacksIt) {
  CommitSelector selector("counter/");
  ASSERT_TRUE(selector.update_info({Lsn{9}, {{Lsn{2}, "counter/1"}, {Lsn{4}, "counter/3"}}}));
  EXPECT_FALSE(selector.select_commit(Lsn{2}, kVersion2Records));
  ASSERT_TRUE(
      selector.update_info({Lsn{9}, {{Lsn{2}, "counter/1"}, {Lsn{4}, "counter/3"}, {Lsn{6}, "counter/"}}}));
  EXPECT_FALSE(selector.select_commit(Lsn{1}, kVersion2Records));
  EXPECT_EQ(selector.select_commit(Lsn{2}, kVersion2Records), CommitSelector::Selection::kSkip);
  EXPECT_EQ(selector.select_commit(Lsn{3}, kVersion1Records), CommitSelector::Selection::kApply);
  EXPECT_EQ(selector.select_commit(Lsn{6}, kVersion2Records), CommitSelector::Selection::kApply);
}

TEST(SearchRangesTest, CoverEachLsnOnceAndStartInLiveLog) {
  using Ranges = std::array<std::pair<Lsn, Lsn>, 3>;
  EXPECT_EQ(list_search_ranges(Lsn{3}, Lsn{7}, Lsn{9}),
            (Ranges{{{Lsn{7}, Lsn{9}}, {Lsn{3}, Lsn{6}}, {Lsn{1}, Lsn{2}}}}));
  EXPECT_EQ(list_search_ranges(Lsn{3}, Lsn{1}, Lsn{9}),
            (Ranges{{{Lsn{3}, Lsn{9}}, {Lsn{3}, Lsn{2}}, {Lsn{1}, Lsn{2}}}}));
  EXPECT_EQ(list_search_ranges(Lsn{8}, Lsn{7}, Lsn{4}),
            (Ranges{{{Lsn{5}, Lsn{4}}, {Lsn{5}, Lsn{4}}, {Lsn{1}, Lsn{4}}}}));
}

/// A log with instances that start, pause, take over and restart from any checkpoint with any prefix.
class RandomHistory {
 public:
  explicit RandomHistory(uint32_t seed) : random_(seed) {
    for (size_t count = random_() % 3; count > 0; --count) append_commit();
    for (Instance& instance : instances_) restart_instance(instance, {});
  }

  void run_step() {
    Instance& instance = instances_.at(random_() % instances_.size());
    switch (random_() % 5) {
      case 0:
        return append_commit();
      case 1: {
        // A checkpoint that precedes the first takeover has no prefix to be compared with.
        const Instance& source = instances_.at(random_() % instances_.size());
        return restart_instance(instance, source.is_verified ? source.lsn : Lsn{});
      }
      case 2:
        return take_over(instance);
      default:
        return read_commit(instance);
    }
  }

 private:
  struct Instance {
    std::string prefix;
    std::unique_ptr<CommitSelector> selector;  ///< Null after an error.
    Lsn lsn;
    bool is_verified = false;
    std::map<Lsn, bool> selections;  ///< Not yet compared with those of other instances.
  };

  std::string select_prefix() { return std::array{"", "a", "a1", "a2", "b"}.at(random_() % 5); }
  void append_commit() { records_.push_back(select_prefix() + "x"); }

  void restart_instance(Instance& instance, Lsn lsn) {
    instance = {.prefix = select_prefix(), .lsn = lsn};
    instance.selector = std::make_unique<CommitSelector>(instance.prefix);
    fetch_info(instance);
  }

  void fetch_info(Instance& instance) {
    if (!instance.selector->update_info({Lsn{records_.size()}, periods_})) return instance.selector.reset();
    instance.is_verified = !periods_.empty();
    compare_selections(instance);
  }

  void compare_selections(Instance& instance) {
    if (!instance.is_verified) return;
    for (const auto& [lsn, is_applied] : std::exchange(instance.selections, {}))
      EXPECT_EQ(selections_.try_emplace(lsn, is_applied).first->second, is_applied) << "lsn=" << lsn.value;
  }

  void read_commit(Instance& instance) {
    if (!instance.selector || instance.lsn.value == records_.size()) return;
    const std::array<Record, 1> records{records_.at(instance.lsn.value)};
    const auto selection = instance.selector->select_commit(instance.lsn + 1, records);
    if (!selection) return instance.selector.reset();
    if (*selection == CommitSelector::Selection::kNeedsInfo) return fetch_info(instance);
    instance.lsn = instance.lsn + 1;
    instance.selections[instance.lsn] = *selection == CommitSelector::Selection::kApply;
    compare_selections(instance);
  }

  /// The takeover is recorded before the instance catches up, which can still fail.
  void take_over(Instance& instance) {
    if (!instance.selector) return;
    periods_.push_back({Lsn{records_.size() + 1}, instance.prefix});
    fetch_info(instance);
  }

  std::mt19937 random_;
  std::vector<std::string> records_;
  std::vector<PrefixPeriod> periods_;
  std::array<Instance, 4> instances_;
  std::map<Lsn, bool> selections_;
};

TEST(CommitSelectorTest, AllInstancesSelectSameCommitsOrFail) {
  for (uint32_t seed = 0; seed < 2000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomHistory history(seed);
    for (int step = 0; step < 200; ++step) history.run_step();
  }
}

}  // namespace
}  // namespace rwal
