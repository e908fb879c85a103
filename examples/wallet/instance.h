#pragma once

#include "engine.h"

namespace rwal::wallet {

/// The engine's loop sends its commits at this interval, which saves a wake-up of the client's network
/// thread.
/// It is the default of `ClientOptions::coalescing_interval`.
inline constexpr Timeout kSendInterval = std::chrono::microseconds(75);

struct InstanceOptions {
  std::string database_path;
  EngineOptions engine;  ///< Without the names and the prefix.
};

/// Returns the name of the instance's consumer.
std::string derive_consumer_name(const InstanceOptions& options);

/// Recovers `engine` from its checkpoint and the log. The host is not active yet.
Result<EngineHost> start_host(const Client& client, WalletEngine& engine, const InstanceOptions& options);

/// Adds the remedy to the message of kTrimmed.
Result<void> explain_failure(const Result<void>& status, const InstanceOptions& options);

}  // namespace rwal::wallet
