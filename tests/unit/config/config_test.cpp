#include "config/config.h"

#include <gmock/gmock.h>

namespace rwal {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kPath = "/etc/rwal/cluster.toml";

std::string append_node_table(const std::string& text) {
  return text + "\n[nodes.n1]\nrack = 'a'\naddress = 'host1:7400'\n";
}

std::string get_error_message(const std::string& text, const std::vector<std::string>& overrides = {}) {
  const Result<ClusterConfig> config = parse_config(text, kPath, overrides);
  return !config && config.error().code == ErrorCode::kInvalidArgument ? config.error().message : "";
}

TEST(ConfigTest, DefaultsAreSafe) {
  const ClusterConfig config = parse_config(append_node_table(""), kPath).value();
  EXPECT_FALSE(config.allow_insecure_network || config.allow_fault_injection || config.allow_benchmark);
  EXPECT_EQ(config.nodes.at(0).listen_address, "host1:7400");
  EXPECT_EQ(config.nodes.at(0).data_directory, "/etc/rwal/n1");
}

TEST(ConfigTest, ResolvesRelativePathsAgainstConfigDirectory) {
  const std::string text = append_node_table(
      "client.tls = {ca_file = 'tls/ca.pem', certificate_file = '/c.pem', key_file = '../k.pem'}");
  const TlsOptions tls = parse_config(text, kPath).value().client_tls.value_or(TlsOptions{});
  EXPECT_EQ(tls.ca_file, "/etc/rwal/tls/ca.pem");
  EXPECT_EQ(tls.certificate_file, "/c.pem");
  EXPECT_EQ(tls.key_file, "/etc/k.pem");
}

TEST(ConfigTest, ResolvesRelativePathsOfTheArchiveUrl) {
  const std::string url = "s3://bucket?ca_file=ca.pem&profile=p&credentials_file=keys/s3";
  const ClusterConfig config = parse_config(append_node_table("archive_url = '" + url + "'"), kPath).value();
  EXPECT_EQ(config.archive_url, url);
  EXPECT_EQ(resolve_url_paths(url, config.base_directory),
            "s3://bucket?ca_file=/etc/rwal/ca.pem&profile=p&credentials_file=/etc/rwal/keys/s3");
  EXPECT_EQ(resolve_url_paths(url, "/r&d"),
            "s3://bucket?ca_file=/r&&d/ca.pem&profile=p&credentials_file=/r&&d/keys/s3");
  for (const char* unchanged : {"s3://bucket?ca_file=/ca.pem&credentials_file=", "file:///a?ca_file=b"})
    EXPECT_EQ(resolve_url_paths(unchanged, config.base_directory), unchanged);
}

TEST(ConfigTest, AcceptsByteOrderMarkAndCrlf) {
  const std::string text = append_node_table("\xEF\xBB\xBFlog_budget = '1GiB'\r\n\r");
  EXPECT_EQ(parse_config(text, kPath).value().log_budget, kGiB);
}

TEST(ConfigTest, IgnoresRepeatedEtcdEndpoint) {
  const std::string text = append_node_table("etcd.endpoints = ['http://b:1', 'http://a:1', 'http://b:1']");
  EXPECT_THAT(parse_config(text, kPath).value().etcd.endpoints, ElementsAre("http://b:1", "http://a:1"));
}

TEST(ConfigTest, OverrideReplacesValuesAndLists) {
  const std::string text = append_node_table("log_budget = '1GB'\netcd.endpoints = ['http://old:1']");
  const ClusterConfig config = parse_config(text, kPath,
                                            {"log_budget=256MiB", "etcd.endpoints=http://a:1,http://[::1]:2",
                                             "nodes.n1.address=host2:1"})
                                   .value();
  EXPECT_EQ(config.log_budget, 256 * kMiB);
  EXPECT_THAT(config.etcd.endpoints, ElementsAre("http://a:1", "http://[::1]:2"));
  EXPECT_EQ(config.nodes.at(0).listen_address, "host2:1");
}

TEST(ConfigTest, EditedTextKeepsValuesAsData) {
  const std::string url = "file:///a\"\nallow_benchmark = true\n#\\ é=";
  const std::string text =
      edit_config(append_node_table(""), {"archive_url=" + url, "network_threads=2"}).value();
  const ClusterConfig config = parse_config(text, kPath).value();
  EXPECT_EQ(config.archive_url, url);
  EXPECT_EQ(config.network_threads, 2U);
  EXPECT_FALSE(config.allow_benchmark);
}

TEST(ConfigTest, ErrorNamesKeyValueAndLimit) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"log_buget = '1GB'", "unknown key \"log_buget\""},
      {"log_budget = '255MiB'", "log_budget: 255MiB is outside the range 256MiB to 1TiB"},
      {"log_budget = 1.5", "log_budget: the value is not"},
      {"\nlog_budget = 4GB", "cluster.toml: invalid TOML at line 2"},
      {"max_commit_bytes = 4194305", "max_commit_bytes: 4194305 is outside the range 1B to 4MiB"},
      {"max_connections = 0", "max_connections: 0 is outside the range 1 to 1000000"},
      {"network_threads = 257", "network_threads: 257 is outside"},
      {"failure_timeout = 250", "failure_timeout: \"250\" is not a duration"},
      {"allow_benchmark = 'yes'", "allow_benchmark: \"yes\" is not true or false"},
      {"log_name = 'a/b'", "log_name: name \"a/b\""},
      {"archive_url = '/mnt/archive'", "archive_url: \"/mnt/archive\" is not"},
      {"etcd.endpoints = ['etcd:2379']", "\"etcd:2379\" is not https://HOST:PORT"},
      {"etcd.endpoints = ['https://etcd:2379']", "if etcd.tls is set"},
      {"etcd.endpoints = ['http://etcd:2379']\netcd.tls.ca_file = 'a'", "must use https://"},
      {"client.tls.ca_file = 'a'", "client.tls.certificate_file is required"},
      {"[nodes.n2]\naddress = 'host2:1'", "nodes.n2.rack is required"},
      {"[nodes.n2]", "nodes.n2 is an empty table"},
      {"[nodes.n2]\nrack = 'b'\naddress = 'host2:65536'", "nodes.n2.address: \"host2:65536\" is not"},
      {"[nodes.n2]\nrack = 'b'\naddress = 'host1:7400'", "n1 and n2 have the same address"},
      {"[nodes.n2]\nlog_budget = '1GB'", "unknown key \"nodes.n2.log_budget\""},
  };
  for (const auto& [text, expected] : cases)
    EXPECT_THAT(get_error_message(append_node_table(text)), HasSubstr(expected));
  EXPECT_THAT(get_error_message(""), HasSubstr("[nodes.NAME] table is required"));
}

TEST(ConfigTest, ErrorNamesInvalidOverride) {
  for (const std::string assignment : {"log_budget", "unknown=1", "network_threads=x", "nodes.n1.rack="}) {
    EXPECT_THAT(get_error_message(append_node_table(""), {assignment}), HasSubstr("--set " + assignment));
  }
}

TEST(ConfigTest, ReportsUnreadableFile) {
  EXPECT_THAT(load_config("/nonexistent/cluster.toml").error().message, HasSubstr("No such file"));
  EXPECT_THAT(load_config("/").error().message, HasSubstr("Is a directory"));
}

}  // namespace
}  // namespace rwal
