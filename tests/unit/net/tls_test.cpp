#include "net/tls.h"

#include <poll.h>

#include <fstream>
#include <thread>

#include "net/connect_limiter.h"
#include "pki/certificate_store.h"
#include "pki/certificates.h"
#include "support/wait_until.h"
#include "unit/net/test_endpoint.h"

namespace rwal {
namespace {

namespace fs = std::filesystem;

class TlsTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(create_authority(get_directory()));
    ASSERT_TRUE(create_authority(get_directory() / "foreign"));
  }
  void TearDown() override { fs::remove_all(get_directory()); }

  static fs::path get_directory() {
    return fs::temp_directory_path() / fmt::format("rwal-tls-test-{}", getpid());
  }

  /// Replaces the files of `name`, whichever role they have.
  static TlsOptions issue(const std::string& role, const std::string& name = "client") {
    for (const char* extension : {".crt", ".key"}) fs::remove(get_directory() / (name + extension));
    return issue_certificate(get_directory(), {"wallet", role, name}).value();
  }

  /// The certificate is from another authority, but its owner trusts the test's authority.
  static TlsOptions issue_foreign_node() {
    TlsOptions options = issue_certificate(get_directory() / "foreign", {"wallet", "node", "n1"}).value();
    options.ca_file = get_directory() / "ca.crt";
    return options;
  }

  static void expect_denial(const TestEndpoint& server, const std::optional<TlsOptions>& tls,
                            const Message& message, const std::string& text) {
    TestEndpoint client({.tls = tls});
    client.connect_and_send(server, message);
    expect_error(client.take_error(), ErrorCode::kPermissionDenied, text);
  }

  /// Also shows that `server` has received no earlier message.
  static void expect_delivery(TestEndpoint& server, const TlsOptions& tls) {
    TestEndpoint client({.tls = tls});
    client.connect_and_send(server, GrantReadCredit{5});
    EXPECT_EQ(server.take_message<GrantReadCredit>().credit_bytes, 5);
  }
};

TEST_F(TlsTest, AuthorizesEachMessageOfChannelWithCertificateOfSocket) {
  TestEndpoint server({.tls = issue("node", "n1")});
  TestEndpoint client({.tls = issue("read")});
  const ConnectionId denied = client.open_channel(server, ClientHello{});
  const ConnectionId other = client.open_channel(server, ClientHello{});
  const ClientOrigin origin = server.take_message<ClientHello>().sender;
  EXPECT_EQ(origin.identity.value().role, AccessRole::kRead);
  EXPECT_EQ(server.take_message<ClientHello>().sender.address, origin.address);
  client.send_message(denied, OpenWriter{});
  expect_error(client.take_error(), ErrorCode::kPermissionDenied, "requires role=write");
  expect_error(server.take_error(), ErrorCode::kPermissionDenied, "requires role=write");
  client.send_message(other, GrantReadCredit{5});
  EXPECT_EQ(server.take_message<GrantReadCredit>().credit_bytes, 5);
}

TEST_F(TlsTest, ChecksBothNodesOfSharedSocket) {
  const TestEndpoint server({.tls = issue("node", "n1")});
  const auto expect_channel_denial = [&](const TlsOptions& tls, const char* receiver, const char* text) {
    TestEndpoint client({.tls = tls});
    client.open_channel(server, PeerHello{.sender = {"n2"}, .receiver = receiver},
                        ConnectionPurpose::kStream);
    expect_error(client.take_error(), ErrorCode::kPermissionDenied, text);
  };
  expect_channel_denial(issue("admin"), "n1", "requires role=node");
  expect_channel_denial(issue("node", "n2"), "n3", "expected name=n3");
  expect_channel_denial(issue("node", "n3"), "n1", "the sender is node=n2");
}

class StreamTest : public TlsTest, public testing::WithParamInterface<bool> {};

TEST_P(StreamTest, KeepsTheOrderAndContentOfConcurrentSenders) {
  constexpr uint64_t kSenderCount = 4;
  constexpr uint64_t kMessageCount = 2000;
  const auto make_options = [](const std::string& node) {
    return TransportOptions{.socket_loop_count = 1,
                            .background_loop_count = 2,
                            .tls = GetParam() ? std::optional(issue("node", node)) : std::nullopt};
  };
  const auto make_message = [](uint64_t number) {
    return make_payload(number, number % 999 == 0 ? 2 * kMaxClientFrameBytes : (number * number) % 20011);
  };
  TestEndpoint server(make_options("n1"));
  TestEndpoint peer(make_options("n2"));
  const ConnectionId connection =
      peer.connect_and_send(server, PeerHello{.sender = {"n2"}, .purpose = ConnectionPurpose::kStream});
  std::vector<std::jthread> senders;
  std::vector<uint64_t> next_numbers;
  for (uint64_t first_number = 0; first_number < kSenderCount; ++first_number) {
    next_numbers.push_back(first_number);
    senders.emplace_back([&, first_number] {
      for (uint64_t number = first_number; number < kMessageCount; number += kSenderCount) {
        peer.send_message(connection, make_message(number),
                          number % 3 == 0 ? SendPriority::kBackground : SendPriority::kCommitPath);
      }
    });
  }
  for (uint64_t index = 0; index <= kMessageCount; ++index) {
    const NetworkEvent event = server.take_event();

    server.send_message(event.connection, event.message.value(),
                        index % 2 == 0 ? SendPriority::kBackground : SendPriority::kCommitPath);
  }
  peer.take_message<PeerHello>();
  for (uint64_t index = 0; index < kMessageCount; ++index) {
    const auto [number, bytes] = peer.take_message<InstallSnapshot>();
    ASSERT_EQ(number, std::exchange(next_numbers[number % kSenderCount], number + kSenderCount));
    ASSERT_TRUE(bytes.view() == make_message(number).state.view());
  }
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutTls, StreamTest, testing::Bool());

TEST_F(TlsTest, UpdatesTheKeyOfALongConnection) {
  const TlsContext context = load_tls_context(issue("node", "n1"), std::nullopt).value();
  TlsSession client(context, TlsSession::Side::kClient, /*records_per_key=*/3);
  TlsSession server(context, TlsSession::Side::kServer);
  size_t ciphertext_bytes = 0;
  const auto transfer = [&](TlsSession& sender, TlsSession& receiver, std::string_view text) {
    std::string ciphertext;
    ciphertext.resize(sender.encrypt({&text, 1}, ciphertext).size());
    ciphertext_bytes = ciphertext.size();
    std::string plaintext(100, ' ');
    std::string_view input = ciphertext;
    plaintext.resize(receiver.decrypt(input, plaintext).value());
    EXPECT_EQ(plaintext, text);
    EXPECT_EQ(receiver.decrypt(input, plaintext).value(), 0);
  };
  transfer(client, server, "");
  transfer(server, client, "");
  transfer(client, server, "");
  std::vector<size_t> sizes;
  for (const char* text : {"a", "b", "c", "d"}) {
    transfer(client, server, text);
    sizes.push_back(ciphertext_bytes);
  }
  // Every third record is a KeyUpdate message of 27 bytes.
  EXPECT_THAT(sizes, testing::ElementsAre(23, 50, 23, 50));
}

TEST_F(TlsTest, HandshakesWaitForABusyNodeAndAreLimitedPerAddress) {
  const ListeningSocket listener = open_listener("127.0.0.1:0").value();
  TestEndpoint client({.tls = issue("write"), .connect_timeout = std::chrono::hours(1)});
  const auto open_connection = [&](ConnectionPurpose purpose) {
    return client.run_task([&] {
      const ConnectionId id = client.get_transport().connect(fmt::format("127.0.0.1:{}", listener.port));
      client.get_transport().send(id, ClientHello{.purpose = purpose});
      return id;
    });
  };
  const auto wait_until_readable = [](const FileDescriptor& descriptor) {
    pollfd request{.fd = descriptor.get(), .events = POLLIN};
    ASSERT_EQ(poll(&request, 1, 60'000), 1);
  };
  std::vector<FileDescriptor> accepted_sockets;
  const auto accept_client_hello = [&] {
    wait_until_readable(listener.descriptor);
    wait_until_readable(accepted_sockets.emplace_back(accept_socket(listener.descriptor)->descriptor));
  };
  std::vector<ConnectionId> ids(2 * ConnectLimiter::kMaxStartedCount);
  for (ConnectionId& id : ids) id = open_connection(ConnectionPurpose::kCommits);
  ids.push_back(open_connection(ConnectionPurpose::kControl));
  for (size_t count = 0; count <= ConnectLimiter::kMaxStartedCount; ++count) accept_client_hello();
  for (const ConnectionId id : ids)
    EXPECT_EQ(client.run_task([&] { return client.get_transport().get_idle_time(id); }), Duration{});
  EXPECT_FALSE(accept_socket(listener.descriptor)->descriptor.is_open());

  client.run_task([&] { client.get_transport().close(ids.front()); });
  accept_client_hello();
}

TEST_F(TlsTest, EstablishesMoreConnectionsThanTheLimit) {
  constexpr size_t kConnectionCount = 3 * ConnectLimiter::kMaxStartedCount;
  TestEndpoint server({.background_loop_count = 1, .handshake_thread_count = 3, .tls = issue("node", "n1")});
  TestEndpoint client({.tls = issue("write")});
  for (size_t index = 0; index < kConnectionCount; ++index)
    client.connect_and_send(server,
                            ClientHello{.client_index = index, .purpose = ConnectionPurpose::kCommits});
  std::set<uint64_t> indexes;
  for (size_t count = 0; count < kConnectionCount; ++count)
    indexes.insert(server.take_message<ClientHello>().client_index);
  EXPECT_EQ(indexes.size(), kConnectionCount);
}

size_t count_handshake_threads() {
  return std::ranges::count_if(fs::directory_iterator("/proc/self/task"),
                               [](const fs::directory_entry& thread) {
                                 std::string name;
                                 std::ifstream(thread.path() / "comm") >> name;
                                 return name == "rwal-handshake";
                               });
}

TEST_F(TlsTest, UsesFewThreadsForTheFirstAcceptedHandshakes) {
  constexpr size_t kConnectionCount = 40;
  TestEndpoint server({.handshake_thread_count = 16,
                       .handshake_ramp_duration = std::chrono::hours(1),
                       .tls = issue("node", "n1")});
  TestEndpoint client({.handshake_thread_count = 1, .tls = issue("write")});
  for (size_t index = 0; index < kConnectionCount; ++index) client.connect_and_send(server, ClientHello{});
  for (size_t index = 0; index < kConnectionCount; ++index) server.take_message<ClientHello>();
  // A thread counts as busy for a moment after it has reported its step.
  EXPECT_LE(count_handshake_threads(), 6);
}

TEST_F(TlsTest, OnlyABusyLoopLeavesOutgoingHandshakesToAnotherThread) {
  TestEndpoint server({.handshake_thread_count = 1, .tls = issue("node", "n1")});
  TestEndpoint client({.handshake_thread_count = 1, .tls = issue("write")});
  const ClientHello hello{.purpose = ConnectionPurpose::kCommits};
  client.connect_and_send(server, hello);
  const ConnectionId accepted = server.take_event().connection;
  EXPECT_EQ(count_handshake_threads(), 1);
  // A loop counts as busy only briefly, so a slow machine needs several attempts.
  EXPECT_TRUE(wait_until([&] {
    for (int count = 0; count < 2; ++count) {
      server.run_task([&] { server.get_transport().send(accepted, CommitsConfirmed{}); });
      client.take_message<CommitsConfirmed>();
    }
    client.connect_and_send(server, hello);
    server.take_message<ClientHello>();
    return count_handshake_threads() == 2;
  }));
}

TEST_F(TlsTest, NodeRejectsInvalidClientCertificates) {
  TestEndpoint server({.tls = issue("node", "n1")});
  const auto expired =
      issue_certificate(get_directory(), {"wallet", "admin", "old", {}, std::chrono::days(-1)});
  const auto other_log = issue_certificate(get_directory(), {"bonus", "admin", "other"});
  expect_denial(server, std::nullopt, WatchTopology{}, "requires TLS");
  expect_denial(server, expired.value(), WatchTopology{}, "certificate expired");
  expect_denial(server, issue_foreign_node(), WatchTopology{}, "unknown ca");
  expect_denial(server, other_log.value(), WatchTopology{}, "log_name=bonus");
  expect_denial(server, issue("read"), OpenWriter{}, "requires role=write");
  expect_denial(server, issue("node", "n2"), PeerHello{.sender = {"n3"}}, "node=n3");
  expect_delivery(server, issue("read"));
}

TEST_F(TlsTest, NodeRejectsCertificateOfAnotherLogEvenIfTheClientDoesNotCheck) {
  const TlsOptions other_log = issue_certificate(get_directory(), {"bonus", "node", "n2"}).value();
  TlsContext client_context = load_tls_context(other_log, std::nullopt).value();
  client_context.identity.log_name = "wallet";
  TlsSession client(client_context, TlsSession::Side::kClient);
  TlsSession server(load_tls_context(issue("node", "n1"), std::nullopt).value(), TlsSession::Side::kServer);
  const auto transfer_output = [](TlsSession& sender, TlsSession& receiver) {
    std::string bytes;
    std::string_view ciphertext = sender.encrypt({}, bytes);
    std::array<char, 1> plaintext{};
    return receiver.decrypt(ciphertext, plaintext);
  };
  ASSERT_TRUE(transfer_output(client, server));
  ASSERT_TRUE(transfer_output(server, client));
  const Result<size_t> result = transfer_output(client, server);
  ASSERT_FALSE(result);
  expect_error(result.error(), ErrorCode::kPermissionDenied, "log_name=bonus, expected log_name=wallet");
}

TEST_F(TlsTest, AuthorizesEveryMessageOfAConnection) {
  TestEndpoint server({.tls = issue("node", "n1")});
  TestEndpoint client({.tls = issue("admin")});
  client.send_message(client.connect_and_send(server, WatchTopology{}), Fence{});
  server.take_message<WatchTopology>();
  expect_error(server.take_error(), ErrorCode::kPermissionDenied, "requires role=node");
}

TEST_F(TlsTest, ClientRejectsInvalidServers) {
  const TlsOptions client = issue("write");
  expect_denial(TestEndpoint(), client, WatchTopology{}, "does not use TLS");
  expect_denial(TestEndpoint({.tls = issue("admin", "n1")}), client, WatchTopology{}, "expected role=node");
  expect_denial(TestEndpoint({.tls = issue_foreign_node()}), client, WatchTopology{}, "ca_file");
}

TEST_F(TlsTest, NodeSendsNothingToAnotherNodeThanTheOneThatItDialed) {
  TestEndpoint server({.tls = issue("node", "n4")});
  expect_denial(server, issue("node", "n1"), PeerHello{.sender = {"n1"}, .receiver = "n2"},
                "expected name=n2");
  expect_delivery(server, issue("read"));
}

TEST_F(TlsTest, RevocationOfTheServerEndsAnOutgoingConnectionInBothDirections) {
  TestEndpoint server({.tls = issue("node", "n2")});
  const auto certificates = CertificateStore::open({issue("node", "n1")}).value();
  TestEndpoint node({.certificates = certificates});
  for (const bool is_server_sending : {true, false}) {
    certificates->set_deny_list({.names = {"n4"}});
    const ConnectionId outgoing =
        node.connect_and_send(server, PeerHello{.sender = {"n1"}, .receiver = "n2"});
    const ConnectionId accepted = server.take_event().connection;
    certificates->set_deny_list({.names = {"n2"}});
    (is_server_sending ? server : node).send_message(is_server_sending ? accepted : outgoing, StreamAck{});
    ASSERT_FALSE((is_server_sending ? node : server).take_event().message);
    ASSERT_FALSE((is_server_sending ? server : node).take_event().message);
  }
}

TEST_F(TlsTest, RevokedServerDoesNotSeeTheEndOfAControlConnectionBeforeTheNextOne) {
  TestEndpoint server({.tls = issue("node", "n1")});
  const auto certificates = CertificateStore::open({issue("write")}).value();
  TestEndpoint client({.certificates = certificates});
  const ConnectionId connection = client.connect_and_send(server, WatchTopology{});
  server.take_message<WatchTopology>();
  certificates->set_deny_list({.names = {"n1"}});
  client.send_message(connection, WatchTopology{});
  expect_error(client.take_error(), ErrorCode::kUnavailable, "revoked");
  // A primary would release the lease of that connection.
  expect_delivery(server, issue("read", "reader"));
}

TEST_F(TlsTest, ReloadReplacesTheAuthorityAndKeepsConnections) {
  const TlsOptions paths = issue("node", "n1");
  const auto store = CertificateStore::open({.files = paths,
                                             .expected_identity = Identity{"wallet", AccessRole::kNode, "n1"},
                                             .reloads_on_demand = false})
                         .value();
  TestEndpoint server({.certificates = store});
  TestEndpoint old_client({.tls = issue("read")});

  issue("admin", "n1");
  EXPECT_FALSE(store->reload_files());
  std::ofstream(paths.key_file) << "truncated";
  EXPECT_FALSE(store->reload_files());
  const ConnectionId connection = old_client.connect_and_send(server, WatchTopology{});
  server.take_message<WatchTopology>();

  fs::remove_all(get_directory());
  ASSERT_TRUE(create_authority(get_directory()));
  issue("node", "n1");
  ASSERT_TRUE(store->reload_files());
  old_client.send_message(connection, WatchTopology{});
  server.take_message<WatchTopology>();
  old_client.connect_and_send(server, WatchTopology{});
  EXPECT_EQ(old_client.take_error().code, ErrorCode::kPermissionDenied);
  expect_delivery(server, issue("read"));
}

TEST_F(TlsTest, KeysArePrivateAndTheAuthorityIsNeverReplaced) {
  for (const fs::path& path : {fs::path(issue("read").key_file), get_directory() / "ca.key"}) {
    EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  }
  EXPECT_FALSE(create_authority(get_directory()));
  EXPECT_FALSE(issue_certificate(get_directory(), {"wallet", "read", "ca"}));
}

TEST(AuthorizationTest, EachMessageNeedsItsRole) {
  const auto request = [](RequestBody body) { return Request{.body = std::move(body)}; };
  const std::map<AccessRole, std::vector<Message>> messages_by_role = {
      {AccessRole::kRead,
       {WatchTopology{}, Subscribe{}, GrantReadCredit{}, request(GetStatus{}), request(GetHistory{}),
        request(GetCommitLsn{}), request(ListConsumers{})}},
      {AccessRole::kConsume, {request(AdvanceCheckpoint{})}},
      {AccessRole::kWrite,
       {OpenWriter{}, SubmitCommits{}, ReleaseWriter{}, LeaseRequest{}, request(ResolveCommit{}),
        request(AdvanceCheckpoint{.writer_name = "wallet"}), request(AdvanceCheckpoint{.engine = "wallet"}),
        request(AdvanceCheckpoint{.checkpoint = {.skipped_range = SkippedRange{}}})}},
      {AccessRole::kAdmin,
       {request(StartSwitchover{}), request(ConsumerRemovalRecord{}), request(ArchiveOverrideRecord{}),
        request(NodeRecord{}), request(InjectFault{})}},
      {AccessRole::kNode,
       {PeerHello{}, Heartbeat{}, Fence{}, Fenced{}, StartStream{}, StartRelay{}, StreamStarted{},
        InstallSnapshot{}, StreamBatches{}, StreamAck{}, FetchBatches{}, FetchedBatches{}}},
  };
  for (const auto& [required_role, messages] : messages_by_role) {
    for (const Message& message : messages) {
      for (const auto& [role, other_messages] : messages_by_role) {
        EXPECT_EQ(authorize_message({.role = role}, message).has_value(), role >= required_role)
            << "role=" << get_access_role_name(role) << " message_type=" << message.index();
      }
    }
  }
}

}  // namespace
}  // namespace rwal
