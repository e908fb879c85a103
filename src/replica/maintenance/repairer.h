#pragma once

#include <map>
#include <optional>

#include "replica/failover/peer_table.h"
#include "replica/log/batch_cursor.h"

namespace rwal {

/// Replaces this node's damaged ranges from its cache, its peers or the archive, and serves peers that do the
/// same. The checksum chain from the range's start to its end shows that a copy is the right one.
class Repairer {
 public:
  Repairer(const ReplicaOptions& options, const TimePoint& now, Network& network, StoragePort& storage,
           ReplicaObserver& observer, const LocalLog& log, BatchLoader& loader, const PeerTable& peers)
      : options_(options),
        now_(now),
        network_(network),
        storage_(storage),
        observer_(observer),
        log_(log),
        loader_(loader),
        peers_(peers) {}

  /// Continues this node's repair and answers the peers whose batches have been read.
  void advance();
  void handle_fetch(ConnectionId connection, const FetchBatches& fetch);
  void handle_batches(std::vector<Batch> batches);
  void handle_repair_result(const Result<void>& result);

  [[nodiscard]] bool is_idle() const { return !repair_ && peer_fetches_.empty(); }
  [[nodiscard]] uint64_t get_repair_count() const { return repair_count_; }

 private:
  struct Repair {
    DamagedRange range;
    LogPosition supplied_end;
    /// When to give up on the current source. Empty while no fetch is in progress.
    std::optional<TimePoint> fetch_deadline;
    BatchLoader::PendingRead archive_read;  ///< Or a read of this node's store.
    bool is_awaiting_peer = false;
    /// In units of `failure_timeout`. It doubles at each expiry, because repeated fetches congest a slow
    /// link.
    int fetch_timeout_factor = 8;
  };

  void answer_fetches();
  void fetch_batches();

  const ReplicaOptions& options_;
  const TimePoint& now_;
  Network& network_;
  StoragePort& storage_;
  ReplicaObserver& observer_;
  const LocalLog& log_;
  BatchLoader& loader_;
  const PeerTable& peers_;
  std::optional<Repair> repair_;
  bool is_writing_ = false;
  uint64_t source_index_ = 0;
  uint64_t repair_count_ = 0;
  std::map<ConnectionId, BatchCursor> peer_fetches_;
};

}  // namespace rwal
