#pragma once

#include "base/error.h"
#include "format/epoch_record.h"
#include "simulation/process.h"

namespace rwal::simulation {

/// One linearizable record. A request whose reply timed out may have been applied, or may be applied later.
class SimulatedEtcd {
 public:
  using ReplyCallback = std::function<void(const Result<MetadataReply>&)>;
  using SwapObserver =
      std::function<void(size_t host_index, const EpochRecord& previous, const EpochRecord& current)>;

  struct Swap {
    int64_t expected_revision = 0;
    EpochRecord record;
  };

  SimulatedEtcd(Context& context, Duration latency, EpochRecord record)
      : context_(context), latency_(latency), record_(std::move(record)) {}

  /// Reads the record, after `swap` if there is one. `callback` runs as an event of `process`.
  void submit_request(Process& process, std::optional<Swap> swap, ReplyCallback callback);
  void add_observer(SwapObserver observer) { observers_.push_back(std::move(observer)); }
  [[nodiscard]] const EpochRecord& get_record() const { return record_; }

  /// Replaces the record as an operator could.
  void overwrite_record(EpochRecord record);
  /// Acts as a candidate that crashes before it has fenced any node.
  void reserve_epoch(size_t host_index);
  /// Requests fail with kNotFound until `overwrite_record`.
  void delete_record() { is_deleted_ = true; }
  /// Swaps fail with kNoSpace, as when etcd exceeds its quota.
  void set_read_only(bool is_read_only) { is_read_only_ = is_read_only; }
  void block_host(size_t host_index, Duration duration);
  /// Sets the probability that a swap is late or unanswered.
  void set_fault_probability(double probability) { fault_probability_ = probability; }
  void heal();

 private:
  Result<MetadataReply> apply_request(size_t host_index, const std::optional<Swap>& swap);

  Context& context_;
  Duration latency_;
  EpochRecord record_;
  int64_t revision_ = 1;
  bool is_deleted_ = false;
  bool is_read_only_ = false;
  double fault_probability_ = 0;
  std::map<size_t, TimePoint> blocked_until_;
  std::vector<SwapObserver> observers_;
};

}  // namespace rwal::simulation
