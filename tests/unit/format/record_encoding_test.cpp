#include <gmock/gmock.h>

#include <boost/algorithm/hex.hpp>

#include "format/record_schema.h"
#include "format/verified_content.h"
#include "support/error_code.h"

namespace rwal {
namespace {

/// A record may gain fields after `fields_hex`.
void expect_encoding(uint32_t type_number, const ControlRecord& record, const std::string& fields_hex) {
  SCOPED_TRACE(type_number);
  EXPECT_EQ(get_type_number(record), type_number);
  const std::string fields = std::visit([](const auto& value) { return encode_tagged(value); }, record);
  EXPECT_THAT(boost::algorithm::hex_lower(fields), testing::StartsWith(fields_hex));
  const std::string bytes = encode_tagged(record);
  EXPECT_EQ(encode_tagged(decode_tagged<ControlRecord>(SharedBytes(bytes)).value()), bytes);
}

// The expected bytes were encoded separately, from the field numbers.
TEST(RecordEncodingTest, KeepsTheEncodingOfFormatVersion2) {
  const LogPosition position{Epoch{1}, BatchIndex{2}, Lsn{3}, 4, 5};
  const ChainPoint point{position, Digest{6}, Duration(7)};
  expect_encoding(1, EpochStartRecord{LogId{1}, "a", {"b"}, Duration(2), "c", {{"d", "e"}}},
                  "08011201611a016220022a0163a201060a0164120165");
  expect_encoding(2, WriterOpenRecord{1, 2, 3, "a", 4}, "0801100218032201612804");
  expect_encoding(3, WriterCloseRecord{2, true}, "08021001");
  expect_encoding(4, CheckpointRecord{"a", Lsn{1}}, "0a01611001");
  expect_encoding(5, ConsumerRemovalRecord{"a"}, "0a0161");
  expect_encoding(6, TrimRecord{position}, "0a0a08011002180320042805");
  expect_encoding(7, ArchiveRecord{position, Digest{6}, Duration(7), ArchiveGap{point, position}},
                  "0a0a080110021803200428051220060000000000000000000000000000000000000000000000000000000000"
                  "00001807223e0a300a0a08011002180320042805122006000000000000000000000000000000000000000000"
                  "000000000000000000001807120a08011002180320042805");
  expect_encoding(8, ArchiveOverrideRecord{true, "a"}, "0801120161");
  expect_encoding(9, NodeRecord{"a", "b", true}, "0a01611201621801");
  expect_encoding(10, TimeResetRecord{"a"}, "0a0161");
  expect_encoding(11, RequestRecord{{1, "a", 2}, AdminChange{Duration(3), Epoch{4}, Lsn{5}, "b", "c", "d"}},
                  "0a0708011201611802120f0803100418052201622a0163320164");
  expect_encoding(12, NodePurgeRecord{"a"}, "0a0161");
  expect_encoding(13, ConsumerOwnerRecord{"a", {"b", "c"}}, "0a016112060a0162120163");
  expect_encoding(40, EnginePrefixRecord{"a", {Lsn{1}, ""}}, "0a0161120408011200");
  expect_encoding(41, EngineConsumerRecord{"a", "b"}, "0a0161120162");
  expect_encoding(14, WriterRemovalRecord{"a"}, "0a0161");
  expect_encoding(15, SwitchoverRecord{"a"}, "0a0161");
  expect_encoding(16, ArchiveRewindRecord{BatchIndex{1}}, "0801");
  expect_encoding(17, LegacyDigestRecord{point, position},
                  "0a300a0a08011002180320042805122006000000000000000000000000000000000000000000000000000000"
                  "000000001807120a08011002180320042805");
  expect_encoding(18, ArchiveExpiryRecord{point},
                  "0a300a0a08011002180320042805122006000000000000000000000000000000000000000000000000000000"
                  "000000001807");
  expect_encoding(30, RelatedBranch{LogId{1}, Lsn{2}}, "08011002");
  expect_encoding(31, FormatVersionRecord{3}, "0803");
  expect_encoding(60, SealRecord{LogId{1}, Lsn{2}}, "08011002");
}

TEST(RecordEncodingTest, ReportsUndecodableVerifiedBytesAsUnsupported) {
  EXPECT_EQ(get_error_code(decode_verified<TrimRecord>(SharedBytes("\x08\x01"))),
            ErrorCode::kUnsupportedVersion);
}

}  // namespace
}  // namespace rwal
