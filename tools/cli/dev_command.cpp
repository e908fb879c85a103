#include <fcntl.h>
#include <netinet/in.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <numeric>
#include <set>

#include "cli/cluster_status.h"
#include "cli/command.h"
#include "cli/text_output.h"
#include "client/runtime/admin_cluster.h"
#include "config/units.h"
#include "dev_cluster/child_processes.h"
#include "dev_cluster/dev_certificates.h"
#include "dev_cluster/dev_layout.h"
#include "metadata/etcd_store.h"
#include "recovery/operations/log_setup.h"

namespace rwal {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr Duration kStartTimeout = 120s;
constexpr Duration kSegmentPreparationTimeout = 20s;
constexpr uint64_t kMaxDevLogCount = 100'000;
constexpr timespec kPollInterval{.tv_nsec = 20'000'000};

bool is_log_full(const NodeStatus& status) {
  return std::ranges::count(status.problems, "log_full", &Problem::kind) > 0;
}

/// The lock is held until the process exits.
Result<void> lock_directory(const std::filesystem::path& directory) {
  const int descriptor = open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor >= 0 && flock(descriptor, LOCK_EX | LOCK_NB) == 0) return {};
  return make_error(
      ErrorCode::kIoError, "cannot lock {}: {}", directory.string(),
      errno == EWOULDBLOCK ? "another `rwal dev` is using it" : std::generic_category().message(errno));
}

/// Without this check, another cluster's processes could answer in place of the children.
Result<void> check_port_is_free(uint16_t port) {
  const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const int is_enabled = 1;
  setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const int error =
      bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 ? 0 : errno;
  close(descriptor);
  if (error == 0) return {};
  return make_error(ErrorCode::kIoError, "cannot listen on 127.0.0.1:{}: {}; choose another --base-port",
                    port, std::generic_category().message(error));
}

std::string read_last_line(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::string last_line;
  for (std::string line; std::getline(file, line);) last_line = line;
  return last_line;
}

/// The running processes of a `DevLayout`.
class DevCluster {
 public:
  DevCluster(DevLayout layout, uint32_t format_version, uint64_t log_count)
      : layout_(std::move(layout)), format_version_(format_version) {
    for (uint64_t number = 1; number <= log_count; ++number)
      log_names_.push_back(fmt::format("log-{}", number));
    sigemptyset(&signals_);
    for (const int signal_number : {SIGTERM, SIGINT, SIGCHLD}) sigaddset(&signals_, signal_number);
    pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
  }

  /// Returns once commits work. Fails with kClosed on SIGTERM or SIGINT.
  Result<void> start_processes() {
    for (const auto& [name, arguments] : layout_.etcd_commands)
      RWAL_RETURN_IF_ERROR(etcd_.start_child(name, arguments));
    RWAL_RETURN_IF_ERROR(wait_until([this](Duration) { return check_etcd_is_ready(); }));
    RWAL_RETURN_IF_ERROR(set_up_log());
    for (const auto& [name, arguments] : layout_.node_commands)
      RWAL_RETURN_IF_ERROR(nodes_.start_child(name, arguments));
    RWAL_RETURN_IF_ERROR(wait_until([this](Duration elapsed) { return check_nodes_are_ready(elapsed); }));
    return log_names_.empty() ? Result<void>() : set_up_logs();
  }

  /// Reports the exits of children until SIGTERM or SIGINT.
  void wait_for_stop_signal() {
    do {
      for (const ChildExit& exit : reap_children())
        fmt::print(stderr, "{}; see {}\n", exit.description, exit.log_path.string());
    } while (!is_stop_signal(sigwaitinfo(&signals_, nullptr)));
  }

 private:
  static bool is_stop_signal(int signal_number) {
    return signal_number == SIGTERM || signal_number == SIGINT;
  }

  std::vector<ChildExit> reap_children() {
    std::vector<ChildExit> exits = etcd_.reap_children();
    std::ranges::move(nodes_.reap_children(), std::back_inserter(exits));
    return exits;
  }

  /// Repeats `check`, which receives the elapsed time, until it succeeds.
  Result<void> wait_until(const std::function<Result<void>(Duration)>& check) {
    const TimePoint start_time = Clock::now();
    while (!is_stop_signal(sigtimedwait(&signals_, nullptr, &kPollInterval))) {
      const Duration elapsed = Clock::now() - start_time;
      const Result<void> result = check(elapsed);
      if (const auto exits = reap_children(); !exits.empty()) {
        return make_error(ErrorCode::kUnavailable, "{}; {} ends with: {}", exits[0].description,
                          exits[0].log_path.string(), read_last_line(exits[0].log_path));
      }
      if (result) return {};
      if (elapsed > kStartTimeout) {
        return make_error(ErrorCode::kUnavailable, "the cluster is not ready after {}:\n{}",
                          format_duration(kStartTimeout), result.error().message);
      }
    }
    return make_error(ErrorCode::kClosed, "a signal stopped the cluster before it was ready");
  }

  [[nodiscard]] Result<void> check_etcd_is_ready() const {
    RWAL_ASSIGN_OR_RETURN(EtcdStore etcd, EtcdStore::open(layout_.config));
    const Result<MetadataReply> reply = etcd.read_record(1s);
    if (!reply && reply.error().code == ErrorCode::kUnavailable) return make_error(reply.error());
    return {};
  }

  [[nodiscard]] Result<void> set_up_log() const {
    const ClusterConfig& config = layout_.config;
    if (constexpr std::string_view kScheme = "file://";
        layout_.is_archive_new && config.archive_url.starts_with(kScheme)) {
      std::filesystem::create_directories(config.archive_url.substr(kScheme.size()));
    }
    // A log whose nodes have data is never created again, even if etcd has lost it.
    const auto has_data = [](const NodeConfig& node) {
      return std::filesystem::exists(node.data_directory) && !std::filesystem::is_empty(node.data_directory);
    };
    if (std::ranges::none_of(config.nodes, has_data)) {
      const Result<EpochRecord> record = create_log(config, format_version_);
      if (!record && record.error().code != ErrorCode::kAlreadyExists) return make_error(record.error());
    }
    RWAL_ASSIGN_OR_RETURN(EtcdStore etcd, EtcdStore::open(config));
    RWAL_RETURN_IF_ERROR(etcd.read_record());
    if (layout_.is_archive_new) RWAL_RETURN_IF_ERROR(add_archive(config, /*abandons_archive=*/true));
    return {};
  }

  [[nodiscard]] Result<void> check_nodes_are_ready(Duration elapsed) const {
    RWAL_ASSIGN_OR_RETURN(const ClientOptions options, load_client_options(layout_.config_path));
    RWAL_ASSIGN_OR_RETURN(const ClusterStatus cluster, query_cluster_status(options, 1s));
    const auto is_ready = [&](const NodeReport& node) {
      return node.status && node.status->is_synchronized &&
             (node.status->unprepared_bytes == 0 || elapsed > kSegmentPreparationTimeout);
    };
    // A full log has a primary but is not writable. It must stay up, so that a checkpoint can release space.
    const bool is_serving = cluster.log.is_writable || (!cluster.primary.empty() && is_log_full(cluster.log));
    if (is_serving && std::ranges::all_of(cluster.nodes, is_ready)) return {};
    return make_error({ErrorCode::kUnavailable, format_status_table(cluster)});
  }

  /// Creates the logs of `--logs` that do not exist, and waits until all can fail over.
  Result<void> set_up_logs() {
    RWAL_ASSIGN_OR_RETURN(const ClientOptions options, load_client_options(layout_.config_path));
    RWAL_ASSIGN_OR_RETURN(Cluster cluster, Cluster::connect(options, kDefaultCreateTimeout));
    RWAL_ASSIGN_OR_RETURN(const std::vector<LogInfo> existing_logs, cluster.list_logs(kDefaultCreateTimeout));
    std::set<std::string> new_names(log_names_.begin(), log_names_.end());
    for (const LogInfo& log : existing_logs) new_names.erase(log.log_name);
    if (!new_names.empty()) {
      const CreateLogs request{{new_names.begin(), new_names.end()}};
      RWAL_RETURN_IF_ERROR(AdminCluster(cluster).call_any_node(request, kDefaultCreateTimeout));
    }
    RWAL_ASSIGN_OR_RETURN(const std::vector<Client> logs,
                          cluster.open_logs(log_names_, kDefaultCreateTimeout));
    std::vector<size_t> waiting_indexes(logs.size());
    std::iota(waiting_indexes.begin(), waiting_indexes.end(), 0);
    return wait_until([&](Duration elapsed) { return check_logs_are_ready(logs, waiting_indexes, elapsed); });
  }

  /// Removes the logs that are ready from `waiting_indexes`.
  Result<void> check_logs_are_ready(const std::vector<Client>& logs, std::vector<size_t>& waiting_indexes,
                                    Duration elapsed) const {
    std::vector<Client> waiting_logs;
    waiting_logs.reserve(waiting_indexes.size());
    for (const size_t index : waiting_indexes) waiting_logs.push_back(logs[index]);
    auto responses = call_primaries(waiting_logs, GetStatus{}, 1s);
    Result<void> result;
    size_t position = 0;
    for (const size_t index : std::exchange(waiting_indexes, {})) {
      const auto status = extract_response<NodeStatus>(std::move(responses[position++]));
      const bool is_settled =
          status && status->unprepared_bytes == 0 && (status->can_fail_over || status->nodes.size() < 3);
      if (status && (status->is_writable || is_log_full(*status)) &&
          (is_settled || elapsed > kSegmentPreparationTimeout))
        continue;
      waiting_indexes.push_back(index);
      result =
          make_error(ErrorCode::kUnavailable, "{} logs are not ready; log={}: {}", waiting_indexes.size(),
                     log_names_[index], status ? "not writable" : status.error().message);
    }
    return result;
  }

  DevLayout layout_;
  std::vector<std::string> log_names_;
  uint32_t format_version_;
  sigset_t signals_{};
  // Nodes stop first, because their handover needs etcd. etcd is crash-safe and slow to stop, so it is
  // killed.
  ChildProcesses etcd_{layout_.directory, 0s};
  ChildProcesses nodes_{layout_.directory, 5s};
};

class DevCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--directory cluster --set log_budget=256MiB");
    options
        .add_option("--directory", options_.directory,
                    "Holds the configuration, data and logs; created or reopened")
        .set_value_name("DIRECTORY")
        .set_required();
    options.add_option("--nodes", options_.node_count, "Number of nodes (default 3)");
    options.add_option("--racks", options_.rack_count,
                       "Racks, which get the nodes in turn (default one for each node)");
    options.add_option("--logs", options_.log_count, "Also create log-1 to log-N");
    options.add_option("--etcd-members", options_.etcd_member_count, "Number of etcd members (default 1)");
    options.add_option("--base-port", options_.base_port,
                       "First of 50 ports, plus 2 for each node above 20 (default 7400)");
    options.add_flag("--tls", options_.uses_tls,
                     "Create certificates, and use mutual TLS on every connection");
    options.add_option("--set", options_.overrides, "Set a key in cluster.toml; repeatable")
        .set_value_name("KEY=VALUE");
    options.add_option("--format-version", format_version_, "The format_version of a new log");
  }

  Result<ExitStatus> run() override {
    if (format_version_ < kMinFormatVersion || format_version_ > kMaxFormatVersion) {
      return make_error(ErrorCode::kInvalidArgument, "--format-version={}, expected {} to {}",
                        format_version_, kMinFormatVersion, kMaxFormatVersion);
    }
    if (options_.log_count > kMaxDevLogCount)
      return make_error(ErrorCode::kInvalidArgument, "--logs {} exceeds the limit of {}", options_.log_count,
                        kMaxDevLogCount);
    RWAL_ASSIGN_OR_RETURN(const DevLayout layout, plan_dev_layout(options_));
    std::filesystem::create_directories(layout.directory);
    RWAL_RETURN_IF_ERROR(lock_directory(layout.directory));
    for (const uint16_t port : layout.ports) RWAL_RETURN_IF_ERROR(check_port_is_free(port));
    if (layout.config.etcd.tls)
      RWAL_RETURN_IF_ERROR(create_dev_certificates(layout.directory, layout.config));
    RWAL_RETURN_IF_ERROR(replace_text_file(layout.config_path, layout.config_text));

    DevCluster cluster(layout, static_cast<uint32_t>(format_version_), options_.log_count);
    RWAL_RETURN_IF_ERROR(cluster.start_processes());
    RWAL_RETURN_IF_ERROR(write_output(fmt::format("ready: {} nodes, --config {}\n",
                                                  layout.config.nodes.size(), layout.config_path.string())));
    cluster.wait_for_stop_signal();
    return ExitStatus::kSuccess;
  }

 private:
  DevOptions options_;
  uint64_t format_version_ = kMaxFormatVersion;
};

const CommandRegistration kDevCommand("dev", "Run a local cluster with its own etcd, in the foreground",
                                      make_command<DevCommand>);

}  // namespace
}  // namespace rwal
