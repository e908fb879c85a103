// Usage: lead_process_cases CONFIG_PATH CASE NUMBER. Each case prints its result on one line.
#include <rwal/engine_host.h>
#include <sys/resource.h>
#include <unistd.h>

#include <filesystem>
#include <iostream>
#include <thread>

namespace {

using namespace std::chrono_literals;

class EmptyEngine : public rwal::Engine {
  rwal::Result<rwal::Position> load_checkpoint() override { return rwal::Position{}; }
  rwal::Result<void> apply_commit(const rwal::Position&, std::span<const rwal::Record>) override {
    return {};
  }
  rwal::Result<void> save_checkpoint(const rwal::Position&) override { return {}; }
} engine;

/// Takes over, continues in a child process if `forks`, and prints its state after a line of standard input.
void run_daemon(const rwal::Client& client, bool forks) {
  auto host = rwal::EngineHost::start(client, engine, {.name = "ledger", .instance = "a"}).value();
  if (!host.take_over()) _exit(2);
  if (forks && fork() != 0) _exit(0);
  std::cout << "started" << std::endl;
  std::cin.get();
  bool is_kept = true;
  for (int index = 0; index < 200 && is_kept; ++index, std::this_thread::sleep_for(10ms))
    is_kept = bool(host.keep_active());
  std::cout << "keep_active=" << is_kept << " check_active=" << bool(host.check_active()) << std::endl;
}

/// Starts a host while RLIMIT_NPROC allows `extra_count` more threads.
void start_at_thread_limit(const rwal::Client& client, int extra_count) {
  std::this_thread::sleep_for(200ms);
  const rlim_t thread_count = std::distance(std::filesystem::directory_iterator("/proc/self/task"), {});
  const rlimit limit{thread_count + extra_count, thread_count + extra_count};
  if (setuid(std::stoi(std::getenv("RWAL_CASE_UID"))) != 0 || setrlimit(RLIMIT_NPROC, &limit) != 0) _exit(2);
  try {
    std::cout << "is_started="
              << bool(rwal::EngineHost::start(client, engine, {.name = "ledger", .instance = "a"}))
              << std::endl;
  } catch (const std::system_error& error) {
    std::cout << "exception: " << error.what() << std::endl;
  }
}

void repeat_read(rwal::Client client, uint64_t to_lsn) {
  auto reader = client.open_reader({.to_lsn = rwal::Lsn{to_lsn}}).value();
  for (int index = 0; index < 4; ++index) {
    const auto commits = reader.read_commits(500ms);
    std::cout << (commits ? "commit_count=" + std::to_string(commits->size())
                          : std::string(rwal::get_error_name(commits.error().code)))
              << ' ';
  }
  std::cout << std::endl;
}

}  // namespace

int main(int, char** argv) {
  const auto client = rwal::Client::connect(rwal::load_client_options(argv[1]).value()).value();
  const std::string name = argv[2];
  const int number = std::stoi(argv[3]);
  if (name == "daemon") run_daemon(client, number != 0);
  if (name == "thread_limit") start_at_thread_limit(client, number);
  if (name == "read") repeat_read(client, number);
  _exit(0);
}
