#include "instance.h"

#include <sys/utsname.h>

#include <boost/crc.hpp>
#include <filesystem>

#include "protocol.h"

namespace rwal::wallet {
namespace {

/// The name depends on the file's location: a copy gets its own consumer, and a replacement inherits it.
std::string derive_instance_name(const std::string& database_path) {
  utsname system{};
  uname(&system);
  const std::string path = std::filesystem::weakly_canonical(std::filesystem::absolute(database_path));
  boost::crc_optimal<32, 0x1EDC6F41, UINT32_MAX, UINT32_MAX, true, true> crc32c;
  crc32c.process_bytes(path.data(), path.size());
  return fmt::format("{}-{:08x}", system.nodename, crc32c.checksum());
}

}  // namespace

std::string derive_consumer_name(const InstanceOptions& options) {
  return fmt::format("{}-{}", kEngineName, derive_instance_name(options.database_path));
}

Result<EngineHost> start_host(const Client& client, WalletEngine& engine, const InstanceOptions& options) {
  EngineOptions engine_options = options.engine;
  engine_options.name = kEngineName;
  engine_options.instance = derive_instance_name(options.database_path);
  engine_options.commit_prefix = kEntryTag;
  return EngineHost::start(client, engine, engine_options);
}

Result<void> explain_failure(const Result<void>& status, const InstanceOptions& options) {
  if (status || status.error().code != ErrorCode::kTrimmed) return status;
  return format_failure(ErrorCode::kTrimmed,
                        "{}; delete {:?} and create it with `rwal-wallet seed`, or pass --new-engine if this "
                        "log has never had a wallet",
                        status.error().message, options.database_path);
}

}  // namespace rwal::wallet
