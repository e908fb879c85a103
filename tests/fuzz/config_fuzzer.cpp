#include <fstream>

#include "archive/store/s3_credentials.h"
#include "config/config.h"
#include "config/units.h"
#include "fuzz_target.h"
#include "protocol/deny_list.h"
#include "support/temporary_directory.h"

// The input is a `cluster.toml`, a value of `--set`, a duration, a size, a deny list or a credentials file.

namespace rwal {
namespace {

constexpr std::string_view kSampleConfig = R"(log_name = "wallet"
log_budget = "256MiB"
failure_timeout = "150ms"
allow_insecure_network = true
archive_url = "file:///archive"
etcd.endpoints = ["http://127.0.0.1:2379"]
nodes.n1 = { rack = "a", address = "127.0.0.1:7400", data_directory = "n1" }
[nodes.n2]
rack = "b"
address = "[::1]:7402"
)";

}  // namespace

std::vector<std::string> create_seed_inputs() {
  RWAL_ASSERT(parse_config(kSampleConfig, "cluster.toml"), "kSampleConfig is invalid");
  return {std::string(kSampleConfig),
          "nodes.n1.tls.ca_file=ca.crt",
          "1.5ms",
          "4GiB",
          "serial=5E1F03A2 # comment\nname=engine\nname=\"Old engine, EU\"\n",
          "[default]\naws_access_key_id = KEY ; comment\naws_secret_access_key: SECRET\ns3 =\n  a = b\n"};
}

void check_input(std::string_view input) {
  if (const auto duration = parse_duration(input))
    RWAL_ASSERT(parse_duration(format_duration(*duration)).value() == *duration,
                "duration={:?} fails a round trip", input);
  if (const auto size = parse_size(input))
    RWAL_ASSERT(parse_size(format_size(*size)).value() == *size, "size={:?} fails a round trip", input);
  std::ignore = parse_config(input, "cluster.toml");
  std::ignore = parse_config(kSampleConfig, "cluster.toml", {std::string(input)});
  std::ignore = edit_config(kSampleConfig, {std::string(input)});
  std::ignore = parse_deny_list(input);

  static const TemporaryDirectory directory;
  const std::string path = directory.get_path() / "credentials";
  std::ofstream(path) << input;
  std::ignore = read_credentials_file(path, "default");
}

}  // namespace rwal
