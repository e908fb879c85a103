#include "replica/replication/record_monitor.h"

#include <algorithm>

namespace rwal {
namespace {

using namespace std::chrono_literals;

constexpr Duration kUnmarkedReadInterval = 10s;
/// A node has hundreds of catalog logs, and a running one only reports a mark.
constexpr Duration kCatalogMarkReadInterval = 5min;
constexpr Duration kMarkedReadInterval = 1s;
/// A starting node that has not read the mark within this time reports that.
constexpr Duration kFirstMarkTimeout = 2s;

/// Such a peer has passed the check of the mark, and no restore can have followed while it ran. That does not
/// hold for a spare, which a restore permits to be silent.
bool has_started_member(const PeerTable& peers) {
  return std::ranges::any_of(peers.get_peers(), [&](const auto& entry) {
    const Heartbeat& state = entry.second.state;
    const PeerHello* hello = peers.find_hello(entry.second.heartbeat_connection);
    if (hello == nullptr || state.role == Role::kStarting || state.role == Role::kStopped) return false;
    // Release 0.3 lacks this setting, and starts without the mark.
    const auto skips_mark = hello->shared_settings.find("allow_start_without_archive");
    if (skips_mark == hello->shared_settings.end() || skips_mark->second != "false") return false;
    const auto url = hello->shared_settings.find("archive_url");
    return url != hello->shared_settings.end() && !url->second.empty() && state.active &&
           state.active->find_member(entry.first) != nullptr;
  });
}

}  // namespace

RecordMonitor::RecordMonitor(const ReplicaOptions& options, const TimePoint& now, MetadataPort& metadata,
                             ReplicaObserver& observer, ProblemRegistry& problems, const LogState& state,
                             PeerTable& peers, Replicator& replicator)
    : options_(options),
      now_(now),
      metadata_(metadata),
      observer_(observer),
      state_(state),
      peers_(peers),
      replicator_(replicator) {
  problems.add_source([this](std::vector<Problem>& output) { add_problems(output); });
}

void RecordMonitor::handle_tick() {
  if (!std::exchange(has_started_, true)) check_record();
  if (now_ >= mark_read_time_) read_archive_mark();
}

void RecordMonitor::check_record() {
  known_epochs_ = replicator_.get_known_epochs();
  metadata_.check_record();
}

void RecordMonitor::read_archive_mark() {
  if (!options_.has_archive || std::exchange(mark_read_time_, TimePoint::max()) == TimePoint::max()) return;
  mark_deadline_ = std::min(mark_deadline_, now_ + kFirstMarkTimeout);
  metadata_.read_archive_mark();
}

void RecordMonitor::handle_check_result(const Result<MetadataReply>& reply) {
  has_unconfirmed_supersession_ = false;
  std::optional<Problem> problem = find_record_problem(reply, known_epochs_);
  if (reply && reply->record.log_id == options_.log_id) {
    is_log_new_ = !problem && !reply->record.active;
    peers_.set_etcd_addresses(reply->record);
    if (!problem) replicator_.learn_active_epoch(reply->record.active);
  }
  cached_record_ = problem ? std::nullopt : std::optional(*reply);
  if (reply) {
    const AddressMap& addresses = reply->record.assigned_addresses;
    assigned_address_ = addresses.contains(options_.node) ? addresses.at(options_.node) : "";
    const Supersession* supersession = reply->record.find_supersession(options_.log_id);
    if (supersession != nullptr && is_record_outdated(reply->record, known_epochs_) && !archive_mark_) {
      // The archive shows whether a restore has marked an old record, or the mark has been cancelled.
      has_unconfirmed_supersession_ = true;
      read_archive_mark();
    } else if (supersession != nullptr) {
      replicator_.stop_node(describe_supersession("etcd", *supersession));
      problem.reset();
    }
  }
  if (problem && (!record_problem_ || record_problem_->kind != problem->kind)) {
    observer_.log(Severity::kWarning, "no epoch change is possible: {}", problem->description);
  } else if (record_problem_ && !problem) {
    observer_.log(Severity::kInfo, "problem={} has ended", record_problem_->kind);
  }
  record_problem_ = std::move(problem);
}

void RecordMonitor::handle_archive_mark_result(const Result<std::optional<Supersession>>& mark) {
  // The archiver reports later failures.
  if (!mark && first_mark_error_ && !std::exchange(has_logged_mark_error_, true))
    observer_.log(Severity::kWarning, "cannot read the archive's supersession mark: {}",
                  mark.error().message);
  if (mark)
    archive_mark_ = *mark ? std::optional(describe_supersession("the archive", **mark)) : std::nullopt;
  if (first_mark_error_) {
    if (archive_mark_ && replicator_.has_started()) replicator_.stop_node(*archive_mark_);
    first_mark_error_ = mark ? std::nullopt : std::optional(mark.error());
  }
  if (archive_mark_ && has_unconfirmed_supersession_) check_record();
  const Duration catalog_interval =
      kCatalogMarkReadInterval - Duration(options_.random_seed % (kCatalogMarkReadInterval.count() / 2));
  const Duration unmarked_interval = options_.shares_connections ? catalog_interval : kUnmarkedReadInterval;
  mark_read_time_ = now_ + (is_idle() ? unmarked_interval : kMarkedReadInterval);
}

bool RecordMonitor::is_archive_mark_unknown() const {
  if (!options_.has_archive || !first_mark_error_) return false;
  // A store without the log's marker is a missing mount, unless the log has never had an archive.
  const bool is_archive_new = first_mark_error_->code == ErrorCode::kLogMismatch && !state_.was_archived();
  return !is_log_new_ && !is_archive_new && !options_.allows_start_without_archive &&
         !has_started_member(peers_);
}

void RecordMonitor::add_problems(std::vector<Problem>& problems) const {
  if (record_problem_ && record_problem_->description != replicator_.get_stop_cause().description)
    problems.push_back(*record_problem_);
  if (const std::optional<Duration> duration = metadata_.find_slow_response_time()) {
    problems.push_back({fmt::format("etcd is slow: a write took {} ms, and a failover waits for two",
                                    std::chrono::ceil<std::chrono::milliseconds>(*duration).count()),
                        "check the disks and the load of etcd's members, and this node's connection to them",
                        "etcd_slow"});
  }
  if (replicator_.get_role() == Role::kStarting && now_ >= mark_deadline_ && is_archive_mark_pending()) {
    problems.push_back(
        {fmt::format(
             "the archive cannot be read, so a restore at another site may have replaced log_id={:016x}",
             options_.log_id),
         "repair the archive, and the node starts by itself; if the log was not restored, you can instead "
         "restart "
         "the nodes with allow_start_without_archive=true",
         "start_requires_archive"});
  }
  if (!replicator_.is_running()) return;
  if (archive_mark_) problems.push_back(*archive_mark_);
  if (!assigned_address_.empty() && assigned_address_ != options_.get_address()) {
    problems.push_back({fmt::format("this node has address={}, but `rwal node add` assigned it address={}",
                                    options_.get_address(), assigned_address_),
                        "restart it at the assigned address, or repeat `rwal node add` with the current one",
                        "address_changed"});
  }
}

}  // namespace rwal
