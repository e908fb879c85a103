#pragma once

#include "base/error.h"
#include "format/record_requests.h"
#include "simulation/process.h"

namespace rwal::simulation {

/// Linearizable records. A request whose reply timed out may have been applied, or may be applied later. A
/// method without a `record_name` refers to the initial log.
class SimulatedEtcd {
 public:
  using SwapObserver =
      std::function<void(size_t host_index, const EpochRecord& previous, const EpochRecord& current)>;

  SimulatedEtcd(Context& context, Duration latency, std::string record_name, const EpochRecord& record)
      : context_(context), latency_(latency), initial_name_(std::move(record_name)) {
    store_record(initial_name_, record);
  }

  /// Each `callback` runs as an event of `process`.
  void execute_operations(Process& process, std::vector<RecordOperation> operations,
                          std::function<void(const RecordResults&)> callback);
  void poll_records(Process& process, RecordPoll poll,
                    std::function<void(const Result<RecordChanges>&)> callback);
  /// `apply` executes the request, and returns the event that answers it. Otherwise `fail` runs.
  void submit_request(Process& process, bool is_write, std::function<Action()> apply,
                      const std::function<void(const Error&)>& fail);
  void add_observer(SwapObserver observer) { add_observer(initial_name_, std::move(observer)); }
  void add_observer(const std::string& record_name, SwapObserver observer) {
    entries_.at(record_name).observers.push_back(std::move(observer));
  }
  [[nodiscard]] const EpochRecord& get_record() const { return get_record(initial_name_); }
  [[nodiscard]] const EpochRecord& get_record(const std::string& record_name) const {
    return entries_.at(record_name).record;
  }
  [[nodiscard]] uint64_t get_request_count() const { return request_count_; }

  /// Creates or replaces a record.
  void store_record(const std::string& record_name, const EpochRecord& record);
  /// Replaces the record as an operator could.
  void overwrite_record(const EpochRecord& record) { store_record(initial_name_, record); }
  /// Acts as a candidate that crashes before it has fenced any node.
  void reserve_epoch(size_t host_index);
  /// Requests fail with kNotFound until `overwrite_record`.
  void delete_record() {
    entries_.at(initial_name_).is_deleted = true;
    deletion_revision_ = ++revision_;
  }
  /// Swaps fail with kNoSpace, as when etcd exceeds its quota.
  void set_read_only(bool is_read_only) { is_read_only_ = is_read_only; }
  void set_latency(Duration latency) { latency_ = latency; }
  void block_host(size_t host_index, Duration duration);
  /// Sets the probability that a swap is late or unanswered.
  void set_fault_probability(double probability) { fault_probability_ = probability; }
  void heal();

 private:
  struct Entry {
    EpochRecord record;
    int64_t revision = 0;
    bool is_deleted = false;
    std::vector<SwapObserver> observers;
  };

  Result<MetadataReply> apply_operation(size_t host_index, const RecordOperation& operation);

  Context& context_;
  Duration latency_;
  const std::string initial_name_;
  std::map<std::string, Entry> entries_;
  int64_t revision_ = 0;
  int64_t deletion_revision_ = 0;
  uint64_t request_count_ = 0;
  bool is_read_only_ = false;
  double fault_probability_ = 0;
  std::map<size_t, TimePoint> blocked_until_;
};

}  // namespace rwal::simulation
