#include "client/core/topology_watcher.h"

#include <algorithm>

#include "client/core/client_core.h"

namespace rwal {
namespace {

constexpr RetryPolicy kWatchPolicy{.max_backoff = std::chrono::milliseconds(100),
                                   .receive_timeout = std::chrono::seconds(1),
                                   .is_address_fixed = true};
/// Repeating `WatchTopology` detects a connection that failed without a reset.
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
    if (topology.is_unforked) get_branch().mark_unforked();
    reset_backoff();
    watcher_.record_topology(address_, topology);
    if (std::exchange(is_node_suspected_, false)) watcher_.core_.schedule_disconnected_sessions();
  }

 private:
  void handle_message(Message& message) override {
    auto* topology = std::get_if<Topology>(&message);
    if (topology == nullptr) return fail_on_unexpected_message(message);
    probe_time_ = get_time() + kProbeInterval;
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
    if (!is_connected() && !is_in_backoff() && watcher_.is_address_listed(address_)) {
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

TopologyWatcher::TopologyWatcher(ClientCore& core, std::vector<std::string> servers, Topology expected,
                                 std::function<void()> on_change)
    : core_(core),
      servers_(std::move(servers)),
      on_change_(std::move(on_change)),
      topology_(std::move(expected)),
      selector_(servers_, core.get_branch().select_log_id(LogId{})) {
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
  return error;
}

bool TopologyWatcher::is_rejected_by_all() const {
  if (selection_error_) return true;
  return std::ranges::count_if(reports_, [](const auto& entry) {
           return !entry.second && is_permanent_error(entry.second.error());
         }) == std::ssize(sessions_);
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
  } else {
    other_log_addresses_.erase(address);
  }
}

bool TopologyWatcher::is_log_replaced() const {
  return !other_log_addresses_.empty() &&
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
    if (listed->address == accepted.address) return {};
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
  if (is_own_log) own_addresses_.insert(address);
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
  if (is_changed) on_change_();
  if (observer_) observer_();
}

}  // namespace rwal
