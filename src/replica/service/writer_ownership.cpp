#include "replica/service/writer_ownership.h"

#include <algorithm>

#include "archive/format/digest.h"

namespace rwal {
namespace {

/// Returns null if no client with TLS has opened `name` at a primary after release 0.3.
const WriterOwner* find_writer_owner(const LogState& state, const std::string& name) {
  const auto holder = state.writers.names.find(name);
  return holder == state.writers.names.end() || !holder->second.owner ? nullptr : &*holder->second.owner;
}

/// Returns true for the first open of a client after release 0.3.
bool is_current_takeover(const OpenWriter& open) { return open.min_result_index.has_value(); }

WriterOwner get_writer_owner(const LogState& state, const OpenWriter& open) {
  if (const WriterOwner* owner = find_writer_owner(state, open.name)) return *owner;
  const bool is_legacy_name = state.writers.names.contains(open.name) || !is_current_takeover(open);
  return {.sharing = is_legacy_name ? WriterSharing::kAll : WriterSharing::kNone};
}

/// Every reader receives the control records, so they must not contain the `process_token` itself.
std::string compute_client_digest(const ClientHello& client) {
  if (client.process_token == 0) return {};
  const std::string text =
      fmt::format("{}/{}/{}", client.process_id, client.process_token, client.client_index);
  return format_digest(compute_digest(text)).substr(0, 32);
}

bool is_owner_inherited(const LogState& state, const std::string& name) {
  const auto holder = state.writers.names.find(name);
  return holder != state.writers.names.end() && holder->second.is_owner_inherited;
}

bool matches_owner(const LogState& state, const std::string& name, const ClientHello& client) {
  const WriterOwner* owner = find_writer_owner(state, name);
  // During a renewal that changes the certificate name, the connections of one client have both names.
  return owner == nullptr || owner->certificate_name == client.sender.get_certificate_name() ||
         (client.process_token != 0 && owner->client_digest == compute_client_digest(client));
}

Result<void> check_writer_certificates(const ReplicaOptions& options, const std::string& name,
                                       const ClientOrigin& sender) {
  const auto list = options.writer_certificates.find(name);
  if (list == options.writer_certificates.end() || sender.has_role(AccessRole::kAdmin) ||
      std::ranges::count(list->second, sender.get_certificate_name()) > 0)
    return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "writer_certificates does not list certificate_name={:?} for writer={:?}",
                    sender.get_certificate_name(), name);
}

tl::unexpected<Error> make_owner_error(ErrorCode code, const std::string& name, const WriterOwner& owner,
                                       const ClientOrigin& sender) {
  return make_error(
      code,
      "writer={0:?} belongs to certificate_name={1:?}, but the client has certificate_name={2:?}; "
      "use another writer name, or, for instances of one application, restart the nodes with "
      "`writer_certificates.{0:?} = [{1:?}, {2:?}]` at the top of cluster.toml",
      name, owner.certificate_name, sender.get_certificate_name());
}

}  // namespace

bool matches_name_holder(const LogState& state, const std::string& name, const ClientHello& client) {
  // A primary of release 0.3 may have given a shared name to any certificate.
  return matches_owner(state, name, client) ||
         (is_owner_inherited(state, name) && find_writer_owner(state, name)->sharing != WriterSharing::kNone);
}

Result<void> authorize_instance(const ReplicaOptions& options, const LogState& state, const std::string& name,
                                const ClientHello& client) {
  if (options.writer_certificates.contains(name))
    return check_writer_certificates(options, name, client.sender);
  const WriterOwner* owner = find_writer_owner(state, name);
  if (owner == nullptr || owner->sharing != WriterSharing::kNone || owner->certificate_name.empty() ||
      client.sender.has_role(AccessRole::kAdmin) || matches_owner(state, name, client))
    return {};
  return make_owner_error(ErrorCode::kPermissionDenied, name, *owner, client.sender);
}

Result<std::optional<WriterOwner>> authorize_writer_open(const ReplicaOptions& options, const LogState& state,
                                                         const OpenWriter& open, const ClientHello& client,
                                                         bool has_lease_request) {
  const ClientOrigin& sender = client.sender;
  if (open.name.empty() || !sender.identity) return std::nullopt;
  RWAL_RETURN_IF_ERROR(check_writer_certificates(options, open.name, sender));
  const WriterOwner previous = get_writer_owner(state, open);
  const bool is_admin = sender.has_role(AccessRole::kAdmin);
  const bool is_instance = has_lease_request || open.expected_holder || open.commit_prefix;
  const bool is_listed = options.writer_certificates.contains(open.name);
  const bool is_leased = previous.sharing == WriterSharing::kInstances;
  const bool may_take_name = previous.sharing == WriterSharing::kAll || is_listed ||
                             (is_leased ? is_instance : previous.certificate_name.empty());
  const bool may_reopen = matches_name_holder(state, open.name, client) ||
                          (may_take_name && is_owner_inherited(state, open.name));
  if (!is_admin &&
      !(open.writer_id != 0 ? may_reopen : may_take_name || matches_owner(state, open.name, client))) {
    // A `LeasedWriter` of release 0.3 can send a forced takeover before its lease request, and repeats it.
    const bool may_precede_lease_request = is_leased && open.writer_id == 0 && !is_current_takeover(open);
    return make_owner_error(
        may_precede_lease_request ? ErrorCode::kUnavailable : ErrorCode::kPermissionDenied, open.name,
        previous, sender);
  }
  // Without an owner, an engine that runs with an `admin` certificate would be open to every `write` one.
  const bool becomes_owner = !is_admin || (is_instance && previous.certificate_name.empty());
  WriterOwner owner{becomes_owner ? sender.get_certificate_name() : previous.certificate_name,
                    previous.sharing, compute_client_digest(client)};
  // A `LeasedWriter` of release 0.3 can send a forced takeover before its lease request, so its name must
  // stay open to all certificates.
  const bool keeps_legacy_rule = !open.commit_prefix && !is_current_takeover(open);
  if (previous.sharing == WriterSharing::kAll && is_instance && !keeps_legacy_rule)
    owner.sharing = WriterSharing::kInstances;
  return owner;
}

}  // namespace rwal
