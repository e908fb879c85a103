#pragma once

#include "replica/log/environment.h"

namespace rwal {

class NullEnvironment : public Network, public DiskPort, public MetadataPort, public ReplicaObserver {
  ConnectionId connect(const std::string& /*address*/) override { return 1; }
  void send_with_priority(ConnectionId /*connection*/, const Message& /*message*/,
                          SendPriority /*priority*/) override {}
  void close(ConnectionId /*connection*/) override {}
  void submit_command(StorageCommand /*command*/) override {}
  void read_batches(uint64_t /*read_id*/, const ReadRequest& /*request*/) override {}
  void repair_range(const DamagedRange& /*range*/, std::vector<Batch> /*batches*/) override {}
  void prewrite_segment(uint64_t /*max_bytes*/) override {}
  void scrub_extent() override {}
  void read_record(uint64_t /*request_id*/) override {}
  void swap_record(uint64_t /*request_id*/, RecordSwap /*swap*/) override {}
  void check_record() override {}
  void read_archive_mark() override {}
  void log_event(Severity /*severity*/, std::string_view /*message*/) override {}
  void record_committed_batch(uint64_t /*byte_count*/, uint64_t /*commit_count*/,
                              Duration /*latency*/) override {}
};

}  // namespace rwal
