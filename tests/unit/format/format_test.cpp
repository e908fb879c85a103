#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "format/fixed_codec.h"
#include "protocol/message.h"
#include "support/sample_batches.h"

namespace rwal {
namespace {

using std::string_view_literals::operator""sv;
using Records = std::vector<std::string>;

std::vector<Records> generate_commits() {
  return *rc::gen::resize(
      12, rc::gen::nonEmpty(rc::gen::container<std::vector<Records>>(rc::gen::nonEmpty(
              rc::gen::container<Records>(rc::gen::resize(300, rc::gen::arbitrary<std::string>()))))));
}

size_t generate_index(size_t size) { return *rc::gen::resize(100, rc::gen::inRange<size_t>(0, size)); }

SharedBytes encode_commits(const std::vector<Records>& commits) {
  std::string bytes;
  for (const Records& records : commits)
    append_commit(std::vector<Record>(records.begin(), records.end()), bytes);
  return SharedBytes(bytes);
}

Batch build_batch(const std::vector<Records>& commits, const LogPosition& previous = {},
                  LogId log_id = LogId{7}) {
  const SharedBytes body = encode_commits(commits);
  const CommitsSummary summary = verify_commits(body.view()).value();
  BatchBuilder builder;
  builder.add_control_record(EpochStartRecord{log_id, "n1", {"n2"}, Duration(5), "first start"});
  builder.add_entry({.body_checksum = summary.checksum,
                     .commit_count = summary.commit_count,
                     .generation = 3,
                     .first_sequence = 1},
                    body);
  return builder.build(previous, Epoch{1}, previous.batch_index);
}

std::string encode_frame_bytes(const Message& message) {
  std::string bytes;
  bytes += encode_frame(message);
  return bytes;
}

std::string encode_body(const Message& message) {
  return encode_frame_bytes(message).substr(kFrameHeaderBytes);
}

TEST(ChecksumTest, MatchesTheCrc32cCheckValue) {
  EXPECT_EQ(compute_crc32c("123456789"), 0xE3069283);
  EXPECT_EQ(compute_crc32c("6789", compute_crc32c("12345")), 0xE3069283);
}

TEST(CommitTest, RoundTripsRecordSizesAtEachLengthBoundary) {
  for (const size_t size : {0, 1, 127, 128, 16383, 16384, 2097151, 2097152}) {
    const Records expected{std::string(size, 'x'), "tail"};
    const SharedBytes bytes = encode_commits({expected});
    EXPECT_EQ(verify_commits(bytes.view()).value().max_commit_bytes, size + 4);
    std::string_view remaining = bytes.view();
    std::vector<Record> records;
    consume_commit(remaining, records);
    EXPECT_EQ(Records(records.begin(), records.end()), expected);
    EXPECT_TRUE(remaining.empty());
  }
}

TEST(CommitTest, RejectsEmptyAndOversizedCommits) {
  EXPECT_EQ(validate_records({}, 4).error().code, ErrorCode::kInvalidArgument);
  EXPECT_TRUE(validate_records(std::vector<Record>{"ab", "cd"}, 4));
  EXPECT_EQ(validate_records(std::vector<Record>{"ab", "cde"}, 4).error().code, ErrorCode::kTooLarge);
  EXPECT_EQ(validate_records(std::vector<Record>(kMaxRecordsPerCommit + 1), 4).error().code,
            ErrorCode::kTooLarge);
}

TEST(BatchTest, HoldsTheLargestCommit) {
  const Records records(kMaxRecordsPerCommit, std::string(kMaxCommitBytesLimit / kMaxRecordsPerCommit, 'x'));
  EXPECT_TRUE(Batch::parse(build_batch({records}).get_bytes()));
}

TEST(BatchTest, RoundTripsAnyCommits) {
  EXPECT_TRUE(rc::check([] {
    const std::vector<Records> expected = generate_commits();
    const Batch batch = Batch::parse(build_batch(expected).get_bytes()).value();
    RC_ASSERT(batch.get_end().lsn.value == expected.size());
    Entries entries = batch.get_entries();
    RC_ASSERT(std::get<EpochStartRecord>(decode_control_record(consume_entry(entries)).value()).primary ==
              "n1");
    std::vector<Records> actual;
    for (std::string_view commits = consume_entry(entries).body; !commits.empty();) {
      std::vector<Record> records;
      consume_commit(commits, records);
      actual.emplace_back(records.begin(), records.end());
    }
    RC_ASSERT(actual == expected);
  }));
}

TEST(BatchTest, RejectsAnyFlippedBitTruncationOrExtension) {
  EXPECT_TRUE(rc::check([] {
    const SharedBytes original = build_batch(generate_commits()).get_bytes();
    RC_ASSERT(!Batch::parse(original.slice(0, generate_index(original.size()))).has_value());
    RC_ASSERT(!Batch::parse(SharedBytes(std::string(original.view()) + '\0')).has_value());
    const size_t bit_index = generate_index(8);
    for (size_t offset = 0; offset < std::min<size_t>(original.size(), 1024); ++offset) {
      std::string bytes(original.view());
      bytes[offset] = static_cast<char>(bytes[offset] ^ (1U << bit_index));
      RC_ASSERT(!Batch::parse(SharedBytes(bytes)).has_value());
    }
  }));
}

TEST(BatchTest, RejectsZeros) { EXPECT_FALSE(Batch::parse(SharedBytes(std::string(4096, '\0')))); }

TEST(BatchTest, ContinuesOnlyTheLogWithTheSameLogId) {
  const LogPosition end = build_batch({{"a"}}).get_end();
  const Batch next = build_batch({{"b"}}, end);
  EXPECT_TRUE(next.is_successor_of(end));
  EXPECT_FALSE(next.is_successor_of(build_batch({{"a"}}, {}, LogId{8}).get_end()));
}

TEST(MessageTest, RoundTripsBatchesAndCommits) {
  EXPECT_TRUE(rc::check([] {
    const std::vector<Records> commits = generate_commits();
    const Batch batch = build_batch(commits);
    const std::string body = encode_body(StreamBatches{1, BatchIndex{2}, 3, {batch, batch}});
    RC_ASSERT(encode_body(decode_message(SharedBytes(body)).value()) == body);
    RC_ASSERT(!decode_message(SharedBytes(body.substr(0, generate_index(body.size())))).has_value());
    const Message submit =
        decode_message(SharedBytes(encode_body(SubmitCommits{{{.commits = encode_commits(commits)}}})))
            .value();
    RC_ASSERT(std::get<SubmitCommits>(submit).runs.at(0).summary.commit_count == commits.size());
  }));
}

TEST(MessageTest, DecodesMutatedMessagesOfEveryTypeToAFixedPointOrAnError) {
  EXPECT_TRUE(rc::check([] {
    boost::mp11::mp_for_each<boost::mp11::mp_rename<Message, boost::mp11::mp_list>>(
        [](const Message& message) {
          std::string body = encode_body(message);
          body[generate_index(body.size())] = *rc::gen::arbitrary<char>();
          if (const auto decoded = decode_message(SharedBytes(body))) {
            const std::string canonical = encode_body(*decoded);
            RC_ASSERT(encode_body(decode_message(SharedBytes(canonical)).value()) == canonical);
          }
        });
  }));
}

TEST(MessageTest, RejectsAnElementCountBeyondTheInput) {
  std::string body = encode_body(FetchedBatches{});
  body.replace(4, 4, "\xFF\xFF\xFF\xFF");
  EXPECT_EQ(decode_message(SharedBytes(body)).error().code, ErrorCode::kCorruption);
}

TEST(MessageTest, KeepsTheEncodingOfProtocolVersion2) {
  EXPECT_EQ(encode_frame_bytes(Request{1, LogId{2}, StartSwitchover{"n2"}}).substr(kFrameHeaderBytes, 16),
            "\x0F\0\0\0\x08\x01\x10\x02\x1A\x06\x42\x04\x0A\x02n2"sv);
}

TEST(MessageTest, SkipsUnknownFields) {
  const Message message = decode_message(SharedBytes(encode_body(Fence{Epoch{7}}) + "\x7A\x02xy")).value();
  EXPECT_EQ(std::get<Fence>(message).epoch, Epoch{7});
}

TEST(MessageTest, ReportsUnknownTypesAndFlagsAsUnsupported) {
  for (const std::string_view body : {"\xF0\0\0\0"sv, "\x02\0\x01\0"sv})
    EXPECT_EQ(decode_message({nullptr, body}).error().code, ErrorCode::kUnsupportedVersion);
  const Message request = decode_message({nullptr, "\x0F\0\0\0\x1A\x03\xFA\x07\0"sv}).value();
  EXPECT_TRUE(std::holds_alternative<UnknownType>(std::get<Request>(request).body));
}

TEST(MessageTest, BoundsTheMemoryOfEmptyElements) {
  std::string body = encode_body(Topology{});
  while (body.size() < 100 * kKiB) body += "\x42\0"sv;
  EXPECT_EQ(decode_message(SharedBytes(body)).error().code, ErrorCode::kCorruption);
}

TEST(MessageTest, NegotiatesTheNewestCommonProtocolVersion) {
  EXPECT_EQ(negotiate_protocol_version("RWAL\x02\0\x09\0"sv).value(), 3);
  EXPECT_EQ(negotiate_protocol_version("RWAL\x02\0\x02\0"sv).value(), 2);
  for (const std::string_view preamble : {"RWAL\x01\0\0\0"sv, "RWAL\x08\0\x09\0"sv})
    EXPECT_EQ(negotiate_protocol_version(preamble).error().code, ErrorCode::kUnsupportedVersion);
}

}  // namespace
}  // namespace rwal
