#include "replica/service/access_control.h"

#include <fmt/chrono.h>

namespace rwal {
namespace {

constexpr size_t kMaxReportedCertificateCount = 8;

}  // namespace

AccessControl::AccessControl(const LogState& state, const PeerTable& peers, const ClientTable& clients,
                             ProblemRegistry& problems)
    : state_(state), peers_(peers), clients_(clients) {
  problems.add_source([this](std::vector<Problem>& output) {
    output.insert(output.end(), certificates_.problems.begin(), certificates_.problems.end());
  });
}

void AccessControl::set_certificate_state(CertificateState state) {
  size_t reported_count = 0;
  for (const auto& [certificate, connection_count] : clients_.get_certificate_counts()) {
    const auto& [expiry_time, name] = certificate;
    state.expiry_times.try_emplace("client", expiry_time);
    if (expiry_time - state.unix_time > kExpiryWarningPeriod.count() ||
        ++reported_count > kMaxReportedCertificateCount)
      break;
    state.problems.push_back(
        {fmt::format("a client is connected with certificate_name={:?}, which {} at {:%FT%T}Z", name,
                     expiry_time <= state.unix_time ? "expired" : "expires", fmt::gmtime(expiry_time)),
         "renew the client's files, and then revoke the old serial number, so that it reconnects with them",
         "client_certificate_expiring"});
  }
  certificates_ = std::move(state);
}

Result<void> AccessControl::authorize_client(const ClientOrigin& origin) const {
  if (origin.identity && origin.has_role(AccessRole::kNode) &&
      peers_.is_node_removed(origin.identity->name)) {
    return make_error(ErrorCode::kPermissionDenied, "the certificate belongs to node={}, which was removed",
                      origin.identity->name);
  }
  return check_deny_list(origin);
}

Result<void> AccessControl::check_purge(const std::string& node, const ClientOrigin& sender) const {
  const bool is_denied = certificates_.deny_list && certificates_.deny_list->names.contains(node);
  if (!sender.identity || is_denied || !state_.is_node_removed(node)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the certificate of node={0} would regain its rights: add name={0} to deny_list_file on "
                    "each node first",
                    node);
}

std::vector<ConnectionClosure> AccessControl::take_revoked_connections() {
  std::vector<std::string> removed_nodes = state_.list_removed_nodes();
  if (enforced_deny_list_ == certificates_.deny_list && enforced_removals_ == removed_nodes) return {};
  enforced_deny_list_ = certificates_.deny_list;
  enforced_removals_ = std::move(removed_nodes);

  std::vector<ConnectionClosure> closures;
  // Not kPermissionDenied, which is final: the next connection may have a renewed certificate.
  const auto close_if_denied = [&](ConnectionId connection, const Result<void>& result) {
    if (!result) closures.push_back({connection, {ErrorCode::kUnavailable, result.error().message}});
  };
  for (const auto& [connection, client] : clients_.get_connections())
    close_if_denied(connection, authorize_client(client.hello.sender));
  for (const auto& [connection, hello] : peers_.get_hellos())
    close_if_denied(connection, check_deny_list(hello.origin));
  return closures;
}

Result<void> AccessControl::check_deny_list(const ClientOrigin& origin) const {
  return certificates_.check_deny_list(origin);
}

}  // namespace rwal
