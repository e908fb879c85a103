#include "node/metadata_batcher.h"

#include <algorithm>

namespace rwal {
namespace {

/// Bounds how long a superseded pair that reaches etcd continues to confirm commits.
constexpr Duration kPollInterval = std::chrono::seconds(1);
/// Each probe costs every etcd member one flush.
constexpr Duration kWriteProbeInterval = std::chrono::seconds(3);
/// An epoch change makes two requests, so it then takes over a second.
constexpr Duration kSlowPollDuration = std::chrono::milliseconds(500);
/// An election or a silent endpoint delays one poll.
constexpr uint64_t kMinSlowPollCount = 2;
/// Most of a larger request's time is spent on JSON, for which each lane has its own thread here and in etcd.
constexpr size_t kMinSplitOperationCount = 16;

bool are_replies_equal(const Result<MetadataReply>& left, const Result<MetadataReply>& right) {
  if (!left || !right) return !left && !right && left.error().code == right.error().code;
  return left->revision == right->revision && left->record == right->record;
}

/// Returns true if `reply` describes the stored value or its absence, and not a failed request.
bool is_reply_conclusive(const Result<MetadataReply>& reply) {
  return reply || reply.error().code == ErrorCode::kNotFound ||
         reply.error().code == ErrorCode::kCorruption || reply.error().code == ErrorCode::kUnsupportedVersion;
}

}  // namespace

class MetadataBatcher::Port final : public MetadataPort {
 public:
  Port(MetadataBatcher& batcher, ReplicaId id, const ReplicaOptions& options)
      : replica(id),
        record_name(options.record_name.empty() ? options.log_name : options.record_name),
        batcher_(batcher),
        log_id_(options.log_id) {}
  Port(const Port&) = delete;
  Port& operator=(const Port&) = delete;
  ~Port() override {
    batcher_.ports_.erase(replica);
    batcher_.queued_requests_.erase(replica);
    batcher_.queued_checks_.erase(replica);
  }

  void read_record(uint64_t id) override { queue_request(id, std::nullopt); }
  void swap_record(uint64_t id, RecordSwap record_swap) override {
    queue_request(id, std::move(record_swap));
  }
  void check_record() override {
    check_id = ++batcher_.last_check_id_;
    checked_reply.reset();
    batcher_.ports_[replica] = this;
    batcher_.queued_checks_.insert(replica);
  }
  void read_archive_mark() override { batcher_.store_.read_archive_mark(replica, log_id_); }
  void set_priority(uint64_t value) override { priority = value; }
  [[nodiscard]] std::optional<Duration> find_slow_response_time() const override {
    return batcher_.slow_poll_count_ >= kMinSlowPollCount ? std::optional(batcher_.poll_duration_)
                                                          : std::nullopt;
  }

  /// Returns true if the record may differ from the result of the last check, or of the pending one.
  [[nodiscard]] bool needs_check(const RecordChanges& changes, bool is_polled) const {
    if (is_polled) return checked_reply && !are_replies_equal(*checked_reply, changes.reply);
    if (changes.is_incomplete || (checked_reply && !is_reply_conclusive(*checked_reply))) return true;
    const auto change = changes.revisions.find(record_name);
    if (change == changes.revisions.end()) return false;
    return !checked_reply || !*checked_reply || (*checked_reply)->revision != change->second;
  }

  const ReplicaId replica;
  const std::string record_name;
  uint64_t priority = 0;
  uint64_t request_id = 0;
  std::optional<RecordSwap> swap;
  uint64_t check_id = 0;                               ///< Zero unless a check is pending.
  std::optional<Result<MetadataReply>> checked_reply;  ///< Absent while a check is pending.

 private:
  void queue_request(uint64_t id, std::optional<RecordSwap> record_swap) {
    request_id = id;
    swap = std::move(record_swap);
    batcher_.ports_[replica] = this;
    batcher_.queued_requests_.insert(replica);
  }

  MetadataBatcher& batcher_;
  const LogId log_id_;
};

std::unique_ptr<MetadataPort> MetadataBatcher::open_port(ReplicaId replica, const ReplicaOptions& options) {
  return std::make_unique<Port>(*this, replica, options);
}

void MetadataBatcher::dispatch_requests() {
  if (!queued_requests_.empty()) dispatch_epoch_requests();
  if (!is_check_lane_idle() || ports_.empty()) return;
  if (now_ >= poll_time_) return start_poll();
  // Only a write probe clears an error: a read also succeeds while etcd refuses writes.
  if (!queued_checks_.empty() && !poll_error_)
    send_batch(kRecordCheckLane, list_ports(queued_checks_), kMaxRecordOperationCount);
}

void MetadataBatcher::dispatch_epoch_requests() {
  size_t idle_count = std::ranges::count_if(std::span(lanes_).first(kHeavyLogLane),
                                            [](const auto& lane) { return lane.empty(); });
  if (lanes_[kHeavyLogLane].empty()) {
    std::vector<Port*> queue = list_due_requests();
    std::erase_if(queue, [](const Port* port) { return port->priority < kMinHeavyLogBytesPerSecond; });
    if (!queue.empty()) send_batch(kHeavyLogLane, queue, kMinSplitOperationCount);
  }
  for (size_t lane = 0; lane < kHeavyLogLane; ++lane) {
    if (!lanes_[lane].empty()) continue;
    const std::vector<Port*> queue = list_due_requests();
    if (queue.empty()) break;
    send_batch(
        lane, queue,
        std::clamp((queue.size() - 1) / idle_count-- + 1, kMinSplitOperationCount, kMaxRecordOperationCount));
  }
}

std::vector<MetadataBatcher::Port*> MetadataBatcher::list_due_requests() const {
  std::vector<Port*> queue = list_ports(queued_requests_);
  if (holds_catalog_swaps_)
    std::erase_if(queue, [](const Port* port) { return port->swap && port->replica != kInitialReplicaId; });
  // Commits wait for swaps, and seldom for reads.
  std::ranges::stable_sort(queue, std::greater(), [](const Port* port) {
    return std::pair(port->swap.has_value(), port->priority);
  });
  return queue;
}

void MetadataBatcher::send_batch(size_t lane, const std::vector<Port*>& queue, size_t max_count) {
  std::vector<RecordOperation> operations;
  // etcd refuses a transaction that writes a key twice. A replica of a deleted log can have its successor's
  // key.
  std::set<std::string_view> record_names;
  for (Port* port : queue) {
    if (operations.size() == max_count) break;
    if (!record_names.insert(port->record_name).second) continue;
    Recipient& recipient = lanes_[lane].emplace_back(Recipient{port->replica});
    RecordOperation& operation = operations.emplace_back(RecordOperation{port->record_name});
    if (lane != kRecordCheckLane) {
      queued_requests_.erase(port->replica);
      recipient.request_id = port->request_id;
      operation.swap = std::exchange(port->swap, std::nullopt);
    }
    if (!operation.swap && !poll_error_ && queued_checks_.erase(port->replica) > 0)
      recipient.check_id = port->check_id;
  }
  store_.execute_operations(lane, std::move(operations));
}

void MetadataBatcher::handle_results(size_t lane, const RecordResults& results) {
  const std::vector<Recipient> recipients = std::exchange(lanes_.at(lane), {});
  RWAL_ASSERT(results.size() == recipients.size(), "lane={} has result_count={}, expected {}", lane,
              results.size(), recipients.size());
  for (size_t index = 0; index < results.size(); ++index) {
    const Recipient& recipient = recipients[index];
    const auto port = ports_.find(recipient.replica);
    if (port == ports_.end()) continue;
    if (recipient.check_id != 0 && recipient.check_id == port->second->check_id)
      deliver_check_result(*port->second, results[index]);
    if (lane != kRecordCheckLane)
      wake_replica_(recipient.replica)->handle_metadata_result(recipient.request_id, results[index]);
  }
}

void MetadataBatcher::start_poll() {
  const Port& port = *ports_.begin()->second;
  RecordPoll poll{port.record_name, poll_error_ || slow_poll_count_ > 0 || now_ >= write_probe_time_};
  if (poll.probes_write) write_probe_time_ = now_ + kWriteProbeInterval;
  if (ports_.size() > 1) poll.cursor = cursor_;
  is_polling_ = true;
  poll_time_ = now_;
  polled_replica_ = port.replica;
  store_.poll_records(std::move(poll));
}

void MetadataBatcher::handle_poll_result(const Result<RecordChanges>& changes) {
  is_polling_ = false;
  poll_duration_ = now_ - std::exchange(poll_time_, now_ + kPollInterval);
  slow_poll_count_ = changes && poll_duration_ >= kSlowPollDuration ? slow_poll_count_ + 1 : 0;
  poll_error_ = changes ? std::nullopt : std::optional(changes.error());
  if (changes) cursor_ = changes->cursor;
  for (const auto& [replica, port] : ports_) {
    const bool is_polled = replica == polled_replica_;
    if (changes) {
      if (port->needs_check(*changes, is_polled)) wake_replica_(replica)->handle_record_change();
      continue;
    }
    // Only the text of the error differs for the other replicas, which stay idle.
    const Result<MetadataReply> reply = make_error(changes.error());
    if (is_polled || !port->checked_reply || !are_replies_equal(*port->checked_reply, reply))
      deliver_check_result(*port, reply);
  }
}

void MetadataBatcher::deliver_check_result(Port& port, const Result<MetadataReply>& reply) {
  queued_checks_.erase(port.replica);
  port.check_id = 0;
  port.checked_reply = reply;
  wake_replica_(port.replica)->handle_record_check_result(reply);
}

std::vector<MetadataBatcher::Port*> MetadataBatcher::list_ports(const std::set<ReplicaId>& replicas) const {
  std::vector<Port*> ports;
  ports.reserve(replicas.size());
  for (const ReplicaId replica : replicas) ports.push_back(ports_.at(replica));
  return ports;
}

TimePoint MetadataBatcher::get_next_deadline() const {
  return is_check_lane_idle() && !ports_.empty() ? poll_time_ : TimePoint::max();
}

}  // namespace rwal
