#pragma once

#include "replica/service/consumer_ownership.h"
#include "replica/service/request_recorder.h"

namespace rwal {

/// Answers the requests that read or change the replicated state. Every answer is linearizable.
class RequestService {
 public:
  RequestService(const ReplicaOptions& options, const TimePoint& now, Network& network,
                 const Retention& retention, const LocalLog& log, const PeerTable& peers,
                 Sequencer& sequencer)
      : options_(options),
        network_(network),
        retention_(retention),
        log_(log),
        peers_(peers),
        sequencer_(sequencer),
        recorder_(log, sequencer),
        ownership_(now, sequencer) {}

  /// `execute` is for a request that another component implements.
  void handle_request(ConnectionId connection, const Request& request, const ClientHello& client,
                      RequestExecutor execute = {});
  /// Answers every pending request with `reason`.
  void fail_requests(const Error& reason);
  void add_problems(std::vector<Problem>& problems) const { ownership_.add_problems(problems); }

 private:
  void answer_oldest_request(ResponseBody body);
  Result<ResponseBody> execute_request(const RequestBody& body, const ClientHello& client);
  [[nodiscard]] Result<void> check_log_id_is_named(LogId position_log_id, Lsn lsn) const;
  [[nodiscard]] Result<ResponseBody> check_position(const CheckPosition& request) const;
  Result<ResponseBody> reset_time(const TimeResetRecord& record);
  Result<ResponseBody> resolve_commit(const ResolveCommit& request);
  Result<ResponseBody> advance_checkpoint(const AdvanceCheckpoint& request, const ClientHello& client);
  /// Appends `record`, and `adoption` in the form that the log's format allows.
  Result<void> append_checkpoint(CheckpointRecord record, const std::optional<EngineConsumerRecord>& adoption,
                                 SpaceClass space_class);
  Result<ResponseBody> remove_consumer(const ConsumerRemovalRecord& record);
  Result<ResponseBody> remove_writer(const WriterRemovalRecord& record);
  Result<ResponseBody> purge_node(const NodePurgeRecord& record);
  [[nodiscard]] Result<ResponseBody> list_writers() const;
  Result<ResponseBody> expire_archive(const ArchiveExpiryRecord& record);
  Result<ResponseBody> override_archive(const ArchiveOverrideRecord& record);
  Result<ResponseBody> change_node(NodeRecord record);
  Result<ResponseBody> upgrade_format();
  Result<ResponseBody> append_record(const ControlRecord& record, SpaceClass space_class);

  const ReplicaOptions& options_;
  Network& network_;
  const Retention& retention_;
  const LocalLog& log_;
  const PeerTable& peers_;
  Sequencer& sequencer_;
  RequestRecorder recorder_;
  ConsumerOwnership ownership_;
  /// The connection and request_id of each deferred answer, in order.
  std::deque<std::pair<ConnectionId, uint64_t>> pending_;
};

}  // namespace rwal
