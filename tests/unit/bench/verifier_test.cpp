#include "bench/verifier.h"

#include <gmock/gmock.h>

namespace rwal {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr CommitKey kFirst{0, Duration(10)};
constexpr CommitKey kSecond{0, Duration(20)};
constexpr CommitKey kOtherWriter{1, Duration(5)};

class VerifierTest : public testing::Test {
 protected:
  void observe_commit(uint64_t lsn, CommitKey key, Duration time = {}) {
    verifier_.record_observation({Lsn{lsn}, key, time});
  }
  void confirm_commit(uint64_t lsn, CommitKey key, Duration time = {}) {
    verifier_.record_confirmation({Lsn{lsn}, key, time});
  }

  void expect_counts(const VerificationSummary& expected) {
    const VerificationSummary actual = verifier_.finish_verification();
    EXPECT_EQ(actual.verified_count, expected.verified_count);
    EXPECT_EQ(actual.missing_count, expected.missing_count);
    EXPECT_EQ(actual.duplicate_count, expected.duplicate_count);
    EXPECT_EQ(actual.mismatch_count, expected.mismatch_count);
    EXPECT_EQ(actual.first_violation.empty(),
              expected.missing_count + expected.duplicate_count + expected.mismatch_count == 0);
  }

  Verifier verifier_{Lsn{1}, 2};
};

TEST_F(VerifierTest, AcceptsConfirmationBeforeOrAfterObservation) {
  confirm_commit(2, kSecond);
  observe_commit(1, kFirst);
  observe_commit(2, kSecond);
  observe_commit(3, kOtherWriter, seconds(5));
  confirm_commit(3, kOtherWriter);
  confirm_commit(1, kFirst);
  expect_counts({.verified_count = 3});
}

TEST_F(VerifierTest, IgnoresCommitsOfOtherClients) {
  verifier_.record_observation({.lsn = Lsn{1}, .content = CommitContent::kForeign});
  verifier_.record_observation({.lsn = Lsn{2}, .content = CommitContent::kOtherRun});
  expect_counts({});
}

TEST_F(VerifierTest, RejectsLostTail) {
  confirm_commit(1, kFirst);
  expect_counts({.missing_count = 1});
}

TEST_F(VerifierTest, RejectsTwoConfirmationsOfOneLsn) {
  observe_commit(1, kFirst);
  confirm_commit(1, kFirst);
  confirm_commit(1, kOtherWriter);
  expect_counts({.verified_count = 1, .missing_count = 1});
}

TEST_F(VerifierTest, RejectsCommitsAtOtherThanConfirmedLsns) {
  observe_commit(1, kFirst);
  observe_commit(2, kOtherWriter);
  confirm_commit(2, kFirst);
  confirm_commit(1, kOtherWriter);
  expect_counts({.missing_count = 2, .mismatch_count = 2});
}

TEST_F(VerifierTest, RejectsDuplicate) {
  observe_commit(1, kFirst);
  confirm_commit(1, kFirst);
  observe_commit(2, kFirst, seconds(60));
  expect_counts({.verified_count = 1, .duplicate_count = 1});
}

TEST_F(VerifierTest, RejectsReorderedCommitsOfOneWriter) {
  observe_commit(1, kSecond);
  observe_commit(2, kFirst);
  confirm_commit(2, kFirst);
  confirm_commit(1, kSecond);
  expect_counts({.verified_count = 1, .mismatch_count = 1});
}

TEST_F(VerifierTest, RejectsRefusedCommitThatIsPresent) {
  observe_commit(1, kFirst);
  expect_counts({.mismatch_count = 1});
}

TEST_F(VerifierTest, RejectsGapInLsns) {
  observe_commit(2, kFirst);
  confirm_commit(2, kFirst);
  expect_counts({.verified_count = 1, .mismatch_count = 1});
}

TEST_F(VerifierTest, RejectsAlteredCommit) {
  verifier_.record_observation({Lsn{1}, kFirst, {}, CommitContent::kAltered});
  confirm_commit(1, kFirst);
  expect_counts({.missing_count = 1, .mismatch_count = 1});
}

TEST_F(VerifierTest, AllowsUnresolvedCommitAtMostOnce) {
  for (const CommitKey& key : {kFirst, kSecond, kOtherWriter}) verifier_.record_unresolved_commit(key);
  observe_commit(1, kFirst);
  observe_commit(2, kSecond);
  observe_commit(3, kSecond);
  expect_counts({.duplicate_count = 1});
}

TEST_F(VerifierTest, DiscardsMatchedCommitsBehindUnknownOutcome) {
  observe_commit(1, kOtherWriter);
  for (uint64_t lsn = 2; lsn <= 5000; ++lsn) {
    observe_commit(lsn, {0, Duration(lsn)}, milliseconds(lsn));
    confirm_commit(lsn, {0, Duration(lsn)});
  }
  EXPECT_EQ(verifier_.get_entry_count(), 1U);
  confirm_commit(1, kOtherWriter);
  expect_counts({.verified_count = 5000});
}

TEST_F(VerifierTest, MeasuresReaderLagFromConfirmation) {
  confirm_commit(1, kFirst, milliseconds(5));
  observe_commit(1, kFirst, milliseconds(7));
  EXPECT_EQ(verifier_.finish_verification().reader_lags.get_percentiles().max, milliseconds(2));
}

class ContentCheckerTest : public testing::Test {
 protected:
  static std::vector<std::string> generate_payload(const PayloadOptions& options) {
    PayloadGenerator generator(options);
    const auto records = generator.generate_records(kFirst);
    return {records.begin(), records.end()};
  }

  static CommitContent check_payload(const std::vector<std::string>& payload,
                                     const PayloadOptions& options = {}) {
    const std::vector<Record> records(payload.begin(), payload.end());
    return ContentChecker(options).check_commit({Lsn{1}, records}, {}).content;
  }
};

TEST_F(ContentCheckerTest, DetectsChangeOfAnyByte) {
  auto payload = generate_payload({});
  ASSERT_EQ(check_payload(payload), CommitContent::kIntact);
  for (std::string& record : payload) {
    for (char& byte : record) {
      byte ^= 1;
      EXPECT_NE(check_payload(payload), CommitContent::kIntact);
      byte ^= 1;
    }
  }
}

TEST_F(ContentCheckerTest, DetectsChangedRecordBoundaries) {
  auto payload = generate_payload({});
  payload[0] += payload[1];
  payload.erase(payload.begin() + 1);
  EXPECT_EQ(check_payload(payload), CommitContent::kAltered);
}

TEST_F(ContentCheckerTest, DistinguishesOtherRunsFromForeignCommits) {
  EXPECT_EQ(check_payload(generate_payload({.run_id = 7})), CommitContent::kOtherRun);
  EXPECT_EQ(check_payload({"payout"}), CommitContent::kForeign);
  EXPECT_EQ(check_payload({std::string(150, 'x')}), CommitContent::kForeign);
}

TEST_F(ContentCheckerTest, AcceptsOtherSizesAndCompressiblePayloads) {
  for (const uint64_t record_bytes : {1, 7, 100'000}) {
    const PayloadOptions options{.record_bytes = record_bytes, .is_compressible = true};
    EXPECT_EQ(check_payload(generate_payload(options), options), CommitContent::kIntact);
  }
}

TEST_F(ContentCheckerTest, GeneratesFourToSixNewRecordsOfAbout150Bytes) {
  std::set<size_t> record_counts;
  std::set<std::string> records;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    const auto payload = generate_payload({.seed = seed});
    record_counts.insert(payload.size());
    for (const std::string& record : payload) {
      EXPECT_NEAR(record.size(), 150, 30);
      EXPECT_TRUE(records.insert(record).second);
    }
  }
  EXPECT_THAT(record_counts, testing::ElementsAre(4, 5, 6));
}

}  // namespace
}  // namespace rwal
