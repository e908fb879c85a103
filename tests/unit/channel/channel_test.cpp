#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "support/memory_sockets.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

InstallSnapshot make_message(uint64_t number, size_t byte_count = 10) {
  return {number, SharedBytes(std::string(byte_count, 'x'))};
}

uint64_t get_number(const NetworkEvent& event) {
  return std::get<InstallSnapshot>(event.message.value()).stream_id;
}

class ChannelTest : public testing::Test {
 protected:
  /// The identifiers of one channel at its two ends.
  struct Ends {
    ConnectionId client;
    ConnectionId server;
  };

  ChannelMultiplexer& get_client() { return client_.get_channels(); }
  ChannelMultiplexer& get_server() { return server_->get_channels(); }

  /// Delivers the frames of both directions, except on `dead_sockets_`.
  void deliver_frames(MemorySockets& client) {
    for (bool has_delivered = true; std::exchange(has_delivered, false);) {
      for (const auto& [id, socket] : client.get_sockets()) {
        if (dead_sockets_.contains(id)) continue;
        has_delivered |= client.deliver_frame(id, *server_);
        has_delivered |= server_->get_sockets().contains(id) && server_->deliver_frame(id, client);
      }
    }
  }
  void deliver_frames() { deliver_frames(client_); }

  static ConnectionId start_channel(MemorySockets& client,
                                    ConnectionPurpose purpose = ConnectionPurpose::kCommits,
                                    const std::string& address = "n1:1") {
    const ConnectionId id = client.get_channels().open_channel(address, purpose);
    client.get_channels().send(id, ClientHello{});
    return id;
  }

  Ends open_channel(ConnectionPurpose purpose = ConnectionPurpose::kCommits) {
    return finish_opening(start_channel(client_, purpose));
  }

  /// Lets the server answer the hello that `id` has sent.
  Ends finish_opening(ConnectionId id) {
    deliver_frames();
    const Ends ends{id, server_->take_events().at(0).connection};
    get_server().send(ends.server, WatchTopology{});
    deliver_frames();
    EXPECT_EQ(client_.take_events().at(0).connection, id);
    return ends;
  }

  /// The default `interval` gives 1.7 GB/s.
  void send_heavy_traffic(ChannelMultiplexer& sender, ConnectionId id, Duration interval = 150us) {
    for (int count = 0; count < 200; ++count, now_ += interval) {
      sender.send(id, make_message(0, 250'000));
      deliver_frames();
      ASSERT_EQ(server_->take_events().size() + client_.take_events().size(), 1);
    }
  }

  std::vector<ConnectionId> list_open_sockets() {
    std::vector<ConnectionId> ids;
    for (const auto& [id, socket] : client_.get_sockets()) {
      if (socket.is_open) ids.push_back(id);
    }
    return ids;
  }

  void send_raw_frame(const ChannelHeader& header, const Message& message) {
    Encoder frame;
    encode_channel_frame(header, &message, frame);
    client_.send_frames(list_open_sockets().at(0), frame, SendPriority::kCommitPath);
  }

  /// The client's next events must be a rejection of `id` with `code`, and its disconnect.
  void expect_rejection(ConnectionId id, ErrorCode code) {
    const std::vector<NetworkEvent> events = client_.take_events();
    ASSERT_EQ(events.size(), 2);
    EXPECT_EQ(events[0].connection, id);
    EXPECT_EQ(std::get<ConnectionRejected>(events[0].message.value()).reason.code, code);
    EXPECT_FALSE(events[1].message);
  }

  void expect_delivery(const Ends& ends) {
    get_client().send(ends.client, make_message(7));
    deliver_frames();
    const std::vector<NetworkEvent> events = server_->take_events();
    ASSERT_EQ(events.size(), 1);
    EXPECT_EQ(events[0].connection, ends.server);
  }

  TimePoint now_{1h};
  MemorySockets client_{now_};
  std::optional<MemorySockets> server_{std::in_place, now_};
  std::set<ConnectionId> dead_sockets_;
};

TEST_F(ChannelTest, SharesOneSocketForEachAddressAndPurpose) {
  const Ends first = open_channel();
  const Ends second = open_channel();
  EXPECT_NE(first.server, second.server);
  EXPECT_EQ(list_open_sockets().size(), 1);
  expect_delivery(first);
  expect_delivery(second);
  start_channel(client_, ConnectionPurpose::kControl);
  start_channel(client_, ConnectionPurpose::kCommits, "n2:1");
  EXPECT_EQ(list_open_sockets().size(), 3);
}

TEST_F(ChannelTest, ClosesOnlyOneChannelAfterItsMessages) {
  const Ends closed = open_channel();
  const Ends other = open_channel();
  get_client().send(closed.client, make_message(1));
  get_client().close(closed.client);
  get_server().send(closed.server, make_message(2));
  deliver_frames();
  const std::vector<NetworkEvent> events = server_->take_events();
  ASSERT_EQ(events.size(), 2);
  EXPECT_EQ(get_number(events[0]), 1);
  EXPECT_EQ(events[1].connection, closed.server);
  EXPECT_FALSE(events[1].message);
  EXPECT_TRUE(client_.take_events().empty());
  expect_delivery(other);
}

TEST_F(ChannelTest, ClosesSocketWithLastChannel) {
  get_server().close(open_channel().server);
  deliver_frames();
  EXPECT_FALSE(client_.take_events().at(0).message);
  EXPECT_TRUE(list_open_sockets().empty());
  EXPECT_TRUE(server_->take_events().empty());
}

TEST_F(ChannelTest, DisconnectsEachChannelOfLostSocketThatIsStillOpen) {
  const std::array ends{open_channel(), open_channel(), open_channel()};
  client_.receive_frame(list_open_sockets().at(0), {});
  get_client().close(ends[1].client);
  const std::vector<NetworkEvent> events = client_.take_events();
  ASSERT_EQ(events.size(), 2);
  EXPECT_EQ(events[0].connection, ends[0].client);
  EXPECT_EQ(events[1].connection, ends[2].client);
  deliver_frames();
  EXPECT_EQ(server_->take_events().size(), 3);
}

TEST_F(ChannelTest, ReopensChannelsOfDeadSocketOnOneNewSocket) {
  const std::array ends{open_channel(), open_channel(), open_channel()};
  dead_sockets_.insert(list_open_sockets().at(0));
  now_ += 100ms;
  for (const size_t index : {0, 1}) {
    get_client().close(ends[index].client);
    expect_delivery(open_channel());
  }
  EXPECT_EQ(list_open_sockets().size(), 2);
  get_client().close(ends[2].client);
  EXPECT_EQ(list_open_sockets().size(), 1);
}

TEST_F(ChannelTest, KeepsUsingIdleSocketThatAnswersProbe) {
  open_channel();
  for (int count = 0; count < 3; ++count) {
    const Ends ends = open_channel();
    now_ += 1s;
    get_client().close(ends.client);
    deliver_frames();
    server_->take_events();
  }
  EXPECT_EQ(client_.get_sockets().size(), 1);
}

TEST_F(ChannelTest, AvoidsGroupWithDeadBulkSocket) {
  const Ends light = open_channel();
  const Ends heavy = open_channel();
  send_heavy_traffic(get_client(), heavy.client);
  const std::vector<ConnectionId> sockets = list_open_sockets();
  dead_sockets_.insert(sockets.at(1));
  now_ += 1s;
  get_server().send(light.server, WatchTopology{});
  deliver_frames();
  now_ += 1ms;
  EXPECT_EQ(get_client().get_idle_time(light.client), 1ms);
  EXPECT_GT(get_client().get_idle_time(heavy.client), 1s);
  get_client().close(heavy.client);
  deliver_frames();
  now_ += 100ms;
  start_channel(client_);
  EXPECT_EQ(list_open_sockets().size(), sockets.size() + 1);
}

TEST_F(ChannelTest, UsesNewSocketAfterRejectionOnlyIfCertificateWasRenewed) {
  open_channel();
  for (const char* serial : {"", "2"}) {
    client_.set_certificate_serial(serial);
    const Ends ends = open_channel();
    EXPECT_EQ(list_open_sockets().size(), 1);
    get_server().send(ends.server, ConnectionRejected{{ErrorCode::kPermissionDenied, "revoked"}});
    get_server().close(ends.server);
    deliver_frames();
    expect_rejection(ends.client, ErrorCode::kPermissionDenied);
  }
  open_channel();
  EXPECT_EQ(list_open_sockets().size(), 2);
}

TEST_F(ChannelTest, SharesFullSocketByBytesAndServesNewChannelFirst) {
  const Ends large = open_channel();
  const Ends small = open_channel();
  const Ends light = open_channel();
  for (int count = 0; count < 100; ++count) get_server().send(large.server, make_message(1, 40'000));
  for (int count = 0; count < 400; ++count) get_server().send(small.server, make_message(2, 10'000));
  EXPECT_FALSE(get_server().has_output_space(large.server));
  EXPECT_TRUE(get_server().has_output_space(light.server));
  const ConnectionId socket = list_open_sockets().at(0);
  std::map<uint64_t, int> counts;
  const auto count_frames = [&](int frame_count) {
    for (; frame_count > 0; --frame_count) server_->deliver_frame(socket, client_);
    for (const NetworkEvent& event : client_.take_events()) ++counts[get_number(event)];
  };
  count_frames(100);
  EXPECT_NEAR(counts[1], 20, 3);
  get_server().send(light.server, make_message(3));
  count_frames(8);
  EXPECT_EQ(counts[3], 1);
  count_frames(1000);
  EXPECT_EQ(counts[1] + counts[2], 500);
  EXPECT_TRUE(get_server().has_output_space(large.server));
}

TEST_F(ChannelTest, KeepsOrderOfControlFramesAcrossChannels) {
  const std::array ends{open_channel(ConnectionPurpose::kControl), open_channel(ConnectionPurpose::kControl)};
  for (uint64_t number = 0; number < 100; ++number)
    get_client().send(ends[number / 90].client, make_message(number, 9000));
  EXPECT_FALSE(get_client().has_output_space(ends[0].client));
  deliver_frames();
  const std::vector<NetworkEvent> events = server_->take_events();
  for (uint64_t number = 0; number < 100; ++number) EXPECT_EQ(get_number(events.at(number)), number);
}

TEST_F(ChannelTest, DeliversPrefixOfQueuedFramesBeforeClose) {
  const Ends ends = open_channel();
  open_channel();
  for (uint64_t number = 0; number < 100; ++number)
    get_client().send(ends.client, make_message(number, 5000));
  get_client().close(ends.client);
  deliver_frames();
  const std::vector<NetworkEvent> events = server_->take_events();
  ASSERT_LT(events.size(), 100);
  for (uint64_t number = 0; number + 1 < events.size(); ++number)
    EXPECT_EQ(get_number(events[number]), number);
  EXPECT_FALSE(events.back().message);
}

TEST_F(ChannelTest, MovesHeavyChannelOffMainSocketInEitherDirection) {
  for (const ConnectionPurpose purpose : {ConnectionPurpose::kCommits, ConnectionPurpose::kReads}) {
    const size_t main_index = list_open_sockets().size();
    const Ends ends = open_channel(purpose);
    const bool is_reader = purpose == ConnectionPurpose::kReads;
    MemorySockets& sender = is_reader ? *server_ : client_;
    const ConnectionId id = is_reader ? ends.server : ends.client;
    send_heavy_traffic(sender.get_channels(), id);
    const std::vector<ConnectionId> sockets = list_open_sockets();
    ASSERT_EQ(sockets.size() - main_index, 5);
    for (int count = 0; count < 4; ++count) sender.get_channels().send(id, make_message(0, 40'000));
    for (size_t index = main_index; index < sockets.size(); ++index)
      EXPECT_EQ(sender.get_sockets()[sockets[index]].frames.size(), index == main_index ? 0 : 1);
    deliver_frames();
    server_->take_events();
    client_.take_events();
  }
}

TEST_F(ChannelTest, BoundsHeavyBytesAheadOfLightChannelUntilBulkSocketIsReady) {
  const Ends heavy = open_channel();
  const Ends light = open_channel();
  const ConnectionId main_socket = list_open_sockets().at(0);
  for (uint64_t number = 0; number < 100; ++number)
    get_client().send(heavy.client, make_message(number, 64 * kKiB));
  ASSERT_EQ(list_open_sockets().size(), 2);

  // The frames enter the server's kernel buffer, but no answer returns.
  while (client_.deliver_frame(main_socket, *server_)) {
  }
  get_client().send(light.client, make_message(0));
  ASSERT_TRUE(client_.deliver_frame(main_socket, *server_));
  std::vector<NetworkEvent> events = server_->take_events();
  EXPECT_EQ(events.back().connection, light.server);
  EXPECT_LE(events.size(), 13);

  dead_sockets_.insert(list_open_sockets().at(1));
  deliver_frames();
  EXPECT_EQ(events.size() + server_->take_events().size(), 101);
}

TEST_F(ChannelTest, SendsBacklogOnPreparedBulkSocketAlthoughTheOtherEndHasSentNothing) {
  const ConnectionId idle_id = start_channel(client_, ConnectionPurpose::kCommits, "n2:1");
  for (int count = 0; count < 2; ++count) {
    get_client().prepare_for_backlog(idle_id);
    deliver_frames();
  }
  const std::vector<ConnectionId> sockets = list_open_sockets();
  ASSERT_EQ(sockets.size(), 2);
  server_->take_events();
  const Ends moved = finish_opening(start_channel(client_, ConnectionPurpose::kCommits, "n2:1"));
  get_client().send(moved.client, make_message(0, 512 * kKiB));
  EXPECT_EQ(client_.get_sockets()[sockets.front()].frames.size(), 0);
  EXPECT_EQ(client_.get_sockets()[sockets.back()].frames.size(), 1);
}

TEST_F(ChannelTest, SpreadsReaderOverSeveralSocketsOnlyOnLongPath) {
  const Ends ends = open_channel(ConnectionPurpose::kReads);
  send_heavy_traffic(get_server(), ends.server, /*interval=*/4ms);
  EXPECT_EQ(list_open_sockets().size(), 2);
  client_.set_min_round_trip(2ms);
  server_->set_min_round_trip(2ms);
  send_heavy_traffic(get_server(), ends.server, /*interval=*/4ms);
  const std::vector<ConnectionId> sockets = list_open_sockets();
  ASSERT_EQ(sockets.size(), 5);

  // A socket on a slow path gets no further frame.
  dead_sockets_.insert(sockets[1]);
  for (int count = 0; count < 12; ++count) {
    get_server().send(ends.server, make_message(0, 40'000));
    deliver_frames();
  }
  EXPECT_EQ(server_->get_sockets()[sockets[1]].frames.size(), 1);
}

TEST_F(ChannelTest, KeepsOrderWhateverSocketDeliversFirst) {
  const ConnectionId connection = get_client().connect("n1:1");
  get_client().send(connection, ClientHello{});
  const std::array ends{finish_opening(connection), open_channel()};
  get_server().send(ends[0].server, make_message(0));
  get_client().convert_to_group(connection, "n1:1", {ConnectionPurpose::kCommits});
  std::mt19937 random(1);
  std::map<ConnectionId, uint64_t> sent_counts;
  std::map<ConnectionId, uint64_t> received_counts;
  const auto check_order = [&] {
    for (const NetworkEvent& event : server_->take_events())
      ASSERT_EQ(get_number(event), received_counts[event.connection]++);
  };
  for (int step = 0; step < 3000; ++step, now_ += step % 1000 == 0 ? 1s : 20us) {
    const Ends& channel = ends[random() % ends.size()];
    get_client().send(channel.client, make_message(sent_counts[channel.server]++, random() % 60'000));
    const std::vector<ConnectionId> sockets = list_open_sockets();
    for (int count = 0; count < 2; ++count) {
      const ConnectionId socket = sockets[random() % sockets.size()];
      client_.deliver_frame(socket, *server_);
      if (server_->get_sockets().contains(socket)) server_->deliver_frame(socket, client_);
    }
    ASSERT_NO_FATAL_FAILURE(check_order());
  }
  EXPECT_GE(list_open_sockets().size(), 6);
  deliver_frames();
  check_order();
  EXPECT_EQ(received_counts, sent_counts);
  EXPECT_EQ(client_.take_events().size(), 1);
  for (const Ends& channel : ends) get_client().close(channel.client);
  EXPECT_TRUE(list_open_sockets().empty());
  deliver_frames();
  EXPECT_EQ(server_->take_events().size(), 2);
}

TEST_F(ChannelTest, ContinuesWithoutBulkSocketOfAnotherSubject) {
  const Ends ends = open_channel();
  client_.set_identity(Identity{.role = AccessRole::kAdmin, .name = "other"});
  send_heavy_traffic(get_client(), ends.client);
  EXPECT_EQ(client_.get_sockets().size(), 2);
  EXPECT_EQ(list_open_sockets().size(), 1);
}

TEST_F(ChannelTest, RejectsOnlyChannelWithInvalidMessage) {
  const Ends invalid = open_channel();
  const Ends other = open_channel();
  get_client().send(invalid.client, SubmitCommits{{{.commits = SharedBytes(std::string(20, 'x'))}}});
  deliver_frames();
  expect_rejection(invalid.client, ErrorCode::kCorruption);
  EXPECT_FALSE(server_->take_events().at(0).message);
  expect_delivery(other);
}

TEST_F(ChannelTest, RejectsSocketThatOpensChannelTwice) {
  const Ends ends = open_channel();
  send_raw_frame({FrameKind::kOpen, 1, 0}, ClientHello{});
  deliver_frames();
  expect_rejection(ends.client, ErrorCode::kProtocolViolation);
}

TEST_F(ChannelTest, RefusesChannelsOnlyToClientWithItsShare) {
  server_.emplace(now_, ChannelOptions{.max_client_channels = 4});
  for (int count = 0; count < 4; ++count) open_channel();
  const ConnectionId refused = start_channel(client_);
  deliver_frames();
  expect_rejection(refused, ErrorCode::kOverloaded);
  EXPECT_TRUE(server_->take_events().empty());
  expect_delivery(open_channel(ConnectionPurpose::kControl));
}

TEST_F(ChannelTest, ClosesClientThatDoesNotRead) {
  server_.emplace(now_, ChannelOptions{.max_client_buffered_bytes = kMiB});
  const Ends stopped = open_channel(ConnectionPurpose::kReads);
  const Ends other = open_channel();
  for (int count = 0; count < 10; ++count) get_server().send(stopped.server, make_message(0, 100'000));
  for (int count = 0; count < 5; ++count) get_server().send(other.server, make_message(0, 100'000));
  const std::vector<NetworkEvent> events = server_->take_events();
  ASSERT_EQ(events.size(), 1);
  EXPECT_EQ(events[0].connection, stopped.server);
  EXPECT_EQ(events[0].message.error().code, ErrorCode::kOverloaded);
  expect_delivery(other);
}

TEST_F(ChannelTest, ClosesClientThatWithholdsFrame) {
  server_.emplace(now_, ChannelOptions{.max_client_buffered_bytes = kMiB});
  const Ends ends = open_channel();
  for (uint32_t sequence = 2; sequence < 20; ++sequence)
    send_raw_frame({FrameKind::kMessage, 1, sequence}, make_message(0, 100'000));
  deliver_frames();
  expect_rejection(ends.client, ErrorCode::kOverloaded);
}

class FeedTest : public ChannelTest {
 protected:
  /// Ends a round of the server after `delay`, and returns the numbers of the messages that arrive.
  std::vector<uint64_t> finish_round(Duration delay = {}) {
    now_ += delay;
    get_server().send_due_output();
    deliver_frames();
    std::vector<uint64_t> numbers;
    for (const NetworkEvent& event : client_.take_events()) {
      const auto* message = event.message ? std::get_if<InstallSnapshot>(&*event.message) : nullptr;
      numbers.push_back(message != nullptr ? message->stream_id : 0);
    }
    return numbers;
  }

  void send_background(const Ends& ends, uint64_t number, size_t byte_count = 10) {
    get_server().send_with_priority(ends.server, make_message(number, byte_count), SendPriority::kBackground);
  }
};

TEST_F(FeedTest, SendsBackgroundFramesOfAllChannelsOnceInEachInterval) {
  const std::array ends{open_channel(), open_channel()};
  send_background(ends[0], 1);
  EXPECT_THAT(finish_round(), ElementsAre(1));
  send_background(ends[0], 2);
  EXPECT_THAT(finish_round(1ms), ElementsAre());
  send_background(ends[1], 3);
  EXPECT_EQ(get_server().get_output_deadline(), now_ + 4ms);
  EXPECT_THAT(finish_round(4ms), ElementsAre(2, 3));
  EXPECT_EQ(get_server().get_output_deadline(), TimePoint::max());
  send_background(ends[0], 4);
  send_background(ends[1], 5, kMinUnheldFrameBytes);
  EXPECT_THAT(finish_round(), ElementsAre(4, 5));
  send_background(ends[0], 6);
  get_server().close(ends[0].server);
  EXPECT_THAT(finish_round(), ElementsAre(6, 0));
}

TEST_F(FeedTest, IntervalGrowsWithNumberOfActiveLogs) {
  const Ends ends = open_channel();
  for (const auto& [log_count, interval] : {std::pair(128, 10ms), {1000, 15ms}, {3, 5ms}}) {
    get_server().set_active_log_count(log_count);
    send_background(ends, 1);
    EXPECT_THAT(finish_round(1s), ElementsAre(1));
    send_background(ends, 2);
    EXPECT_EQ(get_server().get_output_deadline(), now_ + interval);
    EXPECT_THAT(finish_round(interval), ElementsAre(2));
  }
}

TEST_F(FeedTest, ReplacesDeferredMessageOnlyByOneOfItsType) {
  const Ends ends = open_channel();
  get_server().send_deferrable(ends.server, make_message(1), 20ms);
  EXPECT_THAT(finish_round(19ms), ElementsAre());
  get_server().send_deferrable(ends.server, make_message(2), 20ms);
  EXPECT_THAT(finish_round(1ms), ElementsAre(2));
  get_server().send_deferrable(ends.server, make_message(3), 20ms);
  get_server().send(ends.server, make_message(4));
  EXPECT_THAT(finish_round(1s), ElementsAre(4));
  get_server().send_deferrable(ends.server, make_message(5), 20ms);
  get_server().send(ends.server, WatchTopology{});
  get_server().send_deferrable(ends.server, make_message(6), 20ms);
  get_server().close(ends.server);
  EXPECT_THAT(finish_round(), ElementsAre(5, 0, 6, 0));
}

TEST_F(ChannelTest, QueriesSocketOnceForAllChannels) {
  std::vector<Ends> channels(100);
  for (Ends& ends : channels) ends = open_channel();
  now_ += 1s;
  for (const Ends& ends : channels) EXPECT_EQ(get_client().get_idle_time(ends.client), 1s);
  EXPECT_EQ(client_.get_query_count(), 1);
}

}  // namespace
}  // namespace rwal
