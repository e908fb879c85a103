#include "replica/service/engine_registry.h"

#include <gmock/gmock.h>

#include <protozero/pbf_reader.hpp>

#include "replica/log/names.h"
#include "support/error_code.h"

namespace rwal {
namespace {

class EngineRegistryTest : public testing::Test {
 protected:
  void apply_record(const ControlRecord& record) { state_.apply_record(record, /*max_generation_count=*/8); }

  void open_writer(uint64_t first_lsn, const std::optional<std::string>& commit_prefix) {
    const OpenWriter open{.name = "wallet", .commit_prefix = commit_prefix};
    if (const auto record = plan_prefix_period(state_, open, Lsn{first_lsn})) apply_record(*record);
  }

  Result<void> advance_consumer(const std::string& engine, const std::string& consumer) {
    const AdvanceCheckpoint request{.checkpoint = {consumer}, .engine = engine};
    RWAL_ASSIGN_OR_RETURN(const auto adoption, plan_consumer_adoption(state_, request));
    apply_record(request.checkpoint);
    if (adoption) apply_record(*adoption);
    return {};
  }

  [[nodiscard]] EngineInfo read_info_from_snapshot() const {
    return create_engine_info(decode_log_state(create_snapshot(state_).state).value(), "wallet", Lsn{});
  }

  LogState state_{.format_version = kEngineFormatVersion};
};

TEST_F(EngineRegistryTest, StartsPeriodOnlyWhenPrefixChanges) {
  open_writer(1, std::nullopt);
  open_writer(2, "wallet/1");
  open_writer(3, "wallet/1");
  open_writer(4, std::nullopt);
  open_writer(5, "");
  EXPECT_EQ(read_info_from_snapshot().periods,
            (std::vector<PrefixPeriod>{{Lsn{2}, "wallet/1"}, {Lsn{4}, std::nullopt}, {Lsn{5}, ""}}));
}

TEST_F(EngineRegistryTest, KeepsPeriodsOfRemovedWriterUntilTableIsFull) {
  const auto add_engine = [&](const std::string& engine, uint64_t first_lsn) {
    state_.writers.names[engine] = {};
    apply_record(EnginePrefixRecord{engine, {Lsn{first_lsn}, "1"}});
  };
  add_engine("running", 1);
  add_engine("wallet", 2);
  apply_record(WriterRemovalRecord{"wallet"});
  for (uint64_t lsn = 3; lsn <= kMaxNameCount; ++lsn) {
    add_engine(std::to_string(lsn), lsn);
    apply_record(WriterRemovalRecord{std::to_string(lsn)});
  }
  EXPECT_EQ(read_info_from_snapshot().periods, (std::vector<PrefixPeriod>{{Lsn{2}, "1"}}));
  add_engine("last", kMaxNameCount + 1);
  EXPECT_EQ(state_.engines.periods.size(), kMaxNameCount);
  EXPECT_TRUE(read_info_from_snapshot().periods.empty());
}

TEST_F(EngineRegistryTest, MergesOldestPeriodsToCommonPrefixAtLimit) {
  for (uint64_t lsn = 1; lsn <= EngineTable::kMaxExtraPeriodCount + 3; ++lsn)
    open_writer(lsn, fmt::format("wallet/{}", lsn));
  const std::vector<PrefixPeriod> periods = read_info_from_snapshot().periods;
  ASSERT_EQ(periods.size(), EngineTable::kMaxExtraPeriodCount + 2);
  EXPECT_EQ(periods[0], (PrefixPeriod{Lsn{1}, "wallet/"}));
  EXPECT_EQ(periods[1], (PrefixPeriod{Lsn{3}, "wallet/3"}));
}

TEST_F(EngineRegistryTest, ConsumerBelongsToOneEngineUntilItIsRemoved) {
  ASSERT_TRUE(advance_consumer("", "wallet-export"));
  ASSERT_TRUE(advance_consumer("", "wallet-eu-1"));
  ASSERT_TRUE(advance_consumer("wallet", "wallet-eu-1"));
  EXPECT_EQ(get_error_code(advance_consumer("wallet-eu", "wallet-eu-1")), ErrorCode::kPermissionDenied);
  EXPECT_THAT(read_info_from_snapshot().consumers,
              testing::ElementsAre(testing::Field(&Consumer::name, "wallet-eu-1")));
  apply_record(ConsumerRemovalRecord{"wallet-eu-1"});
  EXPECT_TRUE(advance_consumer("wallet-eu", "wallet-eu-1"));
  EXPECT_TRUE(read_info_from_snapshot().consumers.empty());
}

TEST_F(EngineRegistryTest, FieldsOfFormat2RecordPrefixAndConsumer) {
  state_.format_version = 2;
  apply_record(WriterOpenRecord{.name = "wallet", .period = PrefixPeriod{Lsn{1}, "wallet/1"}});
  apply_record(CheckpointRecord{.consumer = "wallet-a", .engine = "wallet"});
  const EngineInfo info = read_info_from_snapshot();
  EXPECT_EQ(info.periods, (std::vector<PrefixPeriod>{{Lsn{1}, "wallet/1"}}));
  EXPECT_EQ(info.consumers.size(), 1);
}

TEST_F(EngineRegistryTest, TakeoverOfEarlierReleaseEndsPeriodInFormat2) {
  state_.format_version = 2;
  for (const uint64_t writer_id : {1, 2}) {
    const auto takeover =
        plan_prefix_period(state_, {.name = "wallet", .commit_prefix = "1"}, Lsn{writer_id});
    apply_record(WriterOpenRecord{.writer_id = writer_id,
                                  .generation = writer_id,
                                  .name = "wallet",
                                  .period = takeover.value().period});
  }
  apply_record(WriterOpenRecord{.writer_id = 2, .generation = 3, .name = "wallet"});
  state_.end.lsn = Lsn{8};
  apply_record(WriterOpenRecord{.writer_id = 3, .generation = 4, .name = "wallet"});
  EXPECT_EQ(read_info_from_snapshot().periods,
            (std::vector<PrefixPeriod>{{Lsn{1}, "1"}, {Lsn{9}, std::nullopt}}));
}

TEST_F(EngineRegistryTest, EarlierReleaseReadsPeriodsOnlyFromSnapshotOfFormat3) {
  open_writer(1, "wallet/1");
  for (const uint32_t version : {2, 3}) {
    state_.format_version = version;
    const std::string bytes(create_snapshot(state_).state.view().substr(sizeof version));
    protozero::pbf_reader state(bytes);
    ASSERT_TRUE(state.next(40));
    EXPECT_EQ(state.get_message().next(1), version == 3);
  }
}

TEST_F(EngineRegistryTest, SkippedRangeNeverPassesItsConsumer) {
  ASSERT_TRUE(advance_consumer("wallet", "wallet-a"));
  apply_record(CheckpointRecord{"wallet-a", Lsn{9}, SkippedRange{Lsn{3}, Lsn{9}}});
  state_.consumers["wallet-a"] = Lsn{5};
  EXPECT_EQ(read_info_from_snapshot().skipped_ranges.at(0).last_lsn, Lsn{5});
  apply_record(CheckpointRecord{"wallet-a", Lsn{9}});
  EXPECT_TRUE(read_info_from_snapshot().skipped_ranges.empty());
}
}  // namespace
}  // namespace rwal
