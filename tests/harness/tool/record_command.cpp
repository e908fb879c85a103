#include <csignal>
#include <filesystem>
#include <thread>

#include "cli/cluster_options.h"
#include "cli/command.h"
#include "harness/recorded_readers.h"
#include "harness/recorded_writers.h"

namespace rwal::promises {
namespace {

constexpr size_t kWriterCount = 8;
constexpr size_t kResolverCount = 8;

/// Returns a set of SIGTERM and SIGINT. Threads that start later inherit the mask.
sigset_t block_stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

/// Prints "recording" once `has_started` returns true.
Result<void> flush_until_signal(HistoryWriter& history, const sigset_t& signals,
                                const std::function<bool()>& has_started) {
  const timespec interval{.tv_nsec = 100'000'000};
  for (bool is_announced = false; sigtimedwait(&signals, nullptr, &interval) < 0;) {
    if (has_started() && !std::exchange(is_announced, true))
      RWAL_RETURN_IF_ERROR(write_output("recording\n"));
    RWAL_RETURN_IF_ERROR(history.flush_events());
  }
  return {};
}

class RecordCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    connection_.declare_options(options);
    options.add_option("--history", history_path_, "History file to append to").set_required();
    options.add_option("--node", nodes_, "Node that gets its own tail reader");
    options.add_option("--rate", load_.rate, "Commits per second between bursts");
    options.add_option("--burst-rate", load_.burst_rate, "Commits per second in a burst");
    options.add_option("--burst-writers", burst_writer_count_, "Writers that submit 64 KiB together");
    options.add_option("--seed", load_.seed, "Selects arrivals and payloads");
  }

  Result<ExitStatus> run() override {
    if (load_.rate == 0 || load_.burst_rate == 0)
      return make_error(ErrorCode::kInvalidArgument, "--rate and --burst-rate must be at least 1");
    const sigset_t signals = block_stop_signals();
    RWAL_ASSIGN_OR_RETURN(ClientOptions options, connection_.get_client_options());
    RWAL_ASSIGN_OR_RETURN(Client read_client, Client::connect(options, connection_.get_timeout()));
    RWAL_ASSIGN_OR_RETURN(const Lsn commit_lsn, read_client.get_commit_lsn(connection_.get_timeout()));
    if (commit_lsn != Lsn{} && !std::filesystem::exists(history_path_)) {
      return make_error(ErrorCode::kInvalidArgument, "a new history needs an empty log, but commit_lsn={}",
                        commit_lsn);
    }
    RWAL_ASSIGN_OR_RETURN(Client heavy_client, Client::connect(options, connection_.get_timeout()));
    ClientOptions burst_options = options;
    burst_options.connections_per_thread = std::max<size_t>(burst_writer_count_, 1);
    RWAL_ASSIGN_OR_RETURN(Client burst_client, Client::connect(burst_options, connection_.get_timeout()));
    options.max_buffered_bytes = 4 * kMiB;
    RWAL_ASSIGN_OR_RETURN(Client light_client, Client::connect(options, connection_.get_timeout()));
    std::vector<Writer> anonymous_writers;
    for (size_t index = 0; index < kWriterCount; ++index) {
      Client& client = index < kWriterCount / 2 ? heavy_client : light_client;
      RWAL_ASSIGN_OR_RETURN(Writer writer, client.open_writer({.refuses_when_buffer_full = true}));
      anonymous_writers.push_back(std::move(writer));
    }
    std::vector<Writer> burst_writers;
    while (burst_writers.size() < burst_writer_count_) {
      RWAL_ASSIGN_OR_RETURN(Writer writer, burst_client.open_writer());
      burst_writers.push_back(std::move(writer));
    }
    std::map<std::string, Client> tail_clients;
    for (const std::string& node : nodes_) {
      RWAL_ASSIGN_OR_RETURN(Client client, Client::connect(options, connection_.get_timeout()));
      tail_clients.emplace(node, std::move(client));
    }

    HistoryWriter history(history_path_);
    RecordedReaders readers(history, read_client);
    RecordedWriters writers(history, load_);
    std::vector<std::jthread> log_readers;
    log_readers.emplace_back([&] { readers.run_reference_reader(); });
    for (const auto& [node, client] : tail_clients)
      log_readers.emplace_back(std::bind_front(&RecordedReaders::run_tail_reader, &readers), client, node);
    std::vector<std::jthread> resolvers;
    while (resolvers.size() < kResolverCount)
      resolvers.emplace_back(std::bind_front(&RecordedWriters::run_resolver, &writers),
                             resolvers.size() % 2 == 0 ? heavy_client : read_client);
    std::vector<std::jthread> threads;
    threads.emplace_back(std::bind_front(&RecordedWriters::run_anonymous_writers, &writers),
                         std::move(anonymous_writers));
    threads.emplace_back(std::bind_front(&RecordedWriters::run_named_writers, &writers), light_client);
    threads.emplace_back(std::bind_front(&RecordedReaders::run_random_reader, &readers), load_.seed);
    threads.emplace_back(std::bind_front(&RecordedReaders::run_commit_lsn_poller, &readers));
    threads.emplace_back(std::bind_front(&RecordedReaders::run_checkpointer, &readers));
    threads.emplace_back(std::bind_front(&RecordedWriters::run_burst_writers, &writers),
                         std::move(burst_writers));

    const Result<void> flush_result = flush_until_signal(
        history, signals, [&] { return readers.get_started_tail_reader_count() == tail_clients.size(); });
    threads.clear();
    resolvers.clear();
    readers.reread_log();
    log_readers.clear();
    RWAL_RETURN_IF_ERROR(flush_result);
    RWAL_RETURN_IF_ERROR(history.flush_events());
    return ExitStatus::kSuccess;
  }

 private:
  ConnectionOptions connection_;
  std::string history_path_;
  std::vector<std::string> nodes_;
  LoadOptions load_;
  uint64_t burst_writer_count_ = 0;
};

const CommandRegistration kRecordCommand("record",
                                         "Load an empty test log and record its history until SIGTERM",
                                         make_command<RecordCommand>);

}  // namespace
}  // namespace rwal::promises
