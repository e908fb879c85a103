#pragma once

#include <optional>
#include <span>

#include "base/error.h"
#include "format/control_record.h"
#include "protocol/node_status.h"

// The rules that relate etcd's record to a node or a data directory.

namespace rwal {

/// What a node knew of its log before it requested the record. A current record has at least these epochs.
struct KnownEpochs {
  LogId log_id;
  Epoch reserved_epoch;
  Epoch active_epoch;
};

/// What the deletion of a replica would discard.
struct RemovalState {
  KnownEpochs known_epochs;
  LogPosition committed_end;
};

/// Returns why no epoch change can be based on `reply`: the request failed, or the record is stale or belongs
/// to another log.
std::optional<Problem> find_record_problem(const Result<MetadataReply>& reply, const KnownEpochs& known);

/// Returns true if the log has activated an epoch since `record` was current. Its addresses may have changed
/// since, and `rwal reinstate` may have cancelled its supersession.
bool is_record_outdated(const EpochRecord& record, const KnownEpochs& known);

/// Returns a kLogMismatch error with the description and the action of `problem`.
Error convert_to_error(const Problem& problem);

/// `location` is where the mark was found.
Problem describe_supersession(std::string_view location, const Supersession& supersession);

/// Fails if `run` is a restarted member and `record` has another address for it. Its directory may be a copy.
Result<void> check_member_address(const EpochRecord& record, const Member& run, const std::string& address);

/// Assigns each member its address in `nodes`, if `record` has another.
void assign_member_addresses(EpochRecord& record, std::span<const NodeAddress> nodes);

/// Returns why `run` must take no part in the log `log_id`: it is superseded, or `check_member_address`
/// fails.
std::optional<Problem> find_exclusion(const EpochRecord& record, LogId log_id, const Member& run,
                                      const std::string& address);

/// Sets `record.active` and the fields that describe it. `nodes` has the current addresses, and `boundaries`
/// the epochs of the primary's log.
void set_active_epoch(EpochRecord& record, const ActiveEpoch& active, std::span<const NodeAddress> nodes,
                      std::span<const EpochBoundary> boundaries);

}  // namespace rwal
