#pragma once

#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "base/types.h"
#include "format/format_version.h"

namespace rwal {

/// One run of a node's process.
struct Member {
  std::string node;
  uint64_t incarnation = 0;  ///< Random and nonzero at each process start.

  friend bool operator==(const Member&, const Member&) = default;
};

struct ActiveEpoch {
  Epoch epoch;
  BatchIndex start_batch_index;
  Member primary;
  /// One member, or none after `rwal recover` or `rwal restore`: the log of `primary.node` alone is then
  /// selected.
  std::vector<Member> standbys;

  [[nodiscard]] const Member& get_standby() const { return standbys.at(0); }
  [[nodiscard]] const Member* find_member(const std::string& node) const {
    for (const Member& standby : standbys) {
      if (standby.node == node) return &standby;
    }
    return primary.node == node ? &primary : nullptr;
  }
  /// Returns true if this epoch names this very run of the node.
  [[nodiscard]] bool is_continuous(const Member& run) const {
    const Member* member = find_member(run.node);
    return member != nullptr && *member == run && run.incarnation != 0;
  }
  [[nodiscard]] std::vector<std::string> list_standby_names() const {
    std::vector<std::string> names;
    names.reserve(standbys.size());
    for (const Member& standby : standbys) names.push_back(standby.node);
    return names;
  }
  friend bool operator==(const ActiveEpoch&, const ActiveEpoch&) = default;
};

struct EpochBoundary {
  Epoch epoch;
  BatchIndex start_batch_index;

  friend bool operator==(const EpochBoundary&, const EpochBoundary&) = default;
};

/// `rwal recover` or `rwal restore` has ended the log `log_id`, and continued its history in another log.
struct Supersession {
  LogId log_id;
  LogId successor_log_id;
  std::string successor_log_name;

  friend bool operator==(const Supersession&, const Supersession&) = default;
};

/// Another branch of this log. As a record, it names one that the epoch history does not show.
struct RelatedBranch {
  LogId log_id;    ///< Zero if the history does not name it.
  Lsn shared_lsn;  ///< Both branches have the same commits through here.

  friend bool operator==(const RelatedBranch&, const RelatedBranch&) = default;
};

/// HOST:PORT by node.
using AddressMap = std::map<std::string, std::string>;

/// The value that etcd stores for a log.
struct EpochRecord {
  LogId log_id;
  Epoch reserved_epoch;
  std::optional<ActiveEpoch> active;
  AddressMap member_addresses;  ///< As configured when `active` was activated.
  /// From `rwal node add`. An entry takes precedence, and remains until the node is a member at that address.
  AddressMap assigned_addresses;
  std::vector<EpochBoundary> boundaries;    ///< The last epochs in the log of `active`, oldest first.
  std::vector<Supersession> supersessions;  ///< Of `log_id`, and of the logs that had this key before it.
  /// Of a reinstated log, whose own history does not show the restore that it undid.
  std::vector<RelatedBranch> related_branches;
  /// The `format_version` that the first batch sets. It has no effect on a log that has a batch.
  uint32_t initial_format_version = kMinFormatVersion;
  /// From `rwal node remove`. Only `rwal node add` reads it, when no primary answers.
  std::vector<std::string> removed_nodes;
  std::string stored_json;  ///< As read from etcd, with the fields of later releases. Not compared.

  [[nodiscard]] const Supersession* find_supersession(LogId old_log_id) const {
    for (const Supersession& supersession : supersessions) {
      if (supersession.log_id == old_log_id) return &supersession;
    }
    return nullptr;
  }
  [[nodiscard]] Epoch get_active_epoch() const { return active ? active->epoch : Epoch{}; }
  friend bool operator==(const EpochRecord& left, const EpochRecord& right) {
    const auto tie_fields = [](const EpochRecord& record) {
      return std::tie(record.log_id, record.reserved_epoch, record.active, record.member_addresses,
                      record.assigned_addresses, record.boundaries, record.supersessions,
                      record.related_branches, record.initial_format_version, record.removed_nodes);
    };
    return tie_fields(left) == tie_fields(right);
  }
};

/// The stored record after a linearizable read or a compare-and-swap.
struct MetadataReply {
  EpochRecord record;
  int64_t revision = 0;
  bool is_swapped = false;  ///< True only if this very request replaced the record.
};

}  // namespace rwal
