#include "protocol/authorization.h"

#include <algorithm>
#include <array>

namespace rwal {
namespace {

constexpr auto kRoleNames = std::to_array<std::string_view>({"read", "consume", "write", "admin", "node"});

template <typename Type, typename... Candidates>
concept OneOf = (std::same_as<Type, Candidates> || ...);

/// The permission table. A message or request that it does not list needs the node role.
template <typename Type>
AccessRole get_required_role(const Type& /*message*/) {
  if (OneOf<Type, ClientHello, UnknownType, WatchTopology, Subscribe, GrantReadCredit, GetStatus, GetHistory,
            GetCommitLsn, CheckPosition, ListConsumers, GetAdminHistory, ListClients, ListWriters,
            GetEngineInfo, WatchEngine, LocateLogs, ListLogs, GetNodeSummary>) {
    return AccessRole::kRead;
  }
  if (OneOf<Type, OpenWriter, SubmitCommits, LeaseRequest, RenewLeases, ReleaseWriter, ResolveCommit>) {
    return AccessRole::kWrite;
  }
  if (OneOf<Type, StartSwitchover, UpgradeFormat, TimeResetRecord, ConsumerRemovalRecord, ConsumerOwnerRecord,
            WriterRemovalRecord, NodePurgeRecord, ArchiveOverrideRecord, ArchiveExpiryRecord, NodeRecord,
            InjectFault, RetireEngine, CreateLogs, SetLogSettings, AddNode, SetNodeState, RemoveNode,
            DeleteLog, SealRecord, SetLogStopped, ListRunningReplicas, ReadStoppedReplica, WriteDraft>) {
    return AccessRole::kAdmin;
  }
  return AccessRole::kNode;
}

/// A `writer_id` is public, so a checkpoint in the name of a writer or an engine needs the role of a writer.
AccessRole get_required_role(const AdvanceCheckpoint& request) {
  const bool is_from_writer =
      !request.writer_name.empty() || !request.engine.empty() || request.checkpoint.skipped_range;
  return is_from_writer ? AccessRole::kWrite : AccessRole::kConsume;
}

AccessRole get_required_role(const SocketProbe& /*probe*/) { return AccessRole::kRead; }

AccessRole get_required_role(const SocketHello& hello) {
  return hello.is_from_node ? AccessRole::kNode : AccessRole::kRead;
}

AccessRole get_required_role(const Request& request) {
  return std::visit([](const auto& body) { return get_required_role(body); }, request.body);
}

/// Returns true for a request to one log that also affects the other logs of its nodes.
bool affects_all_logs(const Message& message) {
  const auto* request = std::get_if<Request>(&message);
  return request != nullptr &&
         holds_any_of<NodeRecord, NodePurgeRecord, UpgradeFormat, InjectFault>(request->body);
}

}  // namespace

bool Identity::covers_log(std::string_view log, bool is_initial_log) const {
  if (log_patterns.empty()) return is_initial_log || role == AccessRole::kNode;
  return std::ranges::any_of(log_patterns, [&](std::string_view pattern) {
    return pattern.ends_with('*') ? log.starts_with(pattern.substr(0, pattern.size() - 1)) : log == pattern;
  });
}

bool Identity::covers_all_logs() const {
  return role == AccessRole::kNode || std::ranges::count(log_patterns, "*") > 0;
}

std::string_view get_access_role_name(AccessRole role) { return kRoleNames.at(static_cast<size_t>(role)); }

Result<AccessRole> parse_access_role(std::string_view name) {
  const auto* match = std::find(kRoleNames.begin(), kRoleNames.end(), name);
  if (match == kRoleNames.end()) {
    return make_error(ErrorCode::kInvalidArgument, "role=\"{}\" is not one of {}", name,
                      fmt::join(kRoleNames, ", "));
  }
  return static_cast<AccessRole>(match - kRoleNames.begin());
}

std::string format_identity(const Identity& identity) {
  return fmt::format("name={} role={} log_name={}{}{}", identity.name, get_access_role_name(identity.role),
                     identity.log_name,
                     identity.log_patterns.empty() ? "" : " logs=", fmt::join(identity.log_patterns, ","));
}

Result<void> authorize_message(const Identity& sender, const Message& message) {
  const AccessRole required_role =
      std::visit([](const auto& body) { return get_required_role(body); }, message);
  if (sender.role < required_role) {
    return make_error(ErrorCode::kPermissionDenied,
                      "the operation requires role={}, but the certificate has {}",
                      get_access_role_name(required_role), format_identity(sender));
  }
  if (const auto* hello = std::get_if<PeerHello>(&message);
      hello != nullptr && hello->sender.node != sender.name) {
    return make_error(ErrorCode::kPermissionDenied, "the sender is node={}, but its certificate has {}",
                      hello->sender.node, format_identity(sender));
  }
  // A certificate without a list keeps the rights that it has had for its one log.
  if (!sender.log_patterns.empty() && affects_all_logs(message))
    return authorize_cluster_command({"", sender});
  return {};
}

Result<void> authorize_log(const ClientOrigin& sender, std::string_view log_name,
                           std::string_view initial_log_name) {
  if (!sender.identity || sender.covers_log(log_name, initial_log_name)) return {};
  return make_error(
      ErrorCode::kPermissionDenied,
      "the certificate with {} does not cover log={:?}; issue one with `rwal certs issue --log`",
      format_identity(*sender.identity), log_name);
}

Result<void> authorize_cluster_command(const ClientOrigin& sender) {
  if (!sender.identity || (sender.has_role(AccessRole::kAdmin) && sender.identity->covers_all_logs()))
    return {};
  return make_error(
      ErrorCode::kPermissionDenied,
      "the operation requires a certificate from `rwal certs issue --role admin --log '*'`, but "
      "this one has {}",
      format_identity(*sender.identity));
}

}  // namespace rwal
