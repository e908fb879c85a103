#include "metadata/record_codec.h"

#include <gmock/gmock.h>

namespace rwal {
namespace {

using testing::HasSubstr;

TEST(RecordCodecTest, DecodesEveryEncodedField) {
  const EpochRecord record{LogId{UINT64_MAX},
                           Epoch{5},
                           ActiveEpoch{Epoch{4}, BatchIndex{9}, {"n1", 1}, {{"n2", 3}}},
                           {{"n1", "a:1"}},
                           {{"n2", "b:2"}},
                           {{Epoch{4}, BatchIndex{9}}},
                           {{LogId{1}, LogId{2}, "restored"}}};
  const StoredRecord stored = decode_stored_record(encode_stored_record({record, 6})).value();
  EXPECT_EQ(stored.record, record);
  EXPECT_EQ(stored.write_id, 6);
}

TEST(RecordCodecTest, OpensRecordOfFirstReleaseAndKeepsUnknownFields) {
  EpochRecord record =
      decode_stored_record(R"({"version": 1, "write_id": "1", "log_id": "7", "reserved_epoch": 1,
    "later": [1], "active": {"epoch": 1, "start_batch_index": 1, "nested": 2,
    "primary": {"node": "n1", "incarnation": "1"}, "standbys": [{"node": "n2", "incarnation": "3"}]}})")
          .value()
          .record;
  EXPECT_EQ(record,
            (EpochRecord{LogId{7}, Epoch{1}, ActiveEpoch{Epoch{1}, BatchIndex{1}, {"n1", 1}, {{"n2", 3}}}}));

  record.reserved_epoch = Epoch{2};
  EXPECT_THAT(encode_stored_record({record}), AllOf(HasSubstr(R"("later":[1])"), HasSubstr(R"("nested":2)"),
                                                    HasSubstr(R"("reserved_epoch":2)")));
  record.active = ActiveEpoch{Epoch{2}};
  EXPECT_THAT(encode_stored_record({record}), AllOf(HasSubstr(R"("later":[1])"), Not(HasSubstr("nested"))));
}

TEST(RecordCodecTest, RejectsAnEpochThatIsNotAnUnsignedInteger) {
  const auto decode_epoch = [](const std::string& epoch) {
    return decode_stored_record(
        R"({"version": 1, "write_id": "1", "log_id": "7", "active": null, "reserved_epoch": )" + epoch + "}");
  };
  EXPECT_TRUE(decode_epoch("3"));
  for (const char* epoch : {"-1", "1.5", "3e20"}) EXPECT_FALSE(decode_epoch(epoch)) << epoch;
}

}  // namespace
}  // namespace rwal
