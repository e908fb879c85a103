#pragma once

#include "replica/replication/replicator.h"
#include "replica/service/engine_services.h"
#include "replica/service/format_upgrade.h"
#include "replica/service/request_service.h"
#include "replica/service/skipped_range_recorder.h"
#include "replica/service/writer_service.h"

namespace rwal {

/// Returns nothing unless a standby is connected.
std::optional<TimePoint> find_standby_heartbeat_time(const PeerTable& peers);

/// The services that a node runs from the start of its first epoch until another node fences it. They outlast
/// an epoch change that only replaces the standby.
struct PrimaryServices {
  PrimaryServices(const ReplicaOptions& options, const TimePoint& now, const BatchClock& clock,
                  Network& network, ReplicaObserver& observer, const Retention& retention,
                  CommitCounters& counters, LocalLog& log, BatchLoader& loader, const PeerTable& peers,
                  const std::optional<Shipper>& shipper)
      : sequencer(options, now, clock, observer, retention, log, loader, shipper),
        writers(options, now, network, counters, log, sequencer),
        engines(options, now, network, log, sequencer,
                [&peers] { return find_standby_heartbeat_time(peers); }),
        requests(options, now, network, retention, log, peers, sequencer),
        ranges(sequencer) {}

  void handle_disconnect(ConnectionId connection) {
    writers.handle_disconnect(connection);
    engines.handle_disconnect(connection);
  }

  Sequencer sequencer;
  WriterService writers;
  EngineServices engines;
  RequestService requests;
  SkippedRangeRecorder ranges;
};

/// Creates and destroys the `PrimaryServices`, and runs the primary's commit path.
class PrimaryRole final : public RoleListener {
 public:
  PrimaryRole(const ReplicaOptions& options, const TimePoint& now, const BatchClock& clock, Network& network,
              ReplicaObserver& observer, const Retention& retention, LocalLog& log, BatchLoader& loader,
              const PeerTable& peers)
      : options_(options),
        now_(now),
        clock_(clock),
        network_(network),
        observer_(observer),
        retention_(retention),
        log_(log),
        loader_(loader),
        peers_(peers) {}

  void prepare_epoch() override;
  void start_leading(const std::optional<Shipper>& shipper) override;
  void start_primary() override { has_been_active_ = true; }
  void stop_primary(const Error& reason) override;

  /// Commits what is replicated, sequences and ships what has arrived, and confirms.
  void advance_commit_path(Shipper& shipper, bool is_epoch_active);

  /// Loads what `find_services` reads.
  void preload_services() const {
    Preloader::load_presence(services_);
    Preloader::load_objects(has_been_active_);
  }
  /// Loads what `advance_commit_path` will use, except to append. Requires the services.
  void preload_commit_path(Preloader& preloader, const Shipper& shipper) const;

  /// Call it at each tick of an active epoch.
  void record_skipped_ranges();

  /// Returns null unless the node is the primary, or is a primary that replaces its standby.
  [[nodiscard]] PrimaryServices* find_services() { return has_been_active_ ? &*services_ : nullptr; }
  [[nodiscard]] const PrimaryServices* find_services() const {
    return has_been_active_ ? &*services_ : nullptr;
  }
  /// Also returns those of a candidate that leads its epoch. Writers reopen there while it waits for etcd,
  /// and get their answers after the activation.
  [[nodiscard]] PrimaryServices* find_services_for_writers() { return services_ ? &*services_ : nullptr; }
  void add_problems(std::vector<Problem>& problems) const {
    if (!has_been_active_) return;
    services_->requests.add_problems(problems);
    services_->writers.add_problems(problems);
    services_->engines.monitor.add_problems(problems);
    const LogState& state = log_.get_state();
    add_format_problems(state.format_version, list_format_support(options_.node, peers_, state), problems);
  }
  [[nodiscard]] const CommitCounters& get_counters() const { return counters_; }

 private:
  const ReplicaOptions& options_;
  const TimePoint& now_;
  const BatchClock& clock_;
  Network& network_;
  ReplicaObserver& observer_;
  const Retention& retention_;
  LocalLog& log_;
  BatchLoader& loader_;
  const PeerTable& peers_;
  CommitCounters counters_;
  std::optional<PrimaryServices> services_;
  bool has_been_active_ = false;  ///< Since `services_` were created.
};

}  // namespace rwal
