// A pipelined counter that follows docs/engine-guide.md. Usage: engine_pipelined CONFIG INSTANCE SCENARIO
// SCENARIO is `idle`, `read-retry`, `order` or `order-control`.

#include <rwal/engine_host.h>

#include <atomic>
#include <iostream>
#include <mutex>
#include <thread>

namespace {

using namespace std::chrono_literals;

/// Keeps no durable state, so each start replays the log from lsn 1.
class Counter : public rwal::PipelinedEngine {
 public:
  rwal::Result<rwal::Position> load_checkpoint() override { return rwal::Position{}; }
  rwal::Result<void> apply_commit(const rwal::Position&, std::span<const rwal::Record>) override {
    total = ++confirmed_total;
    return {};
  }
  rwal::Result<void> save_checkpoint(const rwal::Position&) override { return {}; }
  void discard_unconfirmed() override { total = confirmed_total; }

  long total = 0;
  std::atomic<long> confirmed_total = 0;
};

/// Submits three commits, and prints their callbacks in the order in which they run.
rwal::Result<void> print_callback_order(rwal::EngineHost& host, size_t second_commit_bytes) {
  static std::mutex mutex;
  const std::string padding(second_commit_bytes, 'x');
  for (int index = 1; index <= 3; ++index) {
    const rwal::Record records[] = {"counter/1", index == 2 ? padding : rwal::Record()};
    host.submit_commit(records, [index](const rwal::Result<rwal::Lsn>& lsn) {
      const std::scoped_lock lock(mutex);
      std::cout << index << '=' << (lsn ? "confirmed" : rwal::get_error_name(lsn.error().code)) << std::endl;
    });
  }
  return host.stop();
}

/// Alternates between a change and a linearizable read.
rwal::Result<void> serve_requests(rwal::EngineHost& host, Counter& counter) {
  while (true) {
    RWAL_RETURN_IF_ERROR(host.keep_active(20ms));
    ++counter.total;
    const rwal::Record records[] = {"counter/1"};
    host.submit_commit(records, [&counter](const rwal::Result<rwal::Lsn>& lsn) {
      counter.confirmed_total += lsn.has_value();
    });
    // The guide's rule: "Repeat the read and the call while `is_active` is true."
    while (host.is_active()) {
      const long total = counter.total;
      const rwal::Result<void> confirmed = host.confirm_read();
      if (confirmed) {
        std::cout << "total=" << total << std::endl;
        break;
      }
      std::cout << "read failed with " << rwal::get_error_name(confirmed.error().code) << std::endl;
      std::this_thread::sleep_for(20ms);
    }
  }
}

rwal::Result<void> run_instance(const char* config_path, const char* instance, const std::string& scenario) {
  RWAL_ASSIGN_OR_RETURN(auto options, rwal::load_client_options(config_path));
  RWAL_ASSIGN_OR_RETURN(auto client, rwal::Client::connect(options));
  Counter counter;
  const rwal::EngineOptions engine_options{
      .name = "counter", .instance = instance, .commit_prefix = "counter/1", .lease_timeout = 2s};
  RWAL_ASSIGN_OR_RETURN(auto host, rwal::EngineHost::start(client, counter, engine_options));
  std::cout << "following" << std::endl;
  RWAL_RETURN_IF_ERROR(host.follow_log());
  std::cout << "active" << std::endl;
  if (scenario == "read-retry") return serve_requests(host, counter);
  while (scenario == "idle") RWAL_RETURN_IF_ERROR(host.keep_active(20ms));
  return print_callback_order(host, scenario == "order" ? size_t{2} << 20U : 1);
}

}  // namespace

int main(int, char** argv) {
  const auto status = run_instance(argv[1], argv[2], argv[3]);
  if (!status)
    std::cout << rwal::get_error_name(status.error().code) << ": " << status.error().message << '\n';
  return status ? 0 : 1;
}
