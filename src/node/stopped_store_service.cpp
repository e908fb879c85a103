#include "node/stopped_store_service.h"

#include <algorithm>

#include "replica/log/log_state.h"

namespace rwal {
namespace {

/// A store is closed after this time without a call or without progress.
constexpr Duration kStoreSessionTimeout = std::chrono::seconds(20);

/// Returns the commands that store `bytes` after `end`, and advances `end`.
Result<std::vector<StorageCommand>> decode_draft_bytes(SharedBytes bytes, bool is_snapshot,
                                                       LogPosition& end) {
  std::vector<StorageCommand> commands;
  if (is_snapshot) {
    RWAL_ASSIGN_OR_RETURN(const LogState state, decode_log_state(bytes));
    if (end != LogPosition{} || state.trimmed == LogPosition{} ||
        state.trimmed.batch_index > state.end.batch_index) {
      return make_error(ErrorCode::kInvalidArgument,
                        "a snapshot with trimmed batch_index={} cannot follow batch_index={}",
                        state.trimmed.batch_index, end.batch_index);
    }
    end = state.trimmed;
    commands.emplace_back(SaveSnapshot{{state.end, state.trimmed, std::move(bytes)}});
    return commands;
  }
  LogPosition position = end;
  while (!bytes.empty()) {
    RWAL_ASSIGN_OR_RETURN(const Batch batch, Batch::consume(bytes));
    if (!batch.is_successor_of(position)) {
      return make_error(ErrorCode::kInvalidArgument, "batch_index={} does not continue batch_index={}",
                        batch.get_index(), position.batch_index);
    }
    position = batch.get_end();
    commands.emplace_back(AppendBatch{batch});
  }
  end = position;
  return commands;
}

}  // namespace

void StoppedStoreService::start_call(const ListRunningReplicas& request, Responder respond) {
  if (context_.environment.catalog == nullptr || context_.environment.volume == nullptr)
    return respond(RunningReplicas{});
  tracker_.submit_request({}, [this, request, respond = std::move(respond)](const CatalogResult& result) {
    std::set<LogId> log_ids;
    const auto add_log = [&](const std::string& log_name, LogId log_id) {
      if (request.log_name.empty() || request.log_name == log_name) log_ids.insert(log_id);
    };
    for (const auto& [id, hosted] : context_.replicas.get_replicas())
      add_log(hosted->get_log_name(), hosted->get_log_id());
    for (const auto& [log_name, log] : context_.catalog->logs) {
      // After a restart, the node may have only its stored catalog.
      if ((log.has_replica(context_.options.node) || launcher_.has_store(log.log_id)) &&
          !(log.is_stopped_on(context_.options.node) && result.is_stored))
        add_log(log.log_name, log.log_id);
    }
    if (context_.catalog->generation == 0) {
      for (const CatalogLog& log : context_.environment.volume->get_initial_contents().logs)
        add_log(log.log_name, log.log_id);
    }
    respond(RunningReplicas{{log_ids.begin(), log_ids.end()}});
  });
}

void StoppedStoreService::start_call(const ReadStoppedReplica& request, Responder respond) {
  submit_call({request.log_name, request.log_id}, {request, std::move(respond)});
}

void StoppedStoreService::start_call(const WriteDraft& request, Responder respond) {
  submit_call({request.log_name, request.log_id, {request.log_budget}}, {request, std::move(respond)});
}

void StoppedStoreService::delete_orphan(const DeleteLog& request, Responder respond) {
  tracker_.read_catalog([this, request, respond = std::move(respond)](Result<void> status) {
    if (status) status = tracker_.check_catalog_current();
    if (status) status = launcher_.delete_orphan(request.log_name, request.log_id);
    respond(status ? ResponseBody(LogLocations{}) : status.error());
  });
}

void StoppedStoreService::submit_call(const CatalogLog& log, const Call& call) {
  const bool is_draft = std::holds_alternative<WriteDraft>(call.request);
  const auto enqueue_call = [this, log_id = log.log_id, is_draft, call] {
    if (is_draft != draft_names_.contains(log_id)) {
      return call.respond(format_error(ErrorCode::kInvalidArgument, "log_id={:016x} is {} draft", log_id,
                                       is_draft ? "no" : "a"));
    }
    Session& session = *find_session(log_id);
    session.calls.push_back(call);
    execute_calls(session);
  };
  if (find_session(log.log_id) != nullptr) return enqueue_call();
  if (context_.environment.catalog == nullptr || context_.environment.volume == nullptr)
    return call.respond(format_error(ErrorCode::kNotFound, "node={} has no volume", context_.options.node));
  tracker_.submit_request({}, [=, this, respond = call.respond](const CatalogResult& result) {
    Result<void> status = result.read_status;
    if (status && !result.is_stored)
      status = make_error({ErrorCode::kIoError, "the data directory lacks the current catalog"});
    if (status && find_session(log.log_id) == nullptr) status = open_store(log, is_draft);
    if (status) return enqueue_call();
    respond(format_error(status.error().code, "node={}: {}", context_.options.node, status.error().message));
  });
}

Result<void> StoppedStoreService::open_store(const CatalogLog& log, bool is_draft) {
  const CatalogLog* entry = context_.catalog->find_log(log.log_name, log.log_id);
  const bool is_new_draft = is_draft && !draft_names_.contains(log.log_id);
  if (!is_draft && (entry == nullptr || !launcher_.has_store(log.log_id))) {
    return make_error(ErrorCode::kNotFound, "it has no replica of log_name={} with log_id={:016x}",
                      log.log_name, log.log_id);
  }
  if (is_draft && (entry != nullptr || (is_new_draft && launcher_.has_store(log.log_id))))
    return make_error(ErrorCode::kAlreadyExists, "log_id={:016x} exists", log.log_id);
  if (context_.catalog->generation == 0 || !is_store_stopped(log.log_name, log.log_id) ||
      !launcher_.acquire_store(log.log_id))
    return make_error(ErrorCode::kUnavailable, "log_name={} is not stopped", log.log_name);
  if (is_new_draft) {
    std::erase_if(draft_names_, [&](const auto& draft) {
      if (draft.second != log.log_name || context_.catalog->find_log(draft.second, draft.first) != nullptr)
        return false;
      const auto session =
          std::ranges::find(sessions_, draft.first, [](const auto& other) { return other.second.log_id; });
      if (session != sessions_.end() && session->second.store)
        close_store(session->first, {ErrorCode::kAlreadyExists, "a later command has replaced this draft"});
      return launcher_.discard_store(draft.first);
    });
    draft_names_[log.log_id] = log.log_name;
  }
  const ReplicaId id = context_.replicas.allocate_id();
  Session& session = sessions_[id];
  session.log_name = log.log_name;
  session.log_id = log.log_id;
  session.port = &context_.environment.volume->add_store(id);
  context_.environment.volume->open_store(id, is_draft ? log : *entry, session);
  return {};
}

StoppedStoreService::Session* StoppedStoreService::find_session(LogId log_id) {
  const auto entry =
      std::ranges::find(sessions_, log_id, [](const auto& session) { return session.second.log_id; });
  return entry == sessions_.end() ? nullptr : &entry->second;
}

bool StoppedStoreService::is_store_stopped(const std::string& log_name, LogId log_id) const {
  const auto entry = context_.catalog->logs.find(log_name);
  return !context_.catalog->tombstones.contains(log_id) &&
         (entry == context_.catalog->logs.end() || entry->second.is_stopped());
}

bool StoppedStoreService::handle_store_opened(ReplicaId id, const Result<OpenedStore>& store) {
  const auto entry = sessions_.find(id);
  if (entry == sessions_.end()) return false;
  Session& session = entry->second;
  if (!store) {
    close_store(id, store.error());
    return true;
  }
  session.store = *store;
  session.end = store->state.durable_end;
  execute_calls(session);
  if (!is_store_stopped(session.log_name, session.log_id)) handle_catalog();
  return true;
}

void StoppedStoreService::execute_calls(Session& session) {
  while (session.store && session.pending_operation_count == 0 && !session.calls.empty()) {
    session.expiry_time = context_.now + kStoreSessionTimeout;
    Result<StoppedReplicaPart> part = std::visit(
        [&](const auto& request) { return execute_call(session, request); }, session.calls.front().request);
    if (session.pending_operation_count > 0) return;
    finish_call(session, part ? ResponseBody(std::move(*part)) : part.error());
  }
}

Result<StoppedReplicaPart> StoppedStoreService::execute_call(Session& session,
                                                             const ReadStoppedReplica& request) {
  if (request.start_index == BatchIndex{}) {
    return StoppedReplicaPart{session.end, std::string(session.snapshot_state.view()),
                              session.store->state.segment_ends, session.store->tail_damage.has_value()};
  }
  session.pending_operation_count = 1;
  session.port->read_batches(/*read_id=*/0, {request.start_index, kMiB});
  return {};
}

Result<StoppedReplicaPart> StoppedStoreService::execute_call(Session& session, const WriteDraft& request) {
  const uint64_t free_bytes = session.store->state.free_bytes;
  // Control records can take a log beyond its budget.
  if (session.store->state.durable_end == LogPosition{} && request.log_bytes > free_bytes + free_bytes / 20) {
    return make_error(ErrorCode::kNoSpace,
                      "the new log needs byte_count={}, but the node has only free_bytes={} for it; raise "
                      "the log's --budget, or node_budget",
                      request.log_bytes, free_bytes);
  }
  if (request.offset != session.received_bytes.size() ||
      request.offset + request.bytes.size() > kMaxDraftWriteBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the draft has offset={}, expected {} and at most {} bytes", request.offset,
                      session.received_bytes.size(), kMaxDraftWriteBytes);
  }
  session.received_bytes += request.bytes;
  if (request.has_more) return StoppedReplicaPart{};
  RWAL_ASSIGN_OR_RETURN(std::vector<StorageCommand> commands,
                        decode_draft_bytes(SharedBytes(std::exchange(session.received_bytes, {})),
                                           request.is_snapshot, session.end));
  session.pending_operation_count = commands.size();
  for (StorageCommand& command : commands) session.port->submit_command(std::move(command));
  return StoppedReplicaPart{session.end};
}

void StoppedStoreService::handle_store_progress(ReplicaId id, uint64_t command_count) {
  const auto entry = sessions_.find(id);
  if (entry == sessions_.end() || command_count == 0) return;
  Session& session = entry->second;
  session.pending_operation_count -= command_count;
  if (session.pending_operation_count > 0) return;
  finish_call(session, StoppedReplicaPart{session.end});
  execute_calls(session);
}

void StoppedStoreService::handle_read_result(ReplicaId id, const Result<std::vector<Batch>>& batches) {
  const auto entry = sessions_.find(id);
  if (entry == sessions_.end()) return;
  Session& session = entry->second;
  session.pending_operation_count = 0;
  StoppedReplicaPart part{session.end};
  for (const Batch& batch : batches.value_or(std::vector<Batch>{})) part.bytes += batch.get_bytes().view();
  finish_call(session, batches ? ResponseBody(std::move(part)) : batches.error());
  execute_calls(session);
}

void StoppedStoreService::finish_call(Session& session, ResponseBody body) {
  session.expiry_time = context_.now + kStoreSessionTimeout;
  session.calls.front().respond(std::move(body));
  session.calls.pop_front();
}

void StoppedStoreService::close_store(ReplicaId id, const Error& reason) {
  auto entry = sessions_.extract(id);
  Session& session = entry.mapped();
  while (!session.calls.empty()) finish_call(session, reason);
  context_.environment.volume->close_store(id);
  launcher_.resume_replica(session.log_id);
}

void StoppedStoreService::handle_catalog() {
  if (context_.environment.volume == nullptr) return;
  if (!std::exchange(has_volume_contents_, true)) {
    // A replica replaces the description of its store before it writes.
    for (const CatalogLog& log : context_.environment.volume->get_initial_contents().logs) {
      if (log.replicas.empty()) draft_names_[log.log_id] = log.log_name;
    }
  }
  for (auto entry = sessions_.begin(); entry != sessions_.end();) {
    const auto& [id, session] = *entry++;
    if (session.store && !is_store_stopped(session.log_name, session.log_id))
      close_store(ReplicaId{id}, format_error(ErrorCode::kUnavailable, "log_name={} is not stopped any more",
                                              session.log_name));
  }
  delete_obsolete_drafts();
}

void StoppedStoreService::delete_obsolete_drafts() {
  std::erase_if(draft_names_, [&](const auto& draft) {
    const auto& [log_id, log_name] = draft;
    if (context_.catalog->find_log(log_name, log_id) != nullptr) return true;
    return !is_store_stopped(log_name, log_id) && launcher_.discard_store(log_id);
  });
}

void StoppedStoreService::advance() {
  for (auto entry = sessions_.begin(); entry != sessions_.end();) {
    const auto& [id, session] = *entry++;
    if (context_.now < session.expiry_time) continue;
    close_store(ReplicaId{id},
                format_error(ErrorCode::kUnavailable, "the volume of node={} is stalled or full",
                             context_.options.node));
  }
}

TimePoint StoppedStoreService::get_next_deadline() const {
  TimePoint deadline = TimePoint::max();
  for (const auto& [id, session] : sessions_) deadline = std::min(deadline, session.expiry_time);
  return deadline;
}

}  // namespace rwal
