#include "net/thread_pool.h"

#include <future>
#include <map>

#include "net/connection.h"
#include "support/wait_until.h"
#include "unit/net/test_endpoint.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;
using enum ConnectionKind;

constexpr double kNormalInputRate = 70e6;
constexpr double kPeakInputRate = 360e6;

TransportOptions make_threaded_options() {
  return {.socket_thread_count = 2, .stream_thread_count = 1, .background_thread_count = 2};
}

/// A pool without a transport.
class TestPool {
 public:
  explicit TestPool(TransportOptions options) : options_(std::move(options)) {}

  ConnectionTable& get_table() { return table_; }
  void update_load(double input_rate, Duration time = {}) { pool_.update_load(input_rate, TimePoint(time)); }

  /// `priority` determines the thread that reads the connection.
  void connect_and_send(const TestEndpoint& server, const Message& message, SendPriority priority) {
    const auto connection = create_connection(kOutgoing);
    table_.add_outgoing(connection);
    connection->start_setup();
    const auto socket = std::make_shared<std::promise<Result<FileDescriptor>>>();
    opener_->connect(connection->get_id(), server.get_address(),
                     [socket](const Result<FileDescriptor>& result) { socket->set_value(result); });
    connection->attach_socket(socket->get_future().get().value(), std::nullopt);
    connection->queue_message(message, priority);
    pool_.post_staged_writes();
  }

  /// Adds accepted connections without sockets. Returns the id of the last one.
  ConnectionId add_connections(size_t connection_count) {
    std::shared_ptr<Connection> connection;
    for (size_t index = 0; index < connection_count; ++index) {
      connection = create_connection(kUnidentified);
      table_.add_accepted(connection);
    }
    return connection->get_id();
  }

  /// Returns the threads that `profile` has with any id. Null stands for the handler's thread.
  [[nodiscard]] std::set<const NetworkThread*> list_owners(ConnectionProfile profile) const {
    std::set<const NetworkThread*> owners;
    for (profile.id = 1; profile.id <= 8; ++profile.id) {
      const NetworkThread* owner = &pool_.select_owner(profile);
      owners.insert(owner == &pool_.get_handler_thread() ? nullptr : owner);
    }
    return owners;
  }

 private:
  std::shared_ptr<Connection> create_connection(ConnectionKind kind) {
    return std::make_shared<Connection>(ConnectionContext{options_, table_, *opener_, pool_}, kind, "");
  }

  const TransportOptions options_;
  ConnectionTable table_{options_.client_limits};
  const std::unique_ptr<SocketOpener> opener_ = SocketOpener::create();
  NetworkThreadPool pool_{options_, [](EventGroup&) {}, table_};
};

auto is_handler_thread() { return testing::ElementsAre(nullptr); }

auto has_other_threads(size_t thread_count) {
  return testing::AllOf(testing::SizeIs(thread_count), testing::Each(testing::NotNull()));
}

TEST(NetworkThreadPoolTest, UsesOneSocketThreadForEachSixteenClientsUnderLoad) {
  TestPool pool(make_threaded_options());
  pool.update_load(kPeakInputRate);
  pool.add_connections(15);
  EXPECT_THAT(pool.list_owners({.kind = kClient}), is_handler_thread());
  const ConnectionId last_id = pool.add_connections(1);
  EXPECT_THAT(pool.list_owners({.kind = kClient}), has_other_threads(1));
  pool.get_table().remove_connection(last_id);
  EXPECT_THAT(pool.list_owners({.kind = kClient}), is_handler_thread());
  for (const size_t connection_count : {17, 100}) {
    pool.add_connections(connection_count);
    EXPECT_THAT(pool.list_owners({.kind = kClient}), has_other_threads(2));
  }
  EXPECT_EQ(pool.list_owners({.kind = kUnidentified}), pool.list_owners({.kind = kClient}));
  EXPECT_THAT(pool.list_owners({.kind = kPeer}), is_handler_thread());
  EXPECT_THAT(pool.list_owners({.kind = kOutgoing}), is_handler_thread());
}

TEST(NetworkThreadPoolTest, UsesSocketThreadsUntilTwoSecondsAfterLoad) {
  TestPool pool(make_threaded_options());
  pool.add_connections(64);
  pool.update_load(kNormalInputRate);
  EXPECT_THAT(pool.list_owners({.kind = kClient}), is_handler_thread());
  pool.update_load(kPeakInputRate, 1s);
  pool.update_load(kNormalInputRate, 2999ms);
  EXPECT_THAT(pool.list_owners({.kind = kClient}), has_other_threads(2));
  pool.update_load(kNormalInputRate, 3s);
  EXPECT_THAT(pool.list_owners({.kind = kClient}), is_handler_thread());
}

TEST(NetworkThreadPoolTest, UsesSocketThreadsAtLowerInputRateWithTls) {
  TestPool pool({.socket_thread_count = 1, .tls = TlsOptions{}});
  pool.add_connections(16);
  pool.update_load(35e6);
  EXPECT_THAT(pool.list_owners({.kind = kClient}), is_handler_thread());
  pool.update_load(36e6);
  EXPECT_THAT(pool.list_owners({.kind = kClient}), has_other_threads(1));
}

TEST(NetworkThreadPoolTest, MeasuresInputOfHandlerThreadAndOfOtherThreads) {
  for (const SendPriority priority : {SendPriority::kCommitPath, SendPriority::kBackground}) {
    TestEndpoint server;
    TestPool pool(
        {.socket_thread_count = 1, .background_thread_count = 1, .min_load_bytes_per_second = 500e3});
    pool.add_connections(16);
    pool.connect_and_send(server, WatchTopology{}, priority);
    const ConnectionId connection = server.take_event().connection;
    EXPECT_THAT(pool.list_owners({.kind = kClient}), is_handler_thread());
    ASSERT_TRUE(wait_until([&] {
      server.send_message(connection, make_payload(0, 128 * kKiB));
      return testing::Value(pool.list_owners({.kind = kClient}), has_other_threads(1));
    })) << "priority="
        << static_cast<int>(priority);
  }
}

TEST(NetworkThreadPoolTest, UsesSocketThreadsWithoutLoadForHandshakesAndManyClients) {
  TestPool pool(make_threaded_options());
  pool.add_connections(32);
  EXPECT_THAT(pool.list_owners({.kind = kUnidentified}), has_other_threads(2));
  pool.add_connections(480);
  EXPECT_THAT(pool.list_owners({.kind = kClient}), has_other_threads(2));
}

TEST(NetworkThreadPoolTest, DoesNotCountPeerAsClient) {
  TestPool pool(make_threaded_options());
  pool.update_load(kPeakInputRate);
  ASSERT_TRUE(pool.get_table().identify_connection(pool.add_connections(16), /*is_client=*/false));
  EXPECT_THAT(pool.list_owners({.kind = kClient}), is_handler_thread());
}

TEST(NetworkThreadPoolTest, SeparatesBackgroundOutputFromFastCommitPathOutput) {
  const TestPool pool(make_threaded_options());
  auto owners = pool.list_owners({.last_priority = SendPriority::kBackground});
  EXPECT_THAT(owners, has_other_threads(2));
  EXPECT_EQ(pool.list_owners({.last_priority = SendPriority::kBackground, .output_bytes_per_second = 1e9}),
            owners);
  owners.merge(pool.list_owners({.output_bytes_per_second = 1e9}));
  EXPECT_THAT(owners, has_other_threads(3));
}

TEST(NetworkThreadPoolTest, SeparatesSparesFromReadersWithManyClientsUnderLoad) {
  const ConnectionProfile spare{.kind = kOutgoing, .last_priority = SendPriority::kBackground};
  const ConnectionProfile reader{.kind = kClient, .last_priority = SendPriority::kBackground};
  TestPool pool(make_threaded_options());
  pool.update_load(kPeakInputRate);
  auto owners = pool.list_owners(reader);
  EXPECT_EQ(pool.list_owners(spare), owners);
  pool.add_connections(16);
  EXPECT_EQ(pool.list_owners(reader), owners);
  owners.merge(pool.list_owners(spare));
  EXPECT_THAT(owners, has_other_threads(3));
}

TEST(NetworkThreadPoolTest, UsesStreamThreadAtLowerRateWithTls) {
  const ConnectionProfile profile{.output_bytes_per_second = 200e6};
  EXPECT_THAT(TestPool({.stream_thread_count = 1}).list_owners(profile), is_handler_thread());
  EXPECT_THAT(TestPool({.stream_thread_count = 1, .tls = TlsOptions{}}).list_owners(profile),
              has_other_threads(1));
}

TEST(NetworkThreadPoolTest, UsesHandlerThreadWithoutOtherThreads) {
  TestPool pool({});
  pool.add_connections(100);
  EXPECT_THAT(pool.list_owners({.kind = kClient}), is_handler_thread());
  EXPECT_THAT(pool.list_owners({.last_priority = SendPriority::kBackground}), is_handler_thread());
  EXPECT_THAT(pool.list_owners({.output_bytes_per_second = 1e9}), is_handler_thread());
}

/// Clients send numbered messages, and the server echoes them. Both sides check the order.
class OwnerChangeTest : public testing::Test {
 protected:
  /// Opens clients or closes the oldest ones, with the messages of the previous round in flight.
  void run_round(size_t client_count, SendPriority priority = SendPriority::kCommitPath) {
    while (sent_counts_.size() < client_count)
      sent_counts_[client_.get_transport().connect(server_.get_address())];
    size_t event_count = 0;
    for (; sent_counts_.size() > client_count; ++event_count) {
      const auto oldest = sent_counts_.extract(sent_counts_.begin());
      while (echoed_counts_[oldest.key()] < oldest.mapped())
        check_order(client_.take_event(), echoed_counts_);
      client_.get_transport().close(oldest.key());
    }
    for (auto& [connection, sent_count] : sent_counts_) {
      for (int index = 0; index < 4; ++index, ++event_count)
        client_.send_message(connection, make_numbered_message(sent_count++));
    }
    for (; event_count > 0; --event_count) {
      const NetworkEvent event = server_.take_event();
      ASSERT_FALSE(closed_ids_.contains(event.connection));
      if (event.message) {
        check_order(event, received_counts_);
        server_.send_message(event.connection, *event.message, priority);
      } else {
        closed_ids_.insert(event.connection);
      }
    }
    ASSERT_EQ(received_counts_.size() - closed_ids_.size(), client_count);
  }

 private:
  using MessageCounts = std::map<ConnectionId, uint64_t>;

  /// Some messages need several reads, so a connection can move with a partial frame.
  static InstallSnapshot make_numbered_message(uint64_t number) {
    return make_payload(number, number % 37 == 36 ? 70 * kKiB : 100);
  }

  static void check_order(const NetworkEvent& event, MessageCounts& counts) {
    ASSERT_TRUE(event.message) << event.message.error().message;
    const uint64_t number = counts[event.connection]++;
    ASSERT_TRUE(std::get<InstallSnapshot>(*event.message).state.view() ==
                make_numbered_message(number).state.view())
        << "expected number=" << number;
  }

  TestEndpoint server_{[] {
    auto options = make_threaded_options();
    options.min_load_bytes_per_second = 0;
    return options;
  }()};
  TestEndpoint client_;
  MessageCounts sent_counts_;
  MessageCounts received_counts_;
  MessageCounts echoed_counts_;
  std::set<ConnectionId> closed_ids_;
};

TEST_F(OwnerChangeTest, KeepsOrderWhileClientCountCrossesMultiplesOfSixteen) {
  for (int cycle = 0; cycle < 3; ++cycle) {
    for (const size_t client_count : {15, 17, 15, 16, 31, 33, 31, 32, 49, 17, 14, 0})
      ASSERT_NO_FATAL_FAILURE(run_round(client_count));
  }
}

TEST_F(OwnerChangeTest, KeepsOrderWhilePriorityAlternates) {
  for (int round = 0; round < 100; ++round)
    ASSERT_NO_FATAL_FAILURE(
        run_round(4, round % 2 == 0 ? SendPriority::kBackground : SendPriority::kCommitPath));
  run_round(0);
}

TEST(NetworkThreadPoolTest, ResumesBlockedOutputOnTheNextOwner) {
  constexpr uint64_t kMessageCount = 32;
  TestEndpoint server(make_threaded_options());
  TestEndpoint client;
  client.connect_and_send(server, WatchTopology{});
  const ConnectionId connection = server.take_event().connection;
  std::promise<void> resumption;
  client.get_transport().post_task([future = resumption.get_future().share()] { future.wait(); });
  for (uint64_t number = 0; number < kMessageCount; ++number) {
    server.send_message(connection, make_payload(number, 512 * kKiB),
                        number % 2 == 0 ? SendPriority::kBackground : SendPriority::kCommitPath);
  }
  resumption.set_value();
  for (uint64_t number = 0; number < kMessageCount; ++number)
    ASSERT_TRUE(client.take_message<InstallSnapshot>().state.view() ==
                make_payload(number, 512 * kKiB).state.view());
}

TEST(NetworkThreadPoolTest, StopSendsQueuedMessages) {
  for (const SendPriority priority : {SendPriority::kCommitPath, SendPriority::kBackground}) {
    auto server = std::make_unique<TestEndpoint>(make_threaded_options());
    TestEndpoint client;
    client.connect_and_send(*server, WatchTopology{});
    const ConnectionId connection = server->take_event().connection;
    server->send_message(connection, Fence{Epoch{1}}, priority);
    client.take_message<Fence>();
    // After kBackground, this moves the connection to the handler's thread, which stops first.
    server->get_transport().send(connection, Fence{Epoch{2}});
    server.reset();
    EXPECT_EQ(client.take_message<Fence>().epoch, Epoch{2});
  }
}

}  // namespace
}  // namespace rwal
