// A counter engine with a checkpoint file. Usage: owner_durable_counter CONFIG INSTANCE PREFIX STATE_FILE
// MODE MODE is `follow`, which stops after the start, or the number of commits after the takeover.

#include <rwal/engine_host.h>

#include <fstream>
#include <iostream>
#include <mutex>

#include "previous_prefix.h"

namespace {

class Counter : public rwal::Engine {
 public:
  explicit Counter(std::string path) : path_(std::move(path)) {}

  rwal::Result<rwal::Position> load_checkpoint() override {
    std::ifstream input(path_, std::ios::binary);
    input.read(reinterpret_cast<char*>(&state_), sizeof state_);
    return state_.position;
  }
  rwal::Result<void> apply_commit(const rwal::Position& position, std::span<const rwal::Record>) override {
    const std::scoped_lock lock(mutex_);
    state_ = {position, state_.total + 1};
    return {};
  }
  rwal::Result<void> save_checkpoint(const rwal::Position& position) override {
    const std::scoped_lock lock(mutex_);
    const State state{position.lsn < state_.position.lsn ? state_.position : position, state_.total};
    std::ofstream(path_, std::ios::binary).write(reinterpret_cast<const char*>(&state), sizeof state);
    return {};
  }
  long get_total() {
    const std::scoped_lock lock(mutex_);
    return state_.total;
  }

 private:
  struct State {
    rwal::Position position{};
    long total = 0;
  };
  const std::string path_;
  std::mutex mutex_;
  State state_;
};

rwal::Result<void> run_instance(char** argv) {
  RWAL_ASSIGN_OR_RETURN(auto client_options, rwal::load_client_options(argv[1]));
  RWAL_ASSIGN_OR_RETURN(auto client, rwal::Client::connect(client_options));
  rwal::EngineOptions options{.name = "counter",
                              .instance = argv[2],
                              .commit_prefix = argv[3],
                              .lease_timeout = std::chrono::seconds(2)};
  load_previous_prefix(options);
  Counter counter(argv[4]);
  RWAL_ASSIGN_OR_RETURN(auto host, rwal::EngineHost::start(client, counter, options));
  if (const std::string mode = argv[5]; mode != "follow") {
    RWAL_RETURN_IF_ERROR(host.follow_log());
    const rwal::Record records[] = {options.commit_prefix};
    for (int index = 0; index < std::stoi(mode); ++index) RWAL_RETURN_IF_ERROR(host.commit_records(records));
    RWAL_RETURN_IF_ERROR(host.confirm_read());
  }
  RWAL_RETURN_IF_ERROR(host.stop());
  std::cout << "total=" << counter.get_total() << '\n';
  return {};
}

}  // namespace

int main(int, char** argv) {
  const auto status = run_instance(argv);
  if (!status)
    std::cout << rwal::get_error_name(status.error().code) << ": " << status.error().message << '\n';
  return status ? 0 : 1;
}
