#include "simulation/simulated_etcd.h"

#include "simulation/describe.h"

namespace rwal::simulation {

void SimulatedEtcd::execute_operations(Process& process, std::vector<RecordOperation> operations,
                                       std::function<void(const RecordResults&)> callback) {
  const bool is_write = std::ranges::any_of(
      operations, [](const RecordOperation& operation) { return operation.swap.has_value(); });
  const auto fail = [callback, count = operations.size()](const Error& error) {
    callback(RecordResults(count, make_error(error)));
  };
  submit_request(
      process, is_write,
      [this, host_index = process.get_host_index(), operations = std::move(operations),
       callback = std::move(callback)]() -> Action {
        RecordResults results;
        for (const RecordOperation& operation : operations)
          results.push_back(apply_operation(host_index, operation));
        return [callback, results] { callback(results); };
      },
      fail);
}

void SimulatedEtcd::poll_records(Process& process, RecordPoll poll,
                                 std::function<void(const Result<RecordChanges>&)> callback) {
  const bool is_write = poll.probes_write;
  const auto fail = [callback](const Error& error) { callback(make_error(error)); };
  submit_request(
      process, is_write,
      [this, poll = std::move(poll), callback = std::move(callback)]() -> Action {
        RecordChanges changes{apply_operation(0, {poll.record_name}), {revision_}};
        if (poll.cursor) {
          changes.is_incomplete = deletion_revision_ > poll.cursor->revision;
          for (const auto& [record_name, entry] : entries_) {
            if (entry.revision > poll.cursor->revision) changes.revisions[record_name] = entry.revision;
          }
        }
        return [callback, changes] { callback(changes); };
      },
      fail);
}

void SimulatedEtcd::submit_request(Process& process, bool is_write, std::function<Action()> apply,
                                   const std::function<void(const Error&)>& fail) {
  ++request_count_;
  const Duration request_timeout = std::max<Duration>(500ms, 7 * latency_);
  Random& random = context_.random;
  const auto fail_after = [&](Duration delay) {
    process.post_event_after(delay, [fail] { fail({ErrorCode::kUnavailable, "etcd did not answer"}); });
  };
  if (context_.get_time() < blocked_until_[process.get_host_index()]) {
    fail_after(random.draw_duration(latency_, request_timeout));
    return;
  }

  Duration request_delay = random.draw_duration(latency_, 3 * latency_);
  Duration reply_delay = random.draw_duration(latency_, 3 * latency_);
  Duration timeout = request_timeout;
  if (is_write && random.draw_bool(fault_probability_)) {
    const bool is_late = random.draw_bool(0.5);
    context_.count_event(is_late ? "fault.late_swap" : "fault.unanswered_swap");
    (is_late ? request_delay : reply_delay) = random.draw_duration(20ms, 3 * request_timeout);
    // A broken connection fails the request before its timeout.
    if (random.draw_bool(0.5)) timeout = random.draw_duration(latency_, request_timeout);
  }
  const bool is_answered = request_delay + reply_delay < timeout;
  if (!is_answered) fail_after(timeout);
  context_.scheduler.schedule(request_delay, [=, this, &process, apply = std::move(apply)] {
    const Action answer = is_write && is_read_only_
                              ? [fail] { fail({ErrorCode::kNoSpace, "database space exceeded"}); }
                              : apply();
    if (is_answered) process.post_event_after(reply_delay, answer);
  });
}

void SimulatedEtcd::store_record(const std::string& record_name, const EpochRecord& record) {
  Entry& entry = entries_[record_name];
  entry.record = record;
  entry.is_deleted = false;
  entry.revision = ++revision_;
  // Stands for the stored value, which has a random write_id.
  entry.record.stored_json = std::to_string(revision_);
  if (context_.trace_sink)
    context_.trace("etcd stores {} revision={} {}", record_name, revision_, describe(record));
}

void SimulatedEtcd::reserve_epoch(size_t host_index) {
  if (is_read_only_) return;
  RecordSwap swap{entries_.at(initial_name_).revision, get_record()};
  swap.record.reserved_epoch = swap.record.reserved_epoch + 1;
  std::ignore = apply_operation(host_index, {initial_name_, swap});
}

void SimulatedEtcd::block_host(size_t host_index, Duration duration) {
  blocked_until_[host_index] = context_.get_time() + duration;
}

void SimulatedEtcd::heal() {
  blocked_until_.clear();
  fault_probability_ = 0;
}

Result<MetadataReply> SimulatedEtcd::apply_operation(size_t host_index, const RecordOperation& operation) {
  const auto found = entries_.find(operation.record_name);
  if (found == entries_.end() || found->second.is_deleted)
    return make_error(ErrorCode::kNotFound, "etcd has no key");
  const Entry& entry = found->second;
  const std::optional<RecordSwap>& swap = operation.swap;
  const bool is_swapped =
      swap && (swap->expected_record ? swap->expected_record->stored_json == entry.record.stored_json
                                     : swap->expected_revision == entry.revision);
  if (is_swapped) {
    const EpochRecord previous = entry.record;
    store_record(operation.record_name, swap->record);
    for (const SwapObserver& observer : entry.observers) observer(host_index, previous, entry.record);
  }
  return MetadataReply{entry.record, entry.revision, is_swapped};
}

}  // namespace rwal::simulation
