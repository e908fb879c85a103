#include "archive/audit/range_proof.h"

#include "archive/audit/restore_proof.h"
#include "replica/log/time_table.h"
#include "unit/archive/audit_fixture.h"

namespace rwal {
namespace {

using std::chrono::seconds;
using Lsns = std::vector<Lsn>;

class RangeProofTest : public ArchiveAuditTest {
 protected:
  /// Extends the log to `batch_count` batches. Each tenth one has an archive record, and on average each
  /// `run_length`th one resets the time.
  void extend_log(size_t batch_count, bool has_tables, uint32_t run_length = UINT32_MAX) {
    for (Duration unix_time = seconds(1); log_.size() < batch_count; unix_time += seconds(random_() % 2)) {
      if (random_() % run_length == 0) unix_time = seconds(1 + random_() % 100);
      const Batch source =
          log_.size() % 10 == 9
              ? create_control_batch(
                    {}, ArchiveRecord{.time_table = create_time_table(has_tables ? compute_time_runs(log_)
                                                                                 : TimeRuns{})})
              : create_batch({}, "payout 4420");
      Entries entries = source.get_entries();
      const Entry entry = consume_entry(entries);
      BatchBuilder builder;
      builder.add_entry(entry.header, SharedBytes(std::string(entry.body)));
      log_.push_back(builder.build(get_position(log_, log_.size()), Epoch{1}, {}, unix_time));
    }
  }

  Result<Lsns> read_lsns(const std::vector<DigestToken>& tokens, const CommitQuery& query) {
    ArchiveReader reader(store_, log_id_);
    RWAL_ASSIGN_OR_RETURN(const RangeProof proof, prove_range(reader, tokens, query));
    Lsns lsns;
    RWAL_RETURN_IF_ERROR(read_proved_commits(reader, proof, [&](std::span<const Commit> commits) {
      std::ranges::transform(commits, std::back_inserter(lsns), &Commit::lsn);
      return Result<void>();
    }));
    RWAL_RETURN_IF_ERROR(proof.completeness);
    return lsns;
  }

  Result<Lsns> read_period(const std::vector<DigestToken>& tokens, Duration first, Duration last) {
    return read_lsns(tokens, {.min_unix_time = first, .max_unix_time = last});
  }

  [[nodiscard]] Duration get_time(size_t batch_index) const {
    return Duration(log_.at(batch_index - 1).get_header().unix_time_ns);
  }

  [[nodiscard]] Lsns list_expected_lsns(Duration first, Duration last) const {
    Lsns lsns;
    for (const Batch& batch : log_) {
      const Duration unix_time(batch.get_header().unix_time_ns);
      if (unix_time < first || unix_time > last) continue;
      for (Lsn lsn = batch.get_header().first_lsn; lsn <= batch.get_end().lsn; lsn = lsn + 1)
        lsns.push_back(lsn);
    }
    return lsns;
  }

  void edit_header(const ObjectName& name, const std::function<void(ObjectHeader&)>& edit) {
    std::string& bytes = store_.get_objects().at(name.format_data_key());
    ObjectHeader header = decode_object_header(bytes).value();
    edit(header);
    bytes = encode_object_header(header) + bytes.substr(header.encoded_bytes);
  }

  std::mt19937 random_{1};
};

TEST_F(RangeProofTest, FindsTheCommitsOfEveryRunOfTimes) {
  // The shortest runs exceed the capacity of a table.
  for (const auto& [has_tables, run_length] : {std::pair(true, 100), {true, 6}, {false, 100}}) {
    reset_store();
    log_.clear();
    extend_log(300, has_tables, run_length);
    upload_range(0, 300);
    const DigestToken token = create_token();
    for (Duration first = seconds(1); first < seconds(160); first += seconds(1)) {
      const Duration last = first + seconds(random_() % 4);
      ASSERT_EQ(read_lsns({token}, {{}, token.lsn, first, last}).value(), list_expected_lsns(first, last));
      ASSERT_EQ(read_period({token}, first, last).has_value(), last < get_time(300));
    }
    EXPECT_TRUE(run_audit(token));
  }
}

TEST_F(RangeProofTest, DownloadsOnlyTheHistoryFromTheRangeToTheToken) {
  log_.clear();
  extend_log(3000, /*has_tables=*/true);
  upload_range(0, 2000);
  const DigestToken token = create_token();
  upload_range(2000, 3000);
  store_.downloaded_batch_bytes = 0;
  ASSERT_TRUE(run_audit(token));
  const uint64_t total_bytes = store_.downloaded_batch_bytes.exchange(0);
  EXPECT_EQ(read_period({token}, get_time(1950), get_time(1960)).value(),
            list_expected_lsns(get_time(1950), get_time(1960)));
  EXPECT_LT(store_.downloaded_batch_bytes.exchange(0), total_bytes / 20);
  EXPECT_EQ(read_lsns({token}, {token.lsn - 50, token.lsn - 49}).value(),
            (Lsns{token.lsn - 50, token.lsn - 49}));
  EXPECT_LT(store_.downloaded_batch_bytes, total_bytes / 20);
}

TEST_F(RangeProofTest, FailsForARangeAfterTheToken) {
  upload_range(0, 100);
  const DigestToken token = create_token();
  upload_range(100, 300);
  EXPECT_EQ(read_lsns({token}, {}).value().size(), token.lsn.value);
  for (const CommitQuery& query :
       {CommitQuery{token.lsn + 1}, CommitQuery{Lsn{1}, token.lsn + 1},
        CommitQuery{.min_unix_time = get_time(200)}, CommitQuery{.max_unix_time = get_time(200)}}) {
    EXPECT_EQ(get_error_code(read_lsns({token}, query)), ErrorCode::kNotFound);
    EXPECT_TRUE(read_lsns({token, create_token()}, query));
  }
}

TEST_F(RangeProofTest, LaterTokenDoesNotExcuseAnEarlierOneThatDiffers) {
  rewrite_archive({"bet", "payout 4420"});
  const DigestToken token = create_token();
  rewrite_archive({"bet", "payout 1420", "deposit"});
  EXPECT_EQ(get_error_code(read_lsns({create_token(), token}, {Lsn{3}})), ErrorCode::kCorruption);
  EXPECT_EQ(get_error_code(run_audit({create_token(), token})), ErrorCode::kCorruption);
}

TEST_F(RangeProofTest, ExpiryIsALossUnlessATokenOfTheLiveLogCoversIt) {
  upload_range(0, 100);
  upload_range(100, 300);
  const DigestToken token = create_token();
  expire_history(101, /*is_recorded=*/true);
  DigestToken store_token = create_token();
  store_token.is_from_store = true;
  for (const auto& tokens : {std::vector{token}, std::vector{token, store_token}}) {
    EXPECT_EQ(get_error_code(run_audit(tokens)), ErrorCode::kCorruption);
    EXPECT_EQ(get_error_code(read_lsns(tokens, {})), ErrorCode::kCorruption);
    EXPECT_EQ(get_error_code(read_period(tokens, get_time(150), get_time(160))), ErrorCode::kCorruption);
    EXPECT_EQ(read_lsns(tokens, {token.lsn, token.lsn}).value(), Lsns{token.lsn});
  }
  for (const auto& tokens : {std::vector{token, create_token()}, std::vector{store_token}}) {
    EXPECT_TRUE(run_audit(tokens));
    EXPECT_EQ(read_lsns(tokens, {}).value().at(0), get_position(log_, 100).lsn + 1);
    EXPECT_EQ(get_error_code(read_lsns(tokens, {Lsn{1}})), ErrorCode::kTrimmed);
    EXPECT_EQ(get_error_code(read_period(tokens, get_time(100), get_time(160))), ErrorCode::kTrimmed);
    EXPECT_EQ(read_lsns(tokens, {get_position(log_, 100).lsn + 1, {}, get_time(150), get_time(160)}).value(),
              list_expected_lsns(get_time(150), get_time(160)));
  }
}

TEST_F(RangeProofTest, FailsIfExpiredHistoryMayHaveLaterTimesBeforeAReset) {
  for (const bool has_tables : {true, false}) {
    reset_store();
    extent_ = {};
    log_.clear();
    extend_log(80, has_tables);
    const Duration unix_time = get_time(80);
    extend_log(300, has_tables);  // Resets the time.
    ASSERT_LT(get_time(100), unix_time);
    upload_range(0, 100);
    upload_range(100, 300);
    expire_history(101, /*is_recorded=*/true);
    const DigestToken token = create_token();
    EXPECT_EQ(get_error_code(read_period({token}, unix_time, unix_time)), ErrorCode::kTrimmed) << has_tables;
    EXPECT_EQ(read_period({token}, get_time(250), get_time(251)).value_or(Lsns{}),
              has_tables ? list_expected_lsns(get_time(250), get_time(251)) : Lsns{});
    EXPECT_TRUE(read_lsns({token}, {get_position(log_, 100).lsn + 1, {}, {}, unix_time}));
  }
}

TEST_F(RangeProofTest, DetectsEachHeaderFieldThatMisleadsASearch) {
  upload_range(0, 290);
  upload_range(290, 300);
  const DigestToken token = create_token();
  const auto original = store_.get_objects();
  const std::vector<std::function<void(ObjectHeader&)>> edits{
      [](ObjectHeader& header) {
        header.time_runs.push_back({BatchIndex{295}, Lsn{9}, seconds(1)});
      },
      [](ObjectHeader& header) { header.time_runs.clear(); },
      [](ObjectHeader& header) { header.time_runs[0].unix_time += seconds(9); },
      [](ObjectHeader& header) { header.links.back().end.unix_time = seconds(1); },
      [&](ObjectHeader& header) { header.extent.legacy_end = get_position(log_, 290); },
      [&](ObjectHeader& header) { header.extent.gap_end = get_position(log_, 100); }};
  for (const auto& edit : edits) {
    store_.get_objects() = original;
    edit_header(list_names().back(), edit);
    EXPECT_EQ(get_error_code(run_audit()), ErrorCode::kCorruption) << &edit - edits.data();
    EXPECT_EQ(get_error_code(run_audit(token)), ErrorCode::kCorruption) << &edit - edits.data();
    const Lsns expected = list_expected_lsns(get_time(50), get_time(60));
    EXPECT_EQ(read_period({token}, get_time(50), get_time(60)).value_or(expected), expected);
  }
}

TEST_F(RangeProofTest, PassesOnNoCommitThatChangesAfterTheProof) {
  rewrite_archive({"payout 4420"});
  ArchiveReader reader(store_, log_id_);
  const RangeProof proof = prove_range(reader, std::array{create_token()}, {}).value();
  rewrite_archive({"payout 1420"});
  ArchiveReader later_reader(store_, log_id_);
  const auto reject_commits = [](auto) -> Result<void> {
    return make_error(ErrorCode::kClosed, "got commits");
  };
  EXPECT_EQ(get_error_code(read_proved_commits(later_reader, proof, reject_commits)), ErrorCode::kCorruption);
}

TEST_F(RangeProofTest, FailsOnlyIfAGapMayOverlapTheRange) {
  log_.clear();
  extend_log(300, /*has_tables=*/true);
  upload_range(0, 100);
  is_in_gap_ = [](size_t batch_index) { return batch_index > 100 && batch_index <= 150; };
  upload_range(150, 300);
  const DigestToken token = create_token();
  for (const size_t index : {20, 200}) {
    EXPECT_EQ(read_period({token}, get_time(index), get_time(index + 9)).value(),
              list_expected_lsns(get_time(index), get_time(index + 9)));
  }
  EXPECT_EQ(get_error_code(read_period({token}, get_time(120), get_time(121))), ErrorCode::kTrimmed);
  EXPECT_EQ(get_error_code(read_lsns({token}, {get_position(log_, 120).lsn})), ErrorCode::kTrimmed);
  EXPECT_EQ(get_error_code(read_lsns({token}, {})), ErrorCode::kTrimmed);
}

TEST_F(RangeProofTest, ProvesOnlyTheTrueEndOfARestore) {
  upload_range(0, 200);
  const DigestToken token = create_token();
  upload_range(200, 300);
  ArchiveReader reader(store_, log_id_);
  const auto prove_end = [&](size_t batch_index, std::optional<Duration> unix_time) {
    return prove_restored_prefix(reader, {token},
                                 {{get_point(batch_index)}, get_position(log_, batch_index).lsn, unix_time});
  };
  for (const size_t index : {101, 200, 251}) {
    EXPECT_TRUE(prove_end(index, std::nullopt));
    EXPECT_TRUE(prove_end(index, get_time(index)));
    EXPECT_EQ(get_error_code(prove_end(index, get_time(150))), ErrorCode::kCorruption);
  }
  log_ = fork_log(log_, 50, 300, 2);
  EXPECT_EQ(get_error_code(prove_end(101, std::nullopt)), ErrorCode::kCorruption);
}

TEST_F(RangeProofTest, ProvesTheBatchThatARestoreCuts) {
  upload_range(0, 200);
  const DigestToken token = create_token();
  ArchiveReader reader(store_, log_id_);
  const auto prove_cut = [&](const Batch& batch) {
    return prove_restored_prefix(reader, {token},
                                 {{get_point(101)}, batch.get_header().first_lsn, {}, batch});
  };
  EXPECT_TRUE(prove_cut(log_.at(101)));
  EXPECT_EQ(get_error_code(prove_cut(create_batch(get_position(log_, 101), "payout 1"))),
            ErrorCode::kCorruption);
}

TEST_F(RangeProofTest, AcceptsHistoryOfFormat1ThatIsPartlyArchivedAgain) {
  log_.clear();
  while (log_.size() < 50) log_.push_back(create_batch(get_position(log_, log_.size()), "record"));
  store_format1_object(0, 50);
  const DigestToken token = create_token();
  extent_.legacy_end = get_position(log_, 10);
  upload_range(10, 20);
  EXPECT_TRUE(run_audit());
  EXPECT_TRUE(run_audit(token));
}

TEST_F(RangeProofTest, ProvesTheHistoryOfFormat1) {
  log_.clear();
  while (log_.size() < 50) log_.push_back(create_batch(get_position(log_, log_.size()), "record"));
  store_format1_object(0, 50);
  const DigestToken legacy_token = create_token();
  extent_.legacy_end = get_position(log_, 50);
  extend_log(200, /*has_tables=*/true);
  upload_range(50, 200);
  const DigestToken token = create_token();
  EXPECT_EQ(read_lsns({legacy_token}, {Lsn{50}}).value(), Lsns{Lsn{50}});
  for (const auto& tokens : {std::vector{token}, std::vector{legacy_token, token}}) {
    EXPECT_EQ(read_lsns(tokens, {Lsn{50}, Lsn{51}}).value(), (Lsns{Lsn{50}, Lsn{51}}));
    EXPECT_EQ(read_period(tokens, seconds(1), seconds(5)).value(),
              list_expected_lsns(seconds(1), seconds(5)));
    EXPECT_EQ(read_lsns(tokens, {.max_unix_time = seconds(5)}).value(), list_expected_lsns({}, seconds(5)));
    EXPECT_EQ(get_error_code(read_period(tokens, Duration(1), seconds(5))), ErrorCode::kNotFound);
  }
}

}  // namespace
}  // namespace rwal
