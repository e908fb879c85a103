#include "client/core/topology_watcher.h"

#include <algorithm>

#include "client/core/client_core.h"

namespace rwal {
namespace {

constexpr RetryPolicy kWatchPolicy{.max_backoff = std::chrono::milliseconds(100),
                                   .receive_timeout = std::chrono::seconds(1),
                                   .is_address_fixed = true,
                                   .relies_on_link = true};
/// Repeating `WatchTopology` detects a connection that failed without a reset. A channel has its `NodeLink`.
constexpr Duration kProbeInterval = std::chrono::milliseconds(500);

}  // namespace

class TopologyWatcher::WatchSession final : public Session {
 public:
  WatchSession(TopologyWatcher& watcher, std::string address)
      : Session(watcher.core_, kWatchPolicy), watcher_(watcher), address_(std::move(address)) {}

  void suspect_node() {
    if (std::exchange(is_node_suspected_, true)) return;
    probe_time_ = get_time();
    schedule_advance();
  }

  [[nodiscard]] bool is_node_suspected() const { return is_node_suspected_; }

  void apply_topology(const Topology& topology) {
    const LogId expected = get_branch().get_log_id();
    if (topology.log_id != LogId{} && topology.log_id != expected) {
      return fail_connection(format_error(ErrorCode::kLogMismatch,
                                          "node={} has log_id={:016x}, expected log_id={:016x}",
                                          topology.node, topology.log_id, expected));
    }
    if (const Result<void> result = watcher_.check_same_cluster(address_, topology); !result)
      return fail_connection(result.error());
    stopped_log_id_ = topology.stopped_log_id;
    if (topology.requires_position_log_id) get_branch().require_log_id();
    if (topology.is_unforked) get_branch().mark_unforked();
    reset_backoff();
    watcher_.record_topology(address_, topology);
    if (std::exchange(is_node_suspected_, false)) watcher_.core_.schedule_disconnected_sessions();
  }

 private:
  void handle_message(Message& message) override {
    auto* topology = std::get_if<Topology>(&message);
    if (topology == nullptr) return fail_on_unexpected_message(message);
    probe_time_ = find_link() != nullptr ? kNoDeadline : get_time() + kProbeInterval;
    restore_consumer_list(*topology);
    watcher_.handle_answer(address_, *topology, get_time());
  }

  /// A checkpoint request becomes visible only together with its list of lagging consumers.
  void restore_consumer_list(Topology& topology) {
    if (std::exchange(topology.omits_consumer_list, false)) {
      topology.is_checkpoint_requested = is_checkpoint_requested_;
      topology.lagging_consumers = lagging_consumers_;
    } else {
      is_checkpoint_requested_ = topology.is_checkpoint_requested;
      lagging_consumers_ = topology.lagging_consumers;
    }
  }

  void handle_rejection(const ConnectionRejected& rejection) override {
    has_other_log_name_ = rejection.has_other_log_name;
  }

  void handle_connection_failure(const Error& cause) override {
    watcher_.record_log_name(address_, std::exchange(has_other_log_name_, false));
    probe_time_ = kNoDeadline;
    // A stopped node may be a leftover of an earlier branch, so its answer alone does not bind the client. If
    // it exits before any running node has answered, the client predates whatever replaces that log.
    get_branch().bind_log_id(stopped_log_id_);
    watcher_.handle_failure(address_, cause, get_time());
  }

  TimePoint advance() override {
    fail_on_receive_timeout();
    const bool awaits_link = find_link() != nullptr && find_link()->is_unreachable();
    if (!is_connected() && !watcher_.is_address_listed(address_)) {
      release_link();
    } else if (!is_connected() && !is_in_backoff() && !awaits_link) {
      connect({.address = address_});
      probe_time_ = get_time();
    }
    if (probe_time_ <= get_time()) {
      send(WatchTopology{.retains_consumer_list = true});
      probe_time_ = kNoDeadline;
      set_message_expected(true);
    }
    return std::min(probe_time_, get_connection_deadline());
  }

  TopologyWatcher& watcher_;
  std::string address_;
  TimePoint probe_time_ = kNoDeadline;
  bool is_node_suspected_ = false;
  bool has_other_log_name_ = false;
  LogId stopped_log_id_;
  bool is_checkpoint_requested_ = false;
  std::vector<std::string> lagging_consumers_;
};

TopologyWatcher::TopologyWatcher(ClientCore& core, const ClientCoreOptions& options,
                                 std::function<void()> on_change)
    : core_(core),
      servers_(options.servers),
      on_change_(std::move(on_change)),
      topology_{.log_id = core.get_branch().get_log_id(), .log_name = options.log_name},
      selector_(servers_, core.get_branch().select_log_id(LogId{})),
      is_catalog_log_(options.is_catalog_log),
      is_absent_from_catalog_(!options.may_locate_log || options.log_name.empty()) {
  if (!is_absent_from_catalog_) {
    location_tracker_.emplace(core.get_loop(), options.log_name,
                              std::bind_front(&TopologyWatcher::handle_location, this));
  }
  update_location_need();
  for (const std::string& address : servers_) watch_address(address);
}

TopologyWatcher::~TopologyWatcher() = default;

std::optional<NodeAddress> TopologyWatcher::find_primary() const {
  for (const auto& [address, report] : reports_) {
    // A primary is a candidate while it replaces its standby, and keeps its clients.
    if (report && report->node == topology_.primary &&
        (report->role == Role::kPrimary || report->role == Role::kCandidate)) {
      return NodeAddress{report->node, address};
    }
  }
  return std::nullopt;
}

std::optional<NodeAddress> TopologyWatcher::find_candidate() const {
  std::optional<NodeAddress> candidate;
  Epoch epoch = topology_.epoch;
  for (const auto& [address, report] : reports_) {
    if (!report || report->candidate_epoch <= epoch) continue;
    epoch = report->candidate_epoch;
    candidate = {report->node, address};
  }
  return candidate;
}

void TopologyWatcher::suspect_node(const NodeAddress& node) { sessions_.at(node.address)->suspect_node(); }

bool TopologyWatcher::is_suspected(const NodeAddress& node) const {
  return sessions_.at(node.address)->is_node_suspected();
}

Error TopologyWatcher::make_unavailable_error(std::string_view summary) const {
  if (selection_error_) return *selection_error_;
  Error error{ErrorCode::kUnavailable, std::string(summary)};
  bool has_answer = false;
  for (const auto& [address, session] : sessions_) {
    if (!is_address_listed(address)) continue;
    const auto entry = reports_.find(address);
    if (entry == reports_.end()) {
      error.message += fmt::format("; address={}: no answer", address);
    } else if (const Result<Topology>& report = entry->second) {
      has_answer |= report->role != Role::kStopped;
      error.message += fmt::format("; node={} role={} epoch={} synchronized={}", report->node,
                                   get_role_name(report->role), report->epoch, report->is_synchronized);
    } else {
      error.message += "; " + report.error().message;
      const bool is_overloaded = report.error().code == ErrorCode::kOverloaded && !is_permanent_error(error);
      if (is_overloaded || is_permanent_error(report.error())) error.code = report.error().code;
    }
  }
  if (has_answer) error.code = ErrorCode::kUnavailable;
  if (is_name_unknown()) return {ErrorCode::kNotFound, unknown_name_error_->message + ": " + error.message};
  return error;
}

bool TopologyWatcher::is_rejected_by_all() const {
  if (selection_error_ || is_name_unknown()) return true;
  return std::ranges::all_of(sessions_, [this](const auto& entry) {
    const auto report = reports_.find(entry.first);
    return !is_address_listed(entry.first) ||
           (report != reports_.end() && !report->second && is_permanent_error(report->second.error()));
  });
}

void TopologyWatcher::watch_address(const std::string& address) {
  auto& session = sessions_[address];
  if (!session) session = std::make_unique<WatchSession>(*this, address);
}

bool TopologyWatcher::is_address_listed(const std::string& address) const {
  const auto lists_address = [&](const Topology& topology) {
    return std::ranges::count(topology.nodes, address, &NodeAddress::address) > 0;
  };
  return std::ranges::count(servers_, address) > 0 || lists_address(topology_) ||
         std::ranges::any_of(reports_,
                             [&](const auto& entry) { return entry.second && lists_address(*entry.second); });
}

void TopologyWatcher::handle_answer(const std::string& address, const Topology& topology, TimePoint now) {
  if (core_.get_branch().get_log_id() == LogId{}) selector_.record_answer(address, topology, now);
  record_log_name(address, /*has_other_log_name=*/false);
  held_answers_[address] = topology;
  apply_held_answers(now);
}

void TopologyWatcher::handle_failure(const std::string& address, Error cause, TimePoint now) {
  selector_.record_failure(address);
  held_answers_.erase(address);
  // What another log's node answers at a stale address says nothing about the client's log.
  if (is_permanent_error(cause) && !own_addresses_.empty() && !own_addresses_.contains(address))
    cause.code = ErrorCode::kUnavailable;
  if (is_log_replaced() && own_addresses_.contains(address)) cause.code = ErrorCode::kLogMismatch;
  record_report(address, make_error(cause));
  apply_held_answers(now);
}

void TopologyWatcher::record_log_name(const std::string& address, bool has_other_log_name) {
  if (has_other_log_name) {
    other_log_addresses_.insert(address);
    core_.get_loop().get_cluster_session().add_address(address);
  } else {
    other_log_addresses_.erase(address);
  }
}

void TopologyWatcher::update_location_need() {
  if (!location_tracker_) return;
  const bool is_rejected = std::ranges::any_of(
      other_log_addresses_, [this](const std::string& address) { return is_address_listed(address); });
  using enum LocationTracker::Need;
  const LocationTracker::Need outage_need = is_catalog_log_ && !find_primary() ? kAfterDelay : kNone;
  location_tracker_->set_need(is_rejected || is_created_log_rejected() ? kImmediate : outage_need);
}

bool TopologyWatcher::is_created_log_rejected() const {
  const auto rejects_log = [this](const std::string& address) {
    const auto report = reports_.find(address);
    return !is_address_listed(address) || other_log_addresses_.contains(address) ||
           (report != reports_.end() && !report->second &&
            report->second.error().code == ErrorCode::kLogMismatch);
  };
  // A client whose servers all have a replica has made no lookup, so only the topology shows the kind of log.
  return (is_catalog_log_ || topology_.requires_position_log_id) && !own_addresses_.empty() &&
         std::ranges::all_of(own_addresses_, rejects_log);
}

void TopologyWatcher::update_log_end() {
  // Either can be stale for a moment after a name is created again, so one of them is not sufficient.
  const bool has_ended = is_absence_confirmed_ && is_created_log_rejected();
  if (std::exchange(has_log_ended_, has_ended) != has_ended) on_change_();
}

void TopologyWatcher::handle_location(const Result<LogLocation>& location,
                                      const std::vector<NodeAddress>& nodes) {
  const LogId log_id = core_.get_branch().get_log_id();
  const bool is_unknown = !location && location.error().code == ErrorCode::kNotFound;
  const bool is_found = location && location->shares_connections && !location->replicas.empty() &&
                        (log_id == LogId{} || log_id == location->log_id);
  unknown_name_error_ = is_unknown ? std::optional(location.error()) : std::nullopt;
  // A lookup that fails says nothing about a log that the catalog is known to have had.
  if (location || is_unknown || !is_catalog_log_) is_absent_from_catalog_ = !is_found;
  if (location || is_unknown) is_absence_confirmed_ = !is_found;
  if (is_found) {
    is_catalog_log_ = true;
    for (const NodeAddress& node : nodes) core_.get_loop().get_cluster_session().add_address(node.address);
    // An address that the cluster does not list may be another name of a replica, or belong to another log.
    std::erase_if(servers_, [&](const std::string& address) {
      const auto is_in = [&](const auto& list) {
        return std::ranges::count(list, address, &NodeAddress::address) > 0;
      };
      const bool is_obsolete = !is_in(location->replicas) &&
                               (is_in(nodes) || log_id != LogId{} || other_log_addresses_.contains(address));
      if (is_obsolete) selector_.record_failure(address);
      return is_obsolete;
    });
    for (const NodeAddress& replica : location->replicas) {
      if (std::ranges::count(servers_, replica.address) == 0) servers_.push_back(replica.address);
      watch_address(replica.address);
    }
    on_change_();
    apply_held_answers(core_.get_loop().get_scheduler().get_time());
  }
  update_location_need();
  update_log_end();
  if (observer_) observer_();
}

bool TopologyWatcher::is_name_unknown() const {
  return unknown_name_error_ && topology_.node.empty() &&
         std::ranges::all_of(
             servers_, [this](const std::string& address) { return other_log_addresses_.contains(address); });
}

bool TopologyWatcher::is_log_replaced() const {
  return is_absent_from_catalog_ && !other_log_addresses_.empty() &&
         std::ranges::all_of(own_addresses_, [this](const std::string& address) {
           return other_log_addresses_.contains(address) || !is_address_listed(address);
         });
}

void TopologyWatcher::apply_held_answers(TimePoint now) {
  if (core_.get_branch().get_log_id() == LogId{}) {
    const Result<std::optional<LogId>> log_id = selector_.select_log(now);
    if (!log_id) {
      selection_error_ = log_id.error();
      if (observer_) observer_();
    }
    if (!log_id || !*log_id) return;
    core_.get_branch().bind_log_id(**log_id);
  }
  selection_error_.reset();
  while (!held_answers_.empty()) {
    const auto answer = held_answers_.extract(held_answers_.begin());
    sessions_.at(answer.key())->apply_topology(answer.mapped());
  }
}

Result<void> TopologyWatcher::check_same_cluster(const std::string& address, const Topology& topology) const {
  if (accepted_nodes_.contains(address) || std::ranges::count(servers_, address) > 0 ||
      moved_addresses_.contains(address))
    return {};
  Result<void> result;
  for (const auto& [accepted_address, accepted] : accepted_nodes_) {
    const auto listed = std::ranges::find(topology.nodes, accepted.node, &NodeAddress::node);
    if (listed == topology.nodes.end() || accepted.node == topology.node) continue;
    if (listed->address == accepted.address || announced_addresses_.contains(listed->address)) return {};
    result =
        make_error(ErrorCode::kUnavailable,
                   "node={} lists node={} at address={} instead of {}, so one of them may belong to a copy "
                   "of the cluster; if that node has moved, correct servers",
                   topology.node, accepted.node, listed->address, accepted.address);
  }
  return result;
}

void TopologyWatcher::record_moves(const Topology& previous, const Topology& topology) {
  for (const auto& [accepted_address, accepted] : accepted_nodes_) {
    if (std::ranges::count(previous.nodes, accepted) == 0) continue;
    const auto listed = std::ranges::find(topology.nodes, accepted.node, &NodeAddress::node);
    if (listed != topology.nodes.end() && *listed != accepted) moved_addresses_.insert(listed->address);
  }
}

void TopologyWatcher::record_topology(const std::string& address, const Topology& topology) {
  if (const auto report = reports_.find(address); report != reports_.end() && report->second)
    record_moves(*report->second, topology);
  const bool is_newer = topology_.node.empty() || topology.epoch > topology_.epoch ||
                        (topology.epoch == topology_.epoch &&
                         (topology.node == topology_.primary || topology.node == topology_.node));
  if (topology_.log_id == LogId{} || (topology.log_id != LogId{} && is_newer)) topology_ = topology;
  const bool is_own_log = topology.log_id != LogId{};
  if (is_own_log && !topology.next_address.empty()) announced_addresses_.insert(topology.next_address);
  if (is_own_log) own_addresses_.insert(address);
  // `rwal reinstate` can bring a replaced log back.
  if (is_own_log) is_absence_confirmed_ = false;
  for (const NodeAddress& node : topology.nodes) {
    if (is_own_log) own_addresses_.insert(node.address);
    if (node.node == topology.node) accepted_nodes_[address] = node;
    watch_address(node.address);
  }
  record_report(address, topology);
}

void TopologyWatcher::record_report(const std::string& address, Result<Topology> report) {
  Result<Topology>& stored = reports_.try_emplace(address, make_error(Error{})).first->second;
  const bool is_changed = stored && report ? *stored != *report : stored.has_value() != report.has_value();
  stored = std::move(report);
  update_location_need();
  update_log_end();
  if (is_changed) on_change_();
  if (observer_) observer_();
}

}  // namespace rwal
