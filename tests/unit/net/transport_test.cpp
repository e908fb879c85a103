#include <fcntl.h>
#include <netinet/in.h>
#include <sys/resource.h>
#include <unistd.h>

#include <boost/system/error_code.hpp>
#include <future>
#include <list>

#include "net/frame_reader.h"
#include "net/socket.h"
#include "pki/certificate_store.h"
#include "pki/certificates.h"
#include "support/temporary_directory.h"
#include "unit/net/test_endpoint.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;

/// A blocking TCP client that sends arbitrary bytes.
class RawClient {
 public:
  RawClient() = default;
  RawClient(const TestEndpoint& server, std::string_view bytes) { connect_and_send(server, bytes); }
  RawClient(const RawClient&) = delete;
  RawClient& operator=(const RawClient&) = delete;
  ~RawClient() { close(descriptor_); }

  void connect_and_send(const TestEndpoint& server, std::string_view bytes) const {
    connect_and_send(server.get_port(), bytes);
  }

  void connect_and_send(uint16_t port, std::string_view bytes) const {
    const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
    ASSERT_EQ(connect(descriptor_, reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
    send_bytes(bytes);
  }

  void send_bytes(std::string_view bytes) const {
    ASSERT_EQ(send(descriptor_, bytes.data(), bytes.size(), MSG_NOSIGNAL), std::ssize(bytes));
  }

  void wait_for_close() const {
    for (char byte = 0; recv(descriptor_, &byte, 1, 0) > 0;) {
    }
  }

  /// Reads until the server closes the connection.
  [[nodiscard]] Error read_rejection() const {
    std::string bytes(4096, '\0');
    bytes.resize(std::max<ssize_t>(0, recv(descriptor_, bytes.data(), bytes.size(), MSG_WAITALL)));
    std::string_view input = bytes;
    const auto body = FrameReader().consume_frame(input, kMiB).value();
    return std::get<ConnectionRejected>(decode_message(body.value_or(SharedBytes())).value()).reason;
  }

 private:
  int descriptor_ = socket(AF_INET, SOCK_STREAM, 0);
};

std::string encode_frame_header(uint32_t size) { return {reinterpret_cast<const char*>(&size), sizeof size}; }

std::string encode_stream(const Message& message) {
  std::string stream(kConnectionPreamble);
  stream += encode_frame(message);
  return stream;
}

TEST(TransportTest, ResolvesHostNames) {
  TestEndpoint server;
  TestEndpoint client;
  client.send_message(client.connect(fmt::format("localhost:{}", server.get_port())), Fence{Epoch{7}});
  EXPECT_EQ(server.take_message<Fence>().epoch, Epoch{7});
}

TEST(TransportTest, CountsUnacknowledgedBytesInItsQueueAndInTheSocket) {
  constexpr size_t kPayloadBytes = 8 * kMiB;
  constexpr int kReceiveBufferBytes = 4096;
  const ListeningSocket listener =
      open_listener("127.0.0.1:0", [](const std::string& host) { return HostAddresses{host}; }).value();
  setsockopt(listener.descriptor.get(), SOL_SOCKET, SO_RCVBUF, &kReceiveBufferBytes,
             sizeof kReceiveBufferBytes);
  TestEndpoint client;
  const ConnectionId connection = client.connect(fmt::format("127.0.0.1:{}", listener.port));
  client.send_message(connection, make_payload(0, kPayloadBytes));
  Transport& transport = client.get_transport();
  while (client.run_task([&] { return transport.get_segment_counts(connection).sent_count; }) == 0) {
  }
  // The listener never reads, so it acknowledges at most its buffer, whose size the kernel doubles.
  EXPECT_GE(client.run_task([&] { return transport.get_unacknowledged_bytes(connection); }),
            kPayloadBytes - 4 * size_t{kReceiveBufferBytes});
}

TEST(TransportTest, ReportsFailedConnects) {
  TestEndpoint client;
  const std::string closed_address = TestEndpoint().get_address();
  client.connect(closed_address);
  expect_error(client.take_error(), ErrorCode::kUnavailable, closed_address + ": cannot connect");
  client.connect("127.0.0.1:port");
  expect_error(client.take_error(), ErrorCode::kUnavailable, "cannot resolve");
}

TEST(TransportTest, DestructorClosesConnectionThatIsNotEstablished) {
  auto server = std::make_unique<TestEndpoint>();
  TestEndpoint client;
  const ConnectionId silent_connection = client.connect(server->get_address());
  client.connect_and_send(*server, WatchTopology{});
  server->take_message<WatchTopology>();
  // AddressSanitizer reports a connect timer that outlives its io_context.
  server.reset();
  EXPECT_THAT((std::array{client.take_event().connection, client.take_event().connection}),
              testing::Contains(silent_connection));
}

TEST(TransportTest, ReportsPortInUse) {
  const TestEndpoint server;
  const auto result = Transport::create({}, [](EventGroup&) {}).value()->listen(server.get_address());
  ASSERT_FALSE(result);
  expect_error(result.error(), ErrorCode::kIoError, server.get_address() + ": Address already in use");
}

TEST(TransportTest, CloseSendsQueuedMessagesAndSuppressesLaterEvents) {
  std::atomic<int> event_count = 0;
  std::unique_ptr<Transport> server;
  server = Transport::create({}, [&](EventGroup& group) {
             while (const NetworkEvent* event = group.take_event()) {
               ++event_count;
               server->send(event->connection, Fence{Epoch{3}});
               server->close(event->connection);
             }
           }).value();
  TestEndpoint client;
  const ConnectionId connection =
      client.connect(fmt::format("127.0.0.1:{}", server->listen("127.0.0.1:0").value()));
  for (int index = 0; index < 10; ++index) client.send_message(connection, WatchTopology{});
  server->start_accepting();
  EXPECT_EQ(client.take_message<Fence>().epoch, Epoch{3});
  EXPECT_EQ(client.take_error().code, ErrorCode::kUnavailable);
  server->stop();
  EXPECT_EQ(event_count, 1);
}

TEST(TransportTest, WakesUpAtTheEarliestDeadline) {
  std::promise<TimePoint> wakeup_time;
  const auto transport = Transport::create({}, [&](EventGroup&) {
                           wakeup_time.set_value(std::chrono::steady_clock::now());
                         }).value();
  auto future = wakeup_time.get_future();
  const TimePoint deadline = std::chrono::steady_clock::now() + 5ms;
  transport->post_task([&] {
    for (const TimePoint time : {deadline + 1h, deadline, deadline + 2h}) transport->request_wakeup(time);
  });
  ASSERT_EQ(future.wait_for(60s), std::future_status::ready);
  EXPECT_GE(future.get(), deadline);
}

TEST(TransportTest, RejectsInvalidInput) {
  TestEndpoint server;
  const std::string preamble(kConnectionPreamble);
  const auto send_bytes = [&](const std::string& bytes) { return RawClient(server, bytes).read_rejection(); };
  expect_error(send_bytes("GET / HTTP/1.1\r\n\r\n"), ErrorCode::kProtocolViolation, "RWAL");
  expect_error(send_bytes("RWAL" + encode_frame_header(9)), ErrorCode::kUnsupportedVersion,
               "protocol_version=9");
  expect_error(send_bytes(preamble + encode_frame_header(0)), ErrorCode::kProtocolViolation, "frame_bytes=0");
  expect_error(send_bytes(preamble + encode_frame_header(kMaxClientFrameBytes + 1)), ErrorCode::kTooLarge,
               "max_frame_bytes");
  expect_error(send_bytes(preamble + encode_frame_header(4) + encode_frame_header(255)),
               ErrorCode::kUnsupportedVersion, "type_number=255");
  const RawClient valid_client(server, encode_stream(WatchTopology{}));
  server.take_message<WatchTopology>();
}

TEST(TransportTest, ClosesConnectionWithoutFirstMessage) {
  const TestEndpoint server({.connect_timeout = 20ms});
  expect_error(RawClient(server, "").read_rejection(), ErrorCode::kUnavailable, "connect_timeout");
}

TEST(TransportTest, AdmitsPeersAtMaxConnections) {
  TestEndpoint server({.connect_timeout = 1h, .client_limits = {.max_connections = 1}});
  auto first_client = std::make_unique<RawClient>(server, encode_stream(WatchTopology{}));
  server.take_message<WatchTopology>();
  expect_error(RawClient(server, encode_stream(WatchTopology{})).read_rejection(), ErrorCode::kOverloaded,
               "max_connections=1");
  std::list<RawClient> silent_clients;
  for (int index = 0; index < 100; ++index) silent_clients.emplace_back(server, "");
  expect_error(silent_clients.front().read_rejection(), ErrorCode::kOverloaded, "max_connections=1");
  const RawClient peer(server, encode_stream(PeerHello{}));
  server.take_message<PeerHello>();

  first_client.reset();
  EXPECT_EQ(server.take_error().code, ErrorCode::kUnavailable);
  const RawClient next_client(server, encode_stream(WatchTopology{}));
  server.take_message<WatchTopology>();
}

TEST(TransportTest, ClosesStalledPartialFrameAndServesOtherClient) {
  TestEndpoint server({.client_limits = {.max_partial_frame_bytes = 5 * kMiB}});
  const RawClient stalled_client(server, encode_stream(WatchTopology{}) + encode_frame_header(2 * kMiB));
  server.take_message<WatchTopology>();
  const RawClient other_client(server, encode_stream(make_payload(1, 4 * kMiB)));
  expect_error(server.take_error(), ErrorCode::kOverloaded, "max_partial_frame_bytes");
  EXPECT_EQ(server.take_message<InstallSnapshot>().state.size(), 4 * kMiB);
  expect_error(stalled_client.read_rejection(), ErrorCode::kOverloaded, "max_partial_frame_bytes");
}

TEST(TransportTest, NewPartialFrameDoesNotDisplaceAdvancingOne) {
  TestEndpoint server({.client_limits = {.max_partial_frame_bytes = 3 * kMiB}});
  const std::string header = encode_stream(WatchTopology{}) + encode_frame_header(2 * kMiB);
  const TimePoint start_time = TimePoint::clock::now();
  const RawClient advancing_client(server, header + std::string(kMiB, 'x'));
  const ConnectionId advancing_connection = server.take_event().connection;
  std::list<RawClient> idle_clients;
  // Each of these takes several rounds, in which the server also reads the first frame.
  for (int index = 0; index < 16; ++index) {
    idle_clients.emplace_back(server, encode_stream(WatchTopology{}));
    server.take_message<WatchTopology>();
  }
  const RawClient new_client(server, header + std::string(65 * kKiB, 'x'));
  server.take_message<WatchTopology>();
  const NetworkEvent event = server.take_event();
  ASSERT_FALSE(event.message);
  if (TimePoint::clock::now() - start_time >= std::chrono::seconds(1))
    GTEST_SKIP() << "the first frame has stalled";
  EXPECT_NE(event.connection, advancing_connection);
}

TEST(TransportTest, ClosesClientThatNeverReadsAndServesOtherClient) {
  TestEndpoint server({.client_limits = {.max_unsent_bytes = 4 * kMiB}});
  const RawClient stalled_client(server, encode_stream(WatchTopology{}));
  const ConnectionId stalled_connection = server.take_event().connection;
  TestEndpoint other_client;
  other_client.connect_and_send(server, WatchTopology{});
  const ConnectionId other_connection = server.take_event().connection;
  const InstallSnapshot payload = make_payload(1, 512 * kKiB);
  for (int index = 0; index < 200; ++index) {
    server.send_message(stalled_connection, payload);
    server.send_message(other_connection, payload);
    other_client.take_message<InstallSnapshot>();
  }
  const NetworkEvent event = server.take_event();
  EXPECT_EQ(event.connection, stalled_connection);
  ASSERT_FALSE(event.message);
  expect_error(event.message.error(), ErrorCode::kOverloaded, "max_unsent_bytes");
}

TEST(TransportTest, ConnectionToAPeerHasAHigherDescriptorThanClients) {
  constexpr int kMaxConnections = 700;
  TestEndpoint server;
  TestEndpoint node({.client_limits = {.max_connections = kMaxConnections}});
  ASSERT_EQ(fcntl(kMaxConnections, F_GETFD), -1);
  node.connect_and_send(server, PeerHello{});
  server.take_message<PeerHello>();
  EXPECT_EQ(fcntl(kMaxConnections, F_GETFD), FD_CLOEXEC);
}

TEST(TransportTest, HostIsResponsiveOnlyWhileItAcknowledgesOutput) {
  TestEndpoint server;
  TestEndpoint node;
  const ConnectionId id = node.connect_and_send(server, PeerHello{});
  server.take_message<PeerHello>();
  const auto is_responsive = [&](Duration duration) {
    return node.run_task([&] { return node.get_transport().is_host_responsive(id, duration); });
  };
  EXPECT_TRUE(is_responsive(1h));
  std::this_thread::sleep_for(50ms);
  EXPECT_FALSE(is_responsive(10ms));
}

TEST(TransportTest, ConnectionWithUnreadBytesIsNotIdle) {
  TestEndpoint server;
  TestEndpoint client;
  const ConnectionId id = client.connect_and_send(server, WatchTopology{});
  const ConnectionId accepted_id = server.take_event().connection;
  EXPECT_TRUE(client.run_task([&] {
    server.send_message(accepted_id, Topology{});
    const auto is_idle = [&] { return client.get_transport().get_idle_time(id) > Duration{}; };
    for (int count = 0; count < 5000 && is_idle(); ++count) std::this_thread::sleep_for(1ms);
    return !is_idle();
  }));
}

TEST(TransportTest, AcceptsAgainAfterDescriptorsWereExhausted) {
  rlimit original_limit{};
  getrlimit(RLIMIT_NOFILE, &original_limit);
  std::string warning;
  TestEndpoint server({.log_warning = [&](std::string_view message) {
    warning = message;
    setrlimit(RLIMIT_NOFILE, &original_limit);
  }});
  const RawClient client;
  const rlimit exhausted_limit{1, original_limit.rlim_max};
  const std::string stream = encode_stream(WatchTopology{});
  // UBSan calls pipe() the first time that it checks a dynamic type, so each type is used beforehand.

  std::list<RawClient> earlier_clients;
  while (earlier_clients.size() < 3) {
    earlier_clients.emplace_back(server, stream);
    server.take_message<WatchTopology>();
  }
  const std::string expected_warning =
      fmt::format("cannot accept a connection: {}",
                  boost::system::error_code(EMFILE, boost::system::system_category()).message());
  setrlimit(RLIMIT_NOFILE, &exhausted_limit);
  client.connect_and_send(server, stream);
  server.take_message<WatchTopology>();
  EXPECT_EQ(warning, expected_warning);
}

TEST(TransportTest, RunsNoHandshakeForAConnectionThatClosedInTheBacklog) {
  const TemporaryDirectory directory;
  ASSERT_TRUE(create_authority(directory.get_path()));
  size_t failed_handshake_count = 0;
  const auto server =
      Transport::create({.tls = issue_certificate(directory.get_path(), {"wallet", "node", "n1"}).value(),
                         .log_warning = [&](std::string_view) { ++failed_handshake_count; }},
                        [](EventGroup&) {})
          .value();
  const uint16_t port = server->listen("127.0.0.1:0").value();
  const std::string invalid_hello(100, '\x16');
  for (int index = 0; index < 10; ++index) RawClient().connect_and_send(port, invalid_hello);
  const RawClient waiting_client;
  waiting_client.connect_and_send(port, invalid_hello);
  server->start_accepting();
  waiting_client.wait_for_close();
  server->stop();
  EXPECT_EQ(failed_handshake_count, 1);
}

TEST(EventLoopTest, DeliversWakeupBetweenLongOperations) {
  int operation_count = 0;
  bool is_woken = false;
  std::promise<int> count_at_wakeup;
  std::function<void()> run_long_operation;
  const auto transport = Transport::create({}, [&](EventGroup&) {
                           is_woken = true;
                           count_at_wakeup.set_value(operation_count);
                         }).value();
  run_long_operation = [&] {
    if (++operation_count == 1) transport->request_wakeup(TimePoint::clock::now());
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
    if (!is_woken) transport->post_task(run_long_operation);
  };
  transport->post_task(run_long_operation);
  EXPECT_LT(count_at_wakeup.get_future().get(), 32);
  transport->stop();
}

TEST(EventLoopTest, DeliversWakeupDuringASlowHandshake) {
  const TemporaryDirectory directory;
  ASSERT_TRUE(create_authority(directory.get_path()));
  const TlsOptions files = issue_certificate(directory.get_path(), {"wallet", "node", "n1"}).value();
  const auto store = CertificateStore::open({.files = files, .reloads_on_demand = false}).value();
  struct Progress {
    std::promise<void> handshake_start;
    std::promise<void> wakeup;
    std::promise<std::future_status> wakeup_status;
  } progress;
  SSL_CTX_set_client_hello_cb(
      store->get_context().handle.get(),
      [](SSL*, int*, void* argument) {
        auto& [handshake_start, wakeup, wakeup_status] = *static_cast<Progress*>(argument);
        handshake_start.set_value();
        wakeup_status.set_value(wakeup.get_future().wait_for(30s));
        return SSL_CLIENT_HELLO_ERROR;
      },
      &progress);
  const auto server =
      Transport::create({.certificates = store}, [&](EventGroup&) { progress.wakeup.set_value(); }).value();
  const uint16_t port = server->listen("127.0.0.1:0").value();
  server->start_accepting();
  TestEndpoint client({.tls = files});
  client.send_message(client.connect(fmt::format("127.0.0.1:{}", port)), WatchTopology{});
  progress.handshake_start.get_future().wait();
  server->post_task([&] { server->request_wakeup(TimePoint::clock::now()); });
  EXPECT_EQ(progress.wakeup_status.get_future().get(), std::future_status::ready);
}

TEST(EventLoopTest, DeliversRepeatedWakeupsWithEqualDeadlines) {
  const TimePoint deadline = TimePoint::clock::now();
  int wakeup_count = 0;
  std::promise<void> last_wakeup;
  std::unique_ptr<Transport> transport;
  transport = Transport::create({}, [&](EventGroup&) {
                if (++wakeup_count == 10) return last_wakeup.set_value();
                transport->request_wakeup(deadline);
              }).value();
  transport->post_task([&] { transport->request_wakeup(deadline); });
  EXPECT_EQ(last_wakeup.get_future().wait_for(std::chrono::seconds(30)), std::future_status::ready);
  transport->stop();
}

}  // namespace
}  // namespace rwal
