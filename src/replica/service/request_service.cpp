#include "replica/service/request_service.h"

#include <set>

#include "replica/log/names.h"
#include "replica/service/engine_registry.h"
#include "replica/service/expiry_guard.h"
#include "replica/service/format_upgrade.h"
#include "replica/service/writer_ownership.h"

namespace rwal {

void RequestService::handle_request(ConnectionId connection, const Request& request,
                                    const ClientHello& client, RequestExecutor execute) {
  if (const auto limit = sequencer_.check_deferral_limit(); !limit) {
    return network_.send(connection, Response{request.request_id, limit.error()});
  }
  pending_.emplace_back(connection, request.request_id);
  if (std::holds_alternative<GetCommitLsn>(request.body)) {
    sequencer_.defer_action([this] { answer_oldest_request(log_.get_committed_end().lsn); });
  } else if (std::holds_alternative<ListConsumers>(request.body)) {
    sequencer_.defer_action([this] { answer_oldest_request(log_.get_state().list_consumers()); });
  } else {
    if (!execute) execute = [&] { return execute_request(request.body, client); };
    sequencer_.defer_action([this, result = recorder_.apply_once(request, client, execute)] {
      answer_oldest_request(result ? *result : result.error());
    });
  }
}

void RequestService::fail_requests(const Error& reason) {
  while (!pending_.empty()) answer_oldest_request(reason);
}

void RequestService::answer_oldest_request(ResponseBody body) {
  const auto [connection, request_id] = pending_.front();
  pending_.pop_front();
  network_.send(connection, Response{request_id, std::move(body)});
}

Result<ResponseBody> RequestService::execute_request(const RequestBody& body, const ClientHello& client) {
  return std::visit(Overloaded{
                        [&](const ResolveCommit& request) { return resolve_commit(request); },
                        [&](const CheckPosition& request) { return check_position(request); },
                        [&](const TimeResetRecord& record) { return reset_time(record); },
                        [&](const AdvanceCheckpoint& request) { return advance_checkpoint(request, client); },
                        [&](const ConsumerOwnerRecord& record) { return ownership_.assign_owner(record); },
                        [&](const ListWriters&) { return list_writers(); },
                        [&](const GetEngineInfo& request) -> Result<ResponseBody> {
                          const LogState& tail = sequencer_.get_tail_state();
                          RWAL_ASSIGN_OR_RETURN(const std::string engine, select_engine(tail, request));
                          return create_engine_info(tail, engine, sequencer_.get_end_lsn());
                        },
                        [&](const WriterRemovalRecord& record) { return remove_writer(record); },
                        [&](const NodePurgeRecord& record) { return purge_node(record); },
                        [&](const ConsumerRemovalRecord& record) { return remove_consumer(record); },
                        [&](const ArchiveOverrideRecord& record) { return override_archive(record); },
                        [&](const ArchiveExpiryRecord& record) { return expire_archive(record); },
                        [&](const UpgradeFormat&) { return upgrade_format(); },
                        [&](const NodeRecord& record) { return change_node(record); },
                        [&](const auto&) -> Result<ResponseBody> {
                          return make_error(ErrorCode::kProtocolViolation, "request_type={} changes no state",
                                            body.index());
                        },
                    },
                    body);
}

Result<void> RequestService::check_log_id_is_named(LogId position_log_id, Lsn lsn) const {
  if (!options_.requires_position_log_id || position_log_id != LogId{} || lsn == Lsn{}) return {};
  // The message omits this log's log_id, because pasting that would defeat the check.
  return make_error(ErrorCode::kLogMismatch,
                    "lsn={} has no log_id, so it may belong to another log than log_name={}; pass the log_id "
                    "that came with the lsn, from get_log_id or --show-log-id, as log_id or --log-id",
                    lsn, options_.log_name);
}

Result<ResponseBody> RequestService::check_position(const CheckPosition& request) const {
  if (request.is_checkpoint)
    RWAL_RETURN_IF_ERROR(check_log_id_is_named(request.position_log_id, request.lsn));
  RWAL_RETURN_IF_ERROR(
      log_.get_state().lineage.check_position(options_.log_id, request.position_log_id, request.lsn));
  const Lsn commit_lsn = log_.get_committed_end().lsn;
  if (request.lsn <= commit_lsn) return ResponseBody{};
  return make_error(ErrorCode::kLogMismatch, "lsn={} is above commit_lsn={} of log_id={:016x}", request.lsn,
                    commit_lsn, options_.log_id);
}

Result<ResponseBody> RequestService::reset_time(const TimeResetRecord& record) {
  RWAL_RETURN_IF_ERROR(validate_name("reason", record.reason));
  RWAL_RETURN_IF_ERROR(sequencer_.reset_time(record));
  return ResponseBody{};
}

Result<ResponseBody> RequestService::resolve_commit(const ResolveCommit& request) {
  const CommitId& commit_id = request.commit_id;
  const Result<void> fork_check =
      log_.get_state().lineage.check_absent_commit(options_.log_id, request.position_log_id, commit_id);
  const Generation* generation = sequencer_.get_tail_state().writers.find_generation(commit_id.generation);
  if (generation != nullptr && generation->writer_id == commit_id.writer_id) {
    if (const auto lsn = generation->find_lsn(commit_id.sequence))
      return Outcome{OutcomeKind::kConfirmed, *lsn};
    if (const uint64_t last_sequence = generation->last_sequence; commit_id.sequence > last_sequence) {
      if (generation->was_open_at_fork) RWAL_RETURN_IF_ERROR(fork_check);
      if (!generation->is_closed) {
        RWAL_RETURN_IF_ERROR(append_record(WriterCloseRecord{commit_id.generation}, SpaceClass::kResolution));
      }
      return Outcome{
          .kind = OutcomeKind::kRefused,
          .reason = format_error(ErrorCode::kGenerationClosed, "generation={} ended at sequence={}",
                                 commit_id.generation, last_sequence)};
    }
  } else {
    RWAL_RETURN_IF_ERROR(fork_check);
  }
  return Outcome{
      .kind = OutcomeKind::kUnknown,
      .commit_id = commit_id,
      .reason = format_error(ErrorCode::kExpired, "the log keeps no state for generation={} sequence={}",
                             commit_id.generation, commit_id.sequence)};
}

Result<ResponseBody> RequestService::advance_checkpoint(const AdvanceCheckpoint& request,
                                                        const ClientHello& client) {
  const LogState& tail = sequencer_.get_tail_state();

  const std::string& name = request.checkpoint.consumer;
  const Lsn lsn = request.checkpoint.lsn;
  RWAL_RETURN_IF_ERROR(validate_table_key("consumer", name, tail.consumers));
  if (!request.writer_name.empty()) {
    RWAL_RETURN_IF_ERROR(validate_name_size("writer", request.writer_name));
    RWAL_RETURN_IF_ERROR(tail.writers.check_name_holder(request.writer_name, request.writer_id));
  }
  RWAL_RETURN_IF_ERROR(check_log_id_is_named(request.position_log_id, lsn));
  RWAL_RETURN_IF_ERROR(tail.lineage.check_position(options_.log_id, request.position_log_id, lsn));
  RWAL_ASSIGN_OR_RETURN(const auto adoption, plan_consumer_adoption(tail, request));
  if (!request.engine.empty())
    RWAL_RETURN_IF_ERROR(authorize_instance(options_, tail, request.engine, client));
  RWAL_RETURN_IF_ERROR(ownership_.authorize_checkpoint(request, client));
  RWAL_ASSIGN_OR_RETURN(const auto first_period,
                        plan_first_period(tail, request, sequencer_.get_end_lsn() + 1));
  if (const Lsn commit_lsn = log_.get_committed_end().lsn; lsn > commit_lsn) {
    return make_error(ErrorCode::kInvalidArgument, "checkpoint lsn={} is above commit_lsn={}", lsn,
                      commit_lsn);
  }
  const auto consumer = tail.consumers.find(name);
  const bool is_new = consumer == tail.consumers.end();
  const Lsn old_lsn = is_new ? Lsn{} : consumer->second;
  if (lsn < old_lsn && request.engine.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "checkpoint lsn={} is below lsn={} of consumer={}", lsn,
                      old_lsn, name);
  }
  if (is_new) RWAL_RETURN_IF_ERROR(retention_.check_new_consumer(tail, lsn));
  const auto get_released_lsn = [&] { return std::max(retention_.get_released_lsn(tail), tail.trimmed.lsn); };
  const Lsn previous_released_lsn = get_released_lsn();
  if (is_new || lsn > old_lsn) {
    const bool is_release = (!is_new || tail.consumers.empty()) && sequencer_.is_segment_passed(old_lsn, lsn);
    RWAL_RETURN_IF_ERROR(append_checkpoint(request.checkpoint, adoption,
                                           is_release ? SpaceClass::kRelease : SpaceClass::kCheckpoint));
    ownership_.record_owner(request, client.sender);
  } else {
    const bool is_rewound = lsn < old_lsn && request.may_rewind && retention_.check_new_consumer(tail, lsn) &&
                            append_checkpoint(request.checkpoint, adoption, SpaceClass::kRecovery);
    // The instance cannot start, and so cannot release a full log, without this record.
    if ((adoption || first_period) && !is_rewound)
      RWAL_RETURN_IF_ERROR(append_checkpoint({name, old_lsn}, adoption, SpaceClass::kRelease));
    // A node of release 0.3 has dropped the range. If the record is refused, the host repeats the request.
    if (lsn == old_lsn && request.checkpoint.skipped_range && !tail.engines.skipped_ranges.contains(name))
      std::ignore = append_checkpoint(request.checkpoint, std::nullopt, SpaceClass::kCheckpoint);
  }
  if (first_period) sequencer_.attach_record(*first_period);
  return CheckpointAdvanced{previous_released_lsn, get_released_lsn()};
}

Result<void> RequestService::append_checkpoint(CheckpointRecord record,
                                               const std::optional<EngineConsumerRecord>& adoption,
                                               SpaceClass space_class) {
  const bool has_engine_records = sequencer_.get_tail_state().format_version >= kEngineFormatVersion;
  record.engine = adoption && !has_engine_records ? std::optional(adoption->engine) : std::nullopt;
  RWAL_RETURN_IF_ERROR(append_record(record, space_class));
  if (adoption && has_engine_records) sequencer_.attach_record(*adoption);
  return {};
}

Result<ResponseBody> RequestService::remove_consumer(const ConsumerRemovalRecord& record) {
  RWAL_RETURN_IF_ERROR(check_key_exists("consumer", record.consumer, sequencer_.get_tail_state().consumers));
  if (record.stalled_lsn)
    RWAL_RETURN_IF_ERROR(check_eviction(sequencer_.get_tail_state(), record.consumer, *record.stalled_lsn));
  ownership_.clear_denials(record.consumer);
  return append_record(record, SpaceClass::kRelease);
}

Result<ResponseBody> RequestService::list_writers() const {
  std::vector<WriterName> writers;
  for (const auto& [name, holder] : sequencer_.get_tail_state().writers.names)
    writers.push_back({name, holder.writer_id});
  return writers;
}

Result<ResponseBody> RequestService::remove_writer(const WriterRemovalRecord& record) {
  RWAL_RETURN_IF_ERROR(check_key_exists("writer", record.name, sequencer_.get_tail_state().writers.names));
  return append_record(record, SpaceClass::kRecovery);
}

Result<ResponseBody> RequestService::purge_node(const NodePurgeRecord& record) {
  RWAL_RETURN_IF_ERROR(validate_name("node", record.node));
  if (!sequencer_.get_tail_state().is_node_removed(record.node))
    return make_error(ErrorCode::kNotFound, "node={} is not a removed node", record.node);
  if (record.node == options_.node || peers_.get_peers().contains(record.node))
    return make_error(ErrorCode::kUnavailable, "node={} has not handed its role over yet", record.node);
  return append_record(record, SpaceClass::kRecovery);
}

Result<ResponseBody> RequestService::expire_archive(const ArchiveExpiryRecord& record) {
  RWAL_RETURN_IF_ERROR(retention_.check_expiry(sequencer_.get_tail_state(), record.end));
  RWAL_RETURN_IF_ERROR(check_archive_retention(log_.get_state(), record.end, options_.min_archive_retention,
                                               sequencer_.get_clock().compute_majority_time().unix_time));
  return append_record(record, SpaceClass::kRecovery);
}

Result<ResponseBody> RequestService::override_archive(const ArchiveOverrideRecord& record) {
  if (!record.reason.empty()) RWAL_RETURN_IF_ERROR(validate_name("reason", record.reason));
  if (record.is_enabled == sequencer_.get_tail_state().is_archive_overridden) return ResponseBody{};
  return append_record(record, record.is_enabled ? SpaceClass::kRelease : SpaceClass::kRecovery);
}

namespace {

bool can_flush(const Peer* peer) {
  return peer != nullptr && !peer->state.disk.is_stalled && peer->state.role != Role::kStopped;
}

}  // namespace

Result<ResponseBody> RequestService::change_node(NodeRecord record) {
  const LogState& tail = sequencer_.get_tail_state();
  RWAL_RETURN_IF_ERROR(validate_table_key("node", record.node, tail.nodes));
  if (record.is_removed) {
    if (tail.is_node_removed(record.node)) return ResponseBody{};
    record.address = tail.nodes.contains(record.node) ? tail.nodes.at(record.node).address : "";
    std::set<std::string> remaining_racks;
    for (const auto& [node, address] : peers_.list_addresses()) {
      const Peer* peer = peers_.find_connected_peer(node);
      if (node == record.node) {
        record.address = address;
      } else if (!tail.is_node_removed(node) && (can_flush(peer) || node == options_.node)) {
        remaining_racks.insert(peer != nullptr ? peer->rack : options_.rack);
      }
    }
    if (record.address.empty())
      return make_error(ErrorCode::kNotFound, "node={} does not exist", record.node);
    if (remaining_racks.size() < 2) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "removing node={} leaves running nodes with working disks in rack_count={}, expected at least 2",
          record.node, remaining_racks.size());
    }
  }
  RWAL_RETURN_IF_ERROR(validate_name("address", record.address));
  return append_record(record, SpaceClass::kRecovery);
}

Result<ResponseBody> RequestService::upgrade_format() {
  const LogState& tail = sequencer_.get_tail_state();
  RWAL_ASSIGN_OR_RETURN(
      FormatUpgraded upgrade,
      plan_format_upgrade(tail.format_version, list_format_support(options_.node, peers_, tail)));
  if (upgrade.version > upgrade.previous_version)
    RWAL_RETURN_IF_ERROR(append_record(FormatVersionRecord{upgrade.version}, SpaceClass::kRecovery));
  return upgrade;
}

Result<ResponseBody> RequestService::append_record(const ControlRecord& record, SpaceClass space_class) {
  RWAL_RETURN_IF_ERROR(sequencer_.append_record(record, space_class));
  return ResponseBody{};
}

}  // namespace rwal
