#include <gtest/gtest.h>

#include "channel/channel_frame.h"
#include "format/fixed_codec.h"

namespace rwal {
namespace {

TEST(FixedAckTest, ChannelCarriesEveryFieldAndRejectsTruncatedFrame) {
  const LogPosition position{Epoch{3}, BatchIndex{4}, Lsn{5}, 6, 7};
  const StreamAck full{
      1, Epoch{2}, position, 8, {9, 10, position, position, true, 11, 12, Lsn{13}, 14, 15}, Duration(16)};
  for (const auto& [ack, message_bytes] : {std::pair(full, 204U), std::pair(StreamAck{}, 124U)}) {
    const Message message = ack;
    Encoder encoder;
    encode_channel_frame({FrameKind::kMessage, 1, 0}, &message, encoder);
    const SharedBytes body = SharedBytes(std::move(encoder).move_to_string()).slice(kFrameHeaderBytes);
    constexpr size_t kChannelHeaderBytes = 12;
    EXPECT_EQ(body.size(), kChannelHeaderBytes + message_bytes);
    EXPECT_TRUE(is_self_contained_frame(body.view()));
    EXPECT_EQ(encode_frame(decode_frame(1, body).value().message.value()), encode_frame(message));
    for (size_t size = kChannelHeaderBytes; size < body.size(); ++size)
      EXPECT_FALSE(decode_frame(1, body.slice(0, size)).value().message);
  }
}

}  // namespace
}  // namespace rwal
