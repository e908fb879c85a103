#include "recovery/operations/old_log.h"

#include <algorithm>

#include "archive/audit/archive_branches.h"
#include "archive/format/archive_head.h"
#include "archive/format/archive_marker.h"
#include "archive/format/completion_mark.h"
#include "archive/format/supersession_mark.h"
#include "archive/format/unmarked_logs.h"
#include "archive/read/archive_reader.h"
#include "placement/catalog.h"
#include "recovery/archived_state.h"
#include "recovery/operations/node_probe.h"
#include "recovery/restore_point.h"
#include "replica/log/record_check.h"

namespace rwal {
namespace {

/// The nodes that a log is known to have had last.
struct KnownNodes {
  std::set<std::string> members;
  std::map<std::string, std::set<std::string>> addresses;  ///< By node.

  [[nodiscard]] bool lacks_address(const std::string& node) const {
    return members.contains(node) && addresses.at(node).empty();
  }
  void add_addresses(const AddressMap& entries) {
    for (const auto& [node, address] : entries) addresses[node].insert(address);
  }
  void set_members(const std::string& primary, const std::vector<std::string>& standbys) {
    members = {standbys.begin(), standbys.end()};
    members.insert(primary);
    for (const std::string& member : members) addresses.try_emplace(member);
  }
};

KnownNodes list_known_nodes(LogId log_id, const LogState& state,
                            const std::map<std::string, MetadataReply>& records,
                            const std::optional<AddressMap>& initial_addresses, const ClusterConfig& config) {
  KnownNodes nodes;
  Epoch last_epoch;
  if (!state.history.empty() && state.history.back().start.log_id == log_id) {
    const EpochHistoryEntry& last = state.history.back();
    last_epoch = last.epoch;
    nodes.set_members(last.start.primary, last.start.standbys);
    nodes.add_addresses(last.start.addresses);
  }
  std::erase_if(nodes.addresses, [&](const auto& entry) {
    return state.is_node_removed(entry.first) && !nodes.members.contains(entry.first);
  });
  for (const auto& [log_name, reply] : records) {
    const EpochRecord& record = reply.record;
    if (record.active && record.active->epoch >= last_epoch)
      nodes.set_members(record.active->primary.node, record.active->list_standby_names());
    nodes.add_addresses(record.member_addresses);
    nodes.add_addresses(record.assigned_addresses);
  }
  if (!nodes.members.empty() || !initial_addresses) return nodes;
  // The log has another etcd and has archived no epoch, but it may run. Without addresses its nodes are
  // silent.
  nodes.add_addresses(*initial_addresses);
  if (!initial_addresses->empty()) return nodes;
  for (const NodeConfig& node : config.nodes) {
    nodes.members.insert(node.name);
    nodes.addresses.try_emplace(node.name);
  }
  return nodes;
}

}  // namespace

AddressMap list_configured_addresses(const ClusterConfig& config) {
  AddressMap addresses;
  for (const NodeConfig& node : config.nodes) addresses[node.name] = node.address;
  return addresses;
}

StopPolicy create_initial_stop_policy(const ClusterConfig& config, const std::optional<TlsOptions>& tls,
                                      std::vector<std::string> assumed_stopped) {
  return {[&config, tls](LogId /*log_id*/, const std::vector<NodeAddress>& targets) {
            return probe_nodes(targets, tls, config.deny_list_file);
          },
          std::move(assumed_stopped)};
}

Result<void> validate_assumed_nodes(const std::vector<std::string>& assumed_stopped,
                                    const std::set<std::string>& nodes) {
  for (const std::string& node : assumed_stopped) {
    if (!nodes.contains(node))
      return make_error(ErrorCode::kInvalidArgument, "--assume-stopped {:?} is not a node of this log", node);
  }
  return {};
}

Result<OldLog> OldLog::open(const ClusterConfig& config, EtcdStore& etcd, ObjectStore* archive,
                            LogId log_id) {
  OldLog log(config, etcd, log_id, log_id);
  if (archive != nullptr) RWAL_RETURN_IF_ERROR(log.read_archive_state(*archive, /*is_successor=*/false));
  RWAL_RETURN_IF_ERROR(log.read_records());
  return log;
}

Result<OldLog> OldLog::open_successor(LogId log_id) const {
  OldLog log(config_, etcd_, log_id, root_log_id_);
  if (archive_ != nullptr) RWAL_RETURN_IF_ERROR(log.read_archive_state(*archive_, /*is_successor=*/true));
  RWAL_RETURN_IF_ERROR(log.read_records());
  return log;
}

Result<OldLog> OldLog::reopen() const {
  return root_log_id_ == log_id_ ? open(config_, etcd_, archive_, log_id_) : open_successor(log_id_);
}

Result<void> OldLog::read_archive_state(ObjectStore& archive, bool is_successor) {
  RWAL_ASSIGN_OR_RETURN(marker_, find_archive_marker(archive, log_id_));
  // The probe of one kind of log would count the other kind as stopped while it runs.
  const auto catalog_name = marker_ ? parse_record_name(marker_->log_name) : std::nullopt;
  if (marker_ && catalog_name != parse_record_name(config_.log_name)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "log_id={:016x} is the log {}, which cannot be replaced in place under another name; pass {}, "
        "or make an independent copy with `rwal restore --source`",
        log_id_, marker_->log_name, catalog_name ? fmt::format("--log {}", *catalog_name) : "no --log");
  }
  RWAL_ASSIGN_OR_RETURN(const bool is_created, marker_ ? is_log_created(archive, *marker_)
                                                       : has_creation_evidence(archive, log_id_));
  if (is_created && marker_ && marker_->parent) initial_addresses_ = marker_->addresses;
  if (is_created && !marker_) {
    // A log that has lost its marker may run at unknown addresses.
    RWAL_ASSIGN_OR_RETURN(const auto unmarked_ids, list_unmarked_logs(archive));
    if (std::ranges::count(unmarked_ids, log_id_) > 0) initial_addresses_.emplace();
  }
  if (!marker_ && !is_successor) return {};
  archive_ = &archive;
  is_unfinished_ = !is_created;
  RWAL_ASSIGN_OR_RETURN(next_mark_number_, find_next_mark_number(archive, log_id_));
  RWAL_ASSIGN_OR_RETURN(supersession_, read_supersession(archive, log_id_));
  lacks_archive_mark_ = !supersession_;
  return {};
}

Result<RecordMap> OldLog::list_records(const std::set<std::string>& log_names) const {
  // The record of a catalog log has no other name than those in its marker and in the catalog.
  if (!parse_record_name(config_.log_name)) {
    // etcd's user may have access to single keys only.
    Result<RecordMap> records = etcd_.list_records();
    if (records || records.error().code != ErrorCode::kPermissionDenied) return records;
  }
  RecordMap records;
  for (const std::string& log_name : log_names) {
    const Result<MetadataReply> reply =
        etcd_.execute_operations(std::array{RecordOperation{log_name}}).front();
    if (reply || reply.error().code != ErrorCode::kNotFound) records[log_name] = reply;
  }
  return records;
}

Result<void> OldLog::read_records() {
  std::set<std::string> log_names{config_.log_name};
  if (marker_ && !marker_->log_name.empty()) log_names.insert(marker_->log_name);
  if (parse_record_name(config_.log_name))
    log_names.insert(format_superseded_record_name(config_.get_cluster_name(), log_id_));
  RWAL_ASSIGN_OR_RETURN(const RecordMap records, list_records(log_names));
  for (const auto& [log_name, reply] : records) {
    // It may name members that no other source does, and would not get the mark.
    if (log_names.contains(log_name)) RWAL_RETURN_IF_ERROR(reply);
    if (reply && reply->record.log_id == log_id_) records_[log_name] = *reply;
    if (const Supersession* supersession = reply ? reply->record.find_supersession(log_id_) : nullptr;
        supersession != nullptr && !supersession_)
      supersession_ = *supersession;
  }
  return {};
}

Result<void> OldLog::check_unchanged() const {
  RWAL_ASSIGN_OR_RETURN(const OldLog later, reopen());
  if (later.next_mark_number_ == next_mark_number_ && later.is_unfinished_ == is_unfinished_) return {};
  return make_error(ErrorCode::kAlreadyExists,
                    "an overlapping restore, recovery or reinstatement has created or marked log_id={:016x} "
                    "since this command started, so no log was created",
                    log_id_);
}

Result<std::vector<OldLog>> OldLog::open_unmarked_successors() const {
  std::vector<OldLog> successors;
  std::optional<Supersession> supersession = supersession_;
  // An interrupted `rwal reinstate` leaves two logs that supersede each other.
  for (std::set visited{log_id_}; supersession && visited.insert(supersession->successor_log_id).second;) {
    RWAL_ASSIGN_OR_RETURN(OldLog successor, open_successor(supersession->successor_log_id));
    supersession = successor.supersession_;
    if (!supersession || successor.lacks_archive_mark_) successors.push_back(std::move(successor));
  }
  return successors;
}

Result<LogState> OldLog::load_last_archived_state() const {
  if (!marker_) return LogState();
  ArchiveReader reader(*archive_, log_id_);
  RWAL_RETURN_IF_ERROR(select_branch_through(reader, {}));
  Result<LogState> state = load_last_readable_state(reader, {});
  if (!state && state.error().code == ErrorCode::kNotFound) return LogState();
  return state;
}

std::set<std::string> OldLog::list_nodes(const LogState& state) const {
  std::set<std::string> names;
  for (const auto& [node, addresses] :
       list_known_nodes(log_id_, state, records_, initial_addresses_, config_).addresses)
    names.insert(node);
  for (const NodeConfig& node : config_.nodes) names.insert(node.name);
  return names;
}

Result<Epoch> OldLog::check_stopped(const LogState& state, const StopPolicy& policy) const {
  const KnownNodes recorded = list_known_nodes(log_id_, state, records_, initial_addresses_, config_);
  auto addresses_by_node = recorded.addresses;
  for (const NodeConfig& node : config_.nodes) {
    if (policy.probes_configured_nodes || recorded.lacks_address(node.name))
      addresses_by_node[node.name].insert(node.address);
  }
  // An unfinished command may have created a record in another etcd, and nodes may have started.
  const bool probes_marker_addresses = is_unfinished_ && marker_ && addresses_by_node.empty();
  if (probes_marker_addresses) {
    for (const auto& [node, address] : marker_->addresses) addresses_by_node[node].insert(address);
  }
  std::vector<NodeAddress> targets;
  for (const auto& [node, addresses] : addresses_by_node) {
    for (const std::string& address : addresses) targets.push_back({node, address});
  }
  std::vector<NodeProbe> probes = policy.probe_nodes(log_id_, targets);
  // Release 0.1 recorded no addresses, and the configuration may be that of another site.
  std::erase_if(probes, [&](const NodeProbe& probe) {
    return (probes_marker_addresses || recorded.lacks_address(probe.target.node)) &&
           (!probe.status || probe.status->log_id != log_id_);
  });
  Result<void> stopped = check_old_nodes_stopped(log_id_, recorded.members, probes, policy.assumed_stopped);
  if (!stopped && stopped.error().code == ErrorCode::kAlreadyExists && parse_record_name(config_.log_name))
    stopped.error().message += ", or run `rwal log stop` on their cluster";
  RWAL_RETURN_IF_ERROR(stopped);
  Epoch last_epoch;
  for (const auto& [target, status, refuses_connections] : probes) {
    if (status && status->log_id == log_id_ && status->last_stored_epoch)
      last_epoch = std::max(last_epoch, status->last_stored_epoch->epoch);
  }
  return last_epoch;
}

Result<void> OldLog::mark_superseded(LogId successor_log_id, BatchIndex archived_index) {
  const Supersession supersession{log_id_, successor_log_id, config_.log_name};
  if (marker_) {
    RWAL_ASSIGN_OR_RETURN(const BatchIndex last_index, find_last_archived_index(*archive_, log_id_));
    archived_index = std::max(archived_index, last_index);
  }
  for (auto& [log_name, reply] : records_) {
    EtcdStore store = etcd_.open_log(log_name);
    add_supersession(reply.record, supersession);
    RWAL_ASSIGN_OR_RETURN(reply, replace_record(store, reply.revision, reply.record));
  }
  if (archive_ == nullptr) return {};
  RWAL_RETURN_IF_ERROR(read_archive_marker(*archive_, root_log_id_));
  return write_numbered_mark(*archive_, log_id_, next_mark_number_, {supersession, archived_index});
}

Result<bool> OldLog::cancel_archive_mark() {
  if (archive_ == nullptr || lacks_archive_mark_) return false;
  RWAL_RETURN_IF_ERROR(read_archive_marker(*archive_, root_log_id_));
  RWAL_RETURN_IF_ERROR(write_numbered_mark(*archive_, log_id_, next_mark_number_, {}));
  return true;
}

int64_t OldLog::get_revision() const {
  return records_.contains(config_.log_name) ? records_.at(config_.log_name).revision : 0;
}

Result<void> check_archive_mark(ObjectStore* archive, LogId log_id) {
  if (archive == nullptr) return {};
  RWAL_ASSIGN_OR_RETURN(const auto supersession, read_supersession(*archive, log_id));
  if (supersession) return make_error(convert_to_error(describe_supersession("the archive", *supersession)));
  return {};
}

Result<void> check_rebuilt_record(const ClusterConfig& config, ObjectStore* archive, bool was_archived,
                                  EpochRecord& record) {
  if (archive == nullptr) return {};
  // An empty mount point has no mark either.
  Result<void> status = check_archive_marker(*archive, record.log_id);
  if (!status && status.error().code == ErrorCode::kLogMismatch && !was_archived) return {};
  if (status) {
    status = check_archive_mark(archive, record.log_id);
    if (!status && status.error().code == ErrorCode::kLogMismatch) return status;
  }
  if (status) status = set_related_branches(*archive, record);
  if (status) return {};
  if (config.allow_start_without_archive) {
    fmt::print(stderr, "warning: log_id={:016x} is not checked against the archive: {}\n", record.log_id,
               status.error().message);
    return {};
  }
  return make_error(
      ErrorCode::kUnavailable,
      "the archive cannot be read, so a restore may have replaced log_id={:016x}; repair the archive "
      "or, if the log was never restored, pass --set allow_start_without_archive=true: {}",
      record.log_id, status.error().message);
}

Result<void> set_related_branches(ObjectStore& archive, EpochRecord& record) {
  RWAL_ASSIGN_OR_RETURN(const auto mark, read_supersession_mark(archive, record.log_id));
  if (!mark) return {};
  RWAL_ASSIGN_OR_RETURN(SharedLsns shared_lsns, load_shared_lsns(archive, record.log_id, Lsn{UINT64_MAX}));
  shared_lsns.erase(record.log_id);
  record.related_branches.clear();
  for (const auto& [log_id, lsn] : shared_lsns) record.related_branches.push_back({log_id, lsn});
  return {};
}

void add_supersession(EpochRecord& record, const Supersession& supersession) {
  std::erase_if(record.supersessions,
                [&](const Supersession& other) { return other.log_id == supersession.log_id; });
  record.supersessions.push_back(supersession);
}

}  // namespace rwal
