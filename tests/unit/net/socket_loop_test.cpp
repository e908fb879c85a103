#include <map>
#include <set>

#include "unit/net/test_endpoint.h"

namespace rwal {
namespace {

/// The parameter selects the kind of loop that serves the server's connections.
class SocketLoopTest : public testing::TestWithParam<ConnectionPurpose> {
 protected:
  using MessageCounts = std::map<ConnectionId, uint64_t>;

  ConnectionId open_connection() {
    return client_.connect_and_send(*server_, ClientHello{.purpose = GetParam()});
  }

  /// Opens clients or closes the oldest ones, with the echoes of the previous round in flight.
  void run_round(size_t client_count) {
    size_t event_count = 0;
    for (; sent_counts_.size() < client_count; ++event_count) sent_counts_[open_connection()];
    for (; sent_counts_.size() > client_count; ++event_count) {
      const auto oldest = sent_counts_.extract(sent_counts_.begin());
      while (echoed_counts_[oldest.key()] < oldest.mapped())
        check_order(client_.take_event(), echoed_counts_);
      client_.run_task([&] { client_.get_transport().close(oldest.key()); });
    }
    for (auto& [connection, sent_count] : sent_counts_) {
      for (int index = 0; index < 4; ++index, ++event_count)
        client_.send_message(connection, make_numbered_message(sent_count++));
    }
    for (; event_count > 0; --event_count) echo_message(server_->take_event(), event_count);
    ASSERT_EQ(received_counts_.size() - closed_ids_.size(), client_count);
  }

  void echo_message(const NetworkEvent& event, uint64_t number) {
    ASSERT_FALSE(closed_ids_.contains(event.connection));
    if (!event.message) {
      closed_ids_.insert(event.connection);
    } else if (!std::holds_alternative<ClientHello>(*event.message)) {
      check_order(event, received_counts_);
      server_->send_message(event.connection, *event.message, select_priority(number));
    }
  }

  static SendPriority select_priority(uint64_t number) {
    return number % 2 == 0 ? SendPriority::kBackground : SendPriority::kCommitPath;
  }

  /// Some messages need several reads, so a connection can move to its loop with a partial frame.
  static InstallSnapshot make_numbered_message(uint64_t number) {
    return make_payload(number, number % 37 == 1 ? 70 * kKiB : 100);
  }

  static void check_order(const NetworkEvent& event, MessageCounts& counts) {
    ASSERT_TRUE(event.message) << event.message.error().message;
    const uint64_t number = counts[event.connection]++;
    ASSERT_TRUE(std::get<InstallSnapshot>(*event.message).state.view() ==
                make_numbered_message(number).state.view())
        << "expected number=" << number;
  }

  std::optional<TestEndpoint> server_{TransportOptions{.socket_loop_count = 2, .background_loop_count = 2}};
  TestEndpoint client_;
  MessageCounts sent_counts_;
  MessageCounts received_counts_;
  MessageCounts echoed_counts_;
  std::set<ConnectionId> closed_ids_;
};

TEST_P(SocketLoopTest, KeepsOrderWhileClientsOpenAndCloseAndPrioritiesAlternate) {
  for (int cycle = 0; cycle < 3; ++cycle) {
    for (const size_t client_count : {15, 17, 15, 16, 31, 33, 31, 32, 49, 17, 14, 0})
      ASSERT_NO_FATAL_FAILURE(run_round(client_count));
  }
}

TEST_P(SocketLoopTest, ResumesBlockedOutputInOrder) {
  constexpr uint64_t kMessageCount = 32;
  open_connection();
  const ConnectionId connection = server_->take_event().connection;
  std::promise<void> resumption;
  client_.get_transport().post_task([future = resumption.get_future().share()] { future.wait(); });
  for (uint64_t number = 0; number < kMessageCount; ++number)
    server_->send_message(connection, make_payload(number, 512 * kKiB), select_priority(number));
  resumption.set_value();
  for (uint64_t number = 0; number < kMessageCount; ++number)
    ASSERT_TRUE(client_.take_message<InstallSnapshot>().state.view() ==
                make_payload(number, 512 * kKiB).state.view());
}

TEST_P(SocketLoopTest, StopSendsQueuedMessages) {
  open_connection();
  const ConnectionId connection = server_->take_event().connection;
  for (const uint64_t number : {1, 2})
    server_->send_message(connection, Fence{Epoch{number}}, select_priority(number));
  server_.reset();
  for (const uint64_t number : {1, 2}) EXPECT_EQ(client_.take_message<Fence>().epoch, Epoch{number});
}

class SaturatedHandlerTest : public SocketLoopTest {
 protected:
  SaturatedHandlerTest() {
    TransportOptions options{
        .socket_loop_count = 2, .handler_connection_count = 64, .background_loop_count = 1};
    options.detect_saturation = [this](TimePoint /*now*/, InputBacklog /*backlog*/,
                                       uint64_t /*input_bytes*/) {
      if (is_alternating_ && ++round_count_ % 7 == 0) is_saturated_ = !is_saturated_;
      return is_saturated_.load();
    };
    options.log_warning = [this](std::string_view /*text*/) { owner_ = std::this_thread::get_id(); };
    server_.emplace(options);
  }

  void TearDown() override { server_->get_transport().stop(); }

  /// Opens a connection, applies each of `states`, and ends the connection with a frame that its loop
  /// rejects.
  bool is_owned_by_handler_after(std::initializer_list<bool> states) {
    const ConnectionId connection = open_connection();
    server_->take_event();
    for (const bool is_saturated : states) {
      is_saturated_ = is_saturated;
      for (int round = 0; round < 20; ++round)
        server_->run_task([] { std::this_thread::sleep_for(std::chrono::milliseconds(1)); });
    }
    client_.send_message(connection, make_payload(0, kMaxClientFrameBytes + 1));
    EXPECT_FALSE(server_->take_event().message);
    return owner_.load() == server_->run_task([] { return std::this_thread::get_id(); });
  }

  std::atomic<bool> is_alternating_ = false;

 private:
  uint64_t round_count_ = 0;
  std::atomic<bool> is_saturated_ = false;
  std::atomic<std::thread::id> owner_;
};

TEST_P(SaturatedHandlerTest, MovesConnectionToSocketLoop) {
  EXPECT_TRUE(is_owned_by_handler_after({false}));
  EXPECT_FALSE(is_owned_by_handler_after({true}));
}

TEST_P(SaturatedHandlerTest, ReturnsConnectionToHandler) {
  // A transfer ends only after its socket loop has run.
  for (int attempt_count = 1; !is_owned_by_handler_after({true, false}); ++attempt_count)
    ASSERT_LT(attempt_count, 100);
}

TEST_P(SaturatedHandlerTest, TakesConnectionThatOpenedDuringSaturation) {
  for (int attempt_count = 1;; ++attempt_count) {
    ASSERT_FALSE(is_owned_by_handler_after({true}));
    if (is_owned_by_handler_after({false})) return;
    ASSERT_LT(attempt_count, 100);
  }
}

TEST_P(SaturatedHandlerTest, KeepsOrderWhileConnectionsMove) {
  is_alternating_ = true;
  for (const size_t client_count : {15, 17, 15, 16, 31, 33, 31, 32, 49, 17, 14, 0})
    ASSERT_NO_FATAL_FAILURE(run_round(client_count));
}

TEST_P(SaturatedHandlerTest, SendsQueuedOutputOfConnectionThatClosesWhileItMoves) {
  is_alternating_ = true;
  for (uint64_t number = 0; number < 200; ++number) {
    open_connection();
    const ConnectionId connection = server_->take_event().connection;
    for (uint64_t round = 0; round < number % 50; ++round) server_->run_task([] {});
    server_->run_task([&] {
      server_->get_transport().send(connection, Fence{Epoch{number}});
      server_->get_transport().close(connection);
    });
    ASSERT_EQ(client_.take_message<Fence>().epoch, Epoch{number});
    ASSERT_FALSE(client_.take_event().message);
  }
}

INSTANTIATE_TEST_SUITE_P(Writer, SaturatedHandlerTest, testing::Values(ConnectionPurpose::kCommits));

INSTANTIATE_TEST_SUITE_P(EachKindOfLoop, SocketLoopTest,
                         testing::Values(ConnectionPurpose::kControl, ConnectionPurpose::kCommits,
                                         ConnectionPurpose::kReads));

}  // namespace
}  // namespace rwal
