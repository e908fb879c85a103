#include <gtest/gtest.h>

#include <fstream>

#include "config/config.h"
#include "support/temporary_directory.h"

namespace rwal {
namespace {

std::string make_dotted_key(size_t part_count) {
  std::string key = "a";
  while (--part_count > 0) key += ".a";
  return key;
}

TEST(ConfigLimitsTest, RejectsDeepKeyWithShortMessage) {
  for (const size_t part_count : {4097, 100'000}) {
    const std::string key = make_dotted_key(part_count);
    for (const std::string& text :
         {key + " = 1", "[" + key + "]", "[[" + key + "]]", "x = {" + key + " = 1}"}) {
      const auto config = parse_config(text, "cluster.toml");
      ASSERT_FALSE(config.has_value());
      EXPECT_EQ(config.error().code, ErrorCode::kInvalidArgument);
      EXPECT_LT(config.error().message.size(), 2000);
    }
  }
}

TEST(ConfigLimitsTest, RejectsUnboundedFile) {
  EXPECT_TRUE(load_config("/dev/zero").error().message.ends_with("has more than 1048576 bytes"));
}

TEST(ConfigLimitsTest, ClientIgnoresServerSettingsButValidatesItsOwn) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "cluster.toml";
  const std::string text = R"(log_name = "wallet"
log_budget = "invalid"
later_setting = [1.5]
etcd = {endpoints = ["https://a:1"], later_table = {}}
nodes.n1 = {address = "a:7400", later_setting = 1, tls = {ca_file = "ca.pem"}}
)";
  std::ofstream(path) << text;
  EXPECT_FALSE(load_config(path).has_value());
  const auto config = load_client_config(path);
  ASSERT_TRUE(config.has_value()) << config.error().message;
  EXPECT_EQ(config->log_name, "wallet");
  EXPECT_EQ(config->nodes.at(0).address, "a:7400");

  std::ofstream(path) << text << "client.tsl.ca_file = 'ca.pem'";
  EXPECT_FALSE(load_client_config(path).has_value());
}

TEST(ConfigLimitsTest, ClientRejectsMisspelledDenyListKey) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "cluster.toml";
  const std::string nodes = " = 'denied.txt'\nnodes.deny.address = 'a:7400'\n";
  for (const char* key : {"deny_list", "denylist_file", "deny-list-file", "DenyListFile", "dney_list_file"}) {
    std::ofstream(path) << key << nodes;
    EXPECT_FALSE(load_client_config(path).has_value()) << key;
  }
  for (const char* key : {"later_setting", "deny_list_later_setting = 1\ndeny_list_file"}) {
    std::ofstream(path) << key << nodes;
    EXPECT_TRUE(load_client_config(path).has_value()) << key;
  }
}

TEST(ConfigLimitsTest, WriterNameMayResembleTopLevelKey) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "cluster.toml";
  const std::string text =
      "allow_insecure_network = true\nnodes.n1 = {address = 'a:7400', rack = 'a'}\n[writer_certificates]\n";
  for (const char* line :
       {"denied-bets = ['a']", "denied-bets = 'a'", "bets.denied = ['a']", "log_name = ['a']"}) {
    std::ofstream(path) << text << line;
    EXPECT_TRUE(load_client_config(path).has_value()) << line;
    EXPECT_TRUE(parse_config(text + line, path).has_value()) << line;
  }
  for (const char* line : {"deny_list_file = 'denied.txt'", "log_name = 'wallet'"}) {
    std::ofstream(path) << text << line;
    EXPECT_FALSE(load_client_config(path).has_value()) << line;
    EXPECT_FALSE(parse_config(text + line, path).has_value()) << line;
  }
}

}  // namespace
}  // namespace rwal
