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
            GetEngineInfo, WatchEngine, LocateLogs, ListLogs>) {
    return AccessRole::kRead;
  }
  if (OneOf<Type, OpenWriter, SubmitCommits, LeaseRequest, ReleaseWriter, ResolveCommit>) {
    return AccessRole::kWrite;
  }
  if (OneOf<Type, StartSwitchover, UpgradeFormat, TimeResetRecord, ConsumerRemovalRecord, ConsumerOwnerRecord,
            WriterRemovalRecord, NodePurgeRecord, ArchiveOverrideRecord, ArchiveExpiryRecord, NodeRecord,
            InjectFault, RetireEngine, CreateLogs>) {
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

}  // namespace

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
  return fmt::format("name={} role={} log_name={}", identity.name, get_access_role_name(identity.role),
                     identity.log_name);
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
  return {};
}

}  // namespace rwal
