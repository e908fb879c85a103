// Usage: known_pipelined_rate CONFIG_PATH. A pipelined engine with the default commit_prefix submits a commit
// in each millisecond for 10 s, and prints its counts.

#include <rwal/engine_host.h>

#include <atomic>
#include <iostream>
#include <thread>

namespace {

using namespace std::chrono_literals;

std::atomic<long> confirmed_count = 0, unknown_count = 0, failed_count = 0, applied_count = 0;

class Counter : public rwal::PipelinedEngine {
 public:
  rwal::Result<rwal::Position> load_checkpoint() override { return rwal::Position{}; }
  rwal::Result<void> apply_commit(const rwal::Position&, std::span<const rwal::Record>) override {
    ++applied_count;
    return {};
  }
  rwal::Result<void> save_checkpoint(const rwal::Position&) override { return {}; }
  void discard_unconfirmed() override {}
};

rwal::Result<void> run_instance(const char* config_path) {
  RWAL_ASSIGN_OR_RETURN(auto options, rwal::load_client_options(config_path));
  RWAL_ASSIGN_OR_RETURN(auto client, rwal::Client::connect(options));
  Counter counter;
  const rwal::EngineOptions engine_options{.name = "counter", .instance = "a", .lease_timeout = 2s};
  RWAL_ASSIGN_OR_RETURN(auto host, rwal::EngineHost::start(client, counter, engine_options));
  RWAL_RETURN_IF_ERROR(host.follow_log());
  std::cout << "active" << std::endl;
  std::thread([] {
    std::this_thread::sleep_for(1s);
    confirmed_count = unknown_count = failed_count = applied_count = 0;
    std::this_thread::sleep_for(10s);
    std::cout << "confirmed_count=" << confirmed_count << " unknown_count=" << unknown_count
              << " failed_count=" << failed_count << " applied_count=" << applied_count << std::endl;
    std::_Exit(0);
  }).detach();
  const rwal::Record records[] = {"counter"};
  for (auto next_time = std::chrono::steady_clock::now();; next_time += 1ms) {
    std::this_thread::sleep_until(next_time);
    RWAL_RETURN_IF_ERROR(host.keep_active());
    host.submit_commit(records, [](const rwal::Result<rwal::Lsn>& lsn) {
      ++(lsn                                                    ? confirmed_count
         : lsn.error().code == rwal::ErrorCode::kOutcomeUnknown ? unknown_count
                                                                : failed_count);
    });
  }
}

}  // namespace

int main(int, char** argv) {
  std::cout << run_instance(argv[1]).error().message << '\n';
  return 1;
}
