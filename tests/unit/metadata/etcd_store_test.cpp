#include "metadata/etcd_store.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <netinet/in.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <future>
#include <thread>

#include "dev_cluster/child_processes.h"
#include "metadata/catalog_store.h"
#include "metadata/etcd_cluster_selector.h"
#include "metadata/etcd_member_monitor.h"
#include "metadata/etcd_session.h"
#include "net/base64.h"
#include "net/resolver.h"
#include "support/error_code.h"
#include "support/wait_until.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

EpochRecord make_record(uint64_t reserved_epoch) { return {LogId{7}, Epoch{reserved_epoch}}; }

class EtcdStoreTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_NE(mkdtemp(directory_.data()), nullptr);
    processes_ = std::make_unique<ChildProcesses>(directory_, 0s);
  }

  void TearDown() override {
    processes_.reset();
    for (const int descriptor : reserved_sockets_) close(descriptor);
    std::filesystem::remove_all(directory_);
  }

  /// The port refuses connections until etcd listens on it. The kernel assigns it to no other socket.
  std::string reserve_url(std::string_view scheme) {
    const int descriptor = reserved_sockets_.emplace_back(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    EXPECT_EQ(bind(descriptor, reinterpret_cast<sockaddr*>(&address), size), 0);
    const int is_enabled = 1;
    setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
    getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size);
    return fmt::format("{}://127.0.0.1:{}", scheme, ntohs(address.sin_port));
  }

  /// The port accepts connections, and answers no request.
  std::string open_silent_url() {
    std::string url = reserve_url("http");
    EXPECT_EQ(listen(reserved_sockets_.back(), 100), 0);
    EXPECT_EQ(fcntl(reserved_sockets_.back(), F_SETFL, O_NONBLOCK), 0);
    return url;
  }

  /// Returns the number of connections to the last reserved port since the previous call.
  int count_new_connections() {
    int connection_count = 0;
    for (int descriptor = 0;
         (descriptor = accept4(reserved_sockets_.back(), nullptr, nullptr, SOCK_CLOEXEC)) >= 0;
         ++connection_count)
      close(descriptor);
    return connection_count;
  }

  /// Answers each request to the last reserved port with the HTTP status 403, until `stop_last_listener`.
  std::jthread start_rejecting_server() {
    EXPECT_EQ(listen(reserved_sockets_.back(), 100), 0);
    return std::jthread([listener = reserved_sockets_.back()] {
      constexpr std::string_view kResponse =
          "HTTP/1.1 403 Forbidden\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";
      for (int descriptor = 0; (descriptor = accept4(listener, nullptr, nullptr, SOCK_CLOEXEC)) >= 0;
           close(descriptor)) {
        // The request ends with its JSON object.
        for (char character = 0; character != '}' && recv(descriptor, &character, 1, 0) == 1;) continue;
        send(descriptor, kResponse.data(), kResponse.size(), MSG_NOSIGNAL);
      }
    });
  }

  /// Answers a request to the last reserved port as a member without the key does, but gives `member_list` as
  /// the HTTP status and the body of the response to that request. Runs until the port is shut down.
  std::jthread start_fake_member(const std::pair<int, std::string>& member_list) {
    EXPECT_EQ(listen(reserved_sockets_.back(), 100), 0);
    return std::jthread([listener = reserved_sockets_.back(), member_list] {
      const std::pair<int, std::string> empty_range{
          200, R"({"header":{"cluster_id":"1","revision":"1"},"responses":[{"response_range":{}}]})"};
      for (int descriptor = 0; (descriptor = accept4(listener, nullptr, nullptr, SOCK_CLOEXEC)) >= 0;
           close(descriptor)) {
        std::string request;
        for (char character = 0; !request.ends_with("]}") && !request.ends_with("\n{}") &&
                                 recv(descriptor, &character, 1, 0) == 1;)
          request += character;
        const auto& [status, body] = request.starts_with("POST /v3/cluster/") ? member_list : empty_range;
        const std::string response =
            fmt::format("HTTP/1.1 {} Status\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{}", status,
                        body.size(), body);
        send(descriptor, response.data(), response.size(), MSG_NOSIGNAL);
        shutdown(descriptor, SHUT_WR);
        for (char character = 0; recv(descriptor, &character, 1, 0) == 1;) continue;
      }
    });
  }

  void stop_last_listener() { shutdown(reserved_sockets_.back(), SHUT_RDWR); }

  /// Returns a self-signed certificate that is its own authority.
  TlsOptions create_certificate(const std::string& name) {
    const std::string prefix = directory_ + "/" + name;
    EXPECT_TRUE(processes_->start_child(
        name, {"openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
               "-subj", "/CN=" + name, "-addext", "subjectAltName=IP:127.0.0.1", "-out", prefix + ".pem",
               "-keyout", prefix + ".key"}));
    EXPECT_TRUE(wait_until([&] { return !processes_->reap_children().empty(); }));
    return {prefix + ".pem", prefix + ".pem", prefix + ".key"};
  }

  ClusterConfig start_etcd(size_t member_count, const std::optional<TlsOptions>& tls = {},
                           std::string_view prefix = "etcd") {
    ClusterConfig config{.allow_insecure_network = !tls, .etcd = {.tls = tls}};
    std::vector<std::string> peer_urls;
    std::vector<std::string> peers;
    for (size_t index = 0; index < member_count; ++index) {
      config.etcd.endpoints.push_back(reserve_url(tls ? "https" : "http"));
      peers.push_back(fmt::format("{}{}={}", prefix, index, peer_urls.emplace_back(reserve_url("http"))));
    }
    for (size_t index = 0; index < member_count; ++index) {
      const std::string name = fmt::format("{}{}", prefix, index);
      std::vector<std::string> arguments = {"etcd",
                                            "--name=" + name,
                                            fmt::format("--data-dir={}/{}", directory_, name),
                                            "--listen-client-urls=" + config.etcd.endpoints[index],
                                            "--advertise-client-urls=" + config.etcd.endpoints[index],
                                            "--listen-peer-urls=" + peer_urls[index],
                                            "--initial-advertise-peer-urls=" + peer_urls[index],
                                            fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
                                            "--heartbeat-interval=25",
                                            "--election-timeout=250",
                                            "--pre-vote"};
      if (tls) {
        arguments.insert(arguments.end(),
                         {"--client-cert-auth", "--trusted-ca-file=" + tls->ca_file,
                          "--cert-file=" + tls->certificate_file, "--key-file=" + tls->key_file});
      }
      EXPECT_TRUE(processes_->start_child(name, arguments));
      member_arguments_[name] = arguments;
    }
    for (const std::string& endpoint : config.etcd.endpoints) {
      ClusterConfig member_config = config;
      member_config.etcd.endpoints = {endpoint};
      EXPECT_TRUE(wait_until(
          [&] { return get_error_code(open_store(member_config).read_record()) == ErrorCode::kNotFound; }));
    }
    return config;
  }

  void signal_member(size_t index, int signal_number) {
    pid_t pid = 0;
    std::ifstream(fmt::format("{}/etcd{}.pid", directory_, index)) >> pid;
    ASSERT_GT(pid, 0);
    ASSERT_EQ(kill(pid, signal_number), 0);
    if (signal_number == SIGSTOP) waitpid(pid, nullptr, WUNTRACED);
  }

  /// Restarts the first member as a cluster of its own, which keeps the cluster_id.
  void force_new_cluster() {
    signal_member(0, SIGKILL);
    EXPECT_TRUE(wait_until([&] { return !processes_->reap_children().empty(); }));
    std::vector<std::string> arguments = member_arguments_.at("etcd0");
    arguments.emplace_back("--force-new-cluster");
    EXPECT_TRUE(processes_->start_child("forced", arguments));
  }

  static EtcdStore open_store(const ClusterConfig& config) { return EtcdStore::open(config).value(); }

 private:
  std::string directory_ = std::filesystem::temp_directory_path() / "rwal-etcd-XXXXXX";
  std::vector<int> reserved_sockets_;
  std::map<std::string, std::vector<std::string>> member_arguments_;
  std::unique_ptr<ChildProcesses> processes_;
};

TEST_F(EtcdStoreTest, CatalogCopyFollowsChangesAndReadsOnlyListedEntries) {
  const ClusterConfig config = start_etcd(1);
  CatalogStore writer(open_store(config), "cluster");
  CatalogStore reader(open_store(config), "cluster");
  Catalog catalog;
  const auto store_logs = [&](uint64_t log_count, uint64_t log_budget) {
    for (uint64_t number = 1; number <= log_count; ++number) {
      const std::string name = fmt::format("log-{}", number);
      catalog.logs[name] = {name, LogId{number}, {log_budget}, {"n1", "n2"}};
    }
    ASSERT_TRUE(writer.swap_catalog(catalog));
  };
  const auto is_copy_current = [&] {
    return reader.refresh_catalog() && reader.check_integrity() && reader.get_catalog()->logs == catalog.logs;
  };
  for (const uint64_t log_count : {2, 100, 64, 1}) {
    store_logs(log_count, /*log_budget=*/log_count);
    EXPECT_TRUE(is_copy_current()) << log_count;
  }
  store_logs(3, /*log_budget=*/7);
  store_logs(1, /*log_budget=*/8);
  EXPECT_TRUE(is_copy_current());

  // A read of all entries would find this one.
  const std::string body =
      fmt::format(R"({{"key":"{}","value":"{}"}})", encode_base64("/rwal/logs/cluster/entries/log-9"),
                  encode_base64(encode_catalog_log({"log-9", LogId{9}})));
  ASSERT_TRUE(EtcdTransport(config.etcd).post_request("/v3/kv/put", body, 60s));
  catalog.logs.erase("log-5");
  store_logs(1, /*log_budget=*/9);
  EXPECT_TRUE(is_copy_current());
}

TEST_F(EtcdStoreTest, CreatesEachLogOnce) {
  ClusterConfig config = start_etcd(1);
  EXPECT_TRUE(open_store(config).create_record(make_record(1), kTestTimeout).value().is_swapped);
  const MetadataReply repeated = open_store(config).create_record(make_record(2), kTestTimeout).value();
  EXPECT_FALSE(repeated.is_swapped);
  EXPECT_EQ(repeated.record, make_record(1));

  config.log_name = "default2";
  EXPECT_EQ(get_error_code(open_store(config).swap_record(repeated.revision, make_record(2), kTestTimeout)),
            ErrorCode::kNotFound);
  EXPECT_TRUE(open_store(config).create_record(make_record(2), kTestTimeout).value().is_swapped);
}

TEST_F(EtcdStoreTest, SwapsOnlyAtExpectedRevisionAndReturnsStoredRecord) {
  EtcdStore store = open_store(start_etcd(1));
  const int64_t revision = store.create_record(make_record(0), kTestTimeout).value().revision;
  const EpochRecord record{
      LogId{UINT64_MAX}, Epoch{5},
      ActiveEpoch{Epoch{4}, BatchIndex{UINT64_MAX - 1}, {"n\"1", UINT64_MAX - 2}, {{"n2", 1}}}};
  const MetadataReply swapped = store.swap_record(revision, record, kTestTimeout).value();
  EXPECT_TRUE(swapped.is_swapped);
  EXPECT_GT(swapped.revision, revision);

  const MetadataReply stale = store.swap_record(revision, make_record(9), kTestTimeout).value();
  EXPECT_FALSE(stale.is_swapped);
  EXPECT_EQ(stale.record, record);
  EXPECT_EQ(stale.revision, swapped.revision);
  EXPECT_EQ(store.read_record(kTestTimeout).value().record, record);
}

TEST_F(EtcdStoreTest, ReportsExactlyOneOfIdenticalSwapsThatSlowEtcdReceivesRepeatedly) {
  const ClusterConfig config = start_etcd(1);
  const int64_t revision = open_store(config).create_record(make_record(0), kTestTimeout).value().revision;
  signal_member(0, SIGSTOP);
  std::array<std::future<bool>, 4> swaps;
  for (auto& swap : swaps) {
    swap = std::async(std::launch::async, [&] {
      return open_store(config).swap_record(revision, make_record(1), kTestTimeout).value().is_swapped;
    });
  }
  const Result<MetadataReply> timed_out = open_store(config).read_record(500ms);
  signal_member(0, SIGCONT);
  EXPECT_EQ(std::ranges::count_if(swaps, [](auto& swap) { return swap.get(); }), 1);
  ASSERT_EQ(get_error_code(timed_out), ErrorCode::kUnavailable);
  EXPECT_THAT(timed_out.error().message, HasSubstr(config.etcd.endpoints[0] + ": no response in 500ms"));
}

TEST_F(EtcdStoreTest, SwapsWhileAnyOneMemberIsSilent) {
  ClusterConfig config = start_etcd(3);
  MetadataReply reply = open_store(config).create_record(make_record(0), kTestTimeout).value();
  for (size_t index = 0; index < 3; ++index) {
    signal_member(index, SIGSTOP);
    reply = open_store(config).swap_record(reply.revision, make_record(index + 1), kTestTimeout).value();
    EXPECT_TRUE(reply.is_swapped);
    signal_member(index, SIGCONT);
    std::ranges::rotate(config.etcd.endpoints, config.etcd.endpoints.begin() + 1);
  }
}

TEST_F(EtcdStoreTest, PeriodicChecksOpenAtMostTwoConnectionsToSlowEndpoint) {
  const EtcdStore store = open_store(
      {.allow_insecure_network = true, .etcd = {.endpoints = {open_silent_url()}, .user = "rwal"}});
  EXPECT_EQ(get_error_code(store.open_for_checks().read_record(1s)), ErrorCode::kUnavailable);
  EXPECT_LE(count_new_connections(), 2);
  store.create_member_monitor().check_next_member(1s);
  EXPECT_LE(count_new_connections(), 2);
}

TEST_F(EtcdStoreTest, PeriodicCheckBypassesSilentEndpoint) {
  ClusterConfig config = start_etcd(1);
  config.etcd.endpoints.insert(config.etcd.endpoints.begin(), open_silent_url());
  EtcdStore store = open_store(config).open_for_checks();
  EXPECT_TRUE(wait_until([&] { return get_error_code(store.read_record()) == ErrorCode::kNotFound; }));
}

TEST_F(EtcdStoreTest, RejectionByOneEndpointNamesAllEndpoints) {
  const ClusterConfig config{.allow_insecure_network = true,
                             .etcd = {.endpoints = {reserve_url("http"), reserve_url("http")}}};
  const std::jthread proxy = start_rejecting_server();
  const Result<MetadataReply> reply = open_store(config).read_record(kTestTimeout);
  stop_last_listener();
  ASSERT_FALSE(reply);
  EXPECT_THAT(reply.error().message, HasSubstr(config.etcd.endpoints[0] + ": Failed to connect"));
  EXPECT_THAT(reply.error().message, HasSubstr(config.etcd.endpoints[1] + ": HTTP status 403"));
}

TEST_F(EtcdStoreTest, BypassesAndReportsEndpointOfAnotherCluster) {
  const std::string other_endpoint = start_etcd(1, {}, "other").etcd.endpoints.front();
  ClusterConfig config = start_etcd(1);
  const MetadataReply reply = open_store(config).create_record(make_record(0), kTestTimeout).value();
  config.etcd.endpoints.insert(config.etcd.endpoints.begin(), other_endpoint);
  EXPECT_TRUE(open_store(config).read_record(kTestTimeout));
  EXPECT_TRUE(open_store(config).swap_record(reply.revision, make_record(1), kTestTimeout));
  EXPECT_EQ(open_store(config).list_records(kTestTimeout).value().size(), 1);
  EXPECT_EQ(get_error_code(open_store(config).open_log("absent").read_record(kTestTimeout)),
            ErrorCode::kNotFound);
  EtcdMemberMonitor monitor = open_store(config).create_member_monitor();
  for (int index = 0; index < 6; ++index) monitor.check_next_member(kTestTimeout);
  EXPECT_EQ(monitor.list_failing_endpoints(), std::vector{other_endpoint});

  config.etcd.endpoints.back() = reserve_url("http");
  EXPECT_EQ(get_error_code(open_store(config).read_record(kTestTimeout)), ErrorCode::kNotFound);
  config.etcd.endpoints.push_back(reserve_url("http"));
  EXPECT_EQ(get_error_code(open_store(config).read_record(kTestTimeout)), ErrorCode::kUnavailable);
}

TEST_F(EtcdStoreTest, UsesOnlyClusterOfMostEndpointsIfAnotherHasTheRecord) {
  const ClusterConfig copy_config = start_etcd(1, {}, "copy");
  const std::string copy_endpoint = copy_config.etcd.endpoints.front();
  const ClusterConfig majority_config = start_etcd(2);
  const int64_t revision =
      open_store(copy_config).create_record(make_record(0), kTestTimeout).value().revision;
  ASSERT_EQ(open_store(majority_config).create_record(make_record(0), kTestTimeout).value().revision,
            revision);
  ClusterConfig config = majority_config;
  config.etcd.endpoints.insert(config.etcd.endpoints.begin(), copy_endpoint);

  EXPECT_TRUE(open_store(config).swap_record(revision, make_record(1), kTestTimeout).value().is_swapped);
  const MetadataReply reply = open_store(majority_config).read_record(kTestTimeout).value();
  EXPECT_EQ(reply.record, make_record(1));
  ASSERT_TRUE(open_store(majority_config).swap_record(reply.revision, make_record(2), kTestTimeout));
  EXPECT_EQ(open_store(config).read_record(kTestTimeout).value().record, make_record(2));

  // Neither cluster has a majority of these endpoints.
  config.etcd.endpoints.pop_back();
  EXPECT_EQ(get_error_code(open_store(config).read_record(kTestTimeout)), ErrorCode::kUnavailable);
  config.etcd.endpoints = {copy_endpoint, reserve_url("http"), reserve_url("http")};
  const Result<MetadataReply> isolated = open_store(config).read_record(kTestTimeout);
  ASSERT_EQ(get_error_code(isolated), ErrorCode::kUnavailable);
  EXPECT_THAT(isolated.error().message, HasSubstr("no majority of etcd.endpoints"));
}

TEST_F(EtcdStoreTest, RejectsMemberThatIsForcedToBeClusterOfItsOwn) {
  ClusterConfig config = start_etcd(3);
  EtcdStore store = open_store(config);
  ASSERT_TRUE(store.create_record(make_record(0), kTestTimeout));
  config.etcd.endpoints.resize(1);
  ASSERT_TRUE(open_store(config).read_record(kTestTimeout));
  for (const size_t index : {1, 2}) signal_member(index, SIGSTOP);
  force_new_cluster();
  // A read succeeds only once the member has become its own leader.
  ASSERT_TRUE(wait_until([&] { return open_store(config).read_record().has_value(); }));
  EXPECT_EQ(get_error_code(store.read_record(1s)), ErrorCode::kUnavailable);
}

TEST_F(EtcdStoreTest, AcceptsNoResponseOfEndpointWithoutMemberList) {
  const auto read_record = [&](int status, const std::string& body) {
    const std::string url = reserve_url("http");
    const std::jthread member = start_fake_member({status, body});
    const ClusterConfig config{.allow_insecure_network = true,
                               .etcd = {.endpoints = {url, "http://localhost" + url.substr(url.rfind(':'))}}};
    const Result<MetadataReply> reply = open_store(config).read_record(status == 503 ? 1s : kTestTimeout);
    stop_last_listener();
    return reply.error();
  };
  EXPECT_EQ(read_record(200, R"({"members":[{"ID":"1"},{"ID":"2"}]})").code, ErrorCode::kNotFound);
  const Error denial = read_record(403, R"({"message":"etcdserver: permission denied"})");
  EXPECT_EQ(denial.code, ErrorCode::kPermissionDenied);
  EXPECT_THAT(denial.message, HasSubstr("etcd 3.5.28 and 3.6.9 deny it without the root role"));
  for (const int status : {200, 404, 503}) EXPECT_EQ(read_record(status, "").code, ErrorCode::kUnavailable);
}

TEST_F(EtcdStoreTest, EachOperationOfBatchHasItsOwnResult) {
  EtcdStore store = open_store(start_etcd(1));
  std::vector<RecordOperation> operations;
  operations.reserve(kMaxRecordOperationCount);
  for (size_t index = 0; index < kMaxRecordOperationCount; ++index)
    operations.push_back({fmt::format("log-{}", index), RecordSwap{0, make_record(index)}});
  const RecordResults created = store.execute_operations(operations, kTestTimeout);
  for (size_t index = 0; index < operations.size(); ++index) {
    ASSERT_TRUE(created[index].value().is_swapped);
    operations[index].swap = RecordSwap{created[index]->revision, make_record(index + 1000)};
  }
  operations[3].swap->expected_revision += 1;
  RecordResults results = store.execute_operations(operations, kTestTimeout);
  for (size_t index = 0; index < operations.size(); ++index) {
    EXPECT_EQ(results[index].value().is_swapped, index != 3);
    EXPECT_EQ(results[index]->record, make_record(index == 3 ? 3 : index + 1000));
    const MetadataReply stored =
        store.open_log(operations[index].record_name).read_record(kTestTimeout).value();
    EXPECT_EQ(stored.revision, results[index]->revision);
    EXPECT_EQ(stored.record.stored_json, results[index]->record.stored_json);
  }

  results = store.execute_operations(std::vector<RecordOperation>{{"absent"},
                                                                  {"new", RecordSwap{0, make_record(1)}},
                                                                  {"log-3"},
                                                                  {"log-4", RecordSwap{0, make_record(1)}},
                                                                  {"lost", RecordSwap{2, make_record(1)}}},
                                     kTestTimeout);
  EXPECT_EQ(get_error_code(results[0]), ErrorCode::kNotFound);
  EXPECT_TRUE(results[1].value().is_swapped);
  EXPECT_EQ(results[2].value().record, make_record(3));
  EXPECT_FALSE(results[3].value().is_swapped);
  EXPECT_EQ(get_error_code(results[4]), ErrorCode::kNotFound);
}

TEST_F(EtcdStoreTest, CachedRecordDoesNotMatchAnotherValueWithItsRevision) {
  EtcdStore lost_store = open_store(start_etcd(1, {}, "lost"));
  EtcdStore store = open_store(start_etcd(1));
  const MetadataReply cached = lost_store.create_record(make_record(1), kTestTimeout).value();
  ASSERT_EQ(store.create_record(make_record(1), kTestTimeout).value().revision, cached.revision);
  const std::vector<RecordOperation> operations{
      {"absent", RecordSwap{cached.revision, make_record(2), cached.record}},
      {"default", RecordSwap{cached.revision, make_record(2), cached.record}}};
  EXPECT_FALSE(store.execute_operations(operations, kTestTimeout)[1].value().is_swapped);
  const RecordResults results = lost_store.execute_operations(operations, kTestTimeout);
  EXPECT_EQ(get_error_code(results[0]), ErrorCode::kNotFound);
  EXPECT_TRUE(results[1].value().is_swapped);
}

TEST_F(EtcdStoreTest, PollListsChangedRecordsAndDetectsDeletionAndRestore) {
  const ClusterConfig config = start_etcd(1);
  EtcdStore store = open_store(config);
  for (const char* name : {"default", "second", "third"})
    ASSERT_TRUE(store.open_log(name).create_record(make_record(1), kTestTimeout));
  RecordCursor cursor;
  const auto poll_records = [&] {
    RecordChanges changes = store.poll_records({"default", true, cursor}, kTestTimeout).value();
    cursor = changes.cursor;
    return changes;
  };
  EXPECT_TRUE(poll_records().is_incomplete);
  RecordChanges changes = poll_records();
  EXPECT_EQ(changes.reply.value().record, make_record(1));
  EXPECT_TRUE(changes.revisions.empty() && !changes.is_incomplete);

  ASSERT_TRUE(store.open_log("second").swap_record(3, make_record(2), kTestTimeout).value().is_swapped);
  ASSERT_TRUE(store.open_log("fourth").create_record(make_record(1), kTestTimeout));
  changes = poll_records();
  EXPECT_EQ(changes.revisions, (std::map<std::string, int64_t>{{"second", 5}, {"fourth", 6}}));
  EXPECT_FALSE(changes.is_incomplete);

  ASSERT_TRUE(store.open_log("fifth").create_record(make_record(1), kTestTimeout));
  ASSERT_TRUE(EtcdTransport(config.etcd)
                  .post_request("/v3/kv/deleterange",
                                fmt::format(R"({{"key": "{}"}})", encode_base64("/rwal/logs/third")),
                                kTestTimeout));
  EXPECT_TRUE(poll_records().is_incomplete);
  EXPECT_FALSE(poll_records().is_incomplete);
  cursor.revision += 10;
  EXPECT_TRUE(poll_records().is_incomplete);
}

TEST_F(EtcdStoreTest, AcceptsSingleMemberAtSeveralEndpoints) {
  ClusterConfig config = start_etcd(1);
  const std::string port = config.etcd.endpoints[0].substr(config.etcd.endpoints[0].rfind(':'));
  config.etcd.endpoints.insert(config.etcd.endpoints.end(), {reserve_url("http"), "http://localhost" + port});
  EtcdStore store = open_store(config);
  ASSERT_TRUE(store.create_record(make_record(0), kTestTimeout));
  EtcdMemberMonitor monitor = store.create_member_monitor();
  for (int index = 0; index < 6; ++index) monitor.check_next_member(kTestTimeout);
  EXPECT_EQ(monitor.list_failing_endpoints(), std::vector{config.etcd.endpoints[1]});
  EXPECT_TRUE(store.read_record(kTestTimeout));
}

TEST_F(EtcdStoreTest, CreatesRecordOnlyInClusterOfMostEndpoints) {
  const ClusterConfig other_config = start_etcd(1, {}, "other");
  const ClusterConfig majority_config = start_etcd(2);
  ClusterConfig config = majority_config;
  config.etcd.endpoints.insert(config.etcd.endpoints.begin() + 1, other_config.etcd.endpoints.front());
  EtcdStore store = open_store(config);
  ASSERT_EQ(get_error_code(store.read_record(kTestTimeout)), ErrorCode::kNotFound);
  EXPECT_TRUE(store.create_record(make_record(0), kTestTimeout).value().is_swapped);
  EXPECT_TRUE(open_store(majority_config).read_record(kTestTimeout));
  EXPECT_EQ(get_error_code(open_store(other_config).read_record(kTestTimeout)), ErrorCode::kNotFound);
}

TEST(EtcdClusterSelectorTest, FollowsMajorityOfEndpoints) {
  EtcdClusterSelector selector({"a", "b", "c"});
  selector.record_cluster_id("a", "old");
  selector.select_without_majority("old");
  EXPECT_EQ(selector.get_cluster_id(), std::nullopt);
  selector.record_cluster_id("b", "old");
  selector.record_cluster_id("c", "restored");
  EXPECT_EQ(selector.get_cluster_id(), "old");
  EXPECT_TRUE(selector.is_foreign_endpoint("c"));
  selector.record_cluster_id("a", "restored");
  EXPECT_EQ(selector.get_cluster_id(), "restored");
  selector.record_cluster_id("a", "other");
  EXPECT_EQ(selector.get_cluster_id(), std::nullopt);
}

TEST(EtcdClusterSelectorTest, KeepsClusterOfHalfOfEndpoints) {
  EtcdClusterSelector selector(std::vector<std::string>{"a", "b"});
  selector.record_cluster_id("a", "old");
  EXPECT_EQ(selector.get_cluster_id(), std::nullopt);
  selector.select_without_majority("old");
  selector.record_cluster_id("b", "copy");
  selector.select_without_majority("copy");
  EXPECT_EQ(selector.get_cluster_id(), "old");
}

TEST(EtcdClusterSelectorTest, FollowsLastMemberOnlyOfClusterOfTwo) {
  for (const size_t member_count : {2, 3}) {
    EtcdClusterSelector selector(std::vector<std::string>{"a", "b"});
    for (const char* endpoint : {"a", "b"}) selector.record_cluster_id(endpoint, "old", member_count);
    selector.record_cluster_id("b", "old/b", /*member_count=*/1);
    EXPECT_EQ(selector.get_cluster_id(), member_count == 2 ? "old/b" : "old");
  }
}

TEST_F(EtcdStoreTest, ReplacesOnlyEndpointThatIsNoMember) {
  ClusterConfig config = start_etcd(3);
  const std::vector<std::string> members = config.etcd.endpoints;
  config.etcd.endpoints[2] = reserve_url("http");
  EtcdStore store = open_store(config);
  ASSERT_TRUE(store.create_record(make_record(0), kTestTimeout));
  EtcdMemberMonitor monitor = store.create_member_monitor();
  for (int index = 0; index < 6; ++index) monitor.check_next_member(kTestTimeout);
  EXPECT_EQ(monitor.get_endpoints(), members);
  signal_member(0, SIGKILL);
  for (int index = 0; index < 6; ++index) monitor.check_next_member(kTestTimeout);
  EXPECT_EQ(monitor.get_endpoints(), members);
  monitor.set_endpoints({members[2]});
  EXPECT_TRUE(store.read_record(kTestTimeout));
}

TEST_F(EtcdStoreTest, SkipsEndpointThatRefusesConnections) {
  ClusterConfig config = start_etcd(1);
  config.etcd.endpoints.insert(config.etcd.endpoints.begin(), reserve_url("http"));
  EXPECT_TRUE(open_store(config).create_record(make_record(0), kTestTimeout));
  config.etcd.endpoints.pop_back();
  EXPECT_EQ(get_error_code(open_store(config).read_record(kTestTimeout)), ErrorCode::kUnavailable);
}

TEST_F(EtcdStoreTest, ConnectsToKnownAddressesOfName) {
  ClusterConfig config = start_etcd(1);
  std::string& endpoint = config.etcd.endpoints[0];
  endpoint = "http://localhost" + endpoint.substr(endpoint.rfind(':'));
  ASSERT_TRUE(
      wait_until([] { return !Resolver::get_default()->get_addresses("localhost").value().empty(); }));
  EXPECT_TRUE(open_store(config).create_record(make_record(0), kTestTimeout));
}

TEST_F(EtcdStoreTest, ProbesWriteWithoutNewRevisionAndListsAllLogs) {
  EtcdStore store = open_store(start_etcd(1));
  const int64_t revision = store.create_record(make_record(1), kTestTimeout).value().revision;
  EXPECT_EQ(store.probe_write(kTestTimeout).value().record, make_record(1));
  EtcdStore other = store.open_log("other");
  EXPECT_EQ(get_error_code(other.probe_write(kTestTimeout)), ErrorCode::kNotFound);
  EXPECT_EQ(other.create_record(make_record(2), kTestTimeout).value().revision, revision + 1);
  EXPECT_THAT(store.list_records(kTestTimeout).value(),
              testing::ElementsAre(testing::Key("default"), testing::Key("other")));
}

TEST_F(EtcdStoreTest, ListsRecordsThatExceedOneResponse) {
  EtcdStore store = open_store(start_etcd(1));
  EpochRecord record = make_record(1);
  record.removed_nodes.assign(120, std::string(60, 'n'));
  for (int index = 0; index < 130; ++index)
    ASSERT_TRUE(store.open_log(fmt::format("drill{}", index)).create_record(record, kTestTimeout));
  EXPECT_EQ(store.list_records(kTestTimeout).value().size(), 130);
}

TEST_F(EtcdStoreTest, RejectsValueOfAnotherFormat) {
  const ClusterConfig config = start_etcd(1);
  const auto read_after_put = [&](std::string_view value) {
    const std::string body = fmt::format(R"({{"key": "{}", "value": "{}"}})",
                                         encode_base64("/rwal/logs/default"), encode_base64(value));
    EXPECT_TRUE(EtcdTransport(config.etcd).post_request("/v3/kv/put", body, kTestTimeout));
    return get_error_code(open_store(config).read_record(kTestTimeout));
  };
  EXPECT_EQ(read_after_put("text"), ErrorCode::kCorruption);
  EXPECT_EQ(read_after_put(R"({"version": 1})"), ErrorCode::kCorruption);
  EXPECT_EQ(read_after_put(R"({"version": 2})"), ErrorCode::kUnsupportedVersion);
  EXPECT_EQ(read_after_put(R"({"version": 1, "write_id": "1", "log_id": "1", "reserved_epoch": 1, "active": {
    "epoch": 1, "start_batch_index": 1, "primary": {"node": "n1", "incarnation": "1"},
    "standbys": [{"node": "n2", "incarnation": "2"}, {"node": "n3", "incarnation": "3"}]}})"),
            ErrorCode::kCorruption);
}

TEST_F(EtcdStoreTest, AuthenticatesBothSidesWithTls) {
  const TlsOptions trusted = create_certificate("trusted");
  const TlsOptions other = create_certificate("other");
  ClusterConfig config = start_etcd(1, trusted);
  EXPECT_TRUE(open_store(config).create_record(make_record(0), kTestTimeout));
  config.etcd.tls = {other.ca_file, trusted.certificate_file, trusted.key_file};
  EXPECT_EQ(get_error_code(open_store(config).read_record(kTestTimeout)), ErrorCode::kUnavailable);
  config.etcd.tls = {trusted.ca_file, other.certificate_file, other.key_file};
  EXPECT_EQ(get_error_code(open_store(config).read_record(kTestTimeout)), ErrorCode::kUnavailable);
}

TEST_F(EtcdStoreTest, GrpcTransactionSucceedsOnlyIfAllComparisonsDo) {
  EtcdSession session(start_etcd(3, create_certificate("trusted")).etcd);
  ASSERT_TRUE(session.post_request("/v3/kv/txn", "{}", kTestTimeout));
  session.enable_grpc(kTestTimeout);
  const auto swap_value = [&](int64_t expected_revision, std::string_view expected_value) {
    GrpcTransactionBuilder builder;
    builder.add_revision_comparison("a", expected_revision);
    if (!expected_value.empty()) builder.add_value_comparison("b", expected_value);
    builder.add_put("a", std::string(200 * kKiB, 'a'));
    builder.add_put("b", "value");
    return session.post_grpc_transaction(builder.get_message(), kTestTimeout,
                                         {.min_attempt_interval = kTestTimeout});
  };
  const std::optional<int64_t> revision = swap_value(0, "");
  ASSERT_TRUE(revision);
  EXPECT_EQ(swap_value(0, "value"), std::nullopt);
  EXPECT_EQ(swap_value(*revision, "other"), std::nullopt);
  EXPECT_EQ(swap_value(*revision, "value"), *revision + 1);
}

TEST_F(EtcdStoreTest, SwapsWithGrpcHaveTheirOwnResultsAndBypassASilentMember) {
  EtcdStore store = open_store(start_etcd(3, create_certificate("trusted")));
  const MetadataReply created = store.create_record(make_record(1), kTestTimeout).value();
  store.enable_grpc();
  const std::vector<RecordOperation> operations{{"default", RecordSwap{0, make_record(2), created.record}},
                                                {"other", RecordSwap{0, make_record(3)}}};
  const RecordResults results = store.execute_operations(operations, kTestTimeout);
  ASSERT_TRUE(results[0].value().is_swapped && results[1].value().is_swapped);
  const MetadataReply stored = store.read_record(kTestTimeout).value();
  EXPECT_EQ(stored.revision, results[0]->revision);
  EXPECT_EQ(stored.record.stored_json, results[0]->record.stored_json);
  EXPECT_FALSE(store.execute_operations(operations, kTestTimeout)[0].value().is_swapped);

  int64_t revision = stored.revision;
  for (size_t index = 0; index < 3; ++index) {
    signal_member(index, SIGSTOP);
    const MetadataReply reply = store.swap_record(revision, make_record(index), kTestTimeout).value();
    EXPECT_TRUE(reply.is_swapped);
    revision = reply.revision;
    signal_member(index, SIGCONT);
  }
}

TEST_F(EtcdStoreTest, RejectsGrpcResponseOfMemberThatIsForcedToBeClusterOfItsOwn) {
  ClusterConfig config = start_etcd(3, create_certificate("trusted"));
  EtcdStore store = open_store(config);
  const MetadataReply created = store.create_record(make_record(0), kTestTimeout).value();
  config.etcd.endpoints.resize(1);
  // The store must prefer the first member.
  signal_member(1, SIGSTOP);
  ASSERT_TRUE(store.read_record(kTestTimeout));
  signal_member(1, SIGCONT);
  signal_member(2, SIGSTOP);
  ASSERT_TRUE(store.read_record(kTestTimeout));
  store.enable_grpc();
  ASSERT_TRUE(open_store(config).read_record(kTestTimeout));
  signal_member(1, SIGSTOP);
  force_new_cluster();
  ASSERT_TRUE(wait_until([&] { return open_store(config).read_record().has_value(); }));
  EXPECT_EQ(get_error_code(store.swap_record(created.revision, make_record(1), 1s)), ErrorCode::kUnavailable);
}

TEST_F(EtcdStoreTest, RequiresEndpointsAndTls) {
  EXPECT_EQ(get_error_code(EtcdStore::open({.allow_insecure_network = true})), ErrorCode::kInvalidArgument);
  ClusterConfig config;
  config.etcd.endpoints = {reserve_url("http")};
  EXPECT_EQ(get_error_code(EtcdStore::open(config)), ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace rwal
