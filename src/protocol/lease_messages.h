#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/error.h"
#include "format/engine_records.h"
#include "rwal/active_instance.h"

// The lease of a writer name. Each client of a lease has its own connection to the primary, so that a
// renewal never waits behind commits. Closing the holder's connection ends the lease.

namespace rwal {

inline constexpr Duration kMinLeaseTimeout = std::chrono::milliseconds(10);
inline constexpr Duration kMaxLeaseTimeout = std::chrono::hours(24);
inline constexpr Duration kLeaseLinkInterval = std::chrono::milliseconds(40);
inline constexpr Duration kLeaseLinkTimeout = std::chrono::milliseconds(100);
/// A shorter lease needs more frequent renewals than a link sends.
inline constexpr Duration kMinStandingLeaseTimeout = 8 * kLeaseLinkInterval;

/// What an instance of an engine publishes with each `LeaseRequest`.
struct InstanceReport {
  std::string instance;
  std::string address;
  uint64_t host_token = 0;  ///< Random. Distinguishes two hosts with the same `instance`.
  Lsn applied_lsn;
  bool is_active = false;
  bool is_stalled = false;  ///< The engine's loop has made no progress since the previous report.
};

Result<void> validate_report(const InstanceReport& report);

/// Renews or watches the lease of `name`. The answer is `LeaseState` or `LeaseRefused`.
struct LeaseRequest {
  LogId log_id;
  std::string name;
  uint64_t writer_id = 0;  ///< Of the holder that renews. Zero from a client that only watches.
  Duration lease_timeout{};
  std::optional<InstanceReport> report;  ///< Absent from a host of release 0.2.
  /// If nonzero, the request may *stand*: each `RenewLeases` with this token then repeats it.
  uint64_t link_token = 0;
  Duration renewal_age{};  ///< The renewal counts from this long ago, when the holder was last alive.
};

/// Sent every kLeaseLinkInterval on a connection for the whole cluster. It has no answer.
struct RenewLeases {
  uint64_t link_token = 0;  ///< Random.
};

/// Also sent to each watching client when the holder's connection closes.
struct LeaseState {
  uint64_t holder_id = 0;                ///< Zero if no writer holds the name.
  Duration remaining_time{};             ///< Zero if the lease has ended.
  bool is_instance_name_in_use = false;  ///< Another process, which may be dead, has the reported `instance`.
  bool is_unsolicited = false;           ///< This is no answer to a request.
  bool is_standing = false;              ///< The request stands until the next one, or the next `LeaseState`.
};

struct LeaseRefused {
  Error reason;  ///< kWriterFenced is sent only after the record that took the name is committed.
};

/// Asks the primary for an `EngineState` now and whenever it changes. A refusal is `LeaseRefused`.
struct WatchEngine {
  LogId log_id;
  std::string engine;
};

/// The limit on the engines that one connection watches.
inline constexpr size_t kMaxWatchCount = 128;

/// Fails with kTooLarge if `engine` cannot be added to `watch_count` others.
Result<void> check_watch_limit(size_t watch_count, std::string_view engine);

struct EngineState {
  std::string engine;
  bool is_known = false;  ///< False while the active instance may be reconnecting to a new primary.
  std::optional<ActiveInstance> active;

  friend bool operator==(const EngineState&, const EngineState&) = default;
};

/// A request for the primary. Removes the consumers of a stopped engine, which ends its monitoring.
struct RetireEngine {
  std::string engine;
};

/// A request for the primary. Returns `EngineInfo`.
struct GetEngineInfo {
  std::string engine;
  /// The `commit_prefix` of a `replay_log`. If it is not empty, it selects the engine when `engine` is empty.
  std::string replay_prefix{};
};

inline constexpr std::string_view kMistypedPrefixAdvice =
    "; if that prefix was mistyped, start the engine under another name, without checkpoints";

/// Returns the last known prefix of `periods`.
std::optional<std::string> find_recorded_prefix(std::span<const PrefixPeriod> periods);

/// Fails with kInvalidArgument if `periods` has known prefixes, and neither argument is among them. A
/// checkpoint does not state its prefix, so this check is what keeps an instance from loading one of another
/// prefix.
Result<void> check_recorded_prefix(std::span<const PrefixPeriod> periods, const std::string& commit_prefix,
                                   const std::optional<std::string>& previous_commit_prefix);

/// What the log records about one engine.
struct EngineInfo {
  Lsn commit_lsn;                     ///< Every later period starts above it.
  std::vector<PrefixPeriod> periods;  ///< In log order. Of several with one `first_lsn`, the last applies.
  std::vector<Consumer> consumers;    ///< Those that the engine owns.
  uint64_t holder_id = 0;             ///< Of the writer that holds the name. Zero if none does.
  std::vector<SkippedRange> skipped_ranges{};  ///< Of `consumers`.
};

}  // namespace rwal
