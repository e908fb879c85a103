#include "simulation/log_checker.h"

#include <algorithm>

namespace rwal::simulation {
namespace {

void update_consumers(const ControlRecord& record, std::map<std::string, Lsn>& consumers) {
  if (const auto* checkpoint = std::get_if<CheckpointRecord>(&record)) {
    consumers[checkpoint->consumer] = checkpoint->lsn;
  } else if (const auto* removal = std::get_if<ConsumerRemovalRecord>(&record)) {
    consumers.erase(removal->consumer);
  }
}

}  // namespace

LogChecker::LogChecker(const std::map<std::string, std::string>& racks, bool has_archive,
                       HistoryChecker& history)
    : has_archive_(has_archive), history_(history) {
  BatchState* root = &batches_[{}];
  committed_.push_back(root);
  for (const auto& [node, rack] : racks)
    nodes_.emplace(node, NodeState{rack, 1U << nodes_.size(), root, root});
}

void LogChecker::record_submitted_command(const std::string& node, const StorageCommand& command) {
  NodeState& state = nodes_.at(node);
  require(!state.is_stop_expected || !holds_any_of<AppendBatch, TruncateLog>(command),
          "stop_rule: node={} changes its log", node);
  if (const auto* append = std::get_if<AppendBatch>(&command)) {
    state.submitted = &add_batch(*state.submitted, append->batch);
  } else if (const auto* truncation = std::get_if<TruncateLog>(&command)) {
    for (; state.submitted->end.batch_index > truncation->end.batch_index;
         state.submitted = state.submitted->parent) {
      state.submitted->holder_mask &= ~state.mask;
    }
    state.durable = &find_ancestor(*state.durable, truncation->end.batch_index);
  } else if (const auto* save = std::get_if<SaveSnapshot>(&command)) {
    const LogPosition& trimmed = save->snapshot.trimmed;
    BatchState& applied = get_batch(save->snapshot.applied.get_rank());
    commit_batch(node, applied);
    // The limit of each branch that contains the snapshot applies.
    Lsn max_lsn = trimmed_lsn_;
    if (lost_end_ != nullptr && is_prefix(applied, *lost_end_)) {
      const uint64_t index = applied.end.batch_index.value;
      const bool is_shared = index < committed_.size() && committed_[index] == &applied;
      max_lsn = is_shared ? std::min(trimmed_lsn_, lost_trimmed_lsn_) : lost_trimmed_lsn_;
    }
    require(are_commits_ignored_ || trimmed.lsn <= max_lsn,
            "retention: node={} recycles lsn={} above trimmed_lsn={}", node, trimmed.lsn, max_lsn);
    if (state.submitted->end.batch_index < trimmed.batch_index) {
      state.submitted = &get_batch(trimmed.get_rank());
      state.durable = &get_batch({});
    }
  }
}

void LogChecker::record_durable_end(const std::string& node, const LogPosition& end) {
  NodeState& state = nodes_.at(node);
  state.durable = &get_batch(end.get_rank());
  while (!is_prefix(*state.durable, *state.submitted)) state.durable = state.durable->parent;
  for (BatchState* batch = state.durable; batch != nullptr && (batch->holder_mask & state.mask) == 0;
       batch = batch->parent) {
    batch->holder_mask |= state.mask;
  }
}

void LogChecker::record_recovery(const std::string& node, const LogPosition& end, bool is_disk_intact) {
  NodeState& state = nodes_.at(node);
  state.submitted = &get_batch(end.get_rank());
  require(!is_disk_intact || is_prefix(*state.durable, *state.submitted),
          "recovery: node={} recovered epoch={} batch_index={} without its durable epoch={} batch_index={}",
          node, end.epoch, end.batch_index, state.durable->end.epoch, state.durable->end.batch_index);
  record_durable_end(node, end);
  state.fence_epoch = reserved_epoch_;
}

void LogChecker::record_sent_message(const std::string& node, const Message& message) {
  check_role(node, message);
  if (const auto* confirmed = std::get_if<CommitsConfirmed>(&message)) {
    for (const auto& [generation, run] : confirmed->runs)
      commit_lsn(node, run.first_lsn + run.commit_count - 1);
  } else if (const auto* opened = std::get_if<WriterOpened>(&message)) {
    commit_lsn(node, opened->end_lsn);
  } else if (const auto* read = std::get_if<ReadBatches>(&message)) {
    for (const Batch& batch : read->batches) commit_batch(node, get_batch(batch.get_end().get_rank()));
  } else if (const auto* stream = std::get_if<StreamBatches>(&message)) {
    commit_batch(node, find_ancestor(*nodes_.at(node).submitted, stream->commit_batch_index));
  } else if (const auto* response = std::get_if<Response>(&message)) {
    if (const auto* lsn = std::get_if<Lsn>(&response->body)) commit_lsn(node, *lsn);
    if (const auto* outcome = std::get_if<Outcome>(&response->body)) commit_lsn(node, outcome->lsn);
    if (std::holds_alternative<FormatUpgraded>(response->body)) commit_format_upgrade(node);
  }
}

void LogChecker::record_swap(const EpochRecord& previous, const EpochRecord& current) {
  require(current.reserved_epoch >= previous.reserved_epoch, "activation: reserved_epoch={} replaces {}",
          current.reserved_epoch, previous.reserved_epoch);
  reserved_epoch_ = current.reserved_epoch;
  if (current.active == previous.active) return;
  const ActiveEpoch active = current.active.value_or(ActiveEpoch{});
  require(active.epoch == previous.reserved_epoch && active.epoch > active_epoch_,
          "activation: epoch={} is activated at reserved_epoch={} active_epoch={}", active.epoch,
          previous.reserved_epoch, active_epoch_);
  active_epoch_ = active.epoch;
  BatchState& start = get_batch({active.epoch, active.start_batch_index});
  if (are_commits_lost_ && lost_end_ == nullptr) rewind_to_common_prefix(start);
  commit_batch(active.primary.node, start);
}

bool LogChecker::agrees_with_committed_log(const LogPosition& end) {
  const BatchState& ancestor = find_ancestor(get_batch(end.get_rank()), committed_.back()->end.batch_index);
  return &ancestor == committed_[ancestor.end.batch_index.value];
}

LogChecker::BatchState& LogChecker::find_ancestor(BatchState& batch, BatchIndex index) {
  BatchState* ancestor = &batch;
  while (ancestor->end.batch_index > index) ancestor = ancestor->parent;
  return *ancestor;
}

bool LogChecker::is_prefix(const BatchState& prefix, BatchState& batch) {
  return &find_ancestor(batch, prefix.end.batch_index) == &prefix;
}

LogChecker::BatchState& LogChecker::get_batch(Rank rank) {
  const auto batch = batches_.find(rank);
  require(batch != batches_.end(), "two_copies: no node has stored epoch={} batch_index={}", rank.first,
          rank.second);
  return batch->second;
}

LogChecker::BatchState& LogChecker::add_batch(BatchState& parent, const Batch& batch) {
  const LogPosition end = batch.get_end();
  require(batch.is_successor_of(parent.end), "one_order: epoch={} batch_index={} does not continue the log",
          end.epoch, end.batch_index);
  const auto [position, is_new] = batches_.try_emplace(end.get_rank(), BatchState{end, &parent});
  BatchState& state = position->second;
  require(state.end == end, "one_primary: two batches have epoch={} batch_index={}", end.epoch,
          end.batch_index);
  if (!is_new) return state;

  state.unix_time = Duration(batch.get_header().unix_time_ns);
  state.commit_batch_index = batch.get_header().commit_batch_index;
  if (!are_commits_ignored_) state.commits = list_commit_keys(batch);
  for (Entries entries = batch.get_entries(); !entries.empty();) {
    const Entry entry = consume_entry(entries);
    if (entry.is_control_record()) state.control_records.push_back(decode_control_record(entry).value());
  }
  return state;
}

void LogChecker::check_role(const std::string& node, const Message& message) {
  NodeState& state = nodes_.at(node);
  if (const auto* heartbeat = std::get_if<Heartbeat>(&message)) {
    require(heartbeat->role != Role::kStopped || state.is_stop_expected || are_stops_allowed_,
            "stop_rule: node={} stops although the design's assumptions hold", node);
    state.fence_epoch = std::max(state.fence_epoch, heartbeat->fence_epoch);
  } else if (const auto* fenced = std::get_if<Fenced>(&message)) {
    state.fence_epoch = std::max(state.fence_epoch, fenced->epoch);
  } else if (const auto* ack = std::get_if<StreamAck>(&message)) {
    require(ack->epoch >= state.fence_epoch, "fence: node={} acknowledges epoch={} after fence_epoch={}",
            node, ack->epoch, state.fence_epoch);
  } else if (holds_any_of<StartStream, StartRelay>(message)) {
    state.is_relaying = std::holds_alternative<StartRelay>(message);
  } else if (const auto* stream = std::get_if<StreamBatches>(&message);
             stream != nullptr && state.is_relaying) {
    for (const Batch& batch : stream->batches) {
      require(batch.get_index() <= stream->commit_batch_index,
              "relay: node={} relays batch_index={} above commit_batch_index={}", node, batch.get_index(),
              stream->commit_batch_index);
    }
  }
}

void LogChecker::commit_lsn(const std::string& node, Lsn lsn) {
  BatchState* batch = nodes_.at(node).submitted;
  require(lsn <= batch->end.lsn, "two_copies: node={} reports lsn={} beyond its log", node, lsn);
  while (batch->parent != nullptr && batch->parent->end.lsn >= lsn) batch = batch->parent;
  commit_batch(node, *batch);
}

void LogChecker::commit_format_upgrade(const std::string& node) {
  for (BatchState* batch = nodes_.at(node).submitted; batch != nullptr; batch = batch->parent) {
    for (const ControlRecord& record : batch->control_records) {
      if (std::holds_alternative<FormatVersionRecord>(record)) return commit_batch(node, *batch);
    }
  }
}

void LogChecker::commit_batch(std::string_view node, BatchState& batch) {
  if (are_commits_ignored_ || (lost_end_ != nullptr && is_prefix(batch, *lost_end_))) return;
  std::vector<const BatchState*> new_batches;
  const BatchState* ancestor = &batch;
  for (; ancestor->end.batch_index.value >= committed_.size(); ancestor = ancestor->parent) {
    new_batches.push_back(ancestor);
  }
  // Activation commits the new epoch's first batch, so this also rejects a fenced primary's confirmations.
  const BatchState* expected = committed_[ancestor->end.batch_index.value];
  require(ancestor == expected,
          "one_history: node={} commits batch_index={} of epoch={}, but that of epoch={} is committed", node,
          ancestor->end.batch_index, ancestor->end.epoch, expected->end.epoch);
  require(new_batches.empty() || batch.end.epoch == active_epoch_,
          "one_primary: node={} commits batch_index={} of epoch={} at active_epoch={}", node,
          batch.end.batch_index, batch.end.epoch, active_epoch_);
  std::reverse(new_batches.begin(), new_batches.end());
  for (const BatchState* new_batch : new_batches) {
    check_two_racks(node, *new_batch);
    committed_.push_back(new_batch);
    for (const ControlRecord& record : new_batch->control_records) apply_control_record(record);
    if (lost_end_ != nullptr) continue;
    for (const CommitKey key : new_batch->commits) history_.record_commit(key);
    TimeChecker::BatchTime time{.last_lsn = new_batch->end.lsn,
                                .unix_time = new_batch->unix_time,
                                .commit_batch_index = new_batch->commit_batch_index};
    for (const ControlRecord& record : new_batch->control_records) time.apply_record(record);
    if (commit_observer_) commit_observer_(time);
  }
}

void LogChecker::rewind_to_common_prefix(BatchState& batch) {
  lost_end_ = &get_batch(committed_.back()->end.get_rank());
  while (!is_prefix(*committed_.back(), batch)) committed_.pop_back();
  // `discarded_ranges_` stays: a spare and the archive still have the replaced trims and expiries.
  lost_trimmed_lsn_ = trimmed_lsn_;
  consumers_.clear();
  archived_lsn_ = trimmed_lsn_ = {};
  is_archive_overridden_ = false;
  for (const BatchState* kept_batch : committed_) {
    for (const ControlRecord& record : kept_batch->control_records) apply_control_record(record);
  }
}

void LogChecker::check_two_racks(std::string_view node, const BatchState& batch) const {
  std::string_view rack;
  for (const auto& [name, state] : nodes_) {
    if ((batch.holder_mask & state.mask) == 0) continue;
    if (!rack.empty() && rack != state.rack) return;
    rack = state.rack;
  }
  throw Violation(fmt::format("two_copies: node={} commits epoch={} batch_index={} with holder_mask={:b}",
                              node, batch.end.epoch, batch.end.batch_index, batch.holder_mask));
}

void LogChecker::apply_control_record(const ControlRecord& record) {
  update_consumers(record, consumers_);
  if (const auto* assignment = std::get_if<ConsumerOwnerRecord>(&record)) {
    if (lost_end_ == nullptr) changes_.record_committed_change(assignment->owner.certificate_name);
  } else if (const auto* archive = std::get_if<ArchiveRecord>(&record)) {
    archived_lsn_ = archive->end.lsn;
  } else if (const auto* rewind = std::get_if<ArchiveRewindRecord>(&record)) {
    archived_lsn_ = std::min(archived_lsn_, committed_.at(rewind->last_index.value)->end.lsn);
  } else if (const auto* expiry = std::get_if<ArchiveExpiryRecord>(&record)) {
    check_consumers_have_passed(expiry->end.position.lsn);
    discarded_ranges_.erase(discarded_ranges_.begin(),
                            discarded_ranges_.lower_bound(expiry->end.position.lsn));
    discarded_ranges_[expiry->end.position.lsn] = Lsn{1};
    apply_trim(expiry->end.position.lsn);
  } else if (const auto* change = std::get_if<ArchiveOverrideRecord>(&record)) {
    is_archive_overridden_ = change->is_enabled;
  } else if (const auto* trim = std::get_if<TrimRecord>(&record)) {
    apply_trim(trim->end.lsn);
  } else if (const auto* upgrade = std::get_if<FormatVersionRecord>(&record)) {
    format_version_ = upgrade->format_version;
  } else if (std::holds_alternative<EnginePrefixRecord>(record) ||
             std::holds_alternative<EngineConsumerRecord>(record)) {
    require(format_version_ >= kEngineFormatVersion, "format: engine record in a log with format_version={}",
            format_version_);
  }
  if (!has_archive_) check_consumers_have_passed(trimmed_lsn_);
}

void LogChecker::apply_trim(Lsn lsn) {
  if (const Lsn first_lsn = std::max(archived_lsn_, trimmed_lsn_) + 1; first_lsn <= lsn) {
    require((!has_archive_ || is_archive_overridden_) && !consumers_.empty(),
            "retention: trimmed_lsn={} with archived_lsn={} consumer_count={}", lsn, archived_lsn_,
            consumers_.size());
    check_consumers_have_passed(lsn);
    discarded_ranges_[lsn] = first_lsn;
  }
  trimmed_lsn_ = std::max(trimmed_lsn_, lsn);
}

void LogChecker::check_consumers_have_passed(Lsn trimmed_lsn) const {
  for (const auto& [consumer, lsn] : consumers_)
    require(trimmed_lsn <= lsn, "retention: trimmed_lsn={} exceeds lsn={} of consumer={}", trimmed_lsn, lsn,
            consumer);
}

BatchIndex LogChecker::get_highest_trim_index() const {
  BatchIndex index;
  for (const auto& [rank, batch] : batches_) {
    for (const ControlRecord& record : batch.control_records) {
      if (const auto* trim = std::get_if<TrimRecord>(&record)) index = std::max(index, trim->end.batch_index);
      if (const auto* expiry = std::get_if<ArchiveExpiryRecord>(&record))
        index = std::max(index, expiry->end.get_index());
    }
  }
  return index;
}

std::vector<LogPosition> LogChecker::list_recycled_batches() const {
  std::vector<LogPosition> ends;
  for (const BatchState* batch : committed_) {
    if (!batch->commits.empty() && batch->end.lsn <= trimmed_lsn_ && !is_discarded(batch->end.lsn))
      ends.push_back(batch->end);
  }
  return ends;
}

std::map<std::string, Lsn> LogChecker::replay_consumers(BatchIndex index) const {
  std::map<std::string, Lsn> consumers;
  for (const BatchState* batch : committed_) {
    if (batch->end.batch_index > index) break;
    for (const ControlRecord& record : batch->control_records) update_consumers(record, consumers);
  }
  return consumers;
}

bool LogChecker::is_discarded(Lsn lsn) const {
  const auto range = discarded_ranges_.lower_bound(lsn);
  return range != discarded_ranges_.end() && range->second <= lsn;
}

}  // namespace rwal::simulation
