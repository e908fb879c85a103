#include "simulation/log_checker.h"

#include "simulation/test/violation_matcher.h"

namespace rwal::simulation {
namespace {

Batch make_batch(const LogPosition& previous, uint64_t epoch, const ControlRecord& record) {
  BatchBuilder builder;
  builder.add_control_record(record);
  return builder.build(previous, Epoch{epoch}, {});
}

/// Epoch 1 is active on n1 and n2. n3 shares the rack of n1.
class LogCheckerTest : public testing::Test {
 protected:
  explicit LogCheckerTest(bool has_archive = false)
      : checker_({{"n1", "a"}, {"n2", "b"}, {"n3", "a"}}, has_archive, history_) {
    flush_batch({"n1", "n2", "n3"}, first_);
    activate_epoch(first_, Epoch{1});
  }

  void flush_batch(const std::vector<std::string>& nodes, const Batch& batch) {
    for (const std::string& node : nodes) {
      checker_.record_submitted_command(node, AppendBatch{batch});
      checker_.record_durable_end(node, batch.get_end());
    }
  }

  void activate_epoch(const Batch& start, Epoch reserved_epoch) {
    const ActiveEpoch active{start.get_end().epoch, start.get_index()};
    checker_.record_swap({.reserved_epoch = reserved_epoch},
                         {.reserved_epoch = reserved_epoch, .active = active});
  }

  void serve_batch(const Batch& batch) {
    checker_.record_sent_message("n1", ReadBatches{.batches = {batch}});
  }

  HistoryChecker history_;
  LogChecker checker_;
  Batch first_ = make_batch({}, 1, EpochStartRecord{});
  Batch second_ = make_batch(first_.get_end(), 1, CheckpointRecord{"audit", Lsn{3}});
  Batch next_epoch_start_ = make_batch(first_.get_end(), 2, EpochStartRecord{});
};

TEST_F(LogCheckerTest, AcceptsCommitThatIsDurableInTwoRacks) {
  flush_batch({"n1", "n2"}, second_);
  EXPECT_NO_THROW(serve_batch(second_));
}

TEST_F(LogCheckerTest, RejectsCommitThatIsDurableInOneRack) {
  flush_batch({"n1", "n3"}, second_);
  checker_.record_submitted_command("n2", AppendBatch{second_});
  EXPECT_THAT([&] { serve_batch(second_); }, violates_check("two_copies"));
}

TEST_F(LogCheckerTest, DoesNotCountTruncatedCopy) {
  flush_batch({"n1", "n2"}, second_);
  checker_.record_submitted_command("n2", TruncateLog{first_.get_end()});
  EXPECT_THAT([&] { serve_batch(second_); }, violates_check("two_copies"));
}

TEST_F(LogCheckerTest, RejectsActivationThatLosesCommittedBatch) {
  flush_batch({"n1", "n2"}, second_);
  serve_batch(second_);
  flush_batch({"n3"}, next_epoch_start_);
  EXPECT_THAT([&] { activate_epoch(next_epoch_start_, Epoch{2}); }, violates_check("one_history"));
}

TEST_F(LogCheckerTest, ChecksTheNewBranchAfterAcceptingLostCommits) {
  flush_batch({"n1", "n2"}, second_);
  serve_batch(second_);
  checker_.accept_lost_commits();
  for (const char* node : {"n1", "n2"}) checker_.record_recovery(node, first_.get_end(), false);
  flush_batch({"n1", "n2"}, next_epoch_start_);
  activate_epoch(next_epoch_start_, Epoch{2});
  const Batch checkpoint = make_batch(next_epoch_start_.get_end(), 2, CheckpointRecord{"backup", Lsn{5}});
  const Batch trim = make_batch(checkpoint.get_end(), 2, TrimRecord{{.lsn = Lsn{5}}});
  const Batch early_trim = make_batch(trim.get_end(), 2, TrimRecord{{.lsn = Lsn{6}}});
  for (const Batch& batch : {checkpoint, trim, early_trim}) flush_batch({"n1", "n2"}, batch);
  serve_batch(trim);
  EXPECT_TRUE(checker_.is_discarded(Lsn{5}));
  EXPECT_THAT([&] { serve_batch(early_trim); }, violates_check("retention"));
}

TEST_F(LogCheckerTest, RejectsCommitBeforeActivation) {
  flush_batch({"n1", "n2"}, next_epoch_start_);
  EXPECT_THAT([&] { serve_batch(next_epoch_start_); }, violates_check("one_primary"));
}

TEST_F(LogCheckerTest, RejectsTwoBatchesWithOneEpochAndIndex) {
  flush_batch({"n1"}, second_);
  const Batch other = make_batch(first_.get_end(), 1, WriterCloseRecord{});
  EXPECT_THAT([&] { flush_batch({"n2"}, other); }, violates_check("one_primary"));
}

TEST_F(LogCheckerTest, RejectsActivationAfterLaterReservation) {
  flush_batch({"n1", "n2"}, next_epoch_start_);
  EXPECT_THAT([&] { activate_epoch(next_epoch_start_, Epoch{3}); }, violates_check("activation"));
}

TEST_F(LogCheckerTest, RejectsRecoveryThatLosesDurableBatchOfIntactDisk) {
  checker_.record_recovery("n1", {}, false);
  EXPECT_THAT([&] { checker_.record_recovery("n2", {}, true); }, violates_check("recovery"));
}

TEST_F(LogCheckerTest, RejectsAppendAfterStopRule) {
  checker_.expect_stop("n1");
  EXPECT_THAT([&] { flush_batch({"n1"}, second_); }, violates_check("stop_rule"));
}

TEST_F(LogCheckerTest, RejectsUnexpectedStop) {
  const Heartbeat heartbeat{.role = Role::kStopped};
  EXPECT_THAT([&] { checker_.record_sent_message("n1", heartbeat); }, violates_check("stop_rule"));
}

TEST_F(LogCheckerTest, RejectsAcknowledgmentBelowFence) {
  checker_.record_sent_message("n2", Fenced{.epoch = Epoch{2}});
  EXPECT_THAT([&] { checker_.record_sent_message("n2", StreamAck{.epoch = Epoch{1}}); },
              violates_check("fence"));
}

TEST_F(LogCheckerTest, RejectsTrimAboveConsumer) {
  const Batch trim = make_batch(second_.get_end(), 1, TrimRecord{{.lsn = Lsn{4}}});
  flush_batch({"n1", "n2"}, second_);
  flush_batch({"n1", "n2"}, trim);
  EXPECT_THAT([&] { serve_batch(trim); }, violates_check("retention"));
}

class ArchiveLogCheckerTest : public LogCheckerTest {
 protected:
  ArchiveLogCheckerTest() : LogCheckerTest(/*has_archive=*/true) { flush_batch({"n1", "n2"}, second_); }

  void commit_record(const ControlRecord& record) {
    last_ = make_batch(last_.get_end(), 1, record);
    flush_batch({"n1", "n2"}, last_);
    serve_batch(last_);
  }

  Batch last_ = second_;
};

TEST_F(ArchiveLogCheckerTest, RejectsTrimOfUnarchivedCommit) {
  EXPECT_THAT([&] { commit_record(TrimRecord{{.lsn = Lsn{3}}}); }, violates_check("retention"));
}

TEST_F(ArchiveLogCheckerTest, AllowsTrimOnlyThroughConsumerUnderOverride) {
  commit_record(ArchiveOverrideRecord{.is_enabled = true});
  commit_record(TrimRecord{{.lsn = Lsn{3}}});
  EXPECT_TRUE(checker_.is_discarded(Lsn{3}));
  EXPECT_FALSE(checker_.is_discarded(Lsn{4}));
  EXPECT_THAT([&] { commit_record(TrimRecord{{.lsn = Lsn{4}}}); }, violates_check("retention"));
}

}  // namespace
}  // namespace rwal::simulation
