#include "archive/format/compression.h"
#include "archive/read/legacy_digest.h"
#include "unit/archive/audit_fixture.h"

namespace rwal {
namespace {

using testing::HasSubstr;

TEST_F(ArchiveAuditTest, TokenDetectsEachEditOfAConsistentlyRewrittenStore) {
  using Records = std::vector<std::string>;
  rewrite_archive({"bet", "payout 4420", "deposit"});
  const DigestToken token = create_token();
  for (const Records& records :
       {Records{"bet", "payout 1420", "deposit"}, Records{"bet", "deposit"}, Records{"bet", "payout 4420"},
        Records{"bet", "fee", "payout 4420", "deposit"}, Records{"payout 4420", "bet", "deposit"}}) {
    rewrite_archive(records);
    EXPECT_TRUE(run_audit());
    EXPECT_EQ(get_error_code(run_audit(token)), ErrorCode::kCorruption);
  }
  options_.object_bytes = 1;
  rewrite_archive({"bet", "payout 4420", "deposit", "later commit"});
  EXPECT_EQ(run_audit(token).value().last_lsn, Lsn{4});
}

TEST_F(ArchiveAuditTest, ReportsAnObjectWithOtherContentThatNoScanUses) {
  upload_range(0, 7);
  upload_range(0, 300);
  EXPECT_EQ(run_audit().value().conflicting_key, std::nullopt);
  log_ = fork_log(log_, 101, 102, 2);
  ASSERT_TRUE(upload_prefix(101, 102));
  EXPECT_THAT(run_audit().value().conflicting_key.value_or(""), HasSubstr("00102."));
}

TEST_F(ArchiveAuditTest, FindsATimeAfterAnExpiryOfOnlyControlRecords) {
  for (uint32_t seed = 0; get_position(log_, 1).lsn != Lsn{}; ++seed) log_ = fork_log({}, 0, 300, seed);
  upload_range(0, 1);
  upload_range(1, 300);
  extent_.expired = get_point(1);
  EXPECT_EQ(create_node_reader(300).find_batch_at_time(Duration(1)).value().value_or(Batch()).get_index(),
            BatchIndex{2});
}

TEST_F(ArchiveAuditTest, RecordedExpiryIsTrimmedAndKeepsLaterTokensVerifiable) {
  upload_range(0, 100);
  const DigestToken early_token = create_token();
  upload_range(100, 300);
  const DigestToken token = create_token();
  expire_history(101, /*is_recorded=*/true);
  EXPECT_EQ(run_audit({early_token, token, create_token()}).value().expired, get_point(100));
  EXPECT_EQ(get_error_code(run_audit(early_token)), ErrorCode::kCorruption);
  EXPECT_EQ(get_error_code(read_batch(BatchIndex{100})), ErrorCode::kTrimmed);
  EXPECT_EQ(get_error_code(ArchiveReader(store_, log_id_).find_batch_at_time(get_batch_time(50), {}, {300})),
            ErrorCode::kTrimmed);
  EXPECT_EQ(read_batch(Lsn{0}).value().at(0).get_index(), BatchIndex{101});
  EXPECT_EQ(list_names().at(0).first_batch_index, BatchIndex{101});
}

TEST_F(ArchiveAuditTest, ExpiryThatOnlyAHeaderStatesIsALoss) {
  upload_range(0, 300);
  expire_history(101, /*is_recorded=*/false);
  const auto report = run_audit();
  ASSERT_FALSE(report);
  EXPECT_THAT(report.error().message, HasSubstr("loss"));
}

TEST_F(ArchiveAuditTest, TokensCoverTheHistoryOfFormat1) {
  store_format1_object(0, 40);
  store_format1_object(60, 120);
  const DigestToken legacy_token = create_token();
  extent_.legacy_end = get_position(log_, 100);
  upload_range(100, 200);
  const DigestToken token = create_token();

  LegacyDigestRecord progress;
  for (int step = 0; step < 2; ++step) {
    ASSERT_FALSE(extent_.is_legacy_digest_complete());
    ArchiveReader reader = create_node_reader(200);
    progress = digest_legacy_history(reader, 1).value();
    extent_.legacy_digested = progress.digested;
  }
  EXPECT_TRUE(extent_.is_legacy_digest_complete());
  EXPECT_EQ(progress.gap_end.lsn, get_position(log_, 60).lsn);
  ArchiveReader reader = create_node_reader(200);
  EXPECT_EQ(create_digest_token(reader).value(), token);
  EXPECT_EQ(run_audit(token).value().gaps,
            std::vector({LsnRange{get_position(log_, 40).lsn + 1, progress.gap_end.lsn}}));
  EXPECT_TRUE(run_audit(legacy_token));

  log_ = fork_log(log_, 39, 40, 2);
  store_.get_objects().erase(find_first_object());
  store_format1_object(0, 40);
  EXPECT_TRUE(run_audit());
  EXPECT_EQ(get_error_code(run_audit(token)), ErrorCode::kCorruption);
  EXPECT_EQ(get_error_code(run_audit(legacy_token)), ErrorCode::kCorruption);
}

TEST_F(ArchiveAuditTest, RejectsAChunkThatExpandsBeyondItsStatedSize) {
  upload_range(0, 1);
  ObjectHeader header = decode_object_header(find_first_object()->second).value();
  const std::string frame = compress_bytes(std::string(2 * kMaxChunkBytes, 'x'));
  header.chunks = {{header.get_end(), frame.size(), compute_crc32c(frame), Compression::kZstd}};
  const auto read_error = [&] {
    find_first_object()->second = encode_object_header(header) + frame;
    const auto batches = read_batch(BatchIndex{1});
    return batches ? "" : batches.error().message;
  };
  EXPECT_THAT(read_error(), HasSubstr("stated size"));
  header.chunks[0].end.position.offset = 2 * kMaxChunkBytes;
  EXPECT_THAT(read_error(), HasSubstr("expected 1 to 8388608"));
}

TEST_F(ArchiveAuditTest, ParsesATokenAsAnEditorSavesIt) {
  upload_range(0, 10);
  const DigestToken token = create_token();
  const std::string text = format_digest_token(token);
  std::string uppercase;
  std::ranges::transform(text, std::back_inserter(uppercase), toupper);
  EXPECT_EQ(parse_digest_token("\xEF\xBB\xBF" + uppercase + "\r\n").value(), token);
  for (const std::string& invalid :
       {std::string(), text + "0", text.substr(1), text.substr(0, text.size() - 1) + "g"})
    EXPECT_EQ(get_error_code(parse_digest_token(invalid)), ErrorCode::kInvalidArgument) << invalid;
}

}  // namespace
}  // namespace rwal
