#include "simulation/simulated_etcd.h"

#include "simulation/describe.h"

namespace rwal::simulation {

void SimulatedEtcd::submit_request(Process& process, std::optional<Swap> swap, ReplyCallback callback) {
  constexpr Duration kRequestTimeout = 500ms;
  Random& random = context_.random;
  const auto fail_after = [&](Duration delay) {
    process.post_event_after(
        delay, [callback] { callback(make_error(ErrorCode::kUnavailable, "etcd did not answer")); });
  };
  if (context_.get_time() < blocked_until_[process.get_host_index()]) {
    fail_after(random.draw_duration(latency_, kRequestTimeout));
    return;
  }

  Duration request_delay = random.draw_duration(latency_, 3 * latency_);
  Duration reply_delay = random.draw_duration(latency_, 3 * latency_);
  Duration timeout = kRequestTimeout;
  if (swap && random.draw_bool(fault_probability_)) {
    const bool is_late = random.draw_bool(0.5);
    context_.count_event(is_late ? "fault.late_swap" : "fault.unanswered_swap");
    (is_late ? request_delay : reply_delay) = random.draw_duration(20ms, 3 * kRequestTimeout);
    // A broken connection fails the request before its timeout.
    if (random.draw_bool(0.5)) timeout = random.draw_duration(latency_, kRequestTimeout);
  }
  const bool is_answered = request_delay + reply_delay < timeout;
  if (!is_answered) fail_after(timeout);
  context_.scheduler.schedule(request_delay, [this, &process, is_answered, reply_delay,
                                              swap = std::move(swap), callback = std::move(callback)] {
    const Result<MetadataReply> reply = apply_request(process.get_host_index(), swap);
    if (is_answered) process.post_event_after(reply_delay, [callback, reply] { callback(reply); });
  });
}

void SimulatedEtcd::overwrite_record(EpochRecord record) {
  record_ = std::move(record);
  is_deleted_ = false;
  ++revision_;
  if (context_.trace_sink) context_.trace("etcd stores revision={} {}", revision_, describe(record_));
}

void SimulatedEtcd::reserve_epoch(size_t host_index) {
  Swap swap{revision_, record_};
  swap.record.reserved_epoch = record_.reserved_epoch + 1;
  std::ignore = apply_request(host_index, swap);
}

void SimulatedEtcd::block_host(size_t host_index, Duration duration) {
  blocked_until_[host_index] = context_.get_time() + duration;
}

void SimulatedEtcd::heal() {
  blocked_until_.clear();
  fault_probability_ = 0;
}

Result<MetadataReply> SimulatedEtcd::apply_request(size_t host_index, const std::optional<Swap>& swap) {
  if (swap && is_read_only_) return make_error(ErrorCode::kNoSpace, "database space exceeded");
  if (is_deleted_) return make_error(ErrorCode::kNotFound, "etcd has no key");
  if (!swap || swap->expected_revision != revision_) return MetadataReply{record_, revision_, false};
  const EpochRecord previous = record_;
  overwrite_record(swap->record);
  for (const SwapObserver& observer : observers_) observer(host_index, previous, record_);
  return MetadataReply{record_, revision_, true};
}

}  // namespace rwal::simulation
